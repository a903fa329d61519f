"""The calls behind `hivewise notice`."""

import asyncio
import time
from typing import Final

from hivewise.api.errors import BadRequest, NotAllowed, Unavailable
from hivewise.api.notices import MOST_SEGMENTS, NoticeGiven, Notices, NoticeWanted
from hivewise.api.outcomes import notice_of
from hivewise.api.when import unix_s_of
from hivewise.model.context import MODES
from hivewise.model.notices import LONGEST_NOTICE_S, MOST_FACTOR, PATIENCE_S, RoadNotice
from hivewise.node.device import Device
from hivewise.node.fleet.survey import roll_call
from hivewise.node.threads import in_thread
from hivewise.routing.peer import Peer
from hivewise.routing.phone.role import Phone

_LOOK_S: Final = 0.02


async def give_notice(device: Device, wanted: NoticeWanted) -> NoticeGiven:
    """At a fog box: close or slow some roads until a time, or clear that. Ends with the receipt."""
    if device.config.kind != "fog":
        raise NotAllowed("only a fog box can give a notice, and this node is a phone")
    notices, lasts_s = _checked(device, wanted)
    router, ends_at = device.desk.router, time.monotonic() + PATIENCE_S
    with device.driver:
        if not isinstance(router, Peer) or isinstance(router.role, Phone):
            raise Unavailable("this box is suspended, or is no hub yet; try another")
        waiting = router.role.noticing.give(notices, lasts_s)
    while waiting and time.monotonic() < ends_at:
        await asyncio.sleep(_LOOK_S)
    if waiting:
        raise Unavailable(
            f"no receipt came for {len(waiting):,} of {len(notices):,} segments, so riders may or"
            " may not be told. Give it again once `hivewise fleet` shows two thirds of the boxes"
            " up, and no zone short of keepers"
        )
    return NoticeGiven(len(notices), round(lasts_s))


def _checked(device: Device, wanted: NoticeWanted) -> tuple[dict[int, RoadNotice | None], float]:
    """By permanent id, and how long they last."""
    ids, factor = device.ids, wanted.factor
    if wanted.closed + wanted.clear + (factor is not None) != 1:
        raise BadRequest("give just one of closed, a factor and clear")
    if factor is not None and not 1 < factor <= MOST_FACTOR:
        raise BadRequest(f"a factor is over 1 and at most {MOST_FACTOR}, not {factor:g}")
    if not 0 < len(wanted.segments) <= MOST_SEGMENTS:
        raise BadRequest(f"a notice is for 1 to {MOST_SEGMENTS:,} segments")
    for id in wanted.segments:
        if not ids.is_open(id):
            raise ids.why_not_open(id)
    roads = [road for id in wanted.segments if (road := ids.permanent(id)) is not None]
    if wanted.clear:
        if wanted.modes:
            raise BadRequest("a road has one notice, which is cleared for all modes; name none")
        return dict.fromkeys(roads), 0.0
    if wanted.until is None:
        raise BadRequest("say until when the notice holds")
    calendar, now = device.desk.calendar, time.time()
    until = unix_s_of(wanted.until, calendar, now)
    if not now < until <= now + LONGEST_NOTICE_S:
        raise BadRequest(
            f"a notice must end within the next {LONGEST_NOTICE_S / 86_400:g} days, and by this"
            f" box's clock it is {calendar.local(now):%Y-%m-%d %H:%M} in the city"
        )
    modes = sum({1 << MODES.index(mode) for mode in wanted.modes or MODES})
    terms = factor or 0.0, modes, int(until), device.desk.name
    return {road: RoadNotice(road, *terms) for road in roads}, until - now


async def list_notices(device: Device, _: None) -> Notices:
    """The notices in force, by the word of every box in reach."""
    members, reports = await roll_call(device)
    found = {one.segment: one for report in reports for one in report.notices}
    ids, clock, city, seating = device.ids, device.zone, device.city, members.seating
    heard = {report.seat for report in reports if not report.catching_up}

    def unheard() -> int:
        places = [city.place_of[zone] for zone in city.zones if seating.names.keys() - heard]
        return sum(heard.isdisjoint(seating.keepers(place, seating.listed)) for place in places)

    listed = [notice_of(one, ids.own(road), clock) for road, one in sorted(found.items())]
    return Notices(listed, await in_thread(unheard))
