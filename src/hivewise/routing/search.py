"""One query's state at one node."""

from collections.abc import Callable

from hivewise.links.agenda import Timer
from hivewise.model.context import Context
from hivewise.routing.call import Call
from hivewise.routing.interface import Answer, Outcome, Reason, Step
from hivewise.routing.neighbour import Neighbour


class Search:
    __slots__ = (
        "age_ms",
        "answer",
        "asked_at",
        "began_at",
        "calls",
        "confidence",
        "context",
        "deadline",
        "doubter",
        "followers",
        "gathered",
        "given",
        "handed",
        "hops_left",
        "id",
        "leader",
        "nearby",
        "origin",
        "relays",
        "silent",
        "steps",
        "target",
        "timer",
        "visited",
        "ways",
        "why",
        "zone",
    )

    def __init__(
        self,
        query_id: int,
        context: Context,
        zone: int,
        origin: Neighbour | Callable[[Outcome], None],
        now: float,
        deadline: float,
        hops_left: int,
        visited: list[str],
        given: int,
        explain: bool,
    ) -> None:
        self.id, self.context, self.zone, self.origin = query_id, context, zone, origin
        self.began_at, self.deadline = now, deadline
        self.hops_left, self.visited = hops_left, visited
        self.handed = len(visited)
        """How much of `visited` the sender already knows."""
        self.given = given
        """The confidence of the best answer that the nodes before this one hold."""
        self.target = context
        """What experts are asked: the context, or a nearby one once nobody knows that."""
        self.answer: Answer | None = None
        self.confidence = self.age_ms = self.relays = self.ways = 0
        self.asked_at = now
        """The latest moment at which `answer` is certain not to have been made yet."""
        self.nearby: tuple[int, Answer] | None = None
        self.why: Reason = "no_route"
        """What to say if the search ends with nobody vouching."""
        self.gathered = False
        """Whether it has waited for identical questions before asking an expert."""
        self.calls: list[Call] = []
        self.silent: list[str] = []
        self.followers: list[Search] | None = None
        self.doubter: Neighbour | None = None
        """A keeper that could not vouch, before another was tried."""
        self.leader: Search | None = None
        self.steps: list[Step] | None = [] if explain else None
        self.timer: Timer | None = None

    @property
    def have(self) -> int:
        """The confidence of the best answer for `target` that is in hand, here or upstream."""
        if self.target != self.context:
            return 1000 if self.nearby else 0
        return self.given if self.given > self.confidence else self.confidence

    @property
    def ends_at(self) -> float:
        """An answer in hand leaves in good time. A refusal gains nothing by being early."""
        if self.answer is not None and isinstance(self.origin, Neighbour):
            return self.deadline - 0.6 * self.origin.rtt_s
        return self.deadline

    def consider(self, answer: Answer, asked_at: float, age_ms: int = 0) -> int:
        """Keep the answer if it is the best so far. Returns its confidence."""
        claimed = answer.estimate.confidence
        confidence = round(claimed * 1000) if 0 < claimed <= 1 else 0
        if self.target != self.context:
            self.nearby = self.target & 255, answer
            self.asked_at = asked_at
        elif confidence > self.confidence:
            self.answer, self.confidence = answer, confidence
            self.asked_at, self.age_ms = asked_at, age_ms
        return confidence

    def note(self, node: str, chose: str, expected: float, why: str) -> None:
        if self.steps is not None:
            self.steps.append(Step(node, chose, round(expected, 3), why))
