"""The index in OpenDHT, through its makers' Python package.

Segments are spread over a fixed number of keys. Under each key, each gateway puts one value with
all its confidences there, and puts a newer one when they change. A gateway either listens to every
key, which keeps a copy of the index in its memory, or gets a key when a question needs it.

OpenDHT owns its socket, so its datagrams are caught on loopback and carried on the boxes' links.
Each box has a loopback address of its own, on which one port stands for each other box. OpenDHT
reads a loopback address in a list of nodes as "the sender's host, at this port", so the nodes that
it hears of lead to those ports too. It knows no other address, and discovery is off.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial
from ipaddress import IPv4Address
from itertools import islice
from typing import Any, Final
from zlib import crc32

import msgspec
import opendht

from bench.rivals.dht.index import HOLDERS, Holders, Send
from bench.rivals.offers import Confidences, OfferTable
from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.node.runtime import reactor

FIRST_HOST: Final = IPv4Address("127.77.0.0")
PUTS_IN_FLIGHT: Final = 16
RECEIVE_BUFFER_BYTES: Final = 4 << 20
UNLIMITED: Final = -1


class Entry(msgspec.Struct, array_like=True):
    gateway: str
    serial: int
    """OpenDHT keeps a replaced value until it expires, so readers take the highest serial."""
    confidences: Confidences


_decode: Final = msgspec.msgpack.Decoder(Entry).decode


@cache
def _hash(key: int) -> Any:
    return opendht.InfoHash.get(f"segments {key}")


class OpenDhtIndex:
    def __init__(
        self, name: str, address: Address, send: Send, keys: int = 256, listen: bool = True
    ) -> None:
        self._name, self._send, self._keys, self._listen = name, send, keys, listen
        self._loop = asyncio.get_running_loop()
        self._address = str(FIRST_HOST + address[1]), address[1]
        self._ports: dict[str, socket.socket] = {}
        self._unmet: set[str] = set()
        self._table = OfferTable()
        self._entries: dict[tuple[int, str], Entry] = {}
        self._own: dict[int, dict[Context, int]] = {}
        self._unwritten: dict[int, None] = {}
        self._values: dict[int, Any] = {}
        self._putting: set[int] = set()
        self._listening: list[Any] = []
        self._readers: dict[int, list[tuple[Context, Callable[[Holders | None], None]]]] = {}
        config = opendht.DhtConfig()
        config.setPeerDiscovery(False, False)
        config.setRateLimit(UNLIMITED, UNLIMITED)
        self._dht = opendht.DhtRunner()
        self._dht.run(port=address[1], ipv4=self._address[0], ipv6="::1", config=config)

    def join(self, name: str, address: Address) -> None:
        if name not in self._ports:
            port = self._ports[name] = socket.socket(type=socket.SOCK_DGRAM)
            port.setblocking(False)
            port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            port.bind((self._address[0], address[1]))
            reactor.of_this_loop().watch(port.fileno(), partial(self._carry, port, name))
        self._unmet.add(name)
        self._meet(name)

    def _meet(self, name: str) -> None:
        """`bootstrap` stops at the first reply, which leaves islands when boxes start together."""

        def pinged(replied: bool) -> None:
            if replied:
                self._unmet.discard(name)
            elif name in self._unmet:
                self._meet(name)

        host, port = self._ports[name].getsockname()
        [target] = opendht.SockAddr.resolve(host, str(port))
        self._dht.ping(target, partial(self._on_loop, pinged))

    def part(self, name: str) -> None:
        self._unmet.discard(name)
        self._table.forget(name)

    def _carry(self, port: socket.socket, name: str) -> None:
        with suppress(BlockingIOError):
            while True:
                self._send(port.recv(65_536), name)

    def receive(self, data: bytes, name: str) -> None:
        if port := self._ports.get(name):
            with suppress(BlockingIOError):
                port.sendto(data, self._address)

    def _key(self, context: Context) -> int:
        return crc32((context >> 8).to_bytes(8, signed=True)) % self._keys

    def _on_loop(self, action: Callable[..., None], *args: object) -> None:
        """OpenDHT calls back on its own thread."""
        self._loop.call_soon_threadsafe(action, *args)

    def write(self, pairs: Iterable[tuple[Context, int]]) -> None:
        if self._listen and not self._listening and self._ports and not self._unmet:
            keys = range(self._keys)
            self._listening = [self._dht.listen(_hash(k), partial(self._found, k)) for k in keys]
        for context, value in pairs:
            key = self._key(context)
            self._own.setdefault(key, {})[context] = value
            self._unwritten[key] = None
        self._put_more()

    @property
    def written(self) -> bool:
        return not (self._ports and (self._unmet or self._unwritten or self._putting))

    def _put_more(self) -> None:
        if not self._ports or self._unmet:
            return
        waiting = (key for key in self._unwritten if key not in self._putting)
        for key in list(islice(waiting, PUTS_IN_FLIGHT - len(self._putting))):
            del self._unwritten[key]
            # Zeros stay in, so that a reader who missed a value still learns of its withdrawals.
            entry = Entry(self._name, time.time_ns(), Confidences.of(list(self._own[key].items())))
            if key in self._values:
                self._dht.cancelPut(_hash(key), self._values[key])
            value = self._values[key] = opendht.Value(msgspec.msgpack.encode(entry))
            self._putting.add(key)
            self._dht.put(_hash(key), value, partial(self._on_loop, self._put, key), permanent=True)

    def _put(self, key: int, stored: bool, nodes: object) -> None:
        self._putting.discard(key)
        if stored:
            self._put_more()
        else:
            self._unwritten[key] = None

    def _found(self, key: int, value: Any, expired: bool = False) -> bool:
        if not expired:
            self._on_loop(self._take, key, _decode(value.data))
        return True

    def _take(self, key: int, entry: Entry) -> None:
        held = self._entries.get((key, entry.gateway))
        if held is None or held.serial < entry.serial:
            self._entries[key, entry.gateway] = entry
            self._table.update(entry.gateway, entry.confidences.pairs())

    def read_here(self, context: Context) -> Holders | None:
        return self._table.ranked(context) if self._listen or not self._ports else None

    def read(self, context: Context, then: Callable[[Holders | None], None]) -> None:
        key = self._key(context)
        if key not in self._readers:
            done = partial(self._on_loop, self._got, key)
            self._dht.get(_hash(key), partial(self._found, key), done)
        self._readers.setdefault(key, []).append((context, then))

    def _got(self, key: int, found: bool, nodes: object) -> None:
        for context, then in self._readers.pop(key):
            then(self._table.ranked(context)[:HOLDERS] if found else None)
