"""The three ways in: a whole run on this machine, one machine's part, and joining the parts.

A plan either gives each device a process (`cluster`), or puts many in each (`packed`).
"""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

from hivewise.lab.cluster import replay as cluster
from hivewise.lab.cluster.options import ClusterError, Options, refuse_if_used
from hivewise.lab.cluster.part import Part
from hivewise.lab.records import Outage
from hivewise.lab.run import slices
from hivewise.lab.run.gather import gather
from hivewise.lab.run.packed import launcher
from hivewise.lab.run.packed.journal import JOURNAL_SUFFIX
from hivewise.lab.run.plan import Packing, read_plan, write_plan
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.world.parts import read_recipe


def replay(world_dir: Path, out: Path, options: Options, packing: Packing | None = None) -> None:
    """Leaves a run in `out`, ready for `lab check`."""
    if packing is None:
        return cluster.replay(world_dir, out, options)
    refuse_if_used(out)
    out.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=out) as scratch, reserve_ports(packing.processes + 1) as ports:
        plan_dir, records = Path(scratch, "plan"), Path(scratch, "records")
        write_plan(world_dir, plan_dir, [LOOPBACK], ports, options, packing)
        play_part(world_dir, plan_dir, 0, records, options)
        merge(world_dir, plan_dir, [records], out)


def play_part(
    world_dir: Path,
    plan_dir: Path,
    machine: int,
    out: Path,
    options: Options,
    *,
    start_unix_s: float | None = None,
    disks: Path | None = None,
) -> None:
    """Call it again after a crash. Packed devices do not rejoin: it then finishes their records."""
    plan = read_plan(plan_dir, world_dir)
    plan.processes_of(machine)
    if plan.packing is None:
        if start_unix_s is None or disks is None:
            raise ClusterError("a plan with a process for each device needs --start and --disks")
        asyncio.run(Part(world_dir, plan_dir, machine, start_unix_s, out, disks, options).run())
    elif any(out.glob(f"*{JOURNAL_SUFFIX}")):
        options.progress(f"{out} holds this machine's records, so it does not play again")
    else:
        launcher.play(world_dir, plan, plan_dir, machine, out, options)
    if recipe := read_recipe(world_dir):
        options.progress("cutting the records into slices")
        slices.cut(world_dir, recipe, plan, machine, out)


def merge(
    world_dir: Path,
    plan_dir: Path,
    parts: Sequence[Path],
    out: Path,
    *,
    faults: Path | None = None,
    slice: int | None = None,
) -> list[Outage]:
    """Makes the run of an ordinary world. Of one in parts, scores a slice, or else each in turn."""
    plan = read_plan(plan_dir, world_dir)
    if read_recipe(world_dir) is None:
        if slice is not None:
            raise ClusterError(f"{world_dir} is not a world in parts, so it has no slices")
        return gather(world_dir, plan, parts, out, faults)
    if faults is not None:
        raise ClusterError(f"{world_dir} is a world in parts, so it takes no --faults")
    for index in range(plan.machines) if slice is None else [slice]:
        lost = slices.judge(world_dir, plan, parts, index, out)
    return lost
