"""The client for apps without asyncio. Its event loop runs on a thread of its own."""

import asyncio
import os
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from contextlib import AbstractAsyncContextManager, AsyncExitStack, ExitStack, suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any, Concatenate, Final, Generic, ParamSpec, Self, TypeVar

from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.turns import queued_at
from hivewise.client import Client
from hivewise.node.threads import in_thread

GRACE_S: Final = 1.0
"""After a close, for other threads' calls to return by themselves."""
_CLOSED: Final = "this client is closed"

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self, thread: threading.Thread) -> None:
        super().__init__()
        self.thread = thread
        self.runners: list[_Runner] = []
        """Those that have yet to finish. It stops with the last."""
        self.ended = threading.Event()
        """Once a `join` of its thread has been interrupted, later ones no longer wait."""

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> Any:  # type: ignore[override]
        """The default pool, which looks up names, stops when the main thread returns."""
        if executor is None:
            return in_thread(func, *args)
        return super().run_in_executor(executor, func, *args)

    def _write_to_self(self) -> None:
        """Wakes the loop. asyncio's own would swallow the `TimeoutError` of a signal's handler."""
        try:
            if (waker := self._csock) is not None:  # type: ignore[attr-defined]
                waker.send(b"\0")
        except OSError as error:
            if error.errno is None:  # otherwise the socket is full, or has been closed
                raise


class _Call(Generic[Result]):
    """Not a `Future`, whose lock a signal's handler can leave held, so that the loop would hang."""

    _result: Result

    def __init__(self) -> None:
        self._error: BaseException | None = None
        self._done, self._pending = False, threading.Lock()
        self._pending.acquire()

    def done(self) -> bool:
        return self._done

    def set_result(self, result: Result) -> None:
        self._result, self._done = result, True
        self._pending.release()

    def set_exception(self, error: BaseException) -> None:
        self._error, self._done = error, True
        self._pending.release()

    def wait(self, timeout_s: float = -1) -> None:
        if not self._done:
            self._pending.acquire(timeout=timeout_s)

    def result(self) -> Result:
        self.wait()
        if self._error is not None:
            raise self._error
        return self._result


class _Runner:
    """A loop on its own thread. Every call that it accepts ends, however the loop does.

    gevent's threads are one real thread, which can run only one loop. There, runners share it.
    """

    def __init__(self) -> None:
        self.closing = AsyncExitStack()
        self._lock = threading.RLock()  # a signal's handler may close the client
        self._open = True
        self._calls: set[_Call[Any]] = set()
        self._tasks: dict[_Call[Any], asyncio.Task[Any]] = {}
        self._loop: _Loop
        if not self._share_a_loop():
            ready: _Call[None] = _Call()
            threading.Thread(target=self._run, args=[ready], name="hivewise", daemon=True).start()
            ready.result()

    def _share_a_loop(self) -> bool:
        while loop := _loop_here():
            if loop.runners:
                self._loop = loop
                loop.runners.append(self)
                return True
            loop.ended.wait()  # it is stopping
        return False

    def wait(self, work: Callable[[], Awaitable[Result]]) -> Result:
        call: _Call[Result] = _Call()
        try:
            if not self._start(work, call, last=False):
                raise Unavailable(_CLOSED)
            return call.result()
        finally:
            # A signal's handler has raised. If the call went on, it could undo a later one.
            if call in self._calls and not call.done():
                with suppress(RuntimeError):  # the loop has closed
                    self._loop.call_soon_threadsafe(self._abandon, call)
                call.wait(GRACE_S)

    def close(self) -> None:
        call: _Call[None] = _Call()
        if self._start(self._finish, call, last=True):
            call.wait()
            if not self._loop.runners:
                self._loop.thread.join()
            call.result()

    def _start(
        self, work: Callable[[], Awaitable[Result]], call: _Call[Result], last: bool
    ) -> bool:
        if threading.current_thread() is self._loop.thread:
            raise BadRequest("a BlockingClient cannot be called from its own thread")
        if sys.is_finalizing():  # which has stopped the thread
            return False
        with self._lock:
            if not self._open:
                return False
            self._open = not last
            self._calls.add(call)
            self._loop.call_soon_threadsafe(self._begin, work, call)
        return True

    def _begin(self, work: Callable[[], Awaitable[Result]], call: _Call[Result]) -> None:
        async def run() -> None:
            try:
                call.set_result(await work())
            except Exception as error:
                call.set_exception(error)

        def end(_: object) -> None:
            if not call.done():  # it was cancelled
                call.set_exception(Unavailable(_CLOSED))
            self._calls.discard(call)
            del self._tasks[call]

        self._tasks[call] = self._loop.create_task(run())
        self._tasks[call].add_done_callback(end)

    def _abandon(self, call: _Call[Any]) -> None:
        if call in self._tasks:
            self._tasks[call].cancel()

    async def _finish(self) -> None:
        try:
            await self.closing.aclose()
        finally:
            runners = self._loop.runners
            own = asyncio.all_tasks() if runners == [self] else set(self._tasks.values())
            if others := own - {asyncio.current_task()}:
                await asyncio.wait(others, timeout=GRACE_S)
            runners.remove(self)
            if runners:
                for task in others:
                    task.cancel()
            else:
                self._loop.stop()

    def _run(self, ready: _Call[None]) -> None:
        try:
            # Another green thread may have begun a loop while this one was starting.
            if not (is_shared := self._share_a_loop()):
                self._loop = _Loop(threading.current_thread())
                self._loop.runners.append(self)
        except BaseException as error:
            ready.set_exception(error)
            return
        ready.set_result(None)
        if not is_shared:
            self._run_loop()

    def _run_loop(self) -> None:
        loop = self._loop
        with ExitStack() as ending:
            ending.callback(loop.ended.set)
            ending.callback(loop.close)
            ending.callback(self._refuse_the_rest)
            loop.run_forever()
            for task in (tasks := asyncio.all_tasks(loop)):
                task.cancel()
            if tasks:
                loop.run_until_complete(asyncio.wait(tasks, timeout=GRACE_S))
            loop.run_until_complete(loop.shutdown_asyncgens())

    def _refuse_the_rest(self) -> None:
        """It takes no lock, as the thread that waits for this one may hold it."""
        runners, self._loop.runners = {self, *self._loop.runners}, []
        for runner in runners:
            runner._open = False
            for call in list(runner._calls):
                if not call.done():
                    call.set_exception(Unavailable(_CLOSED))


def _loop_here() -> _Loop | None:
    """One that is running, though Python takes this for another thread."""
    with suppress(RuntimeError):
        if isinstance(loop := asyncio.get_running_loop(), _Loop):
            return None if loop.thread is threading.current_thread() else loop
    return None


def _blocking(
    method: Callable[Concatenate[Client, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["BlockingClient", Arguments], Result]:
    def call(self: "BlockingClient", /, *args: Arguments.args, **named: Arguments.kwargs) -> Result:
        ready = {name: _gathered(value) for name, value in named.items()}
        work = partial(method, self._client, *map(_gathered, args), **ready)
        return self._runner().wait(partial(_since, monotonic(), work))

    call.__name__, call.__doc__ = method.__name__, method.__doc__
    return call


async def _since(called: float, work: Callable[[], Awaitable[Result]]) -> Result:
    """The wait behind other threads' calls counts toward a deadline."""
    queued_at.set(called)
    return await work()


def _gathered(value: Any) -> Any:
    """An iterable may be slow, or tied to its thread, so the caller's thread goes through it."""
    if isinstance(value, Iterable) and not isinstance(value, str | bytes | Mapping):
        return list(value)
    return value


class BlockingClient:
    """Has the calls of `Client`, and may be used from many threads at once, and after a fork."""

    def __init__(self, client: AbstractAsyncContextManager[Client]) -> None:
        """Takes `Client(url, token)`, `Client.from_config(path)` or `embed(path)`."""
        runner = _Runner()
        self._runners = {os.getpid(): runner}
        """A fork copies no thread, so a child starts its own. An embedded node stays behind."""
        self._closed = False
        try:
            self._client = runner.wait(partial(runner.closing.enter_async_context, client))
        except BaseException:
            self.close()
            raise

    @classmethod
    def from_config(cls, path: str | Path) -> Self:
        return cls(Client.from_config(path))

    @property
    def url(self) -> str:
        return self._client.url

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Other threads' calls return a refusal, or raise `Unavailable`."""
        self._closed = True
        if (runner := self._runners.get(os.getpid())) is not None:
            runner.close()

    def _runner(self) -> _Runner:
        pid = os.getpid()
        if pid not in self._runners:
            if self._closed:
                raise Unavailable(_CLOSED)
            new = _Runner()
            new.closing.push_async_callback(self._client.close)
            if self._runners.setdefault(pid, new) is not new:  # another thread was first
                new.closing.pop_all()
                new.close()
        return self._runners[pid]

    ask = _blocking(Client.ask)
    ask_many = _blocking(Client.ask_many)
    trip = _blocking(Client.trip)
    observe = _blocking(Client.observe)
    ride = _blocking(Client.ride)
    _observe_itemized = _blocking(Client._observe_itemized)
    _fed_ids = _blocking(Client._fed_ids)
    _unnamed_rows = _blocking(Client._unnamed_rows)
    _exchange = _blocking(Client._exchange)
    status = _blocking(Client.status)
    wait_until_ready = _blocking(Client.wait_until_ready)
    shared = _blocking(Client.shared)
    shared_coarse = _blocking(Client.shared_coarse)
    speeds = _blocking(Client.speeds)
    notice = _blocking(Client.notice)
    notices = _blocking(Client.notices)
    withheld = _blocking(Client.withheld)
    private_areas = _blocking(Client.private_areas)
    set_private_areas = _blocking(Client.set_private_areas)
    change_private_areas = _blocking(Client.change_private_areas)
    erase = _blocking(Client.erase)
    erase_fully = _blocking(Client.erase_fully)
    control = _blocking(Client.control)
    notify = _blocking(Client.notify)
    sync = _blocking(Client.sync)
    reload = _blocking(Client.reload)
    init = _blocking(Client.init)
