"""One device's record as a keeper has it, and that record's offer for one context.

A keeper has a million records, and none is in a cycle. They are hidden from the garbage collector,
which would stall the node to visit them all.
"""

import ctypes
import gc
from hashlib import blake2s
from math import inf
from typing import Final
from zlib import crc32

from msgspec import msgpack
from mypy_extensions import i32, mypyc_attr

from hivewise.model.context import Context, context_of
from hivewise.model.estimate import Estimate
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage.packing import contexts_of, size_of, unpack
from hivewise.routing.interface import LONGEST_LEASE_S, Answer
from hivewise.routing.messages import Record
from hivewise.routing.saved import Answers, Packed, PackedItems, named, nameless

UNLOGGED: Final = -1
SPOT_BITS: Final = 22
_HASH_BITS: Final = 40
_LARGE: Final = 256
"""A record of more answers stays decoded, or reading one of them would copy them all."""
_is_tracked: Final = gc.is_tracked
_untrack: Final = ctypes.PYFUNCTYPE(None, ctypes.py_object)(
    ("PyObject_GC_UnTrack", ctypes.pythonapi)
)
_read: Final = msgpack.Decoder(Packed).decode
_read_items: Final = msgpack.Decoder(PackedItems).decode


def hide(one: object) -> None:
    if _is_tracked(one):
        _untrack(one)


def spot_of(node: str) -> int:
    return crc32(node.encode()) >> 32 - SPOT_BITS


def _bytes_of(packed: Packed) -> bytes:
    """It is copied, since the encoder leaves up to half as much room again behind its result."""
    return bytes(memoryview(encode(Packed(packed.items, nameless(packed.head), packed.coming))))


def is_cut(record: Record) -> bool:
    return bool(record.offers) and not record.homes


@mypyc_attr(acyclic=True)
class Held:
    """A deposit stays packed, but for the few fields that a keeper goes through."""

    def __init__(self, packed: Packed, until: float, row: bytes | None = None) -> None:
        """One from the disk comes with its `row`, which is empty if it has been changed since."""
        self.zone, self.node = packed.head.zone, packed.head.node
        self._kept: Packed | bytes = b""
        self.number = self.mark = 0
        """The mark is its `spot`, and then a hash of what a fellow would be told of it."""
        self.until = self.lapses_at = self.midnight_at = inf
        # These are together, so that compiled they share two words.
        self.size: i32 = 0
        self.failures: i32 = 0
        self.has_figures = self.is_cut = False
        self.has_no_way = False
        """Whether no link or home led to its device when that was last wanted."""
        self.is_as_read = row is not None
        """Whether it came from the disk, which so has all that is known of its days."""
        self.hold(packed, until, row)
        self.lease_s = LONGEST_LEASE_S
        """It was sent no longer than this before it lapses."""
        self.doubt_s = 0.0
        """The clock's doubt when that was added to its lease, until most keepers have voted."""
        self.cut_at = inf
        """When this keeper's own lease ends for it, if that comes before it lapses."""
        self.told_at = -inf
        """When the device last sent it here, if that was in this run."""
        self.logged = UNLOGGED
        """Its place in the keeper's log of changes if it has had one, and 0 once it is gone."""
        self.failed_at = -inf
        """When it missed an ask, unless it has answered since. It has missed `failures` of them."""
        self.renewed_at = -inf
        """When it was last asked ahead of need. One such ask renews all its answers here."""
        hide(self)

    def hold(self, packed: Packed, until: float, row: bytes | None = None) -> None:
        head = packed.head
        self.number, self.size = head.number, size_of(packed)
        self._kept = packed if head.homes or self.size > _LARGE else row or _bytes_of(packed)
        self.until, self.lapses_at = until, until - head.after_ms / 1000
        self.midnight_at = until - packed.coming[0][0] / 1000 if packed.coming else inf
        self.has_figures, self.is_cut = packed.items is not None, is_cut(head)
        said = b"%d %d %b" % (self.number, self.lacks_figures, self.node.encode())
        self.mark = spot_of(self.node) << _HASH_BITS | int.from_bytes(blake2s(said).digest()[:5])

    @property
    def spot(self) -> int:
        return self.mark >> _HASH_BITS

    @property
    def is_lost(self) -> bool:
        return self.has_no_way or self.failed_at > -inf

    @property
    def lacks_figures(self) -> bool:
        return self.is_cut or not self.has_figures

    def is_row(self, row: bytes, packed: Packed) -> bool:
        """Whether it is still as that row, which has that record."""
        return self._kept is row or self.packed == packed

    def may_bear(self, tags: list[bytes]) -> bool:
        """Whether its seal may have any of these. This unpacks nothing."""
        data = self._kept if isinstance(self._kept, bytes) else self._kept.head.seal
        return any(tag in data for tag in tags)

    @property
    def is_live(self) -> bool:
        return not isinstance(self._kept, bytes) and bool(self._kept.head.homes)

    @property
    def packed(self) -> Packed:
        kept = self._kept
        return named(_read(kept), self.zone, self.node) if isinstance(kept, bytes) else kept

    @property
    def head(self) -> Record:
        """It may lack its zone and node."""
        kept = self._kept
        return _read(kept).head if isinstance(kept, bytes) else kept.head

    @property
    def answers(self) -> Answers | None:
        kept = self._kept
        return _read_items(kept).items if isinstance(kept, bytes) else kept.items

    @property
    def record(self) -> Record:
        """Of a deposit, this makes an object for each answer."""
        return unpack(self.packed)

    @property
    def contexts(self) -> list[Context]:
        """Those that it has an answer or a live offer for."""
        packed = self.packed
        live = [context_of(o.segment, o.slot) for o in packed.head.offers] if self.is_live else []
        return [*[one for one in contexts_of(packed.items) if one is not None], *live]

    @property
    def due_at(self) -> float:
        """When it next lapses, is cut down or reaches a midnight."""
        return min(self.lapses_at, min(self.cut_at, self.midnight_at))


@mypyc_attr(acyclic=True)
class Word:
    """The digest of its zone that a live expert last gave. All of its record's offers share this,
    so one reply renews all the answers that came with the same digest, and ends the others.
    """

    def __init__(self) -> None:
        self.digest, self.asked_at = 0, -inf

    def hear(self, digest: int, asked_at: float) -> None:
        is_same = digest == self.digest
        self.digest, self.asked_at = digest, max(asked_at, self.asked_at) if is_same else asked_at


_NO_WORD: Final = Word()


@mypyc_attr(acyclic=True)
class Offer:
    """One device's confidence in one context. A deposit's is made only when that is judged."""

    def __init__(
        self, held: Held, confidence: int, day: int, outline: Estimate, deposit: Answer | None,
        word: Word = _NO_WORD,
    ) -> None:  # fmt: skip
        self.held, self.node, self.confidence, self.day = held, held.node, confidence, day
        self.outline = outline
        """What it is chosen by. For a deposit, that is its estimate."""
        self.deposited = deposit is not None
        self.answer, self.word = deposit, word
        self.digest, self.heard_at = 0, -inf
        """What came with a live answer, and when that ask began."""
        self._original: Offer | None = None

    @property
    def asked_at(self) -> float:
        """For a live offer: when the device was last asked whether `answer` stands."""
        if self.digest != self.word.digest:
            return -inf
        return self.word.asked_at if self.digest else self.heard_at

    def hear(self, answer: Answer | None, digest: int, asked_at: float) -> None:
        """A device that gives no digest speaks only for this answer."""
        self.answer, self.digest, self.heard_at = answer, digest, asked_at
        self.word.hear(digest, asked_at)

    def copy(self) -> "Offer":
        """For a question that shares its ask with no other."""
        copy = Offer(self.held, self.confidence, self.day, self.outline, None, self.word)
        copy._original = self
        return copy

    def in_place_of(self, offer: "Offer") -> "Offer":
        """This, if it is that offer's copy. The offer then learns its answer."""
        if self._original is not offer:
            return offer
        if self.heard_at > offer.heard_at:
            offer.answer, offer.digest, offer.heard_at = self.answer, self.digest, self.heard_at
        return self
