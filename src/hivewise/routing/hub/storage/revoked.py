"""Which records are of devices that are shut out (journal/what-keepers-match.md).

A record's seal has a tag for its device's key, one for its name's pseudonym, and who signed it.
Matching tags takes a step for each revoked mark and each zone. So a hub says with its records which
revocations it has checked them against, and so does a disk, and only the later ones are tried.

A record that arrives is tried against the latest revocations at once. The rest of the work is
*owed*, and is done a slice at a time.
"""

from array import array
from collections.abc import Callable
from itertools import accumulate
from typing import Final

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.structs import replace

from hivewise.model.aliases import ALIAS_MARK
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.storage.table import Held, Table
from hivewise.routing.interface import Host
from hivewise.routing.messages import Record
from hivewise.routing.records import seal_of

AT_ONCE: Final = 2048
SLICE: Final = 100_000
"""In steps, of which a slice takes about 5 ms."""
_HASH: Final = 16
_OFFER: Final = 40
"""The steps that it takes to try a seal of 0.7.0's against one key, and to remove one offer."""
_ZONE: Final = 500
_RECORD: Final = 50
_RECORDS: Final = SLICE // _RECORD
"""So many of a table's records are tried together."""
_FEW_TAGS: Final = 4
"""Searching for one tag is about so many times faster than going through all the marks' tags."""
_FEW_MARKS: Final = 16
"""So many are sought in records as they lie. Each wipe anywhere in the city brings one."""
_REST_S: Final = 0.005
_CACHED_BYTES: Final = 8 << 20
_BLOCK: Final = 16
_TAG: Final = 8
_TAGS: Final = 2 * _TAG
_SERVICES: Final = 1 << 48
_SUMS: Final = 1 << 61


def resealed(record: Record, mark: int, signer: bytes, pseudonym: bytes = b"") -> Record:
    """As keepers hold it. A device seals with a hash, which would be far slower to match."""
    tags = _encrypted(_blocks([mark, key_mark(pseudonym or _blocks([mark]))]), record.zone)
    return replace(record, seal=tags[:_TAG] + tags[_BLOCK : _BLOCK + _TAG] + signer)


def has_no_signer(record: Record) -> bool:
    """As 0.7.0 took it."""
    return len(record.seal) <= _TAG


def _blocks(marks: list[int]) -> bytes:
    return b"".join([(mark % (1 << 8 * _BLOCK)).to_bytes(_BLOCK, "big") for mark in marks])


def _encrypted(blocks: bytes | memoryview, zone: int) -> bytes:
    """A tag is half of a block, so it cannot be turned back into its mark."""
    cipher = Cipher(algorithms.AES(zone.to_bytes(_BLOCK, "big")), modes.ECB())
    return cipher.encryptor().update(blocks)


class Seals:
    def __init__(self, host: Host) -> None:
        self._revocations, self._agenda = host.wire.revocations, host.agenda
        self._own_mark = key_mark(host.settings.alias_key)
        self._tables: dict[int, Table] = {}
        self._remove: Callable[[Table, Held], None] = lambda table, held: None
        self._withdraw: Callable[[Table, Held], None] = self._remove
        self.marks: set[int] = set()
        self.services: set[int] = set()
        """Those of the marks that are of whole services."""
        self._in_order: list[int] = []
        self._blocks, self._sums = bytearray(), array("Q", [0])
        """The marks again, and the checksum of each number of them."""
        self._counts: dict[int, int] = {}
        self._signers: set[bytes] = set()
        """Of the records that it has let in."""
        self._cached: dict[tuple[int, int], bytes] = {}
        self._cached_bytes = 0
        self._owed: tuple[dict[int, int], dict[int, int]] = {}, {}
        """For a zone, the first mark that its records have yet to be tried against. Short jobs are
        apart and go first, so that a new revocation does not wait behind a refill."""
        self._untried: dict[tuple[int, int], list[Held]] = {}
        """What is left of a job that has been begun, by its zone and first mark."""
        self._is_resting = self._seeks_signers = False
        self._as_of = self._revocations.digest()
        self._times_forgotten = self._revocations.times_forgotten
        self._take_marks()

    def watch(
        self, tables: dict[int, Table], remove: Callable[[Table, Held], None],
        withdraw: Callable[[Table, Held], None],
    ) -> None:  # fmt: skip
        """`withdraw` files the record anew, as `shown` gives it."""
        self._tables, self._remove, self._withdraw = tables, remove, withdraw

    @property
    def checksum(self) -> int:
        return self._sums[-1]

    @property
    def checked_by(self) -> int:
        """The checksum of the revocations that all the tables have been checked against."""
        return self._sums[min([min(jobs.values()) for jobs in self._owed if jobs], default=-1)]

    @property
    def is_shut_out(self) -> bool:
        """A box that is revoked will hear of no more erases, so it must keep nothing."""
        return self._own_mark in self.marks and not self._revocations.spares_boxes(self._own_mark)

    def follow(self) -> None:
        """Each second."""
        if (digest := self._revocations.digest()) != self._as_of:
            self._as_of = digest
            self._take_marks()
        if gone := {signer for signer in self._signers if self._revocations.disowns(signer)}:
            self._signers, self._seeks_signers = self._signers - gone, True
            self._owe(self._filled(), len(self._in_order))
        if not self._is_resting:
            self._sweep()

    def shown(self, record: Record) -> Record:
        """A fallen signer's is only a withdrawal. Its key may be good, and its device's earlier
        records, under another signer, must not return."""
        if not self._has_fallen(record.seal[_TAGS:]):
            return record
        return Record(record.zone, record.node, record.seal[:_TAGS], record.number)

    def _has_fallen(self, signer: bytes) -> bool:
        if signer and signer not in self._signers:
            if self._revocations.disowns(signer):
                return True
            self._signers.add(signer)
        return False

    def is_revoked(self, record: Record, checked_by: int, has_figures: bool = False) -> bool:
        """Of one that arrives, or of a packed one's head. It may yet be removed from its table."""
        if self._has_fallen(record.seal[_TAGS:]):
            return True
        count, first = len(self._in_order), self._count(checked_by)
        latest = max(first, count - (AT_ONCE if len(record.seal) > _TAG else AT_ONCE // _HASH))
        if first < latest:
            if not (has_figures or record.items or record.offers):
                return False  # a withdrawal serves nothing, so it is not worth a long check
            self._owe([record.zone], first)
        return latest < count and self._binds(self._marks_of(record, latest), record)

    def is_checking(self, zone: int) -> bool:
        return zone in self._owed[0] or zone in self._owed[1]

    def _take_marks(self) -> None:
        if self._times_forgotten != self._revocations.times_forgotten:
            self._times_forgotten = self._revocations.times_forgotten
            marks = self._revocations.marks()
            still = self.marks.intersection(marks)
            done = still.intersection(self._in_order[: self._count(self.checked_by)])
            first = next((at for at, mark in enumerate(marks) if mark not in done), len(marks))
            self.marks, self._in_order, self._owed = set(), [], ({}, {})
            self._untried = {}
            self._blocks, self._sums, new = bytearray(), array("Q", [0]), marks
        else:
            first = len(self._in_order)
            new = self._revocations.marks(first)
        self.marks.update(new)
        self.services.update([mark for mark in new if mark < _SERVICES])
        self._in_order += new
        if new:
            self._owe(self._filled(), first)
        self._blocks += _blocks(new)
        self._sums.extend([each % _SUMS for each in accumulate(new, initial=self._sums.pop())])
        self._counts, self._cached, self._cached_bytes = {}, {}, 0

    def _count(self, checksum: int) -> int:
        """How many of this hub's marks that checksum is known to cover."""
        if checksum == self.checksum:
            return len(self._in_order)
        if checksum not in self._counts:
            recent = max(len(self._sums) - AT_ONCE, 0)  # most hubs are only a few behind
            self._counts[checksum] = self._find(checksum, recent) or self._find(checksum, 0)
        return self._counts[checksum]

    def _find(self, checksum: int, first: int) -> int:
        at = self._sums[first:].tobytes().rfind(array("Q", [checksum]).tobytes())
        return 0 if at % 8 else first + at // 8

    def _marks_of(self, record: Record, first: int) -> list[int]:
        is_hashed = len(record.seal) <= _TAG
        key = record.zone, ~first if is_hashed else first
        if (seals := self._cached.get(key)) is None:
            if self._cached_bytes > _CACHED_BYTES:
                self._cached, self._cached_bytes = {}, 0
            seals = self._cached[key] = self._seals(record.zone, first, is_hashed)
            self._cached_bytes += len(seals) + 200
        return [self._in_order[first + at] for at in _places(seals, set(_tags(record))).values()]

    def _seals(self, zone: int, first: int, hashed: bool) -> bytes:
        """A block for each mark from that one on, which starts with its seal."""
        if hashed:
            return b"".join([seal_of(m, zone).ljust(_BLOCK) for m in self._in_order[first:]])
        return _encrypted(memoryview(self._blocks)[first * _BLOCK :], zone)

    def _binds(self, marks: list[int], record: Record) -> bool:
        is_a_phones = record.node.startswith(ALIAS_MARK)
        return any(is_a_phones or not self._revocations.spares_boxes(mark) for mark in marks)

    # What is owed

    def _owe(self, zones: list[int], first: int) -> None:
        short, long = self._owed
        jobs = long if len(self._in_order) - first > AT_ONCE else short
        for zone in zones:
            self._untried.pop((zone, jobs.get(zone, first)), None)
            jobs[zone] = min(first, jobs.get(zone, first))

    def _filled(self) -> list[int]:
        return [zone for zone, table in self._tables.items() if table.record_count]

    def _sweep(self) -> None:
        steps = 0
        while steps < SLICE and (jobs := self._owed[0] or self._owed[1]):
            zone = next(iter(jobs))
            first, table = jobs.pop(zone), self._tables.get(zone)
            helds = self._untried.pop((zone, first), None) or (table.all_held() if table else [])
            steps += _ZONE + (0 if table is None else self._clear(table, first, helds))
        self._is_resting = any(self._owed)
        self._seeks_signers &= self._is_resting
        if self._is_resting:
            self._agenda.at(self._agenda.now + 2 * _REST_S * steps / SLICE, self._sweep)

    def _clear(self, table: Table, first: int, untried: list[Held]) -> int:
        """Tries the last of those, and owes the rest. Returns the steps that it took."""
        helds = [held for held in untried[-_RECORDS:] if held.logged]
        del untried[-_RECORDS:]
        steps, is_shut_out = len(helds), self.is_shut_out
        if len(self._in_order) - first > AT_ONCE and not is_shut_out:
            helds = [held for held in helds if held.has_figures or held.is_cut or held.is_live]
        elif len(self._in_order) - first <= _FEW_MARKS and not (is_shut_out or self._seeks_signers):
            seals = self._seals(table.zone, first, False) + self._seals(table.zone, first, True)
            few = [seals[at : at + _TAG] for at in range(0, len(seals), _BLOCK)]
            helds, steps = [held for held in helds if held.may_bear(few)], steps * len(few)
        steps += _RECORD * len(helds)
        heads = [held.packed.head for held in helds]
        tags = {head.seal: _tags(head) for head in heads}
        found: dict[bytes, int] = {}
        for hashed in {len(seal) <= _TAG for seal in tags}:
            seals = self._seals(table.zone, first, hashed)
            wanted = {tag for both in tags.values() for tag in both}
            steps += len(seals) // _BLOCK * (_HASH if hashed else 1)
            for tag, at in _places(seals, wanted).items():
                found[tag] = self._in_order[first + at]
        removing = 0
        for held, head in zip(helds, heads, strict=True):
            seal = head.seal
            marks = [found[tag] for tag in tags[seal] if tag in found]
            is_revoked = is_shut_out or self._binds(marks, head)
            if is_revoked or self._has_fallen(seal[_TAGS:]):
                if removing >= SLICE:
                    untried.append(held)
                    continue
                removing += _OFFER * (1 + len(held.contexts))
                (self._remove if is_revoked else self._withdraw)(table, held)
        if untried:
            self._owe([table.zone], first)
            self._untried[table.zone, first] = untried
        return steps + removing


def _places(seals: bytes, tags: set[bytes]) -> dict[bytes, int]:
    """The number of the block that starts with each of these tags, if any does."""
    if len(tags) > _FEW_TAGS:
        hits = set(array("Q", b"".join(tags))).intersection(array("Q", seals)[::2])
        tags = {array("Q", [hit]).tobytes() for hit in hits}
    places = {tag: seals.find(tag) for tag in tags}
    return {tag: at // _BLOCK for tag, at in places.items() if at % _BLOCK == 0}


def _tags(record: Record) -> list[bytes]:
    seal = record.seal[:_TAGS]
    return [seal[at : at + _TAG] for at in range(0, len(seal) - _TAG + 1, _TAG)]
