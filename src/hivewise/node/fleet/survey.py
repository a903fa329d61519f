"""The call behind `hivewise fleet`: the list of hubs, who is present, and their reports."""

import asyncio
from collections import Counter
from itertools import groupby
from typing import TYPE_CHECKING

from msgspec.structs import replace

from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.fleet import Box, Fleet, ShortZone
from hivewise.model.citymap import CityMap
from hivewise.node.config import join_address
from hivewise.node.device import Device
from hivewise.node.fleet.messages import MAX_WAIT_MS, Report
from hivewise.node.threads import in_thread
from hivewise.pki.identity import date_text
from hivewise.routing.greetings import Member
from hivewise.routing.ring import Seating, seats_in

if TYPE_CHECKING:  # a phone loads no hub code
    from hivewise.routing.hub.membership.view import Membership


async def roll_call(device: Device) -> "tuple[Membership, list[Report]]":
    census = device.peering.census
    gathered: asyncio.Queue[list[Report]] = asyncio.Queue()
    with device.driver:
        if census is None or (members := census.members()) is None:
            raise BadRequest("this node is no hub; ask a fog box that is on the list")
        seats = seats_in(members.present & members.seating.counted)
        census.gather(members, seats, MAX_WAIT_MS, gathered.put_nowait)
    try:
        return members, await asyncio.wait_for(gathered.get(), 3 * MAX_WAIT_MS / 1000)
    except TimeoutError:
        raise Unavailable("this box left the network while it was asking the others") from None


async def fleet(device: Device, _: None) -> Fleet:
    """Every listed box's state, the zones that are short of keepers, and phones by version."""
    members, reports = await roll_call(device)
    # A city's zones take too long for the loop that answers questions.
    running = members.present | members.of_other_protocol
    known = members.directory[members.seat].name, members.seating, dict(members.directory), running
    return await in_thread(_describe, *known, reports, device.city)


def _describe(
    own: str, seating: Seating, members: dict[int, Member], present: int, reports: list[Report],
    city: CityMap,
) -> Fleet:  # fmt: skip
    by_seat = {report.seat: report for report in reports}
    up = {*seats_in(present), *by_seat}
    boxes, retiring, short, phones = list[Box](), list[Box](), [], Counter[str]()
    for seat, name in sorted(seating.holders.items(), key=lambda held: held[1]):
        address = join_address(*members[seat].address) if seat in members else None
        box = Box(name, seat in up, seating.sector_of[seat], address)
        if (told := by_seat.get(seat)) is not None:
            box = _with_report(box, told)
            phones.update(told.phones)
        if seat not in seating.retired:
            boxes.append(box)
        elif box.up:  # it ceases to be a hub when it has handed over
            retiring.append(box)
    for zone in city.zones if seating.names.keys() - up else ():
        keepers = seating.keepers(city.place_of[zone], seating.listed)
        down = sorted(seating.names[seat] for seat in keepers if seat not in up)
        if 2 * len(down) > len(keepers):
            short.append(ShortZone(zone, len(keepers), down))
    settled = max([0, *[report.settled for report in reports]])
    stuck = _runs_of({zone for report in reports for zone in report.stuck}, city)
    versions = dict(phones.most_common())
    return Fleet(own, boxes, short, versions, retiring, seating.number, settled, stuck)


def _runs_of(zones: set[int], city: CityMap) -> list[tuple[int, int]]:
    every = sorted({*zones, *city.zones})
    runs = [list(run) for is_in, run in groupby(every, zones.__contains__) if is_in]
    return [(run[0], run[-1]) for run in runs]


def _with_report(box: Box, told: Report) -> Box:
    return replace(
        box,
        version=told.version,
        edition=told.edition,
        load_percent=told.load,
        vouching=told.vouching,
        certificate_expires=date_text(told.expires_at),
        epoch=told.epoch,
        zones_catching_up=told.catching_up,
        zones_handing_over=told.handing_over,
        stuck_zones=told.stuck,
    )
