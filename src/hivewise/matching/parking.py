"""Stops of under 5 minutes that no traffic explains: on a service road, or at the kerb.

Service roads carry no through traffic that could hold a rider up. A map of 0.8.0 does not name
them, but gives most of them 20 km/h. So a true standstill on any street that is as slow is doubted.
journal/bugs/1766-short-stop-on-the-line.md has the measurements.
"""

from bisect import bisect_left, bisect_right
from itertools import pairwise
from operator import itemgetter
from typing import Final

from hivewise.matching.course import Run, Steps
from hivewise.matching.paths import SPACING_M
from hivewise.matching.roads import Road
from hivewise.model.context import TRANSIT, Mode

_SERVICE_M_S: Final = 20.5 / 3.6  # a map's lengths and times are rounded
_CRAWL: Final = 0.5
"""Time that this share of the usual pace does not explain was spent standing."""
_SLOWEST_M_S: Final = 0.25
_STREET_CRAWL_M_S: Final = 1.0
"""On a road that may be a slow street, any greater pace is traffic."""
_STOOD_S: Final = 10.0
_GIVING_WAY_S: Final = 30.0
"""A rider may stand so much longer at a road's end, to join the next."""
_QUEUE_M: Final = 100.0
_FERRY_QUEUE_M: Final = 500.0
_RED_S: Final = 150.0
"""No queue stands longer without moving up, unless it is in a jam."""
_JAM_M_S: Final = {"car": 4.0, "bike": 1.5, "walk": 0.6}
"""A rider who came and left at a greater pace, for `_QUEUE_M` each way, was in no jam."""


def parked_on(run: Run, times: list[float], passed_s: list[float], mode: Mode) -> Steps[set[int]]:
    """The numbers of the passes on which the rider stood for minutes, on a clear road."""
    anchors, ends_m, parked = run.anchors, run.ends_m(), set[int]()
    if (jam_m_s := _JAM_M_S.get(mode)) is None:
        return parked

    def is_clear(early: int, late: int) -> bool:
        (first, from_m), (last, to_m) = anchors[max(early, 0)], anchors[min(late, len(anchors) - 1)]
        return to_m - from_m >= jam_m_s * (times[last] - times[first])

    for step, ((first, at_m), (last, to_m)) in enumerate(pairwise(anchors)):
        # The fixes up to the next anchor lie in one place. A long gap after them may be a tunnel.
        from_s, to_s = times[first], times[last - (to_m - at_m > 2 * SPACING_M)]
        if to_s - from_s - SPACING_M / jam_m_s > _RED_S:
            place = min(bisect_right(passed_s, (from_s + to_s) / 2), len(ends_m)) - 1
            before = bisect_right(anchors, at_m - _QUEUE_M, key=itemgetter(1)) - 1
            after = bisect_left(anchors, to_m + _QUEUE_M, key=itemgetter(1))
            is_free = is_clear(before, step) and is_clear(step + 1, after)
            if is_free and not _is_queue(run, ends_m, place, at_m):
                parked.update(
                    range(bisect_right(passed_s, from_s) - 1, bisect_left(passed_s, to_s))
                )
        if not step % 1024:
            yield
    return parked


def stopped_on(run: Run, times: list[float], passed_s: list[float], mode: Mode) -> Steps[set[int]]:
    """The numbers of the service roads' passes on which the rider stood, with nothing to wait for.

    `passed_s` is when the rider entered each pass, and left the last. A bus's stops are its time.
    """
    places = [place for place, one in enumerate(run.passes) if _is_service(one.road)]
    if mode in TRANSIT or not places:
        return set()
    ends_m = run.ends_m()
    seen = [(times[fix], along) for fix, along in run.anchors]
    pace_m_s = run.pace_m_s(times)
    seen_s, stopped = [at_s for at_s, _ in seen], set[int]()
    for place in places:
        one, (from_s, to_s) = run.passes[place], passed_s[place : place + 2]
        crawl_m_s = max(_CRAWL * min(pace_m_s, one.road.free_m_s), _SLOWEST_M_S)
        if not one.road.line.service:
            crawl_m_s = min(crawl_m_s, _STREET_CRAWL_M_S)
        within = seen[bisect_right(seen_s, from_s) : bisect_left(seen_s, to_s)]
        way = [(from_s, ends_m[place] - (one.end - one.start)), *within, (to_s, ends_m[place])]
        stood_s = at_end_s = 0.0
        for (since_s, since_m), (until_s, until_m) in pairwise(way):
            idle_s = until_s - since_s - (until_m - since_m) / crawl_m_s
            if idle_s <= 0 or _is_queue(run, ends_m, place, until_m):
                continue
            if ends_m[place] - until_m < SPACING_M / 2:
                at_end_s += idle_s
            else:
                stood_s += idle_s
        if stood_s + max(at_end_s - _GIVING_WAY_S, 0.0) > _STOOD_S:
            stopped.add(place)
        yield
    return stopped


def _is_service(road: Road) -> bool:
    is_minor = road.line.service or road.free_m_s <= _SERVICE_M_S
    return is_minor and "car" in road.segment.modes and not road.segment.ferry


def _is_queue(run: Run, ends_m: list[float], place: int, along: float) -> bool:
    """Whether the map has lights, a level crossing or a ferry close ahead."""
    for ahead in range(place, len(ends_m)):
        segment = run.passes[ahead].road.segment
        to_start_m = ends_m[ahead - 1] - along if ahead > place else 0.0
        if to_start_m > _FERRY_QUEUE_M:
            break
        at_lights = segment.signal and ends_m[ahead] - along <= _QUEUE_M
        if segment.ferry or at_lights or (segment.crossing and to_start_m <= _QUEUE_M):
            return True
    return False
