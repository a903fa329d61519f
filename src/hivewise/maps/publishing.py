"""The authority's side of an edition: what may follow the last one, and its file."""

from hivewise.maps.body import write_body
from hivewise.maps.mapfile import MapFile
from hivewise.model.calendar import Calendar
from hivewise.model.revising import publishing
from hivewise.pki.authority import Authority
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
        name, published = last.map, last.published
        if city is not None:
            if last.map and last.map.digest not in city.lineage:
                if not new_register:
                    raise CertificateError(_not_after(city, last, str(path)))
                published = ()
            name, published = city.name, publishing(city, editions.next_number, published)
        elif name and edition_in(path).map != name:
            raise CertificateError(f"{path} has lost the last edition's map; give --map again")
        edition = Edition(editions.next_number, name, calendar or last.calendar, published)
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


def _not_after(city: MapFile, last: Edition, path: str) -> str:
    is_related = last.map and last.map.register == city.register
    cause = "is older than, or was not built after," if is_related else "was not built after"
    return (
        f"this map {cause} that of edition {last.number}, so its ids may mean other roads."
        f" Run `hivewise map build SOURCE --out MAP --after {path}`, and publish that"
    )
