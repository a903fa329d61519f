"""What a node keeps on its disk: `Memory`, which it can do without, and the rows of its shelf."""
# ruff: noqa: RUF012  # msgspec copies an empty list that is a default

from bisect import bisect_left
from collections.abc import Iterable
from itertools import chain
from typing import Final, TypeVar

from msgspec import MsgspecError, msgpack
from msgspec.structs import replace

from hivewise.routing.greetings import Dialable, Member, Milliseconds
from hivewise.routing.interface import OWN_ROWS
from hivewise.routing.messages import Part, Record, Seat

T = TypeVar("T")

# A key on the shelf is one of these, then a zone, and for a record its node.
ANNALS: Final = b"a"
HEADER: Final = b"h"
OWN: Final = OWN_ROWS
RECORD: Final = b"r"
STANDING: Final = b"s"
WRITES: Final = b"w"


class Memory(Part, frozen=True):
    doubtful: bool
    """Whether it has lately been asking on a side that it can no longer name."""
    asking: bool = False
    initialised: bool = False
    homes: list[tuple[Seat, Dialable]] = []
    roster: bytes = b""
    members: list[Member] = []
    doubted_by: float | None = None
    """A time by the hubs' common clock that the doubt is no later than, if it can tell."""
    founding: bool = False
    """Whether `init` was called, and the hubs have yet to link up."""
    live: bool = False
    """Whether its hubs last took no deposits."""
    slow_radio: bool = False
    """Whether its last call after a rest had to wait for the radio."""
    loss: int = 0
    """The latest `View.loss` since which it has deposited everything."""
    settled: int = 0
    """As in `Succession`. It stays true in a backup, of which a box's shelf is not read."""
    signed_list: bytes = b""
    """On a phone, the `View.signed_list` that came with that."""
    mending: tuple[int, float] | None = None
    """A later `loss`, and a time by the hubs' clock. Only receipts from after that count."""


class Header(Part, frozen=True):
    """Of a keeper's tables."""

    register: str
    list_number: int
    era: int
    ahead_s: float
    """How far the hubs' common clock was ahead of this box's wall clock."""
    shift_s: float = 0.0
    """How far that clock has since moved against the one by which the records are dated."""
    read_at: float = 0.0
    """A reading of the common clock that has passed."""
    lineage: tuple[str, ...] = ()
    """Of the latest map that the box has had."""
    doubt_s: float = 0.0
    """Of the common clock's doubt, the part that the records allow for."""
    vote_s: float | None = None
    """As in `Clock`."""


class Kept(Part, frozen=True):
    """How a table stands. 0.7.0 wrote only `keepers`, and only of a sound one."""

    keepers: int
    """As in `Table`."""
    sound: bool = True
    sound_until: int = 0
    whole_list: int = 0
    owed: bool = True
    revision: int = 0
    origin: tuple[int, bool] = (1, True)


class Answers(Part, frozen=True):
    """A list of items. hub/storage/packing.py has the format."""

    segments: list[int]
    entries: bytes
    odd: dict[int, bytes] = {}
    """By an entry's place: what does not fit in it."""


class PackedItems(Part, frozen=True):
    """The start of a `Packed`, which is quicker to read alone."""

    items: Answers | None


class Packed(PackedItems, frozen=True):
    head: Record
    """The record without its `items` and `coming`."""
    coming: list[tuple[Milliseconds, Answers]]


class Filed(Part, frozen=True):
    """A record on a keeper's disk. It begins as a `Packed` does, so its bytes serve as one.

    Its head has no zone or node, since its key has those.
    """

    items: Answers | None
    head: Record
    coming: list[tuple[Milliseconds, Answers]]
    until: float
    """By the hubs' common clock."""
    lease_s: float | None = None
    doubt_s: float = 0.0
    """Both as in `Held`. 0.7.0 did not say."""


def nameless(head: Record) -> Record:
    return replace(head, zone=0, node="")


def named(one: Packed | Filed, zone: int, node: str) -> Packed:
    return Packed(one.items, replace(one.head, zone=zone, node=node), one.coming)


def packed_in(row: Filed, key: bytes) -> Packed:
    return named(row, int.from_bytes(key[1:6]), key[6:].decode(errors="replace"))


def filed(packed: Packed, until: float, lease_s: float | None, doubt_s: float = 0.0) -> Filed:
    """Whole numbers take fewer bytes."""
    lease_s = int(lease_s) if lease_s and lease_s % 1 == 0 else lease_s
    return Filed(packed.items, nameless(packed.head), packed.coming, until, lease_s, doubt_s or 0)


class Shelved(Part, frozen=True):
    """The same, as releases up to 0.8.0 wrote it."""

    record: Record
    until: float
    lease_s: float | None = None
    doubt_s: float = 0.0


class Sent(Part, frozen=True):
    """What a device remembers of its own record in one zone."""

    number: int
    lease_s: float
    digest: int = -1
    """Of the answers that have a receipt, or -1 if others may have been sent since."""
    at: float = 0.0
    """When those were sent, by the hubs' common clock."""
    dating: tuple[int, int] = (0, 0)
    """The day on which they were sent, and `digest_until` that day."""
    is_highest: bool = False
    """Whether a receipt has shown its number to be the highest, and each since was saved first."""
    probes_on: int = -1
    """In the row with no zone, while a probe is open: the digest of the map that it began on."""
    matters_until: float = 0.0
    """Of a withdrawal, by the hubs' clock: till then a keeper that missed it must be told."""
    skew_s: int | None = None
    """Of a deposit that names midnights: how far its wall clock was then ahead of the hubs'."""


class ZoneRows:
    """One zone's records, by their keys. A dict's memory would not be used again once freed."""

    def __init__(self) -> None:
        self.keys: list[bytes] = []
        self.rows: list[bytes] = []

    def find(self, key: bytes) -> int | None:
        place = bisect_left(self.keys, key)
        return place if self.keys[place : place + 1] == [key] else None


class Rows(dict[bytes, bytes]):
    """A shelf's rows, with a keeper's records set apart. A node does that off its loop."""

    def __init__(self, rows: Iterable[tuple[bytes, bytes]]) -> None:
        """They are sorted by key."""
        self.records: dict[int, ZoneRows] = {}
        prefix, its = None, ZoneRows()
        for key, row in rows:
            if key[:6] != prefix:
                if key[:1] != RECORD:
                    self[key] = row
                    continue
                prefix, its = key[:6], self.records.setdefault(zone_in(key), ZoneRows())
            its.keys.append(key)
            its.rows.append(row)


def by_zone(rows: dict[bytes, bytes]) -> dict[int, ZoneRows]:
    """The records among a shelf's rows."""
    return (rows if isinstance(rows, Rows) else Rows(sorted(rows.items()))).records


def keepers_rows(shelved: dict[bytes, bytes]) -> list[bytes]:
    kinds = HEADER, STANDING, ANNALS
    zones = by_zone(shelved).values()
    return [*[key for key in shelved if key[:1] in kinds], *chain(*[one.keys for one in zones])]


def key_of(kind: bytes, zone: int, node: str = "") -> bytes:
    return kind + zone.to_bytes(5) + node.encode()


def zone_in(key: bytes) -> int:
    return int.from_bytes(key[1:6])


def read(data: bytes, kind: type[T]) -> T | None:
    try:
        return msgpack.decode(data, type=kind)
    except MsgspecError:
        return None
