"""The index in the `kademlia` package.

It uses the package's routing table, calls and look-up, set up as an index needs them:

- Buckets hold 20 contacts whatever the number of replicas, so a look-up is one round trip.
- A stored value is merged with other gateways', where the package's storage would overwrite it.
- Writes go in batches straight to the replicas, where `Server.set` would crawl for each key.
- A replica with no entry says so, which ends a look-up of an unknown context at once.
- A late reply evicts nobody. A box leaves the routing table when its link ends.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import Any, Final, TypeAlias

import msgspec
from kademlia.crawling import ValueSpiderCrawl
from kademlia.node import Node
from kademlia.protocol import KademliaProtocol
from kademlia.storage import IStorage
from kademlia.utils import digest

from bench.rivals.offers import Confidences, OfferTable, in_messages
from hivewise.model.context import SLOT_BITS, Context, context_of, split

Holders: TypeAlias = list[tuple[int, str]]
"""Thousandths and the name of a gateway, the most confident first."""
Send: TypeAlias = Callable[[bytes, str], None]
"""Carries one of the DHT's datagrams to the fog box of that name."""

HOLDERS: Final = 3
BUCKET: Final = 20
PAIRS_PER_CALL: Final = 80
"""As many as fit one packet with the largest segment ids."""
WRITES_IN_FLIGHT: Final = 4

# The package logs a line for each late reply, which would slow it further when it is behind.
for _package in ("kademlia", "rpcudp"):
    logging.getLogger(_package).setLevel(logging.CRITICAL)

_decode_holders: Final = msgspec.msgpack.Decoder(Holders).decode
_decode_batch: Final = msgspec.msgpack.Decoder(Confidences).decode


@cache
def _prefix(segment: int) -> bytes:
    return bytes(digest(segment)[:11]) + segment.to_bytes(8, signed=True)


def _key(context: Context) -> bytes:
    """A segment's contexts differ in the last byte alone, so they share replicas."""
    segment, slot = split(context)
    return _prefix(segment) + bytes([slot])


def _contact(name: str) -> Node:
    return Node(digest(name), name, 0)


class _MergingStorage(IStorage):
    def __init__(self) -> None:
        self.table = OfferTable()

    def __getitem__(self, key: bytes) -> bytes:
        context = context_of(int.from_bytes(key[11:19], signed=True), key[19])
        return msgspec.msgpack.encode(self.table.ranked(context)[:HOLDERS])

    def get(self, key: bytes, default: None = None) -> bytes:
        return self[key]

    def __setitem__(self, key: bytes, value: bytes) -> None:
        raise TypeError("entries are merged, by `rpc_merge`")

    def iter_older_than(self, seconds_old: float) -> Iterator[Any]:
        return iter(self)

    def __iter__(self) -> Iterator[Any]:
        """Replicas hand nothing over: each gateway republishes its own entries."""
        return iter(())


class _Protocol(KademliaProtocol):
    def rpc_merge(self, sender: tuple[str, int], batch: bytes) -> bool:
        self.storage.table.update(sender[0], _decode_batch(batch).pairs())
        return True

    def handle_call_response(self, result: tuple[bool, Any], node: Node) -> tuple[bool, Any]:
        return result


class KademliaIndex:
    """`replicas` is Kademlia's k. At the package's default, 20 boxes each hold the whole index."""

    def __init__(
        self,
        name: str,
        send: Send,
        replicas: int,
        alpha: int = 1,
        timeout_s: float = 0.1,
    ) -> None:
        self._name, self._send, self._replicas, self._alpha = name, send, replicas, alpha
        storage = _MergingStorage()
        self.table = storage.table
        self._protocol = _Protocol(_contact(name), storage, BUCKET)
        self._protocol._wait_timeout = timeout_s
        self._protocol.connection_made(self)
        self._placement: dict[int, list[Node]] = {}
        self._unwritten: dict[str, dict[Context, int]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def sendto(self, data: bytes, address: tuple[str, int]) -> None:
        self._send(data, address[0])

    def receive(self, data: bytes, name: str) -> None:
        self._protocol.datagram_received(data, (name, 0))

    def join(self, name: str) -> None:
        self._protocol.router.add_contact(_contact(name))
        self._placement.clear()

    def part(self, name: str) -> None:
        self._protocol.router.remove_contact(_contact(name))
        self._placement.clear()
        self._unwritten.pop(name, {}).clear()
        self.table.forget(name)

    @property
    def written(self) -> bool:
        return not self._unwritten

    def _replicas_of(self, context: Context) -> list[Node]:
        segment = context >> SLOT_BITS
        if segment not in self._placement:
            key, protocol = Node(_key(context)), self._protocol
            boxes = [protocol.source_node, *protocol.router.find_neighbors(key)]
            self._placement[segment] = sorted(boxes, key=key.distance_to)[: self._replicas]
        return self._placement[segment]

    def write(self, pairs: Iterable[tuple[Context, int]]) -> None:
        batches: dict[str, dict[Context, int]] = {}
        for context, value in pairs:
            for replica in self._replicas_of(context):
                batches.setdefault(replica.ip, {})[context] = value
        self.table.update(self._name, batches.pop(self._name, {}).items())
        for name, batch in batches.items():
            if name in self._unwritten:
                self._unwritten[name].update(batch)
            else:
                self._unwritten[name] = batch
                self._spawn(self._write_to(name, batch))

    async def _write_to(self, name: str, unwritten: dict[Context, int]) -> None:
        while unwritten:
            count = min(len(unwritten), PAIRS_PER_CALL * WRITES_IN_FLIGHT)
            batches = in_messages([unwritten.popitem() for _ in range(count)], PAIRS_PER_CALL)
            calls = (self._protocol.merge((name, 0), msgspec.msgpack.encode(b)) for b in batches)
            results = await asyncio.gather(*calls)
            if self._unwritten.get(name) is not unwritten:
                return
            for batch, (stored, _) in zip(batches, results, strict=True):
                for context, value in () if stored else batch.pairs():
                    unwritten.setdefault(context, value)
        if self._unwritten.get(name) is unwritten:
            del self._unwritten[name]

    def read_here(self, context: Context) -> Holders | None:
        """None unless this box holds the context's entry."""
        here = self._protocol.source_node in self._replicas_of(context)
        return self.table.ranked(context) if here else None

    def read(self, context: Context, then: Callable[[Holders | None], None]) -> None:
        """Calls `then` later, on the event loop, with None if the look-up failed."""
        self._spawn(self._read(context, then))

    async def _read(self, context: Context, then: Callable[[Holders | None], None]) -> None:
        key, replicas = Node(_key(context)), self._replicas_of(context)
        value = await ValueSpiderCrawl(self._protocol, key, replicas, BUCKET, self._alpha).find()
        then(None if value is None else _decode_holders(value))

    def _spawn(self, work: Any) -> None:
        task = asyncio.ensure_future(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
