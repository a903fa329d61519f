"""What a host recorded from one start until it ended or was lost: a *life*.

A host is what is lost as a whole: a machine's launcher with a process for each device, or else one
packed process. The first keeps a folder, and the second a journal.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from hivewise.files.table import read_table
from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.merge import read_keys, read_tapes
from hivewise.lab.names import Names
from hivewise.lab.records import PARTS, NodeRow, Tapes, replies_part, stalls_part
from hivewise.lab.run.packed import journal

PULSE_FILE: Final = "pulse.json"
PULSE_S: Final = 0.1
_STALL_S: Final = 0.3
"""A longer gap between a packed process's pulses is reported."""
_MOST: Final = (
    *("formed_s", "joining_s", "settled_in_s"),
    *("busiest", "worst_app_lag_ms", "longest_stall_ms", "most_idle_packets_per_s"),
)


class Pulse(msgspec.Struct, frozen=True):
    machine: int
    zero_unix_s: float
    from_s: float | None
    """From when this life's apps played. None for one that was there from the start."""
    alive_s: float
    behind_s: float = 0.0
    """How much of that time its apps had yet to write out."""


class Row(NamedTuple):
    at_s: float
    action: str
    devices: list[str]


@dataclass
class Life:
    host: int
    pulse: Pulse
    whole_s: float
    """Its apps' replies are all there up to this time."""
    tapes: dict[str, Tapes]
    names: Names
    apps: list[Path]
    """Files of replies and of stalls."""
    events: list[Row] = field(default_factory=list)
    nodes: list[NodeRow] = field(default_factory=list)
    costs: dict[str, Any] = field(default_factory=dict)
    disks: list[tuple[str, str]] | None = None
    """None where devices have no disks."""
    memory: list[tuple[float, str, int]] = field(default_factory=list)
    cores: dict[str, float] = field(default_factory=dict)


def find_lives(parts: Sequence[Path], processes: int) -> list[Life]:
    """In the order in which they ended. `processes` is how many a packed machine has, or 0."""
    pattern = f"*{journal.JOURNAL_SUFFIX}" if processes else PULSE_FILE
    paths = {path.resolve() for part in parts for path in part.rglob(pattern)}
    lives = [read_life(path, processes) for path in paths]
    if not lives:
        raise ClusterError(f"no part of a run is in {' '.join(map(str, parts))}")
    if len({life.pulse.zero_unix_s for life in lives}) > 1:
        raise ClusterError("these parts began to play at different times, so are not of one run")
    # Of several copies of one life, the last that was taken holds all that the others do.
    lives.sort(key=lambda life: (life.pulse.alive_s, len(life.costs)))
    latest = {(life.host, life.pulse.from_s): life for life in lives}
    return sorted(latest.values(), key=lambda life: life.pulse.alive_s)


def read_life(path: Path, processes: int) -> Life:
    return _of_journal(path, processes) if processes else _of_folder(path)


def added(costs: Sequence[dict[str, Any]]) -> dict[str, Any]:
    """Of several hosts: the sum of each cost, or the worst of a time. None is for never."""
    total: dict[str, Any] = {}
    for key in dict.fromkeys(key for each in costs for key in each):
        values = [each[key] for each in costs if key in each]
        if key == "zero_unix_s":
            total[key] = values[0]
        elif key in _MOST:
            total[key] = None if None in values else max(values)
        elif isinstance(values[0], dict):
            total[key] = added(values)
        elif not isinstance(values[0], list):
            total[key] = round(sum(values), 3)
        elif key in ("hubs", "phones"):  # second by second
            by_second = added([dict(enumerate(each)) for each in values])  # type: ignore[arg-type]
            total[key] = list(by_second.values())
        else:
            total[key] = [name for names in values for name in names]
    if "all_idle_packets_per_s" in total:
        total["idle_packets_per_s"] = round(total["all_idle_packets_per_s"] / total["count"], 1)
    return total


def _of_folder(pulse_file: Path) -> Life:
    folder = pulse_file.parent
    try:
        pulse = msgspec.json.decode(pulse_file.read_bytes(), type=Pulse)
    except msgspec.DecodeError as error:
        raise ClusterError(f"{pulse_file} is damaged: {error}") from None

    def cells(name: str, *columns: str) -> Iterator[list[str]]:
        """A life that was cut short may lack the file."""
        if (folder / name).exists():
            yield from (row for _, row in read_table(folder / name, columns))

    info, events = folder / "run.json", cells("events.csv", "at_s", "action", "devices")
    nodes = cells("nodes.csv", *NodeRow._fields)
    memory = cells("memory.csv", "at_s", "device", "pss_bytes")
    return Life(
        pulse.machine,
        pulse,
        pulse.alive_s - pulse.behind_s,
        read_tapes(folder),
        read_keys(folder),
        sorted((folder / PARTS).glob("*-*.*")),
        [Row(float(at_s), action, names.split()) for at_s, action, names in events],
        [
            NodeRow(r[0], r[1], int(r[2]) if r[2] else None, r[3], r[4], r[5], r[6], float(r[7]))
            for r in nodes
        ],
        msgspec.json.decode(info.read_bytes())["extra"] if info.exists() else {},
        [(device, id_) for device, id_ in cells("disks.csv", "device", "id")],
        [(float(at_s), device, int(pss_bytes)) for at_s, device, pss_bytes in memory],
    )


def _of_journal(path: Path, processes: int) -> Life:
    entries, tapes = journal.read_journal(path)
    pulses = [entry for entry in entries if isinstance(entry, journal.Pulse)]
    if not pulses:
        raise ClusterError(f"{path} ends before the world began to play")
    process, alive_s = int(path.stem), pulses[-1].alive_s
    pulse = Pulse(process // processes, pulses[-1].zero_unix_s, None, alive_s)
    apps = [file(path.parent, process) for file in (replies_part, stalls_part)]
    life = Life(process, pulse, alive_s, tapes, Names(), apps)
    for entry in entries:
        match entry:
            case journal.Opening():
                life.nodes = [NodeRow(name, "", entry.pid) for name in entry.names]
            case journal.Enrolled():
                life.names.add(entry.name, entry.alias_key)
            case journal.Happened() if entry.names:
                life.events.append(Row(entry.at_s, entry.action, list(entry.names)))
            case journal.Formed():
                life.costs["hubs"] = _forming(entry)
            case journal.Closing():
                life.costs, life.cores = life.costs | _closing(entry), entry.fog_cores
    times_s, cpu_s = [pulse.alive_s for pulse in pulses], [pulse.cpu_s for pulse in pulses]
    cores = np.diff(np.interp(np.arange(int(alive_s) + 1), times_s, cpu_s)).tolist()
    gaps_s = pairwise([min(times_s[0], 0.0), *times_s])
    life.costs["stalls_s"] = [(round(a, 2), round(b, 2)) for a, b in gaps_s if b - a > _STALL_S]
    life.costs["cores_by_second"] = {"hubs" if "hubs" in life.costs else "phones": cores}
    return life


def _forming(formed: journal.Formed) -> dict[str, Any]:
    rates = formed.idle_packets_per_s
    return {
        "count": len(rates),
        "formed_s": formed.formed_s,
        "unformed": formed.unformed,
        "all_idle_packets_per_s": sum(rates),
        "most_idle_packets_per_s": round(max(rates), 1),
        "idle_cores": formed.idle_cores,
    }


def _closing(closing: journal.Closing) -> dict[str, Any]:
    """Only a process that reached the end has these."""
    cores, memory = closing.cpu_cores, closing.memory_bytes
    return {
        "processes": 1,
        "unsettled": closing.unsettled,
        "errors": closing.errors,
        "dropped_packets": closing.dropped,
        "joining_s": closing.joining_s,
        "cpu_cores": {"all": cores, "fogs": sum(closing.fog_cores.values()), "busiest": cores},
        "packets_per_s": closing.packets_per_s,
        "worst_app_lag_ms": closing.worst_lag_ms,
        "longest_stall_ms": closing.longest_stall_ms,
        "memory_bytes": {stage: memory[stage] - memory["empty"] for stage in closing.messages},
        "messages": closing.messages,
    }
