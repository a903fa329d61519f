"""Lets a rider's own questions use what the phone withholds from everyone else.

The question goes into the network like any other, and its outcome is improved on the way back to
the app. So routing never holds anything private, and nothing outside shows that the phone knew.
"""

from hivewise.routing.interface import Answer, Outcome


def better_of(outcome: Outcome, own: Answer) -> Outcome:
    """The rider's own answer keeps the network's reason, as something better may have been missed.

    It never replaces a disputed one, for which several others agree.
    """
    confidence, reason = own.estimate.confidence, outcome.reason
    found = outcome.answer
    if reason == "disputed" or (found is not None and found.estimate.confidence >= confidence):
        return outcome
    if reason in (None, "unknown"):
        vouched_by = outcome.vouched_by or own.node
        return Outcome(outcome.path, own, steps=outcome.steps, vouched_by=vouched_by)
    return Outcome(outcome.path, own, reason, steps=outcome.steps)
