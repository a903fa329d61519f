"""A phone's contact with its homes: the probes that it sends, and what their answers prove.

It probes every few seconds while it asks or its offers may not have arrived. Otherwise it lets its
radio sleep.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Address
from hivewise.routing.labels import Contact
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import ACTIVE_S, KEEP_ALIVE_S, VIGIL_S
from hivewise.routing.phone.home import STEP_S, UNSEEN, Home

_USUAL_S: Final = 2 * VIGIL_S


def homes_apart(live: list[Home]) -> list[Home]:
    """Homes that cannot reach each other. The phone is then on two sides at once."""
    pairs = [(one, other) for one in live for other in live if other.address in one.view.missing]
    return [home for home in live if any(home in pair for pair in pairs)]


def missing_hubs(live: list[Home], split: bool) -> list[Address]:
    """Hubs that may be on a side of their own, which none of these homes is on."""
    lists = [set(home.view.missing) for home in live if home.view is not UNSEEN]
    if not any(lists):
        return []
    addresses = set.intersection(*lists) if split else set.union(*lists)
    return sorted(addresses - {home.address for home in live})


class Watch:
    __slots__ = (
        "_agenda", "_homes", "_introduced", "_kept_alive_at", "active_until", "anchor", "born_at",
    )  # fmt: skip

    def __init__(self, agenda: Agenda, homes: list[Home], adrift: bool) -> None:
        self._agenda, self._homes, self._kept_alive_at = agenda, homes, agenda.now
        self.anchor = Contact(agenda.now)
        """Contact with any calm home, which stands for contact with every hub that can vouch."""
        if not adrift:
            self.anchor.mended_at = -inf
        self._introduced: dict[str, Contact] = {}
        self.born_at = -inf
        self.active_until = agenda.now + ACTIVE_S  # its app may have asked while it was down

    @property
    def active(self) -> bool:
        return self._agenda.now < self.active_until

    def adrift(self, as_of: float) -> bool:
        """Whether, after a restart, it could not trust the homes that it finds."""
        silent = self.active and as_of - self.anchor.heard_at > _USUAL_S
        return silent or not self.anchor.seasoned(self._agenda.now, self.born_at)

    def home(self, link: Neighbour) -> Home:
        home = Home(link, self.anchor.copy())
        self._inherit(home)
        link.trusted = home.contact.unbroken(self._agenda.now, _USUAL_S, self.born_at)
        return home

    def introduce(self, adviser: Home, names: list[str]) -> None:
        """Contact with a home stands for contact with the hubs that it would trust as a relay."""
        if self.active and adviser.link.trusted:
            self._introduced = {name: adviser.contact.copy() for name in names}
            for home in self._homes:
                self._inherit(home)

    def _inherit(self, home: Home) -> None:
        now, contact = self._agenda.now, self._introduced.pop(home.link.name, None)
        if contact is not None and not home.contact.unbroken(now, _USUAL_S, self.born_at):
            home.contact = contact

    def excuse(self, paused_s: float = 0.0) -> None:
        """Leaves out the time since it stopped asking, or a pause that began before that."""
        now, self._introduced = self._agenda.now, {}
        for contact in [self.anchor, *[home.contact for home in self._homes]]:
            if now - paused_s < self.active_until:
                contact.excuse(min(paused_s, now - contact.heard_at))
            else:
                contact.idle(self.active_until, now, _USUAL_S)

    def judge(self, live: list[Home], split: bool) -> None:
        now, anchor = self._agenda.now, self.anchor
        for home in live:
            if home.view.calm and not split:
                anchor.hear(home.link.heard_at, _USUAL_S)
        for home in self._homes:
            if not split:
                heard_at = home.link.heard_at if home.link.usable else -inf
                home.contact.hear(max(heard_at, anchor.heard_at), _USUAL_S)
            unbroken = not split and home.contact.unbroken(now, _USUAL_S, self.born_at)
            home.link.trusted = unbroken and (home.view.steady or home.view is UNSEEN)

    def keep_alive(self, live: list[Home], vigilant: bool, split: bool) -> float:
        """All links at once, and only those that matter must reply. Returns when to do so next."""
        now = self._agenda.now
        calm = [home for home in live if home.view.calm]
        watched = [home for home in live if home.is_agent]
        # Its homes may all have gone together, and finding that out in turn would take too long.
        unsure = any(not h.link.delivered and now > h.link.heard_at + VIGIL_S for h in watched)
        if split or unsure or (self.active and not calm):
            watched = live
        elif self.active and (not watched or not watched[0].view.calm):
            watched.append(max(calm, key=lambda home: home.link.heard_at))
        due = self._kept_alive_at + KEEP_ALIVE_S
        if now >= due:
            self._kept_alive_at, due = now, now + KEEP_ALIVE_S
            for home in live:
                if home in watched or now - home.link.heard_at > 8 * KEEP_ALIVE_S:
                    home.link.probe()
                else:
                    home.link.keep_alive()
        for home in live if self.active else ():
            home.link.retest()
        for home in watched if vigilant else ():
            quiet_until = home.link.heard_at + (STEP_S if split else VIGIL_S - STEP_S)
            if now >= quiet_until:
                home.link.probe()
            due = min(due, quiet_until if quiet_until > now else now + VIGIL_S)
        return max(due, now + STEP_S)
