"""When `init` was called. No hub guesses that, since a wiped seed looks just like a new network."""

from math import inf

from hivewise.links.agenda import Agenda
from hivewise.routing.greetings import Heartbeat, in_ms
from hivewise.routing.interface import AlreadyInitialised
from hivewise.routing.labels import HubTrust
from hivewise.routing.params import BREAK_S


class NetworkAge:
    """Of two births the earlier counts, so a second `init` on a wiped box excuses nothing."""

    def __init__(self, agenda: Agenda, trust: HubTrust, initialised: bool) -> None:
        self._agenda, self._trust = agenda, trust
        self._before = agenda.now if initialised else inf
        """It was called no later than this."""

    @property
    def initialised(self) -> bool:
        return self._before < inf

    def init(self) -> None:
        if self.initialised:
            raise AlreadyInitialised
        self._before = self._trust.born_at = self._agenda.now

    def hear(self, beat: Heartbeat, sent_at: float) -> None:
        """Times drift a little from hub to hub, so only a clear difference changes anything."""
        if beat.network_age_ms is None:
            return
        at, trust = sent_at - beat.network_age_ms / 1000, self._trust
        if at < self._before - BREAK_S:
            self._before, trust.born_at = at, -inf if beat.at_least else at
        elif trust.born_at == -inf and not beat.at_least and at < self._before:
            self._before = trust.born_at = at

    def told(self) -> tuple[int | None, bool]:
        if not self.initialised:
            return None, False
        return in_ms(self._agenda.now - self._before), self._trust.born_at == -inf
