"""Lets a rider's own questions use what the phone withholds from everyone else.

The question goes into the network like any other, and its outcome is improved on the way back to
the app. So routing never holds anything private, and nothing outside shows that the phone knew.
"""

from msgspec.structs import replace

from hivewise.model.choosing import turned_into
from hivewise.model.citymap import Segment
from hivewise.model.consensus import contradicts, weigh
from hivewise.model.context import slot_distance
from hivewise.model.dates import judge_on, on_day
from hivewise.routing.interface import Answer, Outcome


def with_answer(
    outcome: Outcome, own: Answer, exit: int | None, road: Segment | None, weekday: int = 0
) -> Outcome:
    """The rider's own answer keeps the network's reason, as something better may have been missed.

    It never replaces a disputed one, for which several others agree. The consensus is the rider's
    only where the others know less of this turn, and do not contradict it.
    """
    found, reason, said = outcome.answer, outcome.reason, own.estimate
    if reason == "disputed" or (found is not None and found.estimate.confidence >= said.confidence):
        return outcome
    alone, said = judge_on(weekday, [said], [0], exit, road), on_day(weekday, said)
    if alone.disputed and found is not None:  # it knows only another day, or a lull
        return outcome
    pooled = alone.consensus
    reason = "disputed" if alone.disputed else None if reason == "unknown" else reason
    if found is not None:
        theirs = outcome.consensus or weigh([found.estimate], exit, road)[0]
        figures = said if exit is None else turned_into(said, exit)
        if theirs.other_turn or pooled.other_turn:
            pooled = theirs if pooled.other_turn else pooled
        elif contradicts(theirs, figures or said, road):
            pooled, reason = theirs, reason or "disputed"
        elif pooled.trips <= theirs.trips or (figures is None and theirs.turns_s):
            pooled = theirs
    mine = Outcome(outcome.path, own, reason, steps=outcome.steps, consensus=pooled)
    if reason is None:
        return replace(mine, vouched_by=outcome.vouched_by or own.node)
    best = max(outcome.best_confidence or 0.0, said.confidence)
    return replace(mine, best_confidence=best, detail=outcome.detail)


def with_nearby(
    outcome: Outcome, own: tuple[int, Answer], slot: int, exit: int | None, road: Segment | None
) -> Outcome:
    """A refusal gets the nearer of the two stand-ins. The network's wins a tie."""
    found = outcome.nearby
    is_nearer = found is None or slot_distance(slot, own[0]) < slot_distance(slot, found[0])
    if outcome.answer is not None or not is_nearer:
        return outcome
    pooled = weigh([own[1].estimate], exit, road)[0]
    return replace(outcome, nearby=own, consensus=pooled, nearby_disputed=False)
