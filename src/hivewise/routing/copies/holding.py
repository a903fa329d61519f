"""The copies that a node has from one keeper. They are never on its disk."""

from copy import copy
from math import inf
from typing import Final, TypeAlias

from hivewise.model.context import context_of
from hivewise.routing.copies.messages import Copy, Ready, WantCopy
from hivewise.routing.interface import Answer, Host
from hivewise.routing.labels import label
from hivewise.routing.messages import Question, Reply
from hivewise.routing.now import Told, newest
from hivewise.routing.params import GRACE_S, LEASE_S, PRESENT_S
from hivewise.routing.records import is_of_its_day
from hivewise.routing.rpc.neighbour import Neighbour

WANT_S: Final = 1.0
"""Between a borrower's signs of life."""
_VOUCH_S: Final = 1.0
"""An older copy labels. A keeper's news must reach askers within the grace, and this adds to it."""
_REPORT_S: Final = 10.0

Key: TypeAlias = tuple[int, int | None]
"""A context and an exit."""


class _Zone:
    def __init__(self) -> None:
        self.replies: dict[Key, Ready] = {}
        self.watermark = -inf
        self.asked: dict[str, int] = {}
        self.timed: list[Told] = []


class Holding:
    def __init__(self, host: Host, lender: Neighbour) -> None:
        self._host, self._agenda, self.lender = host, host.agenda, lender
        self._run = host.random.getrandbits(30)
        self.zones: dict[int, _Zone] = {}
        self._heard_at, self._lease_s = host.agenda.now, 0.0
        self._report_at = host.agenda.now + PRESENT_S

    @property
    def lasts(self) -> bool:
        """A large first copy may take a while to come from a busy keeper."""
        until = min(self.lender.heard_at + PRESENT_S, self._heard_at + GRACE_S)
        return self.lender.open and self._agenda.now < until

    def want(self, demand: int) -> None:
        self.lender.send(WantCopy(int(self._agenda.now * 1000), [], demand, self._run))

    def take(self, lent: Copy) -> None:
        if lent.run != self._run:
            return
        self._heard_at, self._lease_s = self._agenda.now, min(lent.lease_ms / 1000, LEASE_S)
        self.zones = {one.zone: self.zones.get(one.zone) or _Zone() for one in lent.zones}
        for one in lent.zones:
            zone = self.zones[one.zone]
            zone.watermark, zone.asked = one.watermark / 1000, dict(one.asked)
            zone.timed = [Told(node, at_ms / 1000, roads) for node, at_ms, roads in one.timed]
            for ready in one.changes:
                zone.replies[context_of(ready.segment, ready.slot), ready.exit] = ready
        if self._host.observer is not None and self._agenda.now >= self._report_at:
            self._report_at = self._agenda.now + _REPORT_S
            self.report()

    def report(self) -> None:
        if (observer := self._host.observer) is not None:
            for number, zone in self.zones.items():
                observer.holds(number, len({context for context, _ in zone.replies}))

    def reply(self, question: Question, number: int, name: str) -> Reply | None:
        """None if the keeper must be asked. `name` is this node's in the zone of that `number`."""
        now, zone = self._agenda.now, self.zones.get(number)
        if zone is None or now > zone.watermark + PRESENT_S:
            return None
        ready = zone.replies.get((context_of(question.segment, question.slot), question.exit))
        if ready is None or ready.reply is None:
            return None
        reply = copy(ready.reply)
        if reply.answer is not None and not reply.deposited:
            asked_ms = zone.asked.get(reply.answer.node)
            if asked_ms is None or now >= asked_ms / 1000 + self._lease_s:
                return None
            reply.age_ms = max(int(now * 1000) - asked_ms, 1)
        reply.keeper = name
        if zone.timed:
            reply.now = newest(zone.timed, question, reply, now)
        if not is_of_its_day(self._host.calendar(), question.slot, question.day):
            label(reply)
        if now > zone.watermark + _VOUCH_S or question.witnesses:
            label(reply)
        if self._host.observer is not None and reply.answer is not None:
            pooled = [
                Answer(node, version, reply.answer.estimate) for node, version in ready.pooled
            ]
            self._host.observer.pooled(question.id ^ question.salt, number, pooled)
        return reply
