"""What the devices say of themselves through their local APIs: links, load and offers."""

import asyncio
import time
from collections import defaultdict, deque
from contextlib import suppress
from typing import Final

from hivewise.api.device import Status
from hivewise.api.errors import HivewiseError
from hivewise.client import Client
from hivewise.lab.cluster.cluster import Cluster
from hivewise.model.context import Context, slot_of, split

_LEAVES_A_ROUND: Final = 100
_LEAST_SPAN_S: Final = 0.5


class Survey:
    """Offers come from each device's own model, never from a routing table."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.clients = {name: Client(node.api, node.token) for name, node in cluster.nodes.items()}
        self.statuses: dict[str, Status] = {}
        self.offers: defaultdict[int, dict[int, dict[str, float]]] = defaultdict(dict)
        """Confidences by slot, segment and device."""
        self.loads: dict[str, float] = {}
        """Queries a second that have lately arrived at each device, refused ones included."""
        self._arrived: dict[str, tuple[int, float]] = {}
        self._offered: dict[str, list[tuple[int, int]]] = {}
        self._turns = deque(self.clients)

    def hubs(self) -> dict[str, Status]:
        running = self._cluster.running
        return {n: s for n, s in self.statuses.items() if n in running and s.role != "leaf"}

    def offers_for(self, context: Context) -> dict[str, float]:
        segment, slot = split(context)
        return self.offers[slot].get(segment, {})

    def best(self, context: Context, among: set[str]) -> float:
        offers = self.offers_for(context)
        return max((offer for name, offer in offers.items() if name in among), default=0.0)

    def known(self, slot: int, among: set[str]) -> int:
        """How many roads those devices have offers for."""
        return sum(not among.isdisjoint(offers) for offers in self.offers[slot].values())

    async def refresh_all(self) -> None:
        """Loads are counted from now, since nobody asked anything while it was unwatched."""
        self._arrived.clear()
        for _ in range(0, len(self._turns), _LEAVES_A_ROUND):
            await self.refresh_some()

    async def refresh_some(self) -> None:
        """Every hub, and the next few of the others."""
        self._turns.rotate(_LEAVES_A_ROUND)
        names = {*self.hubs(), *list(self._turns)[:_LEAVES_A_ROUND]} & self._cluster.running
        await asyncio.gather(*map(self.refresh, names))

    async def refresh(self, name: str) -> None:
        with suppress(HivewiseError):  # it may have been killed meanwhile
            status, before = await self.clients[name].status(), self.statuses.get(name)
            self._count_load(name, status)
            if before is None or before.model_version != status.model_version:
                await self._read_offers(name)
            self.statuses[name] = status

    def _count_load(self, name: str, status: Status) -> None:
        now = time.monotonic()
        arrived = status.counters.get("served", 0) + status.counters.get("busy", 0)
        before, then = self._arrived.setdefault(name, (arrived, now))
        if now - then >= _LEAST_SPAN_S:
            self.loads[name] = max(arrived - before, 0) / (now - then)  # a restart counts anew
            self._arrived[name] = arrived, now

    async def _read_offers(self, name: str) -> None:
        offers = {
            (s.segment, slot_of(s.days, s.hour, s.weather, s.mode)): s.confidence
            for s in await self.clients[name].shared()
        }
        for segment, slot in self._offered.get(name, ()):
            del self.offers[slot][segment][name]
            if not self.offers[slot][segment]:
                del self.offers[slot][segment]
        for (segment, slot), confidence in offers.items():
            self.offers[slot].setdefault(segment, {})[name] = confidence
        self._offered[name] = list(offers)

    async def close(self) -> None:
        await asyncio.gather(*(client.close() for client in self.clients.values()))
