"""The launcher's side of a fork server."""

import asyncio
import os
import pickle
import resource
import signal
import sys
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import Final

from hivewise.lab.cluster import forkserver
from hivewise.lab.cluster.options import ClusterError

MIN_OPEN_FILES: Final = 1024
_AMPLE_FILES: Final = 10_240


@dataclass(eq=False)
class Child:
    pid: int
    status: int | None = None
    """The exit status, or minus the signal that ended it. None while it lives."""
    _ended: asyncio.Event = field(default_factory=asyncio.Event)
    _on_end: Callable[["Child"], None] | None = None

    def send(self, signum: signal.Signals) -> None:
        if self.status is None:
            with suppress(ProcessLookupError):
                os.kill(self.pid, signum)

    async def wait(self) -> int | None:
        await self._ended.wait()
        return self.status

    def on_end(self, callback: Callable[["Child"], None]) -> None:
        self._on_end = callback
        if self.status is not None:
            callback(self)

    def ended(self, status: int) -> None:
        self.status = status
        self._ended.set()
        if self._on_end is not None:
            self._on_end(self)


class Forker:
    def __init__(self, requests: asyncio.StreamWriter) -> None:
        self._requests = requests
        self._starting: deque[asyncio.Future[Child | str]] = deque()
        self._children: dict[int, Child] = {}
        self._open = True

    async def spawn(self, job: Callable[[], object]) -> Child:
        """Runs a picklable callable in a new process."""
        if not self._open:
            raise ClusterError("the fork server has stopped")
        self.send(job)
        self._starting.append(asyncio.get_running_loop().create_future())
        child = await asyncio.shield(self._starting[-1])
        if isinstance(child, str):
            raise ClusterError(f"cannot start a process: {child}")
        return child

    def send(self, job: Callable[[], object]) -> None:
        request = pickle.dumps(job)
        self._requests.write(forkserver.REQUEST.pack(len(request)) + request)

    async def listen(self, reports: asyncio.StreamReader) -> None:
        with suppress(asyncio.IncompleteReadError):
            while True:
                report = await reports.readexactly(forkserver.REPORT.size)
                ended, pid, code = forkserver.REPORT.unpack(report)
                if ended:
                    self._children.pop(pid).ended(code)
                elif pid:
                    self._children[pid] = Child(pid)
                    self._starting.popleft().set_result(self._children[pid])
                else:
                    self._starting.popleft().set_result(os.strerror(code))
        self._open = False
        for child in self._children.values():
            child.ended(-signal.SIGKILL)
        for starting in self._starting:
            starting.set_result("the fork server has stopped")


@asynccontextmanager
async def fork_server(preload: Callable[[], object]) -> AsyncIterator[Forker]:
    """A fresh interpreter that has run `preload`. Leaving the block kills all that it started."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", forkserver.__name__),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        start_new_session=True,
        env=os.environ
        | {
            "PYTHONPATH": os.pathsep.join(os.path.abspath(path) for path in sys.path),
            "OPENBLAS_NUM_THREADS": "1",
        },
    )
    assert process.stdin and process.stdout
    forker = Forker(process.stdin)
    forker.send(preload)
    listening = asyncio.create_task(forker.listen(process.stdout))
    try:
        yield forker
    finally:
        process.stdin.close()
        await listening
        if await process.wait() < 0:  # it was killed, so it has not killed its children
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(process.pid, signal.SIGKILL)


def processors() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def confine(pid: int, cpus: frozenset[int]) -> None:
    if sys.platform != "linux":
        raise ClusterError("processes can be confined to some processors only on Linux")
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cpus)


def schedule_apart() -> None:
    """Linux may share processors among sessions, and only then among each one's processes."""
    if sys.platform == "linux":  # elsewhere, its group is the last way to reach a stray child
        os.setsid()


def raise_open_file_limit() -> None:
    """As far as is allowed. Children inherit it."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _AMPLE_FILES if hard == resource.RLIM_INFINITY else min(hard, _AMPLE_FILES)
    if wanted < MIN_OPEN_FILES:
        raise ClusterError(
            f"the open-file limit is {hard} and the lab needs {MIN_OPEN_FILES}: raise `ulimit -n`"
        )
    if 0 <= soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
