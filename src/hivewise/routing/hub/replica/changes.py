"""What enters and leaves a keeper's tables, in memory and on the disk.

The sender fixes a record's number and its end, and no keeper changes either. A keeper's own lease
limits only how long it serves the figures.
"""

from collections.abc import Callable, Iterator
from functools import partial
from math import inf
from typing import Final

from hivewise.routing import saved
from hivewise.routing.hub.replica.recovery import Past
from hivewise.routing.hub.storage.change_log import Log
from hivewise.routing.hub.storage.disk import Disk, cut_row, read_row
from hivewise.routing.hub.storage.packing import is_well_formed, pack, size_of, unpack
from hivewise.routing.hub.storage.revoked import Seals, has_no_signer
from hivewise.routing.hub.storage.sliced_work import SLICE, Slices
from hivewise.routing.hub.storage.table import Held, Table, cut_down, is_cut
from hivewise.routing.interface import LONGEST_LEASE_S, Host
from hivewise.routing.messages import Record
from hivewise.routing.saved import Packed

SERVED_SHARE: Final = 0.95
"""Of its own lease, for which it serves a longer deposit. The rest is for the time on the way."""
_SPREAD_S: Final = 3.0
"""A revocation has reached every hub by then."""
_RUN: Final = 64
_SIFT_S: Final = 0.03
"""Between slices of sifting, which so takes about a quarter of the processor at most."""


class Filing:
    def __init__(
        self, host: Host, disk: Disk, past: Past, tables: dict[int, Table],
        table_for: Callable[[int], Table],
    ) -> None:  # fmt: skip
        self._agenda, self._disk, self._past = host.agenda, disk, past
        self._tables, self._table_for = tables, table_for
        self.log, self.slices, self.seals = Log(), Slices(host.agenda), Seals(host)
        self.seals.watch(tables, self.remove, self._withdraw)
        self._ahead: dict[int, float] = {0: -inf}
        """Checksums of other hubs' revocations, each with how long it waits to have the same."""
        self._waiting: list[tuple[int, Table, str]] = []
        self._unchecked: dict[Table, None] = {}
        """Those whose new aliases wait for a check against the revocations."""
        self._revocations = host.wire.revocations
        if past.annals.services is None:
            past.annals.services = sorted(self.seals.services)
        past.annals.authorities = past.annals.authorities or self._revocations.authorities()
        self._trusts_unsigned = not self._has_signer_fallen()
        self._ageing: set[Table] = set()
        self._is_sifting = False
        self._started_at = host.agenda.now
        self._swept = past.annals.checked_by, False

    def _has_signer_fallen(self) -> bool:
        """Any deposit that names no signer may then be one of its phones'."""
        annals = self._past.annals
        has_dropped = any(map(self._revocations.disowns, annals.authorities))
        return has_dropped or not self.seals.services.issubset(annals.services or ())

    def take(
        self, table: Table, record: Record | Packed, left_s: float, checked_by: int,
        lease_s: float | None = None, doubt_s: float = 0.0,
    ) -> Held | None:  # fmt: skip
        """Returns what it now holds of that device, which may be a later record. One that comes
        with no lease has just been sent.
        """
        disk, packed = self._disk, record if isinstance(record, Packed) else pack(record)
        node = packed.head.node
        if disk.unread and disk.is_dated:
            self._read(table.zone, node)
        old = table.held(node)
        if packed is record and not is_well_formed(packed):
            return old
        figures = None if old is None else old.answers
        held = self._file(table, packed, left_s, checked_by, lease_s, doubt_s)
        if held is None:
            return old
        if old is None and checked_by != self.seals.checked_by and table.record_count > 1:
            self._wait_for_revocations(checked_by, table, node)
        self._shelve(table, held, figures is not None and figures != held.answers)
        if table.has_redated:
            self.slices.start(self._redate(table))
        return held

    def _wait_for_revocations(self, checked_by: int, table: Table, node: str) -> None:
        """A wiped phone's new deposit must not be pooled with its old key's."""
        now = self._agenda.now
        if now < self._ahead.setdefault(checked_by, now + _SPREAD_S):
            table.keep_waiting(node)
            self._waiting.append((checked_by, table, node))

    def _end_waiting(self) -> None:
        waiting, self._waiting = self._waiting, []
        self._ahead[self.seals.checked_by] = -inf
        for checked_by, table, node in waiting:
            if self._agenda.now < self._ahead.get(checked_by, -inf):
                self._waiting.append((checked_by, table, node))
            else:
                self._unchecked[table] = None
        for table in [one for one in self._unchecked if not self.seals.is_checking(one.zone)]:
            del self._unchecked[table]
            table.end_waiting()
        for _, table, node in self._waiting:
            table.keep_waiting(node)
        if len(self._ahead) > 2 * _RUN:
            self._ahead = dict(list(self._ahead.items())[-_RUN:])

    def _redate(self, table: Table) -> Iterator[int]:
        while table.has_redated:
            held = table.pop_redated()
            if not held.is_as_read:
                self._shelve(table, held)
            yield 1 if held.is_as_read else held.size

    def _file(
        self, table: Table, packed: Packed, left_s: float, checked_by: int, lease_s: float | None,
        doubt_s: float, row: bytes | None = None,
    ) -> Held | None:  # fmt: skip
        """With the `row` that it was read from, it is not logged."""
        old, now, record = (
            table.held(packed.head.node),
            self._agenda.now,
            self.seals.shown(packed.head),
        )
        if record is not packed.head:
            packed, row = pack(record), row and b""
        has_figures = packed.items is not None
        if not self.wants(old, record.number, is_cut(record) or not has_figures):
            return None
        if self.seals.is_revoked(record, checked_by, has_figures):
            return None
        after_s, own_s = record.after_ms / 1000, self._past.deposit_s
        excess_s = max(left_s - LONGEST_LEASE_S - min(after_s, LONGEST_LEASE_S), 0.0)
        left_s -= excess_s
        lasts_s = left_s - after_s
        if lease_s is None:
            lease_s = self._lease_of(lasts_s)
            serve_s = lasts_s if lasts_s <= own_s else SERVED_SHARE * own_s
        else:
            if doubt_s:  # a record that seems to last too long shows that the clock is behind
                needless_s = self._disk.clock.needless_s(doubt_s)
                lease_s -= excess_s + (needless_s or 0.0)
                doubt_s *= needless_s is None
            serve_s = self._serve_s(lasts_s, lease_s)
        has_ended = serve_s <= 0 and not doubt_s
        if has_figures and (has_ended or (has_no_signer(record) and not self._trusts_unsigned)):
            packed, has_figures, row = pack(cut_down(unpack(packed))), False, row and b""
        if old is not None:
            self.log.remove(old)
        cut_at = now + serve_s if has_figures and serve_s < lasts_s else inf
        held = table.put(packed, now + left_s, cut_at, row)
        held.lease_s, held.doubt_s = lease_s, doubt_s
        if row is None or old is not None:
            self.log.add(held)
        if old is None and checked_by != self.seals.checksum and self.seals.is_checking(table.zone):
            table.keep_waiting(record.node)
            self._unchecked[table] = None
        if has_figures or held.is_cut:  # a withdrawal may be only a guess at a lost past
            self._past.note_deposit(left_s)
        return held

    def wants(self, held: Held | None, number: int, has_no_figures: bool) -> bool:
        """A later record, or the figures of one that it has only cut down."""
        if held is None or held.number != number:
            return held is None or held.number < number
        lacks = held.is_cut and not has_no_figures
        return lacks and self._serve_s(held.lapses_at - self._agenda.now, held.lease_s) > 0

    def _lease_of(self, lasts_s: float) -> float:
        """One that was closer to the truth would tell a thief when the record was sent."""
        return self._past.deposit_s if lasts_s <= self._past.deposit_s else LONGEST_LEASE_S

    def _serve_s(self, lasts_s: float, lease_s: float) -> float:
        own_s = self._past.deposit_s
        return min(lasts_s - max(lease_s - own_s, 0.0), own_s)

    def remove(self, table: Table, held: Held) -> None:
        self.log.remove(held)
        self._disk.delete(held.zone, held.node)
        table.remove(held)

    def _withdraw(self, table: Table, held: Held) -> None:
        self._file_again(table, held, self.seals.shown(held.packed.head), None)

    def _shelve(self, table: Table, held: Held, erases: bool = False) -> None:
        held.is_as_read = False
        self._disk.put(table.for_disk(held) if self._disk.is_dated else held.packed, held, erases)

    def dropping(self, table: Table, drops: Callable[[Held], bool]) -> Iterator[int]:
        for held in table.all_held():
            work = 1
            if held.logged and drops(held):
                work = held.size
                self.remove(table, held)
            yield work

    def cutting_down(self, table: Table, cuts: Callable[[Record], bool]) -> Iterator[int]:
        for held in table.all_held():
            work = held.size
            if held.has_figures and cuts(held.packed.head):
                self._cut(table, held)
            yield work

    def backdating(self, table: Table, older_s: float) -> Iterator[int]:
        """The deposits that came from disks may be so much older than it took them to be. It also
        takes back any needless doubt.
        """
        for held in table.all_held():
            work = held.size
            if held.has_figures and held.told_at == -inf and (older_s or held.doubt_s):
                self._file_again(table, held, held.packed, held.lease_s + older_s)
            yield work

    def _cut(self, table: Table, held: Held) -> None:
        self._file_again(table, held, cut_down(held.record), held.lease_s)

    def _file_again(
        self, table: Table, held: Held, record: Record | Packed, lease_s: float | None
    ) -> None:
        self.remove(table, held)
        left_s, doubt_s = held.until - self._agenda.now, 0.0 if lease_s is None else held.doubt_s
        self.take(table, record, left_s, self.seals.checked_by, lease_s, doubt_s)

    # The passing of time

    def age(self, table: Table) -> None:
        """Of one that is due. Meanwhile each question brings its own row up to date."""
        if table not in self._ageing:
            self._ageing.add(table)
            self.slices.start(self._age(table))
        if table.is_due(self._agenda.now):
            table.next_generation()

    def _age(self, table: Table) -> Iterator[int]:
        while table.is_due(now := self._agenda.now):
            held = table.next_due(now)
            work = 1 if held is None else held.size
            if held is not None:
                self._advance(table, held, now)
            yield work
        self._ageing.discard(table)
        yield from self._redate(table)

    def _advance(self, table: Table, held: Held, now: float) -> None:
        lapses_at = held.lapses_at
        if lapses_at <= now:
            old = held.record
            self.remove(table, held)
            if held.until > now:
                withdrawal = Record(table.zone, old.node, old.seal, old.number)
                self.take(table, withdrawal, held.until - now, self.seals.checked_by)
            table.note_lapse(old, lapses_at)
        elif held.cut_at <= now and held.doubt_s and not table.is_doubted(held.node):
            table.doubt(held, now + self._past.deposit_s)
        elif held.cut_at <= now:
            self._cut(table, held)
        else:
            table.pass_midnight(held)

    def review(self) -> None:
        now = self._agenda.now
        self.seals.follow()
        self._end_waiting()
        if self._trusts_unsigned and self._has_signer_fallen():
            self._trusts_unsigned = False
            self._past.note_leap(inf)
            for table in list(self._tables.values()):
                self.slices.start(self.cutting_down(table, has_no_signer))
        state = self.seals.checksum, now >= self._started_at + self._past.deposit_s
        if not self._disk.is_dated and state != self._swept:
            self._swept = state
            self.slices.start(self._sweep_unread(state[1]))
        if not self._is_sifting:
            self._sift([table for table in self._tables.values() if table.has_unsifted])

    def _sift(self, tables: list[Table]) -> None:
        """Crowded rows are made ready for questions while there is nothing else to do."""
        now, room = self._agenda.now, 0 if self.slices.is_busy or self._agenda.behind else SLICE
        while tables and room > 0:
            if tables[-1].has_unsifted:
                room -= tables[-1].sift(now)
            else:
                tables.pop()
        self._is_sifting = bool(tables)
        if tables:
            self._agenda.at(now + _SIFT_S, partial(self._sift, tables))

    # The disk

    def _sweep_unread(self, has_run_a_lease: bool) -> Iterator[int]:
        for rows in list(self._disk.unread.values()):
            for key in list(rows.keys):
                yield self._sweep_row(key, has_run_a_lease)

    def _sweep_row(self, key: bytes, has_run_a_lease: bool) -> int:
        disk = self._disk
        if disk.is_dated or (row := disk.peek(key)) is None:
            return 1
        packed = saved.packed_in(row, key)
        head, has_figures = packed.head, packed.items is not None
        if self.seals.is_revoked(head, self._past.annals.checked_by, has_figures):
            disk.pop_unread(head.zone, key)
            disk.delete(head.zone, head.node)
        elif has_figures and has_run_a_lease:
            disk.rewrite(key, cut_row(row))
        return size_of(packed)

    def loading(self) -> Iterator[int]:
        """Once the disk is dated. It begins with what has been taken meanwhile."""
        disk, has_rows = self._disk, bool(self._disk.unread)
        taken = [(table, held.node) for table in self._tables.values() for held in table.all_held()]
        for table, node in taken:
            work = self._read(table.zone, node)
            if (held := table.held(node)) is not None:
                self._shelve(table, held, True)
                work += held.size
            yield work
        for zone in list(disk.unread):
            while (row := disk.pop_unread(zone)) is not None:
                yield self._file_row(row[0], row[1])
        if has_rows:
            self.log.start_anew()

    def _read(self, zone: int, node: str) -> int:
        row = self._disk.pop_unread(zone, saved.key_of(saved.RECORD, zone, node))
        return 1 if row is None else self._file_row(row[0], row[1])

    def _file_row(self, key: bytes, data: bytes) -> int:
        row, is_old = read_row(data)
        if row is None:
            self._past.note_damage()
            self._past.save()
            self._disk.spoil(key)
            return 1
        packed, left_s = saved.packed_in(row, key), self._disk.left_s(row)
        record, table = packed.head, self._table_for(packed.head.zone)
        lease_s = row.lease_s or self._lease_of(left_s - record.after_ms / 1000)
        lease_s, doubt_s = self._disk.lease_of(row, lease_s)
        checked_by, held = self._past.annals.checked_by, None
        if left_s > 0:
            as_read = b"" if is_old else data
            held = self._file(table, packed, left_s, checked_by, lease_s, doubt_s, as_read)
        if held is not None:
            held.is_as_read = True
        if table.has_redated:
            self.slices.start(self._redate(table))
        if held is not None and (doubt_s or is_old or not held.is_row(data, packed)):
            self._disk.put(held.packed, held, not held.has_figures)
        elif table.held(record.node) is None:
            self._disk.delete(record.zone, record.node)
        return size_of(packed) if is_old else 1 + size_of(packed) // 3  # no answer is unpacked
