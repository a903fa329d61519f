"""What a store knows about itself."""

from datetime import date

import msgspec
from msgspec import msgpack

from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.holdback import HeldTrip
from hivewise.node.store.cell_log import LogEnd
from hivewise.node.store.controls import Wishes
from hivewise.node.store.database import Database, StoreDamaged, sealed, unsealed
from hivewise.node.store.false_dates import SetBacks
from hivewise.node.store.freshness import formerly_held


class State(msgspec.Struct, frozen=True):
    """Written in every commit, twice, so that one damaged copy loses nothing."""

    today: date
    wishes: Wishes
    emptied: int = 0
    erased: int = 0
    """These two say how far the store has obeyed `Wishes`. An old copy of it is behind."""
    version: int = 0
    count: int = 0
    revision: int = 0
    calendar: Calendar = USUAL
    """The rules under which the cells were learned. Revision 0 has them learned again."""
    prior: float = NO_PRIOR
    """The model's, kept so that a restart does not move what is published."""
    map_digest: str = ""
    log: LogEnd = LogEnd()
    shifts: int = 0
    """The digest of the `Ends` that gave the learned trips their hours."""
    held: tuple[HeldTrip, ...] = msgspec.field(default=(), name="holding")
    scrub_due: bool = False
    by_old_calendar: tuple[int, ...] = ()
    """Segments with a context that a new calendar would have moved by less than a step."""
    cut_loose: tuple[int, ...] = ()
    """The numbers of legs that stay withheld as a trip's end, though an erase has cut the trip."""
    zones: tuple[str, ...] = ()
    """The city's, since the first trip with an offset. The cells were learned by the last."""
    line: int = 0
    """Copies of a store share it for as long as one only continues the other."""
    set_backs: SetBacks = ()
    changed_at: int = 0
    """When trips were last added or erased, in microseconds since 1970. It never goes back."""
    added_under: int = 0
    """The serial of the wishes when trips were last added. No erasure of those was waiting."""
    paused: tuple[date, bool] | None = None
    """While nothing is shared, or an erase waits: the first day, and whether it had a prior."""

    def with_pause(self, shares: bool) -> "State":
        if shares or self.paused:
            return self
        return msgspec.structs.replace(self, paused=(self.today, self.prior != NO_PRIOR))

    @property
    def lost_prior(self) -> bool:
        """Whether it was renewed during a pause, and so from no context at all."""
        return self.paused not in (None, (self.today, self.prior != NO_PRIOR))

    def save(self, database: Database) -> None:
        value = sealed(msgpack.encode(self))
        database.put("state", [(1, value), (2, value)])

    @staticmethod
    def load(database: Database) -> "State | None":
        for (value,) in database.select("SELECT CAST(value AS BLOB) FROM state"):
            if content := unsealed(value):
                state = msgpack.decode(content, type=State)
                return msgspec.structs.replace(state, held=state.held + formerly_held(content))
        if database.select("SELECT 1 FROM state UNION ALL SELECT 1 FROM trips LIMIT 1"):
            raise StoreDamaged(database.path, "its checksums do not match")
        return None
