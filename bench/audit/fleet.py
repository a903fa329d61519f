"""The promises about deposits and receipts, and the fleet share, judged from a record."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf
from typing import NamedTuple

from bench.audit.record import (
    HOP_LIMIT,
    MEMORY_S,
    NEWS_S,
    STALE_MS,
    WINDOW_S,
    Context,
    Question,
    Record,
    Survey,
    Verdicts,
)
from hivewise import Reply


class Version(NamedTuple):
    """One answer of one device, through all the surveys in a row that showed it."""

    device: str
    offer: Reply
    from_s: float
    sure_s: float
    """It came between these two."""
    receipts_s: list[float]
    to_s: float
    gone_s: float
    """It went between these two."""
    replaced_s: float
    """When its going had a receipt, or a hub was told of its device's revocation."""


def is_unlabelled(reply: Reply) -> bool:
    return not reply.degraded if reply.outcome == "answer" else reply.reason == "unknown"


def _versions(device: str, surveys: list[Survey], context: Context) -> Iterator[Version]:
    offers = [survey.offers.get(context) for survey in surveys]
    tags = [offer and (offer.model_version, offer.confidence) for offer in offers]
    starts = [n for n, tag in enumerate(tags) if not n or tag != tags[n - 1]]
    for start, end in pairwise([*starts, len(tags)]):
        if offer := offers[start]:
            first, later = surveys[start], surveys[end:] or [Survey(inf, inf, {})]
            came = first.from_s, first.sure_s, [one.receipt_s for one in surveys[start:end]]
            went = later[0].from_s, later[0].sure_s, min(one.receipt_s for one in later)
            yield Version(device, offer, *came, *went)


class Fleet:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.versions: dict[Context, list[Version]] = defaultdict(list)
        for device, surveys in record.surveys.items():
            for context in {context for survey in surveys for context in survey.offers}:
                self.versions[context] += _versions(device, surveys, context)
        self._given: dict[tuple[str, Context], dict[str, tuple[float, Version]]] = defaultdict(dict)

    def judge(self, question: Question, verdicts: Verdicts) -> None:
        """Give it the questions in the order in which they were asked."""
        replied_s, reply = question.replies[0]
        given = self._given[question.device, question.context]
        if question.hop_limit and is_unlabelled(reply):
            better = [
                one
                for one in self.versions[question.context]
                if replied_s <= one.to_s and (reply.confidence or 0) < 0.9 * one.offer.confidence
            ]
            safe = [one for one in better if self._is_safe(one, question.due_s)]
            check = "quality: an offer with a receipt calls for a label"
            verdicts.expect(check, not safe, (question, safe[:1]))
            since_s = max(replied_s - MEMORY_S, self._started_s(question.device, replied_s))
            seen = [
                v for at_s, v in given.values() if since_s < at_s < question.due_s and v in better
            ]
            check = "quality: an answer that the asker had calls for a label"
            verdicts.expect(check, not seen, (question, seen[:1]))
        if shown := self.shown(question):
            given[shown.device] = replied_s, shown
            check = "receipts: what one replaced is not shown"
            verdicts.expect(check, self._may_serve(shown, question), (question, shown))
        if reply.consensus:
            lawful = self._servable(question.context, question) | self._own(question)
            check = "receipts: no more devices are pooled than may be"
            verdicts.expect(check, reply.consensus.experts <= len(lawful), (question, lawful))
        nearby = reply.nearby  # surveys are of weekdays alone
        if nearby and nearby.days == "weekday" and nearby.node != question.device:
            context = Context(question.context.segment, nearby.hour, nearby.weather)
            held = self._name(nearby.node) in self._servable(context, question)
            verdicts.expect("receipts: what one replaced is not nearby", held, question)

    def shown(self, question: Question) -> Version | None:
        """The latest that fits the reply. A phone's own app may be told what it withholds."""
        replied_s, reply = question.replies[0]
        fits = [
            one
            for one in self.versions[question.context]
            if (one.device, one.offer.model_version)
            == (self._name(reply.node), reply.model_version)
            and one.from_s <= replied_s
        ]
        return fits[-1] if fits and reply.node != question.device else None

    def best(self, question: Question) -> float:
        """The highest offer on the asker's side, of a device that runs or sleeps."""
        from_s, to_s = question.due_s, question.due_s + WINDOW_S
        cuts = [cut.names for cut in self.record.cuts if cut.from_s < to_s and from_s < cut.to_s]
        offers = (
            one.offer.confidence
            for one in self.versions[question.context]
            if one.sure_s <= from_s
            and to_s <= one.to_s
            and (one.device in self.record.sleepers or self.runs(one.device, question))
            and all((one.device in names) == (question.device in names) for names in cuts)
        )
        return max(offers, default=0)

    def runs(self, device: str, question: Question) -> bool:
        spells = self.record.spells[device]
        return any(one.from_s <= question.due_s <= one.to_s - WINDOW_S for one in spells)

    def _name(self, node: str | None) -> str | None:
        return self.record.aliases.get(node, node)

    def _own(self, question: Question) -> set[str]:
        return {question.device} & {question.replies[0][1].node}

    def _started_s(self, device: str, at_s: float) -> float:
        return max((s for s in self.record.starts_s.get(device, []) if s <= at_s), default=-inf)

    def _is_safe(self, one: Version, at_s: float) -> bool:
        lost_s = max((s for s in self.record.losses_s if s <= at_s + WINDOW_S), default=-inf)
        if one.from_s < lost_s:
            # The status goes on showing the old receipt while the device deposits again.
            spells = self.record.spells[one.device]
            ran = ((max(spell.from_s, lost_s) + NEWS_S, spell.to_s) for spell in spells)
            lost_s = min((due_s for due_s, to_s in ran if due_s <= to_s), default=inf)
        deposits = one.device in self.record.sleepers and at_s < self.record.live_from_s
        return any(
            lost_s < receipt_s <= at_s - NEWS_S
            # A live device's receipt is only known to last two minutes.
            and (deposits or at_s < receipt_s + MEMORY_S)
            for receipt_s in one.receipts_s
        )

    def _servable(self, context: Context, question: Question) -> set[str]:
        return {one.device for one in self.versions[context] if self._may_serve(one, question)}

    def _may_serve(self, one: Version, question: Question) -> bool:
        replied_s, reply = question.replies[0]
        if question.due_s <= one.replaced_s + NEWS_S:
            return one.from_s <= replied_s
        hub = self._name(reply.path[-1])
        return (
            not is_unlabelled(reply)
            and question.due_s <= one.replaced_s + NEWS_S + STALE_MS / 1000
            and self._started_s(hub, replied_s) < one.replaced_s
        )


def by_phase(record: Record) -> Iterator[str]:
    """A table of the measures in each ordeal and calm, and of woken phones' first questions."""
    fleet = Fleet(record)
    usual = [q for q in record.questions if (q.deadline_ms, q.hop_limit) == (400, HOP_LIMIT)]
    asked = [q for q in usual if q.replies and fleet.runs(q.device, q)]
    yield (
        f"{'':18}{'asked':>7}{'fleet':>8}{'worst 5s':>9}{'labelled':>9}{'deposited':>10}"
        f"{'superseded':>11}{'p50':>5}{'p99':>5}  misses"
    )
    for (from_s, name), (to_s, _) in pairwise([*record.phases, (inf, "")]):
        yield _row(name, fleet, [q for q in asked if from_s <= q.due_s < to_s])
    yield _row("just woken", fleet, [q for q in asked if q.device in record.sleepers])


def _row(name: str, fleet: Fleet, questions: list[Question]) -> str:
    counts, misses, spans, waits_ms = Counter(), Counter(), defaultdict(list), []
    for question in questions:
        if not (best := fleet.best(question)):
            continue
        (replied_s, reply), shown = question.replies[0], fleet.shown(question)
        waits_ms.append(1000 * (replied_s - question.due_s))
        superseded = bool(reply.deposited and shown and shown.gone_s + NEWS_S < question.due_s)
        timely, near = waits_ms[-1] <= 1000 * WINDOW_S, (reply.confidence or 0) >= 0.9 * best
        good = timely and near and not superseded and reply.reason != "stale"
        spans[question.due_s // 5].append(good)
        counts.update(good=good, superseded=superseded, deposited=bool(reply.deposited))
        counts.update(labelled=bool(reply.degraded))
        if not good:
            misses[(reply.reason or "unlabelled") if timely else "late"] += 1
    if not (total := len(waits_ms)):
        return name
    waits_ms.sort()
    worst = min((sum(s) / len(s) for s in spans.values() if len(s) >= 100), default=float("nan"))
    return (
        f"{name:18}{total:7}{counts['good'] / total:8.2%}{worst:9.1%}"
        f"{counts['labelled'] / total:9.1%}{counts['deposited'] / total:10.1%}"
        f"{counts['superseded']:11}{waits_ms[total // 2]:5.0f}{waits_ms[total * 99 // 100]:5.0f}"
        f"  {dict(misses.most_common())}"
    )
