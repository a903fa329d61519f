"""The authority's side of an edition: what may follow the last one, and its file."""

from hivewise.links.authority import Authority
from hivewise.maps.body import write_body
from hivewise.maps.mapfile import MapFile
from hivewise.maps.sources import open_map
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.comparing import Comparison, compare
from hivewise.pki.edition import EDITION_FILE, Edition, copy_with_header, edition_in
from hivewise.pki.identity import CertificateError


def publish(
    authority: Authority,
    city: MapFile | None = None,
    calendar: Calendar | None = None,
    *,
    new_register: bool = False,
) -> Edition:
    """Whichever is left out stays as the last edition had it. Raises `CertificateError`."""
    path = authority.folder / EDITION_FILE
    with authority.editions() as editions:
        last = editions.last
        name = last.map
        if city is not None:
            if last.map and last.map.digest not in city.lineage:
                if not new_register:
                    raise CertificateError(_not_after(city, last, str(path)))
                if edition_in(path).map == last.map:
                    _check_no_id_is_reused(open_map(path), city)
            name = city.name
        elif name and edition_in(path).map != name:
            raise CertificateError(f"{path} has lost the last edition's map; give --map again")
        edition = Edition(editions.next_number, name, calendar or last.calendar)
        if city is None and name:
            copy_with_header(path, path, editions.sign(edition))
        else:
            write_body(city, path, signed=editions.sign(edition))
    return edition


def take_up(authority: Authority, edition: Edition, city: MapFile | None) -> None:
    """After a restore: the edition that the hubs go by, or `NO_EDITION`, with its map."""
    with authority.editions(recovering=True) as editions:
        if edition.number >= max(editions.last.number, 1):
            write_body(city, authority.folder / EDITION_FILE, signed=editions.sign(edition))


def _check_no_id_is_reused(old: CityMap, new: CityMap) -> None:
    """A node with no `map` keeps the ids that it enrolled with, so both sets will be in use."""
    roads = [*old.segments.values(), *(was.road for was in old.retired.values())]
    shared = [(was, now) for was in roads if (now := new.segments.get(was.segment))]
    found = compare(roads, new, geographic=old.geographic) if shared else None
    reused = [was.segment for was, now in shared if found and not _stays(was, now, found, old)]
    if reused:
        raise CertificateError(
            f"{len(reused):,} of this map's ids, such as {reused[0]}, may mean other roads in the"
            " last edition, and apps would get the wrong roads' times. Give each road the id that"
            " it has there, or one that has never been used"
        )


def _stays(was: Segment, now: Segment, found: Comparison, old: CityMap) -> bool:
    """A road may be rebuilt between its junctions, or leave its id to a part when it is split.

    That may have happened in an earlier edition, which then gave the new road another id.
    """
    id = was.segment
    if any(found.kept.get(heir.segment) == id for heir in old.successors(id)):
        return True
    if id in found.kept:
        return found.kept[id] == id
    heirs = [heir.segment for heir in found.successors.get(id, ())]
    return id in heirs or junctions(was) == junctions(now)


def _not_after(city: MapFile, last: Edition, path: str) -> str:
    is_related = last.map and last.map.register == city.register
    cause = "is older than, or was not built after," if is_related else "was not built after"
    return (
        f"this map {cause} that of edition {last.number}, so its ids may mean other roads."
        f" Run `hivewise map build SOURCE --out MAP --after {path}`, and publish that"
    )
