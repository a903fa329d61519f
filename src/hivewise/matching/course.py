"""From points on the plane to the roads that they follow, in steps that a node can spread out."""

from collections.abc import Generator, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from math import dist
from statistics import median
from typing import Final, TypeAlias, TypeVar

from hivewise.matching.paths import SPACING_M, Paths, State
from hivewise.matching.roads import Road, Roads

_ROADS_A_STEP: Final = 50
_TOUCH_M: Final = 1.0
"""A run that begins or ends with less of a road only touched it."""

Point: TypeAlias = tuple[float, float]
Result = TypeVar("Result")
Steps: TypeAlias = Generator[None, None, Result]
"""Work that yields between short steps, and then returns its result."""


@dataclass(slots=True)
class Pass:
    """A road, from so many metres along it to so many."""

    road: Road
    start: float
    end: float


@dataclass(slots=True)
class Run:
    """Roads that follow each other."""

    off_map_m: float
    """The way that led to it from the last run, or from the start, and any on to the end."""
    passes: list[Pass] = field(default_factory=list)
    anchors: list[tuple[int, float]] = field(default_factory=list)
    """The number of each point that was matched, and how far along the run it lies."""

    def ends_m(self) -> list[float]:
        """How far along it each pass ends."""
        return list(accumulate([one.end - one.start for one in self.passes]))

    def pace_m_s(self, times: Sequence[float]) -> float:
        """The usual one, from anchor to anchor."""
        steps = pairwise(self.anchors)
        return median([(to - at) / (times[b] - times[a]) for (a, at), (b, to) in steps])


def finished(steps: Steps[Result]) -> Result:
    """For a caller that has nothing to do between the steps."""
    try:
        while True:
            next(steps)
    except StopIteration as end:
        result: Result = end.value
        return result


def spaced(points: Sequence[Point]) -> Steps[list[int]]:
    """The numbers of the first, the last, and each that is far enough from the one before."""
    kept, last = [0], points[0]
    for number, point in enumerate(points):
        if dist(last, point) >= SPACING_M:
            kept.append(number)
            last = point
        if not number % 4096:
            yield
    return kept if kept[-1] == len(points) - 1 else [*kept, len(points) - 1]


def follow(
    roads: Roads,
    points: Sequence[Point],
    kept: Sequence[int],
    times: Sequence[float] = (),
    shunned: Iterable[Road] = (),
) -> Steps[list[Run]]:
    """If the points end off the map, the last run has no roads."""
    paths = Paths(roads, list(times), set(shunned))
    for number in kept:
        is_inner = not times and 0 < number < len(points) - 1
        paths.begin(number, *points[number], is_inner and points[number - 1] == points[number + 1])
        while not paths.search(_ROADS_A_STEP):
            yield
        yield
    runs = yield from _runs(path := paths.best())
    for end in (0, -1):  # as along a drive to a house
        if (metres := dist(points[end], (path[end].x, path[end].y))) > SPACING_M:
            runs[end].off_map_m += metres
    return runs


def _runs(path: list[State]) -> Steps[list[Run]]:
    runs, before, along = [Run(0.0)], path[0], 0.0
    for number, state in enumerate(path):
        run, road = runs[-1], state.road
        if road is None and run.passes:
            runs.append(run := Run(0.0))
        if road is None or before.road is None:
            run.off_map_m += dist((before.x, before.y), (state.x, state.y))
        if road is not None:
            if not run.passes:
                run.passes.append(Pass(road, state.at, state.at))
                along = 0.0
            elif before.fix < 0:
                run.passes.append(Pass(road, 0.0, 0.0))
            elif road is not before.road:  # it turned round
                turn = run.passes[-1].end = max(before.at, road.length - state.at)
                along += turn - before.at
                run.passes.append(Pass(road, road.length - turn, road.length - turn))
            along += state.at - run.passes[-1].end
            run.passes[-1].end = state.at
            if state.fix >= 0:
                run.anchors.append((state.fix, along))
        before = state
        if not number % 512:
            yield
    for run in runs:
        _trim(run)
    return runs


def _trim(run: Run) -> None:
    passes = run.passes
    if len(passes) > 1 and passes[-1].end < _TOUCH_M:
        passes.pop()
    if len(passes) > 1 and (metres := passes[0].end - passes[0].start) < _TOUCH_M:
        del passes[0]
        run.anchors = [(number, along - metres) for number, along in run.anchors]
