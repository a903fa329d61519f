"""A phone's return after all its homes were out of reach together.

None of them was to blame, so it goes back to the same homes and the same agent. Any others would
cost handshakes and a delivery of all its offers, just when every phone is coming back with it.
"""

from math import inf

from hivewise.links.wire import Address
from hivewise.routing.interface import Host
from hivewise.routing.params import ACTIVE_S, GRACE_S, TRUST_S
from hivewise.routing.phone.agents import Agents
from hivewise.routing.phone.home import PATIENCE_S, UNSEEN, Home
from hivewise.routing.phone.search import Search
from hivewise.routing.ring import FIRST_LISTED

Named = list[tuple[str, Address]]


class Returning:
    __slots__ = (
        "_agenda", "_agents", "_back_at", "_random", "_search", "_stranded", "ease_until", "usual",
    )  # fmt: skip

    def __init__(self, host: Host, search: Search, agents: Agents, homes: Named) -> None:
        self._agenda, self._random = host.agenda, host.random
        self._search, self._agents = search, agents
        self.usual = homes
        """Its latest advice, but for any from volunteers that were cut off with it."""
        self._stranded = False
        self._back_at = self.ease_until = -inf
        """Until the second it calls no home but its agent."""

    @property
    def settles_at(self) -> float:
        """Advice before then would go by hubs that are still crowded with callers."""
        return max(self.ease_until, self._back_at + GRACE_S)

    def heeds(self, homes: Named, by: Home | None) -> bool:
        """Whether to follow this advice. A volunteer that was cut off knows nothing of the usual
        homes, and a new one claims a supermajority until it has missed the boxes.
        """
        if by is None or by.seat >= FIRST_LISTED or by.view.may_sleep:
            self.usual = homes
            return True
        return by.is_stranded or not self.usual or self._agenda.now >= self.settles_at

    def found(self, live: list[Home]) -> bool:
        """Given the homes that answer. Returns whether it should now go back to its usual ones."""
        now, search, was = self._agenda.now, self._search, self._stranded
        away_s, search.alone_at = now - search.alone_at, inf
        if seen := [home for home in live if home.view is not UNSEEN]:
            self._stranded = all(home.is_stranded for home in seen)
        if self._stranded:
            self.guide_search()
        rescued = was and not self._stranded and bool(self.usual)
        if rescued or away_s > PATIENCE_S:
            spread_s = min(inf if rescued else away_s, ACTIVE_S / 2)
            self._back_at, self.ease_until = now, now + spread_s * self._random.random()
        return rescued

    def guide_search(self) -> None:
        self._search.usual = self.agent_first(self.usual)

    def agent_first(self, homes: Named) -> list[Address]:
        agent = self._agents.latest([name for name, _ in homes])
        first = "" if agent is None else agent.link.name
        return [address for _, address in sorted(homes, key=lambda home: home[0] != first)]

    def to_call(self, wanted: Named) -> Named:
        if self._agenda.now >= self.ease_until:
            return wanted
        agent = self._agents.latest([name for name, _ in wanted])
        return [home for home in wanted if agent is not None and home[0] == agent.link.name]

    def excuses(self, address: Address) -> bool:
        """Just after the return a silent home is given time, and more while it answers pings."""
        there = self._search.is_there(address)
        return self._agenda.now < self._back_at + (ACTIVE_S if there else GRACE_S)

    def awaits_agent(self, advised: list[str], live: list[Home], split: bool) -> bool:
        """Only while keepers still remember all its offers from that agent.

        One that let it sleep has reached every keeper that can vouch, on any side of a cut.
        """
        agent = self._agents.latest(advised)
        if agent is None or not self.excuses(address := agent.link.session.address):
            return False
        if agent in live and agent.is_agent and not self._agents.reachable:
            return False  # keepers must be told where it is
        seen = [home for home in live if home.view is not UNSEEN]
        # Hubs do not miss a box that has been retired, so another list may hide a cut.
        lists = {home.view.list_number for home in [agent, *seen]}
        apart = split or len(lists) > 1 or any(home.misses(agent) for home in seen)
        return (
            self._agents.has_it_all(agent)
            and self._agenda.now < agent.link.heard_at + TRUST_S - 2 * GRACE_S
            and (not apart or (agent.view.may_sleep and self._search.is_there(address)))
            and not any(home.link.name == agent.link.name and not home.is_agent for home in seen)
        )
