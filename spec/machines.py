"""Shipped objects as numbered states, found as the search first needs them."""

from collections.abc import Callable, Hashable
from copy import deepcopy
from functools import cache
from typing import Any

from spec.explore import freeze


class Machine:
    """Its object has `now` and a method `key`, which gives all that its future depends on."""

    def __init__(self, first: Any, horizon_s: float) -> None:
        self._horizon_s = horizon_s
        self._things: list[Any] = []
        self._numbers: dict[Hashable, int] = {}
        self.start = self._number(first)
        self.do: Callable[..., int] = cache(self._do)
        self.ask: Callable[..., Any] = cache(self._ask)

    def _number(self, thing: Any) -> int:
        key = freeze(thing.key(), thing.now, self._horizon_s)
        if key not in self._numbers:
            self._numbers[key] = len(self._things)
            self._things.append(thing)
        return self._numbers[key]

    def _do(self, number: int, method: str, *arguments: Hashable) -> int:
        thing = deepcopy(self._things[number])
        getattr(thing, method)(*arguments)
        return self._number(thing)

    def _ask(self, number: int, method: str, *arguments: Hashable) -> Any:
        return getattr(deepcopy(self._things[number]), method)(*arguments)
