"""A query's way through the city, with devices' names in place of aliases."""

from collections.abc import Callable
from typing import Any, Final

from hivewise.api.meanings import REASONS, step_in_words
from hivewise.api.replies import Reply, Step

Resolve = Callable[[str], str]

_PLAINER: Final = {
    "is its best home": "is the most promising of its hubs",
    "keeps the zone": "looks after this part of the map",
    "leads to a keeper": "is linked to a hub for this part of the map",
    "is the best left": "knows the road best of those in reach",
    "replies: vouched for": "replies, and vouches for the answer",
}


def hops_of(reply: Reply, resolve: Resolve) -> list[tuple[str, str]]:
    """Who sent an explained query to whom.

    The path alone does not tell: after a retry, it lists side by side two nodes that never met.
    """
    senders = {resolve(step.chose): resolve(step.node) for step in reversed(reply.steps or ())}
    return [(senders[name], name) for name in map(resolve, reply.path[1:]) if name in senders]


def stops_of(reply: Reply, asker: str, resolve: Resolve) -> list[dict[str, str]]:
    """Each device that received the query, and what it did."""

    def did(step: Step) -> str:
        words = step_in_words(step, reply)
        words = _PLAINER.get(words, words)
        if reply.deposited and reply.node:
            words = words.replace("replies", f"replies with what {resolve(reply.node)} left", 1)
        return f"asks {resolve(step.chose)}, which {words}" if step.chose else words

    stops = []
    for shown in reply.path or [asker]:
        name = resolve(shown)
        own = [step for step in reply.steps or () if resolve(step.node) == name]
        deeds = list(dict.fromkeys(map(did, own)))  # each retry ends in the same words
        if not deeds and reply.node and name == resolve(reply.node):
            deeds = ["answers from its own trips"]
        elif not deeds and reply.outcome == "refusal":
            deeds = ["has no answer"]
        stops.append({"name": name, "alias": shown * (shown != name), "did": "; ".join(deeds)})
    return stops


def describe(reply: Reply, asker: str, resolve: Resolve) -> dict[str, Any]:
    """What the page needs beside the reply itself."""
    return {
        "reply": reply,
        "answered_by": reply.node and resolve(reply.node),
        "vouched_by": reply.vouched_by and resolve(reply.vouched_by),
        "stops": stops_of(reply, asker, resolve),
        "hops": hops_of(reply, resolve),
        "meaning": reply.reason and REASONS.get(reply.reason, reply.reason),
        "worth_a_retry": reply.worth_a_retry,
    }
