"""A hub, as a phone that is linked to it sees it."""

from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.labels import Contact
from hivewise.routing.messages import View
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import HOP, KEEPS, RELAYS, Way
from hivewise.routing.ring import NOTHING

UNSEEN: Final = View(NOTHING, steady=False, calm=False, missing=[])
STEP_S: Final = 0.15
"""Between a phone's ticks while something is amiss."""
PATIENCE_S: Final = 1.0
"""Before a silent home is replaced, a standby steps up, or two sides are taken to be two."""


class Home:
    __slots__ = (
        "contact", "elsewhere", "kept", "link", "relieved", "sent", "settled", "span", "view",
    )  # fmt: skip

    def __init__(self, link: Neighbour, contact: Contact) -> None:
        self.link, self.contact = link, contact
        self.view, self.span = UNSEEN, UNSEEN.span
        self.kept = Way(link, KEEPS)
        self.elsewhere = Way(link, KEEPS - HOP)
        """The phone's table: one entry for the stretch that this home keeps, one for the rest."""
        self.sent = self.settled = 0
        """The latest versions of the phone's summary that it was sent, and has delivered."""
        self.relieved = False
        """Whether another agent has taken over, so that this one is sent no more."""

    def see(self, view: View) -> None:
        link = self.link
        self.view, self.span = view, view.span
        link.share = link.hello.capacity if view.scarce and link.hello is not None else 0
        detour = HOP + (link.usual_rtt_s if link.alias_key else 0.0)
        self.elsewhere.first = RELAYS if view.scarce else KEEPS - detour

    @property
    def is_agent(self) -> bool:
        return bool(self.sent) and not self.relieved

    @property
    def address(self) -> Address:
        card = self.link.card
        return self.link.session.address if card is None else card.address
