"""What routing needs to know of maps, so that nodes can take a new one each in its own time.

Along one line of revisions an id means one road, in one zone, at one place on the ring. So such
nodes agree about every road that both have. Any other peer is *foreign*: no offer, query or ask
crosses to it. A revision is known here by its number, counted from the register's first map.
"""

from math import inf

from hivewise.model.citymap import CityMap
from hivewise.routing.greetings import MAX_LINEAGE, MapName


def revision_of(city: CityMap) -> int:
    return len(city.revisions) - 1


def name_of(city: CityMap) -> MapName:
    latest = [int(one.digest, 16) & 0xFFFF for one in city.revisions[-MAX_LINEAGE:]]
    return MapName(city.register, revision_of(city), latest[::-1])


def is_foreign(city: CityMap, theirs: MapName) -> bool:
    """Two maps that were each built after a third may have given one id to different roads."""
    older, newer = sorted([name_of(city), theirs], key=lambda name: name.revision)
    ancestor = newer.lineage[newer.revision - older.revision :][:1]
    return older.register != newer.register or ancestor not in ([], older.lineage[:1])


def turnover_after(city: CityMap, revision: int) -> set[int]:
    """The roads that have been added or retired since."""
    return {road for later in city.revisions[revision + 1 :] for road in later.turnover}


class NewRoads:
    """The roads that some hub has lately lacked. It dropped their offers, so keepers are unsure."""

    def __init__(self) -> None:
        self.until: dict[int, float] = {}
        """For each revision that was the hubs' oldest, when that stops mattering."""
        self._between, self._roads = (0, 0), set[int]()

    def note(self, revision: int, until: float) -> None:
        self.until[revision] = max(self.until.get(revision, -inf), until)

    def oldest(self, now: float) -> int:
        self.until = {revision: at for revision, at in self.until.items() if at > now}
        return min(self.until)

    def after(self, revision: int, city: CityMap) -> set[int]:
        if (between := (revision, revision_of(city))) != self._between:
            self._between, self._roads = between, turnover_after(city, revision)
        return self._roads
