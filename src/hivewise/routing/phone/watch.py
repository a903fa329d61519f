"""A phone's watch over its homes: the probes that it sends, and the hubs that it must look for.

It must hear a home every few seconds while it asks or its offers may not have arrived. Otherwise it
lets its radio sleep. An asker need only learn which side it is on, and packets from the home show
that alone. So between questions it has the home send beacons, and probes only if they stop.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address
from hivewise.routing.labels import AskerTrust
from hivewise.routing.messages import MAX_HOMES, OtherHomes, Roster, Watching, in_ms
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import ACTIVE_S, BEACON_S, PROBE_S, USUAL_KEEP_ALIVE_S
from hivewise.routing.phone.home import PATIENCE_S, STEP_S, UNSEEN, Home
from hivewise.routing.phone.nat import Nat
from hivewise.routing.ring import FIRST_LISTED

_GAP_S: Final = PROBE_S - STEP_S
_FORMER_HOMES: Final = 24
_UNHEARD_S: Final = 8 * USUAL_KEEP_ALIVE_S


def homes_apart(live: list[Home]) -> list[Home]:
    """Homes that cannot reach each other. The phone is then on two sides at once."""
    pairs = [(one, other) for one in live for other in live if one.misses(other)]
    return [home for home in live if any(home in pair for pair in pairs)] if pairs else []


class Watch:
    __slots__ = (
        "_agenda", "_alone_since", "_awaited", "_cut_off_at", "_former", "_homes", "_kept_alive_at",
        "_last_heard", "_trust", "beacon", "nat",
    )  # fmt: skip

    def __init__(self, agenda: Agenda, homes: list[Home], trust: AskerTrust, phase: float) -> None:
        self._agenda, self._homes, self._trust = agenda, homes, trust
        self.nat = Nat(agenda)
        self._kept_alive_at = agenda.now - phase * self.nat.period_s  # phones may start together
        self._alone_since, self._cut_off_at = inf, -inf
        self._last_heard: Neighbour | None = None
        self._awaited: Neighbour | None = None
        """The home that it heard last: while it is alone, and once it is back with others."""
        self._former: dict[int, Address] = {}
        """The listed hubs that have been its homes, the latest last."""
        self.beacon: Neighbour | None = None
        """The one home that it must hear, if it is only waiting out the time after a question."""

    @property
    def active(self) -> bool:
        return self._agenda.now < self._trust.active_until

    @property
    def beacon_due(self) -> float:
        return inf if self.beacon is None else self.beacon.heard_at + _GAP_S

    @property
    def _between_questions(self) -> bool:
        return 0 < self._trust.active_until - self._agenda.now < ACTIVE_S - BEACON_S

    def remember(self, home: Home) -> None:
        member, former = home.link.member, self._former
        if member is not None and member.seat >= FIRST_LISTED:
            known = former.pop(member.seat, None)
            former[member.seat] = member.address
            if len(former) > _FORMER_HOMES:
                del former[min(former, key=lambda seat: home.absent >> seat & 1)]
            for other in () if known else self._homes:
                if other.others is not None:  # it would spare this phone any news of the new one
                    self._name_others(other)

    def _name_others(self, home: Home) -> bool:
        """Returns whether they have changed since it was last told."""
        homes = [one.seat for one in self._homes if one is not home and one.link.member is not None]
        others = OtherHomes(sorted(homes)[:MAX_HOMES], sorted(self._former))
        if changed := others != home.others:
            home.others = others
            home.link.send(others)
        return changed

    def has_had(self, hubs: int) -> bool:
        """Whether any of these is a home, or a former one that it would have to look for."""
        return any(hubs >> seat & 1 for seat in [*self._former, *[h.seat for h in self._homes]])

    def missing_hubs(self, live: list[Home], roster: Roster, split: bool) -> list[Address]:
        """Listed hubs that may be on a side of their own, which none of these homes is on."""
        absent, search, seats = -1 if split else 0, False, 0
        for home in [home for home in live if home.view is not UNSEEN]:
            absent = absent & home.absent if split else absent | home.absent
            search, seats = search or home.view.search, max(seats, home.view.seats)
        # A former home may have moved, so the roster's address for it is tried too.
        named = [hub for hub in roster.hubs if search or hub[0] in self._former]
        hubs = dict.fromkeys([*named, *self._former.items()])
        linked = [home.link.member.seat for home in live if home.link.member is not None]
        return [
            address
            for seat, address in (hubs if seats else ())
            if absent >> seat & 1 and seat >= FIRST_LISTED and seat not in linked
        ]

    def called_back(self, link: Neighbour) -> None:
        if self.nat.called_back([home.link for home in self._homes if home.link is not link]):
            self._kept_alive_at = -inf  # its radio is awake now

    def refresh(self, new_network: bool) -> None:
        """Has every home hear from it at once, which also begins a period."""
        self._kept_alive_at = self._agenda.now
        self.nat = Nat(self._agenda) if new_network else self.nat
        self.nat.begin_period([], idle=False)
        for home in self._homes:
            home.link.nudge()

    def judge(self, split: bool, ago_s: float = 0.0) -> None:
        """With `ago_s`, it goes by what it had heard when a pause began."""
        now, trust = self._agenda.now - ago_s, self._trust
        heard = [
            (
                home.link.name,
                home.link.heard_at if home.link.usable and home.link.heard_at <= now else -inf,
                home.view.supermajority,
                home.view.list_number,
            )
            for home in self._homes
        ]
        trust.hear(heard, split, now)
        self._count_time_alone(now)
        for home in self._homes:
            link, view = home.link, home.view
            link.trusted = view.steady and trust.trusts(link.name, now, split, view.list_number)

    def cut_off(self) -> None:
        """No other hub answers either, so this is more than the death of its homes."""
        self._cut_off_at = self._agenda.now

    def _count_time_alone(self, now: float) -> None:
        alone = not any(home.link.usable for home in self._homes)
        if alone and self._alone_since == inf:
            links = [home.link for home in self._homes]
            last = self._last_heard = max(links, key=lambda link: link.heard_at) if links else None
            self._alone_since = now if last is None else last.heard_at
        if (since := self._alone_since) < inf:
            self._trust.alone(since, now)
        if since < inf and not alone:
            if self._cut_off_at > since and self._trust.back_from_cut(since, now):
                self._awaited = self._last_heard
            self._alone_since, self._last_heard = inf, None
        if self._awaited is None or self._is_back(self._awaited):
            self._trust.cut_was_short()
        if not self._trust.awaits_home(now):
            self._awaited = None

    def _is_back(self, link: Neighbour) -> bool:
        """On a new link it may have restarted, but then it is not steady."""
        return link.usable or any(
            home.link.name == link.name and home.view is not UNSEEN and home.view.steady
            for home in self._homes
            if home.link.usable
        )

    def keep_alive(self, live: list[Home], vigilant: bool, split: bool) -> float:
        """All links at once, and only those that matter must reply. Returns when to do so next,
        leaving out `beacon_due`.
        """
        now = self._agenda.now
        sure = [home for home in live if home.view.supermajority]
        watched = [home for home in live if home.is_agent]
        # Its homes may all have gone together, and finding that out in turn would take too long.
        unsure = any(not h.link.delivered and now > h.link.heard_at + PROBE_S for h in watched)
        if split or unsure or len(live) < len(self._homes) or (self.active and not sure):
            watched = live
        elif self.active and (not watched or not watched[0].view.supermajority):
            watched.append(max(sure, key=lambda home: home.link.heard_at))
        spaced = not (sure or unsure) and len(live) == len(self._homes) > 1
        self.nat.watch_trial()
        if now >= self._kept_alive_at + self.nat.quiet_s:
            self._kept_alive_at = now
            if self._needs_keep_alive(live):
                self._send_keep_alives(live, watched, vigilant)
        due = min(self._kept_alive_at + self.nat.quiet_s, self.nat.look_at)
        if self._awaited is not None and self.active:
            self._awaited.nudge()
            due = min(due, now + 2 * STEP_S)
        for home in live if self.active else ():
            home.link.retest()
            due = min(due, home.link.retest_at) if home.link.retest_at > now else due
        for home in watched if vigilant else ():
            # Beside its agent, a home need only be heard before the silence would count.
            gap_s = _GAP_S if home.is_agent or not spaced else 2 * PROBE_S - PATIENCE_S
            quiet_until = home.link.heard_at + (PATIENCE_S / 2 if split else gap_s)
            if now >= quiet_until:
                self._probe(home)
                # `judge` sees only the latest packet, so it must look before the silence counts.
                due = min(due, now + (PROBE_S if gap_s == _GAP_S else PATIENCE_S / 2))
            elif len(watched) == 1 and sure and not split and self._between_questions:
                self.beacon = home.link
            else:
                due = min(due, quiet_until)
        return max(due, now + STEP_S)

    def _needs_keep_alive(self, live: list[Home]) -> bool:
        """Not for links that have just opened, nor for one that is there only for its questions."""
        if self.active and len(live) == 1 and not live[0].is_agent:
            return False
        return any(self._agenda.now > home.link.opened_at + PATIENCE_S for home in live)

    def _send_keep_alives(self, live: list[Home], watched: list[Home], vigilant: bool) -> None:
        now = self._agenda.now
        tried = self.nat.begin_period([home.link for home in live], idle=not vigilant)
        for home in live:
            if self._name_others(home):
                continue
            if home in watched or home.link is tried or now > home.link.heard_at + _UNHEARD_S:
                home.link.probe()
            else:
                home.link.keep_alive()

    def _probe(self, home: Home) -> None:
        """A phone that is busy asking goes on probing, since it chooses homes by round trips."""
        link, watch_s = home.link, self._trust.active_until - self._agenda.now
        if self._between_questions and watch_s > BEACON_S and link.drained:
            self._name_others(home)
            link.send(Watching(in_ms(watch_s)))
        else:
            link.probe()
