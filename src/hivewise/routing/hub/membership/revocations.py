"""A hub asks one neighbour at a time for the revocations that it lacks.

Heartbeats carry a checksum of them, so the cost of one does not grow with a hub's links.
"""

from math import inf
from typing import Final
from zlib import crc32

from hivewise.routing.interface import Host
from hivewise.routing.params import HEARTBEAT_S
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links

_ASK_S: Final = HEARTBEAT_S / 2


class Pulling:
    def __init__(self, host: Host, links: Links) -> None:
        self._host, self._links = host, links
        self._asked: Neighbour | None = None
        self._asked_at = -inf
        self.checksum = 0
        self.tick()

    def tick(self) -> None:
        self.checksum = crc32(self._host.wire.revocations.digest())

    def compare(self, link: Neighbour, checksum: int) -> None:
        """Two hubs may differ for good, as when only one has forgotten an expired series. So a
        neighbour is asked again only once either has changed.
        """
        now, both = self._host.agenda.now, (checksum, self.checksum)
        if checksum == self.checksum or both == link.compared:
            return
        answering_at = -inf if self._asked is None else self._asked.revoked_at
        if now >= max(self._asked_at, answering_at) + _ASK_S:
            self._asked, self._asked_at, link.compared = link, now, both
            self._links.greet(link)
