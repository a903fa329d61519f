"""A hub among hubs: which are its neighbours, who is in contact, and how to reach any of them.

Neighbours exchange pulses. One that is missing may still be heard by another, which then carries
messages to it. So two hubs count as in contact whenever a chain of links joins them.
"""

from bisect import bisect_left
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing import ring as line
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.interface import Host
from hivewise.routing.labels import (
    CALM,
    CALM_OF_SAMPLE,
    QUORUM,
    Calm,
    Contact,
    has_a_say,
    heard_by,
)
from hivewise.routing.messages import Card, Pulse, Routable, Routed
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import ABSENT_PULSES, BREAK_S, GRACE_S, PULSE_S, SEARCH_S, TRUST_S

_PULSES_A_SECOND: Final = 128
_DETOUR_S: Final = 0.1
"""Each hub on a detour makes its news count as this much older, so that the shortest wins."""
_HOPS: Final = 8
_CHOOSING_S: Final = 1 / 4000
_JUDGING_S: Final = 1 / 400
"""The pause before these are done again, for each hub that they go over."""
_KNOCKS: Final = 16
"""A second, at hubs that are not neighbours, while too few of the neighbours can be heard."""
FORGET_FOG_S: Final = 86_400.0
FORGET_PHONE_S: Final = 600.0
"""A hub that is silent for this long stops counting toward a quorum."""


class Fellow:
    """A hub with which this one keeps contact."""

    __slots__ = (
        "asked", "card", "contact", "detour", "detour_at", "dial_at", "direct_at", "known_at",
        "phones", "steady", "wanted_at", "wants",
    )  # fmt: skip

    def __init__(self, card: Card, now: float) -> None:
        self.card = card
        self.contact: Contact | None = None
        """None until it is first heard."""
        self.known_at = self.wanted_at = self.dial_at = now
        self.direct_at = self.detour_at = -inf
        self.detour: Neighbour | None = None
        self.wants: list[str] = []
        """The hubs that it is missing."""
        self.steady = False
        self.phones = self.asked = 0

    @property
    def heard_at(self) -> float:
        return -inf if self.contact is None else self.contact.heard_at


class Mesh:
    def __init__(
        self, host: Host, links: Links, membership: Membership, strangers: list[Address]
    ) -> None:
        self._agenda, self._random, self._name = host.agenda, host.random, host.settings.name
        self._links, self._membership, self._seeds = links, membership, host.settings.seeds
        self.directory = membership.directory
        now = self._began_at = host.agenda.now
        self.fellows: dict[str, Fellow] = {}
        self.strangers = [address for address in strangers if address != host.settings.address]
        """Where there may be hubs of a network that this one has yet to meet."""
        self.order: list[tuple[int, str]] = []
        """Every seated hub's place and name, along the line."""
        self.quorum = Contact(now)
        self.born_at = -inf
        self.steady = False
        self.calm = Calm(now)
        self.rejoined_at = -inf
        """When a break last ended with a hub that had a quorum of its own meanwhile."""
        self.met_at = -inf
        """The same with any hub, while this one's own quorum was too young for it to be steady."""
        self.usual_s = ABSENT_PULSES * PULSE_S
        self.load = self.phones = self.asked = 0
        """This hub's own, for its pulses."""
        self.changes = 0
        """Rises whenever the ways toward some zone may have changed."""
        self.deliver: Callable[[str, Routable], None] = lambda origin, message: None
        self.on_return: Callable[[str], None] = lambda name: None
        self._reseated, self._chosen_at = True, -inf
        self._missing: list[str] = []
        self._pulse_at = self._knock_at = self._seeds_at = self._judged_at = now
        self._gone_at: dict[str, float] = {}

    # What the rest of the hub asks

    def link_to(self, name: str) -> Neighbour | None:
        link = self._links.all.get(name)
        return link if link is not None and link.card is not None and link.usable else None

    def neighbours(self) -> list[Neighbour]:
        return [link for name in self.fellows if (link := self.link_to(name)) is not None]

    def present(self, fellow: Fellow) -> bool:
        return self._agenda.now - fellow.heard_at <= self.usual_s

    def absent_s(self, name: str) -> float:
        """How long a hub has been absent. 0 if it is not, or is too far off to tell."""
        fellow = self.fellows.get(name)
        if fellow is None or self.present(fellow):
            return 0.0
        silent_s = self._agenda.now - max(fellow.heard_at, fellow.known_at)
        return silent_s if silent_s > self.usual_s else 0.0

    def unreachable(self, name: str) -> bool:
        """Quicker to say so than `absent_s`, since a wrong guess costs only some work."""
        fellow, link = self.fellows.get(name), self._links.all.get(name)
        if fellow is None or self._agenda.now - fellow.detour_at < self.usual_s:
            return False
        # Among many hubs some are always a moment late, and that work would make more of them so.
        since = None if link is None or len(self.order) > line.GRID else link.suspect_since
        return bool(self.absent_s(name)) or (since or inf) < self._agenda.now - PULSE_S

    def adrift(self) -> bool:
        """Whether it has lately been where a calm home could not answer for it."""
        return not self.calm.contact.unbroken(self._agenda.now, self.usual_s, self.born_at)

    def missing(self) -> list[Address]:
        """Where there may be hubs that this one cannot reach."""
        absent = [f.card.address for name, f in self.fellows.items() if self.absent_s(name)]
        return sorted(absent) + self.strangers

    def send(self, to: str, message: Routable, stray: bool = False) -> None:
        """It may be lost. `stray` starts it off through any neighbour, after others were."""
        if to == self._name:
            self._agenda.at(self._agenda.now, lambda: self.deliver(to, message))
            return
        link = self._toward(to)
        if stray and to not in self.fellows and (others := self.neighbours()):
            link = self._random.choice(others)
        if link is not None:
            link.cast(Routed(to, self._name, _HOPS, message))

    def relays_toward(self, hub: str) -> list[Neighbour]:
        """The neighbours that should have a link to a hub, or else the one nearest to it."""
        card, fellow = self.directory.cards.get(hub), self.fellows.get(hub)
        if card is None:
            return []
        if fellow is not None and fellow.contact is not None:
            heard = self._agenda.now - fellow.detour_at < BREAK_S
            return [fellow.detour] if heard and fellow.detour is not None else []
        seats, own = self.directory.seats, self._membership.card.seat
        names = [seats[seat].name for seat in line.corners(own, card.seat) if seat in seats]
        if found := [link for name in names if (link := self.link_to(name)) is not None]:
            return found
        place = line.place_of(card.seat)
        nearest, shortest = [], line.distance(place, line.place_of(own))
        for name, other in self.fellows.items():
            far = line.distance(place, line.place_of(other.card.seat))
            if far < shortest and (link := self.link_to(name)) is not None:
                nearest, shortest = [link], far
        return nearest

    def _toward(self, name: str) -> Neighbour | None:
        if (link := self.link_to(name)) is not None:
            return link
        relays = self.relays_toward(name)
        return self._random.choice(relays) if relays else self._links.all.get(name)

    # What happens to it

    def init(self, age_s: float = 0.0) -> None:
        if self._agenda.now - age_s > self.born_at + self.usual_s:  # else it is the same birth
            self.born_at, self._pulse_at = self._agenda.now - age_s, -inf
            self.strangers = []

    def card_changed(self, old: Card | None, card: Card) -> None:
        self.changes += 1
        if old is None or (old.seat, old.gone) != (card.seat, card.gone):
            self._reseated = True
        if card.gone:
            self._gone_at[card.name] = self._agenda.now
            self.fellows.pop(card.name, None)
        elif (fellow := self.fellows.get(card.name)) is not None:
            fellow.card = card

    def greeted(self, link: Neighbour) -> None:
        self.changes += link.card is not None
        if (
            link.hello is not None
            and link.hello.address in self.strangers
            and link.session.role != "phone"
        ):
            self.strangers.remove(link.hello.address)
        if link.card is None:
            link.deaf = False
            if (was := self.fellows.get(link.name)) is not None and was.card.alias_key:
                self._membership.write_off(was.card)  # a volunteer that has restarted as a phone
        else:
            self._membership.learn([link.card])
            self._meet(link)

    def _meet(self, link: Neighbour) -> None:
        card = self.directory.cards.get(link.name)
        if card is not None and not card.gone:
            if link.name not in self.fellows:
                self.fellows[link.name] = Fellow(card, self._agenda.now)
            self._pulse(link, self.fellows[link.name])

    def answered(self, address: Address) -> None:
        heard = self._agenda.now - PULSE_S
        links = self._links.all.values()
        if not any(link.session.address == address and link.heard_at > heard for link in links):
            self._links.dial(address)

    def on_routed(self, link: Neighbour, routed: Routed) -> None:
        if link.card is None:
            return
        if routed.to == self._name:
            self.deliver(routed.origin, routed.body)
        elif routed.hops_left and (onward := self._toward(routed.to)) is not None:
            routed.hops_left -= 1
            onward.cast(routed)

    def on_pulse(self, link: Neighbour, pulse: Pulse) -> None:
        fellow = self.fellows.get(link.name)
        if link.card is None:
            return
        if fellow is None:  # written off, though it lives, or no longer wanted at this end
            self._membership.compare(link, pulse.digest)
            return
        now, waited_s = self._agenda.now, self._agenda.waited_s
        was_absent = now - fellow.direct_at > self.usual_s
        link.load, link.load_at, fellow.asked = pulse.load, now, pulse.asked
        fellow.steady, fellow.phones, fellow.wants = pulse.steady, pulse.phones, pulse.missing
        fellow.direct_at = max(fellow.direct_at, now - waited_s - pulse.heard_ms / 1000)
        self._hear(fellow, fellow.direct_at)
        for name, age_ms in pulse.hears:
            at = now - waited_s - age_ms / 1000 - _DETOUR_S
            other = self.fellows.get(name)
            # When a hub dies, all heard it last at about the same time. That is no way to it.
            if other is not None and at > max(other.detour_at, other.direct_at + 2 * PULSE_S):
                other.detour, other.detour_at = link, at
                self._hear(other, at)
        if pulse.network_age_ms is not None:
            self.init(pulse.network_age_ms / 1000 + waited_s)
        self._membership.compare(link, pulse.digest)
        if was_absent and now - fellow.direct_at <= self.usual_s:
            link.deaf = False
            self.changes += 1
            self._pulse(link, fellow)

    def _hear(self, fellow: Fellow, at: float) -> None:
        returns = not self.present(fellow)
        if fellow.contact is None:
            fellow.contact = Contact(at)
        fellow.contact.hear(at, self.usual_s)
        if not self.quorum.seasoned(self._agenda.now, self.born_at):
            self.met_at = max(self.met_at, fellow.contact.mended_at)
        if returns and self.present(fellow):
            self.on_return(fellow.card.name)

    # The tick

    def tick(self) -> None:
        now = self._agenda.now
        if self._reseated and now >= self._chosen_at + len(self.order) * _CHOOSING_S:
            self._choose_fellows()
        if now >= min(
            self._judged_at + min(len(self.fellows) * _JUDGING_S, PULSE_S), self._pulse_at
        ):
            self._judge_contact()
        if now >= self._pulse_at:
            period_s = max(PULSE_S, len(self.fellows) / _PULSES_A_SECOND)
            self._pulse_at = now + 0.9 * period_s
            # What a pulse says of contact may be a period old, and the next is a period away.
            self.usual_s = max(ABSENT_PULSES * PULSE_S, 2.5 * period_s)
            overdue = now - 2.3 * period_s
            self._missing = [name for name, f in self.fellows.items() if f.direct_at < overdue]
            for fellow in list(self.fellows.values()):
                self._tend(fellow, period_s)
        if now >= self._knock_at:
            self._knock()

    def catch_up_with_clock(self) -> None:
        """After a pause, queries may be read before the tick is run."""
        if self._agenda.now > self._judged_at + PULSE_S:
            self._judge_contact()

    def _judge_contact(self) -> None:
        now, own = self._agenda.now, self._membership.card.capacity
        self._judged_at, founded_at = now, max(self._began_at, self.born_at)
        heard = [(now, own), *[(-inf, own) for _ in self.strangers]]
        self.rejoined_at = -inf
        for name, fellow in self.fellows.items():
            contact = fellow.contact
            if contact is not None and fellow.steady:
                self.rejoined_at = max(self.rejoined_at, contact.mended_at)
            if has_a_say(fellow.known_at, fellow.steady, now, founded_at):
                # One that has only just been heard of has had no time to be missed.
                heard.append((max(fellow.heard_at, fellow.known_at), fellow.card.capacity))
            if (link := self._links.all.get(name)) is not None and link.card is not None:
                link.deaf = now - max(fellow.direct_at, link.opened_at) > self.usual_s
                link.trusted = (
                    contact is not None
                    and fellow.steady
                    and contact.unbroken(now, self.usual_s, self.born_at)
                )
        self.quorum.hear(heard_by(QUORUM, heard), self.usual_s)
        was_steady, self.steady = self.steady, self.quorum.unbroken(now, self.usual_s, self.born_at)
        share = CALM if len(self.order) <= 2 * line.NEAR + 1 else CALM_OF_SAMPLE
        self.calm.judge(self.steady, heard_by(share, heard), now, self.usual_s)
        if self.steady != was_steady:
            self._pulse_at = now

    def _choose_fellows(self) -> None:
        self._reseated, self._chosen_at = False, self._agenda.now
        now, seats, own = self._agenda.now, self.directory.seats, self._membership.card.seat
        self.order = order = sorted([(line.place_of(s), card.name) for s, card in seats.items()])
        here = bisect_left(order, (line.place_of(own), ""))
        wanted = {card.name for seat, card in seats.items() if line.in_line(own, seat)}
        if order:
            steps = range(-line.NEAR, line.NEAR + 1)
            wanted.update([order[(here + step) % len(order)][1] for step in steps])
        wanted.discard(self._name)
        for name in sorted(wanted):
            if name not in self.fellows:
                fellow = self.fellows[name] = Fellow(self.directory.cards[name], now)
                fellow.dial_at += 0.0 if self._name < name else 2 * PULSE_S  # or dials would cross
            self.fellows[name].wanted_at = inf
        for name, fellow in self.fellows.items():
            if name not in wanted:
                fellow.wanted_at = min(fellow.wanted_at, now)

    def _tend(self, fellow: Fellow, period_s: float) -> None:
        now, card = self._agenda.now, fellow.card
        link = self._links.all.get(card.name)
        silent_s = now - max(fellow.heard_at, fellow.known_at)
        if now > fellow.wanted_at + GRACE_S and (self._has_quorum() or silent_s > self.usual_s):
            del self.fellows[card.name]
            if link is not None:
                self._links.close(link)
            return
        if link is not None and link.card is not None:
            self._pulse(link, fellow)
            link.retest()
            if now - link.heard_at > 1.4 * period_s:
                link.probe()
        if silent_s > (FORGET_PHONE_S if card.alias_key else FORGET_FOG_S):
            self._membership.write_off(card)
        elif now >= fellow.dial_at and (link is None or link.deaf):
            fellow.dial_at = now + (SEARCH_S if self.calm.holds and silent_s > GRACE_S else PULSE_S)
            if silent_s > self.usual_s:
                self._links.knock(card.address)
            else:
                self._links.dial(card.address, brief=True)

    def _has_quorum(self) -> bool:
        return self._agenda.now - self.quorum.heard_at <= self.usual_s

    def _pulse(self, link: Neighbour, fellow: Fellow) -> None:
        now = self._agenda.now
        hears = [
            (name, int(max(now - other.heard_at, 0.0) * 1000))
            for name in fellow.wants
            if (other := self.fellows.get(name)) is not None and now - other.heard_at < BREAK_S
        ]
        age_s = now - self.born_at
        age_ms = int(age_s * 1000) if age_s < 3 * TRUST_S else None
        link.cast(
            Pulse(
                int((now - link.heard_at) * 1000), self.load, self.phones, self.asked,
                self.steady, self.directory.digest, age_ms, self._missing, hears,
            )
        )  # fmt: skip

    def _knock(self) -> None:
        """Looks for hubs that are not neighbours, so that sides which never met become one."""
        now, cards = self._agenda.now, self.directory.cards
        self._knock_at = now + 2 * PULSE_S
        if now > self._began_at + FORGET_PHONE_S:
            self.strangers = []
        addresses = list(self.strangers)
        if not self._has_quorum():
            addresses += [card.address for n, card in cards.items() if n not in self.fellows]
            addresses += [address for card in cards.values() for address in card.standbys]
        if now >= self._seeds_at:  # a wiped founder knows nobody, so somebody must call it
            self._seeds_at = now + SEARCH_S * (1 + len(cards) / line.GRID)
            addresses += self._seeds
            addresses += [card.address for card in self._recently_gone() if not card.alias_key]
            seated = {card.address for card in self.directory.seats.values()}
            addresses = [a for a in addresses if a not in seated or not self._has_quorum()]
        linked = {link.hello.address for link in self._links.all.values() if link.hello}
        unlinked = [address for address in addresses if address not in linked]
        for address in self._random.sample(unlinked, min(_KNOCKS, len(unlinked))):
            self._links.knock(address)

    def _recently_gone(self) -> list[Card]:
        for name, at in list(self._gone_at.items()):
            if not self.directory.cards[name].gone:
                del self._gone_at[name]
            elif self._agenda.now > at + FORGET_PHONE_S:
                del self._gone_at[name]
                self.directory.forget(name)
        return [self.directory.cards[name] for name in self._gone_at]
