"""A hub, as a phone that is linked to it sees it."""

from typing import Final

from hivewise.routing.messages import OtherHomes, View, unpack_seats
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import HOP, KEEPS, Way
from hivewise.routing.ring import FIRST_LISTED, NOTHING
from hivewise.routing.rosters import same_hubs

UNSEEN: Final = View(NOTHING, steady=True, supermajority=False, list_number=1 << 62)
"""An advised home is believed until it speaks, since it labels its own replies."""
STEP_S: Final = 0.15
"""Between a phone's ticks while something is amiss."""
PATIENCE_S: Final = 1.0
"""Before two sides are taken to be two, or a late tick for a pause."""


class Home:
    __slots__ = (
        "absent", "edition", "elsewhere", "kept", "lags", "link", "others", "owes_roster",
        "relieved", "resumed", "sent", "sent_stamp", "settled", "settled_stamp", "view", "zones",
    )  # fmt: skip

    def __init__(self, link: Neighbour) -> None:
        self.link = link
        self.view, self.zones = UNSEEN, UNSEEN.zones
        self.absent = 0
        """The hubs that it cannot reach, those beyond its list included."""
        self.kept = Way(link, KEEPS)
        self.elsewhere = Way(link, KEEPS - HOP)
        """The phone's table: one entry for the zones that this home keeps, one for the rest."""
        self.sent = self.settled = self.sent_stamp = self.settled_stamp = 0
        """The latest versions of the phone's summary that it was sent, and has delivered."""
        self.others: OtherHomes | None = None
        """The phone's other homes, as this one was last told them."""
        self.relieved = False
        """Whether another agent has taken over, so that this one is sent no more."""
        self.resumed = False
        """Whether it was sent only what had changed since an earlier link."""
        self.lags = False
        """Whether it was sent offers while its map was older, and so may have dropped some."""
        self.edition, self.owes_roster = UNSEEN.edition, False
        """Of the latest roster that it was asked for, and whether that has yet to come."""

    def see(self, view: View) -> None:
        link = self.link
        self.view, self.zones = view, view.zones
        self.absent = unpack_seats(view.absent) | -1 << view.seats
        self.elsewhere.first = KEEPS - HOP - (link.usual_rtt_s if link.alias_key else 0.0)

    def has_another_roster(self, edition: int) -> bool:
        told = self.view.edition
        return self.owes_roster or not (same_hubs(told, edition) or same_hubs(told, self.edition))

    @property
    def is_agent(self) -> bool:
        return bool(self.sent) and not self.relieved

    @property
    def seat(self) -> int:
        return 0 if self.link.member is None else self.link.member.seat

    @property
    def is_stranded(self) -> bool:
        """A volunteer that is cut off from the listed hubs."""
        return self.seat < FIRST_LISTED and not self.view.supermajority

    def merit_as_adviser(self) -> tuple[bool, bool, bool, float]:
        view = self.view
        return not view.retiring, view.supermajority, not self.is_stranded, -self.link.cost()

    def misses(self, other: "Home") -> bool:
        return other.link.member is not None and bool(self.absent >> other.seat & 1)


def home_of(homes: list[Home], link: Neighbour) -> Home | None:
    for home in homes:
        if home.link is link:
            return home
    return None
