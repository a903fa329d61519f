"""What a store knows about itself."""

from datetime import date
from hashlib import blake2b
from typing import TypeVar

import msgspec
from msgspec import msgpack
from msgspec.structs import asdict, replace

from hivewise.model.app_clock import Lags
from hivewise.model.confidence import NO_PRIOR, Prior
from hivewise.model.context import Mode
from hivewise.model.holdback import HeldTrip
from hivewise.node.store.learn.cell_log import LogEnd
from hivewise.node.store.rider.settings import Wishes
from hivewise.node.store.rows.false_dates import SetBacks
from hivewise.node.store.sqlite.database import Database, StoreDamaged, sealed, unsealed

_Kept = TypeVar("_Kept")


class _Latest(msgspec.Struct, frozen=True, array_like=True):
    """The fields of `State` that every commit changes. They have a small table to themselves."""

    version: int = 0
    count: int = 0
    changed_at: int = 0
    log: LogEnd = LogEnd()


class State(msgspec.Struct, frozen=True):
    """Written twice, so that one damaged copy loses nothing."""

    today: date
    wishes: Wishes
    emptied: int = 0
    erased: int = 0
    """These two say how far the store has obeyed `Wishes`. An old copy of it is behind."""
    version: int = 0
    count: int = 0
    revision: int = 0
    """The rules under which the cells were learned. Revision 0 has them learned again."""
    prior: Prior = msgspec.field(default=NO_PRIOR, name="priors")
    """The model's, kept so that a restart does not move what is published."""
    owes_prior: bool = False
    """Whether that is to be renewed once every road has been learned again."""
    mode: Mode | None = None
    """As which the observations that have none were learned."""
    map_digest: str = ""
    log: LogEnd = LogEnd()
    shifts: int = 0
    """The digest of the `Ends` that gave the learned trips their hours."""
    held: tuple[HeldTrip, ...] = msgspec.field(default=(), name="holding")
    lags: Lags = ()
    """Of the apps whose last legs seemed old."""
    scrub_due: bool = False
    cut_loose: tuple[int, ...] = ()
    """The numbers of legs that stay withheld as a trip's end, though an erase has cut the trip."""
    left_out: tuple[int, ...] = ()
    """The numbers of rows that never count: see `returned_roads`."""
    has_old_holes: bool = False
    """Whether an earlier format erased legs, and those round the holes have yet to join them."""
    line: int = 0
    """Copies of a store share it for as long as one only continues the other."""
    set_backs: SetBacks = ()
    changed_at: int = 0
    """When trips were last added or erased, in microseconds since 1970. It never goes back."""
    added_under: int = 0
    """The serial of the wishes when trips were last added."""
    erasing: tuple[tuple[int, int], ...] = ()
    """Of each erasure under way: its `given_at`, and the number of the last row before it."""
    paused: tuple[date, bool] | None = None
    """While nothing is shared, or an erase waits: the first day, and whether it had a prior."""
    rides_key: bytes = b""
    """For the digests of rides. Unlike the secret, it goes with the store into another folder."""

    def with_rides_key(self) -> "State":
        key = self.rides_key or blake2b(key=self.wishes.secret, person=b"rides").digest()[:16]
        return replace(self, rides_key=key)

    def with_pause(self, shares: bool) -> "State":
        if shares or self.paused:
            return self
        return replace(self, paused=(self.today, self.prior != NO_PRIOR))

    @property
    def lost_prior(self) -> bool:
        """Whether it was renewed during a pause, and so from no context at all."""
        return self.paused not in (None, (self.today, self.prior != NO_PRIOR))

    def save(self, database: Database, on_disk: "State | None" = None) -> None:
        _put(database, "latest", _Latest(self.version, self.count, self.changed_at, self.log))
        blank = asdict(_Latest())
        if on_disk is None or replace(on_disk, **blank) != replace(self, **blank):
            _put(database, "state", replace(self, **blank))

    @staticmethod
    def load(database: Database) -> "State | None":
        state, latest = kept_in(database, "state", State), kept_in(database, "latest", _Latest)
        if state and latest:
            return replace(state, **asdict(latest))
        if database.select("SELECT 1 FROM state UNION ALL SELECT 1 FROM trips LIMIT 1"):
            raise StoreDamaged(database.path, "its checksums do not match")
        return None


def kept_in(database: Database, table: str, kind: type[_Kept]) -> _Kept | None:
    """The first sound copy."""
    for (value,) in database.select(f"SELECT CAST(value AS BLOB) FROM {table}"):
        if content := unsealed(value):
            return msgpack.decode(content, type=kind)
    return None


def _put(database: Database, table: str, kept: object) -> None:
    value = sealed(msgpack.encode(kept))
    database.put(table, [(1, value), (2, value)])
