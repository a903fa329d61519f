"""A city before any scenario: its roads, devices, habits and weather, and the trips they yield."""

from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
from numpy.random import Generator

from hivewise.lab.world import Device, Floats, Ints, Observations
from hivewise.lab.world.generate import habits
from hivewise.lab.world.generate.habits import HISTORY_WEEKS, Habits
from hivewise.lab.world.generate.roads import NO_ROAD, Roads, Routes
from hivewise.lab.world.generate.traffic import DAY_SIGMA, TRIP_SIGMA, Traffic
from hivewise.model.context import WEATHERS, Weather
from hivewise.routing.interface import DEFAULT_CAPACITY
from hivewise.routing.ring import keepers_among

TODAY: Final = np.datetime64("2027-01-04")
"""A Monday. Days are counted back from it."""
CLEAR: Final = WEATHERS.index("clear")
RAIN: Final = WEATHERS.index("rain")
MAX_HISTORY_ROWS: Final = 400_000_000
"""Past this, from about 280,000 devices, every habit is thinned alike to fit 40 GiB."""
_WHOLE_PARTS: Final = 8
_FEW_PLACES: Final = 100
"""Each place costs a search of the map. So among more parts than that, each one's riders choose
from a random draw of the places, though of at least so many."""

_DAYS_AGO: Final = np.arange(7 * HISTORY_WEEKS + 1)
_IS_WEEKEND: Final = ~np.is_busday(TODAY - _DAYS_AGO.astype("timedelta64[D]"))
PAST_WEEKDAYS: Final = _DAYS_AGO[~_IS_WEEKEND][1:]
"""Each is a number of days before today."""


class Trip(NamedTuple):
    """A journey as it really went, on a weekday."""

    device: str
    segments: list[int]
    minute: int
    """The departure, in minutes after midnight."""
    weather: Weather
    leg_seconds: list[float]


class City:
    """Fog boxes come first among the devices.

    It may be one of several equal `parts` of a larger city. They draw their roads' traffic, their
    weather and their places from the same `common` numbers, and their devices from their own.
    """

    def __init__(
        self,
        roads: Roads,
        devices: int,
        fog: int,
        rng: Generator,
        thin: bool = True,
        parts: int = 1,
        common: Generator | None = None,
    ) -> None:
        common = common or rng
        self.roads, self.parts = roads, parts
        self.boxes, self.phones = np.split(np.arange(devices), [fog])
        self.traffic = Traffic(roads, devices, rng, common)
        self.weather = _calendar(common)
        """By days ago."""
        self.conditions = common.normal(0, DAY_SIGMA, len(_DAYS_AGO))
        self.devices = _devices(fog, len(self.phones), rng)

        self.places = habits.draw_places(roads, len(self.phones) * parts, common)
        self.homes = habits.draw_junctions(roads, len(self.phones), 0.5, rng)
        some = self.places
        if parts > _WHOLE_PARTS:
            some = rng.choice(some, max(_WHOLE_PARTS * len(np.unique(some)) // parts, _FEW_PLACES))
        self.commutes, other = habits.commuters(roads, self.phones, self.homes, some, rng)
        regular = habits.landmark_commuter(roads, fog, self.places, rng)
        box_xy, self.watches = habits.transit_stops(roads, self.boxes, self.places, rng)
        self.xy = np.concatenate([box_xy, roads.junction_xy[self.homes]])
        """Where each device stands or lives."""
        for box, sector in _sectors(box_xy).items():
            self.devices[box] = self.devices[box]._replace(sector=sector)

        usual = Habits.join(self.commutes, other, self.watches)
        rows = usual.trips @ (usual.route != NO_ROAD).sum(axis=1)
        if not rows:
            raise ValueError("the map has too few connected roads for anyone to commute")
        if thin and rows > MAX_HISTORY_ROWS:
            usual = replace(usual, trips=usual.trips * (MAX_HISTORY_ROWS / rows))
        self.habits = Habits.join(usual, regular)

    def history(self, of: Habits, rng: Generator) -> Observations:
        """Each habit's trips, spread evenly over the past weeks."""
        counts = (of.trips + rng.random(len(of.trips))).astype(np.int64)
        habit = np.repeat(np.arange(len(counts)), counts)
        share = (rank_within(counts) + rng.random(len(counts))[habit]) / counts[habit]
        weekdays, weekends = _DAYS_AGO[~_IS_WEEKEND], _DAYS_AGO[_IS_WEEKEND]
        days_ago = np.where(
            of.weekend[habit],
            weekends[(share * len(weekends)).astype(np.int64)],
            weekdays[(share * len(weekdays)).astype(np.int64)],
        )
        minute = of.minute[habit] + rng.normal(0, 8, len(habit))
        return self.drive(of.device[habit], of.route[habit], days_ago, minute, rng)

    def drive(
        self,
        device: Ints,
        route: Routes,
        days_ago: Ints,
        minute: Floats,
        rng: Generator,
        *,
        weather: Ints | None = None,
        at_s: Floats | None = None,
    ) -> Observations:
        """One observation for each leg of these trips, reported at `at_s` or else as history."""
        legs = (route != NO_ROAD).sum(axis=1)
        trip, road = np.repeat(np.arange(len(route)), legs), route[route != NO_ROAD]
        skies = self.weather[days_ago] if weather is None else weather.astype(np.uint8)
        conditions = self.conditions[days_ago] + rng.normal(0, TRIP_SIGMA, len(route))
        seconds = self.traffic.draw_s(
            rng,
            road=road,
            device=device[trip],
            minute=minute[trip],
            weather=skies[trip],
            conditions=conditions[trip],
            weekend=_IS_WEEKEND[days_ago][trip],
        )
        driven_s = np.cumsum(seconds) - seconds
        driven_s -= driven_s[np.arange(len(road)) - rank_within(legs)]
        clock_s = np.minimum(minute[trip] * 60 + driven_s, 86_399).astype("timedelta64[s]")
        return Observations(
            at_s=np.full(len(road), np.nan) if at_s is None else at_s[trip].round(3),
            device=device.astype(np.int32)[trip],
            segment=self.roads.ids[road],
            weather=skies[trip],
            time=(TODAY - days_ago.astype("timedelta64[D]"))[trip] + clock_s,
            seconds=seconds,
        )

    def true_trips(
        self, count: int, legs: int, seed: int, weather: Weather = "clear"
    ) -> list[Trip]:
        """Morning trips of exactly `legs` legs toward work, each on a day of its own."""
        rng = np.random.default_rng(seed)
        tries = 20 * count + 1000
        routes = self.roads.routes_to(
            rng.choice(self.places, tries), rng.choice(self.homes, tries), rng
        )
        routes = routes[(routes != NO_ROAD).sum(axis=1) >= legs, :legs]
        if not len(routes):
            raise ValueError(f"this city has no route of {legs} legs")
        trips = []
        for route in routes[np.arange(count) % len(routes)]:
            rider, minute = rng.choice(self.phones), int(rng.integers(450, 520))
            seconds = self.traffic.draw_s(
                rng,
                road=route,
                device=np.full(legs, rider),
                minute=np.full(legs, minute),
                weather=np.full(legs, WEATHERS.index(weather)),
                conditions=np.full(legs, rng.normal(0, np.hypot(DAY_SIGMA, TRIP_SIGMA))),
            )
            segments = self.roads.ids[route].tolist()
            trips.append(
                Trip(self.devices[rider].name, segments, minute, weather, seconds.tolist())
            )
        return trips


def rank_within(counts: Ints) -> Ints:
    """0, 1, ... counts[0] - 1, then 0, 1, ... counts[1] - 1, and so on."""
    return np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)


def _calendar(rng: Generator) -> np.typing.NDArray[np.uint8]:
    """Every week has a wet weekday or two, and every third weekend day is wet. Today is clear."""
    weather = np.full(len(_DAYS_AGO), CLEAR, np.uint8)
    weekdays, weekends = _DAYS_AGO[~_IS_WEEKEND][1:], _DAYS_AGO[_IS_WEEKEND]
    for week, days in enumerate(rng.permuted(weekdays.reshape(-1, 5), axis=1)):
        weather[days[: 2 - week % 2]] = RAIN
        weather[days[-1]] = WEATHERS.index(("clear", "fog", "clear", "snow")[week % 4])
    weather[weekends[::3]] = RAIN
    return weather


def _sectors(xy: Floats) -> dict[int, str]:
    """Slices of the city with equally many boxes, one for each of a zone's keepers."""
    if len(xy) <= (count := keepers_among(len(xy))):
        return {}
    around = np.argsort(np.arctan2(*(xy - np.median(xy, axis=0)).T), kind="stable")
    return {box: f"sector-{n * count // len(xy)}" for n, box in enumerate(around.tolist())}


def _devices(boxes: int, phones: int, rng: Generator) -> list[Device]:
    capacity = np.clip(rng.lognormal(np.log(DEFAULT_CAPACITY["phone"]), 0.7, phones), 40, 3000)
    dialable = np.arange(phones) % 3 != 2
    return [
        *(Device(f"fog-{n}", "fog", DEFAULT_CAPACITY["fog"]) for n in range(boxes)),
        *(
            Device(f"phone-{n}", "phone", round(capacity[n]), bool(dialable[n]))
            for n in range(phones)
        ),
    ]
