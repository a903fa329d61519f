"""Threads that work for as long as the process lives.

Python shuts down its own pools, and so `asyncio.to_thread`, when the main thread returns. An app's
other threads may go on using a node long after that.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")


class Worker(Executor):
    """One thread, which does its work in order."""

    def __init__(self, name: str) -> None:
        self._jobs: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._shut = False
        self._thread = threading.Thread(target=self._work, name=name, daemon=True)
        self._thread.start()

    def submit(self, work: Callable[..., Result], /, *args: Any, **named: Any) -> Future[Result]:
        if self._shut:
            raise RuntimeError(f"the {self._thread.name} thread has been shut down")
        future: Future[Result] = Future()
        self._jobs.put(partial(_fulfil, future, partial(work, *args, **named)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """What was submitted is still done."""
        self._shut = True
        self._jobs.put(None)
        if wait:
            self._thread.join()

    def _work(self) -> None:
        while (job := self._jobs.get()) is not None:
            job()
            del job  # or it would keep its arguments and its result until the next


def _fulfil(future: Future[Result], work: Callable[[], Result]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)


def in_thread(work: Callable[..., Result], *args: Any) -> asyncio.Future[Result]:
    """In place of `asyncio.to_thread`."""
    worker = Worker("hivewise-job")
    done = worker.submit(work, *args)
    worker.shutdown(wait=False)
    return asyncio.wrap_future(done)
