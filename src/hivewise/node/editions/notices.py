"""Tells a node's neighbours which edition it holds, and keeps what they say. It does no I/O.

It opens no link and has no regular timer, so a phone at rest stays silent. Such a phone hears of a
new edition in the first packet of its next link.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import date
from math import inf
from typing import Final

import msgspec

from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.model.calendar import Calendar
from hivewise.node.editions.choice import BOX, Held, Signed, choose
from hivewise.node.editions.disputes import (
    EVERY_DAY,
    LATER_DAYS,
    digest_so_far,
    disputed_days,
    rules_differ,
)
from hivewise.node.editions.messages import Notice
from hivewise.pki.edition import NO_EDITION, Edition, MapName

LINKS_A_TURN: Final = 32
TURN_S: Final = 0.01
"""A hub with thousands of phones tells them in turns, and serves questions in between."""
_DECODE_HEADER: Final = msgspec.msgpack.Decoder(
    tuple[bytes, MapName | None, Calendar | None]
).decode


@dataclass(slots=True)
class Neighbour:
    link: Link
    notice: Notice | None = None
    held: Held | None = None
    """What its notice stands for, once the header has come, unless its word counts for nothing."""
    unreadable: bool = False
    """Whether its header has come and is of no use, as when another authority signed it."""
    shown: str = ""
    """The name of the last header that it was sent."""


class Notices:
    def __init__(
        self, own: Held, held: Held, verify: Callable[[bytes], Edition | None],
        today: Callable[[], date],
    ) -> None:  # fmt: skip
        self.own, self.held = own, held
        self.has_boxes = True
        """False once the list of hubs shows that the network has none."""
        self.chosen = choose(own, held, [])
        """What this node should come to hold."""
        self.doubted: frozenset[int] = frozenset()
        """The days on which its calendar is about to change, or is not that of one of its hubs."""
        self.on_change: Callable[[], None] = lambda: None
        self._verify, self._today = verify, today
        self._notice = self._describe()
        self.restart(Agenda(0.0))

    def restart(self, agenda: Agenda) -> None:
        """The node has joined or left the network, so it has no links."""
        self._agenda = agenda
        self._all: dict[Link, Neighbour] = {}
        self._heeded: dict[Link, Neighbour] = {}
        """Hubs, and any phone with a newer edition. So a hub's phones cost it no pass."""
        self._untold: list[Neighbour] = []
        self._rested_at, self._is_due = -inf, False
        self._reconsider()

    def hold(self, own: Held, held: Held) -> None:
        self.own, self.held = own, held
        self._reconsider()

    def heard(self) -> Iterator[tuple[Link, Held]]:
        return ((each.link, each.held) for each in self._heeded.values() if each.held)

    def rivals(self) -> Iterator[tuple[Link, Held]]:
        """The neighbours that go by their own files as this node does, and have other files.

        Nothing shows which is mistaken, so they refuse each other until an edition is published.
        """
        mine = self.held
        if mine.first_hand:
            for link, held in self.heard():
                if held.first_hand and held.rank[:2] == mine.rank[:2] and held.name != mine.name:
                    yield link, held

    @property
    def is_awaited(self) -> bool:
        """Whether no hub that it has called has spoken yet, or a header is on its way."""
        if not self._heeded:
            return any(link.session.dialled for link in self._all)
        return any(
            (each.notice.number, each.notice.standing) > (self._notice.number, 0)
            for each in self._heeded.values()
            if each.notice and not (each.held or each.unreadable)
        )

    @property
    def has_other_rules(self) -> bool:
        return self._notice.other_rules

    def with_other_rules(self) -> int:
        """How many neighbours have."""
        return sum(each.notice.other_rules for each in self._all.values() if each.notice)

    def strangers(self) -> list[str]:
        """The neighbours with a newer edition that this node cannot verify."""
        return [
            each.link.name
            for each in self._heeded.values()
            if each.unreadable and each.notice and each.notice.number > self._notice.number
        ]

    # What the links report

    def linked(self, link: Link) -> None:
        self._all[link] = Neighbour(link)
        self._tell(self._all[link])

    def unlinked(self, link: Link) -> None:
        self._all.pop(link, None)
        if self._heeded.pop(link, None):
            self._reconsider_soon()

    def on_notice(self, link: Link, notice: Notice) -> None:
        if (neighbour := self._all.get(link)) is None:
            return
        neighbour.notice = notice
        if self._lacks_header(neighbour):
            self._tell(neighbour)
        if link.session.role != "phone" or notice.number > self._notice.number:
            neighbour.held = self._read(link, notice, neighbour.held)
            neighbour.unreadable = not neighbour.held and bool(
                notice.header or neighbour.unreadable
            )
            self._heeded[link] = neighbour
            self._reconsider_soon()

    def _read(self, link: Link, notice: Notice, before: Held | None) -> Held | None:
        known = next(
            (h for h in (self.held, before, self.chosen) if h and h.name == notice.name), None
        )
        if (known := known or self._in_header(notice.header)) is None:
            return None
        # What is not signed is taken only from a hub, and is a box's own only if a box says so.
        role = link.session.role
        standing = 0 if role == "phone" else min(notice.standing, BOX)
        first_hand = notice.first_hand and standing > 0 and (standing < BOX or role == "fog")
        since = notice.since if standing else 0
        return Held(known.map, known.calendar, known.signed, standing, since, first_hand)

    def _in_header(self, header: bytes) -> Held | None:
        try:
            signed, name, calendar = _DECODE_HEADER(header)
            _ = calendar and calendar.clock
        except Exception:  # it is from a peer, and the reader of time zones raises many kinds
            return None
        if (edition := self._verify(signed) if signed else NO_EDITION) is None:
            return None
        name, calendar = edition.map or name, edition.calendar or calendar
        return Held(name, calendar, Signed(edition, signed)) if name and calendar else None

    # What follows from it

    def _reconsider_soon(self) -> None:
        """Each pass is over all the hubs in sight, and all may speak at once. So a node rests
        between passes, for a turn for every `LINKS_A_TURN` of them.
        """
        now = self._agenda.now
        if now >= self._rested_at:
            self._rested_at = now + len(self._heeded) // LINKS_A_TURN * TURN_S
            self._reconsider()
        elif not self._is_due:
            self._is_due = True
            self._agenda.at(self._rested_at, self._end_rest)

    def _end_rest(self) -> None:
        self._rested_at, self._is_due = -inf, False
        self._reconsider_soon()

    def _reconsider(self) -> None:
        self.chosen = choose(
            self.own, self.held, [held for _, held in self.heard()], self.has_boxes
        )
        calendar, today = self.held.calendar, self._today()
        others = {self.chosen.calendar}
        for _, held in () if self.held.first_hand else self.heard():
            if held.first_hand and held.rank[:2] == self.held.rank[:2]:
                others.add(held.calendar)
        doubted = {day for other in others for day in disputed_days(calendar, other, today)}
        for neighbour in self._heeded.values():
            if (notice := neighbour.notice) and self._awaits_calendar(neighbour, notice):
                agrees_so_far = notice.so_far == digest_so_far(calendar, today)
                doubted.add(LATER_DAYS if agrees_so_far else EVERY_DAY)
        self.doubted = frozenset(doubted)
        if (notice := self._describe()) != self._notice:
            self._notice = notice
            if not self._untold:
                self._agenda.at(self._agenda.now, self._tell_some)
            self._untold = list(self._all.values())
        self.on_change()

    def _awaits_calendar(self, neighbour: Neighbour, notice: Notice) -> bool:
        """Its header is on the way. Till then any date may be of another kind than it seems."""
        mine = self._notice
        is_ahead = (notice.number, notice.standing) >= (
            mine.number,
            mine.standing + mine.first_hand,
        )
        awaited = neighbour.held is None and not neighbour.unreadable
        return awaited and is_ahead and notice.calendar != mine.calendar

    def _describe(self) -> Notice:
        held = self.held
        word = *held.rank, held.first_hand
        is_signed = held.signed.edition.calendar is not None
        odd = not is_signed and rules_differ(self.own.calendar, held.calendar, self._today())
        return Notice(held.name, held.calendar.digest, *word, other_rules=odd)

    def _tell_some(self) -> None:
        some, self._untold = self._untold[:LINKS_A_TURN], self._untold[LINKS_A_TURN:]
        for neighbour in some:
            self._tell(neighbour)
        if self._untold:
            self._agenda.at(self._agenda.now + TURN_S, self._tell_some)

    def _tell(self, neighbour: Neighbour) -> None:
        header = _header_of(self.held) if self._lacks_header(neighbour) else b""
        so_far = digest_so_far(self.held.calendar, self._today())
        notice = msgspec.structs.replace(self._notice, so_far=so_far, header=header)
        neighbour.shown = notice.name if notice.header or neighbour.shown == notice.name else ""
        neighbour.link.send(notice)

    def _lacks_header(self, neighbour: Neighbour) -> bool:
        mine, theirs = self._notice, neighbour.notice
        if theirs is None or mine.name in (theirs.name, neighbour.shown):
            return False
        return (mine.number, mine.standing) > (theirs.number, 0)


def _header_of(held: Held) -> bytes:
    edition = held.signed.edition
    unsigned = None if edition.map else held.map, None if edition.calendar else held.calendar
    return msgspec.msgpack.encode((held.signed.header, *unsigned))
