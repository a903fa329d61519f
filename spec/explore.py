"""The search, and what lets it hold the shipped module's objects in its states."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass
from math import inf
from typing import Any, Protocol

_PLAIN = {int, bool, str, type(None)}


class Model(Protocol):
    """Its class is given the rule, and `modules` names what it needs beside labels and params."""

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


def freeze(thing: Any, now: float, horizon_s: float, name: str = "") -> Hashable:
    """A value for it, with times counted from `now`, and forgotten once past the horizon."""
    kind = type(thing)
    if kind is float:
        if name.endswith("_s"):
            return min(thing, horizon_s)
        return round(thing - now, 3) if thing >= now - horizon_s else -inf
    if kind in _PLAIN:
        return thing
    if kind is tuple:
        return kind, tuple([freeze(item, now, horizon_s) for item in thing])
    if kind is deque:  # a log, whose records each begin with their time
        records = [
            freeze(record, now, horizon_s) for record in thing if record[0] >= now - horizon_s
        ]
        return kind, tuple(dict.fromkeys(records))
    if kind is not dict:
        thing = {n: getattr(thing, n) for n in getattr(kind, "__slots__", None) or vars(thing)}
    return kind, tuple([(n, freeze(thing[n], now, horizon_s, str(n))) for n in sorted(thing)])


def thaw(frozen: Any) -> Any:
    if type(frozen) is not tuple:
        return frozen
    kind, parts = frozen
    if kind in (tuple, deque):
        return kind([thaw(part) for part in parts])
    if kind is dict:
        return {name: thaw(part) for name, part in parts}
    thing = object.__new__(kind)
    for name, part in parts:
        setattr(thing, name, thaw(part))
    return thing


class Table:
    """Everything that one shipped object can do, found by running it, as numbered states.

    A move takes the object at time 0 and changes or replaces it. A query is given the object and
    the time of `init`. States that no moves and queries can tell apart share a number. Each move
    and each query becomes an attribute: a list, indexed by state.
    """

    def __init__(
        self,
        first: object,
        born_at: float,
        horizon_s: float,
        moves: Mapping[str, tuple[float, Callable[[Any], object]]],
        queries: Mapping[str, Callable[[Any, float], Hashable]],
    ) -> None:
        states = [(freeze(first, 0.0, horizon_s), born_at)]
        numbers, leads = {states[0]: 0}, []
        for fields, born in states:
            leads.append([])
            for seconds, move in moves.values():
                thing = thaw(fields)
                thing = move(thing) or thing
                age = born - seconds if born - seconds >= -horizon_s else -inf
                following = freeze(thing, seconds, horizon_s), age
                if following not in numbers:
                    numbers[following] = len(states)
                    states.append(following)
                leads[-1].append(numbers[following])
        answers = [
            tuple(query(thaw(fields), born) for query in queries.values())
            for fields, born in states
        ]
        merged = _merge(answers, leads)
        samples = [merged.index(number) for number in range(max(merged) + 1)]
        self.start = merged[0]
        for column, name in enumerate(moves):
            setattr(self, name, [merged[leads[sample][column]] for sample in samples])
        for column, name in enumerate(queries):
            setattr(self, name, [answers[sample][column] for sample in samples])


def _merge(answers: list[Hashable], leads: list[list[int]]) -> list[int]:
    """Moore's algorithm: splits groups of states until their moves agree too."""
    marks, count = answers, 0
    while True:
        numbers = {mark: number for number, mark in enumerate(dict.fromkeys(marks))}
        groups = [numbers[mark] for mark in marks]
        if len(numbers) == count:
            return groups
        count = len(numbers)
        marks = [(groups[n], *[groups[to] for to in row]) for n, row in enumerate(leads)]
