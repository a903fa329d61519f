"""One machine of a packed run: it makes its part of the world, and forks the processes."""

import gc
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from multiprocessing.process import BaseProcess
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from hivewise.lab.records import Outage
from hivewise.lab.run.options import ClusterError, Options, refuse_if_used
from hivewise.lab.run.packed import slices
from hivewise.lab.run.packed.director import Director
from hivewise.lab.run.packed.gather import gather
from hivewise.lab.run.packed.journal import JOURNAL_SUFFIX
from hivewise.lab.run.packed.verdict import has_scores
from hivewise.lab.run.packed.worker import Job, Worker
from hivewise.lab.run.plan import Packing, Plan, read_plan, write_plan
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.world.parts import load_part, read_recipe
from hivewise.pki.authority import Authority
from hivewise.routing.peer import Peer

_FORK: Final = multiprocessing.get_context("fork")


def replay(world_dir: Path, out: Path, packing: Packing, options: Options) -> None:
    """The whole run on this machine, ready for `lab check`."""
    refuse_if_used(out)
    if has_scores(out):
        raise ClusterError(f"{out} holds a run already: choose another folder")
    out.mkdir(parents=True, exist_ok=True)
    count = packing.processes + 1
    with TemporaryDirectory(dir=out) as scratch, reserve_ports(count) as ports:
        plan_dir, records = Path(scratch, "plan"), Path(scratch, "records")
        plan = write_plan(world_dir, plan_dir, [LOOPBACK], ports, options, packing)
        _play(world_dir, plan, plan_dir, 0, records, options)
        options.progress("writing the run")
        merge(world_dir, plan, [records], out, None)


def play_part(world_dir: Path, plan_dir: Path, machine: int, out: Path, options: Options) -> None:
    """A machine that was lost does not rejoin. Called again, this only finishes its records."""
    plan = read_plan(plan_dir, world_dir)
    plan.processes_of(machine)
    if any(out.glob(f"*{JOURNAL_SUFFIX}")):
        options.progress(f"{out} holds this machine's records, so it does not play again")
        slices.cut(world_dir, plan, machine, out)
    else:
        _play(world_dir, plan, plan_dir, machine, out, options)
    options.progress(f"done: copy {out} to where `lab merge` will run")


def merge(
    world_dir: Path, plan: Plan, parts: Sequence[Path], out: Path, index: int | None
) -> list[Outage]:
    """Makes the run of an ordinary world. Of one in parts, scores a slice, or else each in turn."""
    if read_recipe(world_dir) is None:
        if index is not None:
            raise ClusterError(f"{world_dir} is not a world in parts, so it has no slices")
        return gather(world_dir, plan, parts, out)
    for each in range(plan.machines) if index is None else [index]:
        lost = slices.judge(world_dir, plan, parts, each, out)
    return lost


def _play(
    world_dir: Path, plan: Plan, plan_dir: Path, machine: int, out: Path, options: Options
) -> None:
    options.progress("reading the world")
    part = load_part(world_dir, machine, plan.machines)
    out.mkdir(parents=True, exist_ok=True)
    _ = part.world.city, part.world.index_of  # worked out once, and not by each process
    if part.cast.late:
        Authority(plan_dir / "authority").recover()  # if it is a copy, it lacks nothing
    assert plan.packing is not None
    job = Job(part, plan, plan.packing, plan_dir / "authority", out, options.router or Peer)
    gc.collect()
    with ExitStack() as stack:
        workers = [_FORK.Process(target=_work, args=(job, n)) for n in plan.processes_of(machine)]
        for worker in workers:
            worker.start()
            stack.callback(worker.join)
            stack.callback(worker.kill)
        slices.note_part(part, out)
        wait: Callable[[float], None] = time.sleep
        if machine == 0:
            director = Director(plan, options.settle_s, options.progress)
            wait = stack.enter_context(closing(director)).serve
        while _any_running(workers):
            wait(0.05)
    slices.cut(world_dir, plan, machine, out)


def _any_running(workers: Sequence[BaseProcess]) -> bool:
    for worker in workers:
        if status := worker.exitcode:
            how = "was killed, perhaps for lack of memory" if status < 0 else "failed: see above"
            raise ClusterError(f"a process {how}")
    return any(worker.exitcode is None for worker in workers)


def _work(job: Job, process: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends it
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    try:
        Worker(job, process).run()
    except (ClusterError, OSError) as error:
        sys.exit(f"process {process} at {job.plan.sockets[process]}: {error}")
    os._exit(0)  # freeing every device would take longer than the run's last second
