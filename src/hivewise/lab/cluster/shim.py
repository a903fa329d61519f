"""Delay, loss, partitions and NAT, put between a node and its UDP socket.

Waking a process costs more than handling a packet. So the busier end of a link holds its packets,
in both directions: a fog box is awake anyway, and its phones need no timer for each packet.
Between two fog boxes, the receiver holds them.
"""

import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from heapq import heappop, heappush
from random import Random
from typing import Final, NamedTuple

from hivewise.lab import citylinks
from hivewise.lab.citylinks import LOST, Links, Nat
from hivewise.lab.cluster.board import Board
from hivewise.links.session import AnyAddress
from hivewise.links.wire import Address
from hivewise.node.runtime import reactor
from hivewise.routing.interface import Kind

_TICKS_PER_S: Final = 1000.0  # timers are no finer, so a delay is rounded to the nearest
_wall_clock: Final = time.time


class Station(NamedTuple):
    """A device, as the links see it."""

    number: int
    """Its cell on the board."""
    kind: Kind
    dialable: bool
    rank: int
    """Of a link's two ends, the higher in rank holds the packets."""
    name: str = ""


class _Way:
    """What this end does to one direction of a link, until the board next changes."""

    def __init__(self, cut: bool, held: bool, far_kind: Kind) -> None:
        self.cut = cut
        self.held = held
        self.far_kind = far_kind


class _Held:
    def __init__(self, due: float, outbound: bool, data: bytes, address: AnyAddress) -> None:
        self.due = due
        self.outbound = outbound
        self.data = data
        self.address = address


class Shim:
    """Times are on the wall clock, because the kernel stamps arrivals with it."""

    def __init__(
        self,
        me: Station,
        stations: Mapping[Address, Station],
        board: Board,
        links: Links,
        send: Callable[[bytes, AnyAddress], None],
        receive: Callable[[bytes, AnyAddress, float], None],
        turn: AbstractContextManager[object],
        count: Callable[[int], None] | None = None,
    ) -> None:
        """`count` is given the size of each packet that the node sends."""
        self._me = me
        self._count = count
        self._kind = me.kind
        self._stations = stations
        self._board = board
        self._city = links != "none"
        self._radio, nat_expiry_s = citylinks.carrier(links, me.kind, me.name)
        self._send = send
        self._receive = receive
        self._turn = turn
        self._uniform = Random().random
        self._nat = None if me.dialable else Nat(nat_expiry_s)
        self._changes = board.changes
        self._changes_seen = -1.0
        self._extra_delay_s = 0.0
        self._extra_loss = 0.0
        self._blocked: tuple[set[int], set[int]] = set(), set()
        self._ways_out: dict[AnyAddress, _Way] = {}
        self._ways_in: dict[AnyAddress, _Way] = {}
        self._held: dict[int, list[_Held]] = {}
        self._ticks: list[int] = []
        """A heap of the keys of `_held`."""
        self._alarm = reactor.of_this_loop().alarm(self._release)

    def send(self, data: bytes, address: AnyAddress) -> None:
        if (count := self._count) is not None:
            count(len(data))
        if self._nat is not None:
            self._nat.outgoing(address, _wall_clock())
        delay_s, send = self._delay_s(address, True), self._send
        if (radio := self._radio) is not None:
            now = _wall_clock()
            delay_s += radio.awake_at(now) - now
        if not delay_s:
            send(data, address)
        elif delay_s < LOST:
            self._hold(_Held(_wall_clock() + delay_s, True, data, address))

    def receive(self, data: bytes, address: AnyAddress, arrived: float) -> None:
        """The delay counts from `arrived`, so a wait in the socket's queue is not paid twice."""
        if self._nat is not None and not self._nat.mapping(address, arrived):
            return
        delay_s = self._delay_s(address, False)
        due = arrived + delay_s
        if not delay_s or due <= _wall_clock():
            self._arrive(data, address, due)
        elif delay_s < LOST:
            self._hold(_Held(due, False, data, address))

    def _arrive(self, data: bytes, address: AnyAddress, due: float) -> None:
        radio, receive = self._radio, self._receive
        if radio is not None and (later := radio.hears_at(due)) > due:
            self._hold(_Held(later, False, data, address))
        else:
            receive(data, address, due)

    def _delay_s(self, address: AnyAddress, outbound: bool) -> float:
        """This end's part of a packet's delay, or `LOST`."""
        if self._changes[0] != self._changes_seen:
            self._read_board()
        ways = self._ways_out if outbound else self._ways_in
        way = ways.get(address)
        if way is None:
            way = ways[address] = self._way(address, outbound)
        uniform = self._uniform
        if way.cut or (self._extra_loss and uniform() < self._extra_loss):
            return LOST
        if way.held:
            return self._extra_delay_s + citylinks.delay_s(self._kind, way.far_kind, uniform)
        return self._extra_delay_s

    def _read_board(self) -> None:
        board, number = self._board, self._me.number
        self._changes_seen = self._changes[0]
        self._extra_delay_s = board.extra_delay_s[number]
        self._extra_loss = board.extra_loss[number]
        self._blocked = board.blocked(number)
        self._ways_out.clear()
        self._ways_in.clear()

    def _way(self, address: AnyAddress, outbound: bool) -> _Way:
        me, board, peer = self._me, self._board, self._stations.get(address)
        if peer is None:  # an outsider is among "the rest"
            return _Way(bool(board.side[me.number]), False, "fog")
        blocked = self._blocked[0] if outbound else self._blocked[1]
        cut = board.side[peer.number] != board.side[me.number] or peer.number in blocked
        mine = not outbound if me.kind == peer.kind == "fog" else peer.rank < me.rank
        return _Way(cut, self._city and (mine or bool(board.unshimmed[peer.number])), peer.kind)

    def _hold(self, packet: _Held) -> None:
        tick = int(packet.due * _TICKS_PER_S + 0.5)
        packets = self._held.get(tick)
        if packets is not None:
            packets.append(packet)
            return
        self._held[tick] = [packet]
        heappush(self._ticks, tick)
        if tick == self._ticks[0]:
            self._arm()

    def _arm(self) -> None:
        """Half a tick early, since a timer is up to a whole one late."""
        now = reactor.clock()
        self._alarm.set(now + (self._ticks[0] - 0.5) / _TICKS_PER_S - _wall_clock(), now)

    def _release(self, _: float) -> None:
        ticks, last = self._ticks, int(_wall_clock() * _TICKS_PER_S + 0.5)
        send = self._send
        with self._turn:
            while ticks and ticks[0] <= last:
                for packet in self._held.pop(heappop(ticks)):
                    if packet.outbound:
                        send(packet.data, packet.address)
                    else:
                        self._arrive(packet.data, packet.address, packet.due)
        if ticks:
            self._arm()
