"""What routing needs to know of maps, so that nodes can take a new one each in its own time.

Along one line of revisions an id means one road, in one zone, at one place on the ring. So such
nodes agree about every road that both have. Any other peer is *foreign*: no offer, query or ask
crosses to it. A revision is known here by its number, counted from the register's first map.
"""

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
