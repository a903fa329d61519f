"""A stranded phone names its zones in single packets. hub/entry/pleas.py has the hubs' part."""

from itertools import cycle
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.apart import STRANDED_S
from hivewise.routing.depositor.send_queue import REFRESH_S
from hivewise.routing.greetings import PLEA_ZONES, Plea, encode
from hivewise.routing.messages import View
from hivewise.routing.params import EPOCH_S, GRACE_S, ROSTER_HUBS
from hivewise.routing.parts import Parts
from hivewise.routing.phone.search import Search
from hivewise.routing.rosters import roster_of

_MOST_HUBS: Final = 12
"""Enough for its entry and its spares, which are the hubs that it has tickets for."""
_READERS: Final = 3
"""A hub that has given it no ticket passes its plea on to so many that have. Some may be dead."""
_MOST_PASSERS: Final = 32
"""Among so few hubs, a phone that lacks its spares' tickets gives each of them one plea."""
_MOST_BUSY: Final = 2
"""So many busy hubs get its pleas. Each plea adds to their queues, and they read only a few."""
_IN_TIME_S: Final = GRACE_S - 2 * EPOCH_S
"""Word of a later plea might not reach the keepers within the grace."""
_GETTING_IN_S: Final = 4.25
"""A phone whose pings are answered has got in by then over a round trip of 1 s, and so must cost
no label."""
_SILENT_S: Final = 0.9
"""Between pleas while no hub answers at all, since most often the phone is simply cut off."""


class Pleader:
    def __init__(self, parts: Parts, search: Search) -> None:
        self._parts, self._search, self._urged_at = parts, search, -inf
        self._spread_at = -inf

    def plead(self, zones: list[int], stranded_at: float, views: list[View]) -> None:
        """With the hubs that answer pings. Answers may be lost or come too late, so in the grace of
        a change that no keeper has, it pleads with the silent ones too. It spares the sides that
        have just given it these `views`, since they get its deposits.
        """
        parts, search = self._parts, self._search
        now, wire, depositing = parts.host.agenda.now, parts.host.wire, parts.depositing
        roster = roster_of(search.roster).hubs
        absent = [hub for hub in roster if all(hub[0] in view.absent for view in views)]
        untold = self._spare_the_busy([to for _, to in absent], len(roster) >= ROSTER_HUBS)
        if not untold:
            return
        # An idle phone is stranded since it last ran, which may be before it had anything to send.
        waited_s = now - max(stranded_at, depositing.changed_at, depositing.last_change_in(zones))
        is_new = waited_s < _IN_TIME_S and depositing.has_news()
        is_urgent = is_new and waited_s >= (_GETTING_IN_S if search.answering else STRANDED_S)
        is_due = bool(search.answering) or now >= self._urged_at + _SILENT_S
        if tells_all := is_new and is_due:
            self._urged_at = now
        turns = -(-len(zones) // PLEA_ZONES)
        plea = encode(Plea(zones[int(now - stranded_at) % turns :: turns], is_urgent))
        ticketed = [(seat, to) for seat, to in absent if wire.has_ticket(to)]
        met = [(seat, to) for seat, to in ticketed if to in untold]
        answering = [to for to in untold if to in search.answering]
        direct = [to for _, to in met if to in answering or tells_all]
        for to in direct[:_MOST_HUBS]:
            wire.tell(to, 0, wire.seal(to, plea))
        passers = [] if any(map(wire.has_ticket, answering)) else answering
        if tells_all and not answering and len(direct) + _READERS <= _MOST_HUBS:
            passers = [to for to in untold if to not in direct]
        readers = (met or ticketed)[:_READERS] if passers else []
        # At random, or one hub would pass on every phone's.
        through = [parts.host.random.choice(passers) for _ in readers]
        is_blind = is_urgent and not answering and len(roster) <= _MOST_PASSERS
        if readers and is_blind and now >= self._spread_at + GRACE_S:
            # Any one may be the only hub in reach, over a path that leaves time for one plea.
            self._spread_at = now
            through += [to for to in passers if to not in through]
        for passer, (seat, to) in zip(through, cycle(readers)):
            wire.tell(passer, seat, wire.seal(to, plea))

    def _spare_the_busy(self, hubs: list[Address], is_long: bool) -> list[Address]:
        """On a short list a busy hub labels every zone when it is nudged. On a long one it must be
        told which, so a change that no keeper has is pleaded with a few of those that answer.
        """
        host, depositing = self._parts.host, self._parts.depositing
        # A change must not wait on a guess: a hub that was strained may since have become well.
        is_strained = host.agenda.now < depositing.strained_at + REFRESH_S
        is_strained = is_strained and not depositing.has_news()
        busy = [to for to in hubs if is_strained or host.wire.is_crowded(to)]
        needed = [to for to in busy if to in self._search.answering]
        needed.sort(key=lambda to: not host.wire.has_ticket(to))
        room = _MOST_BUSY if is_long and depositing.has_news() else 0
        spared = set(busy).difference(needed[:room])
        return [to for to in hubs if to not in spared]
