"""What lies between devices: addresses, NATs, delay, loss and cuts.

Every draw for a packet comes from its sender's own generator, and packets that are due together
are ordered by their contents. So a run does not depend on how devices are shared among processes.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from heapq import heappush
from ipaddress import IPv4Address
from random import Random
from typing import Any, Final, TypeAlias

from hivewise.lab.citylinks import FOG_S, LOST, Bottleneck, Links, Nat, Radio, carrier, delay_s
from hivewise.lab.citylinks import NAT_EXPIRY_S as NAT_EXPIRY_S
from hivewise.lab.sim.processor import Processor
from hivewise.lab.sim.waits import Waits
from hivewise.links.wire import Address
from hivewise.pki.roles import Role
from hivewise.routing.interface import Kind

PORT: Final = 7400
_LOOPBACK_S: Final = 0.0001

Packet: TypeAlias = tuple[float, int, int, int, int, Any, Address, Address, int]
"""(arrival, receiver's index, sender's index, session, number, payload, from, to, size)."""


@dataclass(frozen=True, slots=True)
class Conditions:
    """What a device's own uplink adds to every packet, in both directions."""

    delay_s: float = 0.0
    loss: float = 0.0
    duplication: float = 0.0
    """The share of packets that arrive twice, the copy up to `straggle_s` later."""
    reordering: float = 0.0
    """The share of packets that are held for up to `straggle_s`."""
    straggle_s: float = 0.2


class Station:
    """A device as the medium sees it."""

    __slots__ = (
        "address",
        "alias_key",
        "bottlenecks",
        "conditions",
        "cut_from",
        "cut_to",
        "index",
        "is_old",
        "kind",
        "name",
        "nat",
        "on_packet",
        "outbox",
        "processor",
        "radio",
        "role",
        "sides",
        "uniform",
        "waits",
    )
    address: Address
    uniform: Callable[[], float]

    def __init__(self, index: int, name: str, kind: Kind) -> None:
        self.index, self.name, self.kind = index, name, kind
        self.role: Role = "fog" if kind == "fog" else "relay"
        self.alias_key = index.to_bytes(8)
        self.is_old = False
        """Whether it calls hubs as a phone of 0.8.0 does, with bare knocks and no nudges."""
        self.conditions: Conditions | None = None
        self.bottlenecks: tuple[Bottleneck, Bottleneck] | None = None
        """Out and in. They keep a queue, so they are for runs in one process."""
        self.radio: Radio | None = None
        self.nat: Nat | None = None
        self.waits: Waits | None = None
        self.processor: Processor | None = None
        """With none, its work takes no time."""
        self.sides = 0
        """One bit for each partition that it is inside."""
        self.cut_from = self.cut_to = 0
        """One bit for each one-way cut that starts, or ends, here."""
        self.outbox: list[Packet] | None = None
        """Where its packets go if another process runs it."""
        self.on_packet: Callable[[int], None] | None = None
        """Is told the size of each packet that it sends."""

    def reseed(self, seed: str) -> None:
        self.uniform = Random(seed).random


class Medium:
    """Turns sends into packets on the queue, and decides which of them get in."""

    def __init__(self, links: Links, now: float) -> None:
        self.now = now
        self.queue: list[tuple[Any, ...]] = []
        """A heap that the event loop shares: packets, and its own entries."""
        self.drops: Callable[[Station, Station, Any], object] | None = None
        """Given sender, receiver and payload, says whether to lose that packet."""
        self.on_send: Callable[[Station, Station, int], None] | None = None
        """Is told each packet's sender, receiver and size."""
        self.least_delay_s = _LOOPBACK_S if links == "none" else 2 * FOG_S
        self._flat_s = _LOOPBACK_S if links == "none" else None
        self._links = links
        self._at_host: dict[str, Station] = {}
        self._last_host = IPv4Address("10.0.0.0")
        self._cuts = 0

    def attach(self, station: Station, dialable: bool, address: Address | None = None) -> None:
        """Give a station a new address, or the one that another has left."""
        if address is None:
            self._last_host += 1
            address = (str(self._last_host), PORT)
        station.address = address
        radio, expiry_s = carrier(self._links, station.kind, station.name)
        station.radio = station.radio or radio
        if station.nat is not None:  # one that moves keeps its carrier
            expiry_s = station.nat.expiry_s
        station.nat = None if dialable else Nat(expiry_s)
        self._at_host[address[0]] = station

    def partition(self, inside: Iterable[Station]) -> Callable[[], None]:
        """Cut these off from the rest. Returns what heals it."""
        stations, bit = list(dict.fromkeys(inside)), self._new_bit()

        def toggle() -> None:
            for station in stations:
                station.sides ^= bit

        toggle()
        return toggle

    def cut(self, senders: Iterable[Station], receivers: Iterable[Station]) -> Callable[[], None]:
        """Lose all that these senders send to these receivers. Returns what mends it."""
        starts, ends = list(dict.fromkeys(senders)), list(dict.fromkeys(receivers))
        bit = self._new_bit()

        def toggle() -> None:
            for station in starts:
                station.cut_from ^= bit
            for station in ends:
                station.cut_to ^= bit

        toggle()
        return toggle

    def _new_bit(self) -> int:
        self._cuts += 1
        return 1 << self._cuts

    def send(
        self, sender: Station, to: Address, session: int, number: int, payload: Any, size: int
    ) -> None:
        if sender.on_packet is not None:
            sender.on_packet(size)
        now = self.now if sender.processor is None else sender.processor.send(size, self.now)
        source = sender.address
        if sender.nat is not None:
            source = source[0], _port(sender.nat.outgoing(to, now))
        if sender.radio is not None:
            now = sender.radio.awake_at(now)
        if sender.waits is not None:
            now += sender.waits.packet_s(self.now)
        receiver = self._at_host.get(to[0])
        if self.on_send is not None and receiver is not None:
            self.on_send(sender, receiver, size)
        if receiver is None or (self.drops is not None and self.drops(sender, receiver, payload)):
            return
        arrival = now + (self._flat_s or delay_s(sender.kind, receiver.kind, sender.uniform))
        if sender.bottlenecks is not None:
            arrival += sender.bottlenecks[0].delay_s(now, size)
        if receiver.bottlenecks is not None:
            arrival += receiver.bottlenecks[1].delay_s(now, size)
        if arrival == LOST:
            return
        packet = (arrival, receiver.index, sender.index, session, number, payload, source, to, size)
        if sender.conditions is not None or receiver.conditions is not None:
            self._send_impaired(sender, receiver, packet)
        elif receiver.outbox is None:
            heappush(self.queue, packet)
        else:
            receiver.outbox.append(packet)

    def _send_impaired(self, sender: Station, receiver: Station, packet: Packet) -> None:
        arrivals = [packet[0]]
        for conditions in (sender.conditions, receiver.conditions):
            if conditions is not None:
                arrivals = [t for one in arrivals for t in _impair(one, conditions, sender.uniform)]
        for arrival in arrivals:
            if receiver.outbox is None:
                heappush(self.queue, (arrival, *packet[1:]))
            else:
                receiver.outbox.append((arrival, *packet[1:]))

    def admits(self, sender: Station, receiver: Station, packet: Packet) -> bool:
        """Whether a packet that is due gets in now. One that wakes a radio is queued again."""
        if sender.sides != receiver.sides or sender.cut_from & receiver.cut_to:
            return False
        if receiver.nat is None:
            if packet[7] != receiver.address:
                return False
        else:
            mapping = receiver.nat.mapping(packet[6], self.now)
            if not mapping or packet[7] != (receiver.address[0], _port(mapping)):
                return False
        if receiver.radio is not None and (awake := receiver.radio.hears_at(self.now)) > self.now:
            heappush(self.queue, (awake, *packet[1:]))
            return False
        return True


def _port(mapping: int) -> int:
    return 10_000 + mapping % 50_000


def _impair(arrival: float, conditions: Conditions, uniform: Callable[[], float]) -> list[float]:
    if uniform() < conditions.loss:
        return []
    arrival += conditions.delay_s
    if uniform() < conditions.reordering:
        arrival += uniform() * conditions.straggle_s
    if uniform() < conditions.duplication:
        return [arrival, arrival + uniform() * conditions.straggle_s]
    return [arrival]
