"""Carries the reports of a home's experts to every keeper of their zones, until each has them.

Each keeper has one batch in flight. One that does not answer is sent only probes, and one that is
absent nothing, so a loss of keepers lessens the work.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.routing.hub.home.registration import Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.messages import Deliver, Delivered
from hivewise.routing.params import EPOCH_S, LOST_MEMORY_S, OVERDUE_S
from hivewise.routing.pressure import RoundTrip
from hivewise.routing.ring import seats_in

_BATCH_BYTES: Final = 8000
_LATE_S: Final = 15.0
"""What is no news may wait this long behind what is. Keepers remember an offer far longer."""


class _Post:
    __slots__ = ("due_at", "zones")

    def __init__(self, due_at: float) -> None:
        self.due_at = due_at
        self.zones: set[int] = set()
        """With none, it is only the expert's homes or its loss."""


class _Outbox:
    __slots__ = (
        "due", "excused_until", "flight", "number", "retry_at", "sent_at", "tried_at", "tries",
    )  # fmt: skip

    def __init__(self) -> None:
        self.due: dict[Registration, _Post] = {}
        self.flight: dict[Registration, _Post] = {}
        self.number = self.tries = 0
        self.retry_at = self.sent_at = self.tried_at = self.excused_until = -inf


class Courier:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths, round_trip: RoundTrip) -> None:
        self._agenda, self._mesh, self._paths = host.agenda, mesh, paths
        self._round_trip = round_trip
        self._outboxes: dict[int, _Outbox] = {}
        self._incarnations: dict[int, int] = {}
        """Of each keeper that has acknowledged anything."""
        self._number = host.random.getrandbits(40)
        self.on_restart: Callable[[int], None] = lambda keeper: None

    def post(
        self, r: Registration, keeper: int, zone: int | None, changed: bool, news: bool = False
    ) -> None:
        """The phone waits to hear that a change has arrived. `news` may be a better offer."""
        due, due_at = self._outbox(keeper).due, self._agenda.now + (OVERDUE_S if news else _LATE_S)
        post = due.get(r)
        if post is None:
            post = due[r] = _Post(due_at)
        post.due_at = min(post.due_at, due_at)
        if zone is not None:
            post.zones.add(zone)
        if changed:
            r.waiting.add(keeper)

    def post_zone(self, r: Registration, zone: int, changed: bool, news: bool = False) -> None:
        for keeper in self._mesh.ring.keepers(zone):
            self.post(r, keeper, zone, changed, news)

    def post_whereabouts(self, r: Registration) -> None:
        keepers = self._mesh.ring.keepers
        for keeper in dict.fromkeys([seat for zone in r.shown for seat in keepers(zone)]):
            self.post(r, keeper, None, True)

    def returned(self, hubs: int) -> None:
        """Each is sent what it has missed. Its answer tells whether it has lost the rest too."""
        for keeper in seats_in(hubs) if self._incarnations or self._outboxes else ():
            if keeper in self._incarnations or keeper in self._outboxes:
                outbox = self._outbox(keeper)
                outbox.tries, outbox.retry_at = 0, -inf
                outbox.excused_until = self._agenda.now + 2 * EPOCH_S

    def overdue(self) -> int:
        """The keepers that have been kept waiting."""
        now, hubs = self._agenda.now, 0
        for keeper, outbox in self._outboxes.items():
            if now > outbox.excused_until and self._mesh.is_present(keeper):
                posts = [*outbox.flight.values(), *outbox.due.values()]
                hubs |= any(post.due_at < now for post in posts) << keeper
        return hubs

    def forget_the_lost(self) -> None:
        now = self._agenda.now
        for keeper, outbox in list(self._outboxes.items()):
            for held in (outbox.due, outbox.flight):
                for forgotten in [r for r in held if now >= r.lost_at + LOST_MEMORY_S]:
                    del held[forgotten]
            if not (outbox.due or outbox.flight or self._mesh.is_present(keeper)):
                del self._outboxes[keeper]

    def flush(self) -> None:
        """Keepers take turns, the one that has waited longest first."""
        now, mesh, outboxes = self._agenda.now, self._mesh, self._outboxes
        recent = now - self._round_trip.counts_s
        room = self._round_trip.window - sum([box.tried_at > recent for box in outboxes.values()])
        for keeper, outbox in list(outboxes.items()):
            if room <= 0:
                break
            if now >= outbox.retry_at and (mesh.is_present(keeper) or mesh.link_to(keeper)):
                room -= keeper != mesh.seat
                self._send(keeper, outbox)
                outboxes[keeper] = outboxes.pop(keeper)

    def on_delivered(self, keeper: int, delivered: Delivered) -> list[Registration]:
        """Returns those of which it has now heard."""
        if self._incarnations.setdefault(keeper, delivered.incarnation) != delivered.incarnation:
            self._incarnations[keeper] = delivered.incarnation
            self.on_restart(keeper)
        outbox = self._outboxes.get(keeper)
        if outbox is None or delivered.number not in (0, outbox.number):
            return []
        if not delivered.number and outbox.tries < 2:
            return []  # a late answer to an earlier probe
        heard: list[Registration] = []
        if delivered.number:
            self._round_trip.measured(self._agenda.now - outbox.sent_at)
            heard = [r for r in outbox.flight if r not in outbox.due]
            for r in heard:
                r.waiting.discard(keeper)
            outbox.flight = {}
        outbox.tries, outbox.retry_at, outbox.tried_at = 0, -inf, -inf
        if not (outbox.due or outbox.flight):
            del self._outboxes[keeper]
        return heard

    def _outbox(self, keeper: int) -> _Outbox:
        outbox = self._outboxes.get(keeper)
        if outbox is None:
            outbox = self._outboxes[keeper] = _Outbox()
        return outbox

    def _send(self, keeper: int, outbox: _Outbox) -> None:
        now = self._agenda.now
        outbox.tries, outbox.tried_at = outbox.tries + 1, now
        outbox.retry_at = now + self._round_trip.wait_s(outbox.tries)
        if outbox.tries > 1:  # only a probe, until it answers
            self._paths.send(keeper, Deliver(0, []), retrace=outbox.tries % 3 == 0)
            return
        for r, unsent in outbox.flight.items():
            post = outbox.due.setdefault(r, unsent)
            post.zones, post.due_at = post.zones | unsent.zones, min(post.due_at, unsent.due_at)
        outbox.flight, reports, size = {}, [], 0
        for r, post in sorted(outbox.due.items(), key=lambda item: item[1].due_at):
            if size >= _BATCH_BYTES:
                break
            outbox.flight[r] = outbox.due.pop(r)
            reports.append(r.report(sorted(post.zones), now))
            size += 50 + sum([len(r.shown[zone]) for zone in post.zones])
        self._number = outbox.number = self._number + 1
        outbox.sent_at = now
        self._paths.send(keeper, Deliver(outbox.number, reports, bool(self._mesh.owed)))
