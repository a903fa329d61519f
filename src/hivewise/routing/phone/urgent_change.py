"""A change that must get through heavy loss within the grace.

Repeats usually back off, since silence mostly means a hub that is dead or busy. But one that is
heard now and then, and is not busy, is behind a lossy path, where only many tries succeed.
The loss may be at that hub too. So while no keeper has the change, the phone also pings the other
hubs in turn, and presses those that answer most often.
"""

from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.depositor.send_queue import RESEND_S
from hivewise.routing.params import GRACE_S
from hivewise.routing.parts import Parts
from hivewise.routing.phone.homes import Homes
from hivewise.routing.rosters import roster_of

_EVERY_S: Final = 0.05
_AFTER_S: Final = 0.6
"""A sound path has carried a handshake and a deposit by then."""
_SLOW_S: Final = 0.5
"""Where replies take longer, silence is no sign of loss. But heavy loss also delays what it lets
through, so such a link is still pressed if the numbers of its packets show gaps."""
_MISSED: Final = 2
_AMONG: Final = 16
_HUBS: Final = 3
_PINGED: Final = 8
"""With more, each would be pinged too seldom to tell a sound path from a lossy one."""
_BURST: Final = 600
_A_SECOND: Final = 1.0
"""The most packets that it spends at once, and in the long run."""


class Pressing:
    def __init__(self, parts: Parts, homes: Homes) -> None:
        self._parts, self._agenda, self._homes = parts, parts.host.agenda, homes
        self._heard: dict[Address, tuple[float, float, int]] = {}
        """When each hub was first and last heard out of a silence, and how often."""
        self._silent: set[Address] = set()
        """Those of them whose links were silent, so that a reply may be held up there."""
        self._spent_until = self._due_at = -inf
        self._turn = 0
        parts.links.endpoint.loss.is_waiting = lambda: bool(parts.depositing.unsettled)

    def heard(self, address: Address, on_a_link: bool = False) -> None:
        now, self._heard = self._agenda.now, self._still_heard()
        self._silent = {*self._silent, *[address] * on_a_link} & {*self._heard, address}
        if address in self._heard or len(self._heard) < _PINGED:
            first_at, _, times = self._heard.get(address, (now, now, 0))
            self._heard[address] = first_at, now, times + 1

    def _still_heard(self) -> dict[Address, tuple[float, float, int]]:
        """Standbys answer pings too, and some have since said that they are no hubs."""
        since, links = self._agenda.now - GRACE_S / 2, self._parts.links.all.values()
        phones = {one.session.address for one in links if one.hello and one.member is None}
        return {to: at for to, at in self._heard.items() if at[1] > since and to not in phones}

    def run(self) -> float:
        """Returns when to go on."""
        now, parts = self._agenda.now, self._parts
        is_calm = now > parts.depositing.strained_at + RESEND_S
        if not (parts.depositing.unsettled and is_calm and (hubs := self._still_heard())):
            return inf
        if now < self._due_at:
            return self._due_at
        ripe = [to for to, at in hubs.items() if now > at[0] + _AFTER_S]
        ripe.sort(key=lambda to: -hubs[to][2])
        sent = sum([self._press(address) for address in ripe[:_HUBS]])
        if sent and parts.depositing.has_news():
            sent += self._ping_next()
        if sent:
            self._spent_until = max(self._spent_until, now) + sent / _A_SECOND
        self._due_at = max(now + _EVERY_S, self._spent_until - _BURST / _A_SECOND)
        return self._due_at

    def _ping_next(self) -> int:
        hubs = roster_of(self._homes.search.roster).hubs[:_PINGED]
        if len(hubs) < 2:
            return 0
        self._turn += 1
        self._parts.links.ping(hubs[self._turn % len(hubs)][1])
        return 1

    def _press(self, address: Address) -> bool:
        links = self._parts.links
        link = next((one for one in links.all.values() if one.session.address == address), None)
        if self._parts.host.wire.is_crowded(address):
            return False
        if link is not None:
            # The hub may have acknowledged its call, and lost its own greeting or view.
            home = self._homes.all.get(link)
            is_sound = link.usable and link.drained and address not in self._silent
            is_sound &= home is not None and home.view is not None
            if is_sound or (link.resend_s > _SLOW_S and link.session.missed(_AMONG) < _MISSED):
                return False
            link.press()
        elif self._homes.usable() or self._homes.search.is_far:
            return False
        elif address in links.endpoint.dialling:
            self._parts.host.wire.press(address)
        else:
            links.dial(address)
        return True
