"""Builds the next map of a register from a source in its own ids."""

from collections.abc import Mapping
from hashlib import blake2s
from itertools import count
from typing import Final

from msgspec.structs import replace

from hivewise.maps.overlaying import overlay
from hivewise.model.carrying import STAYS
from hivewise.model.citymap import CityMap, Renaming
from hivewise.model.comparing import Comparison, Same, compare, shape_of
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
    kept |= {id: now for id, now in _reopened(old, source, found).items() if id not in decided}
    return found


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


def _reopened(old: CityMap, source: CityMap, found: Comparison) -> dict[int, int]:
    """Retired roads that are back exactly as they were, as when a bad export is put right."""
    taken, carry = set(found.kept.values()), found.carry or STAYS
    alike: dict[tuple[int, ...], tuple[list[int], list[int]]] = {}
    for id, was in old.retired.items():
        alike.setdefault(tuple(map(round, shape_of(carry(was.road)))), ([], []))[0].append(id)
    for id, road in source.segments.items() if alike else ():
        if id not in taken and (both := alike.get(tuple(map(round, shape_of(road))))):
            both[1].append(id)
    return {was[0]: now[0] for was, now in alike.values() if len(was) == len(now) == 1}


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
