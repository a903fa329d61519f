"""A question while a hub has it."""

from collections.abc import Callable

from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import context_of
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.storage.cached_reply import Basis, Key
from hivewise.routing.hub.storage.table import Offer
from hivewise.routing.interface import MAX_HOP_LIMIT, Step
from hivewise.routing.messages import Claim, Reply
from hivewise.routing.rpc.claims import may_ask_phones


def kind_of(reply: Reply) -> str:
    is_outdated = reply.answer is not None and reply.answer.outdated  # its asker labels that
    if not (reply.reason or is_outdated):
        return "judged_vouched"
    if reply.answer is not None:
        return "judged_degraded"
    return "judged_unknown" if reply.reason == "unknown" else "judged_failed"


class Judged:
    """Counts the replies that a hub has made, under the names of its metrics."""

    def __init__(self) -> None:
        kinds = "judged_vouched", "judged_degraded", "judged_unknown", "judged_failed"
        self.counts = dict.fromkeys([*kinds, "repeated"], 0)

    def count(self, reply: Reply) -> None:
        self.counts["repeated"] += bool(reply.age_ms) and not reply.deposited
        self.counts[kind_of(reply)] += 1


class Query:
    def __init__(
        self, passed: Passed, zone: int, name: str, seat: int, deadline: float,
        done: Callable[[Reply], None], judged: Judged,
    ) -> None:  # fmt: skip
        """`name` and `seat` are this hub's, and `judged` counts the replies that it makes."""
        question = self.question = passed.question
        self.zone, self.name, self.deadline = zone, name, deadline
        self.app_id = question.id ^ question.salt
        attempt = question.attempt
        self.claim = None if attempt is None else Claim(question.id, zone, attempt)
        """What a further node must grant before this try goes there."""
        self.may_ask_phones = may_ask_phones(self.claim)
        self.context = self.target = context_of(question.segment, question.slot)
        """What is looked up: the context, or a nearby one if nobody knows that."""
        self.key: Key = self.context, question.exit, question.day
        self.place = 0
        """In its route."""
        self.relays, self.known = passed.seats, passed.known
        self.path, self.seats = [*passed.path, name], [*passed.seats, seat]
        self.hops_left = min(question.hops_left, MAX_HOP_LIMIT) - len(passed.path)
        self.reached: list[str] = []
        """Who is known to have had it after this hub."""
        self.asked: list[Offer] = []
        self.aside: list[Offer] = []
        """The asks that it has started: as part of itself, and for opinions or later questions."""
        self.shortfall = "expert_lost"
        """What to say if the answer is not near the best."""
        self.expert = ""
        self.home: int | None = None
        """Both for the reply."""
        self.refused: Reply | None = None
        """What came of its own context, once it has turned to a nearby one."""
        self.steps: list[Step] | None = [] if question.explain else None
        self.basis: Basis | None = None
        """Set at its keeper, for as long as its reply would do for other questions too."""
        self.timer: Timer | None = None
        self._done: Callable[[Reply], None] | None = done
        self._judged = judged

    @property
    def is_open(self) -> bool:
        return self._done is not None

    def wait_for(self, offer: Offer, waiting: "list[Query]") -> None:
        if self not in waiting:
            waiting.append(self)

    def note(self, chose: str, expected: float, why: str, cause: str = "") -> None:
        if self.steps is not None:
            self.steps.append(Step(self.name, chose, expected, why, None, cause))

    def finish(self, reply: Reply) -> None:
        if self.is_open:
            self._judged.count(reply)
        if reply.reason in ("expert_lost", "hop_limit"):
            reply.expert, reply.home = self.expert, self.home
        self.pass_back(reply)

    def pass_back(self, reply: Reply) -> None:
        done, self._done = self._done, None
        if done is not None:
            cancel(self.timer)
            reply.reached = [*self.reached, *reply.reached]
            if self.steps is not None:
                reply.steps = [*self.steps, *(reply.steps or ())]
            done(reply)
