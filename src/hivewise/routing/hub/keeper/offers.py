"""The exact table: for each context in a keeper's zones, who offers what confidence."""

from bisect import bisect_left, insort
from collections.abc import Iterable
from math import inf
from typing import Final, TypeAlias

from hivewise.model.context import Context
from hivewise.model.estimate import Consensus
from hivewise.routing.interface import Answer
from hivewise.routing.labels import FallenCutOff, known_to_all, near
from hivewise.routing.messages import Offers, Report, unpack
from hivewise.routing.packing import confidence_of, rank_of
from hivewise.routing.params import GRACE_S, OFFER_MEMORY_S, REST_S

EXPERTS: Final = 6
"""An offer with this many better ones ahead of it is held back. With more, all of them are less
often lost together, but more phones must stay in touch."""
_FIRM: Final = 3
"""Of those, so many must be known to every keeper. With all six, each expert that left would let
every offer in until its successor had been reported for half a minute."""
_SHUNNED_S: Final = 5.0
"""No query waits for an expert so soon after it missed an ask. Longer leaves one that is back
unheard for longer; shorter has more queries wait for one that is dead."""
_ENOUGH: Final = 5
"""A cut-off stays while so many are left above it. Newcomers make up for most that leave, and each
phone that is woken instead must dial its homes."""

# How far a holding counts toward cut-offs
_LOST: Final = 0
_LIVE: Final = 1
_KNOWN_BUT_RISEN: Final = 2
_KNOWN: Final = 3
_NONE: Final[frozenset[Context]] = frozenset()


class Expert:
    """One run of a device that has offers here."""

    __slots__ = (
        "alias_key", "busy_until", "failed_at", "failing", "holdings", "homes", "incarnation",
        "late_by", "name", "present", "run", "version",
    )  # fmt: skip

    def __init__(self, report: Report) -> None:
        self.name, self.incarnation, self.alias_key = (
            report.name,
            report.incarnation,
            report.alias_key,
        )
        self.run = report.incarnation
        """The device's latest known one. An ask to it shows what has become of these offers."""
        self.version = -1
        self.homes: list[str] = []
        self.present = False
        """Whether its agent still hears it."""
        self.late_by = -1
        """The home by which an ask last had to be repeated. An equal one is preferred to it."""
        self.failing = False
        """Whether the latest ask went unanswered."""
        self.failed_at = self.busy_until = -inf
        """Until when it is spared being asked for opinions."""
        self.holdings: dict[int, Holding] = {}

    def is_shunned(self, now: float) -> bool:
        return self.failing and now < self.failed_at + _SHUNNED_S

    def is_away(self, now: float) -> bool:
        return not self.present or self.is_shunned(now)


class Holding:
    """One expert's offers in one zone, and the lease on its answers there."""

    __slots__ = (
        "agent", "answered_at", "answers", "asked_at", "asked_beside", "asked_for", "changed_at",
        "expert", "grade", "offers", "reported", "risen", "shared_at", "since", "stamp", "told_at",
        "until", "version",
    )  # fmt: skip

    def __init__(self, expert: Expert) -> None:
        self.expert = expert
        self.version = -1
        self.offers: Offers = b""
        self.since = self.told_at = self.until = -inf
        """When an offer last rose, its home last reported it, and it is to be forgotten."""
        self.shared_at = -inf
        """When its home last reported it while no keeper was kept waiting."""
        self.risen = _NONE
        """The offers that may not be known to every keeper, even if the others are."""
        self.grade = _LOST
        self.agent = self.reported = -1
        """The home that last reported it, and the stamp that it gave."""
        self.changed_at = -inf
        """When a report last showed that the answers below are out of date."""
        # These answers all stood at some moment between `asked_at` and `answered_at`.
        self.answers: dict[Context, Answer | None] = {}
        self.stamp = self.asked_for = self.asked_beside = -1
        """The query that had it asked, by whether the ask was part of that query or not."""
        self.asked_at = self.answered_at = -inf

    def regrade(self, rejoined_at: float, now: float) -> bool:
        """Returns whether its rows' cut-offs may have changed."""
        was, shared_at, told_at = self.grade, self.shared_at, self.told_at
        if not self.expert.present or self.expert.failing:
            self.grade = _LOST
        elif known_to_all(self.since, shared_at, told_at, rejoined_at, now):
            self.grade, self.risen = _KNOWN, _NONE
        elif known_to_all(-inf, shared_at, told_at, rejoined_at, now):
            self.grade = _KNOWN_BUT_RISEN
        else:
            self.grade = _LIVE
        return self.grade != was

    def report(self, zone: int, offers: Offers, now: float) -> Report:
        e, left_ms = self.expert, int(min(max(self.until - now, 0.0), OFFER_MEMORY_S) * 1000)
        zones = [(zone, max(self.reported, 0), offers)]
        return Report(
            e.name, e.incarnation, e.alias_key, self.version, e.homes, e.present, left_ms, zones
        )


Entry: TypeAlias = tuple[int, int, Holding]
"""Minus the confidence, then the expert's incarnation, so that every keeper ranks a row alike."""


class Row:
    __slots__ = (
        "entries", "fallen", "granted", "granted_until", "in_doubt", "level", "open_until",
        "recalled", "verdict", "weighed",
    )  # fmt: skip

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.fallen: FallenCutOff | None = None
        self.level = 0
        """The rank that an offer must have to be wanted, if the row has been full."""
        self.granted, self.granted_until = 0, inf
        """The highest of this keeper's cut-offs that agents may hold, and until when."""
        self.open_until = -inf
        """It sets no cut-off until then, since a keeper has found all its experts silent."""
        self.recalled = 0
        """The best offer that has been present since the row was last opened."""
        self.weighed: list[Answer] = []
        self.verdict: dict[int | None, tuple[Consensus, int, bool]] | None = None
        """What `weigh` last made of those, for each exit that was asked about."""
        self.in_doubt = False
        """Whether more experts than those must be heard."""

    def fallen_cut_off(self, now: float) -> int:
        return 0 if self.fallen is None else self.fallen.value(now)

    def remembered(self, now: float) -> int:
        return max(-self.entries[0][0] if self.entries else 0, self.fallen_cut_off(now))

    def may_hide(self, now: float) -> int:
        """The best offer that a cut-off may be holding back, whatever the experts now answer.

        Any keeper may have set one as high as the last firm offer, and it stands though those
        devices have since restarted with less.
        """
        last = self.last_firm()
        return max(0 if last is None else -self.entries[last][0], self.fallen_cut_off(now))

    def last_firm(self) -> int | None:
        """The place of the offer that bounds every cut-off. All of a device's runs count once."""
        devices: set[str] = set()
        for place, (_, _, holding) in enumerate(self.entries):
            devices.add(holding.expert.name)
            if len(devices) == _FIRM:
                return place
        return None

    def cut_off(self) -> int:
        """The highest that this keeper or another may have handed out."""
        full = len(self.entries) >= EXPERTS
        return max(self.granted, -self.entries[EXPERTS - 1][0] if full else 0)

    def best_present(self) -> int:
        for minus, _, holding in self.entries:
            if holding.expert.present and not holding.expert.failing:
                return -minus
        return 0

    def reopen(self, now: float) -> None:
        self.open_until, self.recalled = now + GRACE_S, self.best_present()

    def cut_off_to_reopen(self, now: float) -> int:
        """One that may hold back a far better offer than any that is present, or else 0.

        Each agent calls back only its best phone. The others rest on, so if the best is lost
        again, the agents must be told again.
        """
        cut_off = self.cut_off()
        if now < self.open_until + REST_S:
            best, former = self.best_present(), max(cut_off, self.fallen_cut_off(now))
            self.recalled = max(self.recalled, best)
            if not near(best, min(self.recalled, former)):
                return former
        if now < self.open_until:
            return cut_off if self.granted else 0
        return cut_off if cut_off and not near(self.best_present(), cut_off) else 0

    def set_cut_off(self, context: Context, now: float) -> int:
        """Returns its rank, or 0. It is never above the offers that all keepers have by now."""
        names: list[str] = []  # one device may have had many incarnations
        ranks: list[int] = []
        firm = cut_off = 0
        for minus, incarnation, holding in self.entries[: 16 * EXPERTS]:  # thousands may offer it
            if holding.grade != _LOST and holding.expert.name not in names:
                names.append(holding.expert.name)
                ranks.append(rank_of(-minus, incarnation))
                firm += holding.grade != _LIVE and context not in holding.risen
                if firm >= _FIRM and not cut_off:
                    cut_off = ranks[-1]
                if cut_off and len(ranks) >= EXPERTS:
                    break
        self.level = 0 if now < self.open_until else _level(ranks, self.level)
        cut_off = min(cut_off, self.level)
        if confidence_of(cut_off) >= self.granted or now > self.granted_until:
            self.granted, self.granted_until = confidence_of(cut_off), inf
        elif self.granted_until == inf:
            self.granted_until = now + REST_S
        return cut_off

    def remember_cut_off(self, cut_off: int, now: float) -> None:
        self.fallen = self.fallen or FallenCutOff()
        self.fallen.note(cut_off, now)


def _level(ranks: list[int], level: int) -> int:
    """A keeper cannot see the offers that are held back. So when experts have left, it takes the
    next ones to be as far apart as those that remain, and lets in only a few.
    """
    left = len(ranks)
    if left >= EXPERTS:
        return ranks[EXPERTS - 1]
    if left < _FIRM:
        return 0
    gap = (ranks[0] - ranks[-1]) // (left - 1) if left < _ENOUGH else 0
    return max(min(level, ranks[-1] - gap * (EXPERTS - left)), 0)


class OfferTable:
    def __init__(self) -> None:
        self.rows: dict[Context, Row] = {}
        self.experts: dict[int, Expert] = {}
        """By incarnation."""
        self.to_recheck: set[Context] = set()
        """Rows that have changed, or lost an expert."""
        self._empty: set[Context] = set()

    def is_offered(self, context: Context) -> bool:
        return context in self.rows and bool(self.rows[context].entries)

    def locate(self, report: Report) -> None:
        expert = self.experts.get(report.incarnation)
        if expert is None or report.version < expert.version:
            return
        if report.version > expert.version:
            expert.version, expert.homes, expert.present = report.version, report.homes, True
            expert.failing = False
        if expert.present and not report.present:
            expert.present = False
            self.recheck(expert)

    def take(self, report: Report, zone: int, stamp: int, offers: Offers, now: float) -> Holding:
        """Later versions win, whichever way they came. Nothing is matched by value."""
        expert = self.experts.get(report.incarnation)
        if expert is None:
            expert = self.experts[report.incarnation] = Expert(report)
            self.locate(report)
        holding = expert.holdings.get(zone)
        if holding is None:
            holding = expert.holdings[zone] = Holding(expert)
        if report.version >= holding.version:
            holding.until = max(holding.until, now + min(report.remember_ms / 1000, OFFER_MEMORY_S))
            holding.version = report.version
            if stamp not in (holding.reported, holding.stamp):
                holding.changed_at = now
            holding.reported = stamp
            if offers != holding.offers:
                self.replace(holding, offers, now)
        return holding

    def drop(self, holding: Holding, zone: int, now: float) -> None:
        self.replace(holding, b"", now)
        expert = holding.expert
        del expert.holdings[zone]
        if not expert.holdings:
            del self.experts[expert.incarnation]

    def recheck(self, expert: Expert) -> None:
        for holding in expert.holdings.values():
            self.to_recheck.update(unpack(holding.offers))

    def remember_cut_off(self, context: Context, cut_off: int, now: float) -> None:
        row = self.rows.setdefault(context, Row())
        row.remember_cut_off(cut_off, now)
        if not row.entries:
            self._empty.add(context)

    def with_fallen_cut_offs(self, holdings: Iterable[Holding]) -> list[Context]:
        """Of these holdings' contexts, and of all that nobody offers any more."""
        contexts = self._empty.union(*[unpack(holding.offers) for holding in holdings])
        return sorted([c for c in contexts if c in self.rows and self.rows[c].fallen is not None])

    def forget_empty_rows(self, now: float) -> None:
        for context in list(self._empty):
            row = self.rows.get(context)
            if row is None or row.entries:
                self._empty.remove(context)
            elif not row.remembered(now):
                del self.rows[context]

    def replace(self, holding: Holding, offers: Offers, now: float) -> None:
        old, new = unpack(holding.offers), unpack(offers)
        incarnation = holding.expert.incarnation
        if risen := [context for context, value in new.items() if value > old.get(context, 0)]:
            holding.since, holding.risen = now, holding.risen.union(risen)
        holding.offers = offers
        for context, _ in old.items() ^ new.items():
            holding.answers.pop(context, None)
            self.to_recheck.add(context)
        for context, was in old.items():
            confidence = new.pop(context, 0)
            row = self.rows[context]
            if confidence != was:
                self._move(context, row, (-was, incarnation, holding), confidence, now)
        for context, confidence in new.items():
            if context not in self.rows:
                self.rows[context] = Row()
            insort(self.rows[context].entries, (-confidence, incarnation, holding))

    def _move(self, context: Context, row: Row, entry: Entry, confidence: int, now: float) -> None:
        """Any keeper may have set a cut-off as high as the last firm offer, so all remember it."""
        entries, (minus, incarnation, holding) = row.entries, entry
        place = bisect_left(entries, entry)
        if confidence < -minus and (last := row.last_firm()) is not None and place <= last:
            row.remember_cut_off(-entries[last][0], now)
        del entries[place]
        if confidence:
            insort(entries, (-confidence, incarnation, holding))
        if not row.entries and row.fallen is None:
            del self.rows[context]
        elif not row.entries:
            self._empty.add(context)
