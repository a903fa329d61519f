"""The near table: for each context, the best few offers, and the doubts that outlive them."""

from collections.abc import Callable, Container, Iterable
from typing import Final, TypeAlias

from hivewise.links.agenda import Agenda
from hivewise.model.context import Context, slot_distance

EXPERTS: Final = 4
DOUBT_S: Final = 122.0
"""How long a vanished expert's confidence is remembered: silence may be a partition."""
UNHEARD_S: Final = DOUBT_S + 10
"""The same for one that has yet to offer here: it may vanish while it is still on its way."""
BAR_S: Final = 120.0
"""How long a runner-up may believe a bar before it asks again."""
BAR: Final = ""
"""The name under which a bar is doubted."""
_MAX_DOUBTS: Final = 64

Entry: TypeAlias = tuple[int, str]
"""An offer's confidence in thousandths, and whose it is."""
Claims: TypeAlias = dict[tuple[str, int], list[tuple[Context, int]]]
"""Confidences by whose they are and how many seconds more they should be believed."""


class NearTable:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self.rows: dict[Context, list[Entry]] = {}
        """Best first. Every entry was heard first-hand from a neighbour, or is this node's own."""
        self.held: dict[str, set[Context]] = {}
        self.emptied: set[Context] = set()
        """Contexts that have lost every expert while runners-up may be holding back."""
        self._slots: dict[int, bytes] = {}
        self._doubts: dict[Context, dict[str, tuple[int, float]]] = {}

    def offer(self, name: str, context: Context, confidence: int) -> str | None:
        """Record, change or withdraw an offer. Returns whose offer fell out of the best few."""
        if (doubts := self._doubts.get(context)) is not None:
            doubts.pop(name, None)
        if context in self.held.get(name, ()):
            self._remove(name, context)
        if not confidence:
            return None
        row = self.rows.get(context)
        if row is None:
            row = self.rows[context] = []
            self._slots[context >> 8] = self._slots.get(context >> 8, b"") + bytes([context & 255])
        row.append((confidence, name))
        row.sort(reverse=True)
        self.held.setdefault(name, set()).add(context)
        if len(row) <= EXPERTS:
            return None
        loser = row.pop()[1]
        self._unhold(loser, context)
        return loser

    def lower(self, name: str, context: Context, promised: int, delivered: int) -> None:
        """Correct an entry by what its expert delivered, unless a newer offer has replaced it."""
        if (promised, name) in self.rows.get(context, ()):
            self.offer(name, context, delivered)

    def _offer_of(self, name: str, context: Context) -> int:
        return next((value for value, whose in self.rows.get(context, ()) if whose == name), 0)

    def bar(self, context: Context) -> int:
        row = self.rows.get(context, ())
        return row[-1][0] if len(row) >= EXPERTS else 0

    def part(self, name: str, cleanly: bool) -> None:
        for context in list(self.held.get(name, ())):
            confidence = self._remove(name, context)
            if not cleanly:
                self.doubt(name, context, confidence, DOUBT_S)

    def doubt(
        self, name: str, context: Context, confidence: int, for_s: float, behind: bool = False
    ) -> None:
        """First-hand word outranks hearsay, unless this table is `behind` and missed a rise."""
        if (known := self._offer_of(name, context)) and not (behind and confidence > known):
            return
        doubts = self._doubts.setdefault(context, {})
        if len(doubts) >= _MAX_DOUBTS and name not in doubts:
            name = BAR  # which no offer can clear, so nothing is forgotten early
        now = self._agenda.now
        old_confidence, old_until = doubts.get(name, (0, now))
        if old_until > now:
            confidence = max(confidence, old_confidence)
        doubts[name] = confidence, max(now + for_s, old_until)

    def doubted(self, context: Context) -> int:
        """The highest confidence that some device out of touch may still hold."""
        doubts = self._doubts.get(context)
        if not doubts:
            return 0
        now = self._agenda.now
        return max(confidence if until > now else 0 for confidence, until in doubts.values())

    def nearest_known(self, context: Context) -> Context | None:
        slots = self._slots.get(context >> 8)
        if not slots:
            return None
        slot = context & 255
        return context - slot + min(slots, key=lambda other: slot_distance(slot, other))

    def experts_on(self, segment: int) -> list[str]:
        rows = (self.rows[segment << 8 | slot] for slot in self._slots.get(segment, b""))
        return list({name: None for row in rows for _, name in row})

    def claims(self, zone_of: dict[int, int], zones: Iterable[int]) -> dict[int, Claims]:
        """All that another keeper must allow for in these zones."""
        now = self._agenda.now
        by_zone: dict[int, Claims] = {zone: {} for zone in zones}
        for context, row in self.rows.items():
            if (claims := by_zone.get(zone_of[context >> 8])) is not None:
                for confidence, name in row:
                    claims.setdefault((name, int(UNHEARD_S)), []).append((context, confidence))
        for context, doubts in self._doubts.items():
            if (claims := by_zone.get(zone_of[context >> 8])) is not None:
                for name, (confidence, until) in doubts.items():
                    if until > now:
                        key = name, int(until - now) + 1
                        claims.setdefault(key, []).append((context, confidence))
        return by_zone

    def claims_of(self, zone_of: dict[int, int], names: Iterable[str]) -> dict[int, Claims]:
        """These experts' offers, by zone."""
        by_zone: dict[int, Claims] = {}
        for name in names:
            for context in self.held.get(name, ()):
                confidence = self._offer_of(name, context)
                claims = by_zone.setdefault(zone_of[context >> 8], {})
                claims.setdefault((name, int(UNHEARD_S)), []).append((context, confidence))
        return by_zone

    def doubted_names(self) -> list[str]:
        """Those who may hold something better than the best first-hand offer."""
        names: set[str] = set()
        for context, doubts in self._doubts.items():
            best = self.rows[context][0][0] if context in self.rows else 0
            names.update(name for name, (confidence, _) in doubts.items() if confidence > best)
        return sorted(names - {BAR})

    def unmatched_share(self) -> float:
        """Of the contexts that are known of, the share whose best is known only by a doubt."""
        rows = self.rows
        unmatched = sum(c not in rows or rows[c][0][0] < self.doubted(c) for c in self._doubts)
        return unmatched / max(len(rows), len(self._doubts), 1)

    def drop(self, zone_of: dict[int, int], zones: Container[int]) -> None:
        for context in [c for c in self.rows if zone_of[c >> 8] in zones]:
            for _, name in self.rows.pop(context):
                self._unhold(name, context)
            self._slots.pop(context >> 8, None)
        self._drop_doubts(lambda context: zone_of[context >> 8] in zones)

    def expire(self) -> None:
        now = self._agenda.now
        for doubts in self._doubts.values():
            for name in [name for name, (_, until) in doubts.items() if until <= now]:
                del doubts[name]
        self._drop_doubts(lambda context: not self._doubts[context])

    @property
    def doubt_count(self) -> int:
        return len(self._doubts)

    def _drop_doubts(self, unwanted: Callable[[Context], bool]) -> None:
        for context in [c for c in self._doubts if unwanted(c)]:
            del self._doubts[context]

    def _remove(self, name: str, context: Context) -> int:
        row = self.rows[context]
        if len(row) >= EXPERTS:
            self.doubt(BAR, context, row[-1][0], BAR_S + 10)  # runners-up may be holding back
        entry = next(entry for entry in row if entry[1] == name)
        row.remove(entry)
        self._unhold(name, context)
        if not row:
            del self.rows[context]
            if BAR in self._doubts.get(context, ()):
                self.emptied.add(context)
            if slots := self._slots.pop(context >> 8).replace(bytes([context & 255]), b""):
                self._slots[context >> 8] = slots
        return entry[0]

    def _unhold(self, name: str, context: Context) -> None:
        held = self.held[name]
        held.remove(context)
        if not held:
            del self.held[name]
