"""What a keeper knows of the offers that were shown, whether it is listed, a stand-in or a
volunteer.
"""

from functools import cache
from itertools import product
from math import inf
from types import SimpleNamespace
from typing import NamedTuple

from spec.parts import OTHER, Keeping, less, owed_s
from spec.shipped import GRACE_S, Rule


class Keepers:
    """An expert that may sleep, a keeper, and another that it may catch up from.

    The claim: a keeper that vouches remembers every offer that stood on its side and still counts.
    And when it hands its table over, the table or the wait that it names outlasts that offer. The
    giver is assumed to do just that and no more, so the claim holds along any chain of handovers.
    """

    class Step(NamedTuple):
        keeper: str
        """As in `standings`. Here its trouble is that the expert's home is overdue with it."""
        with_expert: bool
        with_giver: bool
        giver_with_expert: bool
        supermajority: bool
        """On the expert's side."""
        agent_lost: bool
        """Whether the home that holds the expert's offers is dead, or on another side."""

    class State(NamedTuple):
        keeper: tuple
        remembers_s: float = 0
        offered: bool = False
        sleep_s: float = 0
        """How long the expert would take to notice that its agent is lost, or has bad news."""
        owed_s: float = 0
        giver_owed_s: float = 0

    def __init__(self, rule: Rule) -> None:
        self.rule, self.keeping = rule, Keeping(rule)
        self.start, self._keep = self.State(self.keeping.start), cache(self.keeping.step)
        self._may_sleep = cache(self._may_sleep)
        hows = "heard", "silent", "troubled"
        steps = [self.Step(*one) for one in product(hows, *[(False, True)] * 5)]
        self.steps = [step for step in steps if self._can_be(step)]

    def _may_sleep(self, supermajority: bool, owing: bool) -> bool:
        trust = self.rule.HubTrust(0.0)
        for now in (0.0, float(GRACE_S)):
            trust.judge(now, 0, now, now if supermajority else -inf, False, 8)
        return trust.experts_may_sleep(now, owing)

    def _can_be(self, step: Step) -> bool:
        if step.with_expert + step.with_giver + step.giver_with_expert == 2:
            return False
        # As `Lists` has it.
        return step.with_expert or not step.supermajority or step.keeper == "silent"

    def after(self, s: State):
        keeping = self.keeping
        for step in self.steps:
            yield step, self._step(s, step)
        yield "the expert's offer rises", s._replace(offered=True)
        yield "it takes the zone on anew", s._replace(keeper=keeping.anew(s.keeper), remembers_s=0)
        yield "it restarts", s._replace(keeper=keeping.restarted(s.keeper), remembers_s=0)
        lasts_s = self._lasts_s(s.giver_owed_s, s.sleep_s)
        yield "it is told to wait", s._replace(keeper=keeping.caught_up(s.keeper, lasts_s))
        remembers_s = max(s.remembers_s, lasts_s)
        handed = s._replace(keeper=keeping.caught_up(s.keeper, 0), remembers_s=remembers_s)
        yield "it is handed the table", handed

    def _lasts_s(self, owed: float, sleep_s: float) -> float:
        """A sleeping expert may yet stand on any side, unreported."""
        return max(owed, sleep_s and sleep_s + owed_s(self.rule))

    def _step(self, s: State, step: Step) -> State:
        rule = self.rule
        reports = s.offered and not (step.agent_lost and s.sleep_s)
        may_sleep = self._may_sleep(step.supermajority, step.keeper == "troubled")
        sleep_s = int(rule.KEEP_ALIVE_S) if reports and may_sleep else less(s.sleep_s)
        # On a side with no quorum, the expert may find no hub. Reports are as old as can be.
        told = reports and step.with_expert and step.keeper == "heard"
        return self.State(
            self._keep(s.keeper, step.keeper, step.with_giver),
            int(rule.OFFER_MEMORY_S - rule.REFRESH_S) if told else less(s.remembers_s),
            s.offered,
            sleep_s,
            owed_s(rule) if s.offered and step.with_expert else less(s.owed_s),
            owed_s(rule) if s.offered and step.giver_with_expert else less(s.giver_owed_s),
        )

    def broken(self, s: State) -> bool:
        if s.owed_s and self.keeping.vouches(s.keeper, s.remembers_s > 0):
            return True
        promise_s = max(self.keeping.promise_s(s.keeper), s.remembers_s)
        return promise_s < self._lasts_s(s.owed_s, s.sleep_s)


class Moves:
    """A zone passes from one keeper to another, and a home delivers an offer there and dies.

    The home takes up to `SPREAD_S` to see a move. If the zone spent longer than that with neither,
    it went to a third. The claim: whichever of the two is sure has the offer.
    """

    STEP_S = 1.0

    class State(NamedTuple):
        now: float = 0.0
        ended_at: float = inf
        since: float = inf
        agreed_at: float = inf
        holder: str = ""
        vouches_at: float = inf
        handed: bool = False

    def __init__(self, rule: Rule) -> None:
        self.rule, self.start = rule, self.State()
        self.trust = SimpleNamespace(born_at=-inf, steady_at=lambda: -inf)
        self.trust.contacts = SimpleNamespace(present=OTHER, mended_at=lambda hub: -inf)

    def _giver(self, s: State):
        tenure = self.rule.Tenure(-float(GRACE_S))
        tenure.vouches_at, tenure.ended_at = -inf, s.ended_at
        return tenure

    def after(self, s: State):
        spread_s = self.rule.SPREAD_S
        if s.now < GRACE_S:
            yield "a second passes", s._replace(now=s.now + self.STEP_S)
        if s.ended_at == inf and not s.now:
            yield "the old keeper hands the zone on", s._replace(ended_at=s.now)
        if s.since == inf:
            yield "the new keeper takes it on", s._replace(since=s.now)
        elif s.agreed_at == inf:
            yield "all hubs have its list", s._replace(agreed_at=s.now)
        if not s.holder:
            holder = "the old keeper"
            if s.now >= s.agreed_at + spread_s:
                holder = "the new keeper"
            elif min(s.now, s.since) > s.ended_at + spread_s:
                holder = "a third"
            yield f"the offer goes to {holder}", s._replace(holder=holder)
        if s.since < inf and s.vouches_at == inf:
            tenure = self.rule.Tenure(s.since)
            tenure.agreed_at = s.agreed_at
            tenure.catch_up(self._giver(s).hand_over(self.trust, s.since), self.trust, OTHER, s.now)
            handed = s.holder == "the old keeper"
            yield "it catches up", s._replace(vouches_at=tenure.vouches_at, handed=handed)

    def broken(self, s: State) -> bool:
        if s.holder == "a third" and self._giver(s).sure(s.now, -inf):
            return True
        return s.holder not in ("", "the new keeper") and s.vouches_at <= s.now and not s.handed
