"""Finds the turn at the end of each leg whose app did not tell it.

With no `journey` that is a guess, and it goes by the leg's time. If only legs of certain times get
an exit, the turn's figures are theirs alone, and wrong. So a road's legs get none if the rows that
follow them may be there by chance, or if the rows in view end too soon for the slow ones.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime
from itertools import cycle, pairwise
from math import inf, nextafter
from typing import Final

from msgspec.structs import replace

from hivewise.model.citymap import Segment, junctions
from hivewise.model.holdback import STOP_S
from hivewise.model.loose_legs import Streets
from hivewise.model.observation import Observation
from hivewise.model.pieces import MINUTE_S, MOST_AT_ONCE, find_pieces

SEAMLESS_S: Final = 2.0
"""With no name, only a leg that begins as another ends may be the same vehicle's."""
_BUSY_S: Final = 3600.0
"""One rider seldom drives a road again so soon."""
_FEWEST_IN_TRAFFIC: Final = 8  # legs of one road with exits. Fewer cannot be told from chance
_NEARLY_ALL: Final = 0.9  # of a road's legs. So many with exits stand for the rest


def with_exits(batch: Sequence[Observation], city: Streets) -> list[Observation]:
    """The same, with `next_segment` filled in wherever the next leg is in the batch too."""
    by_journey: defaultdict[object, list[int]] = defaultdict(list)
    for place, o in enumerate(batch):
        by_journey[o.source, o.journey, o.mode].append(place)
    filled, times = list(batch), [(o.wall_time - datetime.min).total_seconds() for o in batch]
    for places in by_journey.values():
        places.sort(key=times.__getitem__)
        way = _guessed if batch[places[0]].journey is None else _following_by_name
        for place, after in way(batch, places, times, city):
            if batch[place].next_segment is None:
                filled[place] = replace(batch[place], next_segment=batch[after].segment)
    return filled


def _guessed(
    batch: Sequence[Observation], places: list[int], times: list[float], city: Streets
) -> Iterator[tuple[int, int]]:
    in_minutes = not any(times[place] % MINUTE_S for place in places)
    slack_s = MINUTE_S if in_minutes else SEAMLESS_S
    last_s = times[places[-1]] + slack_s
    if any(times[place] + batch[place].seconds > last_s for place in places[: len(places) // 2]):
        return
    following = dict(_following_by_minutes(batch, places, times, city)) if in_minutes else {}
    following.update(_following_by_seconds(batch, places, times, city))
    by_road: defaultdict[int, list[int]] = defaultdict(list)
    for place in places:
        by_road[batch[place].segment].append(place)

    def would_be_followed(place: int, like: int) -> bool:
        """Had it taken as long as that other leg."""
        onward = by_road[batch[following[like]].segment]
        at_s = times[place] + times[following[like]] - times[like]
        first = bisect_left(onward, at_s - SEAMLESS_S, key=times.__getitem__)
        return first < len(onward) and times[onward[first]] <= at_s + SEAMLESS_S

    def may_be_chance(legs: list[int], found: list[int]) -> bool:
        if is_traffic and len(found) < _FEWEST_IN_TRAFFIC:
            return True
        if not _is_busy([times[place] for place in legs]):
            return False
        if is_traffic and in_minutes:  # some vehicle leaves the junction in most minutes
            return True
        if len(found) >= _NEARLY_ALL * len(legs):
            return False
        others = [place for place in legs if place not in following]
        chance = sum(map(would_be_followed, others, cycle(found))) / len(others)
        return 2 * chance * len(legs) >= len(found)

    is_traffic = _is_traffic([(times[place], batch[place].seconds) for place in places], slack_s)
    for legs in by_road.values():
        found = [place for place in legs if place in following]
        if found and not may_be_chance(legs, found):
            yield from [(place, following[place]) for place in found]


def _is_traffic(legs: list[tuple[float, float]], slack_s: float) -> bool:
    """Whether more than a few begin, by their starts and times, while another is under way."""
    free_at_s, overlaps = -inf, 0
    for starts_s, seconds in sorted(legs):
        if free_at_s > starts_s + slack_s:
            free_at_s, overlaps = max(free_at_s, starts_s + seconds), overlaps + 1
        else:
            free_at_s = max(free_at_s - SEAMLESS_S, starts_s) + seconds
    return overlaps > (1 - _NEARLY_ALL) * len(legs)


def _is_busy(starts_s: list[float]) -> bool:
    return 2 * sum([late - early <= _BUSY_S for early, late in pairwise(starts_s)]) >= len(starts_s)


def _following_by_name(
    batch: Sequence[Observation], places: list[int], times: list[float], city: Streets
) -> Iterator[tuple[int, int]]:
    pairs = list(pairwise(places))
    is_tied = 1 < len({times[place] for place in places}) < len(places)
    met = sum([_meet(city, batch[one], batch[other]) for one, other in pairs]) if is_tied else inf
    if met < len(pairs) and len(mapped := list(_by_the_map(batch, places, times, city))) > met:
        pairs = mapped
    for place, after in pairs:
        gap_s = times[after] - times[place] - batch[place].seconds
        if gap_s < STOP_S and _meet(city, batch[place], batch[after]):
            yield place, after


def _by_the_map(
    batch: Sequence[Observation], places: list[int], times: list[float], city: Streets
) -> Iterator[tuple[int, int]]:
    """Each leg of a journey and its next. Those that share a minute may come in any order."""
    roads = {id: road for n in places if (road := city.segments.get(id := batch[n].segment))}
    legs = [(times[n], batch[n].segment, batch[n].seconds, n, 0, False) for n in places]
    for piece in find_pieces(legs, roads):
        for one, other in pairwise(piece.legs):
            if piece.is_timed or roads[one[1]].to_node == roads[other[1]].from_node:
                yield one[3], other[3]
            elif roads[other[1]].to_node == roads[one[1]].from_node:
                yield other[3], one[3]


def _following_by_seconds(
    batch: Sequence[Observation], places: list[int], times: list[float], city: Streets
) -> Iterator[tuple[int, int]]:
    """The next leg begins at its junction as it ends, and no other road's does.

    Other vehicles' rows may come between the two, and the more so the slower the leg was.
    """
    legs = [
        (times[place], place, road)
        for place in places
        if (road := city.segments.get(batch[place].segment))
    ]
    touching: defaultdict[int, list[tuple[float, int, Segment]]] = defaultdict(list)
    for leg in legs:
        for junction in junctions(leg[2]):
            touching[junction].append(leg)
    choices = []
    for starts_s, place, road in legs:
        ends_s = starts_s + batch[place].seconds
        ahead, around = dict[int, int](), dict[int, int]()
        for there in (touching[junction] for junction in junctions(road)):
            first = bisect_left(there, (max(ends_s - SEAMLESS_S, nextafter(starts_s, inf)),))
            for at_s, after, onward in there[first : first + MOST_AT_ONCE]:
                if at_s > ends_s + SEAMLESS_S:
                    break
                if onward.segment != road.segment:
                    (ahead if onward.from_node == road.to_node else around)[onward.segment] = after
        choices.append((place, set(ahead.values()), set(around.values())))
    # A map may give a street once for both directions, so a leg that follows no other may do.
    taken = {after for _, straight, _ in choices for after in straight}
    for place, straight, others in choices:
        if len(found := straight or others - taken) == 1:
            yield place, found.pop()


def _following_by_minutes(
    batch: Sequence[Observation], places: list[int], times: list[float], city: Streets
) -> Iterator[tuple[int, int]]:
    """Each leg and its next. Whole minutes do not put legs in order, so the map must.

    The next is the only one that leaves its junction in a minute in which it may have ended.
    """
    leaving: dict[tuple[int, int], int | None] = {}
    endings = []
    for place in places:
        if road := city.segments.get(batch[place].segment):
            minute = int(times[place] // MINUTE_S)
            start = road.from_node, minute
            leaving[start] = None if start in leaving else place
            endings.append((place, road.to_node, minute + int(batch[place].seconds // MINUTE_S)))
    following: dict[int, int] = {}
    for place, junction, minute in endings:
        found = {leaving.get((junction, minute), place), leaving.get((junction, minute + 1), place)}
        if len(found := found - {place}) == 1 and (after := found.pop()) is not None:
            following[place] = after
    for first in sorted(following.keys() - following.values()):
        row = [first]
        while row[-1] in following:
            row.append(following.pop(row[-1]))
        if times[first] < times[row[-1]]:  # legs that all have one time may be several vehicles'
            yield from pairwise(row)


def _meet(city: Streets, one: Observation, other: Observation) -> bool:
    road, next_road = city.segments.get(one.segment), city.segments.get(other.segment)
    if road is None or next_road is None or one.segment == other.segment:
        return False
    return not set(junctions(road)).isdisjoint(junctions(next_road))
