"""An agent's questions to keepers: which of its phones' offers are too low to matter?

A check that goes unanswered changes nothing. It is repeated, and if it becomes overdue the keepers
are told that they are owed something.
"""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Final
from zlib import crc32

from hivewise.routing import messages as m
from hivewise.routing.hub.home.registration import Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.params import GRACE_S, OVERDUE_S
from hivewise.routing.pressure import RoundTrip

_ROWS: Final = 64


class _Row:
    __slots__ = ("as_of", "due_at", "keeper", "r", "tries", "zone")

    def __init__(self, r: Registration, zone: int, due_at: float) -> None:
        self.r, self.zone, self.due_at, self.tries = r, zone, due_at, 0
        self.keeper = self.as_of = -1
        """Whom to ask next, as of which change in the mesh. A row may be passed over many times."""

    @property
    def wanted(self) -> bool:
        return self.zone in self.r.unchecked and self.r.lost_at == inf


class Checks:
    def __init__(
        self, host: Host, mesh: Mesh, paths: Paths, round_trip: RoundTrip,
        answered: Callable[[Registration, int, m.Offers], None],
    ) -> None:  # fmt: skip
        self._agenda, self._mesh, self._paths = host.agenda, mesh, paths
        self._round_trip, self._answered = round_trip, answered
        self._queue: deque[_Row] = deque()
        self._flight: dict[int, tuple[float, list[_Row]]] = {}
        self._late: dict[int, tuple[float, list[_Row]]] = {}
        """Those that have been repeated. Their answers will still do."""
        self._number = host.random.getrandbits(40)
        self._luck = host.random.getrandbits(16)

    def add(self, r: Registration, zone: int, news: bool = False) -> None:
        """`news` is for offers that no keeper has yet. Others are checked well before they must."""
        if zone not in r.unchecked:
            r.unchecked.add(zone)
            self._queue.append(_Row(r, zone, self._agenda.now + (OVERDUE_S if news else GRACE_S)))

    def overdue(self) -> int:
        now, hubs = self._agenda.now, 0
        rows = [*self._queue, *[row for _, asked in self._flight.values() for row in asked]]
        for zone in {row.zone for row in rows if row.due_at < now and row.wanted}:
            for keeper in self._mesh.ring.keepers(zone):
                hubs |= 1 << keeper
        return hubs

    def flush(self) -> None:
        now, queue = self._agenda.now, self._queue
        for number, (sent_at, asked) in list(self._flight.items()):
            if now > sent_at + self._round_trip.wait_s(asked[0].tries // 2):
                self._late[number] = self._flight.pop(number)
                queue.extendleft(asked)
        if self._late:
            self._late = {n: late for n, late in self._late.items() if late[0] > now - OVERDUE_S}
        groups: dict[int, list[_Row]] = {}
        recent, later = now - self._round_trip.counts_s, list[_Row]()
        room = self._round_trip.window - sum([at > recent for at, _ in self._flight.values()])
        while queue and room > 0 and len(later) < 4 * _ROWS:
            row = queue.popleft()
            if not row.wanted:
                continue
            if row.as_of != self._mesh.changes:
                row.keeper, row.as_of = self._keeper_for(row), self._mesh.changes
            keeper = row.keeper
            if keeper < 0:
                self._answered(row.r, row.zone, b"")
                continue
            if keeper not in groups and len(groups) >= room:
                later.append(row)  # the search goes on for rows that can share a packet
                continue
            row.tries, row.as_of = row.tries + 1, -1
            groups.setdefault(keeper, []).append(row)
            if len(groups[keeper]) == _ROWS:
                room -= 1
                self._send(keeper, groups.pop(keeper))
        queue.extendleft(reversed(later))
        for keeper, asked in groups.items():
            self._send(keeper, asked)

    def _keeper_for(self, row: _Row) -> int:
        """-1 if there is nobody to ask, or nothing."""
        mesh = self._mesh
        if not row.r.offers.get(row.zone):
            return -1
        present = [seat for seat in mesh.ring.keepers(row.zone) if mesh.is_present(seat)]
        keepers = [seat for seat in present if not mesh.is_doubted(seat)] or present
        if not any(mesh.is_far(seat) for seat in keepers):
            return keepers[(self._luck + row.tries) % len(keepers)] if keepers else -1
        # Neighbours first, and the others in one order for all zones, so that zones share packets.
        keepers.sort(
            key=lambda seat: (mesh.is_far(seat), crc32(seat.to_bytes(2), self._luck) % 251)
        )
        return keepers[row.tries % len(keepers)]

    def _send(self, keeper: int, asked: list[_Row]) -> None:
        self._number += 1
        self._flight[self._number] = self._agenda.now, asked
        offers = [(row.zone, row.r.incarnation, row.r.offers[row.zone]) for row in asked]
        self._paths.send(keeper, m.Check(self._number, offers), retrace=asked[0].tries > 2)

    def on_cut_offs(self, message: m.CutOffs) -> None:
        check = self._flight.pop(message.number, None) or self._late.pop(message.number, None)
        if check is not None:
            sent_at, asked = check
            self._round_trip.measured(self._agenda.now - sent_at)
            found = {(zone, whose): packed for zone, whose, packed in message.cut_offs}
            for row in asked:
                if row.wanted:
                    self._answered(row.r, row.zone, found.get((row.zone, row.r.incarnation), b""))
