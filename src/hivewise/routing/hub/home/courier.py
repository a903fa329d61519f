"""Carries the reports of a home's experts to every keeper of their zones, until each has them.

Each keeper has one batch in flight. One that does not answer is sent only probes, and one that is
absent nothing, so a loss of keepers lessens the work.

In a city most keepers are two links away, but each is linked to those beside it on the ring. So a
batch calls at several in turn, and the last answers for all. If that fails, each is sent its own.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.routing.hub.home.registration import UNKNOWN, Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_STOPS, Deliver, Delivered, checksum
from hivewise.routing.params import EPOCH_S, FULL_MESH, LOST_MEMORY_S, OVERDUE_S
from hivewise.routing.pressure import RoundTrip
from hivewise.routing.ring import seats_in

_BATCH_BYTES: Final = 8000
_REPORT_LIMIT: Final = 1 << 16
"""Of one expert's offers in a batch, in bytes. A box may have more than a message can hold."""
_PACKET_BYTES: Final = 950
"""A batch grows for another keeper's sake only up to this, which leaves room for the stops."""
_REPORT_BYTES: Final = 100
"""Before its offers."""
_CHECKSUM_BYTES: Final = 16
_LINKS: Final = 4
"""To one far keeper and back. Each further stop adds one."""
_LATE_S: Final = 15.0
"""What is no news may wait this long behind what is. Keepers remember an offer far longer."""
_LEAST_AMONG_MANY: Final = 24


def window_of(round_trip: RoundTrip, mesh: Mesh) -> int:
    """An agent on a long list serves hundreds of keepers. With less than the least, it would fall
    behind with its usual work whenever hubs lag, and a few such agents make every hub label.
    """
    return max(round_trip.window, _LEAST_AMONG_MANY * (mesh.ring.seating.count > FULL_MESH))


class _Post:
    __slots__ = ("due_at", "unchanged", "zones")

    def __init__(self, due_at: float) -> None:
        self.due_at = due_at
        self.zones: set[int] = set()
        """With none, it is only the expert's homes or its loss."""
        self.unchanged = True
        """Whether the keeper should have it all, so that checksums will do."""

    def split(self, r: Registration) -> "_Post | None":
        """Keeps as many zones as one batch should carry. Returns a post of the others, if any."""
        size, rest = 0, _Post(self.due_at)
        for zone in () if self.unchanged else self.zones:
            if size > _REPORT_LIMIT:
                rest.zones.add(zone)
            size += len(r.shown[zone])
        self.zones -= rest.zones
        rest.unchanged = False
        return rest if rest.zones else None


class _Batch:
    __slots__ = ("unchanged", "whole")

    def __init__(self) -> None:
        self.whole: dict[Registration, set[int]] = {}
        self.unchanged: dict[Registration, set[int]] = {}

    def added_bytes(self, r: Registration, post: _Post) -> int:
        had = (self.unchanged if post.unchanged else self.whole).get(r)
        zones = post.zones if had is None else post.zones - had
        if post.unchanged:
            return _CHECKSUM_BYTES * len(zones)
        return _REPORT_BYTES * (had is None) + sum([16 + len(r.shown[zone]) for zone in zones])

    def add(self, r: Registration, post: _Post) -> None:
        (self.unchanged if post.unchanged else self.whole).setdefault(r, set()).update(post.zones)

    def zones(self) -> set[int]:
        return set[int]().union(*self.whole.values(), *self.unchanged.values())

    def message(self, number: int, owing: bool, now: float) -> Deliver:
        checksums: dict[int, list[tuple[int, int]]] = {}
        for r, zones in self.unchanged.items():
            for zone in zones:
                one = r.incarnation, checksum(r.shown[zone], r.version)
                checksums.setdefault(zone, []).append(one)
        reports = [r.report(sorted(zones), now) for r, zones in self.whole.items()]
        return Deliver(number, reports, owing, unchanged=list(checksums.items()))


class _Outbox:
    __slots__ = (
        "due", "due_at", "excused_until", "flight", "number", "retry_at", "sent_at", "silent_since",
        "tries", "turn_at",
    )  # fmt: skip

    def __init__(self) -> None:
        self.due: dict[Registration, _Post] = {}
        self.flight: dict[Registration, _Post] = {}
        self.number = self.tries = 0
        self.retry_at = self.sent_at = self.excused_until = -inf
        self.due_at = self.turn_at = self.silent_since = inf
        """Its earliest post's time, its place in the queue, and when it was first sent a batch
        that it has not taken since."""

    def note_earliest(self) -> None:
        posts = [*self.flight.values(), *self.due.values()]
        self.due_at = min([post.due_at for post in posts], default=inf)


class Courier:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths, round_trip: RoundTrip) -> None:
        self._agenda, self._mesh, self._paths = host.agenda, mesh, paths
        self._round_trip = round_trip
        self._outboxes: dict[int, _Outbox] = {}
        self._incarnations: dict[int, int] = {}
        """Of each keeper that has acknowledged anything."""
        self._under_way: dict[int, float] = {}
        """The keepers whose answers are awaited, and until when that takes up room."""
        self._number = host.random.getrandbits(40)
        self.on_restart: Callable[[int], None] = lambda keeper: None

    def post(
        self, r: Registration, keeper: int, zone: int | None, changed: bool, news: bool = False,
        unchanged: bool = False,
    ) -> None:  # fmt: skip
        """The phone waits to hear that a change has arrived. `news` may be a better offer."""
        outbox = self._outbox(keeper)
        due, due_at = outbox.due, self._agenda.now + (OVERDUE_S if news else _LATE_S)
        outbox.due_at, outbox.turn_at = min(outbox.due_at, due_at), min(outbox.turn_at, due_at)
        post = due.get(r)
        if post is None:
            post = due[r] = _Post(due_at)
        post.due_at, post.unchanged = min(post.due_at, due_at), post.unchanged and unchanged
        if zone is not None:
            post.zones.add(zone)
        if changed:
            r.waiting.add(keeper)

    def post_change(self, r: Registration, zone: int, news: bool) -> None:
        for keeper in self._mesh.ring.keepers(zone):
            self.post(r, keeper, zone, True, news)

    def refresh(self, r: Registration, zone: int) -> int:
        """Returns about how many bytes that takes. A new version's homes may be news to some."""
        unchanged, r.refreshed[zone] = r.refreshed.get(zone) == r.version, r.version
        for keeper in self._mesh.ring.keepers(zone):
            self.post(r, keeper, zone, False, unchanged=unchanged)
        return _CHECKSUM_BYTES if unchanged else _REPORT_BYTES // 2 + len(r.shown[zone])

    def post_whereabouts(self, r: Registration, far: bool = True) -> None:
        """Unless the `far` keepers must know, they learn it from their next refresh."""
        keepers = self._mesh.ring.keepers
        zones = [zone for zone, offers in r.shown.items() if offers not in (b"", UNKNOWN)]
        for keeper in dict.fromkeys([seat for zone in zones for seat in keepers(zone)]):
            if far or not self._mesh.is_far(keeper):
                self.post(r, keeper, None, True)

    def returned(self, hubs: int) -> None:
        """Each is sent what it has missed. Its answer tells whether it has lost the rest too."""
        now = self._agenda.now
        for keeper in seats_in(hubs) if self._incarnations or self._outboxes else ():
            if keeper in self._incarnations or keeper in self._outboxes:
                outbox = self._outbox(keeper)
                outbox.tries, outbox.retry_at, outbox.silent_since = 0, -inf, inf
                outbox.excused_until = now + 2 * EPOCH_S
                outbox.turn_at = min(outbox.turn_at, now + OVERDUE_S)

    def overdue(self) -> int:
        """The keepers that have been kept waiting."""
        now, hubs = self._agenda.now, 0
        for keeper, outbox in self._outboxes.items():
            if outbox.due_at < now and now > outbox.excused_until and self._mesh.is_present(keeper):
                hubs |= 1 << keeper
        return hubs

    def forget_the_lost(self) -> None:
        now = self._agenda.now
        for keeper, outbox in list(self._outboxes.items()):
            for held in (outbox.due, outbox.flight):
                for forgotten in [r for r in held if now >= r.lost_at + LOST_MEMORY_S]:
                    del held[forgotten]
            outbox.note_earliest()
            if not (outbox.due or outbox.flight or self._mesh.is_present(keeper)):
                del self._outboxes[keeper]

    def flush(self) -> None:
        """Keepers take turns, by when their posts are due. One that was just tried goes behind."""
        now, mesh, window = self._agenda.now, self._mesh, window_of(self._round_trip, self._mesh)
        if self._under_way:
            self._under_way = {keeper: at for keeper, at in self._under_way.items() if at > now}
        if len(self._under_way) >= window:
            return
        ready = [(seat, box) for seat, box in self._outboxes.items() if now >= box.retry_at]
        for keeper, outbox in sorted(ready, key=lambda one: one[1].turn_at):
            if len(self._under_way) >= window:
                break
            link = mesh.link_to(keeper)
            if outbox.flight and link is not None and not link.delivered:
                continue  # a probe would overtake a long batch, which would then be sent again
            if now >= outbox.retry_at and (mesh.is_present(keeper) or mesh.link_to(keeper)):
                self._send(keeper, outbox)

    def on_delivered(self, last: int, delivered: Delivered) -> list[Registration]:
        """Returns those of which some keeper has now heard."""
        heard: list[Registration] = []
        for keeper, incarnation in [*delivered.earlier, (last, delivered.incarnation)]:
            if self._incarnations.setdefault(keeper, incarnation) != incarnation:
                self._incarnations[keeper] = incarnation
                self.on_restart(keeper)
            outbox = self._outboxes.get(keeper)
            if outbox is None or delivered.number not in (0, outbox.number):
                continue
            if not delivered.number and outbox.tries < 2:
                continue  # a late answer to an earlier probe
            if delivered.number:
                if keeper == last:
                    links = _LINKS + len(delivered.earlier)
                    self._round_trip.measured((self._agenda.now - outbox.sent_at) * _LINKS / links)
                heard += self._land(keeper, outbox)
            outbox.tries, outbox.retry_at = 0, -inf
            self._under_way.pop(keeper, None)
            if not (outbox.due or outbox.flight):
                del self._outboxes[keeper]
        return heard

    def _land(self, keeper: int, outbox: _Outbox) -> list[Registration]:
        heard = [r for r in outbox.flight if r not in outbox.due]
        for r in heard:
            r.waiting.discard(keeper)
        outbox.flight, outbox.silent_since = {}, inf
        outbox.note_earliest()
        outbox.turn_at = outbox.due_at
        return heard

    def _outbox(self, keeper: int) -> _Outbox:
        outbox = self._outboxes.get(keeper)
        if outbox is None:
            outbox = self._outboxes[keeper] = _Outbox()
        return outbox

    def _send(self, keeper: int, outbox: _Outbox) -> None:
        if outbox.tries:  # only a probe, until it answers
            self._await([keeper])
            self._paths.send(keeper, Deliver(0, []), retrace=outbox.tries % 3 == 0)
            return
        now, alone = self._agenda.now, bool(outbox.flight) or not self._mesh.is_far(keeper)
        batch = _Batch()
        size = self._load(outbox, batch)
        stops = [keeper] if alone else self._stops(keeper, batch, size)
        self._number += 1
        self._await(stops)
        deliver = batch.message(self._number, self._is_owing(batch), now)
        for seat in stops:
            box = self._outboxes[seat]
            box.number, box.sent_at = self._number, now
            if len(stops) > 1:
                whole = [post.zones for post in box.flight.values() if not post.unchanged]
                deliver.stops.append((seat, sorted(set[int]().union(*whole))))
        self._paths.send(stops[0], deliver)

    def _is_owing(self, batch: _Batch) -> bool:
        """Only to these zones' keepers. Else one slow keeper would open a whole city's cut-offs."""
        owed, keepers = self._mesh.owed, self._mesh.ring.keepers
        return bool(owed) and any(owed >> seat & 1 for z in batch.zones() for seat in keepers(z))

    def _load(self, outbox: _Outbox, batch: _Batch) -> int:
        """Moves its most pressing posts into the batch. Returns the bytes that they add."""
        for r, unsent in outbox.flight.items():
            post = outbox.due.setdefault(r, unsent)
            post.zones, post.due_at = post.zones | unsent.zones, min(post.due_at, unsent.due_at)
            post.unchanged = False  # a keeper that has been silent may have forgotten
        outbox.flight, size = {}, 0
        for r, post in sorted(outbox.due.items(), key=lambda item: item[1].due_at):
            if size >= _BATCH_BYTES:
                break
            outbox.flight[r] = outbox.due.pop(r)
            post.unchanged &= r.lost_at == inf
            if (rest := post.split(r)) is not None:
                outbox.due[r] = rest
            size += batch.added_bytes(r, post)
            batch.add(r, post)
        return size

    def _stops(self, keeper: int, batch: _Batch, size: int) -> list[int]:
        """With those along the ring that can share its batch. Each is linked to the next."""
        mesh, stops = self._mesh, [keeper]
        for side in 1, -1:
            ahead = self._beside(keeper, side)
            while ahead and len(stops) < MAX_STOPS:
                box = self._outboxes.get(seat := ahead.pop(0))
                if box is None or box.flight or box.tries or not box.due or not mesh.is_far(seat):
                    continue
                added = sum([batch.added_bytes(r, post) for r, post in box.due.items()])
                if (not added or size + added <= _PACKET_BYTES) and not mesh.is_doubted(seat):
                    size += self._load(box, batch)
                    stops.insert(len(stops) if side > 0 else 0, seat)
                    ahead = self._beside(seat, side)
        return stops

    def _beside(self, keeper: int, side: int) -> list[int]:
        return [seat for step, seat in self._mesh.ring.seating.beside(keeper) if step * side > 0]

    def _await(self, stops: list[int]) -> None:
        now, round_trip = self._agenda.now, self._round_trip
        longer = (_LINKS + len(stops) - 1) / _LINKS
        if stops[0] != self._mesh.seat:
            self._under_way[stops[0]] = now + round_trip.counts_s * longer
        for seat in stops:
            box = self._outboxes[seat]
            box.tries += len(stops) == 1  # a shared batch that is lost tells against none of them
            box.turn_at, box.silent_since = now + OVERDUE_S, min(box.silent_since, now)
            # A whole city's probes would keep a full keeper full, and by then it labels anyway.
            slow_s = min((now - box.silent_since) / 3, _LATE_S) * self._mesh.is_far(seat)
            wait_s = round_trip.wait_s(box.tries)
            box.retry_at = now + max(wait_s, min(wait_s * longer, OVERDUE_S / 2), slow_s)
