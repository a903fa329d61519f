"""A keeper's rows on its shelf, and the clock that dates them.

Its records are *unread* until the hubs' common clock is known, since that tells what has lapsed.
Deleting figures does not wait for that.
"""

from itertools import chain
from typing import Final

from msgspec import MsgspecError, msgpack
from msgspec.structs import replace

from hivewise.routing import saved
from hivewise.routing.clock import AGREED_S, OWN, Clock
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage.commits import Writing
from hivewise.routing.hub.storage.packing import pack, unpack
from hivewise.routing.hub.storage.table import Held, cut_down
from hivewise.routing.hub.storage.trimming import trimmed
from hivewise.routing.interface import Host

_DRIFT_S: Final = 1.0
"""The header is written anew once a clock has moved this far against it."""
_MARK_S: Final = 600.0
"""And this often, since no wall clock is believed that is earlier than the header."""
_UNSOUND: Final = saved.Kept(0, sound=False, owed=False, origin=(1, False))
_read_filed: Final = msgpack.Decoder(saved.Filed).decode


def _key(packed: saved.Packed) -> bytes:
    return saved.key_of(saved.RECORD, packed.head.zone, packed.head.node)


def read_row(data: bytes) -> tuple[saved.Filed | None, bool]:
    """With whether it has the form of 0.8.0. Each row has one form or the other, so a file that is
    partly converted opens like any other.
    """
    try:
        return _read_filed(data), False
    except MsgspecError:
        if (old := saved.read(data, saved.Shelved)) is None:
            return None, False
        return saved.filed(pack(old.record), old.until, old.lease_s, old.doubt_s), True


def _standing(data: bytes) -> saved.Kept:
    keepers = saved.read(data, int) or 0
    return saved.read(data, saved.Kept) or saved.Kept(keepers, keepers > 0)


def _with_record(row: saved.Filed, packed: saved.Packed) -> saved.Filed:
    return saved.filed(packed, row.until, row.lease_s, row.doubt_s)


def cut_row(row: saved.Filed) -> saved.Filed:
    return _with_record(row, pack(cut_down(unpack(saved.named(row, 0, "")))))


def _without_figures(old: saved.Filed, later: saved.Packed | None) -> saved.Filed | None:
    """What to leave of a row whose successor cannot be saved, if it has to change at all. It still
    outbids all that it replaced, so the disk has lost nothing that it confirmed.
    """
    if later is not None and not (later.items or later.head.offers):
        return _with_record(old, replace(later, head=replace(later.head, after_ms=0)))
    if not old.items or (later is not None and old.items == later.items):
        return None
    if later is None:
        return cut_row(old)
    record, new = unpack(saved.named(old, 0, "")), unpack(later)
    said = {(one.segment, one.slot): one.estimate for one in new.items}
    had = {(one.segment, one.slot) for one in cut_down(record).offers}
    offers = [one for one in cut_down(new).offers if (one.segment, one.slot) in had]
    left = trimmed(record, lambda one: said.get((one.segment, one.slot)) == one.estimate, offers)
    return None if len(left.items) == len(record.items) else _with_record(old, pack(left))


def row_without_figures(data: bytes, unsaved: bytes | None) -> bytes | None:
    old, later = read_row(data)[0], read_row(unsaved or b"")[0]
    bare = (
        None
        if old is None
        else _without_figures(old, None if later is None else saved.named(later, 0, ""))
    )
    return None if bare is None else encode(bare)


class Disk:
    def __init__(self, host: Host, shelved: dict[bytes, bytes]) -> None:
        self._host, self._agenda, city = host, host.agenda, host.city
        self.writing = Writing(host.shelf, host.agenda)
        self.writing.count = saved.read(shelved.get(saved.WRITES, b""), int) or 1
        header = saved.read(shelved.get(saved.HEADER, b""), saved.Header)
        is_void = header is None or host.settings.restored
        if header is None or is_void:
            header = saved.Header(city.register, 0, 0, 0.0)
        self.had_other_map = not city.shares_ids_with(header.lineage or [header.register])
        """Whether its records' ids may have meant other roads."""
        rows, records = [k for k in shelved if k[:1] == saved.STANDING], saved.by_zone(shelved)
        self.had_other_map |= is_void and bool(rows or records)
        if self.had_other_map:
            for key in chain(rows, *[one.keys for one in records.values()]):
                self.writing.put(key, None)
            header = replace(header, register=city.register, lineage=city.lineage)
            rows, records = [], {}
            self.writing.put(saved.HEADER, encode(header))
        self.header = header
        self.unread = records
        """By zone, in order. None is empty."""
        self.standings = {saved.zone_in(key): _standing(shelved[key]) for key in rows}
        for zone in () if header.read_at else self.unread:  # 0.7.0 noted only the sound ones
            self.standings.setdefault(zone, _UNSOUND)
        reading = max(host.wall() + header.ahead_s, header.read_at)
        self.clock = Clock(reading, header.era, header.doubt_s, host.agenda.now, header.vote_s)
        if header.era and host.wall() + header.ahead_s < header.read_at - AGREED_S:
            self.clock.reset.add(OWN)
        self._doubts = 0.0, 0.0
        self._dated_by: float | None = None
        """How far the dates of its rows are ahead of this node's clock."""

    @property
    def is_dated(self) -> bool:
        return self._dated_by is not None

    def date(self) -> None:
        """Once the clock is known."""
        self._dated_by = self.clock.ahead_s - self.header.shift_s
        self._doubts = self.header.doubt_s, self.clock.doubt_s

    def lease_of(self, row: saved.Filed, lease_s: float) -> tuple[float, float]:
        """With the doubt that has come since it was saved, and the value that this then had."""
        before_s, doubt_s = self._doubts
        more_s = max(doubt_s - before_s, 0.0)
        return lease_s + more_s, doubt_s if more_s > AGREED_S else row.doubt_s

    def left_s(self, row: saved.Filed) -> float:
        return row.until - (self._dated_by or 0.0) - self._agenda.now

    def put(self, packed: saved.Packed, held: Held, erases: bool) -> None:
        if self._dated_by is not None:
            row = saved.filed(packed, held.until + self._dated_by, held.lease_s, held.doubt_s)
            self.writing.put(_key(packed), encode(row), erases)
        elif (old := self.peek(_key(packed))) is not None and old.head.number < held.number:
            bare = _without_figures(old, packed)
            if bare is not None:
                self.rewrite(_key(packed), bare)

    def delete(self, zone: int, node: str) -> None:
        if self._unread_at(zone, key := saved.key_of(saved.RECORD, zone, node)) is None:
            self.writing.put(key, None)

    def _unread_at(self, zone: int, key: bytes) -> int | None:
        return self.unread[zone].find(key) if zone in self.unread else None

    def peek(self, key: bytes) -> saved.Filed | None:
        place = self._unread_at(zone := saved.zone_in(key), key)
        return None if place is None else read_row(self.unread[zone].rows[place])[0]

    def pop_unread(self, zone: int, key: bytes | None = None) -> tuple[bytes, bytes] | None:
        """That row of the zone's, or any."""
        its, place = self.unread.get(zone), -1 if key is None else self._unread_at(zone, key)
        if its is None or place is None:
            return None
        if len(its.keys) == 1:
            del self.unread[zone]
        return its.keys.pop(place), its.rows.pop(place)

    def rewrite(self, key: bytes, row: saved.Filed) -> None:
        """One that stays unread."""
        its = self.unread[saved.zone_in(key)]
        data = its.rows[its.find(key) or 0] = encode(row)
        self.writing.put(key, data, True)

    def spoil(self, key: bytes) -> None:
        """Deletes a record that it may have confirmed, and in the same write its table's claims."""
        self._spoil(saved.zone_in(key))
        self.writing.put(key, None)

    def spoil_all(self) -> None:
        for zone in self.standings:
            self._spoil(zone)
        while self.unread:
            for key in self.unread.popitem()[1].keys:
                self.writing.put(key, None)

    def _spoil(self, zone: int) -> None:
        if (kept := self.standings.get(zone)) is not None and (kept.sound or kept.sound_until):
            kept = self.standings[zone] = replace(kept, sound=False, sound_until=0)
            self.writing.put(saved.key_of(saved.STANDING, zone), encode(kept), True)

    def save_standings(self, standings: dict[int, saved.Kept], list_number: int) -> None:
        """Writes are in order, so a zone is sound on the disk only once its records are there."""
        if standings != self.standings:
            for zone in sorted({zone for zone, _ in standings.items() ^ self.standings.items()}):
                data = encode(standings[zone]) if zone in standings else None
                self.writing.put(saved.key_of(saved.STANDING, zone), data)
            self.standings = standings
        clock, old = self.clock, self.header
        reading, shift_s = self._agenda.now + clock.ahead_s, clock.ahead_s - (self._dated_by or 0.0)
        ahead_s = reading - self._host.wall()
        lineage = max(old.lineage, self._host.city.lineage, key=len)
        moved = max(abs(ahead_s - old.ahead_s), abs(shift_s - old.shift_s)) > _DRIFT_S
        differs = (old.list_number, old.era, old.lineage) != (list_number, clock.era, lineage)
        if moved or differs or clock.doubt_s != old.doubt_s or reading > old.read_at + _MARK_S:
            self.header = saved.Header(
                old.register,
                list_number,
                clock.era,
                ahead_s,
                shift_s,
                reading,
                lineage,
                clock.doubt_s,
                clock.vote_s,
            )
            self.writing.put(saved.HEADER, encode(self.header))

    def clear(self, annals: bytes | None) -> dict[bytes, bytes]:
        """All but the records that have been read, and these annals. Returns what counts still."""
        standings = [saved.key_of(saved.STANDING, zone) for zone in self.standings]
        rows = {saved.HEADER: encode(self.header), saved.WRITES: encode(self.writing.count)}
        left = {} if annals is None else rows | {saved.ANNALS: annals}
        for key in [
            *standings,
            saved.ANNALS,
            saved.WRITES,
            *chain(*[one.keys for one in self.unread.values()]),
        ]:
            self.writing.put(key, left.get(key))
        self.unread, self.standings, self.writing.count = {}, {}, 0
        return left
