"""Translates between the ids that a node's apps use and the network's permanent ones.

The config's `map` says which ids the apps use. Usually it is a map of the network's own register,
old or new, and nothing is translated. If an edition was built from that file, the edition has the
table. Any other file is compared with the edition, once.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from typing import Final, Self

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.model.carrying import STAYS, Carry, carry_of
from hivewise.model.citymap import CityMap, Renaming, Segment, Successor, junctions
from hivewise.model.comparing import compare
from hivewise.model.returning import find_again, junctions_kept

_SAMPLE: Final = 32


class RoadNotOpen(BadRequest):
    """The id is sound, but the network's map has no such road at present."""

    def __init__(self, message: str, successors: list[int] | None) -> None:
        super().__init__(message)
        self.successors = successors
        """Of a retired road: those that the apps have ids for. None if it is new, or in doubt."""


class Table(msgspec.Struct, frozen=True):
    """By the apps' ids. A road that has the same id on both maps is left out."""

    renamed: dict[int, int] = {}
    lost: dict[int, tuple[Successor, ...]] = {}
    """The roads that the network lacks, or that are in doubt, with any roads that they became."""

    @classmethod
    def between(cls, own: CityMap, city: CityMap) -> Self:
        found = compare(own.segments.values(), city, geographic=own.geographic)
        if city.retired and found.carry and len(found.kept) < len(own.segments):
            found.kept.update(_retired_since(own, city, found.kept, found.carry))
        if len(found.kept) < len(own.segments):
            found.kept.update(_by_elimination(own, city, found.kept))
        renamed = {id: kept for id, kept in found.kept.items() if id != kept}
        lost = {id: found.successors.get(id, ()) for id in own.segments if id not in found.kept}
        return cls(renamed, lost)

    def keeps_ids_of(self, own: CityMap) -> bool:
        """A CSV that names any open road otherwise has ids of its own, which it may add to."""
        if own.is_csv and (self.renamed or any(self.lost.values())):
            return False
        return 2 * (len(self.lost) + len(self.renamed)) < len(own.segments)


class AppIds:
    def __init__(
        self, own: CityMap, city: CityMap,
        compared: Callable[[CityMap, CityMap], Table] = Table.between,
    ) -> None:  # fmt: skip
        """It may take a pass over the map, so a running node makes it on another thread."""
        self.map = own
        """The apps'."""
        self.city = city
        """The network's."""
        self._is_earlier = own.digest in city.lineage
        # The first map has its file's digest, and a later one may be built from that file again.
        # Only a CSV's apps can have the file's own ids, which that one's table then translates.
        renaming = (
            Renaming({}, {})
            if self._is_earlier and not own.is_csv
            else city.renaming_of(own.digest)
        )
        self.same = city.digest in own.lineage if renaming is None else not renaming.permanent
        """Whether the apps use permanent ids. They may then name roads that their map lacks."""
        table = compared(own, city) if renaming is None and not self.same else Table()
        self._renaming, self._lost = renaming or Renaming.of(table.renamed), table.lost
        self._names_newer = self._is_earlier or (renaming is None and table.keeps_ids_of(own))
        """Whether an id that the apps' map lacks is the network's, as after a new register."""
        self.names_all = self.same or (
            self._names_newer
            and not self._renaming.permanent
            and not any(id in city.segments for id in table.lost)
        )
        """Whether the apps know each of the network's roads by its permanent id."""
        self.carry = STAYS if own.digest == city.digest else self._find_carry()
        """From the apps' coordinates to the network's."""
        self.drawn_on = city if self.carry == STAYS else own
        """The newest map in the apps' coordinates."""

    def _find_carry(self) -> Carry:
        own, city = self.map, self.city
        ids = {road.segment for road in own.sample(_SAMPLE)}
        ids.update(id for s in city.sample(_SAMPLE) if (id := self.own(s.segment)) is not None)
        pairs = [
            (was, now)
            for id in sorted(ids)
            if (permanent := self.permanent(id)) is not None
            and (was := own.segments.get(id))
            and (now := city.segments.get(permanent))
        ]
        is_same = not pairs and own.frame == city.frame
        return STAYS if is_same else carry_of(pairs, city, own.geographic)

    def permanent(self, id: int) -> int | None:
        if self.same or (self._is_earlier and id not in self.map.segments):
            return id
        if id not in self.map.segments:
            is_known = id in self.city.zone_of or id in self.city.retired
            return id if self._names_newer and is_known else None
        if id in self._lost:
            return None
        return self._renaming.permanent.get(id, id)

    def is_open(self, id: int) -> bool:
        return (permanent := self.permanent(id)) is not None and permanent in self.city.zone_of

    def own(self, permanent: int) -> int | None:
        """The apps' id for one of the network's roads, if they have one."""
        id = self._renaming.own.get(permanent, permanent)
        return id if self.permanent(id) == permanent else None

    def road(self, id: int) -> Segment | None:
        """As the network describes it, or else as the apps' map does. Its id is then the apps'."""
        if (permanent := self.permanent(id)) is not None:
            if road := self.city.segments.get(permanent):
                return road
            if retired := self.city.retired.get(permanent):
                return retired.road
        return self.map.segments.get(id)

    def successors(self, id: int) -> tuple[Successor, ...]:
        """In permanent ids."""
        permanent = self.permanent(id)
        return self._lost.get(id, ()) if permanent is None else self.city.successors(permanent)

    def check_unchanged(self, before: "AppIds", ids: Iterable[int]) -> None:
        """For a call that began under other ids."""
        for id in ids if before.map is not self.map else ():
            if before.map.segments.get(id) not in (None, self.map.segments.get(id)):
                raise BadRequest(
                    f"the map changed during this call, and segment {id} is no longer"
                    " the same road; nothing was done. Call again with the new map's ids"
                )

    def warnings(self) -> list[str]:
        text = (
            f"{len(self._lost):,} of the {len(self.map.segments):,} roads on this node's map are"
            " not on the network's, or are in doubt; give this node the network's, or publish this"
            " one with `hivewise map build --after` (`--same` settles doubts) and `ca publish`"
        )
        if self.city.digest in self.map.lineage[:-1]:
            return ["this node's map is newer than the network's; publish it to put it in force"]
        return [text] if self._lost else []

    def why_not_open(self, id: int) -> BadRequest:
        """For an id that names none of the network's present roads."""
        if self.road(id) is None:
            known = len((self.city if self.names_all else self.map).segments)
            return BadRequest(f"segment {id} is not among the {known:,} on this node's map")
        if (road := self.permanent(id)) is None or road not in self.city.retired:
            text = f"segment {id} is on this node's map, but the network's is older or newer"
            return RoadNotOpen(text, None)
        heirs = [self.own(heir.segment) for heir in self.successors(id)]
        named = [heir for heir in heirs if heir is not None]
        text = f"segment {id} is retired"
        if named:
            text += f"; its successors are {', '.join(map(str, named))}"
        if len(named) < len(heirs):
            text += "; give this node the new map, whose ids name the roads that replace it"
        return RoadNotOpen(text, named)


def _by_elimination(own: CityMap, city: CityMap, kept: dict[int, int]) -> dict[int, int]:
    """For a file that an edition was built from, so long ago that its table has been dropped.

    Each of its roads has a permanent id from then, even one that the operator has since let move
    far. It is the one that no other has taken, and that has its id or its junctions.
    """
    built = [n for n, revision in enumerate(city.revisions) if revision.source == own.digest]
    later = city.revisions[built[-1] + 1 :] if built else ()
    table = next((one.renaming.permanent for one in later if one.renaming is not None), None)
    if table is None:
        return {}

    def by_id(road: Segment) -> list[int]:
        now = table.get(road.segment, road.segment)
        return [now] if now in city.segments else []

    def by_junctions(road: Segment) -> list[int]:
        """A junction is known by the other roads that meet there, or else by its id."""
        ends = tuple([junction_of.get(end, end) for end in junctions(road)])
        meeting = city.meeting().get(ends[0]) or ()
        return [other.segment for other in meeting if junctions(other) == ends]

    junction_of = junctions_kept(own, city, kept)
    sample = [road for road in own.sample(_SAMPLE) if road.segment in kept]
    finders = [
        find
        for find in (by_id, by_junctions)
        if 2 * sum(kept[road.segment] in find(road) for road in sample) > len(sample)
    ]
    taken = set(kept.values()).union(*(revision.turnover for revision in later))
    lost = (road for road in own.segments.values() if road.segment not in kept)
    found = {road.segment: {id for find in finders for id in find(road)} - taken for road in lost}
    claims = Counter(id for some in found.values() for id in some)
    return {was: id for was, some in found.items() for id in some if len(some) == claims[id] == 1}


def _retired_since(
    own: CityMap, city: CityMap, kept: dict[int, int], carry: Carry
) -> dict[int, int]:
    """A road keeps its permanent id when it is closed, split or joined."""
    lost, taken = [s for s in own.segments.values() if s.segment not in kept], set(kept.values())
    retired = (was.road for id, was in city.retired.items() if id not in taken)
    former = CityMap(retired, geographic=city.geographic)
    return find_again(lost, carry, former, junctions_kept(own, city, kept)).kept
