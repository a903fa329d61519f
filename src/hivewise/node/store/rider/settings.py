"""What the rider has asked for, as it is kept on disk."""

from hashlib import blake2b
from secrets import token_bytes
from typing import Final

import msgspec
from msgspec.structs import replace

from hivewise.api.device import Erasure
from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import Segment

_LEAP: Final = 1024
"""More erasures than a restore is likely to undo."""


class Key(msgspec.Struct, frozen=True):
    """One link of the chain that `sealed_erasures` describes."""

    value: bytes
    step: int = 0
    seals_at: int = 0
    """No erasure is sealed before this step."""

    @staticmethod
    def new() -> "Key":
        return Key(token_bytes(32))

    def after_restore(self) -> "Key":
        """A store from the past that was undone may be many steps ahead, and cannot go back."""
        return Key(self.value, self.step, max(self.step, self.seals_at) + _LEAP)

    def following(self) -> "Key":
        return Key(blake2b(self.value, digest_size=32, person=b"erasures").digest(), self.step + 1)


class Place(msgspec.Struct, frozen=True, array_like=True):
    geographic: bool
    road: Segment


class Pinned(Erasure, frozen=True, omit_defaults=True, forbid_unknown_fields=False):
    """An erasure that may have to wait, while the map or the store is exchanged for another.

    Its `segments` are only those that have no permanent id.
    """

    permanent: list[int] | None = None
    inside: list[int] | None = None
    """The roads that its area reached, unless they were too many to list."""
    lineage: tuple[str, ...] = ()
    """Of the map on which it was given."""
    marks: tuple[int, ...] = ()
    """Checksums of its roads' shapes, for a store whose ids are of another register."""
    has_all_marks: bool = False
    places: tuple[Place, ...] = ()
    """A few of those shapes in full."""
    landmarks: Landmarks | None = None
    """They show whether a later map has moved its area."""
    zone: str = ""
    """By whose clock its period is meant."""
    given_at: int = 0
    """The serial at which it began to wait, if known."""
    missed_at: int = 0
    """The serial at which a store was found to have missed it. Other copies go by their keys."""
    in_any_source: bool = False
    """Whether its ids are, since the store could not be read to find their sources."""
    rows: tuple[int, bytes] | None = None
    """In place of filters for which the disk had no room: a store's line, and their rows."""
    map_digest: str = ""
    roads: list[tuple[int, int, int]] | None = None
    """Release 0.6.0 wrote these two: its map, and its roads' keys and checksums."""


class Wishes(msgspec.Struct, frozen=True):
    secret: bytes = b""
    """The key for versions, waits and fingerprints. It also identifies this folder's stores."""
    serial: int = 0
    """It follows the clock, so that it also rises past the changes that a restore has undone."""
    share: bool = True
    relay: bool | None = None
    suspended: bool = False
    areas: tuple[Area, ...] = ()
    emptied: int = 0
    """How often everything has been erased."""
    erased: int = 0
    """How many fingerprints of erased trips have been kept since then."""
    pending: tuple[Pinned, ...] = ()
    """Erasures that the store has yet to carry out."""
    landmarks: tuple[Landmarks, ...] = ()
    """Of the areas, as they were on the map on which each was made."""
    lost: bool = False
    """Whether sharing is off because the rider's latest wishes are not known."""
    erased_at: int = 0
    """The serial of the last erasure. The next two are serials as well."""
    gap_at: int = 0
    """When trips last went missing. No erasure since could take their fingerprints."""
    trusted_from: int = 0
    """A store from before this may have erased trips that no fingerprint will find."""
    key: Key | None = None
    """With which the next erasure is sealed, for a store that is away."""
    emptied_at: int = 0
    """When everything was last erased. A store that missed that, and changed later, ran on."""
    live: bool | None = None
    """Whether deposits are off. With None, the config decides."""
    has_erased_plain_ids: bool = False
    """Whether an erasure has named rows by ids with no source. It may be given again."""

    @property
    def folder(self) -> bytes:
        """A name for the data folder that does not give its secret away."""
        return blake2b(self.secret, digest_size=8, person=b"folder").digest()


def past_the_gap(wishes: Wishes) -> Wishes:
    """After an erasure, which could not see the trips that have gone missing."""
    return replace(wishes, trusted_from=max(wishes.trusted_from, wishes.gap_at))


class Stamp(msgspec.Struct, frozen=True):
    """The gist of the wishes. It is kept outside the data folder, so it may miss a restore."""

    folder: bytes
    serial: int
    withholds: bool
    suspended: bool = False
    erased_at: int = 0
    refuses_to_relay: bool = False
    key: Key | None = None
    live: bool = False

    @staticmethod
    def of(wishes: Wishes) -> "Stamp":
        withholds = not wishes.share or bool(wishes.areas or wishes.live)
        controls = withholds, wishes.suspended, wishes.erased_at, wishes.relay is False
        return Stamp(wishes.folder, wishes.serial, *controls, wishes.key, bool(wishes.live))
