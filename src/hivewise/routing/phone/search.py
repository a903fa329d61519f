"""How a phone finds hubs: a home when it has none, and any side that its homes cannot reach.

A ping costs one small packet. Only its own homes, and hubs that answer a ping, are dialled.
"""

from math import inf
from typing import Final

from hivewise.links.wire import BRIEF_DIAL_S, Address
from hivewise.routing.interface import Host
from hivewise.routing.params import PING_S
from hivewise.routing.rosters import roster_of
from hivewise.routing.rpc.neighbours import Links
from hivewise.routing.rpc.pressure import Backoff

PATIENCE_S: Final = 0.09
"""Some 19 replies in 20 come sooner. With less, a calm network would have many more calls."""
_WAKING_S: Final = 0.1
"""What an idle radio adds to that, on some carriers."""
_WAITS: Final = 25
"""A slow hub is allowed so many of its mean waits. A needless second try costs it much."""
_UNHURRIED_S: Final = 0.6
"""And so much more is allowed when nothing waits but a check-in."""
_PINGS_AFTER_S: Final = 0.35
_FIRST_PINGS: Final = 8
"""Most often one of these answers, and the whole roster need not be tried."""
ROUND_S: Final = 1.5
_BURST: Final = 34
"""A longer roster is pinged a part at a time, or the answers could overflow a queue."""
_DIALS: Final = 2
"""Of the hubs that answer a round of pings."""
_MANY_DIALS: Final = 4
_HEARD_S: Final = 1.5 * PING_S
"""If a hub has answered so lately, a round has only a few pings."""
_KEEN_S: Final = 5.0
"""A new phone pings often for this long. It has only its seeds, which may seldom be free."""
TURN_S: Final = 2.0
"""Between standbys stepping up. In less, the next would not have heard that one has."""


class Search:
    def __init__(self, host: Host, links: Links, roster: bytes, slow_radio: bool) -> None:
        self._host, self._agenda, self._links = host, host.agenda, links
        self.roster, self.slow_radio = roster, slow_radio
        self.alone_at = inf
        """Since when it has looked for a home."""
        self.hub_heard_at, self.hub_wait_s = -inf, 0.0
        self.covered_at = -inf
        """When a question left whose second try will call other hubs, if need be."""
        self.answering: dict[Address, tuple[float, float]] = {}
        """When each address first and last answered the present run of pings."""
        self.aside: set[Address] = set()
        """Hubs that were dialled only as spares. They become homes if they are dialled again."""
        self.has_news = False
        """Whether the phone has a change that no keeper has had."""
        self.former: list[Address] = []
        """Its recent homes. On a long list they may be on no roster."""
        self._callers: list[Address] = []
        """Those that have lately asked it to call, and may be boxes that it has not heard of."""
        self._called = self._dials_left = self._turn = 0
        self._ping_at = self._pinged_at = self._others_at = -inf
        self.is_far = False
        """Whether a brief dial would end before a reply came, to judge by the last pings."""
        self._dialled_at = [-inf] * _MANY_DIALS
        self._woke_for: Address | None = None
        self._backoffs: dict[Address, Backoff] = {}

    def end(self) -> None:
        self.alone_at, self._dials_left = inf, 0

    def patience_s(self, rested: bool) -> float:
        """How long its entry may take to reply before others are called."""
        slow_s = min(_WAITS * self.hub_wait_s, _UNHURRIED_S)
        return PATIENCE_S + _WAKING_S * (rested and self.slow_radio) + slow_s

    def linked(self, address: Address) -> None:
        if address == self._woke_for and self.alone_at < inf:
            self.slow_radio = self._agenda.now > self.alone_at + _WAKING_S
            self._woke_for = None

    def for_a_home(self, homes: list[Address], rested: bool, hurried: bool) -> float:
        """Returns when to go on."""
        now, random = self._agenda.now, self._host.random
        if self.alone_at == inf:
            resumes = rested and bool(homes) and self._host.wire.has_ticket(homes[0])
            wait_s = self.patience_s(True) if resumes else 2 * PATIENCE_S
            wait_s = max(wait_s, _PINGS_AFTER_S * (now < self.covered_at + PATIENCE_S))
            self.alone_at, self._others_at = now, now + wait_s + _UNHURRIED_S * (not hurried)
            self._called, self._ping_at = 0, self._others_at + max(_PINGS_AFTER_S - wait_s, 0.0)
            self._backoffs, self._woke_for = {}, homes[0] if resumes else None
        if hurried and self._others_at > now + 4 * _WAKING_S:  # a question has come meanwhile
            self._others_at, self._ping_at = now + PATIENCE_S, now + _PINGS_AFTER_S
        if not homes:
            seeds = list(self._host.settings.seeds)
            homes = random.sample(seeds, min(len(seeds), 1))
        due = 1 if now < self._others_at else len(homes)
        for address in homes[self._called : due]:
            self.dial(address)
        self._called = due
        if now >= self._ping_at:
            first, heard = (
                now < self._others_at + _PINGS_AFTER_S,
                now < self.hub_heard_at + _HEARD_S,
            )
            addresses, few = self._hubs(), _DIALS if heard else _FIRST_PINGS
            if heard and now > self.alone_at + PING_S:
                addresses = self._past_the_crowd(addresses)
            if first or heard:  # hubs that answer and take no call are busy, and pings keep them so
                addresses = random.sample(addresses, min(len(addresses), few))
            else:
                addresses += self.former + (
                    self._standbys() if now > self.alone_at + PING_S else []
                )
            addresses = list(dict.fromkeys([*addresses, *homes, *self._callers]))
            parts, self._turn = len(addresses) // _BURST + 1, self._turn + 1
            wait_s = _PINGS_AFTER_S if first else PING_S / parts
            if self.has_news and not heard:  # a short roster is given as many pings as a long one
                wait_s = max(wait_s * len(addresses) / parts / _BURST, _PINGS_AFTER_S)
            self._ping(addresses[self._turn % parts :: parts], wait_s)
            self._dials_left = _DIALS
            self._call_standbys()
        return self._ping_at if due == len(homes) else self._others_at

    def _past_the_crowd(self, hubs: list[Address]) -> list[Address]:
        """Once a call with no ticket has been left in a queue, it turns to hubs for which it has
        one. If none of those answers, a later round goes to all.
        """
        wire = self._host.wire
        if any(wire.is_crowded(to) and not wire.has_ticket(to) for to in self._backoffs):
            return [to for to in hubs if wire.has_ticket(to)] or hubs
        return hubs

    def _standbys(self) -> list[Address]:
        """The strongest first, and three times as many in each turn."""
        turn = min(int((self._agenda.now - self.alone_at) / TURN_S), 4)
        return roster_of(self.roster).standbys[::-1][: 2 * 3**turn]

    def _call_standbys(self) -> None:
        """All phones turn to the same few, and to one more in each turn that none steps up."""
        standbys = [to for to in self._standbys() if to in self.answering]
        for address in standbys[: _DIALS + int((self._agenda.now - self.alone_at) / TURN_S)]:
            self.dial(address)

    def standbys_ahead(self) -> int:
        """How many are in reach whose turn to step up comes before this phone's."""
        standbys, own = roster_of(self.roster).standbys, self._host.settings.address
        ahead = standbys[standbys.index(own) + 1 :] if own in standbys else standbys
        return len([address for address in ahead if address in self.answering])

    def for_a_seed(self) -> None:
        if seeds := list(self._host.settings.seeds):
            self.dial(self._host.random.choice(seeds))

    def for_other_sides(self, each: list[Address], some: list[Address], count: int) -> None:
        """Pings each of the first, so many of the second, and whichever has been answering."""
        if (each or some) and self._agenda.now >= self._ping_at:
            drawn = some if count >= len(some) else self._host.random.sample(some, count)
            self._ping([*each, *drawn, *[to for to in some if to in self.answering]], ROUND_S)

    def everyone(self) -> list[Address]:
        return [*self._hubs(), *roster_of(self.roster).standbys]

    def _hubs(self) -> list[Address]:
        return [*self._host.settings.seeds, *[to for _, to in roster_of(self.roster).hubs]]

    def called_by(self, address: Address) -> bool:
        """Returns whether that is news. A phone that cannot be dialled heeds no stranger."""
        if self._host.settings.address is None or address in self._hubs() + self._callers:
            return False
        self._callers = [*self._callers, address][-_FIRST_PINGS:]
        return True

    def _ping(self, addresses: list[Address], wait_s: float) -> None:
        now = self._agenda.now
        self._pinged_at, self._ping_at = now, now + wait_s
        self.answering = {to: at for to, at in self.answering.items() if now < at[1] + 2 * ROUND_S}
        for address in dict.fromkeys(addresses):
            self._links.ping(address)

    def answered(self, address: Address) -> None:
        now, links = self._agenda.now, self._links.all.values()
        self.answering[address] = self.answering.get(address, (now, now))[0], now
        if self._pinged_at > -inf:  # the first answer of a round
            self.is_far, self._pinged_at = now > self._pinged_at + 0.75 * BRIEF_DIAL_S, -inf
        link = next((link for link in links if link.session.address == address), None)
        if link is not None and not link.usable and self.alone_at < inf:
            link.nudge()
        known = roster_of(self.roster)
        if address in known.standbys:
            if all(address != to for _, to in known.hubs):
                return
        elif link is None:
            self.hub_heard_at = now
            if not self.roster and 0 < now - self.alone_at < _KEEN_S:
                self._ping_at = min(self._ping_at, now + _PINGS_AFTER_S)
        if self._dials_left and self.dial(address):
            # A second full handshake is mostly wasted, and a crowd's are dear.
            self._dials_left = self._dials_left - 1 if self._host.wire.has_ticket(address) else 0

    @property
    def is_restless(self) -> bool:
        """Whether it has lately dialled about once a second, as when hubs keep coming and going."""
        return self._agenda.now < self._dialled_at[0] + _MANY_DIALS + 1

    def set_aside(self, address: Address) -> None:
        """Before it is dialled as a spare."""
        if address not in self._links.endpoint.dialling:
            self.aside.add(address)

    def dial(self, address: Address, brief: bool = True) -> bool:
        """A hub that answers pings but takes no call is busy, and more calls would keep it so."""
        links = self._links
        self.aside.discard(address)
        if address in links.endpoint.dialling or address == self._host.settings.address:
            return False
        for link in links.all.values():
            if link.session.address == address and link.usable:
                if link.hello is not None and link.member is None:
                    link.probe()  # it was no hub, but may have restarted as one
                return False
        backoff = self._backoffs.setdefault(address, Backoff(-inf, ROUND_S / 2))
        allowed = backoff.allows(self._agenda.now, self._host.random)
        if allowed:
            self._dialled_at = [*self._dialled_at[1:], self._agenda.now]
            # A link that has merely slowed recovers, and a new one would lose the asks under way.
            links.dial(address, brief and not (self.is_far and not links.all))
        return allowed
