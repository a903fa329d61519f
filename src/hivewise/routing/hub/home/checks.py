"""An agent's copy of each zone's cut-offs, which serves all its phones, and how it gets them.

A check that goes unanswered changes nothing. It is repeated, and if it becomes overdue the keepers
are told that they are owed something.
"""

from collections import deque
from collections.abc import Callable
from math import inf
from zlib import crc32

from hivewise.routing import messages as m
from hivewise.routing.hub.home.courier import window_of
from hivewise.routing.hub.home.registration import Registration, ZoneCutOffs
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.packing import MAX_AGE_S
from hivewise.routing.params import GRACE_S, OVERDUE_S, REST_S
from hivewise.routing.pressure import RoundTrip


class _Row:
    __slots__ = ("as_of", "due_at", "had", "keeper", "tries", "waiting", "wanted", "zone")

    def __init__(self, zone: int, had: ZoneCutOffs) -> None:
        self.zone, self.had, self.tries, self.wanted = zone, had, 0, True
        self.due_at = inf
        self.waiting: list[Registration] = []
        self.keeper = self.as_of = -1
        """Whom to ask next, as of which change in the mesh. A row may be passed over many times."""


class Checks:
    def __init__(
        self, host: Host, mesh: Mesh, paths: Paths, round_trip: RoundTrip,
        answered: Callable[[Registration, int, ZoneCutOffs], None],
    ) -> None:  # fmt: skip
        self._agenda, self._mesh, self._paths = host.agenda, mesh, paths
        self._round_trip, self._answered = round_trip, answered
        self._held: dict[int, ZoneCutOffs] = {}
        self._rows: dict[int, _Row] = {}
        self._queue: deque[_Row] = deque()
        self._flight: dict[int, tuple[float, int, list[_Row]]] = {}
        """When each was sent, and to whom."""
        self._late: dict[int, tuple[float, int, list[_Row]]] = {}
        """Those that have been repeated. Their answers will still do."""
        self._number = host.random.getrandbits(40)
        self._luck = host.random.getrandbits(16)
        self._looked_in = -1, 0, -inf

    def held(self, zone: int, within_s: float) -> ZoneCutOffs | None:
        """Not those of a keeper that is gone, since their experts may be on its side of a cut."""
        cut_offs = self._held.get(zone)
        if cut_offs is None or self._agenda.now > cut_offs.as_of + within_s:
            return None
        return cut_offs if self._mesh.is_present(cut_offs.keeper) else None

    def orphaned(self) -> list[int]:
        """The zones whose cut-offs came from a keeper that would no longer say if they fell."""
        mesh = self._mesh
        state = mesh.changes, mesh.present, max(mesh.restarted_at.values(), default=-inf)
        if state == self._looked_in:
            return []
        self._looked_in = state
        return [
            zone
            for zone, held in self._held.items()
            if not mesh.is_present(held.keeper)
            or held.keeper not in mesh.ring.keepers(zone)
            or held.as_of < mesh.restarted_at.get(held.keeper, -inf)
        ]

    def renew(self, zone: int) -> _Row:
        row = self._rows.get(zone)
        if row is None:
            row = self._rows[zone] = _Row(zone, self._held.get(zone) or ZoneCutOffs())
            self._queue.append(row)
        return row

    def add(self, r: Registration, zone: int, news: bool = False) -> None:
        """`news` is for offers that no keeper has yet. Others are checked well before they must."""
        row = self.renew(zone)
        row.due_at = min(row.due_at, self._agenda.now + (OVERDUE_S if news else GRACE_S))
        if zone not in r.unchecked:
            r.unchecked.add(zone)
            row.waiting.append(r)

    def forget(self, zone: int) -> None:
        self._held.pop(zone, None)

    def forget_all(self) -> None:
        """Answers that are on their way are no better."""
        self._held, self._flight, self._late = {}, {}, {}
        self._queue = deque(self._rows.values())

    def forget_expired(self) -> None:
        since = self._agenda.now - REST_S
        self._held = {zone: held for zone, held in self._held.items() if held.as_of > since}

    def overdue(self) -> int:
        now, hubs = self._agenda.now, 0
        for row in self._rows.values():
            if row.due_at < now:
                row.waiting = [r for r in row.waiting if r.lost_at == inf]
                for keeper in self._mesh.ring.keepers(row.zone) if row.waiting else ():
                    hubs |= 1 << keeper
        return hubs

    def flush(self) -> None:
        now, queue = self._agenda.now, self._queue
        if not (queue or self._flight or self._late):
            return
        for number, (sent_at, _, asked) in list(self._flight.items()):
            if now > sent_at + self._round_trip.wait_s(asked[0].tries // 2):
                self._late[number] = self._flight.pop(number)
                queue.extendleft(asked)
        if self._late:
            self._late = {n: late for n, late in self._late.items() if late[0] > now - OVERDUE_S}
        groups: dict[int, list[_Row]] = {}
        recent, later = now - self._round_trip.counts_s, list[_Row]()
        under_way = sum([at > recent for at, _, _ in self._flight.values()])
        room = window_of(self._round_trip, self._mesh) - under_way
        while queue and room > 0 and len(later) < 8 * m.MAX_CHECKED:
            row = queue.popleft()
            if not row.wanted:
                continue
            if row.as_of != self._mesh.changes:
                row.keeper, row.as_of = self._keeper_for(row), self._mesh.changes
            keeper = row.keeper
            if keeper < 0:
                self._end(row, ZoneCutOffs(), self._mesh.seat, now)
                continue
            if keeper not in groups and len(groups) >= room:
                later.append(row)  # the search goes on for rows that can share a packet
                continue
            row.tries, row.as_of = row.tries + 1, -1
            groups.setdefault(keeper, []).append(row)
            if len(groups[keeper]) == m.MAX_CHECKED:
                room -= 1
                self._send(keeper, groups.pop(keeper))
        queue.extendleft(reversed(later))
        for keeper, asked in groups.items():
            self._send(keeper, asked)

    def _keeper_for(self, row: _Row) -> int:
        """-1 if there is nobody to ask."""
        mesh = self._mesh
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
        self._flight[self._number] = self._agenda.now, keeper, asked
        zones = [(row.zone, row.had.version) for row in asked]
        self._paths.send(keeper, m.Check(self._number, zones), retrace=asked[0].tries > 2)

    def on_cut_offs(self, message: m.CutOffs) -> None:
        check = self._flight.pop(message.number, None) or self._late.pop(message.number, None)
        if check is not None:
            sent_at, keeper, asked = check
            self._round_trip.measured(self._agenda.now - sent_at)
            changed = {one[0]: one for one in message.cut_offs}
            for row in asked:
                if row.wanted and row.tries == 1 and row.zone in message.young:
                    self._queue.appendleft(row)
                elif row.wanted:
                    new = changed.get(row.zone)
                    cut_offs = row.had if new is None else row.had.amended(new[1], new[2], new[3])
                    self._end(row, cut_offs, keeper, sent_at - MAX_AGE_S)

    def _end(self, row: _Row, cut_offs: ZoneCutOffs, keeper: int, as_of: float) -> None:
        cut_offs.keeper, cut_offs.as_of, cut_offs.has_let_in = keeper, as_of, False
        self._held[row.zone], row.wanted = cut_offs, False
        del self._rows[row.zone]
        for r in row.waiting:
            if r.lost_at == inf:
                self._answered(r, row.zone, cut_offs)
