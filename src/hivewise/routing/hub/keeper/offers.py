"""The exact table: for each context in a keeper's zones, who offers what confidence."""

from bisect import bisect_left, insort
from collections.abc import Iterable
from math import inf
from typing import Final, TypeAlias

from hivewise.model.consensus import Consensus
from hivewise.model.context import Context
from hivewise.routing.interface import Answer
from hivewise.routing.labels import FallenBar, may_bar
from hivewise.routing.messages import Offers, Report, unpack
from hivewise.routing.params import OFFER_MEMORY_S, SPREAD_S

EXPERTS: Final = 6
"""An offer with this many better ones ahead of it is held back. With more, all of them are less
often lost together, but more phones must stay in touch."""


class Expert:
    """One run of a device that has offers here."""

    __slots__ = (
        "alias_key", "busy_until", "failed_at", "failing", "holdings", "homes", "life", "name",
        "present", "version",
    )  # fmt: skip

    def __init__(self, report: Report) -> None:
        self.name, self.life, self.alias_key = report.name, report.life, report.alias_key
        self.version = -1
        self.homes: list[str] = []
        self.present = False
        """Whether its agent still hears it."""
        self.failing = False
        """Whether the latest ask went unanswered."""
        self.failed_at = self.busy_until = -inf
        """Until when it is spared being asked for opinions."""
        self.holdings: dict[int, Holding] = {}


class Holding:
    """One expert's offers in one zone, and the lease on its answers there."""

    __slots__ = (
        "answered_at", "answers", "asked_at", "expert", "offers", "since", "stamp", "told_at",
        "until", "version",
    )  # fmt: skip

    def __init__(self, expert: Expert) -> None:
        self.expert = expert
        self.version = -1
        self.offers: Offers = b""
        self.since = self.told_at = self.until = -inf
        """When an offer last rose, its home last reported it, and it is to be forgotten."""
        # These answers all stood at some moment between `asked_at` and `answered_at`.
        self.answers: dict[Context, Answer | None] = {}
        self.stamp = -1
        self.asked_at = self.answered_at = -inf


Entry: TypeAlias = tuple[int, int, Holding]
"""Minus the confidence, then the expert's life, so that every keeper ranks a row alike."""


class Row:
    __slots__ = (
        "barring", "barring_until", "consensus", "disputed", "entries", "fallen", "granted",
        "open_until", "pooled_for",
    )  # fmt: skip

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.barring: list[Entry] | None = None
        """Of a long row, the best entries that could lately bar. Each is judged again when used."""
        self.barring_until = -inf
        self.fallen: FallenBar | None = None
        self.granted = 0
        """The highest bar that this keeper has handed out, since it last took that back."""
        self.open_until = -inf
        """It sets no bar until then, since a keeper has found all its experts silent."""
        self.pooled_for: Answer | None = None
        """The answer that the next two are about."""
        self.consensus: Consensus | None = None
        self.disputed = False

    def fallen_bar(self, now: float) -> int:
        return 0 if self.fallen is None else self.fallen.value(now)

    def remembered(self, now: float) -> int:
        return max(-self.entries[0][0] if self.entries else 0, self.fallen_bar(now))

    def bar(self) -> int:
        """The highest that this keeper or another may have handed out."""
        full = len(self.entries) >= EXPERTS
        return max(self.granted, -self.entries[EXPERTS - 1][0] if full else 0)

    def best_present(self) -> int:
        for minus, _, holding in self.entries:
            if holding.expert.present and not holding.expert.failing:
                return -minus
        return 0

    def bar_for(self, confidence: int, life: int, rejoined_at: float, now: float) -> int:
        """0 if it is among the best. Only offers that all keepers have by now can bar it."""
        if now < self.open_until:
            return 0
        ahead: set[str] = set()  # by name, since one device may have had many lives
        for minus, other, holding in self._candidates(rejoined_at, now):
            if (minus, other) >= (-confidence, life):
                break
            expert = holding.expert
            live = other != life and expert.present and not expert.failing
            if live and may_bar(holding.since, holding.told_at, rejoined_at, now):
                ahead.add(expert.name)
                if len(ahead) == EXPERTS:
                    self.granted = max(self.granted, -minus)
                    return -minus
        return 0

    def _candidates(self, rejoined_at: float, now: float) -> list[Entry]:
        """Thousands may offer a busy context, so not every check can walk its row."""
        if len(self.entries) <= 2 * EXPERTS:
            return self.entries
        if self.barring is None or now >= self.barring_until:
            self.barring, self.barring_until = [], now + SPREAD_S
            for entry in self.entries:
                holding = entry[2]
                live = holding.expert.present and not holding.expert.failing
                if live and may_bar(holding.since, holding.told_at, rejoined_at, now):
                    self.barring.append(entry)
                    if len(self.barring) == 2 * EXPERTS:
                        break
        return self.barring

    def remember_bar(self, bar: int, now: float) -> None:
        self.fallen = self.fallen or FallenBar()
        self.fallen.note(bar, now)


class OfferTable:
    def __init__(self) -> None:
        self.rows: dict[Context, Row] = {}
        self.experts: dict[int, Expert] = {}
        """By life."""
        self.shaken: set[Context] = set()
        """Rows with bars out, whose experts may no longer be above them."""
        self._empty: set[Context] = set()

    def locate(self, report: Report) -> None:
        expert = self.experts.get(report.life)
        if expert is None or report.version < expert.version:
            return
        if report.version > expert.version:
            expert.version, expert.homes, expert.present = report.version, report.homes, True
            expert.failing = False
        if expert.present and not report.present:
            expert.present = False
            self.shake(expert)

    def take(self, report: Report, zone: int, offers: Offers, now: float) -> Holding:
        """Later versions win, whichever way they came. Nothing is matched by value."""
        expert = self.experts.get(report.life)
        if expert is None:
            expert = self.experts[report.life] = Expert(report)
            self.locate(report)
        holding = expert.holdings.get(zone)
        if holding is None:
            holding = expert.holdings[zone] = Holding(expert)
        if report.version >= holding.version:
            holding.until = max(holding.until, now + min(report.remember_ms / 1000, OFFER_MEMORY_S))
            holding.version = report.version
            if offers != holding.offers:
                self._replace(holding, offers, now)
        return holding

    def drop(self, holding: Holding, zone: int, now: float) -> None:
        self._replace(holding, b"", now)
        expert = holding.expert
        del expert.holdings[zone]
        if not expert.holdings:
            del self.experts[expert.life]

    def shake(self, expert: Expert) -> None:
        for holding in expert.holdings.values():
            self.shaken.update([c for c in unpack(holding.offers) if self.rows[c].bar()])

    def remember_bar(self, context: Context, bar: int, now: float) -> None:
        row = self.rows.setdefault(context, Row())
        row.remember_bar(bar, now)
        if not row.entries:
            self._empty.add(context)

    def with_fallen_bars(self, holdings: Iterable[Holding]) -> list[Context]:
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

    def _replace(self, holding: Holding, offers: Offers, now: float) -> None:
        old, new, life = unpack(holding.offers), unpack(offers), holding.expert.life
        if any(confidence > old.get(context, 0) for context, confidence in new.items()):
            holding.since = now
        holding.offers = offers
        for context, _ in old.items() ^ new.items():
            holding.answers.pop(context, None)
        for context, was in old.items():
            confidence = new.pop(context, 0)
            row = self.rows[context]
            row.pooled_for = None
            if confidence != was:
                self._move(context, row, (-was, life, holding), confidence, now)
        for context, confidence in new.items():
            if context not in self.rows:
                self.rows[context] = Row()
            row = self.rows[context]
            row.pooled_for = None
            insort(row.entries, (-confidence, life, holding))

    def _move(self, context: Context, row: Row, entry: Entry, confidence: int, now: float) -> None:
        """Any keeper may have handed out the row's bar, so its fall is remembered by all."""
        entries, (minus, life, holding) = row.entries, entry
        place = bisect_left(entries, entry)
        if confidence < -minus and place < EXPERTS <= len(entries):
            row.remember_bar(-entries[EXPERTS - 1][0], now)
        del entries[place]
        if row.barring is not None and entry in row.barring:
            row.barring.remove(entry)
        if confidence:
            insort(entries, (-confidence, life, holding))
        if row.granted:
            self.shaken.add(context)
        if not entries and row.fallen is None:
            del self.rows[context]
        elif not entries:
            self._empty.add(context)
