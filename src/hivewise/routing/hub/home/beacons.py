"""Signs of life for a phone that has lately asked, at half the packets of its own probes."""

from functools import partial

from hivewise.links.agenda import Agenda
from hivewise.routing.hub.home.riders import Riders
from hivewise.routing.messages import Watching
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import ACTIVE_S, BEACON_S


class Beacons:
    def __init__(self, agenda: Agenda, riders: Riders) -> None:
        self._agenda, self._riders = agenda, riders
        self._until: dict[Neighbour, float] = {}

    def on_watching(self, link: Neighbour, watching: Watching) -> None:
        now = self._agenda.now
        if link not in self._until:
            self._agenda.at(now + BEACON_S, partial(self._send, link))
        self._until[link] = now + min(watching.for_ms / 1000, ACTIVE_S)

    def _send(self, link: Neighbour) -> None:
        """The phone takes it to mean that its view still holds, so a newer one goes instead."""
        now = self._agenda.now
        if link.open and not self._riders.bring_up_to_date(link):
            link.keep_alive()
        if link.open and now + BEACON_S < self._until[link]:
            self._agenda.at(now + BEACON_S, partial(self._send, link))
        else:
            del self._until[link]
