"""Matches a ride on this device and stores its legs. The fixes last only as long as the call."""

import datetime as dt
import struct
from functools import partial
from hashlib import blake2b
from itertools import starmap
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.api.errors import BadRequest, Conflict
from hivewise.api.rides import Ride, RideLeg
from hivewise.matching.course import Steps
from hivewise.matching.rides import Timed, in_order, match_ride, off_the_map
from hivewise.matching.roads import Roads
from hivewise.model.citymap import CityMap
from hivewise.model.context import Mode, Weather
from hivewise.model.ends import driven
from hivewise.model.holdback import FEWEST_LEGS
from hivewise.model.journeys import find_journeys
from hivewise.model.observation import Observation
from hivewise.node.device import Device
from hivewise.node.runtime.atlas import drawn_map
from hivewise.node.store.store import Store
from hivewise.node.store.trip import name_of
from hivewise.node.threads import in_thread

_FIX: Final = struct.Struct("<3d")
_AT_ONCE: Final = 1024


class Recording(NamedTuple):
    fixes: list[Timed]
    has_zone: bool
    """Whether its times said their offset from UTC."""
    mode: Mode | None
    weather: Weather
    id: str | None


async def store_ride(device: Device, ride: Recording) -> Ride:
    ids, zone, spread = device.ids, device.zone, device.desk.workload.spread
    city, mode = drawn_map(ids), ride.mode or device.config.mode or "car"
    async with device.desk.workload.ride_turn:
        journey = ride.id or await spread(_digest(in_order(ride.fixes)))
        legs, timed, names = await spread(_matched(city, ride, mode, journey, zone))
        if device.config.kind == "phone" and timed:  # a box may be sent a whole fleet's rides
            await device.archive.call(partial(_refuse_overlap, device.archive.store, timed, zone))
        if device.controls.hide_ends:
            timed = await in_thread(_with_ends_to_hide, timed, city, zone)
        if not timed:
            return Ride(0, 0, journey, legs)
        for last in {leg.source: place for place, leg in enumerate(timed)}.values():
            timed[last] = replace(timed[last], ongoing=False)
        receipt = await device.observe(timed, ids)
    if receipt.conflict is None:
        return Ride(receipt.stored, receipt.duplicates, journey, legs)
    stored = await device.archive.call(partial(device.archive.store.named, names))
    if not _is_same_ride(stored, ride, mode, ids.city, zone):
        raise Conflict(
            f"id {journey!r} names a different ride, or this one with another mode, weather or map;"
            " nothing was stored. To replace it, erase that journey first"
        )
    return Ride(0, len(timed), journey, legs)


def _refuse_overlap(store: Store, legs: list[Observation], zone: dt.tzinfo) -> None:
    """Nobody is on two rides at once, and three exports of one would be enough to publish it."""
    first_s, last_s = _entered_s(legs[0], zone), _entered_s(legs[-1], zone) + legs[-1].seconds
    for id, other in store.around(legs[0].wall_time, legs[-1].wall_time):
        journey = other.journey
        is_other_ride = journey and journey != legs[0].journey and id.startswith(_prefix(journey))
        if is_other_ride and first_s < _entered_s(other, zone) + other.seconds / 2 < last_s:
            raise Conflict(
                f"this ride overlaps journey {journey!r} in time, so it may be another export of"
                " it; nothing was stored. To replace that journey, erase it first"
            )


def _entered_s(leg: Observation, zone: dt.tzinfo) -> float:
    return leg.time.replace(tzinfo=leg.time.tzinfo or zone).timestamp()


def _prefix(journey: str) -> str:
    """How the ids of a ride's legs begin."""
    return blake2b(journey.encode(), digest_size=8).hexdigest()


def _is_same_ride(
    stored: list[Observation], ride: Recording, mode: Mode, city: CityMap, zone: dt.tzinfo
) -> bool:
    """Whether those legs differ from this ride's only because an earlier map made them."""
    if {(leg.mode or "car", leg.weather) for leg in stored} != {(mode, ride.weather)}:
        return False
    if ride.id is None:  # so its name is a digest of these very fixes
        return True
    first_s, last_s = min(ride.fixes)[0], max(ride.fixes)[0]
    times_s = [_entered_s(leg, zone) for leg in stored]
    is_within = first_s <= min(times_s) and max(times_s) <= last_s
    return is_within and any(leg.segment not in city.segments for leg in stored)


def _digest(fixes: list[Timed]) -> Steps[str]:
    digest = blake2b(digest_size=8)
    for first in range(0, len(fixes), _AT_ONCE):
        digest.update(b"".join(starmap(_FIX.pack, fixes[first : first + _AT_ONCE])))
        yield
    return f"ride-{digest.hexdigest()}"


def _matched(
    city: CityMap, ride: Recording, mode: Mode, journey: str, zone: dt.tzinfo
) -> Steps[tuple[list[RideLeg], list[Observation], list[str]]]:
    """Its legs, the timed ones, and the name that each leg would have in the store.

    The roads are read afresh, so that a retry breaks ties as the first try did.
    """
    try:
        roads = Roads(city, mode)
    except ValueError as error:
        raise BadRequest(str(error)) from None
    found = yield from match_ride(roads, ride.fixes, mode)
    if not found:
        raise BadRequest(f"{off_the_map(roads, ride.fixes, mode)}; nothing was stored")
    prefix = _prefix(journey)
    legs, timed, names = list[RideLeg](), list[Observation](), list[str]()
    at_start = next((leg.stops for leg in found if leg.seconds), 0)
    for number, (road, enters_s, seconds, stops) in enumerate(found):
        time = dt.datetime.fromtimestamp(enters_s, zone)
        offset = dt.timezone(time.utcoffset() or dt.timedelta()) if ride.has_zone else None
        legs.append(RideLeg(road.segment, time := time.replace(tzinfo=offset), seconds))
        id, source = f"{prefix}-{number}", _source(stops - at_start)
        names.append(name_of(source, id))
        if seconds is not None:  # so it was left by a junction, and another leg follows
            timed.append(Observation(
                road.segment, time, ride.weather, seconds, id, mode=ride.mode, source=source,
                journey=journey, ongoing=True, next_segment=found[number + 1].road.segment,
            ))  # fmt: skip
        yield
    return legs, timed, names


def _source(stops: int) -> str | None:
    """The store cannot tell a stop from a slow tunnel, but hides ends where the source changes."""
    return f"after-stop-{stops}" if stops else None


def _with_ends_to_hide(
    legs: list[Observation], city: CityMap, zone: dt.tzinfo
) -> list[Observation]:
    """One or two legs that stand alone are all ends, but the store would not take them for any."""
    each = [driven(leg, zone) for leg in legs]
    journeys = (one.legs for one in find_journeys(each, city) if len(one.legs) >= FEWEST_LEGS)
    safe = {leg for journey in journeys for leg in journey}
    return [leg for leg, key in zip(legs, each, strict=True) if key in safe]
