"""Makes the next map of a register: roads keep their zones, and zones their places."""

from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from hashlib import blake2s
from itertools import groupby
from typing import Final

import msgspec
from msgspec.structs import replace

from hivewise.model.carrying import RESURVEY_M, STAYS, Carry
from hivewise.model.citymap import LINE, CityMap, Renaming, Retired, Revision, Segment, Successor

_RENAMINGS: Final = 3
"""So many source files' tables are kept. Each may be as long as the map."""


def revise(
    old: CityMap,
    roads: Iterable[Segment],
    successors: Mapping[int, Sequence[Successor]] | None = None,
    *,
    source: CityMap | None = None,
    permanent: Mapping[int, int] | None = None,
    carry: Carry = STAYS,
    edition: int = 0,
) -> CityMap:
    """`roads` are all that are open, in permanent ids. Any other road of `old` is retired.

    `source` is the same roads in their file's own ids, which `permanent` translates.
    `carry` brings the retired roads along to new coordinates.
    An `edition` makes it as if it had been published, which simulations need.
    """
    permanent = permanent or {}
    lines = {permanent.get(own, own): line for own, line in source.lines.items()} if source else {}
    new = CityMap(roads, geographic=(source or old).geographic, lines=lines)
    kept = [id for id in new.segments if id in old.segments]
    gone = {
        id: Retired(road, old.zone_of[id], tuple((successors or {}).get(id, ())))
        for id, road in old.segments.items()
        if id not in new.segments
    }
    new.retired = {id: was for id, was in old.retired.items() if id not in new.segments} | gone
    if has_moved := _has_moved(old, new, kept):
        new.retired = {id: replace(was, road=carry(was.road)) for id, was in new.retired.items()}
    new.zone_of = _zones(old, new, kept)
    new.lay_out(_places(old, set(new.zone_of.values())))

    source_digest, renaming = (source or new).digest, Renaming.of(permanent)
    facts = old.digest, new.digest, source_digest, sorted(gone.items())
    new.digest = blake2s(msgspec.msgpack.encode(facts), digest_size=6).hexdigest()
    turnover = sorted(gone.keys() | (new.segments.keys() - kept))
    revision = Revision(new.digest, source_digest, renaming, turnover)
    new.revisions = _with_few_tables([*old.revisions, revision])
    new.frame = new.digest if has_moved else old.frame
    return new.as_edition(edition) if edition else new


def _zones(old: CityMap, new: CityMap, kept: list[int]) -> dict[int, int]:
    """A new road joins the zone of the roads round it. After a new origin, no square tells that."""
    square_of = new.zone_of
    usual: dict[int, int] = {}
    for id in sorted(kept):
        if (zone := old.zone_of[id]) == square_of[id] or square_of[id] not in usual:
            usual[square_of[id]] = zone

    def zone_of(id: int, square: int) -> int:
        if id in old.zone_of:
            return old.zone_of[id]
        return old.retired[id].zone if id in old.retired else usual.get(square, square)

    return {id: zone_of(id, square) for id, square in square_of.items()}


def _places(old: CityMap, zones: set[int]) -> dict[int, int]:
    """New zones are spread evenly between their neighbours."""
    places, edges = dict(old.place_of), [0, *old.place_of.values(), LINE - 1]
    for after, run in groupby(sorted(zones - places.keys()), lambda z: bisect_left(old.zones, z)):
        added, first, last = list(run), edges[after], edges[after + 1]
        for rank, zone in enumerate(added, 1):
            places[zone] = first + (last - first) * rank // (len(added) + 1)
    return dict(sorted(places.items()))


def _with_few_tables(revisions: list[Revision]) -> list[Revision]:
    tabled = [n for n, each in enumerate(revisions) if each.renaming and each.renaming.own]
    for index in tabled[:-_RENAMINGS]:
        revisions[index] = revisions[index]._replace(renaming=None)
    return revisions


def _has_moved(old: CityMap, new: CityMap, kept: list[int]) -> bool:
    if old.geographic != new.geographic:
        return True
    pairs = ((old.segments[id], new.segments[id]) for id in kept)
    stayed = sum(new.distance_m(now, was.x, was.y) <= RESURVEY_M for was, now in pairs)
    return 2 * stayed <= len(kept)
