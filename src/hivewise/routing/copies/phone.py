"""A phone's part in copies: it links to the volunteers that its hub names, and may be one."""

from collections.abc import Callable
from math import inf
from typing import Any, Final

from hivewise.links.wire import Address
from hivewise.routing.copies.messages import Appoint, Copy, Refer, Referral
from hivewise.routing.copies.volunteer import Volunteer
from hivewise.routing.messages import Question
from hivewise.routing.params import GRACE_S
from hivewise.routing.parts import Parts
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rule import Whereabouts

_EAGER: Final = 4.0
"""A phone that asks so many questions a second dials volunteers before it needs each."""
_DIAL_S: Final = 1.0
"""A volunteer that has not answered a dial by then is given up."""
_FULL_S: Final = 0.5
"""A volunteer that has sent this phone away is left alone for so long."""


class _Choice:
    """Which of one keeper's volunteers this phone asks."""

    def __init__(self, referral: Referral) -> None:
        self.referral, self.until = referral, -inf
        self.address: Address | None = None
        self.dialled_at = -inf


class PhoneCopies:
    def __init__(self, parts: Parts, where: Whereabouts) -> None:
        self._parts, self._agenda, self._where = parts, parts.host.agenda, where
        self.volunteer = Volunteer(parts, where)
        self._choices: dict[int, _Choice] = {}
        self._by_zone: dict[int, list[_Choice]] = {}
        self._links: dict[Address, Neighbour] = {}
        self._shunned: dict[Address, float] = {}

    def handlers(self) -> dict[type, Callable[[Neighbour, Any], None]]:
        return {
            Refer: self._on_refer,
            Appoint: self.volunteer.on_appoint,
            Copy: self.volunteer.on_copy,
            Question: self.volunteer.on_question,
        }

    def takes(self, link: Neighbour) -> bool:
        """Whether a link is between an asker and a volunteer, and so is no home's."""
        address, volunteer = link.session.address, self.volunteer
        if link.session.role == "fog" or link.member is not None:
            return False
        chosen = any(choice.address == address for choice in self._choices.values())
        calls = volunteer.hub is not None and not link.session.dialled
        if calls:
            volunteer.called(link)
        if self._choices and (chosen or calls):
            self._links[address] = link
        return chosen or calls

    # Its own questions

    def is_referred(self) -> bool:
        now = self._agenda.now
        return bool(self._choices) and any(now < one.until for one in self._choices.values())

    def links_for(self, zone: int) -> list[Neighbour]:
        """To the volunteers that it may ask there. None can judge a witness."""
        now = self._agenda.now
        choices = () if self._where.witnesses(now) else self._by_zone.get(zone, ())
        links = [self._link(one) for one in choices if now < one.until]
        return [link for link in links if link is not None]

    def was_served(self, link: Neighbour) -> None:
        for choice in self._choices.values():
            if choice.address == link.session.address:
                choice.until = self._agenda.now + GRACE_S

    def _link(self, choice: _Choice) -> Neighbour | None:
        """If it has none, it sets about getting one."""
        now, address = self._agenda.now, choice.address
        link = None if address is None else self._links.get(address)
        if link is not None and link.usable and link.member is None:
            return link
        if address is not None and now < choice.dialled_at + _DIAL_S:
            return None
        if address is not None:
            self._shunned[address] = now + GRACE_S
        others = [
            one for one in choice.referral.volunteers if now > self._shunned.get(one[0], -inf)
        ]
        choice.address = None
        if others:
            rooms = [room + 1 for _, room in others]
            address = choice.address = self._parts.host.random.choices(others, rooms)[0][0]
            link, choice.dialled_at = self._links.get(address), now
            if link is not None and link.usable and link.member is None:
                return link
            self._parts.links.dial(address)
        return None

    def _on_refer(self, link: Neighbour, refer: Refer) -> None:
        """A full volunteer names its fellows. One that is off duty names none, since they are
        dismissed together. With none left to choose from, the phone asks its hub.
        """
        now, volunteer = self._agenda.now, self.volunteer
        if link.member is None:
            self._shunned[link.session.address] = now + _FULL_S
            for choice in self._choices.values():
                if choice.address == link.session.address:
                    none = Referral(choice.referral.keeper, [], [])
                    choice.address, choice.referral = None, [*refer.referrals, none][0]
                    self._link(choice)
            return
        for referral in refer.referrals:
            choice = self._choices.setdefault(referral.keeper, _Choice(referral))
            choice.referral, choice.until = referral, now + GRACE_S
            if link is volunteer.hub and referral.keeper == link.member.seat:
                volunteer.others = Refer([referral])
            if self._parts.calls.pace.rate > _EAGER:
                self._link(choice)
        self._choices = {seat: one for seat, one in self._choices.items() if now < one.until}
        self._links = {address: one for address, one in self._links.items() if one.open}
        self._shunned = {address: at for address, at in self._shunned.items() if now < at}
        self._by_zone = {}
        for choice in self._choices.values():
            for zone in choice.referral.zones:
                self._by_zone.setdefault(zone, []).append(choice)
