"""An app's side of a question: like the real client, it owns the last timer."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from hivewise.api.asker import RETURN_S
from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT, inside
from hivewise.lab.sim.network import Device, Network
from hivewise.model.context import Context
from hivewise.routing.interface import Outcome, Router


@dataclass(slots=True)
class Question:
    id: int
    asker: Device
    context: Context
    on_reply: Callable[["Question", Outcome], None]
    deadline_ms: float = DEADLINE_MS
    hop_limit: int = HOP_LIMIT
    explain: bool = False
    exit: int | None = None
    day: int = 0
    replied: bool = False
    """Whether the app has its reply, from the node or from its own timer."""
    node_replied: bool = False


def ask(network: Network, *questions: Question) -> None:
    """Calls each one's `on_reply` once, before the deadline. A router that replies twice raises.

    Several are the legs of a route: their ids count up, and they have the first's asker and limits.
    """
    first, asker = questions[0], questions[0].asker
    ends = network.now + inside(first.deadline_ms)

    def reply(question: Question, outcome: Outcome) -> None:
        if not question.replied:
            question.replied = True
            question.on_reply(question, outcome)

    def give_up() -> None:
        for question in questions:
            if not question.replied:
                reply(question, Outcome([asker.name], reason="unavailable"))

    def done(place: int, outcome: Outcome) -> None:
        question = questions[place]
        if question.node_replied:
            raise AssertionError(f"{asker.name} replied twice to query {question.id}")
        question.node_replied = True
        at = network.time_on(asker)
        if (waits := asker.waits) is not None:
            at += waits.reply_s()
        if at > network.now:
            network.at(at, lambda: reply(question, outcome))
        else:
            reply(question, outcome)

    def hand_over(router: Router) -> None:
        left_s = max(ends - RETURN_S - network.time_on(asker), 0.0)
        # With no time left, a phone must still know that it has asked.
        end = done if left_s else lambda place, outcome: None
        if len(questions) > 1:
            legs = [(question.context, question.exit, question.day) for question in questions]
            router.ask_many(first.id, legs, left_s, first.hop_limit, end)
        else:
            how = left_s, first.hop_limit, partial(end, 0), first.explain, first.exit
            router.ask(first.id, first.context, *how, first.day)

    if asker.state == "down" or asker.leaving:
        return give_up()
    network.call(asker, hand_over)
    if not all(question.replied for question in questions):
        network.at(ends, give_up)
