"""Which records a keeper names to a fellow that pulls from it.

Usually those are the changes in its log since the last pull. But a fellow that is new to this run,
or is further behind than the log reaches, takes up the log at its end, and *compares* the tables
for the rest. It sends its own digests, zone after zone, and is told the records of the buckets that
differ. Its *position* is the zone and spot that this has reached.

Each page has the log's changes first. So once a page has come to the log's end, the fellow has been
told of everything before its position, and those zones are merged whatever is still to come.
"""

from typing import Final

from hivewise.routing.hub.messages import COMPARED, Changes, Pull
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.sliced_work import SLICE
from hivewise.routing.hub.storage.table import Held

START: Final = 0, 0
_PAGE: Final = 2 * SLICE
"""In answers. A page's records may all be fetched in one message, and filed in one turn."""
_LEAST: Final = 8
"""A record counts as so many at least."""
_DIGEST_BYTES: Final = 16_000
"""In a pull. It may have one table's more."""
_ZONE_BYTES: Final = 24


def add_digests(pull: Pull, tables: Tables) -> None:
    """It compares no zone that it has yet to read, or it would fetch what is on its own disk."""
    first, room = pull.position[0], _DIGEST_BYTES
    if first >= COMPARED:
        return
    pull.until = max(first, tables.read_until)
    for zone in sorted([zone for zone in tables.all if first <= zone < pull.until]):
        if room <= 0:
            pull.until = zone
            break
        table = tables.all[zone]
        pull.digests.append((zone, table.origin.at, digests := table.buckets.digests()))
        room -= _ZONE_BYTES + len(digests)
    pull.unsure = [zone for zone in pull.unsure if first <= zone < pull.until]


def fill(changes: Changes, pull: Pull, tables: Tables, is_anew: bool) -> list[int]:
    """Returns those of the fellow's unsure zones that are merged once it has this page."""
    log, room = tables.filing.log, _PAGE
    changes.cursor, changes.position = log.cursor, pull.position
    if is_anew and pull.position != START:
        changes.position, changes.more = START, not changes.is_reading
        return []
    for held in () if is_anew else log.since(pull.cursor):
        if room <= 0:
            changes.cursor, changes.more = held.logged - 1, True
            return []
        if (held.zone, held.spot) < pull.position:
            room -= _name(held, changes)
    if changes.is_reading:
        return []
    if pull.position[0] < pull.until:
        changes.position = _compare(changes, pull, tables, room)
        changes.more = changes.position[0] < COMPARED
    return [zone for zone in pull.unsure if zone < changes.position[0]]


def _compare(changes: Changes, pull: Pull, tables: Tables, room: int) -> tuple[int, int]:
    for zone, origin_at, digests in pull.digests:
        if (table := tables.all.get(zone)) is None:
            continue
        first_spot, last_spot = pull.position[1] if zone == pull.position[0] else 0, -1
        # A table with another origin keeps only the records that it hears named.
        known = digests if origin_at == table.origin.at else b""
        for held in table.buckets.differing(known, first_spot):
            if room <= 0 and held.spot != last_spot:
                return zone, last_spot + 1 if last_spot >= 0 else first_spot
            room, last_spot = room - _name(held, changes), held.spot
    return pull.until, 0


def _name(held: Held, changes: Changes) -> int:
    changes.heads.append((held.zone, held.node, held.number, held.lacks_figures))
    return max(held.size, _LEAST)
