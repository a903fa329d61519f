"""A query at its keeper: the best expert's answer, the others' opinions of it, and its label."""

from functools import cache
from typing import Final

from hivewise.model.consensus import Consensus, weigh
from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context, slot_distance, slots_like
from hivewise.model.estimate import MOST_TURNS
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, refusal, thousandths
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Fetch, Leases
from hivewise.routing.hub.keeper.offers import EXPERTS, Expert, Holding, OfferTable, Row
from hivewise.routing.hub.keeper.panels import challengers, is_belied, is_in_doubt, is_old
from hivewise.routing.hub.keeper.reaching import Reaching
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Answer, Host, Reason
from hivewise.routing.labels import judge, near
from hivewise.routing.messages import MAX_REFERRED, OUTDATED, Referral, Reply, in_ms, pack
from hivewise.routing.neighbour import public_name
from hivewise.routing.params import LAST_RESORT_S, LEASE_S, OPINION_S

OPINIONS: Final = 3
_RENEW_FROM: Final = 0.7
"""An answer that is served this far into its lease has the lease renewed, before anyone waits."""
_SPARE_S: Final = 0.17
"""With less time left, an answer in hand waits for no opinion. A resend takes about this."""
_RUNNER_UP_S: Final = 0.12
"""Enough to ask a phone, even from another."""
_TIE: Final = 0.98
"""An answer in hand is as good as one on offer that is no further above it than this."""


@cache
def _stand_ins(slot: int) -> list[int]:
    return sorted(slots_like(slot), key=lambda other: slot_distance(slot, other))[1:]


def _has_restarted(holding: Holding, minus: int, row: Row) -> bool:
    """Whether its device has made the same offer since, with homes that it has now.

    Nobody reports the loss of an expert that died together with its agent.
    """
    expert = holding.expert
    for other_minus, _, other in row.entries:
        if other_minus > minus:
            break
        same = other_minus == minus and other.expert.name == expert.name
        if same and other.expert.present and other.told_at > holding.told_at:
            return True
    return False


def _follow_restart(holding: Holding, row: Row | None) -> None:
    """Has its asks go to the run of its device that was last reported here.

    A run with no entry was named by the device itself, in refusing an ask to one of these.
    """
    name = holding.expert.name
    runs = [one for _, _, one in (row.entries if row else ()) if one.expert.name == name]
    if len(runs) > 1 and any(one.expert.incarnation == holding.expert.run for one in runs):
        latest = max(runs, key=lambda one: (one.expert.present, one.told_at))
        holding.expert.run = latest.expert.run


def _is_among(held: Answer, answers: list[Answer], known: Answer | None) -> bool:
    """A device may be held under an earlier run's alias too. Its version is a keyed hash of the
    figures, which no other device would give.
    """
    return any(
        (one.version, one.estimate) == (held.version, held.estimate)
        and (one.node == held.node or one is known or held is known)
        for one in answers
    )


class Consultation(Call):
    began_at: float
    target: Context
    """What experts are asked: the context, or a nearby one if nobody knows that."""
    may_ask: bool
    """Whether it had a hop left when it came."""
    shortfall: Reason
    """What to say if the answer is not near the best."""
    referred: tuple[Referral, Row | None] | None = None
    """The row of a keeper further on, which could not reach its expert but through this hub."""
    idle: list[Holding] | None = None
    """Of the experts that it has had asked, those whose radios were idle."""
    overdue = False
    """Whether one of them has twice failed to answer."""
    refused: Reply | None = None
    """What came of the context's own row, if that had nobody left to ask."""


def _had_nobody_to_ask(query: Consultation, reply: Reply) -> bool:
    """A row outlives its experts by minutes, for the sake of labels."""
    if reply.answer is not None or reply.referral is not None or query.referred is not None:
        return False
    waited = bool(query.idle) or query.overdue  # its asker may hold an interim answer
    return not waited and reply.reason in ("unknown", "expert_lost", "catching_up")


class Consulting:
    def __init__(
        self, host: Host, mesh: Mesh, keeper: Keeper, leases: Leases, reaching: Reaching,
        answering: Answering,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._name = host, host.agenda, host.settings.name
        self._lease_s = host.settings.lease_s
        self._mesh, self._keeper, self._rows = mesh, keeper, keeper.table.rows
        self._leases, self._reaching, self._answering = leases, reaching, answering

    def begin(self, query: Consultation) -> None:
        context = query.target = query.context
        query.may_ask = query.hops_left > 0
        query.shortfall = "expert_lost" if query.may_ask else "hop_limit"
        if context not in self._rows and query.may_ask and query.known is None:
            self._look_nearby(query)

    def _look_nearby(self, query: Consultation) -> bool:
        """Turns to the next nearest slot with an expert to ask. Returns whether there is one."""
        road, slots = query.context & ~SLOT_MASK, _stand_ins(query.context & SLOT_MASK)
        tried = 0 if query.target == query.context else slots.index(query.target & SLOT_MASK) + 1
        for slot in slots[tried:]:
            row = self._rows.get(road | slot)
            if row is not None and any(holding.expert.present for _, _, holding in row.entries):
                query.target = road | slot
                return True
        return False

    def take_over(self, query: Consultation, referral: Referral) -> bool:
        """Returns whether this hub is the way to any of those experts."""
        now, table = self._agenda.now, OfferTable()
        # An expert that is a hub may have carried an ask, and then goes unnamed in `visited`.
        seats = [
            self._mesh.seat_of(one.name) for one in referral.experts if "" not in query.visited
        ]
        linked = sum({1 << seat for seat in seats if self._mesh.link_to(seat)}) & ~query.avoid
        is_home = any(self._name in one.homes for one in referral.experts)
        if query.hops_left < 1 or not (linked or is_home):
            return False
        for report in referral.experts:
            for zone, stamp, offers in report.zones[:1]:
                table.take(report, zone, stamp, offers, now)
        query.target, query.may_ask, query.shortfall = query.context, True, "expert_lost"
        query.referred, query.avoid = (referral, table.rows.get(query.context)), ~linked
        return True

    def out_of_reach(self, query: Consultation) -> Expert | None:
        """The best expert, if it would have to be asked by way of a home."""
        row = self._rows.get(query.context)
        if row is None or not row.entries or thousandths(query.known) >= -_TIE * row.entries[0][0]:
            return None
        holding = row.entries[0][2]
        expert = holding.expert
        near_by = expert.name == self._name or self._reaching.link_to(expert) is not None
        held = query.context in holding.answers and self._fresh(holding, query)
        return None if near_by or held or not expert.present else expert

    def consult(self, query: Consultation, last: bool = False) -> Reply | None:
        """None while it must wait for an expert. With `last`, there is no more time for that."""
        while True:
            reply = self._consult_row(query, last)
            if reply is None or last or not query.may_ask or reply.nearby is not None:
                return reply
            if query.target == query.context:
                if not _had_nobody_to_ask(query, reply):
                    return reply
                query.refused = reply
            if not self._look_nearby(query):
                return reply

    def _consult_row(self, query: Consultation, last: bool) -> Reply | None:
        row = self._row(query)
        answer, have, hope = query.known, thousandths(query.known), 0
        source: Holding | None = None
        if row is None:
            return self._reply(query, answer, None, have, None)
        best = max(row.may_hide(self._agenda.now), have)
        alone = not query.may_ask and not query.visited  # its own app asks this node alone
        entries = row.entries
        heard: tuple[str, ...] = ()
        for minus, _, holding in entries:
            expert, offered = holding.expert, -minus
            if expert.name in heard:
                continue  # its answer corrects the offers of all its runs
            if query.known is not None and self._is_known(expert, query):
                continue  # its answer corrects its offer
            if have >= _TIE * offered:
                best = max(best, offered)
                break
            if expert.name == self._name:
                held = self._answering.own(query.target)
            elif not alone and query.target in holding.answers and self._fresh(holding, query):
                held = holding.answers[query.target]
            elif _has_restarted(holding, minus, row):
                continue
            else:
                tries = 0 if last else self._ask(query, holding, offered, first=not hope)
                best, hope = max(best, offered), max(hope, offered if tries > 0 else 0)
                refers = tries < 0 and not hope and not near(have, offered)
                if refers and query.target in holding.answers:
                    # The other hub would not know that its answer belies its offer or is disputed.
                    refers = near(thousandths(holding.answers[query.target]), offered)
                    refers = refers and self._upheld(query, row, holding) is not None
                if refers and not self._runner_up_has_answered(query, row):
                    return self._refer(query, row, answer, source, best)
                if tries == 1 or (tries > 0 and query.target != query.context):
                    break
                continue  # it is idle, late or lost, so a runner-up is asked too
            delivered = thousandths(held)  # it corrects the offer, for as long as it is fresh
            best, heard = max(best, delivered), (*heard, expert.name)
            if delivered > have:
                answer, source, have = held, holding, delivered
        if not near(have, hope):
            self._opinions(query, row, entries[0][2].expert, [], [])  # to come meanwhile
            return None
        if answer is None or alone:
            return self._reply(query, answer, source, best, None)
        return self._weigh(query, row, answer, source, best, last)

    def _row(self, query: Consultation) -> Row | None:
        return self._rows.get(query.target) if query.referred is None else query.referred[1]

    def _runner_up_has_answered(self, query: Consultation, row: Row) -> bool:
        """A referral would lose that answer, and nobody could ask for it again."""
        return any(
            query.target in holding.answers
            and self._fresh(holding, query)
            and public_name(holding.expert.name, holding.expert.alias_key, query.zone)
            in query.visited[query.handed :]
            for _, _, holding in row.entries
        )

    def _is_known(self, expert: Expert, query: Consultation) -> bool:
        known = query.known
        name = public_name(expert.name, expert.alias_key, query.zone)
        return known is not None and known.node == name

    def _fresh(self, holding: Holding, query: Consultation) -> bool:
        """Under a lease, or told while this query waited."""
        if holding.asked_beside == query.id:
            return False
        if holding.asked_for == query.id:  # it is no repeat, however long the radio took to wake
            return True
        return self._is_leased(holding, query)

    def _is_leased(self, holding: Holding, query: Consultation) -> bool:
        own = self._was_asked(holding, query)
        return self._agenda.now - holding.asked_at < (LEASE_S if own else self._lease_s)

    def _was_asked(self, holding: Holding, query: Consultation) -> bool:
        """Whether this very query has been to the expert, and is back."""
        if holding.asked_at < query.began_at or len(query.visited) <= query.handed:
            return False
        name = public_name(holding.expert.name, holding.expert.alias_key, query.zone)
        return name in query.visited[query.handed :] and name not in (query.silent or ())

    def _shuns(self, expert: Expert) -> bool:
        """Whether it has just missed an ask, and has not been heard since."""
        if expert.failing and (link := self._reaching.link_to(expert)) is not None:
            expert.failing = link.heard_at <= expert.failed_at
        return expert.is_shunned(self._agenda.now)

    def _ask(self, query: Consultation, holding: Holding, offered: int, first: bool = False) -> int:
        """Has the query wait for an ask of this expert, and returns the ask's tries.

        That is 0 for no hope, and -1 if the way there is through a hub that the query has visited.
        """
        if not query.may_ask:
            return 0
        leases, zone, expert = self._leases, query.zone, holding.expert
        shunned = self._shuns(expert)
        fetch = leases.pending(holding, query.target, query)
        if fetch is None:
            _follow_restart(holding, self._row(query))
            fetch = leases.fetch(holding, query.target, zone, query)
            if fetch is not None and fetch.carried and query.steps is not None:
                chose = public_name(expert.name, expert.alias_key, zone)
                query.note(self._answering.public(zone), chose, offered / 1000, "is the best left")
        if fetch is None or shunned:
            return 0
        if fetch.starter is query and not fetch.carried:
            if query.hops_left < 3:
                query.shortfall = "hop_limit"
            may_refer = query.referred is None and query.target == query.context
            return -1 if may_refer and self._reaching.is_behind(expert, query) else 0
        if fetch.refused:
            query.shortfall = "busy"
            if fetch.refused_try == fetch.tries and fetch.due_at > query.deadline - _SPARE_S:
                return 0  # the reply to another try could come too late
        fetch.urgent = True
        fetch.waiters.append(query)
        if fetch.paged and holding not in (query.idle or ()):
            query.idle = [*(query.idle or ()), holding]
        query.overdue |= fetch.tries > 2 and not fetch.refused
        # A slow link's silence would show too late for a runner-up to be asked then.
        slow = fetch.due_at > query.deadline - _RUNNER_UP_S and not self._agenda.behind
        return fetch.tries + fetch.refused + fetch.paged + (slow and first)

    def _refer(
        self, query: Consultation, row: Row, answer: Answer | None, source: Holding | None,
        best: int,
    ) -> Reply:  # fmt: skip
        now, zone = self._agenda.now, query.zone
        reply = self._reply(query, answer, source, best, None)
        # Lost experts are remembered for minutes, and could leave no room for the one to ask.
        entries = sorted(row.entries, key=lambda entry: entry[2].expert.is_away(now))
        experts = [
            holding.report(zone, pack([(query.context, -minus)]), now)
            for minus, _, holding in entries[:MAX_REFERRED]
        ]
        rest = [-minus for minus, _, _ in entries[MAX_REFERRED:]]
        cut_off = max([row.fallen_cut_off(now), *rest])
        reply.referral = Referral(self._answering.public(zone), self.sure(query), cut_off, experts)
        query.hops_left = 0  # they are the other hub's now, so no ask from here may go further
        return reply

    # While an expert is silent

    def interim(self, query: Consultation) -> Reply | None:
        """What the asker should fall back on, if the deadline comes first.

        Only the asker knows when that is. A reply that is held until then here would be late.
        """
        if not (query.idle or query.overdue):
            return None
        row, steps, query.steps = self._row(query), query.steps, None
        reply, query.steps = self.consult(query, last=True) or refusal("timeout"), steps
        is_nearby = query.target != query.context
        stale = None if row is None or is_nearby else self._last_resort(query, row)
        if stale is not None and not near(thousandths(reply.answer), thousandths(stale.answer)):
            reply = stale
        elif reply.reason != "disputed":
            reply.reason = "timeout"
        reply.interim = True
        return reply if query.idle or reply.answer is not None else None

    def _last_resort(self, query: Consultation, row: Row) -> Reply | None:
        """The best earlier answer of an idle expert, unless it may have changed or is disputed."""
        now = self._agenda.now
        for holding in query.idle or ():
            young = query.deadline + LEASE_S < holding.asked_at + LAST_RESORT_S
            stands = holding.expert.present and self._stands(holding, query.deadline)
            if young and stands and (pooled := self._upheld(query, row, holding)):
                held, age_ms = holding.answers[query.context], in_ms(now - holding.asked_at)
                return Reply(0, 0, held, "stale", age_ms or 1, "", pooled, row.remembered(now))
        return None

    def _upheld(self, query: Consultation, row: Row, holding: Holding) -> Consensus | None:
        """Its latest answer, pooled with the opinions in hand. None if they dispute it."""
        if (held := holding.answers.get(query.context)) is None:
            return None
        answers = [held]
        self._opinions(query, row, holding.expert, answers, [holding], asking=False)
        pooled, _, disputed = self._pool(query, answers)
        return None if disputed else pooled

    # Second opinions

    def _pool(self, query: Consultation, answers: list[Answer]) -> tuple[Consensus, int, bool]:
        road = self._host.city.segments.get(query.context >> SLOT_BITS)
        return weigh([one.estimate for one in answers], query.exit, road)

    def _weigh(
        self, query: Consultation, row: Row, answer: Answer, source: Holding | None, best: int,
        last: bool,
    ) -> Reply | None:  # fmt: skip
        answers, sources = [answer], [source]
        expert = None if source is None else source.expert
        awaited = self._opinions(query, row, expert, answers, sources)
        seconds = answer.estimate.seconds
        if any(a.estimate.low_s <= seconds <= a.estimate.high_s for a in answers[1:]):
            # Its backer may be wrong in the same way, but the others are given only one try.
            spare_at = query.deadline - _SPARE_S
            awaited = [fetch for fetch in awaited if fetch.tries == 1 and fetch.due_at < spare_at]
        if not last and self._waits(query, awaited):
            return None
        if row.verdict is None or answers != row.weighed:
            row.weighed, row.verdict = answers, {}
        if (verdict := row.verdict.get(query.exit)) is None:
            verdict = self._pool(query, answers)
            if query.exit is None:  # with one, those who turned elsewhere seem outvoted
                row.in_doubt = not verdict[2] and is_in_doubt(answers, verdict[0])
            if len(row.verdict) <= MOST_TURNS:
                row.verdict[query.exit] = verdict
        in_doubt = row.in_doubt if query.exit is None else not verdict[2] and is_old(answers)
        if in_doubt or verdict[0].other_turn or self._knows_better(query, answers, verdict):
            heard, whose = [answer], [source]
            awaited = self._hear_all(query, row, expert, heard, whose)
            if not last and self._waits(query, awaited):
                return None
            places = [0, *challengers(answers, verdict[0], heard)[:OPINIONS]]
            if verdict[0].other_turn:
                answers, sources, verdict = heard, whose, self._pool(query, heard)
            elif (again := self._pool(query, [heard[place] for place in places]))[2]:
                answers, sources = [heard[n] for n in places], [whose[n] for n in places]
                verdict = again
        pooled, lead, _ = verdict
        waiting = slow = False
        for place in range(lead, len(answers)) if lead else ():
            other, holding = answers[place], sources[place]
            if place > lead and not pooled.low_s <= other.estimate.seconds <= pooled.high_s:
                continue
            if holding is None or holding.expert.name == self._name or self._fresh(holding, query):
                return None if waiting else self._reply(query, other, holding, best, verdict)
            tries = 0 if last else self._ask(query, holding, thousandths(other))
            if tries == 1:
                return None
            waiting |= tries > 1  # it is late, so the next who agrees is asked meanwhile
            if not waiting and self._is_leased(holding, query):
                return self._reply(query, other, holding, best, verdict)
            slow |= not self._is_lost(holding, query)
        if waiting:
            return None
        if slow:  # what it said before is too old to give
            return Reply(0, 0, None, "disputed")
        # If those who outvote it are all lost, it is the best that can be had, and is labelled.
        return self._reply(query, answer, source, best, verdict)

    def _is_lost(self, holding: Holding, query: Consultation) -> bool:
        """Whether it has missed an ask, or twice failed to answer though its radio is not idle."""
        fetch = self._leases.pending(holding, query.target)
        overdue = fetch is not None and fetch.tries > 2 and not (fetch.paged or fetch.refused)
        return overdue or holding.expert.failing

    def _waits(self, query: Consultation, awaited: list[Fetch]) -> bool:
        """Has the query wait for these opinions, if it has the time."""
        if not awaited or self._agenda.now >= query.deadline - _SPARE_S:
            return False
        for fetch in awaited:
            fetch.waiters.append(query)
        return True

    def _in_hand(self, query: Consultation) -> tuple[Answer | None, Answer | None]:
        """The asker's answer and this hub's own."""
        known = query.known if query.target == query.context else None
        return known, self._answering.own(query.target)

    def _knows_better(
        self, query: Consultation, panel: list[Answer], verdict: tuple[Consensus, int, bool]
    ) -> bool:
        """Whether an answer in hand is newer than a panel that agrees, and contradicts it."""
        for other in self._in_hand(query):
            if other is not None and not verdict[2] and is_belied(panel, verdict[0], other):
                return True
        return False

    def _hear_all(
        self, query: Consultation, row: Row, answering: Expert | None, answers: list[Answer],
        sources: list[Holding | None],
    ) -> list[Fetch]:  # fmt: skip
        """Every expert, and the answers in hand of nodes whose offers are too low to be here."""
        awaited = self._opinions(query, row, answering, answers, sources, wanted=EXPERTS - 1)
        known, own = self._in_hand(query)
        for other in known, own:
            new = other is not None and all(one.node != other.node for one in answers)
            if other is not None and new and not _is_among(other, answers, known):
                answers.append(other)
                sources.append(None)
        return awaited

    def _opinions(
        self, query: Consultation, row: Row, answering: Expert | None, answers: list[Answer],
        sources: list[Holding | None], asking: bool = True, wanted: int = OPINIONS,
    ) -> list[Fetch]:  # fmt: skip
        """Adds those of the next experts. Returns the asks for others that are worth a wait.

        An opinion in hand from further down takes the place of one that has yet to come.
        """
        context, leases, now = query.target, self._leases, self._agenda.now
        names = [] if answering is None else [answering.name]
        awaited: list[Fetch] = []
        coming: set[str] = set()  # an ask may be to a lost run, so the device's others count too
        for place, (_, _, holding) in enumerate(row.entries):
            expert = holding.expert
            if wanted + len(coming) * (place < EXPERTS) <= 0:
                break
            if expert.name in names:
                continue
            if query.known is not None and self._is_known(expert, query):
                held: Answer | None = query.known
                if answering is None:
                    continue
            elif expert.name == self._name:
                held = self._answering.own(context)
            elif not expert.present:
                continue
            elif context in holding.answers and self._stands(holding, now):
                held = holding.answers[context]
            elif not asking or (wanted <= 0 and expert.name not in coming):
                continue
            elif query.may_ask and not self._shuns(expert) and now >= expert.busy_until:
                fetch = leases.pending(holding, context)
                if fetch is None and not self._agenda.behind:
                    fetch = leases.fetch(holding, context, query.zone, query, opinion=True)
                if fetch is None:
                    continue
                if fetch.tries <= 2 and not fetch.paged and fetch.due_at < query.deadline:
                    awaited.append(fetch)
                wanted -= expert.name not in coming
                coming.add(expert.name)
                continue
            else:
                continue
            # A wiped device's offer is remembered for minutes, and must not take another's place.
            if held is None or held.outdated or _is_among(held, answers, query.known):
                continue
            answers.append(held)
            sources.append(None if held is query.known else holding)
            names.append(expert.name)
            wanted -= expert.name not in coming
            coming.discard(expert.name)
        return awaited

    def _stands(self, holding: Holding, at: float) -> bool:
        """Whether the expert was asked lately, or else its agent would have told of a change."""
        if holding.asked_at < holding.changed_at:
            return False
        watched = self._mesh.would_tell(holding.agent, holding.told_at, holding.asked_at)
        if holding.agent == self._mesh.seat and holding.asked_at < self._mesh.trust.lost_track_at:
            # This hub has been away since, and may have missed word that the phone has restarted.
            watched = watched and self._reaching.has_heard(holding.expert)
        # No agent tells when an expert has caught up with the calendar.
        return (watched and holding.stamp != OUTDATED) or at < holding.asked_at + OPINION_S

    # The reply

    def sure(self, query: Consultation) -> bool:
        if query.referred is not None:
            return query.referred[0].sure
        zone = self._keeper.zones.get(query.zone)
        is_new = self._mesh.is_new(query.context >> SLOT_BITS)
        return zone is not None and self._keeper.sure(zone) and not is_new

    def _reply(
        self, query: Consultation, answer: Answer | None, source: Holding | None, best: int,
        verdict: tuple[Consensus, int, bool] | None,
    ) -> Reply:  # fmt: skip
        disputed, sure = verdict is not None and verdict[2], self.sure(query)
        age_ms, keeper = self._renew(query, source), self._answering.public(query.zone)
        if query.referred is not None:
            keeper, best = query.referred[0].keeper, max(best, query.referred[0].cut_off)
        if query.target != query.context:
            nearby = None if answer is None else (query.target & SLOT_MASK, answer, disputed)
            pooled = None if verdict is None else verdict[0]
            if (refused := query.refused) is not None:
                return Reply(
                    0, 0, None, refused.reason, consensus=pooled, best=refused.best, nearby=nearby
                )
            row = self._rows.get(query.context)
            best = 0 if row is None else row.remembered(self._agenda.now)
            reason = judge(0, best, sure, False, "catching_up")
            return Reply(0, 0, None, reason, consensus=pooled, nearby=nearby)
        reason = judge(thousandths(answer), best, sure, disputed, query.shortfall)
        if answer is None or reason == "busy":  # that may last, so a retry beats a poor answer
            return Reply(0, 0, None, reason, best=best)
        if query.steps is not None:
            said = f"replies: {reason or 'vouched for'}"
            query.note(self._answering.public(query.zone), "", answer.estimate.confidence, said)
        consensus = (verdict or self._pool(query, [answer]))[0]
        return Reply(0, 0, answer, reason, age_ms, keeper, consensus, best)

    def _renew(self, query: Consultation, holding: Holding | None) -> int:
        """Keeps a lease that is in use from running out. Returns the answer's `age_ms`."""
        if holding is None or holding.expert.name == self._name:
            return 0
        expert, leases = holding.expert, self._leases
        age_s = self._agenda.now - holding.asked_at
        due = 0 < _RENEW_FROM * self._lease_s < age_s and query.referred is None
        due = due and self._agenda.now < query.deadline + _SPARE_S  # else this hub was paused
        due = due and leases.pending(holding, query.target) is None
        if due and not self._reaching.fellow_is_nearer(expert, query.zone):
            leases.fetch(holding, query.target, query.zone, None)
        return 0 if self._was_asked(holding, query) else max(int(age_s * 1000), 1)
