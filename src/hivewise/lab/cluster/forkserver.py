"""A small process that forks all the others, and takes them down when its launcher goes.

Children share the server's memory, so what it preloads is paid for once. However the launcher ends,
the server sees its input close and sends each child SIGKILL, which even a paused one cannot miss.
Unlike the standard library's, this server keeps no file open for each child, so the usual limit
of 1,024 does not bound a cluster.
"""

import ctypes
import gc
import os
import pickle
import select
import signal
import struct
import traceback
from contextlib import suppress
from typing import Final, NoReturn

REQUEST: Final = struct.Struct("!I")
"""The length of what follows: a pickled callable. The server runs the first, and forks the rest."""
REPORT: Final = struct.Struct("!?ii")
"""Whether a child has ended or started, its pid, and its exit status or the fork's errno."""

_PR_SET_PDEATHSIG: Final = 1
_prctl = getattr(ctypes.CDLL(None), "prctl", None)


def main() -> None:
    requests, reports = os.dup(0), os.dup(1)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    children: set[int] = set()
    try:
        gc.disable()  # a collection would leave holes, which each child would fill and so copy
        pickle.loads(_read_request(requests))()
        gc.freeze()
        _serve(requests, reports, children)
    except (EOFError, BrokenPipeError):
        pass
    finally:
        signal.set_wakeup_fd(-1)
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)


def _serve(requests: int, reports: int, children: set[int]) -> NoReturn:
    woken, wake = os.pipe()
    os.set_blocking(wake, False)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    server = os.getpid()
    while True:
        readable, _, _ = select.select([requests, woken], [], [])
        if woken in readable:
            os.read(woken, 4096)
            _reap(reports, children)
        if requests in readable:
            request = _read_request(requests)
            try:
                pid = os.fork()
            except OSError as error:
                os.write(reports, REPORT.pack(False, 0, error.errno or 0))
                continue
            if not pid:
                _run_child(request, server, (requests, reports, woken, wake))
            children.add(pid)
            os.write(reports, REPORT.pack(False, pid, 0))


def _reap(reports: int, children: set[int]) -> None:
    with suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            children.discard(ended[0])
            os.write(reports, REPORT.pack(True, ended[0], os.waitstatus_to_exitcode(ended[1])))


def _run_child(request: bytes, server: int, inherited: tuple[int, ...]) -> NoReturn:
    status = 1
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for descriptor in inherited:
            os.close(descriptor)
        if _prctl:  # for when the server and the launcher are both killed at once
            _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == server:
            gc.enable()
            pickle.loads(request)()
            status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _read_request(descriptor: int) -> bytes:
    (size,) = REQUEST.unpack(_read_exactly(descriptor, REQUEST.size))
    return _read_exactly(descriptor, size)


def _read_exactly(descriptor: int, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        if not (chunk := os.read(descriptor, size - len(data))):
            raise EOFError
        data += chunk
    return bytes(data)


if __name__ == "__main__":
    main()
