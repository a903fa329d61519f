"""The search, and what lets it hold the shipped module's objects in its states."""

from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from math import inf
from typing import Any, Protocol

_PLAIN = {int, bool, str, type(None)}


class Model(Protocol):
    """Its class is given the rule, and `modules` names what it needs beside params."""

    start: Hashable

    def after(self, state: Any) -> Iterable[tuple[object, Hashable]]:
        """Each event that can come next, with the state that it leads to."""

    def broken(self, state: Any) -> bool: ...


@dataclass(frozen=True)
class Verdict:
    states: int
    counterexample: list[str] | None
    """The shortest order of events that breaks the model's claim."""


def explore(model: Model) -> Verdict:
    came_from: dict[Hashable, tuple[Hashable, object] | None] = {model.start: None}
    queue = [model.start]
    for state in queue:
        for event, following in model.after(state):
            if following in came_from:
                continue
            came_from[following] = state, event
            queue.append(following)
            if model.broken(following):
                events = []
                while (step := came_from[following]) is not None:
                    following = step[0]
                    events.append(str(step[1]))
                return Verdict(len(came_from), events[::-1])
    return Verdict(len(came_from), None)


def stays_of(hearing: Any) -> dict[int, list[float]]:
    """By seat. Where in its rows they happen to lie makes no other state."""
    return {seat: stays for seat in range(len(hearing._turns)) if (stays := hearing.stays(seat))}


def freeze(thing: Any, now: float, horizon_s: float, name: str = "") -> Hashable:
    """A value for it, with times counted from `now`, and forgotten once past the horizon."""
    kind = type(thing)
    if kind is float:
        if name.endswith("_s"):
            return min(thing, horizon_s)
        return round(thing - now, 3) if thing >= now - horizon_s else -inf
    if kind in _PLAIN:
        return thing
    if kind in (tuple, list):
        return kind, tuple([freeze(item, now, horizon_s) for item in thing])
    if kind.__name__ == "Hearing":
        thing = vars(thing) | {"_turns": None, "_turned_at": stays_of(thing)}
    elif kind is not dict:
        thing = {n: getattr(thing, n) for n in getattr(kind, "__slots__", None) or vars(thing)}
    return kind, tuple([(n, freeze(thing[n], now, horizon_s, str(n))) for n in sorted(thing)])
