"""A whole trip, put together from questions about its legs."""

import datetime as dt
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Final, TypeAlias

from msgspec.structs import replace

from hivewise.api.departures import Departure, Heard, trip_of
from hivewise.api.hours import Hours, in_other_hour
from hivewise.api.replies import Reply, Trip
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import Context, Mode, Weather

SLOW_PACE: Final = 2.5
"""Legs are also asked for the hour that this multiple of the free-flow time would reach."""
_ALL_WHOLE: Final[Mapping[int, float]] = {}
_SPARE_S: Final = 10.0
"""A departure that leaves no more to spare is late enough."""
_MOST_SECANTS: Final = 6  # then it halves what is left
_FLATTEST: Final = 0.5  # as a jam clears, to leave earlier may gain nothing
_QUICK_PACE: Final = 0.8

AskAll: TypeAlias = Callable[[Sequence[Context]], Awaitable[dict[Context, Reply]]]
"""Asks together, and ends within the trip's one deadline."""


async def _go_on() -> None:
    pass


async def ask_trip(
    route: Sequence[Segment],
    departs: dt.datetime,
    weather: Weather,
    ask_all: AskAll,
    calendar: Calendar = USUAL,
    zone: dt.tzinfo = dt.UTC,
    also_at: Sequence[dt.datetime] = (),
    pause: Callable[[], Awaitable[None]] = _go_on,
    *,
    mode: Mode = "car",
    marks_stops: bool = False,
    shares: Mapping[int, float] = _ALL_WHOLE,
    present_s: float = math.inf,
    first_hour: int | None = None,
) -> Trip:
    """When a leg begins depends on the answers before it, but there is no time to ask in turn.

    So every leg is asked at once for each hour that it is likely to fall in or near. Only a trip
    that turns out slower or faster than that needs another round. No context is asked twice.
    `pause` is awaited between departures, so that a node can serve others meanwhile.
    `marks_stops` says that the map marks its signals and crossings, so other roads have none.
    `shares` says, by their places in the route, how much is driven of roads that are not whole.
    `present_s` is the Unix time. Legs that begin within half an hour of it use their roads' `now`.
    With `first_hour`, the contexts of hours beyond the 24 from that one have a `LAP` added.
    """
    heard, waiting = Heard(route, mode, marks_stops, shares), dict[int, Departure]()
    wanted: list[Context] = []
    for number, time in enumerate((departs, *also_at)):
        hours = Hours(time, weather, mode, calendar, zone, first_hour)
        departure = waiting[number] = Departure(heard, hours, present_s)
        wanted += departure.likely(1.0) + departure.likely(SLOW_PACE)
        await pause()
    trips: dict[int, Trip] = {}
    while waiting:
        heard.take(await ask_all(list(dict.fromkeys(wanted))))
        wanted = []
        for number, departure in list(waiting.items()):
            if missing := departure.walk():
                wanted += missing
            else:
                trips[number] = trip_of(waiting.pop(number))
            await pause()
    return replace(trips[0], also=[trips[number] for number in range(1, len(trips))])


async def ask_arrival(
    route: Sequence[Segment],
    arrives: dt.datetime,
    weather: Weather,
    ask_all: AskAll,
    calendar: Calendar = USUAL,
    zone: dt.tzinfo = dt.UTC,
    pause: Callable[[], Awaitable[None]] = _go_on,
    *,
    mode: Mode = "car",
    marks_stops: bool = False,
    shares: Mapping[int, float] = _ALL_WHOLE,
    present_s: float = math.inf,
    first_hour: int | None = None,
) -> Trip:
    """The latest trip whose `high_s` ends by then, so that 9 riders in 10 are on time.

    One round asks for the hours of every departure up to `SLOW_PACE` times the free-flow time
    ahead. Some are then tried against those replies, and only a slower trip needs another round.
    """
    end = arrives.replace(tzinfo=zone).astimezone(dt.UTC)

    def leaving(lead_s: float) -> dt.datetime:
        return (end - dt.timedelta(0, lead_s)).astimezone(zone).replace(tzinfo=None)

    def departure(lead_s: float) -> Departure:
        hours = Hours(leaving(lead_s), weather, mode, calendar, zone, first_hour)
        return Departure(heard, hours, present_s)

    heard = Heard(route, mode, marks_stops, shares)
    free_s, replies = sum([road.free_s for road in heard.roads]), heard.replies

    async def tried(lead_s: int) -> Trip:
        while True:
            wanted = (one := departure(lead_s)).walk()
            await pause()
            if not wanted:
                return trip_of(one)
            # A further round reaches well beyond this departure, so that it is likely the last.
            most_s = 2 * lead_s if replies else lead_s
            for early_s in [*range(int(_QUICK_PACE * free_s), most_s, 3600)[:24], most_s]:
                wanted += departure(early_s).likely(_QUICK_PACE)
                await pause()
            heard.take(await ask_all([c for c in dict.fromkeys(wanted) if c not in replies]))

    return await _latest(tried, leaving, math.ceil(SLOW_PACE * free_s))


async def _latest(
    tried: Callable[[int], Awaitable[Trip]], leaving: Callable[[int], dt.datetime], lead_s: int
) -> Trip:
    """Seeks the lead that just covers its own trip: by secants, within what is known of it."""
    too_short_s, tries = 0, list[tuple[int, float]]()
    enough: tuple[int, Trip] | None = None
    while True:
        trip = await tried(lead_s)
        tries.append((lead_s, spare_s := lead_s - trip.high_s))
        if spare_s >= 0:
            enough = lead_s, trip
        else:
            too_short_s = lead_s
        was_s, was_spare_s = tries[-2] if len(tries) > 1 else (0, -trip.high_s)
        slope = max((spare_s - was_spare_s) / (lead_s - was_s or 1), _FLATTEST)
        # While every try is late, each aims to leave more to spare, so that one soon is not.
        aim_s = _SPARE_S / 2 * (1 if enough else 4 ** max(len(tries) - 3, 0))
        lead_s += math.ceil((aim_s - spare_s) / slope)
        if enough is not None:
            enough_s, trip = enough
            if enough_s - max(trip.high_s, too_short_s) <= _SPARE_S:
                return replace(trip, leave_at=leaving(enough_s))
            if len(tries) > _MOST_SECANTS or not too_short_s < lead_s < enough_s:
                lead_s = (too_short_s + enough_s) // 2


def dates_of(trip: Trip) -> set[dt.date]:
    """Those of every hour that one of its legs blends in, at any of its departures."""
    clocks = {leg.enters for one in (trip, *trip.also) for leg in one.legs}
    return {in_other_hour(clock).date() for clock in clocks} | {clock.date() for clock in clocks}
