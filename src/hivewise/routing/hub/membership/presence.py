"""Which hubs this one is in contact with, by any chain of hubs.

Time is cut into epochs of about a second. A hub enters each with only its own bit set, and adds
what its neighbours' heartbeats have for that epoch. So a bit shows that its hub was heard, through
others, since the epoch began, and within a second a city's hubs all have the same bits. What each
hub says of its troubles travels with its bit, so nobody hears of the one without the other.
"""

from bisect import bisect_left
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.routing import greetings as m
from hivewise.routing.params import EPOCH_S
from hivewise.routing.ring import FIRST_LISTED, seats_in
from hivewise.routing.rpc.neighbour import Neighbour

_BYTES: Final = 1090
"""Of epochs in one heartbeat, which then fits a packet."""
_WHOLE_SEATS: Final = FIRST_LISTED + 4096
"""With more seats two epochs do not fit, and the newest is sent in pieces."""
_PIECE_SEATS: Final = 6800
_ALL: Final = (1 << m.SEATS) - 1
_EVERY_64TH: Final = sum([1 << seat for seat in range(0, m.SEATS, 64)])
_LEAP: Final = 1 << 40
"""No honest count of epochs is further ahead. One at the end of its range could not go on."""


def marks_of(hubs: int) -> int:
    """A Bloom filter of 160 bits. Whoever finds all three of its own marks there is taken to be in.

    Among thousands, 10 hubs bring 0.5% of the others in with them, and 25 bring 5%.
    """
    marks = 0
    for seat in seats_in(hubs):
        marks |= 1 << seat % 51 | 1 << 51 + seat % 53 | 1 << 104 + seat % 56
    return marks


def unfolded(bits: int) -> int:
    """Every seat that has one of these bits, modulo 64."""
    return bits * _EVERY_64TH


class Epoch:
    __slots__ = (
        "began_at", "behind", "echoed_at", "forgetful", "given_up", "has_start", "hubs",
        "lacks_past", "newest_list", "number", "oldest_list", "oldest_map", "owed", "passed_over",
        "restless", "sources", "told_at", "troubled", "zones",
    )  # fmt: skip

    def __init__(self, number: int, began_at: float, list_number: int) -> None:
        self.number, self.began_at = number, began_at
        self.told_at = self.echoed_at = inf
        """When this hub first told of it, and when its own bit first came back."""
        self.oldest_list = self.newest_list = list_number
        self.hubs = self.owed = self.passed_over = self.troubled = 0
        self.has_start = self.lacks_past = self.restless = False
        self.oldest_map = self.forgetful = self.behind = self.given_up = self.zones = 0
        self.sources: list[tuple[Neighbour, int]] = []
        """Each neighbour that told of new hubs, with all that were known after that. Followed from
        hub to hub, these lead to each."""

    def told(self, now: float, hubs: bytes | m.Piece) -> m.Epoch:
        self.told_at = min(self.told_at, now)
        return m.Epoch(
            self.number, m.in_ms(now - self.began_at), hubs, self.oldest_list, self.newest_list,
            m.pack_seats(self.owed), m.pack_seats(self.troubled),
            m.pack_seats(self.passed_over), self.lacks_past, self.oldest_map,
            m.pack_seats(self.forgetful), m.pack_seats(self.behind), self.has_start,
            m.pack_seats(self.given_up), m.pack_seats(self.zones), self.restless,
        )  # fmt: skip


class Presence:
    def __init__(self, seat: int, enter: Callable[[Epoch], None]) -> None:
        """`enter` adds what this hub has to say of itself to a new epoch."""
        self._bit, self._enter = 1 << seat, enter
        self.list_number = 0
        self.epochs: list[Epoch] = []
        """The newest first."""

    def advance(self, now: float) -> None:
        epochs = self.epochs
        if not epochs or now >= epochs[0].began_at + EPOCH_S:
            self._begin(epochs[0].number + 1 if epochs else 0, now)

    def merge(
        self, link: Neighbour, told: list[m.Epoch], sent_at: float, since: float, heard_at: float
    ) -> None:
        """Contact must go both ways. So an epoch counts only if it was under way `since` the link
        last began to work, and the sender has heard this hub about as lately: on the link itself,
        at `heard_at`, or through others.
        """
        echoed = False
        for theirs in reversed(told):
            seats, echoed_before = theirs.hubs, echoed
            if isinstance(seats, bytes):
                hubs = m.unpack_seats(seats)
                echoed = bool(hubs & self._bit)
            else:
                hubs, echoed = m.unpack_seats(seats.hubs) << seats.first & _ALL, seats.echoed
            began_at = sent_at - theirs.age_ms / 1000
            direct = since - EPOCH_S <= began_at <= heard_at + 1.5 * EPOCH_S
            if direct or echoed or echoed_before:
                self._add(link, theirs, hubs, began_at, sent_at if echoed else inf)

    def _add(
        self, link: Neighbour, theirs: m.Epoch, hubs: int, began_at: float, echoed_at: float
    ) -> None:
        if 0 < theirs.number - self.epochs[0].number < _LEAP:
            self._begin(theirs.number, began_at)
        for epoch in self.epochs:
            if epoch.number == theirs.number:
                epoch.began_at = min(epoch.began_at, began_at)
                epoch.echoed_at = min(epoch.echoed_at, echoed_at)
                if (merged := hubs | epoch.hubs) != epoch.hubs:
                    epoch.hubs = merged
                    epoch.sources.append((link, merged))
                epoch.oldest_list = min(epoch.oldest_list, theirs.oldest_list)
                epoch.newest_list = max(epoch.newest_list, theirs.newest_list)
                epoch.has_start |= theirs.has_start
                if theirs.behind:
                    epoch.behind |= m.unpack_seats(theirs.behind)
                    epoch.given_up |= m.unpack_seats(theirs.given_up)
                    epoch.zones |= m.unpack_seats(theirs.zones)
                epoch.lacks_past |= theirs.lacks_past
                epoch.restless |= theirs.restless
                epoch.oldest_map = min(epoch.oldest_map, theirs.oldest_map)
                if theirs.owed or theirs.passed_over or theirs.troubled or theirs.forgetful:
                    epoch.forgetful |= m.unpack_seats(theirs.forgetful)
                    epoch.passed_over |= m.unpack_seats(theirs.passed_over)
                    epoch.owed |= m.unpack_seats(theirs.owed)
                    epoch.troubled |= m.unpack_seats(theirs.troubled)
                return

    def _begin(self, number: int, began_at: float) -> None:
        epoch = Epoch(number, began_at, self.list_number)
        epoch.hubs = self._bit
        self._enter(epoch)
        self.epochs = [epoch, *self.epochs[: 2 * m.MAX_EPOCHS]]

    def since(self, at: float) -> list[Epoch]:
        return [epoch for epoch in self.epochs if epoch.began_at >= at]

    def heard_since(self, at: float) -> int:
        hubs = self._bit
        for epoch in self.since(at):
            hubs |= epoch.hubs
        return hubs

    def heard_at(self, enough: Callable[[int], bool]) -> float:
        """The latest moment since which enough hubs have been heard."""
        hubs, at = 0, inf
        for epoch in self.epochs[: m.MAX_EPOCHS]:
            hubs, at = hubs | epoch.hubs, min(at, epoch.began_at)
            if enough(hubs):
                return at
        return -inf

    def round_trip_s(self) -> float:
        """To the quickest neighbour, with its wait for a heartbeat. It is 0 if that is not known.
        A link's own figure would not do, since an idle link measures none.
        """
        echoed = [epoch for epoch in self.epochs if epoch.told_at < epoch.echoed_at < inf]
        return min([epoch.echoed_at - epoch.told_at for epoch in echoed[:2]], default=0.0)

    def source(self, seat: int, after: float) -> Neighbour | None:
        """The neighbour that first brought word of a hub, in an epoch that began after then."""
        for epoch in self.since(after) if 1 << seat != self._bit else ():
            first = bisect_left(epoch.sources, 1, key=lambda source: source[1] >> seat & 1)
            if first < len(epoch.sources) and epoch.sources[first][0].usable:
                return epoch.sources[first][0]
        return None

    def message(self, now: float) -> list[m.Epoch]:
        told: list[m.Epoch] = []
        room = _BYTES
        for e in self.epochs[: m.MAX_EPOCHS]:
            if told and room < e.hubs.bit_length() // 8:
                break
            epoch = e.told(now, m.pack_seats(e.hubs))
            room -= len(m.encode(epoch))
            if room < 0 and told:
                break
            told.append(epoch)
        return told

    def pieces(self, now: float, to: int) -> list[list[m.Epoch]]:
        """What each of a few heartbeats tells that seat. There are none if `message` will do."""
        newest, size = self.epochs[0], _PIECE_SEATS // 8
        lately = newest.hubs | self.epochs[:2][-1].hubs
        if lately.bit_length() <= _WHOLE_SEATS:
            return []
        hubs, echoed = m.pack_seats(newest.hubs), to >= 0 and bool(lately >> to & 1)
        return [
            [newest.told(now, m.Piece(8 * at, hubs[at : at + size], echoed))]
            for at in range(0, len(hubs), size)
        ]
