"""Holds a record against the promises."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise
from math import inf
from typing import NamedTuple

from bench.audit.fleet import Fleet, is_unlabelled
from bench.audit.record import (
    DEPOSIT_MS,
    HOP_LIMIT,
    IDLE_S,
    LEASE_MS,
    MEMORY_S,
    NEWS_S,
    STABLE_AFTER_S,
    STALE_MS,
    WINDOW_S,
    Context,
    Question,
    Record,
    Survey,
    Verdicts,
)
from hivewise import Reply

WORST_S = 5
REASONS = {"unknown", "hop_limit", "busy", "timeout", "no_route", "notice"}
REASONS |= {"expert_lost", "catching_up", "unavailable", "disputed", "stale", "not_admitted"}
Spans = list[tuple[float, float]]


class Offer(NamedTuple):
    """The device certainly ran, and offered at least this, for all of that time."""

    confidence: float
    from_s: float
    to_s: float
    device: str
    earlier: Spans
    """The device's spells of running up to this one, for as long as it has offered this much."""

    def is_known(self, at_s: float, witnesses: dict[str, Spans], record: Record) -> bool:
        """With no cuts, it is taken that some witness could reach a running device."""
        views = [self.earlier]
        if record.cuts:
            views = (
                _both(_both(self.earlier, awake), _together(name, self.device, record))
                for name, awake in witnesses.items()
            )
        return any(
            max(from_s + NEWS_S, at_s - MEMORY_S) <= min(to_s, at_s)
            for view in views
            for from_s, to_s in view
        )


class Late(NamedTuple):
    """A late reply. The wait for a processor may explain it, but excuses nothing."""

    late_ms: float
    waited_ms: float
    at_s: float
    device: str
    interface: str
    deadline_ms: int


def judge(record: Record) -> tuple[Verdicts, dict[str, float]]:
    verdicts = Verdicts()
    for trial in record.trials:
        verdicts.expect(trial.check, trial.held, trial.detail)
    _versions(record, verdicts)
    offers, events_s = _offers(record), [*sorted(record.events_s), inf]
    waits_s, seconds, asking = [], defaultdict(Counter), _asking(record)
    fleet = Fleet(record)
    zero_s = min(question.due_s for question in record.questions)
    for question in sorted(record.questions, key=lambda question: question.due_s):
        from_s, to_s = question.due_s, question.due_s + WINDOW_S
        spells = record.spells[question.device]
        running = any(spell.from_s <= from_s and to_s <= spell.to_s for spell in spells)
        if question.http and not running:
            continue  # plain HTTP has nobody to reply for a node that is down
        verdicts.expect("one reply: exactly one", len(question.replies) == 1, question)
        for replied_s, reply in question.replies[:1]:
            _timely(question, replied_s, zero_s, verdicts)
            _well_formed(question, reply, verdicts)
            _names(question, reply, record, verdicts)
            _bans(question, reply, record, verdicts)
            fleet.judge(question, verdicts)
            if reply.outcome == "answer":
                _true_tags(question, replied_s, reply, record, verdicts)
            waits_s.append(replied_s - from_s)
        if running and (question.deadline_ms, question.hop_limit) == (400, HOP_LIMIT):
            stable = events_s[bisect_left(events_s, from_s - STABLE_AFTER_S)] > to_s
            second = seconds[int(from_s - zero_s)]
            _quality(question, offers[question.context], record, stable, verdicts, second, asking)
    counts = sum(seconds.values(), Counter())
    near_best = counts["stable_near_best"] / max(1, counts["stable_answers"])
    verdicts.expect("quality: 90% of stable answers are near the best", near_best >= 0.9, counts)
    waits_s.sort()
    late = late_replies(verdicts)
    return verdicts, {
        "questions": len(record.questions),
        "good_share": counts["good"] / max(1, counts["answerable"]),
        "worst_5s_good_share": _worst_good_share(seconds),
        "stable_good_share": counts["stable_good"] / max(1, counts["stable_answerable"]),
        "stable_answers": counts["stable_answers"],
        "stable_near_best": near_best,
        "unlabelled_answers": counts["unlabelled"],
        "needless_label_share": counts["needless"] / max(1, counts["good"]),
        "missing_labels_without_grace": counts["missing_without_grace"],
        "p50_ms": 1000 * waits_s[len(waits_s) // 2],
        "p99_ms": 1000 * waits_s[len(waits_s) * 99 // 100],
        "late_replies": len(late),
        "late_over_http": sum(one.interface == "HTTP" for one in late),
        "latest_by_ms": late[0].late_ms if late else 0,
        "worst_lag_ms": 1000 * record.worst_lag_s,
    }


def late_replies(verdicts: Verdicts) -> list[Late]:
    """The latest first."""
    failures = (failure for found in verdicts.failures.values() for failure in found)
    return sorted((failure for failure in failures if isinstance(failure, Late)), reverse=True)


def _timely(question: Question, replied_s: float, zero_s: float, verdicts: Verdicts) -> None:
    late_ms = 1000 * (replied_s - question.due_s) - question.deadline_ms
    late = None
    if late_ms > 0:
        figures = late_ms, 1000 * question.starved_s, question.due_s - zero_s
        interface = "HTTP" if question.http else "client"
        late = Late(
            *(round(x, 1) for x in figures), question.device, interface, question.deadline_ms
        )
    check = "one reply: before the deadline" + ", over plain HTTP" * question.http
    verdicts.expect(check, late is None, late)


def _worst_good_share(seconds: dict[int, Counter]) -> float:
    starts = range(max(1, max(seconds, default=0) + 2 - WORST_S))
    spans = (sum((seconds[n + s] for s in range(WORST_S)), Counter()) for n in starts)
    return min((s["good"] / s["answerable"] for s in spans if s["answerable"]), default=0.0)


def _well_formed(question: Question, reply: Reply, verdicts: Verdicts) -> None:
    path = reply.path
    verdicts.expect("loops: within the hop limit", len(path) - 1 <= question.hop_limit, question)
    if reply.outcome == "refusal" or reply.degraded:
        verdicts.expect("format: a documented reason", reply.reason in REASONS, question)
    if reply.outcome == "answer":
        whole = reply.low_s <= reply.seconds <= reply.high_s and reply.degraded is not None
        verdicts.expect("format: an answer is whole", whole, question)
        if reply.degraded and reply.reason == "stale":
            waited_ms = 1000 * (question.replies[0][0] - question.due_s)
            lawful = reply.age_ms <= STALE_MS and waited_ms >= 0.75 * question.deadline_ms
            verdicts.expect("leases: a stale answer is a last resort", lawful, question)
        elif reply.deposited:
            verdicts.expect(
                "leases: a deposit's age is the lease", reply.age_ms == DEPOSIT_MS, reply
            )
        else:
            verdicts.expect("leases: no answer is over 1 s old", reply.age_ms <= LEASE_MS, question)
        verdicts.expect("privacy: no answer rests on under 3 trips", reply.count >= 3, question)
    if reply.degraded is False:
        # What a phone withholds from others can replace a repeat that was vouched for.
        repeated = reply.age_ms or reply.node == question.device
        vouched = reply.vouched_by in path or bool(reply.vouched_by and repeated)
        verdicts.expect("quality: a node that got the query vouches", vouched, question)


def _names(question: Question, reply: Reply, record: Record, verdicts: Verdicts) -> None:
    """A phone's alias is known only in zones where it offers something."""
    path = [record.aliases.get(name, name) for name in reply.path]
    verdicts.expect("loops: no node twice", len(set(path)) == len(path), question)
    if reply.outcome == "answer" and not reply.age_ms:
        asked = record.aliases.get(reply.node, reply.node) in path
        verdicts.expect("loops: a fresh answer's node is on its path", asked, question)
    if path or reply.outcome == "answer":
        verdicts.expect("format: a path starts at the asker", path[:1] == [question.device], reply)
    shown = {*reply.path, reply.node, reply.vouched_by, reply.nearby and reply.nearby.node}
    named = (shown & record.phones) - {question.device}
    verdicts.expect("aliases: no other rider's phone is named", not named, question)


def _bans(question: Question, reply: Reply, record: Record, verdicts: Verdicts) -> None:
    """A phone's own app may be told what it withholds from others."""
    shown = {reply.node, reply.nearby and reply.nearby.node} - {None}
    heard = {record.aliases.get(name, name) for name in shown - {question.device}}
    for ban in record.bans:
        if ban.from_s > question.due_s:
            continue
        if ban.segment is None:
            out = ban.device not in heard and not (question.device == ban.device and heard)
            verdicts.expect("revocation: the device is neither heard nor told", out, question)
        elif ban.segment == question.context.segment:
            verdicts.expect("privacy: a withdrawn road stays so", ban.device not in heard, question)


def _figures(reply: Reply) -> tuple:
    return reply.model_version, reply.confidence, reply.seconds, reply.low_s, reply.high_s


def _repeats(offer: Reply, reply: Reply) -> bool:
    """Where four were pooled, the interval may span the consensus's too, and be 8% wider still."""
    pooled = reply.consensus
    if pooled is None or pooled.experts < 4:
        return _figures(offer) == _figures(reply)
    low_s, high_s = min(offer.low_s, pooled.low_s), max(offer.high_s, pooled.high_s)
    more = (high_s / low_s) ** 0.04
    low = low_s / more - 0.01 <= reply.low_s <= offer.low_s
    high = offer.high_s <= reply.high_s <= high_s * more + 0.01
    return _figures(offer)[:3] == _figures(reply)[:3] and low and high


def _true_tags(
    question: Question, replied_s: float, reply: Reply, record: Record, verdicts: Verdicts
) -> None:
    device = record.aliases.get(reply.node, reply.node)
    withheld_s = (ban.from_s - NEWS_S - 1 for ban in record.bans if ban.device == device)
    if device == question.device and min(withheld_s, default=inf) <= replied_s:
        return  # its own app is told what it withholds, which no survey shows
    history, ends_s = record.surveys.get(device, []), []
    for n, survey in enumerate(history):
        offer = survey.offers.get(question.context)
        if offer and _repeats(offer, reply) and survey.from_s <= replied_s:
            ends_s.append(history[n + 1].sure_s if n + 1 < len(history) else inf)
    verdicts.expect("one reply: that node and version offered that", bool(ends_s), question)
    if ends_s:
        fresh = question.due_s - reply.age_ms / 1000 <= max(ends_s)
        verdicts.expect("leases: an answer is no older than it says", fresh, question)
        if reply.reason == "stale":
            known = _was_told(max(ends_s), question.due_s, device, record)
            verdicts.expect("leases: a change reaches stale answers in 10 s", not known, question)


def _was_told(changed_s: float, at_s: float, device: str, record: Record) -> bool:
    """Whether it ran for the second that telling a hub takes, 10 s before, with no cut since."""
    return any(
        from_s + 1 <= min(to_s, at_s - NEWS_S)
        and not any(from_s < cut.to_s and cut.from_s < at_s for cut in record.cuts)
        for from_s, to_s in _both(_running(device, record), [(changed_s, inf)])
    )


def _versions(record: Record, verdicts: Verdicts) -> None:
    for device, surveys in record.surveys.items():
        seen = {}
        for survey in surveys:
            for context, offer in survey.offers.items():
                first = seen.setdefault((context, offer.model_version), _figures(offer))
                detail = device, context, offer
                verdicts.expect("versions: one names one model", first == _figures(offer), detail)
                named = record.aliases.get(offer.node, offer.node)
                alone = named == device and offer.path == [device]
                verdicts.expect("format: hop_limit=0 asks one device alone", alone, detail)


def _offers(record: Record) -> dict[Context, list[Offer]]:
    """The best first. While an offer may have been changing, it counts at its lower value."""
    offers = defaultdict(list)
    for device, surveys in record.surveys.items():
        for context in {context for survey in surveys for context in survey.offers}:
            levels = [s.offers[context].confidence if context in s.offers else 0 for s in surveys]
            for level in set(levels) - {0}:
                for from_s, to_s in _spans_at_least(level, levels, surveys):
                    spells = [
                        (max(from_s, spell.from_s), min(to_s, spell.to_s))
                        for spell in record.spells[device]
                    ]
                    offers[context] += [
                        Offer(level, *spell, device, spells[: n + 1])
                        for n, spell in enumerate(spells)
                    ]
    for row in offers.values():
        row.sort(reverse=True)
    return offers


def _spans_at_least(level: float, levels: list[float], surveys: list[Survey]) -> list[list[float]]:
    spans = []
    for n, (before, after) in enumerate(pairwise([0, *levels])):
        if before < level <= after:
            spans.append([surveys[n].sure_s, inf])
        elif after < level <= before:
            spans[-1][1] = surveys[n].from_s
    return spans


def _both(these: Spans, those: Spans) -> Spans:
    pairs = ((max(a, c), min(b, d)) for a, b in these for c, d in those)
    return [(from_s, to_s) for from_s, to_s in pairs if from_s < to_s]


def _together(one: str, other: str, record: Record) -> Spans:
    spans = [(-inf, inf)]
    for cut in record.cuts:
        if (one in cut.names) != (other in cut.names):
            spans = _both(spans, [(-inf, cut.from_s), (cut.to_s, inf)])
    return spans


def _running(name: str, record: Record) -> Spans:
    return [(spell.from_s, spell.to_s) for spell in record.spells.get(name, [])]


def _asking(record: Record) -> dict[str, Spans]:
    """When each device was running, and had asked in the last 30 s."""
    spans = defaultdict(list)
    for question in sorted(record.questions, key=lambda question: question.due_s):
        own, from_s = spans[question.device], question.due_s
        if own and own[-1][1] >= from_s:
            from_s = own.pop()[0]
        own.append((from_s, question.due_s + IDLE_S))
    return {name: _both(own, _running(name, record)) for name, own in spans.items()}


def _witnesses(
    question: Question, answer: Reply, record: Record, asking: dict[str, Spans]
) -> dict[str, Spans]:
    """Those that relayed the query or vouched, and the asker while it was not idle."""
    relays = [name for name in answer.path[1:] if name != answer.node]
    names = [record.aliases.get(name, name) for name in (*relays, answer.vouched_by)]
    if answer.vouched_by not in answer.path and not answer.age_ms:
        names[-1] = question.device
    return {question.device: asking[question.device]} | {n: _running(n, record) for n in names}


def _quality(
    question: Question,
    offers: list[Offer],
    record: Record,
    stable: bool,
    verdicts: Verdicts,
    counts: Counter,
    asking: dict[str, Spans],
) -> None:
    def in_reach(offer: Offer) -> bool:
        spans = _together(question.device, offer.device, record)
        return any(a <= from_s and to_s <= b for a, b in spans)

    from_s, to_s = question.due_s, question.due_s + WINDOW_S
    offers = [offer for offer in offers if offer.from_s <= from_s and to_s <= offer.to_s]
    for _, answer in question.replies[:1]:
        if is_unlabelled(answer):
            witnesses = _witnesses(question, answer, record, asking)
            better = (
                offer for offer in offers if (answer.confidence or 0) < 0.9 * offer.confidence
            )
            known = (offer for offer in better if offer.is_known(from_s, witnesses, record))
            missed = next(known, None)
            counts["unlabelled"] += 1
            verdicts.expect("quality: a worse answer is labelled", not missed, (question, missed))
    if (best := next(filter(in_reach, offers), None)) is None:
        return
    counts["answerable"] += 1
    counts["stable_answerable"] += stable
    if not question.replies or question.replies[0][1].outcome != "answer":
        return
    replied_s, answer = question.replies[0]
    confidence, stale = answer.confidence, answer.reason == "stale"
    if stale:
        surveys = record.surveys.get(record.aliases.get(answer.node, answer.node), [])
        present = [s.offers.get(question.context) for s in surveys if s.sure_s <= replied_s]
        confidence = min(confidence, present[-1].confidence if present and present[-1] else 0)
    near_best = confidence >= 0.9 * best.confidence
    good = near_best and replied_s <= to_s and not stale
    counts["good"] += good
    counts["needless"] += good and bool(answer.degraded)
    counts["stable_good"] += stable and good
    counts["stable_answers"] += stable
    counts["stable_near_best"] += stable and near_best
    counts["missing_without_grace"] += not (near_best or answer.degraded)
