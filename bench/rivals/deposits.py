"""The answers that devices leave with a rival's servers, to be given while they sleep."""

from collections.abc import Iterable
from typing import Final

import msgspec

from hivewise.model.context import Context, context_of
from hivewise.routing.interface import Answer

DEPOSITS_PER_MESSAGE: Final = 200


class Deposit(msgspec.Struct, frozen=True, array_like=True, gc=False):
    segment: int
    slot: int
    node: str
    answer: Answer | None
    """None withdraws the node's earlier one."""

    @property
    def context(self) -> Context:
        return context_of(self.segment, self.slot)


def in_batches(deposits: list[Deposit]) -> list[list[Deposit]]:
    starts = range(0, len(deposits), DEPOSITS_PER_MESSAGE)
    return [deposits[start : start + DEPOSITS_PER_MESSAGE] for start in starts]


class DepositTable:
    """The best answer is chosen when one changes, so a question costs one look-up."""

    def __init__(self) -> None:
        self.best: dict[Context, Answer | None] = {}
        self._all: dict[Context, dict[str, Answer | None]] = {}

    def update(self, deposits: Iterable[Deposit]) -> None:
        for deposit in deposits:
            context = deposit.context
            answers = self._all.setdefault(context, {})
            answers[deposit.node] = deposit.answer
            best = self.best.get(context)
            replaced = best is not None and best.node == deposit.node
            self.best[context] = surest(answers.values() if replaced else (best, deposit.answer))


def surest(answers: Iterable[Answer | None]) -> Answer | None:
    return max(filter(None, answers), key=lambda answer: answer.estimate.confidence, default=None)
