"""Makes one run out of its machines' parts, and of the faults that were made outside the lab."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing
from math import inf
from pathlib import Path
from typing import Final, NamedTuple, get_args

import msgspec
import numpy as np
import polars as pl

from hivewise.api.questions import DEADLINE_MS
from hivewise.files.numbers import number
from hivewise.files.table import FileError, read_table
from hivewise.lab.merge import merge
from hivewise.lab.records import PARTS, NodeRow, Outage, RunLog
from hivewise.lab.run.cluster.load import FLUSH_S
from hivewise.lab.run.cluster.part import PULSE_FILE, PULSE_S, Pulse
from hivewise.lab.run.options import ClusterError, refuse_if_used
from hivewise.lab.run.plan import Plan
from hivewise.lab.world import CUTS, Action, World, read_world
from hivewise.lab.world.blocks import ARROW

SAME_EVENT_S: Final = 1.0
"""Every machine records each change of the cuts. Rows this close together are one event."""
CATCH_UP_S: Final = 0.5
"""What the apps of a machine that was frozen need to get through the questions that they missed."""


class _Life(NamedTuple):
    folder: Path
    pulse: Pulse


class _Row(NamedTuple):
    at_s: float
    action: str
    devices: list[str]


def gather(
    world_dir: Path, plan: Plan, parts: Sequence[Path], out: Path, faults: Path | None = None
) -> list[Outage]:
    """`parts` are searched for lives, and left as they are. Returns when each machine was out."""
    refuse_if_used(out)
    lives = _find_lives(parts)
    zero = lives[0].pulse.zero_unix_s
    world = read_world(world_dir)
    played_s = world.duration_s + DEADLINE_MS / 1000
    end_s = max(life.pulse.alive_s for life in lives)
    outside = list(_read_faults(faults, plan, zero)) if faults else []
    events = outside + _events(lives)
    outages: list[Outage] = []
    freezes: list[Outage] = []
    for machine in range(len(plan.hosts)):
        names = plan.devices_of(machine)
        told = [row for row in outside if set(names) <= set(row.devices)]
        pulses = [life.pulse for life in lives if life.pulse.machine == machine]
        for lost_s, back_s in _gaps(pulses, min(played_s, end_s - 1)):
            outages.append(Outage(names, max(lost_s - FLUSH_S - PULSE_S, 0.0), min(back_s, end_s)))
            if not any(row.action == "kill" and lost_s - 1 <= row.at_s <= back_s for row in told):
                events.append(_Row(max(lost_s + PULSE_S, 0.0), "kill", names))
        freezes += _freezes(names, told, end_s)
    outages += freezes

    with closing(RunLog(out)) as log:
        for row in sorted(events):
            log.event(*row)
        _copy_records(lives, log, out)
        infos = [life.folder / "run.json" for life in lives]
        extras = [msgspec.json.decode(i.read_bytes())["extra"] for i in infos if i.exists()]
        extra = {"hosts": plan.hosts, "zero_unix_s": zero, "lives": extras}
        log.info(plan.info(world_dir, end_s, outages, extra))
    merge(out, zero, world=world)
    if freezes:
        _drop_frozen_replies(out / "replies.csv", world, freezes)
    return outages


def _find_lives(parts: Sequence[Path]) -> list[_Life]:
    lives = []
    for path in {path.resolve() for part in parts for path in part.rglob(PULSE_FILE)}:
        try:
            lives.append(_Life(path.parent, msgspec.json.decode(path.read_bytes(), type=Pulse)))
        except msgspec.DecodeError as error:
            raise ClusterError(f"{path} is damaged: {error}") from None
    if not lives:
        raise ClusterError(f"no part of a run is in {' '.join(map(str, parts))}")
    if len({life.pulse.zero_unix_s for life in lives}) > 1:
        raise ClusterError("these parts were given different start times, so are not of one run")
    # Of several copies of one life, the last that was taken holds all that the others do.
    lives.sort(key=lambda life: life.pulse.alive_s)
    latest = {(life.pulse.machine, life.pulse.from_s): life for life in lives}
    return sorted(latest.values(), key=lambda life: life.pulse.alive_s)


def _gaps(pulses: Sequence[Pulse], played_s: float) -> Iterator[tuple[float, float]]:
    """The spans of which a machine has no record, from its lives in order."""
    alive_s = -inf
    for pulse in pulses:
        if pulse.from_s is not None:
            yield alive_s, pulse.from_s
        alive_s = pulse.alive_s
    if alive_s < played_s:
        yield alive_s, inf


def _freezes(names: list[str], told: Sequence[_Row], end_s: float) -> Iterator[Outage]:
    """To pause a whole machine from outside is to pause its apps too."""
    for pause in (row for row in told if row.action == "pause"):
        resumes = [row.at_s for row in told if row.action == "resume" and row.at_s > pause.at_s]
        yield Outage(names, pause.at_s, min(min(resumes, default=inf) + CATCH_UP_S, end_s))


def _drop_frozen_replies(path: Path, world: World, freezes: Sequence[Outage]) -> None:
    """Apps that wake refuse all that fell due meanwhile, which would read as late replies."""
    replies = pl.read_csv(path, infer_schema=False)
    askers = world.questions.device[replies["question"].cast(pl.Int64).to_numpy()]
    at_s = replies["replied_s"].cast(pl.Float64).to_numpy()
    frozen = np.zeros(len(replies), bool)
    for freeze in freezes:
        there = np.isin(askers, [world.index_of[name] for name in freeze.devices])
        frozen |= there & (freeze.from_s <= at_s) & (at_s <= freeze.to_s)
    replies.filter(~frozen).write_csv(path)


def _read_faults(path: Path, plan: Plan, zero: float) -> Iterator[_Row]:
    known = {name: [name] for name in (*plan.machine_of, ARROW)}
    known |= {f"@{machine}": plan.devices_of(machine) for machine in range(len(plan.hosts))}
    for line, (unix_s, action, names) in read_table(path, ("unix_s", "action", "devices")):
        try:
            if action not in (*get_args(Action), "ready"):
                raise ValueError(f"{action!r} is not an action")
            if unknown := [name for name in names.split() if name not in known]:
                raise ValueError(f"{unknown[0]!r} is neither a device nor @ and a machine's index")
            devices = [device for name in names.split() for device in known[name]]
            yield _Row(number(unix_s, "unix_s") - zero, action, devices)
        except ValueError as error:
            raise FileError(path, line, str(error)) from None


def _events(lives: Sequence[_Life]) -> list[_Row]:
    rows = _cells(lives, "events.csv", ("at_s", "action", "devices"))
    events: list[_Row] = []
    latest: dict[tuple[str, str], tuple[float, Path]] = {}
    for at_s, folder, action, names in sorted((float(r[0]), f, r[1], r[2]) for f, r in rows):
        if action in CUTS:
            seen_s, seen_by = latest.get((action, names), (-inf, folder))
            if seen_by != folder and at_s - seen_s < SAME_EVENT_S:
                continue
            latest[action, names] = at_s, folder
        events.append(_Row(at_s, action, names.split()))
    return events


def _copy_records(lives: Sequence[_Life], log: RunLog, out: Path) -> None:
    last_lives = list({life.pulse.machine: life for life in lives}.values())
    nodes = _cells(last_lives, "nodes.csv", NodeRow._fields)
    log.nodes(NodeRow(r[0], r[1], int(r[2]) if r[2] else None, *r[3:]) for _, r in nodes)
    log.disks((row[0], row[1]) for _, row in _cells(last_lives, "disks.csv", ("device", "id")))
    for _, (at_s, device, pss) in _cells(lives, "memory.csv", ("at_s", "device", "pss_bytes")):
        log.memory(float(at_s), device, int(pss))
    (out / PARTS).mkdir()
    for index, life in enumerate(lives):
        if (tapes := life.folder / PARTS / "nodes").exists():
            shutil.copytree(tapes, out / PARTS / "nodes", dirs_exist_ok=True)
        for file in (life.folder / PARTS).glob("*-*.*"):  # its apps' replies and stalls
            shutil.copyfile(file, out / PARTS / file.with_stem(f"{file.stem}-{index}").name)


def _cells(
    lives: Sequence[_Life], name: str, columns: Sequence[str]
) -> Iterator[tuple[Path, list[str]]]:
    """A life that was cut short may lack the file."""
    for life in lives:
        if (life.folder / name).exists():
            yield from ((life.folder, row) for _, row in read_table(life.folder / name, columns))
