"""Which homes a phone should have: it asks a hub for advice, dials those, and leaves the others."""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing import messages as m
from hivewise.routing.interface import Host
from hivewise.routing.neighbours import Links
from hivewise.routing.params import ACTIVE_S, HOMES, PROBE_S, SEARCH_S
from hivewise.routing.phone.home import PATIENCE_S, STEP_S, UNSEEN, Home, home_of
from hivewise.routing.phone.referrals import Referrals
from hivewise.routing.phone.returning import Named, Returning
from hivewise.routing.phone.search import Search
from hivewise.routing.pressure import Backoff
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.summary import OwnSummary

_ADVICE_S: Final = 2.0
"""The least pause between requests for advice. It doubles each time, up to one of these two."""
_ADVICE_ASKING_S: Final = 40.0
_ADVICE_IDLE_S: Final = 1800.0
_SPREAD_S: Final = 0.125
"""For each missing box, a phone that still has a home may wait this much longer for another."""


class Placement:
    __slots__ = (
        "_agenda", "_as_expert", "_deputies", "_dial_at", "_dialled", "_failed", "_hold_until",
        "_homes", "_links", "_pause_s", "_provisional", "_random", "_returning", "_search", "_seed",
        "_summary", "_unanswered", "_wake", "advised", "ask_at", "asked_at", "confirmed",
        "has_cause", "patience_s",
    )  # fmt: skip

    def __init__(
        self, host: Host, links: Links, summary: OwnSummary, homes: list[Home], search: Search,
        returning: Returning, deputies: Referrals, wake: Callable[[float], None],
    ) -> None:  # fmt: skip
        self._agenda, self._random, self._links = host.agenda, host.random, links
        self._summary, self._homes, self._search = summary, homes, search
        self._returning, self._deputies, self._wake = returning, deputies, wake
        self.advised = returning.usual
        self.confirmed = False
        """Whether the latest advice was to stay."""
        self.patience_s = PROBE_S + SEARCH_S * host.random.random()
        """How long a silent home keeps its place. It differs, so phones do not move together."""
        # One that has homes already first hears from its agent whether it is an expert.
        self.ask_at = host.agenda.now + _ADVICE_S * bool(self.advised)
        self._pause_s, self._unanswered = _ADVICE_S * (2 if self.advised else 1 / 2), False
        self.has_cause = False
        """Whether something has gone wrong since it last asked."""
        self._as_expert = False
        """Whether it last asked as one."""
        self._provisional = not self.advised
        """Whether it has yet to be advised as an expert, and so to dial all that it was advised."""
        self._seed: tuple[str, Address] | None = None
        self._dial_at = self._hold_until = self.asked_at = -inf
        self._dialled: dict[Address, Backoff] = {}
        self._failed: dict[str, float] = {}

    def names(self) -> list[str]:
        return [name for name, _ in self.advised]

    def expects(self, name: str) -> bool:
        return name in self.names() or (self._seed is not None and name == self._seed[0])

    def stopgap(self) -> list[Address]:
        """Where a resting phone can ask if its home has died. Its spare takes a whole handshake,
        but it can resume with the box that first advised it.
        """
        seed, resting = self._seed, self._agenda.now < self._summary.rest_until
        return [seed[1]] if seed and resting and self.advised and seed not in self.advised else []

    # Advice

    def want_advice(self) -> None:
        """Something suggests that other homes would serve better."""
        if self._unanswered:  # a hub that is behind gives none
            return
        if self._pause_s > _ADVICE_S:
            self.ask_at, self._pause_s = self.ask_at - self._pause_s + _ADVICE_S, _ADVICE_S
        self.has_cause = True
        self._wake(self.ask_at)

    def note_expertise(self) -> None:
        """Advice for an expert goes by the zones where it is one, so it dials nobody until then."""
        if self._summary.expert_in and not self._as_expert:
            now, self._as_expert, self.confirmed = self._agenda.now, True, False
            self.ask_at, self._pause_s, self._hold_until = now, _ADVICE_S / 2, now + PATIENCE_S

    def want_roster(self, new: bool) -> None:
        """Its home knows too few hubs. It may soon know more, so a `new` phone asks again soon."""
        self._pause_s = 0.0 if new else self._pause_s
        self.ask_at = min(self.ask_at, self._agenda.now + max(self._pause_s, PATIENCE_S / 2))

    def fail(self, name: str) -> None:
        self._failed[name] = self._agenda.now + ACTIVE_S
        self.advised = [home for home in self.advised if home[0] != name]
        self._unanswered = False  # it may have been the adviser
        self.want_advice()

    def ask(self, live: list[Home], joined: bool, often: bool) -> None:
        now, summary = self._agenda.now, self._summary
        greeted = [home for home in live if home.view is not UNSEEN]
        if not greeted:
            self.ask_at = now + STEP_S
            return
        if not joined:  # it needs the longest roster
            edition = max([home.view.edition for home in greeted])
            greeted = [home for home in greeted if home.view.edition == edition]
        adviser = max(greeted, key=Home.merit_as_adviser)
        self._failed = {name: until for name, until in self._failed.items() if until > now}
        appointed = [home.link.name for home in live if home.is_agent]
        names = sorted(self.names(), key=lambda name: name not in appointed)
        if summary.expert_in and self._provisional:  # it costs nothing to change the others
            names = [name for name in names if name in self._links.all]
        names = names if joined else []  # a hub that is behind advises only the homeless
        failed = list(self._failed)[-m.MAX_FAILED :]
        self._as_expert, roster = bool(summary.expert_in), self._search.checksum
        adviser.link.send(m.Advise(summary.weights(), names, failed, roster, self._as_expert))
        summary.detours = {zone: n * 3 // 4 for zone, n in summary.detours.items() if n > 1}
        longest_s = _ADVICE_ASKING_S if often else _ADVICE_IDLE_S
        self._pause(min(2 * self._pause_s or _ADVICE_S, longest_s))
        self._unanswered, self.has_cause, self.asked_at = True, False, now

    def _pause(self, longest_s: float) -> None:
        """By chance, or a loss would keep phones in step."""
        self._pause_s = longest_s * (1 - self._random.random() / 2)
        self.ask_at = self._agenda.now + self._pause_s

    def on_advice(self, advice: m.Advice, by: Home | None) -> None:
        awaited, self._unanswered, self._hold_until = self._unanswered, False, -inf
        if advice.homes and self._returning.heeds(advice.homes, by):
            if not self.advised and by is not None and by.link.session.role == "fog":
                self._seed = by.link.name, by.link.session.address
            self.confirmed = advice.lasting or set(advice.homes) == set(self.advised)
            self.advised, self._provisional = advice.homes, not self._as_expert
            if advice.lasting and awaited and self.ask_at > self._agenda.now:
                self._pause(_ADVICE_IDLE_S)

    def go_back(self) -> None:
        """To the homes that it had before it was cut off."""
        self.advised, self._failed, self._dialled = self._returning.usual, {}, {}

    def forget_dials(self) -> None:
        self._dialled = {}

    # Links

    def follow(self, live: list[Home], apart: list[Home], often: bool, joined: bool) -> bool:
        """Dials the advised homes and leaves the others. Returns whether any is still lacking."""
        now, links, dialling = self._agenda.now, self._links, self._links.endpoint.dialling
        random = self._random
        for home in self._homes:
            gone = home.link.silent_s > PROBE_S and any(other.misses(home) for other in live)
            excused = self._returning.excuses(home.link.session.address)
            silent = home.link.silent_s > self.patience_s and not excused
            if (gone or silent) and home.link.name not in self._failed:
                self.fail(home.link.name)
                self._stand_back([] if often else live)
        names = {home.link.name for home in live}
        wanted = self._returning.to_call(self._wanted(names, often))
        lacking = [(name, address) for name, address in wanted if name not in names]
        self._dialled = {to: self._dialled[to] for _, to in lacking if to in self._dialled}
        # Where hubs are in trouble it may only be busy, and another would be too.
        crowded = not any(home.view.steady for home in live)
        for name, address in lacking:
            tries = self._dialled.setdefault(address, Backoff(now, PATIENCE_S))
            if address in dialling or now < tries.at:
                continue
            patient = crowded or self._returning.excuses(address)
            if tries.pause_s >= (ACTIVE_S if patient else SEARCH_S):
                self.fail(name)
            elif name in links.all:  # it is silent, and is being probed
                continue
            elif now >= self._dial_at or not (len(live) >= HOMES or self._agenda.behind):
                self._dial_at = now + _ADVICE_S * random.random()  # it is served meanwhile
                if tries.pause_s == SEARCH_S:  # an adviser would know if it is gone
                    self.want_advice()
                tries.allows(now, random, ACTIVE_S)
                links.dial(address, brief=True)
        advised = set(self.names())
        if joined and len(names & advised) >= max(min(len(wanted), 2), 1):
            self._leave_others(advised, apart)
        return bool(lacking) or now < self._hold_until

    def _stand_back(self, live: list[Home]) -> None:
        """When many boxes die, their phones' handshakes would put all the other hubs behind."""
        absent = [m.unpack_seats(home.view.absent) >> FIRST_LISTED for home in live]
        spread_s = min(_SPREAD_S * max([hubs.bit_count() for hubs in absent], default=0), ACTIVE_S)
        self.ask_at = max(self.ask_at, self._agenda.now + spread_s * self._random.random())

    def _wanted(self, live: set[str], often: bool) -> Named:
        """One link serves a rider who seldom asks, and a phone that may prove to be no expert."""
        now, summary = self._agenda.now, self._summary
        offering = now >= summary.rest_until
        if often or (offering and summary.expert_in and now >= self._hold_until):
            return self.advised
        homeless = offering and summary.expert_in is None and live.isdisjoint(self.names())
        return self.advised[:1] if homeless else []

    def _leave_others(self, advised: set[str], apart: list[Home]) -> None:
        """An agent is left only once another has taken over, and a link only after its replies."""
        relieved = any(h.is_agent and h.settled and h.link.usable for h in self._homes)
        for link in list(self._links.all.values()):
            home, link.leaving = home_of(self._homes, link), False
            wanted = link.name in advised and not (home is not None and home.relieved)
            if wanted or self._agenda.now < link.opened_at + STEP_S or self._deputies.needs(link):
                continue
            if home is None:
                if link.session.dialled and link.hello is not None:
                    self._links.close(link)
            elif home not in apart and not home.is_agent and (relieved or not home.sent):
                link.leaving = True
                if not link.calls:
                    self._links.close(link)
