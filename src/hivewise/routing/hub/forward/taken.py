"""A request that a hub has taken, and the way back for its replies. A question has one leg."""

from collections.abc import Callable
from typing import Final

from hivewise.routing.asker.legs import question_of
from hivewise.routing.greetings import encode
from hivewise.routing.interface import Answer
from hivewise.routing.labels import label
from hivewise.routing.messages import (
    ROUTE_BYTES,
    PlacedLeg,
    Question,
    Replies,
    Reply,
    Route,
    pack,
    read,
)
from hivewise.routing.rpc.admission import Visit

_BESIDE_BODY: Final = 9
"""The most bytes that a leg's place and framing add to its reply."""
_PACKING: Final = 3
"""Replies are first packed in the hope that they shrink so many times."""


class Taken:
    """By itself, it is one of the hub's own questions, whose reply is given to `done`."""

    def __init__(
        self, common: Question, deadline: float, done: Callable[[Reply], None] | None
    ) -> None:
        self.common, self.deadline, self._done = common, deadline, done
        """What its legs share."""
        self.relays: list[int] = []
        self.known: list[Answer] = []
        """The hubs that have had it, and the answers that came with it."""

    def path(self, zone: int) -> list[str]:
        """Who had that zone's legs before this hub."""
        return []

    def question(self, leg: PlacedLeg) -> Question:
        return self.common

    def reply(self, place: int, reply: Reply) -> None:
        if self._done is not None:
            self._done(reply)

    def repeat(self, place: int, body: bytes) -> None:
        self.reply(place, read(body))

    def gather(self) -> None:
        """Replies may wait for each other, until `flush`."""

    def flush(self) -> None:
        pass


class TakenQuestion(Taken):
    def __init__(self, visit: Visit, question: Question, path: list[str] | None) -> None:
        """With no `path`, it comes straight from its asker."""
        super().__init__(question, visit.deadline, None)
        self._visit, self._path = visit, path
        self.is_doubtful = False
        """Whether its reply must be labelled, for a reason that no keeper knows of."""

    def path(self, zone: int) -> list[str]:
        return [self._visit.link.public(zone)] if self._path is None else self._path

    def reply(self, place: int, reply: Reply) -> None:
        if self.is_doubtful:
            label(reply)
        self._visit.reply(reply)

    def repeat(self, place: int, body: bytes) -> None:
        if self.is_doubtful:
            self.reply(place, read(body))
        else:
            self._visit.repeat(body)


class TakenRoute(Taken):
    def __init__(self, visit: Visit, route: Route) -> None:
        super().__init__(route.common, visit.deadline, None)
        self.visit, self.id, self._askers, self._packs = visit, route.id, route.askers, route.packs
        if route.askers is not None and visit.link.member is not None:
            self.relays = [visit.link.member.seat]
        self._gathering = True
        self._places: list[int] = []
        self._bodies: list[bytes] = []
        self._sent: list[tuple[list[int], bytes]] = []

    def path(self, zone: int) -> list[str]:
        sender = self.visit.link.public(zone)
        return [sender] if self._askers is None else [self._askers.get(zone, ""), sender]

    def question(self, leg: PlacedLeg) -> Question:
        return question_of(self.common, leg)

    def reply(self, place: int, reply: Reply) -> None:
        self.repeat(place, encode(reply))

    def repeat(self, place: int, body: bytes) -> None:
        self._places.append(place)
        self._bodies.append(body)
        if not self._gathering:
            self.flush()

    def gather(self) -> None:
        self._gathering = True

    def flush(self) -> None:
        """In as few messages as each fit a packet."""
        places, bodies = self._places, self._bodies
        self._places, self._bodies, self._gathering = [], [], False
        start, room = 0, _PACKING * ROUTE_BYTES if self._packs else ROUTE_BYTES
        while start < len(bodies):
            end, size = start + 1, len(bodies[start]) + _BESIDE_BODY
            while end < len(bodies) and (size := size + len(bodies[end]) + _BESIDE_BODY) <= room:
                end += 1
            replies = Replies(0, 0, 0, places[start:end], bodies[start:end])
            if self._packs and end - start > 1:
                replies.bodies, replies.packed = [], pack(replies.bodies)
                if len(replies.packed) + 3 * (end - start) > ROUTE_BYTES:
                    room = room * 3 // 4
                    continue
            self.visit.reply(replies)
            self._sent.append((replies.places, self.visit.sent))
            self.visit.sent, start = b"", end  # the visit is remembered for far longer

    def resend(self, legs: list[PlacedLeg]) -> None:
        wanted, link = {leg[0] for leg in legs}, self.visit.link
        again = [sent for places, sent in self._sent if not wanted.isdisjoint(places)]
        for sent in again:
            link.recast(sent)
        if not again:
            link.keep_alive()
