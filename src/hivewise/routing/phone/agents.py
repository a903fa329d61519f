"""Which of a phone's homes hold its summary. One will do, but each side needs its own."""

from math import inf
from typing import Final

from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_HOMES, Summary, SummaryAck, ZoneOffers
from hivewise.routing.params import PROBE_S
from hivewise.routing.phone.home import PATIENCE_S, UNSEEN, Home
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.summary import OwnSummary

_FORMER: Final = 3


def _zones_of(parts: list[list[ZoneOffers]]) -> list[int]:
    return [zone for part in parts for zone, _, _ in part]


class Agents:
    __slots__ = ("_agenda", "_delivered", "_former", "_homes", "_host", "_hurry_s", "_summary")

    def __init__(self, host: Host, summary: OwnSummary, homes: list[Home]) -> None:
        self._host, self._agenda, self._summary, self._homes = host, host.agenda, summary, homes
        self._former: dict[str, Home] = {}
        """Its last few agents, the latest last, as they were when they last acknowledged."""
        self._delivered = -1
        """The latest such stamp."""
        self._hurry_s = PATIENCE_S / 2
        """How long news waits for a silent agent. It doubles, since all may only be slow."""

    @property
    def delivered(self) -> bool:
        appointed = [home for home in self._homes if home.is_agent and home.link.usable]
        resting = self._agenda.now < self._summary.rest_until
        return all(home.settled == home.sent for home in appointed) if appointed else resting

    def tell(self, zones: list[int], agents: list[Home] | None = None) -> None:
        summary = self._summary
        agents = [home for home in self._homes if home.is_agent] if agents is None else agents
        parts = summary.parts(zones) if agents else []
        for number, part in enumerate(parts):
            message = summary.message(part, 1, first=False)
            message.coming = _zones_of(parts[number + 1 :])
            for home in agents:
                self._send(home, message)

    def _send(self, home: Home, message: Summary) -> None:
        home.sent, home.sent_stamp = message.version, self._summary.stamp
        home.lags |= self._is_older(home)
        home.link.send(message)

    def _is_older(self, home: Home) -> bool:
        return home.link.revision < revision_of(self._host.city)

    def greeted(self, home: Home) -> None:
        if home.lags and home.is_agent and not self._is_older(home):
            home.lags = False
            self.tell(list(self._summary.stamps))

    def _begin(self, home: Home) -> None:
        summary, former = self._summary, self._former.get(home.link.name)
        former = None if former is None or former.lags else former
        base, stamp = (0, -1) if former is None else (former.settled, former.settled_stamp)
        home.relieved, home.lags, home.resumed = False, False, former is not None
        zones = [zone for zone, changed in summary.stamps.items() if changed > stamp]
        parts = summary.parts(zones)
        for number, part in enumerate([*parts, []] if base and zones else parts):
            message = summary.message(part, 1 if number else base, first=not number)
            message.coming = _zones_of(parts[number + 1 :])
            self._send(home, message)

    def on_ack(self, home: Home, ack: SummaryAck) -> None:
        name = home.link.name
        if not ack.version and home.resumed:
            self._former.pop(name, None)
            self._begin(home)
        elif ack.version == home.sent:
            home.settled, home.settled_stamp = home.sent, home.sent_stamp
            self._hurry_s = PATIENCE_S / 2
            self._former.pop(name, None)
            self._former[name] = home
            if len(self._former) > _FORMER:  # a box is more likely to be there next time
                earlier = list(self._former.values())[:-1]
                del self._former[min(earlier, key=lambda h: h.seat >= FIRST_LISTED).link.name]
            if home.is_agent:
                self._delivered = home.sent_stamp
                self._summary.stands(ack, self._agenda.now)

    def latest(self, advised: list[str]) -> Home | None:
        """The last of these to have been its agent."""
        former = [home for name, home in self._former.items() if name in advised]
        return former[-1] if former else None

    def has_it_all(self, agent: Home) -> bool:
        return agent.settled_stamp == self._summary.stamp

    @property
    def reachable(self) -> bool:
        """By one of the homes that keepers have been told of."""
        return self._hears_any(self._summary.homes)

    def _hears_any(self, names: list[str]) -> bool:
        return any(home.link.usable and home.link.name in names for home in self._homes)

    def appoint(
        self, advised: list[str], apart: list[Home], patience_s: float, joining: bool
    ) -> float:
        """Sees that the phone has the agents that it needs, and that they know its other homes.

        A silent agent keeps its place for `patience_s`, unless there is news: an offer, or that
        none of the homes which keepers know of can be reached. While it is `joining` more homes are
        about to open, and each report of them would go to every keeper. Returns when to go on.
        """
        now, summary, homes = self._agenda.now, self._summary, self._homes
        reachable = self.reachable
        news = self._delivered != summary.stamp or not reachable
        wait_s = self._hurry_s if news else patience_s
        live = [home for home in homes if home.link.silent_s < wait_s]
        staying = [home for home in live if home.link.name in advised] or live
        names = sorted({home.link.name for home in [*staying, *apart]})[:MAX_HOMES]
        fit = [home for home in staying if home.view is not UNSEEN]
        usable = [home for home in fit if home.link.usable]
        wanted = list(apart)
        if usable and now >= summary.rest_until and not any(home.is_agent for home in fit):
            for home in homes:
                if home.is_agent and not home.link.usable:
                    self._hurry_s = min(2 * self._hurry_s, PROBE_S - PATIENCE_S)
                # One that was relieved earlier has missed changes, and must begin again.
                home.relieved |= bool(home.sent) and home not in apart
            wanted.append(max(usable, key=self._fitness))
        if new := [home for home in dict.fromkeys(wanted) if not home.is_agent]:
            summary.homes, summary.moved_at = names, -inf
            older = [home for home in homes if home.is_agent]
            for home in new:
                self._begin(home)
            self.tell([], older)
        elif not apart and len(agents := [home for home in live if home.is_agent]) > 1:
            for home in sorted(agents, key=lambda home: home not in staying)[1:]:
                home.relieved = True
            self.tell([])
        elif names != summary.homes and summary.expert_in != []:
            # Silent homes that keep their places must not be named in place of one that answers.
            silent = not self._hears_any(names)
            if (reachable and (joining or silent)) or now < summary.moved_at + PROBE_S:
                return max(summary.moved_at + PROBE_S, now + PATIENCE_S / 2)
            summary.homes, summary.moved_at = names, now
            self.tell([])
        return inf

    def _fitness(self, home: Home) -> tuple[bool, bool, int, float]:
        """Of its former agents, keepers have its offers from the latest."""
        former, name = list(self._former), home.link.name
        recency = former.index(name) if name in former else -1
        return not home.link.foreign, home.view.supermajority, recency, -home.link.cost()
