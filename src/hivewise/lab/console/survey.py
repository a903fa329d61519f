"""What the devices say of themselves through their local APIs: links, load and offers."""

import asyncio
import time
from collections import defaultdict, deque
from contextlib import suppress
from typing import Final

from hivewise.api.device import Status
from hivewise.api.errors import HivewiseError
from hivewise.client import Client
from hivewise.lab.run.cluster.cluster import Cluster
from hivewise.model.context import Context, context_of, slot_of

_LEAVES_A_ROUND: Final = 100
_LEAST_SPAN_S: Final = 0.5


class Survey:
    """Offers come from each device's own model, never from a routing table."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.clients = {name: Client(node.api, node.token) for name, node in cluster.nodes.items()}
        self.statuses: dict[str, Status] = {}
        self.offers: defaultdict[Context, dict[str, float]] = defaultdict(dict)
        self.loads: dict[str, float] = {}
        """Queries a second that have lately arrived at each device, refused ones included."""
        self._arrived: dict[str, tuple[int, float]] = {}
        self._offered: dict[str, list[Context]] = {}
        self._turns = deque(self.clients)

    def hubs(self) -> dict[str, Status]:
        running = self._cluster.running
        return {n: s for n, s in self.statuses.items() if n in running and s.role != "leaf"}

    def best(self, context: Context, among: set[str]) -> float:
        offers = self.offers.get(context, {})
        return max((offer for name, offer in offers.items() if name in among), default=0.0)

    async def refresh_all(self) -> None:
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
            context_of(s.segment, slot_of(s.days, s.hour, s.weather)): s.confidence
            for s in await self.clients[name].shared()
        }
        for context in self._offered.get(name, ()):
            del self.offers[context][name]
        for context, confidence in offers.items():
            self.offers[context][name] = confidence
        self._offered[name] = list(offers)

    async def close(self) -> None:
        await asyncio.gather(*(client.close() for client in self.clients.values()))
