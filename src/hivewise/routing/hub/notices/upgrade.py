"""0.9.0 kept each road's notice as a record among the deposits of its zone.

Those rows are deleted only once the book has them on its own disk. A start that is cut off before
then merges them again, which changes nothing.
"""

from bisect import bisect_left
from collections.abc import Iterator
from typing import Final

from hivewise.model.notices import LONGEST_NOTICE_S
from hivewise.routing import saved
from hivewise.routing.hub.messages import Order
from hivewise.routing.hub.notices.giving import kept_until, latest_loss
from hivewise.routing.hub.notices.roads import spot_of
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.interface import Host

_NAME: Final = "notice "


def is_notice_row(key: bytes) -> bool:
    return key[:1] == saved.RECORD and key[6:].startswith(_NAME.encode())


def take_rows(shelved: dict[bytes, bytes]) -> dict[bytes, bytes]:
    """Out of those that the tables will read."""
    found, records = dict[bytes, bytes](), saved.by_zone(shelved)
    for zone, its in list(records.items()):
        first = saved.key_of(saved.RECORD, zone, _NAME)
        start, end = bisect_left(its.keys, first), bisect_left(its.keys, first + b"\xff")
        found.update(zip(its.keys[start:end], its.rows[start:end], strict=True))
        del its.keys[start:end], its.rows[start:end]
        if not its.keys:
            del records[zone]
    for key in found:
        shelved.pop(key, None)
    return found


def orders_in(rows: dict[bytes, bytes], header: saved.Header, host: Host) -> Iterator[Order]:
    for key, data in rows.items():
        if (row := read_row(data)[0]) is not None:
            id, head, until = int(key.rpartition(b" ")[2]), row.head, row.until + header.shift_s
            retired = host.city.retired.get(id)
            road = host.city.segments.get(id) if retired is None else retired.road
            is_known = header.register == host.city.register
            spot = spot_of(road) if road is not None and is_known else (0, 0, 0.0, 0.0)
            yield Order(
                head.number, head.notice, header.register, {id: spot}, until - head.after_ms / 1000,
                kept_until(until - LONGEST_NOTICE_S), header.era, latest_loss(host),
            )  # fmt: skip
