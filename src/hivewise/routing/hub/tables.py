"""A keeper's tables: which zones it has, what enters and leaves them, and their copy on disk.

The disk is read only once the hubs' common clock is known, since that tells what has lapsed.
"""

from bisect import bisect_right
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.model.context import Context
from hivewise.routing import saved
from hivewise.routing.clock import Clock
from hivewise.routing.greetings import Range, encode
from hivewise.routing.hub.keepers import Keepers
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.past import ANNALS, Past
from hivewise.routing.hub.seals import Seals
from hivewise.routing.hub.table import Held, Table
from hivewise.routing.hub.writing import Writing
from hivewise.routing.interface import LONGEST_LEASE_S, Host
from hivewise.routing.messages import Record
from hivewise.routing.records import LIVE_S
from hivewise.routing.ring import EVERYTHING, NOTHING
from hivewise.routing.rule import Hearing, Spell, Standing

_HANDOVER_S: Final = 20.0
"""A hub that no longer keeps a zone holds its table this long, for the keepers to pull from."""
_STUCK_S: Final = 30.0
"""A table that is not whole so long into a spell needs disks that are not there."""
_CALM_S: Final = 5.0
"""While every table is whole, they are gone over only this often."""
_THIN_S: Final = 50.0
"""A record is sifted a row at a time, so the disk follows only this often."""
_DRIFT_S: Final = 1.0
"""The disk is dated anew once a clock has moved this far against it."""


class Tables:
    def __init__(
        self, host: Host, mesh: Mesh, keepers: Keepers, hearing: Hearing,
        shelved: dict[bytes, bytes],
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._mesh = host, host.agenda, mesh
        self._keepers, self._hearing = keepers, hearing
        self.lease_s = max(host.settings.deposit_s * (host.settings.kind == "fog"), LIVE_S)
        """The longest that any record can have."""
        self.all: dict[int, Table] = {}
        self.unsure: list[Table] = []
        """Those that it keeps, and that were not whole at the last review."""
        self.fellows: set[int] = set()
        self.range: Range = NOTHING
        self.handing_over = False
        self.on_gain: Callable[[], None] = lambda: None
        self.writing = Writing(host.shelf, host.agenda)
        self._past = Past(host, mesh, keepers, hearing, self.writing, shelved)
        self._announced = 0, False
        self._log: list[Held] = []
        self._places: list[int] = []
        self.seals = Seals(host)
        self.seals.watch(self.all, self._remove)
        self._compact_at = self.cursor = 0
        self._thin_at = self._go_over_at = -inf
        self._calm_in: Spell | None = None
        self._sound_on_disk: dict[int, int] = {}
        self._unread = {key: data for key, data in shelved.items() if key[:1] != saved.OWN}
        header = saved.read(shelved.get(saved.HEADER, b""), saved.Header)
        if header is None or header.register != host.city.register or host.settings.restored:
            header = saved.Header(host.city.register, 0, 0, 0.0)
            for key in self._unread:
                self.writing.put(key, None)
            self._unread = {}
        self._header, self._list_number = header, mesh.directory.seating.number
        self.clock = Clock(host.wall() + header.ahead_s, header.era, host.agenda.now)
        self._dated_by: float | None = None
        """The clock's `ahead_s` by which the disk is dated. None until that has been read."""

    # Which zones

    def place(self) -> None:
        """After a change in the list, the map, or who is present."""
        now, keepers, zones = self._agenda.now, self._keepers, self._keepers.own_zones()
        number, gained = self._mesh.directory.seating.number, False
        stayed = [zone for zone in zones if self.kept(zone) is not None]
        if number != self._list_number:
            same_hubs = len(self._mesh.directory.seating.lists_since(self._list_number)) == 1
            stayed = stayed if same_hubs else keepers.kept_since(stayed, self._list_number)
        for zone in self.all.keys() - stayed:
            table = self.all[zone]
            table.left_at, table.standing = min(table.left_at, now), Standing(now, False)
        self.fellows = {seat for zone in zones for seat in keepers.of(zone)} - {self._mesh.seat}
        for zone in zones:
            if self.kept(zone) is None or number != self._list_number:
                gained |= self.kept(zone) is None
                self._take_on(zone)
        self._list_number, self.range = number, NOTHING
        if run := keepers.own_run():
            everything = len(run) == len(self._host.city.zones)
            self.range = EVERYTHING if everything else (run[0], run[-1] + 1)
        if gained:
            self._announced = 0, False
            self.on_gain()
        self._calm_in = None
        self.review()

    def _take_on(self, zone: int) -> None:
        if zone not in self.all:
            self.all[zone] = Table(zone, Standing(self._agenda.now, False), 0)
        table = self.all[zone]
        table.left_at, table.keepers = inf, max(table.keepers, len(self._keepers.listed(zone)))

    def _announce(self) -> None:
        """For the lab. A hub with no quorum may have a list that was replaced long ago."""
        observer, seating = self._host.observer, self._mesh.directory.seating
        state = seating.number, self._hearing.lists.settled >= seating.number
        if observer and state != self._announced and self._hearing.spell.lasts(self._agenda.now):
            self._announced = state
            observer.keeps(None, list(seating.seat_of))
            for zone in self.all:
                if self._mesh.seat in (listed := self._keepers.listed(zone)):
                    observer.keeps(zone, [seating.names[seat] for seat in listed])

    def kept(self, zone: int) -> Table | None:
        table = self.all.get(zone)
        if table is None or table.left_at < inf:
            return None
        for held in table.lapsed(self._agenda.now):
            old = held.record
            self._remove(table, held)
            if old.after_ms:
                withdrawal = Record(zone, old.node, old.seal, old.number)
                self.take(table, withdrawal, held.until - self._agenda.now, self.checked_by)
        return table

    # Records

    def take(self, table: Table, record: Record, left_s: float, checked_by: int) -> Held | None:
        """Returns what it now holds of that device, which may be a later record."""
        held = table.held.get(record.node)
        if (held and held.record.number >= record.number) or self.seals.is_revoked(
            record, checked_by
        ):
            return held
        if record.items and not self._host.settings.deposit_s:  # the operator has ended deposits
            record = Record(record.zone, record.node, record.seal, record.number)
        longest_s = self.lease_s + min(record.after_ms / 1000, LONGEST_LEASE_S)
        held = table.put(record, self._agenda.now + min(left_s, longest_s))
        self.cursor = held.logged = self.cursor + 1
        self._log.append(held)
        self._places.append(self.cursor)
        self._shelve(held)
        if record.items:
            self._past.note_deposit()
        return held

    def _remove(self, table: Table, held: Held) -> None:
        table.remove(held)
        self.writing.put(saved.key_of(saved.RECORD, table.zone, held.record.node), None)

    def changes(self, cursor: int, most: int) -> list[Held]:
        """The records that it has taken since, in order."""
        found: list[Held] = []
        for index in range(bisect_right(self._places, cursor), len(self._log)):
            if len(found) == most:
                break
            if self._log[index].logged == self._places[index]:
                found.append(self._log[index])
        return found

    # Each second

    def review(self) -> None:
        now, spell = self._agenda.now, self._hearing.spell
        self._announce()
        if self._past.has_news_of_loss():
            self.clock.guess(0)  # the fellows whose clocks it has waited for are gone
        if self.clock.known and self._dated_by is None:
            self._load()
        self.seals.follow()
        if self._dated_by is not None:
            self._past.annals.checked_by = self.checked_by
        calm = spell is self._calm_in and spell.lasts(now)
        if not calm or now >= self._go_over_at:
            self._go_over()
            busy = self.unsure or self.handing_over or not self.saving
            self._calm_in, self._go_over_at = None if busy else spell, now + _CALM_S
        self._past.save()
        self.writing.flush()

    def _go_over(self) -> None:
        now, hearing, own = self._agenda.now, self._hearing, self._mesh.seat
        self.unsure, self.handing_over = [], False
        for zone, table in list(self.all.items()):
            standing = table.standing
            if self.kept(zone) is None:
                self._hand_over(table)
            elif standing.is_whole(now):
                table.keepers = len(self._keepers.listed(zone))
                self._past.note_whole()
            else:
                disk = 1 << own if self.is_sound(table) else 0
                standing.merged(hearing, now, -inf, disk, table.keepers)
                standing.review(hearing, self.lease_s, now)
                self.unsure.append(table)
        if now >= self._thin_at:
            self._thin_at = now + _THIN_S
            for held in [held for table in self.all.values() for held in table.resifted()]:
                if held.logged:
                    self._shelve(held)
        if len(self._log) >= self._compact_at:
            self._log = self.changes(0, len(self._log))
            self._places = [held.logged for held in self._log]
            self._compact_at = 2 * len(self._log) + 1
        if self._dated_by is not None:
            self._past.review(self.unsure)
            self._save_standing(self._dated_by)

    def warnings(self) -> list[str]:
        now, spell = self._agenda.now, self._hearing.spell
        stuck = [
            t.zone for t in self.unsure if now > max(spell.began_at, t.standing.kept_at) + _STUCK_S
        ]
        if not (stuck and spell.lasts(now) and self.lease_s > LIVE_S):
            return []
        return [
            f"answers in {len(stuck)} of this box's zones are labelled, since half of their "
            "keepers' disks are missing. Start those boxes. If the disks are lost, wait a lease or "
            f"run `hivewise ca lost CA {' '.join([str(zone) for zone in sorted(stuck)])}`"
        ]

    def lacks_own(self) -> bool:
        """Whether some zone that the list gives this hub is not whole."""
        return any(self._mesh.seat in self._keepers.listed(table.zone) for table in self.unsure)

    def is_sound(self, table: Table) -> bool:
        return table.standing.sound and self._mesh.seat in self._keepers.listed(table.zone)

    def _hand_over(self, table: Table) -> None:
        if self._agenda.now < table.left_at + _HANDOVER_S and table.held:
            self.handing_over = True
            return
        for held in list(table.held.values()):
            self._remove(table, held)
        del self.all[table.zone]

    @property
    def checked_by(self) -> int:
        """The revocations that the tables have been checked against."""
        return self.seals.checked_by

    def report_holdings(self) -> None:
        if (observer := self._host.observer) is not None:
            for zone, table in self.all.items():
                observer.holds(zone, len(table.rows))

    def leaders(self) -> dict[Context, str]:
        now, first = self._agenda.now, dict[Context, str]()
        for table in self.all.values():
            for context in table.rows:
                if ranking := table.ranking(context, now):
                    first[context] = ranking[0].node
        return first

    def clear(self) -> None:
        """It is a hub no longer."""
        for table in list(self.all.values()):
            table.left_at = -inf
            self._hand_over(table)
        sound = [saved.key_of(saved.SOUND, zone) for zone in self._sound_on_disk]
        for key in [*self._unread, *sound, ANNALS]:
            self.writing.put(key, None)
        self.writing.flush()

    # The disk

    @property
    def saving(self) -> bool:
        return self._dated_by is not None

    def _shelve(self, held: Held) -> None:
        if self._dated_by is not None:
            record, until = self.all[held.record.zone].for_disk(held), held.until + self._dated_by
            key = saved.key_of(saved.RECORD, record.zone, record.node)
            self.writing.put(key, encode(saved.Shelved(record, until)))

    def _load(self) -> None:
        """A zone is not sound if any of its records cannot be read."""
        reading, fresh = self._agenda.now + self.clock.ahead_s, self.changes(0, len(self._log))
        checked_by, sound = self._past.annals.checked_by, dict[int, int]()
        spoiled: set[int] = set()
        for key, data in self._unread.items():
            zone = saved.zone_in(key)
            if key[:1] == saved.SOUND:
                sound[zone] = saved.read(data, int) or 0
            elif key[:1] == saved.RECORD:
                table, one = self.kept(zone), saved.read(data, saved.Shelved)
                held = (
                    table and one and self.take(table, one.record, one.until - reading, checked_by)
                )
                spoiled.update([zone] * (one is None))
                if not held:
                    self.writing.put(key, None)
                elif one and one.record.items and not self._host.settings.deposit_s:
                    fresh.append(held)  # it has become a withdrawal
        self._past.annals.intact &= not spoiled
        zones = [zone for zone in sound if sound[zone] and self.kept(zone) and zone not in spoiled]
        for zone in self._keepers.kept_since(zones, self._header.list_number):
            table = self.all[zone]
            table.standing.sound, table.keepers = True, max(table.keepers, sound[zone])
        self._unread, self._sound_on_disk, self._dated_by = {}, sound, self.clock.ahead_s
        for one_held in fresh:
            if one_held.logged:
                self._shelve(one_held)

    def _save_standing(self, dated_by: float) -> None:
        """Writes are in order, so a zone is sound on the disk only once its records are there."""
        clock, old = self.clock, self._header
        if abs(clock.ahead_s - dated_by) > _DRIFT_S:
            self._dated_by = dated_by = clock.ahead_s
            for held in self.changes(0, len(self._log)):
                self._shelve(held)
        sound = {zone: table.keepers for zone, table in self.all.items() if self.is_sound(table)}
        if sound != self._sound_on_disk:
            for zone, _ in sound.items() ^ self._sound_on_disk.items():
                data = encode(sound[zone]) if zone in sound else None
                self.writing.put(saved.key_of(saved.SOUND, zone), data)
            self._sound_on_disk = sound
        ahead_s = self._agenda.now + dated_by - self._host.wall()
        moved = abs(ahead_s - old.ahead_s) > _DRIFT_S
        if moved or (old.list_number, old.era) != (self._list_number, clock.era):
            self._header = saved.Header(old.register, self._list_number, clock.era, ahead_s)
            self.writing.put(saved.HEADER, encode(self._header))
