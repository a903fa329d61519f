"""A route at a hub. The entry splits it by keeper, and passes each keeper's replies back unread.

Legs go together only straight from their entry to a box that keeps their zones. Any other is
served as a single question, and just its reply rejoins the route.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import SLOTS, context_of
from hivewise.routing.asker.legs import id_of, is_plain, question_of
from hivewise.routing.greetings import encode
from hivewise.routing.hub.answer.cache import ReadyZone
from hivewise.routing.hub.forward.question import LEAST_TO_ASK, Serving
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.messages import (
    ROUTE_BYTES,
    Claim,
    PlacedLeg,
    Replies,
    Reply,
    Route,
    pack,
    read,
)
from hivewise.routing.parts import Parts
from hivewise.routing.records import register_of
from hivewise.routing.rpc.admission import Visit
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.claims import is_granted
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import NEW, PASSED_ON

_BESIDE_BODY: Final = 9
"""The most bytes that a leg's place and framing add to its reply."""
_PACKING: Final = 3
"""Replies are first packed in the hope that they shrink so many times."""


class _Taken:
    """A packet of legs, and the replies that have gone back."""

    def __init__(self, visit: Visit, route: Route) -> None:
        self.visit, self.id, self.common = visit, route.id, route.common
        self.askers, self.packs = route.askers, route.packs
        self.gathering = True
        """Whether more replies may be ready in this turn."""
        self._places: list[int] = []
        self._bodies: list[bytes] = []
        self._unusual: list[int] = []
        self._sent: list[tuple[list[int], bytes]] = []

    def came_by(self, zone: int) -> tuple[list[str], list[int]]:
        """Who had that zone's legs before this hub, and the seats of the hubs among them."""
        link = self.visit.link
        if self.askers is None or link.member is None:
            return [link.public(zone)], []
        return [self.askers.get(zone, ""), link.public(zone)], [link.member.seat]

    def reply(self, place: int, reply: Reply) -> None:
        self.add(place, encode(reply), reply.reason)

    def add(self, place: int, body: bytes, reason: str) -> None:
        if not is_plain(reason):
            self._unusual.append(place)
        self._places.append(place)
        self._bodies.append(body)
        if not self.gathering:
            self.flush()

    def flush(self) -> None:
        places, bodies, unusual = self._places, self._bodies, self._unusual
        self._places, self._bodies, self._unusual, self.gathering = [], [], [], False
        self.send_all(places, bodies, unusual, [])

    def send_all(
        self, places: list[int], bodies: list[bytes], unusual: list[int], reached: list[str]
    ) -> None:
        """In as few messages as each fit a packet."""
        start, room = 0, _PACKING * ROUTE_BYTES if self.packs else ROUTE_BYTES
        while start < len(bodies):
            end, size = start + 1, len(bodies[start]) + _BESIDE_BODY
            while end < len(bodies) and (size := size + len(bodies[end]) + _BESIDE_BODY) <= room:
                end += 1
            some = places[start:end]
            odd = [place for place in unusual if place in some]
            replies = Replies(0, 0, 0, some, bodies[start:end], reached, odd)
            if self.packs and len(some) > 1:
                replies.bodies, replies.packed = [], pack(replies.bodies)
                if len(replies.packed) + 3 * (len(some) + len(odd)) > ROUTE_BYTES:
                    room = room * 3 // 4
                    continue
            self.send(replies)
            start = end

    def send(self, replies: Replies) -> None:
        self.visit.reply(replies)
        self._sent.append((replies.places, self.visit.sent))
        self.visit.sent = b""  # the visit is remembered for far longer

    def resend(self, legs: list[PlacedLeg]) -> None:
        wanted, link = {leg[0] for leg in legs}, self.visit.link
        again = [sent for places, sent in self._sent if not wanted.isdisjoint(places)]
        for sent in again:
            link.recast(sent)
        if not again:
            link.keep_alive()


class _Share:
    """The legs of one packet that go to one keeper."""

    link: Neighbour
    """Set when they are sent."""

    def __init__(self, taken: _Taken, seat: int) -> None:
        self.taken, self.seat = taken, seat
        self.legs: list[PlacedLeg] = []
        self.askers: dict[int, str] = {}
        self.must_claim = False
        self.pinging: Timer | None = None


class Splitting:
    def __init__(
        self,
        parts: Parts,
        members: Membership,
        ways: Ways,
        serving: Serving,
        has_copy: Callable[[int, int], bool],
    ) -> None:
        self._host, self._agenda, self._expert = parts.host, parts.host.agenda, parts.expert
        self._calls, self._visits = parts.calls, parts.visits
        self._members, self._ways, self._serving = members, ways, serving
        self._open: dict[int, _Taken] = {}
        self._by_age: deque[_Taken] = deque()
        self._has_copy, self._register = has_copy, register_of(parts.host.city)

    def on_route(self, link: Neighbour, route: Route) -> None:
        """From a phone, or from its entry."""
        earlier = self._open.get(route.id)
        if earlier is not None and earlier.visit.link is link:
            return earlier.resend(route.legs)
        visit = self._visits.begin(link, route)
        if visit is None:
            return
        taken, shares = self._remember(_Taken(visit, route)), dict[int, _Share]()
        for zone, legs in self._admit(taken, route).items():
            if taken.askers is not None or not self._share_out(taken, zone, legs, shares):
                self._serve(taken, zone, legs)
        for share in shares.values():
            onward = self._ways.link_to(share.seat)
            if onward is None or share.must_claim or self._ways.is_quiet(onward):
                self._ping(share, self._serving.patience_s(onward))
            else:
                self._forward(share, onward)
        taken.flush()

    def _remember(self, taken: _Taken) -> _Taken:
        by_age = self._by_age
        while by_age and by_age[0].visit.is_given_up():
            self._open.pop(by_age.popleft().id, None)
        by_age.append(taken)
        self._open[taken.id] = taken
        return taken

    def _admit(self, taken: _Taken, route: Route) -> dict[int, list[PlacedLeg]]:
        """Refuses some legs, and returns the others by their zones."""
        visits, visit, common = self._visits, taken.visit, taken.common
        reserve = NEW if taken.askers is None else PASSED_ON
        first, zone_of = common.id ^ common.salt, self._host.city.zone_of
        outdated, all_served = common.level < LEAST_TO_ASK, True
        by_zone: dict[int, list[PlacedLeg]] = {}
        for leg in route.legs:
            zone = zone_of.get(leg[1])
            if not visits.count(visit, id_of(first, leg[0]), reserve):
                all_served = False
                if not visit.is_given_up():
                    taken.reply(leg[0], refusal("busy"))
            elif outdated or zone is None or visit.link.foreign:
                taken.reply(leg[0], refusal("upgrade_required" if outdated else "no_route"))
            else:
                by_zone.setdefault(zone, []).append(leg)
        visits.note(visit, route, reserve, all_served)
        return by_zone

    def _serve(self, taken: _Taken, zone: int, legs: list[PlacedLeg]) -> None:
        common, ready = taken.common, self._ready(taken, zone)
        first, day = common.id ^ common.salt, common.day
        for leg in legs:
            place, segment, slot, exit = leg
            made = None
            if ready is not None and slot < SLOTS:
                made = ready.reply(context_of(segment, slot), exit, day, id_of(first, place))
            if made is None:
                self._serve_alone(taken, leg)
            else:
                taken.add(place, made.body, made.reply.reason)

    def _ready(self, taken: _Taken, zone: int) -> ReadyZone | None:
        if zone in self._serving.timing.zones or taken.common.register != self._register:
            return None
        path, relays = taken.came_by(zone)
        return self._serving.ready.zone(zone, relays, taken.common.witnesses, path)

    def _serve_alone(self, taken: _Taken, leg: PlacedLeg) -> None:
        done = partial(taken.reply, leg[0])
        self._serving.begin(self._passed(taken, leg), taken.visit.deadline, done)

    def _passed(self, taken: _Taken, leg: PlacedLeg) -> Passed:
        """The leg as it would have come by itself."""
        question = question_of(taken.common, leg)
        path, relays = taken.came_by(self._host.city.zone_of.get(leg[1], 0))
        return Passed(question.id, 0, self._members.seat, question, path, relays)

    # At the entry

    def _share_out(
        self, taken: _Taken, zone: int, legs: list[PlacedLeg], shares: dict[int, _Share]
    ) -> bool:
        """Returns whether they can go to a keeper together."""
        way = self._serving.straight_way(taken.common, zone)
        if way is None or (keeper := self._members.directory.get(way[0])) is None:
            return False
        if keeper.alias_key or self._has_copy(zone, len(legs)):  # only a phone has such a key
            return False
        seat, must_claim = way
        together = []
        for leg in legs:
            if self._expert.answer(context_of(leg[1], leg[2])) is None:
                together.append(leg)
            else:  # it takes this hub's own answer along
                self._serve_alone(taken, leg)
        if together:
            share = shares[seat] = shares.get(seat) or _Share(taken, seat)
            share.legs += together
            share.askers[zone] = taken.visit.link.public(zone)
            share.must_claim |= must_claim
        return True

    def _ping(self, share: _Share, patience_s: float) -> None:
        """One ping claims the keeper for all the legs. If it is slow, each looks for another."""
        common, claim = share.taken.common, None
        ids = [id_of(common.id, leg[0]) for leg in share.legs]
        if share.must_claim and common.attempt is not None:
            claim = Claim(ids[0], next(iter(share.askers)), common.attempt)
        slow_at = self._agenda.now + patience_s + 2 * self._agenda.lag_s
        share.pinging = self._agenda.at(slow_at, partial(self._pinged, share, None, None))
        pinged = partial(self._pinged, share)
        self._serving.call_on(share.seat, claim, ids[1:], share.taken.visit.deadline, pinged)

    def _pinged(self, share: _Share, link: Neighbour | None, reply: Reply | None) -> None:
        timer, share.pinging = share.pinging, None
        cancel(timer)
        if timer is not None and link is not None and is_granted(reply):
            self._forward(share, link)
        elif timer is not None:
            for leg in share.legs:
                self._serve_alone(share.taken, leg)

    def _forward(self, share: _Share, link: Neighbour) -> None:
        common, legs, share.link = share.taken.common, share.legs, link
        self._serving.forwards += len(legs)
        request = Route(
            id_of(common.id, legs[0][0]), 0, common, legs, share.askers, share.taken.packs
        )
        ended = partial(self._ended, share, request)
        call = self._calls.prepare(link, request, share.taken.visit.deadline, ended)
        if call is not None:
            call.heard = partial(self._heard, share)
            call.send()

    def _heard(self, share: _Share, replies: Replies) -> None:
        if replies.packed:
            replies.reached = [share.link.name]
            return share.taken.send(replies)
        bodies = dict(zip(replies.places, replies.bodies, strict=True))
        for leg in share.legs:
            if leg[0] in replies.unusual and leg[0] in bodies:
                self._go_on(share, leg, read(bodies.pop(leg[0])))
        share.taken.send_all(list(bodies), list(bodies.values()), [], [share.link.name])

    def _ended(self, share: _Share, request: Route, last: Reply | None) -> None:
        share.taken.gathering = True
        for leg in request.legs:
            self._go_on(share, leg, None)
        share.taken.flush()

    def _go_on(self, share: _Share, leg: PlacedLeg, reply: Reply | None) -> None:
        taken = share.taken
        passed, done = self._passed(taken, leg), partial(taken.reply, leg[0])
        self._serving.go_on(passed, taken.visit.deadline, done, share.link, share.seat, reply)
