"""Keepers pull each other's changes. That repairs what a cut or a restart cost, and makes a table
whole. A pull names only what has changed since the last, and a keeper fetches only what it lacks.
"""

from bisect import bisect_left
from itertools import accumulate
from math import inf
from typing import Final

from hivewise.routing.greetings import in_ms
from hivewise.routing.hub.keepers import Keepers
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.messages import Changes, Fetch, Fetched, Pull
from hivewise.routing.hub.tables import Tables
from hivewise.routing.hub.ways import Ways
from hivewise.routing.interface import Host
from hivewise.routing.params import GRACE_S
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rule import Hearing

_PULL_S: Final = 4.0
"""No label waits for a whole keeper's pulls. They only spread changes that have no receipt."""
_UNSURE_PULL_S: Final = 1.0
_LAGGING_S: Final = 0.08
"""A keeper so far behind turns new callers away, and would drop most pages that it asked for."""
_PAGE: Final = 400
_PAGE_ITEMS: Final = 10_000
"""Its records may all be fetched in one message, and a link refuses one of over 8 MB."""
_BACKLOG_BYTES: Final = 100_000
_GUESS_AFTER_S: Final = 2.0
"""By then a fellow that knows the common clock would have told it."""


class Fellow:
    def __init__(self) -> None:
        self.run = self.cursor = 0
        self.pulled_at = -inf
        self.fetching: Changes | None = None
        self.guest_until = -inf
        """Until when to pull from it, though it shares no zone with this hub."""


class Merging:
    def __init__(
        self, host: Host, mesh: Mesh, keepers: Keepers, hearing: Hearing, tables: Tables, ways: Ways
    ) -> None:
        self._agenda, self._mesh, self._keepers = host.agenda, mesh, keepers
        self._hearing, self._tables, self._ways = hearing, tables, ways
        self._run = host.random.getrandbits(48) + 1
        self._fellows: dict[int, Fellow] = {}
        self._started_at = self._gained_at = self._fetch_at = host.agenda.now
        self._succession = hearing.lists.told()
        self._fetch_s = _UNSURE_PULL_S
        tables.on_gain = self._start_over

    def _start_over(self) -> None:
        """Earlier pulls passed over the zones that it did not yet keep."""
        self._fellows, self._gained_at = {}, self._agenda.now

    def _fellow(self, seat: int) -> Fellow:
        if seat not in self._fellows:
            self._fellows[seat] = Fellow()
        return self._fellows[seat]

    def tick(self) -> None:
        now, tables = self._agenda.now, self._tables
        if not tables.clock.known:
            self._find_clock()
        hopeful = bool(tables.unsure) and self._hearing.spell.lasts(now)
        gap_s = _UNSURE_PULL_S if hopeful or not tables.clock.known else _PULL_S
        if (succession := self._hearing.lists.told()) != self._succession:
            self._succession, gap_s = succession, 0.0  # other hubs' receipts may wait for that
        elif self._agenda.lag_s > _LAGGING_S:
            gap_s = 2 * _PULL_S
        guests = [seat for seat, fellow in self._fellows.items() if now < fellow.guest_until]
        for seat in {*tables.fellows, *guests}:
            fellow = self._fellow(seat)
            wait_s = gap_s if fellow.fetching is None else _PULL_S
            if now >= fellow.pulled_at + wait_s and self._mesh.is_present(seat):
                self._pull(seat, fellow)

    def _find_clock(self) -> None:
        """Wall clocks count only if no neighbour has kept running, be it a fellow or not."""
        steady = [link.seat for link in self._mesh.peers if link.steady and link.usable]
        for seat in [seat for seat in steady if seat >= FIRST_LISTED][:2]:
            self._ways.post(seat, Pull(0, 0, 0, [], self._clock(), self._succession, False, True))
        if self._agenda.now >= self._started_at + (GRACE_S / 2 if steady else _GUESS_AFTER_S):
            self._tables.clock.guess(len(self._tables.fellows))

    def _pull(self, seat: int, fellow: Fellow) -> None:
        now, tables = self._agenda.now, self._tables
        fellow.pulled_at, unsure = now, [table.zone for table in tables.unsure]
        stamp = int(now * 1000)
        pull = Pull(stamp, fellow.run, fellow.cursor, unsure, self._clock(), self._succession)
        pull.handing_over = tables.handing_over
        self._ways.post(seat, pull)

    def _clock(self) -> tuple[int, int, bool]:
        clock = self._tables.clock
        return int((self._agenda.now + clock.ahead_s) * 1000), clock.era, clock.known

    def _hear_clock(self, seat: int, clock: tuple[int, int, bool]) -> None:
        if clock[2] or seat in self._tables.fellows:
            self._tables.clock.hear(seat, clock[0] / 1000, clock[1], clock[2], self._agenda.now)

    def on_pull(self, seat: int, pull: Pull) -> None:
        now, tables = self._agenda.now, self._tables
        self._hear_clock(seat, pull.clock)
        self._hearing.lists.hear(pull.succession)
        if pull.only_clock:
            self._ways.post(seat, Changes(0, 0, 0, self._clock(), self._succession))
            return
        if pull.handing_over:
            self._fellow(seat).guest_until = now + 2 * _PULL_S
        page = tables.changes(pull.cursor if pull.run == self._run else 0, _PAGE)
        sizes = list(accumulate([len(h.record.items) + len(h.record.offers) for h in page]))
        page = page[: bisect_left(sizes, _PAGE_ITEMS) + 1]
        changes = Changes(pull.stamp, self._run, tables.cursor, self._clock(), self._succession)
        changes.heads = [(h.record.zone, h.record.node, h.record.number) for h in page]
        if len(page) == _PAGE or len(page) < len(sizes):
            changes.cursor, changes.more = page[-1].logged, True
        elif pull.unsure:
            asked = [table for zone in pull.unsure if (table := tables.kept(zone)) is not None]
            changes.list_number = self._mesh.directory.seating.number
            changes.sound = [table.zone for table in asked if tables.is_sound(table)]
            changes.whole = [table.zone for table in asked if table.standing.is_whole(now)]
            changes.watermark_ms = in_ms(now - self._hearing.spell.heard_at)
        self._ways.post(seat, changes)

    def on_changes(self, seat: int, changes: Changes) -> None:
        self._hear_clock(seat, changes.clock)
        self._hearing.lists.hear(changes.succession)
        if not changes.run or changes.stamp / 1000 < self._gained_at - 0.001:
            return
        wanted = []
        for zone, node, number in changes.heads:
            table = self._tables.kept(zone)
            held = None if table is None else table.held.get(node)
            if table is not None and (held is None or held.record.number < number):
                wanted.append((zone, node))
        if not wanted:
            self._merged(seat, changes)
        elif self._agenda.now >= self._fetch_at:  # or each fellow would send the same records
            self._fellow(seat).fetching, self._fetch_at = changes, self._agenda.now + self._fetch_s
            self._fetch_s = min(2 * self._fetch_s, 2 * _PULL_S)  # a slow fellow is still sending
            self._ways.post(seat, Fetch(changes.stamp, wanted))

    def on_fetch(self, seat: int, fetch: Fetch) -> None:
        now, records, link = self._agenda.now, [], self._ways.link_to(seat)
        if link is not None and link.backlog_bytes > _BACKLOG_BYTES:
            return  # the last are still on their way
        for zone, node in fetch.wanted:
            table = self._tables.all.get(zone)
            held = None if table is None else table.held.get(node)
            if held is not None and held.until > now:
                records.append((held.record, in_ms(held.until - now)))
        self._ways.post(seat, Fetched(fetch.stamp, self._run, records, self._tables.checked_by))

    def on_fetched(self, seat: int, fetched: Fetched) -> None:
        for record, left_ms in fetched.records:
            if (table := self._tables.kept(record.zone)) is not None:
                self._tables.take(table, record, left_ms / 1000, fetched.checked_by)
        changes = self._fellow(seat).fetching
        if changes is not None and (changes.stamp, changes.run) == (fetched.stamp, fetched.run):
            self._fetch_at, self._fetch_s = -inf, _UNSURE_PULL_S
            self._merged(seat, changes)

    def _merged(self, seat: int, changes: Changes) -> None:
        """It now has all that those changes named. Times count from when it asked for them."""
        fellow, asked_at = self._fellow(seat), changes.stamp / 1000
        fellow.run, fellow.cursor, fellow.fetching = changes.run, changes.cursor, None
        if changes.more:
            self._pull(seat, fellow)
        same_list = changes.list_number == self._mesh.directory.seating.number
        sound, whole = set(changes.sound if same_list else ()), set(changes.whole)
        for zone in sound | whole:
            if (table := self._tables.kept(zone)) is not None:
                watermark = asked_at - changes.watermark_ms / 1000 if zone in whole else -inf
                disk = 1 << seat if zone in sound and seat in self._keepers.listed(zone) else 0
                table.standing.merged(self._hearing, asked_at, watermark, disk, table.keepers)
