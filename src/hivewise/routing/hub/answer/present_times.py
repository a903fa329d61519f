"""Brings `now` from the boxes that are timing vehicles to their zones' keepers.

Such a box tells the keepers every few seconds, and each then asks it. No question starts that ask
or waits for it. Nothing goes onto a disk, and a box that times nothing sends nothing.
A box does the same for the vehicles' units whose home it is.
"""

from collections.abc import Callable
from math import floor, inf
from typing import Final

from msgspec.structs import replace

from hivewise.routing.clock import Clock
from hivewise.routing.greetings import in_ms
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import AskNow, HasNow, NowIs
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host, Timed
from hivewise.routing.messages import Question, Reply, Timings
from hivewise.routing.now import STANDS_S, UNIT_STANDS_S, Told, newest
from hivewise.routing.rpc.neighbour import Neighbour

_LOOK_S: Final = 0.5
_TELL_S: Final = STANDS_S / 2 - 2 * _LOOK_S
"""So one lost packet leaves no gap."""


class Timing:
    def __init__(
        self, host: Host, members: Membership, keepers: Keepers, ways: Ways, clock: Clock
    ) -> None:
        self._host, self._agenda, self._members = host, host.agenda, members
        self._keepers, self._ways, self._clock = keepers, ways, clock
        self.zones: dict[int, dict[int, Told]] = {}
        """At a keeper: each box's word, by its seat. Only zones that have some are here."""
        self._own: dict[int, list[Timed]] = {}
        self._units: dict[Neighbour, tuple[float, list[Timed]]] = {}
        """When each last looked, and its roads."""
        self._looked_at = self._told_at = -inf

    def tick(self) -> None:
        now = self._agenda.now
        if now < self._looked_at + _LOOK_S:
            return
        self._looked_at = now
        for zone, words in list(self.zones.items()):
            if not any(told.stands(now) for told in words.values()):
                del self.zones[zone]
        if self._host.settings.kind == "fog":
            self._tell_keepers()

    def on_letter(self, origin: int, letter: HasNow | AskNow | NowIs) -> None:
        if isinstance(letter, HasNow):
            self._ways.post(origin, AskNow(floor(self._agenda.now * 1000), letter.zones))
        elif isinstance(letter, AskNow):
            self.tick()  # it may have been paused
            stamp, earlier_ms = letter.stamp, in_ms(self._agenda.now - self._looked_at)
            for zone in letter.zones:
                self._ways.post(origin, NowIs(stamp, zone, self._own.get(zone, []), earlier_ms))
        else:
            self._take(origin, letter)

    # At the box

    def on_timings(self, link: Neighbour, told: Timings) -> None:
        if not link.foreign and self._host.settings.kind == "fog":
            looked_at = told.clock_ms / 1000 - self._clock.ahead_s
            self._units[link] = min(looked_at, self._agenda.now), told.roads

    def _tell_keepers(self) -> None:
        now, zone_of = self._agenda.now, self._host.city.zone_of
        before, self._own = self._own, {}
        self._units = {
            link: one for link, one in self._units.items() if now < one[0] + UNIT_STANDS_S
        }
        roads = self._host.timed() + [
            (segment, mode, replace(said, node=link.public(zone_of.get(segment, 0))))
            for link, (_, its) in self._units.items()
            for segment, mode, said in its
        ]
        # Keepers keep one word on a road from each box, and that is the last.
        for road in sorted(roads, key=lambda one: -one[2].age_ms) if self._units else roads:
            if (zone := zone_of.get(road[0])) is not None:
                self._own.setdefault(zone, []).append(road)
        is_due = now >= self._told_at + _TELL_S
        self._told_at = now if is_due else self._told_at
        news: dict[int, list[int]] = {}
        for zone in {**before, **self._own}:
            changed = _figures(before.get(zone, [])) != _figures(self._own.get(zone, []))
            if (is_due or changed) and zone in self._host.city.place_of:
                for seat in self._keepers.of(zone):
                    news.setdefault(seat, []).append(zone)
        for seat, zones in news.items():
            if self._members.is_present(seat):
                self._ways.post(seat, HasNow(zones))

    # At a keeper

    def _take(self, origin: int, said: NowIs) -> None:
        box = self._members.directory.get(origin)
        if box is not None and not box.alias_key and said.zone in self._host.city.place_of:
            words = self.zones.setdefault(said.zone, {})
            told = Told(box.name, (said.stamp - said.earlier_ms) / 1000, said.roads)
            if told.stands(self._agenda.now) and words.get(origin, told).asked_at <= told.asked_at:
                words[origin] = told

    def add_now(
        self, zone: int, question: Question, done: Callable[[Reply], None], reply: Reply
    ) -> None:
        words = self.zones.get(zone, {}).values()
        reply.now = reply.now or newest(words, question, reply, self._agenda.now)
        done(reply)


def _figures(roads: list[Timed]) -> list[tuple[int, int, float, int]]:
    return [(segment, mode, now.seconds, now.vehicles) for segment, mode, now in roads]
