"""What a reply's reasons and fields mean, in the words that commands and OpenAPI both use."""

from typing import Final

from hivewise.api.replies import Reply, Step

REASONS: Final[dict[str, str]] = {
    "unknown": "no device offers this segment at this hour and weather",
    "hop_limit": "the hop limit ended the search",
    "busy": "the nodes on the way, or the best expert, are at capacity",
    "timeout": "the deadline came first",
    "no_route": "no hub leads there",
    "expert_lost": "a more confident device has gone silent",
    "catching_up": "after a restart or a break in contact, a better offer cannot yet be ruled out",
    "disputed": "other devices contradict the answer, or its trips may be of another day or mode",
    "notice": "the operator says that the road is closed or slow, so its usual time may not hold",
    "unavailable": "this device's node is down, suspended or silent",
    "upgrade_required": "the hubs no longer serve this release, so the app must be updated",
    "not_admitted": "this device's certificate is revoked or out of date, as its status explains",
    "retired": "the road has been closed, split or joined, and the reply names any successors",
    "invalid": "the question is malformed",
}

REPLY_FIELDS: Final = {
    "path": "The nodes known to have received the query, the asker first.",
    "seconds": "The typical travel time.",
    "low_s": "With high_s, the 80% interval for one trip.",
    "node": "Whose model answered. A name that starts with ~ is an alias of a rider's phone.",
    "model_version": "An opaque tag for what that node published. It cannot be ordered.",
    "degraded": "True unless a hub vouches that the confidence is within 10% of the best.",
    "vouched_by": "The hub that vouches for an answer that is not degraded, or for unknown.",
    "detail": "Beside a reason: the node that it came from, and with explain that node's cause.",
    "best_confidence": "Beside a degraded answer: the highest offer known.",
    "consensus": "The pooled time of up to 16 devices. This is what to show a rider.",
    "successors": "With the reason retired: the segments that replace this one.",
    "stops": "Where some trips stop and wait: their share, the wait, and the time of the others.",
    "age_ms": "How long ago a repeated answer's device was asked. For a deposit, the lease.",
    "deposited": "Whether a keeper gave the answer that a phone had left with it.",
    "nearby": "Beside a refusal: an answer for other days, hours or weather, or a coarse one.",
}


def step_in_words(step: Step, reply: Reply) -> str:
    """A keeper notes its own verdict, and a node on the way back may still add a label."""
    verdict = step.why.removeprefix("replies: ")
    if reply.outcome == "refusal" and verdict in (*REASONS, "vouched for"):
        return "replies with no answer"
    if verdict in REASONS:
        return "replies, and marks it degraded"
    if verdict == "vouched for" and reply.reason:
        return "replies, and it is marked degraded on the way back"
    return step.why
