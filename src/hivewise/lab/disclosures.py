"""What each message tells of a device's knowledge, for the check of privacy.

tests/check/test_disclosures.py fails for a field that can hold some and is not read here.
"""

from collections.abc import Iterator
from typing import Final

from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.context import Context, context_of
from hivewise.node.editions.messages import Message as NodeMessage
from hivewise.routing import messages as m
from hivewise.routing.copies.messages import Copy, Unheld
from hivewise.routing.hub.messages import Passed
from hivewise.routing.interface import Answer

_OURS: Final = m.Message, NodeMessage


def can_read(message: object) -> bool:
    """Another router's message needs a method `disclosures`, which yields as the function does."""
    return isinstance(message, _OURS) or hasattr(message, "disclosures")


def disclosures(message: object) -> Iterator[tuple[Context, Answer | float]]:
    """The answers that it carries, and the sender's own confidences."""
    match message:
        case m.Deposit():
            for record, _ in message.records:
                yield from _answers(record.node, record.items)
                for offer in record.offers:
                    yield context_of(offer.segment, offer.slot), offer.confidence / 1000
        case m.Question() if message.own is not None:
            yield -1, message.own
        case m.Reply(answer=answer, nearby=nearby):
            if answer is not None:
                yield -1, answer
            if nearby is not None:
                yield -1, nearby[1]
            yield from _answers(ALIAS_MARK if answer is None else answer.node, message.items)
        case m.Route():
            yield from disclosures(message.common)
        case m.Replies():
            for body in message.bodies or m.unpack(message.packed):
                yield from disclosures(m.read(body))
        case Passed() | Unheld():
            yield from ((-1, known) for known in message.known)
        case Copy():
            for zone in message.zones:
                for change in zone.changes:
                    yield from disclosures(change.reply)
        case _ if hasattr(message, "disclosures"):
            yield from message.disclosures()


def _answers(node: str, items: list[m.Item]) -> Iterator[tuple[Context, Answer]]:
    for one in items:
        yield context_of(one.segment, one.slot), Answer(node, one.version, one.estimate)
