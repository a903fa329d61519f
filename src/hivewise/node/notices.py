"""The calls behind `hivewise notice`."""

import asyncio
import time
from typing import TYPE_CHECKING, Final

from hivewise.api.errors import BadRequest, NotAllowed, Unavailable
from hivewise.api.notices import MOST_SEGMENTS, NoticeGiven, Notices, NoticeWanted
from hivewise.api.outcomes import notice_of
from hivewise.api.replies import Notice
from hivewise.api.when import unix_s_of
from hivewise.model.context import MODES
from hivewise.model.notices import (
    LONGEST_NOTICE_S,
    MOST_FACTOR,
    MOST_ROADS,
    PATIENCE_S,
    RoadNotice,
)
from hivewise.node.device import Device
from hivewise.node.runtime.desk import Desk
from hivewise.node.threads import in_thread
from hivewise.routing.peer import Peer
from hivewise.routing.phone.role import Phone

if TYPE_CHECKING:  # a phone loads no hub code
    from hivewise.routing.hub.notices.board import Board

_LOOK_S: Final = 0.02
_LISTED_A_TURN: Final = 500


def board_of(desk: Desk) -> "Board | None":
    """Call it within the driver. Only a box that is in the network has one."""
    router = desk.router
    if not isinstance(router, Peer) or isinstance(router.role, Phone):
        return None
    members = router.role.members_now()
    return router.role.board if router.role.board.spreading.is_box(members.seat) else None


async def give_notice(device: Device, wanted: NoticeWanted) -> NoticeGiven:
    """At a fog box: close or slow some roads until a time, or clear that. Ends with the receipt."""
    if device.config.kind != "fog":
        raise NotAllowed("only a fog box can give a notice, and this node is a phone")
    roads, terms, lasts_s = _checked(device, wanted)
    ends_at = time.monotonic() + PATIENCE_S
    with device.driver:
        if (board := board_of(device.desk)) is None:
            raise Unavailable("this box is suspended, or is no hub yet; try another")
        if not board.noticing.has_room_for(roads):
            raise BadRequest(
                f"notices and clearings can name at most {MOST_ROADS:,} different segments within"
                f" {LONGEST_NOTICE_S / 86_400:g} days. Those that they have named can still be"
                " given another, or cleared"
            )
        command = board.noticing.give(roads, terms, lasts_s)
    try:
        while command.waiting and not command.is_outbid and time.monotonic() < ends_at:
            await asyncio.sleep(_LOOK_S)
    finally:
        board.noticing.give_up(command)
    if command.waiting and command.is_outbid:
        raise Unavailable(
            "another notice, which this box had yet to hear of, stands for some of these segments;"
            " give this one again to replace it"
        )
    if command.waiting:
        raise Unavailable(
            f"no receipt came for {len(command.waiting):,} of {len(roads):,} segments, so riders"
            " may or may not be told. Give it again once `hivewise fleet` shows two thirds of the"
            " boxes up, and no zone short of keepers"
        )
    return NoticeGiven(len(roads), round(lasts_s))


def _checked(device: Device, wanted: NoticeWanted) -> tuple[set[int], RoadNotice | None, float]:
    """The permanent ids, the terms, and how long they last."""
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
    roads = {road for id in wanted.segments if (road := ids.permanent(id)) is not None}
    if wanted.clear:
        if wanted.modes:
            raise BadRequest("a road has one notice, which is cleared for all modes; name none")
        return roads, None, 0.0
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
    return roads, RoadNotice(0, factor or 0.0, modes, int(until), device.desk.name), until - now


async def list_notices(device: Device, _: None) -> Notices:
    """The notices in force, as this box has them."""
    with device.driver:
        if (board := board_of(device.desk)) is None:
            raise BadRequest("this node is no hub; ask a fog box that is on the list")
        is_sure = board.notices.is_sure()
    found, work = list[RoadNotice](), 0
    for some in board.notices.listing():
        found += some
        if (work := work + 1 + len(some)) >= _LISTED_A_TURN:
            work = 0
            await asyncio.sleep(0)
    ids, clock = device.ids, device.zone

    def described() -> list[Notice]:
        found.sort(key=lambda one: one.segment)
        return [notice_of(one, ids.own(one.segment), clock) for one in found]

    return Notices(await in_thread(described), 0 if is_sure else len(device.city.zones))
