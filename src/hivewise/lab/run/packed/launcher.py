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
from typing import Final

from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.run import slices
from hivewise.lab.run.packed.director import Director
from hivewise.lab.run.packed.worker import Job, Worker
from hivewise.lab.run.plan import Plan
from hivewise.lab.world.parts import load_part
from hivewise.links.authority import Authority
from hivewise.routing.peer import Peer

_FORK: Final = multiprocessing.get_context("fork")


def play(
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
