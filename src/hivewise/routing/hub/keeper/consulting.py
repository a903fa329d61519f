"""A query at its keeper: the best expert's answer, the others' opinions of it, and its label."""

from functools import cache
from typing import Final

from hivewise.model.consensus import pool
from hivewise.model.context import SLOTS, Context, slot_distance
from hivewise.model.estimate import Estimate
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, thousandths
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Fetch, Leases
from hivewise.routing.hub.keeper.offers import Expert, Holding, Row
from hivewise.routing.interface import Answer, Host, Reason
from hivewise.routing.labels import judge, near
from hivewise.routing.messages import Reply
from hivewise.routing.neighbour import public_name

OPINIONS: Final = 3
_RENEW_FROM: Final = 0.7
"""An answer that is served this far into its lease has the lease renewed, before anyone waits."""
_LONGEST_LEASE_S: Final = 1.0
_TIE: Final = 0.98
"""An answer in hand is as good as one on offer that is no further above it than this."""


@cache
def _stand_ins(slot: int) -> list[int]:
    return sorted(range(SLOTS), key=lambda other: slot_distance(slot, other))[1:]


class Consultation(Call):
    began_at: float
    target: Context
    """What experts are asked: the context, or a nearby one if nobody knows that."""
    may_ask: bool
    """Whether it had a hop left when it came."""
    shortfall: Reason
    """What to say if the answer is not near the best."""


class Consulting:
    def __init__(self, host: Host, keeper: Keeper, leases: Leases, answering: Answering) -> None:
        self._agenda, self._name = host.agenda, host.settings.name
        self._lease_s = host.settings.lease_s
        self._keeper, self._rows = keeper, keeper.table.rows
        self._leases, self._answering = leases, answering

    def begin(self, query: Consultation) -> None:
        context = query.target = query.context
        query.may_ask = query.hops_left > 0
        query.shortfall = "expert_lost" if query.may_ask else "hop_limit"
        if context not in self._rows and query.may_ask:
            for slot in _stand_ins(context & 255):
                if context & ~255 | slot in self._rows:
                    query.target = context & ~255 | slot
                    break

    def out_of_reach(self, query: Consultation) -> Expert | None:
        """The best expert, if it would have to be asked by way of a home."""
        row = self._rows.get(query.context)
        if row is None or not row.entries:
            return None
        holding = row.entries[0][2]
        expert = holding.expert
        near_by = expert.name == self._name or self._leases.link_to(expert) is not None
        held = query.context in holding.answers and self._fresh(holding, query)
        return None if near_by or held or not expert.present else expert

    def consult(self, query: Consultation, last: bool = False) -> Reply | None:
        """None while it must wait for an expert. With `last`, there is no more time for that."""
        row = self._rows.get(query.target)
        if row is None:
            return self._reply(query, None, None, 0)
        answer: Answer | None = None
        source: Holding | None = None
        have = hope = 0
        best = row.fallen_bar(self._agenda.now)
        leased = query.may_ask or bool(query.visited)  # else its own app asks this node alone
        for minus, _, holding in row.entries:
            expert, offered = holding.expert, -minus
            if have >= _TIE * offered:
                best = max(best, offered)
                break
            if expert.name == self._name:
                held = self._answering.own(query.target)
            elif leased and query.target in holding.answers and self._fresh(holding, query):
                held = holding.answers[query.target]
            else:
                tries = 0 if last else self._ask(query, holding, offered)
                best, hope = max(best, offered), max(hope, offered if tries else 0)
                if tries == 1 or (tries and query.target != query.context):
                    break
                continue  # it is late or lost, so a runner-up is asked too
            delivered = thousandths(held)  # it corrects the offer, for as long as it is fresh
            best = max(best, delivered)
            if delivered > have:
                answer, source, have = held, holding, delivered
        pooled = row.pooled_for is not None and (answer is None or answer is row.pooled_for)
        if query.target == query.context and not pooled and (hope or answer is not None):
            expected = source if answer is not None else row.entries[0][2] if hope else None
            if self._weigh_opinions(query, row, answer, expected) and not last:
                return None
        if not near(have, hope):
            return None
        return self._reply(query, answer, source, best)

    def _fresh(self, holding: Holding, query: Consultation) -> bool:
        """Under a lease, or told while this query waited."""
        waited = holding.answered_at >= query.began_at
        return self._agenda.now - holding.asked_at < (_LONGEST_LEASE_S if waited else self._lease_s)

    def _ask(self, query: Consultation, holding: Holding, offered: int) -> int:
        """Has the query wait for an ask of this expert. Returns its tries, or 0 for no hope."""
        if not query.may_ask:
            return 0
        leases, zone, expert = self._leases, query.zone, holding.expert
        if expert.failing and (link := leases.link_to(expert)) is not None:
            expert.failing = link.heard_at <= expert.failed_at
        fetch = leases.pending(holding, query.target)
        if fetch is None:
            first = len(query.visited) == query.handed and not expert.failing
            fetch = leases.fetch(holding, query.target, zone, query if first else None)
            if fetch is not None and query.steps is not None:
                chose = public_name(expert.name, expert.alias_key, zone)
                why = "offers the best confidence" if first else "is the next best"
                query.note(self._answering.public(zone), chose, offered / 1000, why)
        if fetch is None or expert.failing:
            return 0
        fetch.opinion = False
        fetch.waiters.append(query)
        return fetch.tries + fetch.refused

    def _weigh_opinions(
        self, query: Consultation, row: Row, answer: Answer | None, source: Holding | None
    ) -> bool:
        """Pools the answer with the next experts'. Returns whether to wait for more of them."""
        if source is None:
            return False
        context, leases, names = query.context, self._leases, [source.expert.name]
        opinions: list[Estimate] = []
        awaited: list[Fetch] = []
        for _, _, holding in row.entries:
            expert = holding.expert
            if len(opinions) + len(awaited) == OPINIONS:
                break
            if expert.name in names:
                continue
            own = expert.name == self._name
            if own or context in holding.answers:
                if held := self._answering.own(context) if own else holding.answers[context]:
                    opinions.append(held.estimate)
            elif query.may_ask and not expert.failing and self._agenda.now >= expert.busy_until:
                fetch = leases.pending(holding, context)
                if fetch := fetch or leases.fetch(holding, context, query.zone, None, opinion=True):
                    awaited.append(fetch)
                else:
                    continue
            else:
                continue
            names.append(expert.name)
        if answer is None:
            return False
        row.consensus, row.disputed = pool([answer.estimate, *opinions])
        row.pooled_for = answer if query.may_ask and not awaited else None
        seconds = answer.estimate.seconds
        if any(opinion.low_s <= seconds <= opinion.high_s for opinion in opinions):
            return False
        awaited = [fetch for fetch in awaited if fetch.tries <= 2]
        for fetch in awaited:
            fetch.waiters.append(query)
        return bool(awaited)

    def _reply(
        self, query: Consultation, answer: Answer | None, source: Holding | None, best: int
    ) -> Reply:
        row = self._rows.get(query.context)
        zone = self._keeper.zones.get(query.zone)
        sure = zone is not None and self._keeper.sure(zone)
        if query.target != query.context:
            best = 0 if row is None else row.remembered(self._agenda.now)
            nearby = None if answer is None else (query.target & 255, answer)
            self._renew(query, source)
            return Reply(0, 0, None, judge(0, best, sure, "catching_up"), nearby=nearby)
        reason = judge(thousandths(answer), best, sure, query.shortfall)
        if answer is None or row is None or source is None:
            return Reply(0, 0, None, reason)
        if row.disputed and (reason is None or reason == "catching_up"):
            reason = "disputed"
        age_ms = self._renew(query, source)
        keeper = self._answering.public(query.zone)
        if query.steps is not None:
            verdict = f"replies: {reason or 'vouched for'}"
            query.note(keeper, "", answer.estimate.confidence, verdict)
        return Reply(0, 0, answer, reason, age_ms, keeper, row.consensus, best if reason else 0)

    def _renew(self, query: Consultation, holding: Holding | None) -> int:
        """Keeps a lease that is in use from running out. Returns the answer's `age_ms`."""
        if holding is None or holding.expert.name == self._name or not self._lease_s:
            return 0
        expert = holding.expert
        age_s = self._agenda.now - holding.asked_at
        leases = self._leases
        due = age_s > _RENEW_FROM * self._lease_s and leases.pending(holding, query.target) is None
        if due and not leases.fellow_is_nearer(expert, query.zone):
            leases.fetch(holding, query.target, query.zone, None)
        if holding.asked_at >= query.began_at and len(query.visited) > query.handed:
            name = public_name(expert.name, expert.alias_key, query.zone)
            if query.visited[-1] == name and not query.silent:
                return 0  # it was asked this very query
        return max(int(age_s * 1000), 1)
