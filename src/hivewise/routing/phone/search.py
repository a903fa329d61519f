"""Where a phone looks for hubs when its homes are not enough.

It pings, which costs one small packet and has a fixed budget, and dials one of those that answer.
"""

from math import inf
from typing import Final
from zlib import crc32

from hivewise.links.wire import Address
from hivewise.routing.interface import Host
from hivewise.routing.messages import Roster
from hivewise.routing.neighbours import Links
from hivewise.routing.params import GRACE_S, HOMES, PING_S, PROBE_S, SEARCH_S, USUAL_KEEP_ALIVE_S
from hivewise.routing.phone.home import PATIENCE_S, STEP_S
from hivewise.routing.pressure import Backoff
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rosters import better_roster, roster_of

_FIRST_PINGS: Final = 8
"""Most often some of these answer, and the whole roster need not be tried."""
_LEADING: Final = 3
"""Every phone pings so many of the strongest standbys, of which the first will step up."""
_PINGS: Final = 34
"""At once. A long roster takes a few such rounds, all within `PING_S`."""
_SLOWEST_ROUND_S: Final = 4 * PING_S


def _round_s(searched_s: float) -> float:
    """A search that is under way loses none of the grace in noticing that it is needed."""
    return PING_S if searched_s < SEARCH_S else PING_S + PROBE_S / 2


class Search:
    __slots__ = (
        "_ahead_heard_at", "_answered", "_called_at", "_dials", "_host", "_hub_heard_at",
        "_kept_out", "_links", "_missed_at", "_ping_at", "_pinged", "_round_s", "_standby_dials",
        "_untaken", "_usual_dials", "_usual_heard_at", "alone_at", "roster", "usual",
    )  # fmt: skip

    def __init__(self, host: Host, links: Links, roster: bytes) -> None:
        self._host, self._links = host, links
        self.roster = roster
        self.alone_at = inf
        """Since when the phone has had no home that answers."""
        self.usual: list[Address] = []
        """The homes to go back to, its agent first. Any other costs a handshake and a summary."""
        self._usual_heard_at: dict[Address, float] = {}
        self._ahead_heard_at: dict[Address, float] = {}
        self._ping_at = self._hub_heard_at = -inf
        self._pinged, self._round_s, self._missed_at = 0, PING_S, inf
        self._kept_out: dict[Address, Backoff] = {}
        self._untaken: dict[Address, int] = {}
        """The calls to each of those since one was last taken."""
        self._dials, self._standby_dials = Backoff(-inf), Backoff(-inf)
        self._usual_dials = Backoff(-inf, PATIENCE_S)
        self._called_at: dict[Address, float] = {}
        self._answered: dict[Address, float] = {}

    @property
    def checksum(self) -> int:
        return crc32(self.roster)

    def known(self) -> Roster:
        return roster_of(self.roster)

    def learn(self, roster: bytes, unheard: int) -> None:
        self.roster = better_roster(roster, self.roster, unheard)

    def answered(self, address: Address) -> None:
        now = self._host.agenda.now
        self._answered.setdefault(address, now)
        if self._links.willing and address in self._ahead():
            self._ahead_heard_at[address] = now
        if address not in self.known().standbys and not self._is_no_hub(address):
            if now > self._hub_heard_at + self._round_s + PING_S:  # so it was cut off till now
                self._dials, self._usual_dials = Backoff(-inf), Backoff(-inf, PATIENCE_S)
            self._hub_heard_at = now
        if address in self.usual:
            heard = self._usual_heard_at | {address: now}
            self._usual_heard_at = {to: at for to, at in heard.items() if to in self.usual}
            if self.alone_at < inf:
                self._ping_at = max(self._ping_at, now + PING_S)
        for link in list(self._links.all.values()):
            if link.session.address == address and not link.usable:
                link.nudge()
        if self.alone_at < inf:
            self._dial_one(0.0)

    def _is_no_hub(self, address: Address) -> bool:
        """As a seed that is a phone, or a volunteer that has retired, says on its link."""
        links = [link for link in self._links.all.values() if link.usable and link.member is None]
        return any(link.hello is not None and link.hello.address == address for link in links)

    def is_there(self, address: Address) -> bool:
        """Whether this usual home has lately answered a ping, if only to say that it is busy."""
        return self._host.agenda.now < self._usual_heard_at.get(address, -inf) + _SLOWEST_ROUND_S

    @property
    def in_vain(self) -> bool:
        """Whether it has no home, and no hub has answered its first rounds of pings."""
        return self._hub_heard_at < self.alone_at < self._host.agenda.now - PATIENCE_S

    @property
    def kept_out(self) -> bool:
        """Whether a hub that its homes miss answers, and yet has not taken this phone's calls.

        Anything at its address answers pings. What has taken a call, or has a certificate that no
        phone may accept, is not that hub.
        """
        wire = self._host.wire
        return any(calls > 1 and not wire.is_barred(to) for to, calls in self._untaken.items())

    def took_call(self, address: Address) -> None:
        self._untaken.pop(address, None)

    def for_missing_hubs(self, missing: list[Address]) -> float:
        """One that answers has usually just returned, which its homes will soon say. If it does not
        then take a call it is behind, and every phone's pings would keep it so.

        Returns when to go on.
        """
        now, random = self._host.agenda.now, self._host.random
        if self._kept_out:
            self._kept_out = {to: one for to, one in self._kept_out.items() if to in missing}
            self._untaken = {to: calls for to, calls in self._untaken.items() if to in missing}
        if self._answered:
            self._answered = {to: at for to, at in self._answered.items() if to in missing}
            if (called := self._dial_one(PING_S)) is not None:
                backoff = self._kept_out.setdefault(called, Backoff(-inf, SEARCH_S))
                counts = backoff.allows(now, random, USUAL_KEEP_ALIVE_S)
                self._untaken[called] = self._untaken.get(called, 0) + counts
        if not missing:
            self._dials, self._missed_at = Backoff(-inf, PING_S), inf
            return inf
        self._missed_at = min(self._missed_at, now)
        if now >= self._ping_at:
            waiting = [to for to, backoff in self._kept_out.items() if now < backoff.at]
            waiting += self._answered
            self._ping([to for to in missing if to not in waiting], _round_s(now - self._missed_at))
        return min(self._ping_at, now + PATIENCE_S / 2) if self._answered else self._ping_at

    def for_a_home(self, advised: list[Address], hurry: bool) -> float:
        """Calls its own homes first, and then pings every hub and standby that it knows of.

        With `hurry`, it has links to its homes already, and they are silent. Returns when to go on.
        """
        now, links = self._host.agenda.now, self._links
        if self.alone_at == inf:
            self._standby_dials = Backoff(now + PROBE_S)
            self._usual_dials = Backoff(-inf, PATIENCE_S)
            self.alone_at, self._called_at, self._answered, self._pinged = now, {}, {}, -1
            self._ping_at, self._dials = (
                now + (0 if hurry else 2 * STEP_S / 3),
                Backoff(-inf),
            )
        seeds, known = list(self._host.settings.seeds), self.known()
        calling = not hurry and self._call_next(advised, seeds)
        for link in links.all.values():  # a seed that was no hub yet may have restarted
            if link.member is None and now > link.heard_at + PING_S:
                link.probe()
        self._dial_one(0.0)
        if now >= self._ping_at and (hurry or advised or now > self.alone_at + PATIENCE_S):
            self._ping_round(advised, seeds, known)
        if calling or self._answered or links.endpoint.dialling:
            ripe = [at + STEP_S for at in self._answered.values() if at + STEP_S > now]
            return min([now + STEP_S * (2 / 3 if now < self.alone_at + STEP_S else 3), *ripe])
        return max(min(self._ping_at, now + PING_S), now + STEP_S)

    def call_another(self) -> None:
        """Its homes know too few hubs. When many nodes are new, the seeds are the busiest."""
        self._call_next([], [*self._host.settings.seeds, *[to for _, to in self.known().hubs]])

    def may_step_up(self) -> bool:
        """Whether no hub is in reach, not even a busy one, and this phone is meant to be one."""
        settings, agenda = self._host.settings, self._host.agenda
        if not self._links.willing or settings.kind == "fog":
            return False
        alone_s = agenda.listened_s(max(self.alone_at, self._hub_heard_at + self._round_s))
        chosen = settings.address in settings.seeds or settings.address in self._successors()
        # Each that stepped up would fill all the seats, so they take turns. One may be asleep.
        ahead = self._ahead_heard_at = {
            to: at for to, at in self._ahead_heard_at.items() if agenda.now < at + _SLOWEST_ROUND_S
        }
        turn_s = min(PROBE_S * (1 + len(ahead)), GRACE_S)
        return alone_s > turn_s and (chosen or settings.founder)

    def _successors(self) -> list[Address]:
        """The standbys, the strongest first, and then the volunteers, which may have retired."""
        known = self.known()
        return [*known.standbys[::-1], *[to for seat, to in known.hubs if seat < FIRST_LISTED]]

    def _ahead(self) -> list[Address]:
        """Those that should step up before this phone."""
        order, own = self._successors(), self._host.settings.address
        return order[: order.index(own)] if own in order else order

    def strangers(self) -> list[Address]:
        known = self.known()
        return [*self._host.settings.seeds, *[to for _, to in known.hubs], *known.standbys]

    def _ping_round(self, advised: list[Address], seeds: list[Address], known: Roster) -> None:
        """Hubs that answer and yet give it no home are behind, and more pings keep them so."""
        now, random = self._host.agenda.now, self._host.random
        hubs = [address for seat, address in known.hubs if seat >= FIRST_LISTED]
        others = [*[to for seat, to in known.hubs if seat < FIRST_LISTED], *known.standbys]
        if self._pinged < 0:
            first = random.sample(hubs, min(len(hubs), _FIRST_PINGS))
            self._ping([*advised, *first], 3 * STEP_S)
            self._pinged, self._round_s = random.getrandbits(16), PING_S
            return
        if self._hub_heard_at > max(now - self._round_s, self.alone_at):
            self._round_s = min(2 * self._round_s, _SLOWEST_ROUND_S)
        else:
            self._round_s = _round_s(now - self.alone_at)
        few = random.sample(others, min(len(others), _FIRST_PINGS))
        self._ping([*advised, *hubs, *seeds, *self._ahead()[:_LEADING], *few], self._round_s)

    def _ping(self, addresses: list[Address], round_s: float) -> None:
        addresses, now = list(dict.fromkeys(addresses)), self._host.agenda.now
        batch = min(len(addresses), _PINGS)
        for step in range(batch):
            self._links.ping(addresses[(self._pinged + step) % len(addresses)])
        self._pinged += batch * (self._pinged >= 0)
        share = batch / len(addresses) if addresses else 1.0
        self._ping_at = now + round_s * share * (1 - self._host.random.random() / 4)

    def _call_next(self, advised: list[Address], seeds: list[Address]) -> bool:
        """One home is called, and then the others. With none, the seeds are called in turn."""
        now, called_at, links = self._host.agenda.now, self._called_at, self._links
        linked = {link.session.address for link in links.all.values() if link.usable}
        waiting = [to for to in advised if to not in called_at and to not in linked]
        if not advised and (seeds := [seed for seed in seeds if seed not in linked]):
            self._host.random.shuffle(seeds)
            recent = now < max(called_at.values(), default=-inf) + PATIENCE_S / 2
            if recent or not self._dials.allows(now, self._host.random):
                return True
            waiting = [min(seeds, key=lambda seed: called_at.get(seed, -inf))]
        for address in waiting[: HOMES if called_at and advised else 1]:
            called_at[address] = now
            links.dial(address, brief=now > self.alone_at + PING_S)
        return bool(waiting)

    def _dial_one(self, after_s: float) -> Address | None:
        """A hub that was only slow is given a moment to be heard on its old link."""
        now, links, random = self._host.agenda.now, self._links, self._host.random
        if not self._answered or links.endpoint.dialling - self._called_at.keys():
            return None
        linked = {link.session.address: link for link in links.all.values()}
        standbys = self.known().standbys  # they answer pings whether or not they are hubs yet
        usual = [address for address in dict.fromkeys(self.usual) if address in self._answered]
        places = {to: len(standbys) - place for place, to in enumerate(standbys)}
        others = [to for to in self._answered if to not in usual]
        others.sort(key=lambda to: places.get(to, 0))
        # Where all were silent for a while, its own homes will probably be back with the others.
        strangers_s = STEP_S * (bool(self.usual) and now > self.alone_at + PATIENCE_S)
        hopeful = any(self.is_there(address) for address in self.usual)
        strangers_s = PATIENCE_S if hopeful else strangers_s
        for address in usual + others:
            link, at = linked.get(address), self._answered[address]
            wait_s = 0.0 if address in usual else strangers_s
            if (link is not None and link.usable) or now > at + after_s + 2 * PING_S:
                del self._answered[address]
            elif now >= at + max(after_s, wait_s, 0.0 if link is None else STEP_S):
                backoff = self._standby_dials if address in standbys else self._dials
                if (self._usual_dials if address in usual else backoff).allows(now, random):
                    del self._answered[address]
                    links.dial(address, brief=hopeful or self.alone_at == inf)
                    return address
                if address not in usual:
                    break
        return None
