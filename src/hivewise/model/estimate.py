"""What a device publishes about a context. It is all that other devices ever learn of it."""

from collections.abc import Mapping, Sequence
from typing import Final, Protocol

import msgspec

from hivewise.model.context import Context

MOST_TURNS: Final = 7
MOST_ODD_DAYS: Final = 2
"""Groups of days with figures of their own."""
EVERY_DAY: Final = 0b1111111
MOST_LULL: Final = 10.0
"""The greatest factor of a lull that is believed."""


class Stops(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of a road on which a share of the trips stop and wait, as at a red light."""

    share: float
    wait_s: float
    wait_deviation_s: float
    """With `wait_s`, the mean and the standard deviation of what a stop adds."""
    moving_s: float
    moving_spread: float
    """With `moving_s`, the median of the other trips and the deviation of their log times."""


class Figures(msgspec.Struct, frozen=True, array_like=True, gc=False):
    seconds: float
    """The typical travel time."""
    low_s: float
    high_s: float
    """With `low_s`, the 80% interval for one trip."""
    confidence: float
    """In (0, 1], a whole number of thousandths."""
    count: int
    variance: float
    entropy: float
    stops: Stops | None = None


class Turn(msgspec.Struct, frozen=True, array_like=True, gc=False):
    exit: int
    """The road that three or more of the trips turned into."""
    own: Figures | None = None
    """Of those trips alone, if they differ from the rest."""


class Weekdays(msgspec.Struct, frozen=True, array_like=True, gc=False):
    mask: int
    """A bit for each day of the week, from Monday's 1."""
    own: Figures | None = None
    """Of those days, which differ from the rest. With none, nearly all its trips were on them."""


class Lull(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The road has lately become quicker. That may be a quiet period, which may end on any day."""

    factor: float
    """Its earlier time, over the present one."""
    is_new: bool
    """Whether it has yet to outlast most holidays."""


class Estimate(Figures, frozen=True, array_like=True, gc=False):
    """The figures of its trips, whichever way they turned, but for days that have their own."""

    turns: tuple[Turn, ...] = ()
    jam: bool = False
    """Whether its stops, or with none its slower trips, fall on the same days as other roads'."""
    weekdays: tuple[Weekdays, ...] = ()
    lull: Lull | None = None
    guessed: bool = False
    """Whether many of its trips have no mode, and may be either walks or queues.
    Or many were doubted, as `doubts.py` says."""
    hours: bytes | None = None
    """Only in a fog box's answer for a class of road: its pace by the hour, as `coarse.py` says."""
    unsettled: int = 0
    """A mask of the days of the week on which its latest dates contradict its figures."""
    busy: int = 0
    """Only in a coarse answer: how busy the hours behind it are, as `paces.busy_of` says."""


class Consensus(msgspec.Struct, frozen=True, array_like=True, gc=False):
    seconds: float
    low_s: float
    high_s: float
    experts: int
    """How many were pooled. One that the others contradict is left out."""
    stops: Stops | None = None
    crowded: bool = False
    """Whether the experts were picked from many. Then the reply's interval takes this one in."""
    trips: int = 0
    """The sum of the pooled experts' counts."""
    jam: bool = False
    other_turn: bool = False
    """Whether the question named an exit, and every expert is known to have taken another."""
    turns_s: tuple[float, float] | None = None
    """If the turn matters here: the least and the most that trips by any exit usually take."""
    pace_spread: float = 0.0
    """The deviation of log time between riders, if they plainly differ. The interval has it."""
    divided: bool = False
    """Whether several experts have quite another time, or most have none of its stops."""
    lull: float = 1.0
    """The road's earlier time over this one, if it has lately become quicker."""


class Paces(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A keeper's pool of coarse answers, in hundredths of log time over what `paces.py` guesses.

    It names no device, so it shows a reader nobody's way through the zone.
    """

    road: int
    road_trips: int
    """With `road`: of the road at any hour. With no trips, nobody has such an answer."""
    kind: int
    kind_trips: int
    """The same for its class of road in its zone."""
    hour: int | None = None
    nearby_hour: int | None = None
    """What boxes have found the question's hour to add, and the hour of the reply's `nearby`."""
    road_spread: int | None = None
    kind_spread: int | None = None
    """The deviation of one trip's log time from each pace."""
    road_busy: int = 0
    kind_busy: int = 0
    """How busy the hours behind each pace are."""


class Published(Protocol):
    """A device's current model. It changes only between two calls into routing."""

    @property
    def version(self) -> int:
        """Of the whole model, for the device's own apps. It never leaves the device."""

    def version_of(self, context: Context) -> int:
        """The tag of a published context's answers. Below 2**53, so JSON readers keep it exact."""

    def day_of(self, context: Context) -> int:
        """How new its knowledge is, as `recency.py` says. Keepers are told, and no rider."""

    @property
    def coming(self) -> Sequence[tuple[float, "Published"]]:
        """Midnights, in Unix time, each with the answers that will change then."""

    @property
    def estimates(self) -> Mapping[Context, Estimate]: ...
