"""Builds the next map of a register from a source in its own ids."""

from collections.abc import Mapping
from hashlib import blake2s
from itertools import count
from typing import Final

from msgspec.structs import replace

from hivewise.maps.overlaying import overlay
from hivewise.model.carrying import STAYS
from hivewise.model.citymap import CityMap, Renaming, Successor
from hivewise.model.comparing import Comparison, Same, compare
from hivewise.model.returning import find_again, is_copy, junctions_kept
from hivewise.model.revising import revise

ID_BYTES: Final = 6
"""Few enough digits for a JavaScript number."""


def match_roads(
    old: CityMap, source: CityMap, same: Same | None, decided: Mapping[int, int | None]
) -> Comparison:
    """`decided` is the operator's word: the source's id for a road, or None to retire it."""
    by_lines = old.lines and source.lines and not same
    found = overlay(old, source) if by_lines else _compared(old, source, same)
    given = set(decided.values())
    kept = {id: now for id, now in found.kept.items() if id not in decided and now not in given}
    kept |= {id: now for id, now in decided.items() if now is not None}
    successors = {
        id: heirs
        for id, heirs in found.successors.items()
        if id not in decided and given.isdisjoint(heir.segment for heir in heirs)
    }
    left = {id: tuple(n for n in some if n not in given) for id, some in found.doubts.items()}
    doubts = {id: some for id, some in left.items() if some and id not in decided}
    found = Comparison(kept, successors, doubts, found.carry)
    return _with_reopened(old, source, found, decided) if old.retired else found


def _compared(old: CityMap, source: CityMap, same: Same | None) -> Comparison:
    """A converter that keeps ids keeps its own, so the last source's are the ones to compare."""
    permanent, own = map(dict, old.revisions[-1].renaming or Renaming({}, {}))
    roads = [
        replace(road, segment=own.get(road.segment, road.segment)) for road in old.segments.values()
    ]
    kept, successors, doubts, carry = compare(roads, source, geographic=old.geographic, same=same)
    return Comparison(
        {permanent.get(id, id): now for id, now in kept.items()},
        {permanent.get(id, id): heirs for id, heirs in successors.items()},
        {permanent.get(id, id): some for id, some in doubts.items()},
        carry,
    )


def _with_reopened(
    old: CityMap, source: CityMap, found: Comparison, decided: Mapping[int, int | None]
) -> Comparison:
    """Retired roads may be back, as after roadworks, or when a bad export is put right.

    One that is back exactly takes its place again from an open road that is only like it.
    """
    carry, (kept, successors, doubts, _) = found.carry or STAYS, found
    only_like = {
        now: id
        for id, now in kept.items()
        if id not in decided and not is_copy(carry(old.segments[id]), source.segments[now])
    }
    taken = set(kept.values()) - only_like.keys()
    free = (road for road in source.segments.values() if road.segment not in taken)
    back = find_again(
        (was.road for id, was in old.retired.items() if id not in decided),
        carry,
        CityMap(free, geographic=source.geographic),
        junctions_kept(old, source, kept),
        set(only_like).union(*doubts.values()),
    )
    for now in only_like.keys() & back.kept.values():
        del kept[only_like[now]]
        successors[only_like[now]] = (Successor(now, 1.0, 1.0, (0.0, 0.0)),)
    kept |= back.kept
    # A road that has passed its history on, or a new one that has been given some, needs no word.
    known = {heir.segment for some in successors.values() for heir in some} | only_like.keys()
    for id, some in back.doubts.items():
        if not old.successors(id) and (new := tuple(now for now in some if now not in known)):
            doubts[id] = new
    return found


def build_after(old: CityMap, source: CityMap, found: Comparison) -> CityMap:
    """`old` itself if nothing has changed."""
    permanent = {own: id for id, own in found.kept.items()}
    used = {*old.segments, *old.retired}
    permanent |= {own: own for own in source.segments if own not in permanent and own not in used}
    used.update(source.segments)
    for own in sorted(source.segments.keys() - permanent.keys()):
        # Drawn by a hash, so that building again gives the same map, and any other map other ids.
        seeds = (f"{old.digest} {source.digest} {own} {turn}".encode() for turn in count())
        draws = (int.from_bytes(blake2s(seed, digest_size=ID_BYTES).digest()) for seed in seeds)
        permanent[own] = next(id for id in draws if id not in used)
        used.add(permanent[own])
    roads = [replace(road, segment=permanent[own]) for own, road in source.segments.items()]
    is_same = len(roads) == len(old.segments) and source.digest == old.revisions[-1].source
    if is_same and all(old.segments.get(road.segment) == road for road in roads):
        return old
    successors = {
        id: [replace(heir, segment=permanent[heir.segment]) for heir in heirs]
        for id, heirs in found.successors.items()
    }
    carry = found.carry or STAYS
    return revise(old, roads, successors, source=source, permanent=permanent, carry=carry)
