"""Reads one GTFS-Realtime message of vehicle positions, from a file or a URL."""

import urllib.request
from collections.abc import Mapping
from http.client import HTTPException
from typing import Final, NamedTuple

from google.protobuf.message import DecodeError  # type: ignore[import-untyped]
from google.transit.gtfs_realtime_pb2 import FeedMessage

from hivewise.api.errors import Unavailable
from hivewise.transit.gtfs import Place

MOST_BYTES: Final = 64 << 20
_TIMEOUT_S: Final = 20.0
_YEARS_S: Final = range(10**9, 2**32)


class Position(NamedTuple):
    vehicle: str
    trip: str
    at_s: int
    place: Place
    is_dated: bool
    """If not, it has the message's time, and may be an old one again."""
    start: str = ""
    """When its run was due to begin, which tells the runs of a trip that repeats apart."""
    sequence: int = -1
    stop: str = ""
    """The `stop_sequence` and the id of the stop that it is at or heading for, if the feed says."""


class Snapshot(NamedTuple):
    at_s: int
    positions: list[Position]


def is_url(source: str) -> bool:
    return source.lower().startswith(("http://", "https://"))


def download(url: str, headers: Mapping[str, str]) -> bytes:
    """Its messages leave the URL out, since that may hold a key."""
    request = urllib.request.Request(url)
    for name, value in headers.items():
        request.add_unredirected_header(name, value)
    try:
        with urllib.request.urlopen(request, timeout=_TIMEOUT_S) as reply:
            content: bytes = reply.read(MOST_BYTES + 1)
            return content
    except (OSError, HTTPException) as error:
        raise Unavailable(f"the feed is down: {error}") from None


def snapshot_of(content: bytes) -> Snapshot:
    """Raises ValueError."""
    if len(content) > MOST_BYTES:
        raise ValueError(f"the feed is over {MOST_BYTES >> 20} MB")
    try:
        (message := FeedMessage()).ParseFromString(content)
    except DecodeError:
        message = FeedMessage()
    if not message.HasField("header"):
        is_text = content.lstrip()[:1] in (b"<", b"{", b"[")
        why = "a web page or JSON" if is_text else "cut short or damaged" if content else "empty"
        raise ValueError(f"the feed is no GTFS-Realtime protocol buffer: it is {why}")
    vehicles = [(one.id, one.vehicle) for one in message.entity if one.HasField("vehicle")]
    if message.entity and not vehicles:
        raise ValueError("the feed has no vehicle positions; is it of trip updates or alerts?")
    at_s = message.header.timestamp or max([one.timestamp for _, one in vehicles], default=0)
    if vehicles and at_s not in _YEARS_S:
        raise ValueError(f"the feed's time, {at_s}, is not in seconds since 1970")
    positions = [
        Position(
            one.vehicle.id or one.vehicle.label or id, one.trip.trip_id, one.timestamp or at_s,
            (one.position.longitude, one.position.latitude), bool(one.timestamp),
            one.trip.start_time,
            one.current_stop_sequence if one.HasField("current_stop_sequence") else -1, one.stop_id,
        )
        for id, one in vehicles
        if (one.timestamp or at_s) in _YEARS_S and one.trip.trip_id
        and one.trip.schedule_relationship != one.trip.CANCELED
        and abs(one.position.longitude) <= 180 and 0 < abs(one.position.latitude) <= 90
    ]  # fmt: skip
    return Snapshot(at_s, positions)
