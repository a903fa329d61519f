"""Learns contexts afresh from their stored trips, in little memory."""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from typing import Final

from hivewise.model.context import Context, context_of, split
from hivewise.model.history import trips_of
from hivewise.model.moments import is_a_step
from hivewise.model.publishing import Cell, Model, Timed
from hivewise.model.sifting import counted
from hivewise.node.store.false_dates import SetBacks, true_day

_SAMPLES_A_STEP: Final = 50_000


def relearn(
    model: Model,
    samples: Iterable[tuple[int, Timed]],
    waiting: Mapping[Context, int],
    erased: Mapping[Context, Sequence[int]],
    set_backs: SetBacks = (),
) -> dict[Context, int]:
    """Teaches an empty model numbered samples, oldest first. Returns what `ahead_of` finds.

    The last `waiting` trips of a context, counting the `erased` numbers, had not been published.
    They are taught last and apart, so that they go on waiting for a whole step.
    """
    ahead: dict[Context, int] = {}
    latest: defaultdict[Context, deque[tuple[int, Timed]]] = defaultdict(deque)
    step: list[Timed] = []

    def teach() -> None:
        ahead.update(ahead_of(model, step, ahead))
        model.apply(model.learn(step, model.version))
        step.clear()

    for number, sample in samples:
        if set_backs and (day := true_day(set_backs, number, sample[1])) != sample[1]:
            ahead.update(ahead_of(model, [sample], ahead))
            sample = sample[0], day, sample[2]
        if most := waiting.get(sample[0]):
            (kept := latest[sample[0]]).append((number, sample))
            if len(kept) > most:
                step.append(kept.popleft()[1])
        else:
            step.append(sample)
        if len(step) >= _SAMPLES_A_STEP:
            teach()
    unpublished = []
    for context, kept in latest.items():
        numbers = sorted([*(number for number, _ in kept), *erased.get(context, ())])
        first = numbers[-waiting[context] :][0]
        step += [sample for number, sample in kept if number < first]
        unpublished += [sample for number, sample in kept if number >= first]
    teach()
    step += unpublished
    teach()
    return ahead


def inherited(cells: Mapping[Context, Cell], heirs: Mapping[int, int]) -> dict[Context, Cell]:
    """Under a new map's ids. Those of segments that have no heir are left out."""
    found = ((*split(context), cell) for context, cell in cells.items())
    return {context_of(heirs[s], slot): cell for s, slot, cell in found if s in heirs}


def unmoved(old: Mapping[Context, Cell], new: Mapping[Context, Cell]) -> dict[Context, Cell]:
    """The cells to keep, as learning them again would move them by less than a step."""
    return {context: cell for context, cell in old.items() if _too_like(cell, new.get(context))}


def _too_like(old: Cell, new: Cell | None) -> bool:
    """Whether both are published, and so close that the two answers would give away a trip."""
    if new is None or not (old.evidence.count and new.evidence.count) or old.history == new.history:
        return False
    return not is_a_step(counted(trips_of(old.history)), counted(trips_of(new.history)))


def ahead_of(
    model: Model, samples: Iterable[Timed], known: Mapping[Context, int]
) -> dict[Context, int]:
    """For each context with a trip dated after the model's day, the first such date.

    The model takes such a trip for today's. If it was the clock that was wrong, the trip would look
    old for good, so its context is learned again once that date has come.
    """
    today, first = model.today.toordinal(), dict[Context, int]()
    for context, day, _ in samples:
        if day >= today + 1:
            first[context] = min(int(day), first.get(context) or known.get(context, int(day)))
    return first
