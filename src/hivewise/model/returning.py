"""Pairs retired roads with the roads of another map that no open road accounts for.

A retired road has no neighbours to bear it out, and no line. So it must have its place, its length
and its junctions, by what the open roads show those to have become.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from itertools import product

from hivewise.model.carrying import Carry, in_its_place, reach_of
from hivewise.model.citymap import CityMap, Segment, is_track, junctions
from hivewise.model.comparing import Comparison, shape_of


def junctions_kept(old: CityMap, new: CityMap, kept: Mapping[int, int]) -> dict[int, int]:
    found: dict[int, int] = {}
    ends = {road.segment: junctions(road) for road in new.segments.values()}
    for road in old.segments.values():
        if road.segment in kept:
            found.update(zip(junctions(road), ends.get(kept[road.segment], ()), strict=False))
    return found


def find_again(
    roads: Iterable[Segment],
    carry: Carry,
    city: CityMap,
    junction_of: Mapping[int, int],
    contested: Container[int] = (),
) -> Comparison:
    """`city` has only the roads that they may be. Only an exact copy wins a `contested` one."""
    pairs = [
        (_likeness(was, now, junction_of, now.segment in contested), was.segment, now.segment)
        for was in (carry(road) for road in roads)
        for now in in_its_place(city, was, reach_of(was) + carry.slack_m)
    ]
    kept: dict[int, int] = {}
    for likeness, by_id in product((3, 2, 1), (False, True)):  # a loop's two directions tie
        taken = set(kept.values())
        some = [(a, b) for n, a, b in pairs if n >= likeness and a not in kept and b not in taken]
        some = [(a, b) for a, b in some if a == b or not by_id]
        olds, news = Counter(a for a, _ in some), Counter(b for _, b in some)
        kept |= {a: b for a, b in some if olds[a] == news[b] == 1}
    doubts, taken = dict[int, tuple[int, ...]](), set(kept.values())
    for likeness, a, b in sorted(pairs):
        if likeness >= 0 and a not in kept and b not in taken:
            doubts[a] = (*doubts.get(a, ()), b)
    return Comparison(kept, {}, doubts, carry)


def is_copy(was: Segment, now: Segment) -> bool:
    return [*map(round, shape_of(was))] == [*map(round, shape_of(now))]


def _likeness(was: Segment, now: Segment, junction_of: Mapping[int, int], contested: bool) -> int:
    """3 for a copy, or else how many junctions bear it out. Negative if it leads elsewhere."""
    if is_copy(was, now):
        return 3
    ends = tuple(junction_of.get(end, end) for end in junctions(was))
    agree = [a == b for a, b in zip(ends, junctions(now), strict=True)]
    known = (end in junction_of for end in junctions(was))
    is_turned = not any(agree) and not set(ends).isdisjoint(junctions(now))
    if is_turned or any(is_known and not fits for is_known, fits in zip(known, agree, strict=True)):
        return -1
    is_of_its_kind = (
        len({(one.ferry, "car" in one.modes, is_track(one)) for one in (was, now)}) == 1
    )
    return sum(agree) if is_of_its_kind and not contested else 0
