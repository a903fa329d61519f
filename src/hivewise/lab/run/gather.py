"""Makes one run out of its hosts' lives, and of the faults that were made outside the lab."""

import shutil
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from math import inf
from pathlib import Path
from typing import Final, get_args

import numpy as np
import polars as pl

from hivewise.api.questions import DEADLINE_MS
from hivewise.files.numbers import number
from hivewise.files.table import FileError, read_table
from hivewise.lab.cluster.options import ClusterError, refuse_if_used
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.records import PARTS, Outage, RunInfo, RunLog, Tapes
from hivewise.lab.run.lives import PULSE_S, Life, Row, added, find_lives
from hivewise.lab.run.plan import Plan
from hivewise.lab.world import CUTS, Action, World, leases_s, read_world
from hivewise.lab.world.blocks import ARROW

SAME_EVENT_S: Final = 1.0
"""Every machine records each change of the cuts. Rows this close together are one event."""
CATCH_UP_S: Final = 0.5
"""What the apps of a machine that was frozen need to get through the questions that they missed."""


def gather(
    world_dir: Path, plan: Plan, parts: Sequence[Path], out: Path, faults: Path | None = None
) -> list[Outage]:
    """`parts` are searched for lives, and left as they are. Returns when each host was out."""
    refuse_if_used(out)
    lives, world = find_lives(parts, plan.processes), read_world(world_dir)
    if plan.packing:  # only its journal says which devices a process had
        if missing := set(range(len(plan.sockets))) - {life.host for life in lives}:
            raise ClusterError(
                f"the journal of the process at {plan.sockets[min(missing)]} is missing"
            )
        hosts = {life.host: list(life.tapes) for life in lives}
    else:
        hosts = {machine: plan.devices_of(machine) for machine in range(plan.machines)}
    machine_of = {
        name: host // (plan.processes or 1) for host, names in hosts.items() for name in names
    }
    zero, end_s = lives[0].pulse.zero_unix_s, lives[-1].pulse.alive_s
    outside = list(_read_faults(faults, machine_of, zero)) if faults else []
    played_s = min(world.duration_s + DEADLINE_MS / 1000, end_s - 1)
    outages, kills = losses(lives, hosts, outside, played_s, end_s)
    freezes = [each for names in hosts.values() for each in _freezes(names, outside, end_s)]
    info = plan.info(world_dir, end_s, outages + freezes, {})
    if plan.packing:
        lease_of = dict(zip(world.index_of, leases_s(world.devices, plan.deposit_s), strict=True))
        for life in lives:
            life.nodes = [node._replace(deposit_s=lease_of[node.device]) for node in life.nodes]
    write_run(lives, info, outside + kills, out, world, machine_of if plan.machines > 1 else None)
    if freezes:
        _drop_frozen_replies(out / "replies.csv", world, freezes)
    return info.outages


def losses(
    lives: Sequence[Life],
    hosts: Mapping[int, list[str]],
    outside: Sequence[Row],
    played_s: float,
    end_s: float,
) -> tuple[list[Outage], list[Row]]:
    """When each host's devices were lost, and a `kill` for each time that none was listed."""
    outages, kills = [], []
    for host, names in sorted(hosts.items()):
        listed_s = [row.at_s for row in _told(names, outside) if row.action == "kill"]
        its = [life for life in lives if life.host == host]
        lost = [(-inf, -inf), *((life.whole_s, life.pulse.alive_s) for life in its)]
        back = [*(life.pulse.from_s for life in its), inf if lost[-1][1] < played_s else None]
        for (whole_s, lost_s), back_s in zip(lost, back, strict=True):
            if back_s is None or not names:
                continue
            outages.append(Outage(names, max(whole_s, 0.0), min(back_s, end_s)))
            if not any(lost_s - 1 <= at_s <= back_s for at_s in listed_s):
                kills.append(Row(max(lost_s + PULSE_S, 0.0), "kill", names))
    return outages, kills


def write_run(
    lives: Sequence[Life],
    info: RunInfo,
    events: Sequence[Row],
    out: Path,
    world: World | None = None,
    machine_of: Mapping[str, int] | None = None,
) -> None:
    """Without the `world`, replies keep their aliases."""
    zero, last_lives = lives[0].pulse.zero_unix_s, {life.host: life for life in lives}.values()
    info.extra.update(added([life.costs for life in lives]), zero_unix_s=zero)
    with closing(RunLog(out)) as log:
        log.info(info)
        for row in sorted([*events, *_events(lives)], key=lambda row: row.at_s):
            log.event(*row)
        if world is not None:
            nodes = {node.device: node for life in last_lives for node in life.nodes}
            log.nodes(nodes[d.name]._replace(kind=d.kind) for d in world.devices if d.name in nodes)
        if any(life.disks is not None for life in lives):
            log.disks(held for life in last_lives for held in life.disks or ())
        log.cores(used for life in lives for used in life.cores.items())
        for sample in (sample for life in lives for sample in life.memory):
            log.memory(*sample)
    (out / PARTS).mkdir(exist_ok=True)
    tapes: dict[str, Tapes] = {}
    names = Names()
    for life in lives:
        for file in life.apps:
            stem = f"{file.stem}-{life.pulse.from_s:.0f}" if life.pulse.from_s else file.stem
            shutil.copyfile(file, out / PARTS / file.with_stem(stem).name)
        for name, its in life.tapes.items():
            tapes[name] = (
                Tapes(*map(bytearray.__iadd__, tapes[name], its)) if name in tapes else its
            )
        for name, keys in life.names.keys.items():
            names.keys.setdefault(name, []).extend(keys)
    merge(out, zero, tapes, world=world, names=names, machine_of=machine_of)


def _told(names: list[str], outside: Sequence[Row]) -> list[Row]:
    return [row for row in outside if names and set(names) <= set(row.devices)]


def _freezes(names: list[str], outside: Sequence[Row], end_s: float) -> Iterator[Outage]:
    """To pause a whole machine from outside is to pause its apps too."""
    told = _told(names, outside)
    for pause in (row for row in told if row.action == "pause"):
        resumes = [row.at_s for row in told if row.action == "resume" and row.at_s > pause.at_s]
        to_s = min(min(resumes, default=inf) + CATCH_UP_S, end_s)
        yield Outage(names, pause.at_s, to_s, is_freeze=True)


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


def _read_faults(path: Path, machine_of: Mapping[str, int], zero: float) -> Iterator[Row]:
    known = {name: [name] for name in (*machine_of, ARROW)}
    for name, machine in machine_of.items():
        known.setdefault(f"@{machine}", []).append(name)
    for line, (unix_s, action, names) in read_table(path, ("unix_s", "action", "devices")):
        try:
            if action not in (*get_args(Action), "ready"):
                raise ValueError(f"{action!r} is not an action")
            if unknown := [name for name in names.split() if name not in known]:
                raise ValueError(f"{unknown[0]!r} is neither a device nor @ and a machine's index")
            devices = [device for name in names.split() for device in known[name]]
            yield Row(number(unix_s, "unix_s") - zero, action, devices)
        except ValueError as error:
            raise FileError(path, line, str(error)) from None


def _events(lives: Sequence[Life]) -> Iterator[Row]:
    latest: dict[tuple[str, ...], tuple[float, int]] = {}
    rows = [(row, life.host) for life in lives for row in life.events]
    for row, host in sorted(rows, key=lambda each: each[0].at_s):
        if row.action in CUTS:
            seen_s, seen_by = latest.get((row.action, *row.devices), (-inf, host))
            if seen_by != host and row.at_s - seen_s < SAME_EVENT_S:
                continue
            latest[row.action, *row.devices] = row.at_s, host
        yield row
