"""The answers' places, and their look-up, in the `kademlia` package.

It uses the package's routing table, calls and look-up, set up as this job needs them:

- Buckets hold 20 contacts whatever the number of replicas, so a look-up is one round trip.
- Writes go in batches straight to the replicas' tables, where `Server.set` would crawl for each
  key and overwrite other devices' answers.
- A replica with no answer says so, which ends a look-up of an unknown context at once.
- A late reply evicts nobody. A box is passed over while its link is silent.
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any, Final, TypeAlias

import msgspec
from kademlia.crawling import ValueSpiderCrawl
from kademlia.node import Node
from kademlia.protocol import KademliaProtocol
from kademlia.storage import IStorage
from kademlia.utils import digest

from bench.rivals.deposits import DepositTable
from hivewise.model.context import Context, context_of, split
from hivewise.routing.interface import Answer, Reason

Send: TypeAlias = Callable[[bytes, str], None]
"""Carries one of the DHT's datagrams to the fog box of that name."""
Then: TypeAlias = Callable[[Answer | None, Reason | None], None]

BUCKET: Final = 20
ALPHA: Final = 1
TIMEOUT_S: Final = 0.05

# The package logs a line for each late reply, which would slow it further when it is behind.
for _package in ("kademlia", "rpcudp"):
    logging.getLogger(_package).setLevel(logging.CRITICAL)

_decode_answer: Final = msgspec.msgpack.Decoder(Answer | None).decode


@cache
def _prefix(segment: int) -> bytes:
    return bytes(digest(segment)[:11]) + segment.to_bytes(8, signed=True)


def _key(segment: int, slot: int) -> Node:
    """A segment's contexts differ in the last byte alone, so they share replicas."""
    return Node(_prefix(segment) + bytes([slot]))


def _contact(name: str) -> Node:
    return Node(digest(name), name, 0)


class _Storage(IStorage):
    def __init__(self, table: DepositTable) -> None:
        self._table = table

    def __getitem__(self, key: bytes) -> bytes:
        context = context_of(int.from_bytes(key[11:19], signed=True), key[19])
        return msgspec.msgpack.encode(self._table.best.get(context))

    def get(self, key: bytes, default: None = None) -> bytes:
        return self[key]

    def __setitem__(self, key: bytes, value: bytes) -> None:
        raise TypeError("gateways write to the table")

    def iter_older_than(self, seconds_old: float) -> Iterator[Any]:
        return iter(self)

    def __iter__(self) -> Iterator[Any]:
        """Replicas hand nothing over: each gateway republishes what it has taken."""
        return iter(())


class _Protocol(KademliaProtocol):
    def handle_call_response(self, result: tuple[bool, Any], node: Node) -> tuple[bool, Any]:
        return result


class KademliaIndex:
    """`replicas` is Kademlia's k. At the package's default, 20 boxes each hold every answer."""

    def __init__(self, name: str, send: Send, replicas: int) -> None:
        self._send, self._replicas = send, replicas
        self.table = DepositTable()
        self.silent: set[str] = set()
        self._protocol = _Protocol(_contact(name), _Storage(self.table), BUCKET)
        self._protocol._wait_timeout = TIMEOUT_S
        self._protocol.connection_made(self)
        self._placement: dict[int, dict[str, Node]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def sendto(self, data: bytes, address: tuple[str, int]) -> None:
        self._send(data, address[0])

    def receive(self, data: bytes, name: str) -> None:
        self._protocol.datagram_received(data, (name, 0))

    def join(self, name: str) -> None:
        self._protocol.router.add_contact(_contact(name))
        self.silent.discard(name)
        self._placement.clear()

    def replicas_of(self, segment: int) -> dict[str, Node]:
        if segment not in self._placement:
            key, protocol = _key(segment, 0), self._protocol
            boxes = [protocol.source_node, *protocol.router.find_neighbors(key)]
            nearest = sorted(boxes, key=key.distance_to)[: self._replicas]
            self._placement[segment] = {box.ip: box for box in nearest}
        return self._placement[segment]

    def read(self, context: Context, then: Then) -> None:
        """Calls `then` later, on the event loop."""
        task = asyncio.ensure_future(self._read(*split(context), then))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _read(self, segment: int, slot: int, then: Then) -> None:
        heard = [box for name, box in self.replicas_of(segment).items() if name not in self.silent]
        crawl = ValueSpiderCrawl(self._protocol, _key(segment, slot), heard, BUCKET, ALPHA)
        if (value := await crawl.find()) is None:
            then(None, "no_route")
        else:
            then(_decode_answer(value), None)
