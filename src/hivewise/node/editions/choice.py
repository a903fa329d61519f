"""Which of the editions in sight a node should hold.

A signed edition with a higher number always wins. Where the authority has signed no map or no
calendar, each node has its config's, and gives way to nodes of higher standing.
Nothing is counted, so a node that is away has no say.
"""

from collections.abc import Sequence
from hashlib import blake2s
from typing import Final

import msgspec
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.pki.edition import NO_EDITION, Edition, MapName

PHONE: Final = 0
RELAY: Final = 1
LISTED_RELAY: Final = 2
BOX: Final = 3


class Signed(msgspec.Struct, frozen=True):
    edition: Edition = NO_EDITION
    header: bytes = b""
    lapsed: bool = False
    """Whether no trusted authority signed it. A new authority signs the same number again."""

    @property
    def number(self) -> int:
        return self.edition.number - self.lapsed


class Held(msgspec.Struct, frozen=True):
    """A map and a calendar, and on whose word a node holds them."""

    map: MapName
    calendar: Calendar
    signed: Signed = Signed()
    standing: int = PHONE
    """Of the node whose files gave what the authority has not signed."""
    since: int = 0
    """When that node first had those files, in Unix milliseconds by its own clock."""
    first_hand: bool = False
    """Whether the holder is that node."""

    def under(self, signed: Signed) -> "Held":
        """With whatever a newer edition has in place of its own."""
        edition = signed.edition
        if signed.number <= self.number:
            return self
        if edition.map and edition.calendar:
            return Held(edition.map, edition.calendar, signed)
        calendar = edition.calendar or self.calendar
        return replace(self, map=edition.map or self.map, calendar=calendar, signed=signed)

    @property
    def number(self) -> int:
        return self.signed.number

    @property
    def name(self) -> str:
        meaning = f"{self.number} {self.map.digest} {self.calendar.digest}"
        return blake2s(meaning.encode(), digest_size=6).hexdigest()

    @property
    def rank(self) -> tuple[int, int, int]:
        return self.number, self.standing, self.since


def choose(own: Held, held: Held, heard: Sequence[Held], has_boxes: bool = True) -> Held:
    """`own` is from this node's files, `held` is in force, and `heard` are its neighbours'."""
    newest = max([own, held, *heard], key=lambda each: each.number).signed
    own, held, *heard = (each.under(newest) for each in (own, held, *heard))
    # A retired box's word lapses. Relays know that from the list of hubs, and phones from relays.
    highest = BOX if has_boxes else LISTED_RELAY
    if own.standing == PHONE:
        highest = max([each.standing for each in heard], default=PHONE) or BOX
    held, *heard = (
        each if each.first_hand or each.standing <= highest else replace(each, standing=PHONE)
        for each in (held, *heard)
    )
    # Two boxes that differ each keep their own, since neither can know which is mistaken.
    leads = held.first_hand or own.rank > held.rank
    mine = own if leads else held
    others = [each for each in heard if not leads or each.rank[:2] > own.rank[:2]]
    best = max([mine, *others], key=lambda each: each.rank)
    # A box that is heard now outweighs any report of one, whatever their clocks said.
    present = [each for each in others if each.first_hand and each.rank[:2] == best.rank[:2]]
    if present:
        best = max(present, key=lambda each: (each.name == held.name, each.since))
    is_no_news = best.name == mine.name and best.rank <= mine.rank
    return mine if is_no_news else replace(best, first_hand=False)
