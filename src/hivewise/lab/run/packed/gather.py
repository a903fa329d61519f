"""Makes a run out of the journals of its processes."""

import shutil
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Final

from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.records import (
    PARTS,
    NodeRow,
    Outage,
    RunLog,
    Tapes,
    record_machine,
    replies_part,
    stalls_part,
)
from hivewise.lab.run.options import ClusterError, refuse_if_used
from hivewise.lab.run.packed.journal import (
    JOURNAL_SUFFIX,
    PULSE_S,
    Closing,
    Enrolled,
    Formed,
    Happened,
    Opening,
    Pulse,
    read_journal,
)
from hivewise.lab.run.plan import Plan
from hivewise.lab.world import read_world

_CLOCK_STEP_S: Final = 1e-3


@dataclass
class Records:
    """Of some processes."""

    zero_unix_s: float = 0.0
    end_s: float = 0.0
    tapes: dict[str, Tapes] = field(default_factory=dict)
    names: Names = field(default_factory=Names)
    events: list[Happened] = field(default_factory=list)
    openings: list[Opening] = field(default_factory=list)
    formed: list[Formed] = field(default_factory=list)
    closings: list[Closing] = field(default_factory=list)
    lost: list[tuple[list[str], float]] = field(default_factory=list)
    """The devices of each process that did not reach the end, and its last pulse."""

    def add(self, journal: Path) -> None:
        entries, tapes = read_journal(journal)
        pulses = [entry for entry in entries if isinstance(entry, Pulse)]
        if not pulses:
            raise ClusterError(f"{journal} ends before the world began to play")
        if self.openings and abs(pulses[-1].zero_unix_s - self.zero_unix_s) > _CLOCK_STEP_S:
            raise ClusterError(f"{journal} is of another run than the journals before it")
        self.zero_unix_s, alive_s = pulses[-1].zero_unix_s, pulses[-1].alive_s
        self.end_s = max(self.end_s, alive_s)
        self.tapes |= tapes
        for entry in entries:
            match entry:
                case Opening():
                    self.openings.append(entry)
                case Enrolled():
                    self.names.add(entry.name, entry.alias_key)
                case Happened() if entry.names:
                    self.events.append(entry)
                case Formed():
                    self.formed.append(entry)
                case Closing():
                    self.closings.append(entry)
        if not isinstance(entries[-1], Closing):
            # It died between two pulses. From the first of them, nobody can count on its devices.
            self.lost.append((list(tapes), alive_s))
            self.events.append(Happened(alive_s + PULSE_S, "kill", tuple(tapes)))


def outages(lost: Iterable[tuple[list[str], float]], end_s: float) -> list[Outage]:
    return [Outage(names, alive_s, end_s) for names, alive_s in lost if names]


def _forming(formed: Sequence[Formed]) -> dict[str, Any]:
    times_s = [each.formed_s for each in formed if each.formed_s is not None]
    rates = [rate for each in formed for rate in each.idle_packets_per_s]
    return {
        "count": len(rates),
        "formed_s": max(times_s) if len(times_s) == len(formed) else None,
        "unformed": sum(each.unformed for each in formed),
        "idle_packets_per_s": round(sum(rates) / len(rates), 1),
        "most_idle_packets_per_s": round(max(rates), 1),
        "idle_cores": round(sum(each.idle_cores for each in formed), 2),
    }


def costs(formed: Sequence[Formed], closings: Sequence[Closing]) -> dict[str, Any]:
    """For run.json. But for the hubs' start, it is of the processes that reached the end."""
    stages = closings[0].messages if closings else {}
    return {
        "hubs": _forming(formed),
        "processes": len(closings),
        "unsettled": sum(each.unsettled for each in closings),
        "errors": sum(each.errors for each in closings),
        "dropped_packets": sum(each.dropped for each in closings),
        "joining_s": max((each.joining_s for each in closings), default=None),
        "cpu_cores": {
            "all": round(sum(each.cpu_cores for each in closings), 2),
            "fogs": round(sum(sum(each.fog_cores.values()) for each in closings), 2),
            "busiest": max((each.cpu_cores for each in closings), default=None),
        },
        "packets_per_s": sum(each.packets_per_s for each in closings),
        "worst_app_lag_ms": max((each.worst_lag_ms for each in closings), default=None),
        "memory_bytes": {
            stage: sum(each.memory_bytes[stage] - each.memory_bytes["empty"] for each in closings)
            for stage in stages
        },
        "messages": {
            stage: dict(sum((Counter(each.messages[stage]) for each in closings), Counter[str]()))
            for stage in stages
        },
    }


def copy_app_records(journals: Iterable[Path], run: Path) -> None:
    (run / PARTS).mkdir(parents=True, exist_ok=True)
    for journal in journals:
        for path in (replies_part, stalls_part):
            shutil.copyfile(path(journal.parent, journal.stem), path(run, journal.stem))


def gather(world_dir: Path, plan: Plan, parts: Sequence[Path], out: Path) -> list[Outage]:
    """Of an ordinary world. `parts` are searched for journals, and left as they are."""
    refuse_if_used(out)
    found = (path for part in parts for path in part.rglob(f"*{JOURNAL_SUFFIX}"))
    # Of several copies of one journal, the longest holds all that the others do.
    journals = {path.stem: path for path in sorted(found, key=lambda path: path.stat().st_size)}
    if missing := [n for n in range(len(plan.sockets)) if str(n) not in journals]:
        raise ClusterError(f"the journal of the process at {plan.sockets[missing[0]]} is missing")
    records, world = Records(), read_world(world_dir)
    for journal in journals.values():
        records.add(journal)
    lost = outages(records.lost, records.end_s)
    pids = {name: opening.pid for opening in records.openings for name in opening.names}
    with closing(RunLog(out)) as log:
        extra = costs(records.formed, records.closings)
        log.info(plan.info(world_dir, records.end_s, lost, extra))
        log.nodes(NodeRow(d.name, d.kind, pids[d.name]) for d in world.devices)
        for event in sorted(records.events, key=lambda event: event.at_s):
            log.event(event.at_s, event.action, event.names)
    copy_app_records(journals.values(), out)
    if plan.machines > 1:
        for opening in records.openings:
            record_machine(out, opening.names, opening.process * plan.machines // len(plan.sockets))
    merge(out, records.zero_unix_s, records.tapes, world=world, names=records.names)
    return lost
