"""A rival's device that leaves its answers with servers, and asks those servers."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from math import inf

import msgspec

from bench.rivals.base import Rival
from bench.rivals.deposits import Deposit
from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import Context, is_coarse, split
from hivewise.routing.interface import Answer, Host, Outcome, Reason


class Question(msgspec.Struct, array_like=True, gc=False, tag=1):
    id: int
    segment: int
    slot: int

    def disclosures(self) -> Iterable[tuple[Context, Answer]]:
        return ()


@dataclass(slots=True)
class Pending:
    question: Question
    done: Callable[[Outcome], None]
    own: Answer | None
    asked_at: float
    deadline: float
    tries: int = 1
    timer: Timer | None = None


class Depositor(Rival, ABC):
    def __init__(self, host: Host) -> None:
        super().__init__(host)
        self.pending: dict[int, Pending] = {}

    @abstractmethod
    def send(self, question: Question) -> None:
        """Its reply is to be passed to `finish`."""

    def patience_s(self) -> float:
        """How long to wait for a reply before each `resend`."""
        return inf

    def resend(self, pending: Pending) -> None:
        self.send(pending.question)

    def own_deposits(self, contexts: Iterable[Context]) -> list[Deposit]:
        """No rival has a use for coarse answers, so none pays for them."""
        asked = (context for context in contexts if not is_coarse(context))
        return [Deposit(*split(c), self.name, self.own_answer(c)) for c in asked]

    def ask(
        self,
        query_id: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool = False,
        exit: int | None = None,
        day: int = 0,
    ) -> None:
        self.observer.visited(query_id, None)
        question, now = Question(query_id, *split(context)), self.agenda.now
        pending = Pending(question, done, self.own_answer(context), now, now + deadline_s)
        self.pending[query_id] = pending
        self._wait(pending)
        self.send(question)

    def _wait(self, pending: Pending) -> None:
        when = min(self.agenda.now + self.patience_s(), pending.deadline)
        pending.timer = self.agenda.at(when, partial(self._overdue, pending))

    def _overdue(self, pending: Pending) -> None:
        if self.agenda.now >= pending.deadline:
            self.finish(pending.question.id, None, "timeout")
            return
        pending.tries += 1
        self._wait(pending)
        self.resend(pending)

    def finish(
        self,
        query_id: int,
        answer: Answer | None,
        reason: Reason | None = None,
        reached: Sequence[str] = (),
    ) -> None:
        if (pending := self.pending.pop(query_id, None)) is None:
            return
        cancel(pending.timer)
        pending.timer, own = None, pending.own
        if own and (answer is None or own.estimate.confidence >= answer.estimate.confidence):
            answer = own
        reason = reason or (None if answer else "unknown")
        pending.done(Outcome([self.name, *reached], answer, reason, deposited=answer is not own))

    def leave(self) -> None:
        for query_id in list(self.pending):
            self.finish(query_id, None, "timeout")
