"""A device's coarse answers: a road at any hour, and a class of road in a zone.

Each gives a *pace*: its `seconds` are what the device takes for each 100 that `paces.py` would
guess. They are worked out from the model and are never stored, so whatever is erased or withheld
there is gone here too. journal/coarse.md has the measurements, and the proofs.

- A road's answer at any hour rests on the trips that `threes.py` has taken.
- A class's answer is made of answers that are already published in its zone, so it tells a reader
  nothing new. A fog box's also carries its pace by the hour, from `rhythm.py`.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from math import exp, log, pow
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.confidence import estimate
from hivewise.model.context import (
    ANY_HOUR,
    BY_CLASS,
    CLASSES,
    MODES,
    SLOT_BITS,
    SLOT_MASK,
    SLOTS_A_MODE,
    Context,
    context_of,
    split,
)
from hivewise.model.estimate import Estimate, Figures
from hivewise.model.history import trips_of
from hivewise.model.moments import evidence_of
from hivewise.model.paces import busy_of, pace_of, unhindered_s
from hivewise.model.posterior import STEP, USUAL_SPREAD, Evidence
from hivewise.model.publishing import Model, Publication
from hivewise.model.rhythm import Rhythm, Sample, sample_of
from hivewise.model.rounding import COUNTS
from hivewise.model.sifting import FAR
from hivewise.model.stops import expected_on, mean_s
from hivewise.model.threes import Waiting, by_the_hour, in_threes, is_few, waiting_on

PER: Final = 100
_EDGES_KMH: Final = (15, 25, 35, 45, 55, 70, 90)
"""Of the classes, by free-flow speed. They lie between the usual limits, and are in the format."""
_FEWEST_ROADS: Final = 3
"""For a class's answer. So those add at most a third to a deposit."""
_MOST_SAY: Final = 12  # trips' worth that one answer has in a mean
_ONE_TRIP: Final = 0.96
"""Over a road's count, its grid. One of its trips is in an hour's answer later."""
_GRID: Final = 0.04  # in log time. A finer one would have records sent more often
_BUSY_GRID: Final = 6
# Ratios between published variances. A road's are as far apart as those of an hour's three trips.
_ROAD_VARIANCES: Final = 4.0
_CLASS_VARIANCES: Final = 1.5
_LEAST_VARIANCE: Final = 0.01


def any_hour_of(context: Context) -> Context:
    return context & ~SLOT_MASK | ANY_HOUR + (context & SLOT_MASK) // SLOTS_A_MODE


def class_of(road: Segment, zone: int, slot: int) -> Context:
    """In the mode of that slot."""
    mode = slot // SLOTS_A_MODE
    kmh = 3.6 * road.length_m / road.free_flow_s if road.free_flow_s else 0.0
    return context_of(zone, BY_CLASS + CLASSES * mode + bisect_right(_EDGES_KMH, kmh))


class _Part(NamedTuple):
    """What one road adds to a mean. Whole numbers add up alike in any order."""

    weight: int
    pace: int
    """In thousandths of log time."""
    trips: int
    variance: int
    """Of one trip's pace about that, in millionths."""
    busy: int


class _Road(NamedTuple):
    kind: Context
    whole: _Part | None
    """Of its published answers."""
    hours: Sample
    """Empty on a phone."""


class Coarse:
    """Keeps the coarse answers in a model's `estimates`. Only a fog box `tells_hours`, since the
    same hours in all of a phone's zones would join its aliases.
    """

    def __init__(self, model: Model, city: CityMap, tells_hours: bool) -> None:
        self._model, self._city, self._private = model, city, model.private
        self._roads: dict[Context, _Road] = {}
        self._classes: defaultdict[Context, dict[Context, _Part]] = defaultdict(dict)
        self._rhythms = [Rhythm() for _ in MODES] if tells_hours else []
        self._hours: list[bytes | None] = [None for _ in MODES]
        self.first = self._update(self._all_roads(), model.coarse)
        """What that changed in the model."""

    def follow(self, publication: Publication, city: CityMap) -> Publication:
        """Of one that the model has just applied. Returns it with the coarse changes added."""
        model, was, self._private = self._model, self._private, self._model.private
        cells = publication.cells.items()
        stepped = (c for c, cell in cells if not (cell and cell.history and cell.waiting))
        roads = set(map(any_hour_of, chain(publication.estimates, stepped)))
        if city is not self._city:
            self._city, roads = city, roads | self._all_roads()
        elif was is not model.private:
            segments = ((one, one >> SLOT_BITS) for one in self._all_roads())
            roads |= {one for one, segment in segments if was(segment) != model.private(segment)}
        return replace(publication, estimates=publication.estimates | self._update(roads, ()))

    def _all_roads(self) -> set[Context]:
        model = self._model
        by_hour = (model.cells.keys() | model.estimates.keys()) - model.coarse
        return {*map(any_hour_of, by_hour), *self._roads}

    def _update(
        self, roads: Iterable[Context], old: Iterable[Context]
    ) -> dict[Context, Estimate | None]:
        said: dict[Context, Estimate | None] = dict.fromkeys(old)
        kinds, modes = set[Context](), set[int]()
        for key in roads:
            mode, before = (key & SLOT_MASK) - ANY_HOUR, self._roads.pop(key, None)
            said[key], now = self._read(key)
            if now is not None:
                self._roads[key] = now
            for road, sign in () if now == before else ((before, -1), (now, 1)):
                if road and road.whole:
                    kinds.add(road.kind)
                    self._classes[road.kind][key] = road.whole
                    if sign < 0:
                        del self._classes[road.kind][key]
                if road and road.hours:
                    modes.add(mode)
                    self._rhythms[mode].add(road.hours, sign)
        for mode in modes:
            if (hours := self._rhythms[mode].hours()) != self._hours[mode]:
                self._hours[mode], kinds = hours, kinds | self._classes.keys()
        said |= {kind: self._class_answer(kind) for kind in kinds}
        changed = {c: one for c, one in said.items() if one != self._model.estimates.get(c)}
        self._model.put(changed)
        return changed

    def _read(self, key: Context) -> tuple[Estimate | None, _Road | None]:
        """A road's answer at any hour, and what it adds to its class and to the hours."""
        (segment, slot), model = split(key), self._model
        road, slot = self._city.segments.get(segment), (slot - ANY_HOUR) * SLOTS_A_MODE
        if road is None or road.ferry or road.free_flow_s <= 0 or model.private(segment):
            return None, None
        contexts = by_the_hour(context_of(segment, slot))
        parts = {
            one & SLOT_MASK: _part(
                model.estimates[one], _usual_s(road, one), road, busy_of(one & SLOT_MASK)
            )
            for one in filter(model.estimates.__contains__, contexts)
        }
        cells = {one: model.cells[one] for one in filter(model.cells.__contains__, contexts)}
        said, whole, hours = None, _mean(parts.values()) if parts else None, Sample()
        taken = [
            (day, c, value) for c, cell in cells.items() for day, value in trips_of(cell.taken)
        ]
        few = {context: cell.waiting_history for context, cell in cells.items() if is_few(cell)}
        if len(taken) >= STEP and not parts and len(few) == len(cells):
            trips = sorted([(day, pace) for day, _, pace in _paces(road, taken)])
            evidence = evidence_of(trips, len(trips) + 1)
            variance = _on_grid(_variance(evidence, [pace for _, pace in trips]), _ROAD_VARIANCES)
            busy = min([busy_of(context & SLOT_MASK) for _, context, _ in taken])
            said = _rounded(evidence.mean, len(trips), variance, busy, _ONE_TRIP)
            whole = _part(said, PER, road, busy)
        if self._rhythms:
            answers = [(one, part.pace) for one, part in parts.items()]
            hours = sample_of(road, answers, _paces(road, in_threes(waiting_on(road, few))))
        kind = class_of(road, self._city.zone_of[segment], slot)
        return said, _Road(kind, whole, hours) if whole or hours else None

    def _class_answer(self, kind: Context) -> Estimate | None:
        if len(parts := self._classes[kind]) < _FEWEST_ROADS:
            if not parts:
                del self._classes[kind]
            return None
        # Most trips take several of its roads, so their counts do not simply add up.
        whole = _mean(parts.values())
        variance, busy = (
            _on_grid(whole.variance / 1e6, _CLASS_VARIANCES),
            whole.busy // _BUSY_GRID * _BUSY_GRID,
        )
        said = _rounded(whole.pace / 1000, whole.trips // _FEWEST_ROADS, variance, busy)
        return replace(said, hours=self._hours[((kind & SLOT_MASK) - BY_CLASS) // CLASSES])


def _paces(road: Segment, trips: Iterable[Waiting]) -> list[tuple[int, int, float]]:
    """Each one's day, slot and log pace."""
    return [(day, c & SLOT_MASK, value - log(_usual_s(road, c))) for day, c, value in trips]


def _variance(evidence: Evidence, paces: list[float]) -> float:
    """At least that of a log-normal with their mean time, which is what a route adds up."""
    times = [exp(min(pace - evidence.mean, FAR)) for pace in paces]
    return max(evidence.squares / evidence.freedom, 2 * log(sum(times) / len(times)))


def _on_grid(variance: float, ratio: float) -> float:
    usual = USUAL_SPREAD**2
    return usual * pow(ratio, round(log(max(variance, _LEAST_VARIANCE) / usual, ratio)))


def _rounded(pace: float, trips: int, variance: float, busy: int, width: float = 0.0) -> Estimate:
    """With no prior or age of its own, which would be alike in all of a phone's zones."""
    count = COUNTS[bisect_right(COUNTS, trips) - 1]
    grid = max(width / count, _GRID)
    time = log(PER) + grid * round(pace / grid)
    said = estimate(Evidence(count, count, time, (count - 1) * variance), variance, 0)
    return replace(said, busy=busy)


def _usual_s(road: Segment, context: Context) -> float:
    """With the stops that the map marks, or a class's lights would slow its other roads."""
    moving_s = unhindered_s(road, context & SLOT_MASK) * pace_of(context & SLOT_MASK)
    return mean_s(stops) if (stops := expected_on(road, moving_s, 0.0)) else moving_s


def _part(said: Figures, usual_s: float, road: Segment, busy: int) -> _Part:
    pace = round(1000 * log((mean_s(said.stops) if said.stops else said.seconds) / usual_s))
    weight = 1 + round(road.free_flow_s * min(said.count, _MOST_SAY))
    variance = said.stops.moving_spread**2 if said.stops else said.variance
    return _Part(weight, pace, said.count, round(1e6 * variance), busy)


def _mean(parts: Iterable[_Part]) -> _Part:
    weight = paced = trips = squares = busy = 0
    for part in parts:
        weight, paced = weight + part.weight, paced + part.weight * part.pace
        squares += part.weight * (part.variance + part.pace * part.pace)
        trips, busy = trips + part.trips, busy + part.weight * part.busy
    variance = (squares - paced * paced // weight) // weight
    return _Part(weight, paced // weight, trips, variance, busy // weight)
