"""The event loop of a node that has its process to itself: asyncio's, around a polling reactor."""

import asyncio
import select
import selectors
from collections.abc import Coroutine
from math import inf
from typing import Any, TypeVar

from hivewise.node.runtime.reactor import PollingReactor

Result = TypeVar("Result")


class _Selector(selectors.DefaultSelector):
    def __init__(self) -> None:
        super().__init__()
        self.reactor = PollingReactor(self.fileno())

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.reactor.run(inf if timeout is None else float(timeout))
        return super().select(0)

    def close(self) -> None:
        self.reactor.close()
        super().close()


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        selector = _Selector()
        self.reactor = selector.reactor
        super().__init__(selector)

    def call_soon(self, *args: Any, **named: Any) -> asyncio.Handle:  # type: ignore[override]
        self.reactor.interrupted = True
        return super().call_soon(*args, **named)

    def call_at(self, *args: Any, **named: Any) -> asyncio.TimerHandle:  # type: ignore[override]
        self.reactor.interrupted = True
        return super().call_at(*args, **named)


def run(main: Coroutine[Any, Any, Result]) -> Result:
    with asyncio.Runner(loop_factory=_Loop if hasattr(select, "epoll") else None) as runner:
        return runner.run(main)
