"""The rule for a box that is apart from the others: it casts doubt only on what it alone was told.

A box may be cut off from its fellows, or too slow for them, or on another protocol, and yet be in
reach of phones. By `rule.py` it is then a side of its own, and a witness against every answer. But
an offer can be hidden there only if some device has no receipt for it and no better hub to go to.
Such a device is *stranded*, and says so to each hub that it can find. So the box can give an
*account* of what it may be hiding, which is mostly nothing. Whoever holds a fresh account labels
only the zones in it. With no account, the box is a witness against all of them.

A box may answer pings and yet be too slow or busy for a link. Phones then ask it by a nudge, and it
*warns* them unless its account is empty. That reply gets through wherever a ping's would.

A path may be too slow or lossy for any handshake. So a stranded phone also *pleads*: it names its
zones in single sealed packets. A hub that keeps getting them has those zones' keepers label.

A busy box turns callers away, but still reads their nudges. So its shut door is a doubt only if a
stranded device is calling, or if it is shut for so long that a caller with no nudge would miss out.

`spec/apart.py` checks this module. journal/sick-boxes.md has the reasons.
"""

from collections.abc import Collection
from math import inf
from typing import Final

from hivewise.routing.params import EPOCH_S, GRACE_S, TRUST_S
from hivewise.routing.rule import Whereabouts

TELLING_S: Final = 5.0
"""A stranded device has found a hub in its reach, and told it so, within this time."""
STRANDED_S: Final = 2.0
"""A phone that has had no good hub for so long says so to those that take no call."""
FRESH_S: Final = GRACE_S - TELLING_S
"""An account covers this long after it was asked for, since a later offer does not count yet."""
COMPANY_S: Final = 2 * EPOCH_S
"""A hub that is cut off loses sight of the others over an epoch, and not all at once."""
MOST_ZONES: Final = 256
"""An account that would name more is not given."""
PLEADING_S: Final = 2.75
"""Pleas count once they have come for so long. With less, a phone that gets in slowly would cost
labels. With more, a path of 3 s would miss the grace."""
SHUT_S: Final = 4.0
"""In one grace, besides the two seconds in which a door is not yet taken for shut. With less, a
brief overload would cost two minutes of labels."""

# The tokens of nudges. An enquiry adds the number of the latest list that the phone knows of.
STRANDED: Final = 1
WARNING: Final = 2
ENQUIRY: Final = 3


class Harbour:
    """What a hub has been told by stranded devices, itself included."""

    def __init__(self, now: float) -> None:
        self._since = self._placed_at = now
        self._told: dict[object, tuple[Collection[int], float]] = {}
        self._own: dict[int, float] = {}
        """Since when each zone of its own has lacked a receipt."""
        self._lost_at = self.called_at = -inf
        """When a stranded phone last called without getting in. Its zones are not known."""

    def see(self, now: float, has_most: bool, is_alone: bool) -> None:
        """In a small group, a device may have told only one of the others."""
        if has_most or is_alone:
            self._placed_at = now
        elif now > self._placed_at + COMPANY_S:
            self.lose_track(now)

    def lose_track(self, now: float) -> None:
        self._since, self._lost_at = now + EPOCH_S, now

    def was_called(self, now: float) -> None:
        self.called_at = now
        self.lose_track(now)

    def note(self, teller: object, zones: Collection[int], at: float) -> None:
        """It replaces what that one has said before. If it says no more, its offers still count."""
        if zones:
            self._told[teller] = zones, at
        else:
            self._told.pop(teller, None)

    def note_own(self, unreceipted: list[int], now: float) -> None:
        """Most have their receipts in a moment, and were never hidden."""
        self._own = {zone: self._own.get(zone, now) for zone in unreceipted}
        late = [zone for zone, at in self._own.items() if now >= at + TELLING_S - EPOCH_S]
        self._told = {teller: one for teller, one in self._told.items() if one[1] > now - TRUST_S}
        self.note(None, late, now)

    def only_own(self) -> list[int]:
        """The zones in which no other device is stranded."""
        own = set(self._told[None][0] if None in self._told else ())
        others = [zones for teller, (zones, _) in self._told.items() if teller is not None]
        return sorted(own.difference(*others))

    def is_clear(self, now: float) -> bool:
        account = self.account(now)
        return account is not None and not account[1] and now > self._lost_at + TRUST_S

    def account(self, now: float) -> tuple[float, list[int]] | None:
        """For how long it has kept track, and the zones in which it may be hiding offers."""
        zones: set[int] = set()
        for some, _ in self._told.values():
            zones.update(some)
            if len(zones) > MOST_ZONES:
                return None
        return None if now < self._since else (min(now - self._since, 2 * TRUST_S), sorted(zones))


class Doorway:
    """Whether a hub's shut door may be hiding an offer from it."""

    def __init__(self, now: float) -> None:
        self._seen_at, self._shut_at = now, -inf
        self._closed: list[tuple[float, float]] = []
        """From when to when it has lately been shut, or the hub has stalled."""

    def hides(self, now: float, is_shut: bool, is_called: bool) -> bool:
        """A stall is excused too, so the two must not fill a grace between them."""
        since, self._seen_at = self._seen_at, now
        if not (is_shut or now > since + EPOCH_S):
            return False
        if is_shut:
            self._shut_at = now
        start = now - GRACE_S
        self._closed = [one for one in [*self._closed, (since, now)] if one[1] > start]
        closed_s = sum([until - max(at, start) for at, until in self._closed])
        return (is_shut and is_called) or (self._shut_at > start and closed_s > SHUT_S)


class Pleas:
    """The zones of phones that keep pleading."""

    def __init__(self) -> None:
        self._runs: dict[str, tuple[float, float]] = {}
        """When each one's pleas began, and when the latest came."""
        self._until: dict[int, float] = {}

    def lasts(self, teller: str, now: float, for_s: float = PLEADING_S) -> bool:
        """Notes a plea, and returns whether it counts."""
        began_at, _ = self._runs.get(teller, (now, now))
        self._runs[teller] = began_at, now
        return now >= began_at + for_s

    def heed(self, zones: Collection[int], now: float) -> None:
        """They are kept until an epoch has surely carried them to their keepers."""
        self._until.update(dict.fromkeys(zones, now + 2 * EPOCH_S))

    def zones(self, now: float) -> set[int]:
        self._runs = {teller: run for teller, run in self._runs.items() if now < run[1] + GRACE_S}
        self._until = {zone: until for zone, until in self._until.items() if now < until}
        return set(self._until)


def _lately(times: dict[int, float], now: float) -> dict[int, float]:
    return {seat: at for seat, at in times.items() if at > now - 2 * TRUST_S}


class Bearings(Whereabouts):
    """An asker's whereabouts, with the accounts that its witnesses have given.

    An account excuses a witness only while the asker is in touch with two thirds as well. On an
    island with that box, it may be beside a device that has never heard of the box.
    """

    def __init__(self, now: float, doubtful: bool) -> None:
        super().__init__(now, doubtful)
        self._with_most = Whereabouts(now, False)
        self._accounts: dict[int, tuple[float, float, list[int]]] = {}
        """Each hub's latest: from when to when it holds, and its zones."""
        self._enquired_at: dict[int, float] = {}
        self._warned_at: dict[int, float] = {}

    def asked(self, now: float) -> None:
        super().asked(now)
        self._with_most.asked(now)

    def paused(self, since: float, now: float) -> None:
        super().paused(since, now)
        self._with_most.paused(since, now)

    def heard_two_thirds(self, at: float, now: float) -> None:
        self.heard_most(at, now)
        self._with_most.born_at, self._with_most.touch_s = self.born_at, self.touch_s
        self._with_most.heard_most(at, now)

    def heard_account(
        self, seat: int, asked_at: float, for_s: float, zones: list[int], now: float
    ) -> None:
        """The hub made it at some time between `asked_at` and now."""
        accounts = self._accounts.items()
        self._accounts = {s: one for s, one in accounts if one[1] > now - TRUST_S}
        self._accounts[seat] = now - for_s, asked_at + FRESH_S, zones
        if zones:
            self.was_warned(seat, now)
        elif now - for_s <= max(now - TRUST_S, self.born_at):
            self._warned_at.pop(seat, None)  # what it warned of has been delivered

    def enquires(self, seat: int, now: float) -> bool:
        """Whether to nudge that hub now. One that has lately warned need not be asked."""
        asked_at, warned_at = self._enquired_at.get(seat, -inf), self._warned_at.get(seat, -inf)
        if now < max(asked_at + EPOCH_S / 2, warned_at + GRACE_S):
            return False
        self._enquired_at = _lately(self._enquired_at, now) | {seat: now}
        return True

    def was_warned(self, seat: int, now: float) -> None:
        """The hub may be hiding something, by a nudge or because its view has no account."""
        self._warned_at = _lately(self._warned_at, now) | {seat: now}

    def _hidden_by(self, seat: int, since: float, until: float, now: float) -> list[int] | None:
        """None if that may be any zone."""
        if self._with_most.is_lost(now):
            return None
        account = self._accounts.get(seat)
        if account is not None and account[0] <= max(since, now - TRUST_S) and until <= account[1]:
            return account[2]
        is_quiet = self._warned_at.get(seat, -inf) < max(since - GRACE_S, now - TRUST_S - GRACE_S)
        was_asked = until <= self._enquired_at.get(seat, -inf) + FRESH_S
        return [] if is_quiet and was_asked else None

    def witnesses_in(
        self, zones: Collection[int] | None, now: float
    ) -> dict[int, tuple[float, float]]:
        """Those that may be hiding an offer in these zones, or with None in any."""
        left: dict[int, tuple[float, float]] = {}
        for seat, (since, until) in self.witnesses(now).items():
            hidden = self._hidden_by(seat, since, until, now)
            if hidden is None or (hidden if zones is None else {*hidden}.intersection(zones)):
                left[seat] = since, until
        return left

    def may_relay(self, seat: int, zone: int, own: list[int], now: float) -> bool:
        """Whether that hub can be sent a question with no label for it. Its whole past counts.
        In its `own` zones it hides nothing from a question that it replies to.
        """
        if seat not in self._accounts or self._with_most.is_lost(now):
            return False
        began_at = max(now - TRUST_S, self.born_at)
        since, until, zones = self._accounts[seat]
        return since <= began_at and now <= until and (zone not in zones or zone in own)

    def is_doubtful(self, now: float) -> bool:
        return self.is_lost(now) or bool(self.witnesses_in(None, now))
