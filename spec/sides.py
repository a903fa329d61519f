"""A receipt that a phone gathers from two sides, by `routing/rule.py`."""

from itertools import product
from typing import NamedTuple

from spec.explore import stays_of
from spec.machines import Machine
from spec.receipts import Box, still_to_count
from spec.shipped import GRACE_S, RULE, WORD_S, Rule

ENTRY, KEEPER = range(2)


class Entry(Box):
    def key(self) -> tuple:
        stays = stays_of(self.hearing)
        return tuple(stays[seat][seat - 2] if seat in stays else None for seat in (ENTRY, KEEPER))

    def consents(self) -> bool:
        waits = self.hearing.awaits(KEEPER, self.now, self.rule.POLL_S)
        return bool(self.hearing.company(self.now) >> ENTRY & 1) and not waits


class Sides:
    """Two sides are two thirds only together, and a keeper has a quorum with either. A second at a
    time, it is with one, the other or neither. The second side's entry may restart.

    The claim: if both consent to a receipt without the keeper, it is not whole a grace later.
    """

    modules = (RULE,)

    class State(NamedTuple):
        keeper: int
        entries: tuple[int, ...]
        places: tuple[int | None, ...]
        """Its side in each of the seconds that still count toward presence, the latest first."""
        polled_s: int = -1
        receipt_age_s: int = -1

    def __init__(self, rule: Rule, late_s: int = WORD_S) -> None:
        self.rule, self.late_s = rule, late_s
        keeper, entry = Box(rule, watched=False), Entry(rule)
        for box in keeper, entry:
            box.run(2 * GRACE_S, 0b11, True, False)
        keeper.make_whole()
        self.keeper, self.entry = Machine(keeper, rule.PRESENT_S + 1), Machine(entry, rule.LISTEN_S)
        self.poll_s = int(rule.POLL_S) if rule.takes("poll") else GRACE_S
        places = still_to_count(rule, (0,) * (late_s + 1), 0, None)
        self.start = self.State(self.keeper.start, (self.entry.start,) * 2, places)

    def after(self, s: State):
        entry = self.entry
        for place, lag_s in product((0, 1, None), (0, *range(2, self.late_s + 1))):
            keeper = self.keeper.do(s.keeper, "run", 1, 0, place is not None, False)
            places, event = (place, *s.places[:-1]), f"a second on side {place}, late by {lag_s}"
            if s.receipt_age_s >= 0:
                age_s = min(s.receipt_age_s + 1, GRACE_S)
                yield event, self.start._replace(keeper=keeper, receipt_age_s=age_s)
                continue
            heard, places = places[lag_s:], still_to_count(self.rule, places, lag_s, None)
            entries = tuple(
                entry.do(one, "run", 1, 1 | (side in heard) << KEEPER, True, False)
                for side, one in enumerate(s.entries)
            )
            polled_s = s.polled_s + 1 if 0 <= s.polled_s < self.poll_s else -1
            yield event, self.State(keeper, entries, places, polled_s)
        if s.receipt_age_s < 0:
            started = s.entries[0], entry.do(s.entries[1], "restart", True)
            unheard = tuple(None if place == 1 else place for place in s.places)
            yield "the second entry restarts", s._replace(entries=started, places=unheard)
            if entry.ask(s.entries[0], "consents"):
                yield "the first side polls", s._replace(polled_s=0)
            if s.polled_s >= 0 and entry.ask(s.entries[1], "consents"):
                yield "the second gives its word", s._replace(receipt_age_s=0)

    def broken(self, s: State) -> bool:
        return s.receipt_age_s >= GRACE_S and self.keeper.ask(s.keeper, "is_whole")
