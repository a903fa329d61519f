"""Lets a rider's own questions use what the phone withholds from everyone else.

The question goes into the network like any other, and its outcome is improved on the way back to
the app. So routing never holds anything private, and nothing outside shows that the phone knew.
"""

from msgspec.structs import replace

from hivewise.routing.interface import Outcome


def better_of(outcome: Outcome, withheld: Outcome) -> Outcome:
    """The rider's own answer keeps the network's reason, as something better may have been missed.

    It never replaces a disputed one, for which several others agree.
    """
    own, found = withheld.answer, outcome.answer
    if own is None:
        is_bare = found is None and outcome.nearby is None
        return replace(outcome, nearby=withheld.nearby) if is_bare else outcome
    confidence, reason = own.estimate.confidence, outcome.reason
    if reason == "disputed" or (found is not None and found.estimate.confidence >= confidence):
        return outcome
    if reason in (None, "unknown"):
        vouched_by = outcome.vouched_by or own.node
        return Outcome(outcome.path, own, steps=outcome.steps, vouched_by=vouched_by)
    best = max(outcome.best_confidence or 0.0, confidence)
    return Outcome(outcome.path, own, reason, steps=outcome.steps, best_confidence=best)
