"""Learns one road afresh from its stored observations, a few thousand at a time."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from typing import TypeAlias

from hivewise.model.citymap import Segment
from hivewise.model.context import Context
from hivewise.model.publishing import Model, Timed, is_doubted
from hivewise.node.store.rows.false_dates import SetBacks, true_day
from hivewise.node.store.rows.new_map import SET_ASIDE

Samples: TypeAlias = list[tuple[int, Timed]]
"""With their observations' numbers, in order of arrival."""


def relearn(
    model: Model,
    parts: Iterable[Samples],
    waiting: Callable[[Context], int],
    erased: Mapping[Context, Sequence[int]],
    set_backs: SetBacks,
) -> Generator[int, None, dict[Context, int]]:
    """Teaches an empty model. Yields the size of each part, and returns what `ahead_of` finds.

    The last `waiting` of a context, counting the `erased` numbers, had not been published. They
    are taught last and apart, so that they go on waiting for a whole step.
    """
    ahead: dict[Context, int] = {}
    latest: defaultdict[Context, Samples] = defaultdict(list)
    doubted: list[Timed] = []

    def teach(step: list[Timed]) -> None:
        if step:
            model.apply(model.learn(step, model.version))

    for part in parts:
        early: list[Timed] = []
        for context, kept in latest.items():
            surplus = max(0, len(kept) - waiting(context) - 1)
            early += [sample for _, sample in kept[:surplus]]
            del kept[:surplus]
        _without_a_step(model, early)
        ahead |= ahead_of(model, (sample for _, sample in part), ahead)
        for number, sample in part:
            if set_backs:
                sample = (sample[0], true_day(set_backs, number, sample[1]), *sample[2:])
            if is_doubted(sample):
                doubted.append(sample)
            else:
                latest[sample[0]].append((number, sample))
        yield len(part)
    step, unpublished = [], []
    for context, kept in latest.items():
        last: Iterable[int] = ()
        if count := waiting(context):
            last = set(sorted({*(number for number, _ in kept), *erased.get(context, ())})[-count:])
        step += [sample for number, sample in kept if number not in last]
        unpublished += [sample for number, sample in kept if number in last]
    teach(step)
    teach(unpublished)
    teach(doubted)
    for one in set_backs:  # those that were pushed back return if the clock is put right
        if one.pushed_days and (was := one.to_day + one.by_days) > model.today.toordinal():
            ahead = dict.fromkeys(model.cells, was) | ahead
    return ahead


def _without_a_step(model: Model, samples: list[Timed]) -> None:
    """All wait, as on a withheld road that the map lacks. Else the last few might make no step."""
    roads, private = model.roads, model.private
    model.roads, model.private = {SET_ASIDE: Segment(0, 0, 0, 0, 0, 0, 0)}, lambda _: True
    model.apply(model.learn(samples, model.version))
    model.roads, model.private = roads, private


def refiled(
    before: Iterable[Samples], after: Iterable[Samples], waiting: Mapping[Context, int]
) -> Generator[int, None, Counter[Context]]:
    """Those that waited for a step by one clock's hours go on waiting in their new contexts."""
    latest = {context: deque[int](maxlen=count) for context, count in waiting.items()}
    for part in before:
        for number, sample in part:
            if sample[0] in latest and not is_doubted(sample):
                latest[sample[0]].append(number)
        yield len(part)
    numbers, found = set[int]().union(*latest.values()), Counter[Context]()
    for part in after:
        found.update(sample[0] for number, sample in part if number in numbers)
        yield len(part)
    return found


def ahead_of(
    model: Model, samples: Iterable[Timed], known: Mapping[Context, int]
) -> dict[Context, int]:
    """For each context with an observation dated after the model's day, the first such date.

    The model takes such a one for today's. If it was the clock that was wrong, it would look old
    for good, so its road is learned again once that date has come.
    """
    today, first = model.today.toordinal(), dict[Context, int]()
    for sample in samples:
        if sample[1] >= today + 1:
            context, day = sample[0], int(sample[1])
            first[context] = min(day, first.get(context) or known.get(context, day))
    return first
