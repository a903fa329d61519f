"""A question at its keeper: the most confident answer, what the others say of it, and its label.

Deposits and live offers stand in one ranking. A deposit is in hand. A live expert must be asked,
and its answer may then be repeated for a second. After that it still serves as an *opinion* in the
consensus, until the expert's record says that something has changed.
"""

from collections.abc import Callable
from functools import cache, partial
from itertools import takewhile
from math import inf, log
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import cancel
from hivewise.model.choosing import MOST_POOLED
from hivewise.model.coarse import any_hour_of, class_of
from hivewise.model.consensus import TWO_AGAINST, quorum_of
from hivewise.model.context import (
    SLOT_BITS,
    SLOT_MASK,
    Context,
    is_coarse,
    slot_distance,
    slots_like,
)
from hivewise.model.dates import goes_by_weekday, judge_on, on_day
from hivewise.model.news import Verdict
from hivewise.model.shrinking import pooled_paces
from hivewise.model.weekdays import bit_of
from hivewise.routing.asker.questions import Expert
from hivewise.routing.greetings import in_ms
from hivewise.routing.hub.answer.live_experts import Live
from hivewise.routing.hub.answer.query import Query
from hivewise.routing.hub.notices.serving import Notices
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.cached_reply import Basis, LiveExpert
from hivewise.routing.hub.storage.table import Offer, Table
from hivewise.routing.interface import Answer, Host
from hivewise.routing.labels import is_plain
from hivewise.routing.messages import Reply, Witnesses
from hivewise.routing.params import GRACE_S, LEASE_S, OPINION_S
from hivewise.routing.records import confidence_of, is_near, is_of_its_day
from hivewise.routing.rule import Hearing

_SLOW_S: Final = 0.11
"""An expert that has not answered by then has its runner-up asked too."""
_PROMPT_S: Final = 0.08
"""The opinion of one that has lately missed an ask gets a round trip, but no time for a resend."""
_DECIDING_S: Final = 0.25
"""One that could decide a dispute gets the time for a resend."""
_SPARE_S: Final = 0.12
"""With less time left, an answer in hand waits for no opinion."""
_RETRY_S: Final = 2.0
"""Between asks of an expert that keeps missing them."""
_RENEW_FROM: Final = 0.7
"""An answer that is repeated this far into its second is asked for again, before anyone waits."""
_CERTAIN: Final = 1000
_TIE: Final = 0.98
"""An answer in hand is as good as one on offer that is no further above it than this."""


@cache
def _stand_ins(slot: int) -> list[int]:
    return sorted(slots_like(slot), key=lambda other: slot_distance(slot, other))


class Voice:
    """An answer that the keeper has for one question."""

    def __init__(self, answer: Answer, day: int, offer: Offer | None, fresh: bool) -> None:
        self.answer, self.day, self.offer = answer, day, offer
        self.confidence = confidence_of(answer)
        self.fresh = fresh
        """Whether it may be the reply, and is no mere opinion."""


def _rank(voice: Voice) -> tuple[int, str]:
    return -voice.confidence, voice.answer.node


def _go_by_weekday(voices: list[Voice]) -> bool:
    return any(goes_by_weekday(voice.answer.estimate) for voice in voices)


def _could_be_outvoted(voices: list[Voice], verdict: Verdict, silent: int) -> bool:
    """Whether so many more opinions, with those that are against it already, could overturn it."""
    if not silent:
        return False
    leader_s, heard = voices[0].answer.estimate.seconds, [voices[n] for n in verdict.behind]
    against = [o for o in heard if abs(log(o.answer.estimate.seconds / leader_s)) > TWO_AGAINST[1]]
    return len(against) + silent >= quorum_of(min(len(heard) + silent, MOST_POOLED))


def _label(reply: Reply, have: int, shortfall: str, vouches: bool, is_open: bool) -> None:
    """`have` is the best confidence that the keeper could reply with. The vote `is_open` if the
    opinions that it lacks could outvote the answer.
    """
    if reply.reason:
        return
    if not is_near(have, reply.best):
        reply.reason = shortfall
    elif not vouches:
        reply.reason = "catching_up"
    elif reply.answer is None:
        reply.reason = "unknown"
    elif is_open:
        reply.reason = "expert_lost"


class Consulting:
    def __init__(
        self, host: Host, hearing: Hearing, tables: Tables, live: Live, expert: Expert,
        notices: Notices,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._hearing = host, host.agenda, hearing
        self._tables, self._live, self._expert, self._notices = tables, live, expert, notices
        self.on_made: Callable[[Query, Table, Reply, Basis], None] | None = None
        live.on_news = self.consult

    def consult(self, query: Query) -> None:
        """Finishes it, or has this called again when an expert answers or is overdue."""
        table = self._tables.kept(query.zone)
        cancel(query.timer)
        usual = query.timer is None and not query.known and self._agenda.now < query.deadline
        query.basis = Basis() if usual else None
        if table is None:
            query.finish(Reply(0, reason="catching_up"))
        while table is not None and query.is_open and not is_coarse(query.target):
            reply = self._reply(query, table)
            if reply is None:
                return
            if query.refused is not None and reply.answer is not None:
                disputed = reply.reason == "disputed"
                query.refused.nearby = query.target & SLOT_MASK, reply.answer, disputed
                query.refused.consensus = reply.consensus
                # No app sees these, but an entry must know how long it may repeat the answer.
                query.refused.age_ms, query.refused.deposited = reply.age_ms, reply.deposited
            if query.refused is None and reply.answer is not None:
                self._finish(query, table, reply)
            elif reply.answer is not None or not self._turn_nearby(query, table):
                query.target = any_hour_of(query.context)
            query.refused = query.refused or reply
        if table is not None and query.is_open and query.refused is not None:
            self._add_paces(query, table, query.refused)

    def _add_paces(self, query: Query, table: Table, reply: Reply) -> None:
        """Finishes a refusal. Coarse answers are only ever opinions, so they take no hop."""
        road, slot = self._host.city.segments.get(query.context >> SLOT_BITS), query.question.slot
        pools, again_at = list[list[Answer]](), inf
        if road is not None and query.shortfall != "busy":
            for target in any_hour_of(query.context), class_of(road, query.zone, slot):
                query.target = target
                answers, unheard = self._opinions(query, table)
                if unheard and self._agenda.now < query.deadline:
                    again_at = min(again_at, self._ask_opinions(query, table, unheard))
                pools.append(answers)
        if self._waits(query, again_at):
            return
        if any(pools):
            of_road, of_class = [[one.estimate for one in pool] for pool in pools]
            nearby_slot = slot if reply.nearby is None else reply.nearby[0]
            reply.paces = pooled_paces(of_road, of_class, slot, nearby_slot)
            if (observer := self._host.observer) is not None:
                observer.paced(query.app_id, query.zone, behind := pools[0] + pools[1])
                if query.basis is not None:
                    query.basis.paced = behind
        self._finish(query, table, reply)

    def _opinions(self, query: Query, table: Table) -> tuple[list[Answer], list[Offer]]:
        """The answers that may be pooled, and the live offers that have no fresh one."""
        if not table.has(query.target):
            return [], []
        own, unheard = self._expert.answer(query.target), list[Offer]()
        answers = [] if own is None else [own]
        for offer in table.ranking(query.target, self._agenda.now):
            if offer.node != query.name:
                if not (fresh := offer.deposited or self._is_fresh(query, offer)):
                    unheard.append(offer)
                if offer.answer is not None and (fresh or self._stands(table, offer)):
                    answers.append(offer.answer)
        self._note_basis(query, table, unheard, _CERTAIN)
        return answers, unheard

    def _finish(self, query: Query, table: Table, reply: Reply) -> None:
        self._notices.add_to(reply, query.context, table.zone)
        if query.asked or query.aside or not table.standing.is_whole(self._agenda.now):
            query.basis = None
        if query.basis is not None and (on_made := self.on_made) is not None:
            on_made(query, table, reply, query.basis)
        query.finish(reply)

    def _turn_nearby(self, query: Query, table: Table) -> bool:
        """To the next nearest slot of the same road that anybody offers."""
        if self._agenda.now >= query.deadline or query.shortfall == "busy":
            return False
        road, slots = query.context & ~SLOT_MASK, _stand_ins(query.context & SLOT_MASK)
        for slot in slots[slots.index(query.target & SLOT_MASK) + 1 :]:
            if table.has(road | slot):
                query.target = road | slot
                return True
        return False

    def _reply(self, query: Query, table: Table) -> Reply | None:
        """None while it waits."""
        context, exit = query.target, query.question.exit
        voices, unheard, best = self._gather(table, context, query)
        have = voices[0].confidence if voices else 0
        self._note_basis(query, table, unheard, have)
        if unheard:
            again_at = self._ask_better(query, unheard, have)
            if self._waits(query, min(again_at, self._ask_opinions(query, table, unheard))):
                return None
        reply = Reply(0, keeper=query.name, best=best, edition=self._host.city.edition)
        is_open = False
        if voices:
            bit = self._weekday(query, voices)
            verdict = self._judge(table, context, exit, bit, voices)
            is_open = _could_be_outvoted(
                voices, verdict, self._silent(table, context, exit, unheard)
            )
            tied = is_open or (bool(unheard) and verdict.disputed)
            if tied and self._waits(query, self._ask_opinions(query, table, unheard, _DECIDING_S)):
                return None
            ahead = takewhile(lambda one: not one.fresh, [voices[n] for n in verdict.winners])
            due = [one.offer for one in ahead if one.offer is not None]
            query.basis = None if due else query.basis
            if due and self._waits(query, self._ask_better(query, due, 0)):
                return None
            if len(due) == len(verdict.winners) and self._agenda.now >= query.deadline:
                return Reply(0, reason="timeout", best=best)  # a retry beats an outvoted answer
            self._give(verdict, voices, reply, query)
            if bit and (given := reply.answer) is not None:  # a phone of 0.8.0 cannot pick the day
                reply.answer = replace(given, estimate=on_day(bit, given.estimate))
            if (observer := self._host.observer) is not None:
                behind = [voices[place].answer for place in verdict.behind]
                observer.pooled(query.app_id, query.zone, behind)
                if query.basis is not None:
                    query.basis.pooled = behind
        shortfall = query.shortfall if self._agenda.now < query.deadline else "timeout"
        doubt = self._doubt_of(query, table)
        _label(reply, have, shortfall, not doubt, is_open)
        if query.basis is not None:
            query.basis.vouched = not doubt
        if query.steps is not None:
            cause = self._cause(
                query, reply.reason, doubt, unheard, is_open and is_near(have, best)
            )
            query.note("", have / 1000, f"replies: {reply.reason or 'vouched for'}", cause)
        # A busy expert may stay so, and then a retry is better than a poor answer.
        return Reply(0, reason="busy", best=best) if reply.reason == "busy" else reply

    def _cause(
        self, query: Query, reason: str, doubt: str, unheard: list[Offer], is_open: bool
    ) -> str:
        if reason == "catching_up":
            witnesses = [*query.relays, *[one[0] for one in query.question.witnesses]]
            return self._tables.describe(doubt, [query.zone], witnesses)[1]
        whose = unheard[0].node if unheard else "a device"
        what = "opinion" if is_open else "better answer"
        return "" if is_plain(reason) else f"it could not get the {what} that {whose} offers"

    def _silent(
        self, table: Table, context: Context, exit: int | None, unheard: list[Offer]
    ) -> int:
        """How many of the opinions that it needs are missing, from experts that may be running."""
        panel = table.panel(context, exit) if unheard else unheard
        missing = [offer for offer in panel if offer in unheard and not self._stands(table, offer)]
        return sum([not self._live.seems_lost(offer) for offer in missing])

    def _note_basis(self, query: Query, table: Table, unheard: list[Offer], have: int) -> None:
        """A reply has no basis if the next question might have to ask some live expert."""
        basis, context = query.basis, query.target
        if basis is None:
            return
        basis.own.append((context, self._expert.answer(context)))
        panel = table.panel(context, query.question.exit) if unheard else unheard
        for offer in table.ranking(context, self._agenda.now):
            if not offer.deposited and offer.node != query.name:
                expert = LiveExpert(offer, offer not in unheard, self._stands(table, offer))
                basis.live.append(expert)
                wanted = have < _TIE * offer.confidence or (offer in panel and not expert.stands)
                if offer.node in query.path or (wanted and not expert.fresh):
                    query.basis = None

    def is_as_it_was(self, table: Table, expert: LiveExpert) -> bool:
        offer = expert.offer
        if offer.answer is not expert.answer or self._is_fresh(None, offer) != expert.fresh:
            return False
        return expert.fresh or self._stands(table, offer) == expert.stands

    def ready(
        self, table: Table, context: Context, exit: int | None = None
    ) -> tuple[Reply, list[Answer]]:
        """The reply that it can give now with no ask, and the answers behind that.

        It has no answer if that would depend on the day of the week.
        """
        voices, unheard, best = self._gather(table, context, None)
        name, behind = self._expert.name_in(table.zone), list[Answer]()
        reply = Reply(0, keeper=name, best=best, edition=self._host.city.edition)
        is_open = False
        if voices:
            verdict = self._judge(table, context, exit, 0, voices)
            is_open = _could_be_outvoted(
                voices, verdict, self._silent(table, context, exit, unheard)
            )
            for weekday in range(7) if _go_by_weekday(voices) else ():
                if not verdict.says_as(self._judge(table, context, exit, 1 << weekday, voices)):
                    return reply, behind
            self._give(verdict, voices, reply, None)
            behind = [voices[place].answer for place in verdict.behind]
        vouches = table.standing.vouches(self._hearing, self._agenda.now)
        _label(reply, voices[0].confidence if voices else 0, "expert_lost", vouches, is_open)
        self._notices.add_to(reply, context, table.zone)
        return reply, behind

    def _gather(
        self, table: Table, context: Context, query: Query | None
    ) -> tuple[list[Voice], list[Offer], int]:
        """The answers in hand with the best fresh one first, or none if none is fresh. Then the
        live offers with no fresh answer, and the best confidence. An answer corrects its offer.
        """
        host, now = self._host, self._agenda.now
        voices, unheard = list[Voice](), list[Offer]()
        nodes = [self._expert.name_in(table.zone) if query is None else query.name]
        if (own := self._expert.answer(context)) is not None:
            voices.append(Voice(own, host.model.day_of(context), None, True))
        for answer in query.known if query is not None and context == query.context else ():
            its = table.offer_by(answer.node, context)
            voices.append(Voice(answer, 0 if its is None else its.day, None, True))
            nodes.append(answer.node)
        for one in query.asked if query is not None and context == query.context else ():
            replaced = not one.held.logged and one.node not in nodes
            if replaced and one.answer is not None and self._is_fresh(query, one):
                voices.append(Voice(one.answer, one.day, None, True))  # its record has since gone
                nodes.append(one.node)
        table.go_by(host.calendar())
        best = 0
        for offer in table.ranking(context, now):
            visited = not offer.deposited and query is not None and offer.node in query.path
            if offer.node in nodes or visited:
                # A hub that refused the question as busy is on its path, but added no answer.
                if query is not None and offer.node not in nodes and offer.node != query.path[0]:
                    best = max(best, offer.confidence)
                continue
            for mine in () if query is None else query.asked:
                offer = mine.in_place_of(offer)
            fresh = offer.deposited or self._is_fresh(query, offer)
            if not fresh:
                unheard.append(offer)
            if offer.answer is not None and (fresh or self._stands(table, offer)):
                voices.append(Voice(offer.answer, offer.day, offer, fresh))
        voices.sort(key=_rank)
        best = max(best, table.best_withheld(context))
        for offer in unheard:  # its last answer may have been better than its record yet says
            best = max(best, offer.confidence, confidence_of(offer.answer))
        for leader in voices:
            if leader.fresh:
                others = [one for one in voices if one is not leader and not one.answer.outdated]
                return [leader, *others], unheard, max(best, leader.confidence)
        return [], unheard, best

    def _is_fresh(self, query: Query | None, offer: Offer) -> bool:
        if query is not None and offer in query.asked:
            return offer.node in query.reached
        if query is not None and offer in query.aside:
            return False  # to reply with an opinion that it sent for would hide a hop
        return self._agenda.now < offer.asked_at + self._host.settings.lease_s

    def _stands(self, table: Table, offer: Offer) -> bool:
        """Whether a live expert's last answer may still be pooled."""
        now, record = self._agenda.now, offer.held.record
        watched = offer.asked_at > offer.held.failed_at and table.standing.is_whole(now)
        # An answer that is ahead of its record can be erased with no change to the record.
        watched = watched and offer.digest in (0, record.digest)
        since, homes = offer.asked_at - GRACE_S, record.homes
        watched = watched and any(self._hearing.was_with(home, since, now, now) for home in homes)
        return watched or now < offer.asked_at + OPINION_S

    # Live experts

    def _ask_better(self, query: Query, unheard: list[Offer], have: int) -> float:
        """Asks the best, and its runner-up if that is slow. Returns when to look again, if ever."""
        now, live, again_at = self._agenda.now, self._live, inf
        for offer in unheard if now < query.deadline else ():
            if have >= _TIE * offer.confidence:
                break
            if self._is_lost(query, offer):
                continue
            if self._host.settings.lease_s < LEASE_S and offer not in query.asked:
                offer = offer.copy()  # another question's ask might outlast so short a lease
            fetching = live.fetching.get(offer)
            if fetching is None and all(one.node != offer.node for one in query.asked):
                fetching = live.fetch(offer, query.target, query)
                if fetching is None:  # its way is through a hub that this has visited
                    self._fetch_aside(query, offer)
                else:
                    query.note(offer.node, offer.confidence / 1000, "is the best left")
            if fetching is not None:
                query.wait_for(offer, fetching.waiting)
                waits_until, again_at = again_at, query.deadline
                if now < fetching.began_at + _SLOW_S and not self._is_doubted(offer, unheard, have):
                    return min(fetching.began_at + _SLOW_S, again_at)
                if is_near(have, offer.confidence):
                    return inf
                if have and offer in query.aside:
                    again_at = waits_until  # its answer could not be this question's reply
        return again_at

    def _is_doubted(self, offer: Offer, unheard: list[Offer], have: int) -> bool:
        """Whether it has lately missed an ask, and another is nearly as good."""
        if not self._live.missed_lately(offer.node):
            return False
        after = unheard[unheard.index(offer) + 1 :] if offer in unheard else []
        return is_near(max([have, *[one.confidence for one in after]]), offer.confidence)

    def _ask_opinions(
        self, query: Query, table: Table, unheard: list[Offer], within_s: float = _SLOW_S
    ) -> float:
        now, again_at = self._agenda.now, inf
        for offer in () if self._agenda.behind else table.panel(query.target, query.question.exit):
            if offer in unheard and not (self._stands(table, offer) or self._is_lost(query, offer)):
                if (fetching := self._live.fetching_all.get(offer.held)) is None:
                    self._fetch_aside(query, offer)
                if (fetching := fetching or self._live.fetching.get(offer)) is not None:
                    patience_s = _PROMPT_S if self._live.missed_lately(offer.node) else within_s
                    until = min(fetching.began_at + patience_s, query.deadline - _SPARE_S)
                    if now < until:
                        query.wait_for(offer, fetching.waiting)
                        again_at = min(again_at, until)
        return again_at

    def _is_lost(self, query: Query, offer: Offer) -> bool:
        """Whether it missed its last ask. If so it is tried again, but no question waits."""
        held = offer.held
        if -inf < held.failed_at <= self._agenda.now - _RETRY_S * (held.failures > 1):
            self._fetch_aside(query, offer)
        return held.failed_at > -inf

    def _fetch_aside(self, query: Query, offer: Offer) -> None:
        """An ask that is no part of the question."""
        if offer not in self._live.fetching and offer not in query.aside:
            query.aside.append(offer)
            self._live.fetch(offer, query.target, None)

    def _waits(self, query: Query, until: float) -> bool:
        if until < inf:
            query.timer = self._agenda.at(until, partial(self.consult, query))
        return until < inf

    # The reply

    def _weekday(self, query: Query, voices: list[Voice]) -> int:
        """The bit of the question's day of the week, or 0 if that makes no difference."""
        if not _go_by_weekday(voices):
            return 0
        day = query.question.day
        is_its = day and is_of_its_day(self._host.calendar(), query.target & SLOT_MASK, day)
        return bit_of(day) if is_its else 0

    def _judge(
        self, table: Table, context: Context, exit: int | None, bit: int, voices: list[Voice]
    ) -> Verdict:
        road = self._host.city.segments.get(context >> SLOT_BITS)
        said, days = [voice.answer.estimate for voice in voices], [voice.day for voice in voices]
        return judge_on(bit, said, days, exit, road, table.today)

    def _give(
        self, verdict: Verdict, voices: list[Voice], reply: Reply, query: Query | None
    ) -> None:
        """If none of those who outvoted the leader can be had, it stands in for them."""
        winner = next((voices[n] for n in verdict.winners if voices[n].fresh), voices[0])
        settings, offer = self._host.settings, winner.offer
        reply.answer, reply.consensus = winner.answer, verdict.consensus
        reply.reason = "disputed" if verdict.disputed else ""
        if offer is not None and offer.deposited:
            # Its true age would be the same under each of the phone's aliases.
            reply.deposited, reply.age_ms = True, in_ms(settings.deposit_s)
        elif offer is not None and (query is None or offer not in query.asked):
            reply.age_ms = self.age_ms(offer)
            if query is not None and query.basis is not None:
                query.basis.winner = offer
            if query is not None and self.is_due(offer):
                offer.held.renewed_at = self._agenda.now
                self._fetch_aside(query, offer)

    def age_ms(self, offer: Offer) -> int:
        return max(in_ms(self._agenda.now - offer.asked_at), 1)

    def is_due(self, offer: Offer) -> bool:
        """Whether to ask again for a live answer that is being repeated."""
        age_s = self._agenda.now - max(offer.asked_at, offer.held.renewed_at)
        return 0 < _RENEW_FROM * self._host.settings.lease_s < age_s

    def _doubt_of(self, query: Query, table: Table) -> str:
        if not is_of_its_day(self._host.calendar(), query.question.slot, query.question.day):
            return "other_day"
        return self.doubt(table, query.relays, query.question.witnesses)

    def doubt(self, table: Table, relays: list[int], witnesses: Witnesses) -> str:
        """Why it does not vouch, or nothing if it does."""
        now, hearing = self._agenda.now, self._hearing
        if cause := table.standing.doubt(hearing, now):
            return cause
        for seat in relays:
            if not hearing.has_been_with(seat, now):
                return "apart"
        return "" if self.was_with_all(witnesses) else "apart"

    def was_with_all(self, witnesses: Witnesses) -> bool:
        now = self._agenda.now
        for seat, since_ms, until_ms in witnesses:
            if not self._hearing.was_with(seat, now - since_ms / 1000, now - until_ms / 1000, now):
                return False
        return True
