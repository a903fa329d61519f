"""An app's side of a question: like the real client, it owns the last timer."""

from collections.abc import Callable
from dataclasses import dataclass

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
    replied: bool = False
    """Whether the app has its reply, from the node or from its own timer."""
    node_replied: bool = False


def ask(network: Network, question: Question) -> None:
    """Calls `question.on_reply` once, before the deadline. A router that replies twice raises."""
    ends = network.now + inside(question.deadline_ms)

    def reply(outcome: Outcome) -> None:
        if not question.replied:
            question.replied = True
            question.on_reply(question, outcome)

    def give_up() -> None:
        if not question.replied:
            reply(Outcome([question.asker.name], reason="unavailable"))

    def done(outcome: Outcome) -> None:
        if question.node_replied:
            raise AssertionError(f"{question.asker.name} replied twice to query {question.id}")
        question.node_replied = True
        at = network.time_on(question.asker)
        if (waits := question.asker.waits) is not None:
            at += waits.reply_s()
        if at > network.now:
            network.at(at, lambda: reply(outcome))
        else:
            reply(outcome)

    def hand_over(router: Router) -> None:
        left_s = ends - RETURN_S - network.time_on(question.asker)
        if left_s > 0:
            router.ask(
                question.id,
                question.context,
                left_s,
                question.hop_limit,
                done,
                question.explain,
                question.exit,
            )
        else:  # a phone must know that it has asked
            router.ask(question.id, question.context, 0.0, question.hop_limit, lambda _: None)

    if question.asker.state == "down" or question.asker.leaving:
        return give_up()
    network.call(question.asker, hand_over)
    if not question.replied:
        network.at(ends, give_up)
