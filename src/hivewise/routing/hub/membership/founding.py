"""When `init` was called. No hub guesses that, since a wiped seed looks just like a new network.

An operator may call it on the first box, before the others are up. The network is then *founding*,
and its birth moves along with the clock until the hubs have linked up.

A new network has no receipt to lose, so `init` makes its tables whole. But running devices may
have offers that busy hubs have yet to take in, so it waives labels only once the hubs are *calm*.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Wire
from hivewise.routing.greetings import Heartbeat, in_ms
from hivewise.routing.interface import AlreadyInitialised
from hivewise.routing.params import GRACE_S, PRESENT_S, TRUST_S
from hivewise.routing.rule import Hearing

_DRIFT_S: Final = 7.0
"""Times drift a little from hub to hub, so births that are closer than this are the same."""


class NetworkAge:
    """Of two births the earlier counts, so a second `init` on a wiped box excuses nothing."""

    def __init__(self, agenda: Agenda, hearing: Hearing, initialised: bool, founding: bool) -> None:
        self._agenda, self._hearing, self.founding = agenda, hearing, founding
        self._before = agenda.now if initialised else inf
        """The network was born no later than this."""

    @property
    def initialised(self) -> bool:
        return self._before < inf

    def init(self) -> None:
        if self.initialised:
            raise AlreadyInitialised
        self.founding = True
        self.advance(False)

    def advance(self, linked_up: bool) -> None:
        if self.founding:
            self._before = self._hearing.born_at = self._agenda.now
            self.founding = not linked_up

    def hear(self, beat: Heartbeat, sent_at: float) -> None:
        if beat.founding and not self.initialised:
            self.init()
        if beat.network_age_ms is None:
            return
        at, hearing = sent_at - beat.network_age_ms / 1000, self._hearing
        if at < self._before - _DRIFT_S or (self.founding and beat.at_least):
            self._before, hearing.born_at, self.founding = at, -inf if beat.at_least else at, False
        elif hearing.born_at == -inf and not beat.at_least and at < self._before:
            self._before = hearing.born_at = at

    def tell(self, beat: Heartbeat) -> None:
        beat.founding = self.founding
        if self.initialised and not self.founding:
            beat.network_age_ms = in_ms(self._agenda.now - self._before)
            beat.at_least = self._hearing.born_at == -inf


class Calm:
    """Whether every hub has taken in all that it was offered, for a grace or since it started."""

    def __init__(self, agenda: Agenda, wire: Wire, hearing: Hearing) -> None:
        self._agenda, self._wire, self._hearing = agenda, wire, hearing
        self._started_at, self._restless_at = agenda.now, -inf
        self._turned_away = wire.turned_away

    @property
    def is_restless(self) -> bool:
        return self._agenda.now < self._restless_at + GRACE_S

    @property
    def is_awaited(self) -> bool:
        """Whether this hub's own start may still be labelled for want of it."""
        return not self._hearing.is_calm and self._agenda.now < self._started_at + TRUST_S

    @property
    def was_found(self) -> bool:
        """By `init`. Trouble that begins later is no older than the network, and has its grace."""
        return self._hearing.is_calm and self._hearing.born_at > -inf

    def see(self, is_failing: bool, are_others_restless: bool) -> None:
        """A hub `is_failing` once it has kept some caller or record waiting for seconds."""
        now, hearing, turned_away = self._agenda.now, self._hearing, self._wire.turned_away
        # A young hub cannot tell a brief refusal from a lasting one.
        if now < self._started_at + GRACE_S and not self.was_found:
            is_failing |= turned_away != self._turned_away
            is_failing |= self._agenda.dropped_at > max(self._restless_at, self._started_at)
        self._turned_away = turned_away
        if is_failing:
            self._restless_at = now
        # `init` excuses no trouble that lasts past this, so from then on calm need not last.
        if not (hearing.is_calm and now > hearing.born_at + GRACE_S - PRESENT_S > -inf):
            hearing.is_calm = not (self.is_restless or are_others_restless)
