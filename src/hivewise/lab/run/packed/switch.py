"""One process's UDP socket and event loop, which its devices share as if behind a carrier's NAT.

Each device has an address of its own, made from its number. A packet crosses the real network as
one datagram, behind the two devices' addresses, even if both are in this process. The receiving
process holds it for the city link's delay, counted from when the kernel took it in.

A real fog box has a processor to itself, so where fog boxes and phones share a process they have a
queue each, and take turns. Phones that came last would think themselves cut off.
"""

import time
import traceback
from collections import Counter, deque
from collections.abc import Callable, Sequence
from functools import partial
from math import inf
from random import Random
from typing import Final

from hivewise.lab.citylinks import LOST, Links, Nat, carrier, delay_s
from hivewise.links.agenda import Agenda
from hivewise.links.session import AnyAddress
from hivewise.links.wire import Address
from hivewise.node.runtime.datagrams import Datagrams, arrival_of, open_socket
from hivewise.routing.interface import Kind, Router

clock: Final = time.monotonic

TO_THE_PROCESS: Final = bytes(8)
"""In place of the two addresses, on the director's orders."""
SOCKET_PACKETS: Final = 256
"""How many packets wait for a paused device. Later ones are lost."""

_PORT: Final = 7400
_READS: Final = 512
_TICK_S: Final = 0.001
"""A node's own timers are no finer."""
_NAP_S: Final = 0.002
"""With nothing due. Waking costs more than a packet does, and a node naps for the same reason."""
_TURN_S: Final = 0.002
"""After this long the loop looks at the apps again, however much else is due."""
_STALE_S: Final = 1.0
"""A packet that has waited longer is lost, as it would be in a socket's full buffer."""
_SHOWN_ERRORS: Final = 5
_IDLE: Final = Agenda(0.0)


def address_of(number: int) -> Address:
    """Device 0 is at 10.0.0.1. Nothing is ever sent to such an address."""
    number += 1
    return f"10.{number >> 16}.{number >> 8 & 255}.{number & 255}", _PORT


def _mark_of(address: AnyAddress) -> bytes:
    return bytes([int(part) for part in address[0].split(".")])


def _number_at(data: bytes, start: int) -> int:
    return (data[start + 1] << 16 | data[start + 2] << 8 | data[start + 3]) - 1


def _ignore(*_: object) -> None:
    """A device that is down hears nothing."""


class Station:
    """A device, as the switch sees it. It runs while it has a router."""

    def __init__(self, number: int, name: str, kind: Kind, dialable: bool, links: Links) -> None:
        self.number = number
        self.kind: Kind = kind
        self.is_fog = kind == "fog"
        self.mark = _mark_of(address_of(number))
        self.radio, nat_expiry_s = carrier(links, kind, name)
        self.nat = None if dialable else Nat(nat_expiry_s)
        self.router: Router | None = None
        self.agenda = _IDLE
        self.receive: Callable[[bytes, Address], None] = _ignore
        self.on_packet: Callable[[int], None] = _ignore
        self.backlog: list[Callable[[], None]] | None = None
        """What waits for it during a pause. None at other times."""
        self.wakes_at = inf
        self.in_turn = False
        self.busy_s = 0.0
        """The time that it has spent on packets and timers."""
        self.sent = 0
        """Packets."""

    def stop(self) -> None:
        self.router, self.backlog, self.wakes_at = None, None, inf
        self.agenda, self.receive = _IDLE, _ignore


class _Event:
    """A packet for a station, or with no packet its timers, or with no station an action."""

    def __init__(
        self,
        due: float,
        station: Station | None,
        packet: bytes | None,
        sender: int,
        action: Callable[[], object] | None,
    ) -> None:
        self.due, self.station, self.packet = due, station, packet
        self.sender, self.action = sender, action


class _Lane:
    """The events that are due, of the fog boxes or of all else."""

    def __init__(self) -> None:
        self.due: deque[_Event] = deque()
        self.lag_s = 0.0
        """How long they have lately waited for the processor."""


class Switch:
    def __init__(
        self,
        me: Address,
        sockets: Sequence[Address],
        process_of: Sequence[int],
        is_fog: bytes,
        links: Links,
    ) -> None:
        self.stations: dict[int, Station] = {}
        self.is_cut: Callable[[int, int], bool] | None = None
        """Whether packets from one device to another are lost. None while no cut stands."""
        self.on_order: Callable[[bytes], None] = _ignore
        self.urgent: Callable[[float], None] = _ignore
        """Called with the time before each turn, however late the packets and timers are."""
        self.before_sending: Callable[[], None] = _ignore
        """So that no packet leaves before the records of what led to it."""
        self.errors = 0
        self.overflowed = 0
        self.received = 0
        self.counters: Counter[str] = Counter()
        self.socket = open_socket(me, False)
        self._datagrams = Datagrams(self.socket, self.counters)
        self._sockets, self._process_of, self._is_fog = list(sockets), process_of, is_fog
        self._city, self._uniform = links != "none", Random().random
        # Most packets go to or from a fog box, so their addresses are worked out once.
        self._fog_addresses: dict[int, Address] = {}
        self._fog_marks: dict[str, bytes] = {}
        self._later: dict[int, list[_Event]] = {}
        """By the tick in which each falls due."""
        self._fog, self._rest = _Lane(), _Lane()
        self._tick = int(clock() / _TICK_S)
        """The last whose events have been moved to their lanes."""
        self._turn: list[Station] = []
        self._lags_s = 0.0
        self._handled = 0

    def at(self, when: float, action: Callable[[], object]) -> None:
        self._schedule(_Event(when, None, None, 0, action), when + _TICK_S)

    def _schedule(self, event: _Event, when: float) -> None:
        tick = int(when / _TICK_S)
        if tick <= self._tick:
            self._lane(event.station).due.append(event)
        elif (others := self._later.get(tick)) is None:
            self._later[tick] = [event]
        else:
            others.append(event)

    def _lane(self, station: Station | None) -> _Lane:
        return self._fog if station is not None and station.is_fog else self._rest

    def take_mean_lag_s(self) -> float:
        """Since the last call."""
        mean_s, self._lags_s, self._handled = self._lags_s / max(self._handled, 1), 0.0, 0
        return mean_s

    def send(self, station: Station, data: bytes, address: AnyAddress) -> None:
        station.on_packet(len(data))
        station.sent += 1
        mark = self._fog_marks.get(address[0]) or _mark_of(address)
        to, now = _number_at(mark, 0), station.agenda.now
        if (nat := station.nat) is not None:
            nat.outgoing(to, now)
        datagram, socket = mark + station.mark + data, self._sockets[self._process_of[to]]
        if (radio := station.radio) is not None and (awake := radio.awake_at(now)) > now:
            self.at(awake, partial(self._datagrams.queue, datagram, socket))
        else:
            self._datagrams.queue(datagram, socket)

    def call(self, station: Station, action: Callable[[Router], None]) -> None:
        """Calls into its router: now, on resuming if it is paused, or never if it is down."""
        if (router := station.router) is None:
            return
        if station.backlog is not None:
            station.backlog.append(lambda: self.call(station, action))
            return
        self._enter(station, router, clock(), 0.0)
        try:
            action(router)
        except Exception:
            self._note_error()

    def pause(self, station: Station) -> None:
        if station.router is not None and station.backlog is None:
            self.end_turn()
            station.backlog, station.wakes_at = [], inf

    def resume(self, station: Station) -> None:
        backlog, station.backlog = station.backlog, None
        for waiting in backlog or []:
            waiting()
        self.call(station, _ignore)

    def run_until(self, end: float) -> None:
        now = clock()
        while now < end:
            self.urgent(now)
            self._read()
            now = clock()
            while self._tick < int(now / _TICK_S):
                self._tick += 1
                for event in self._later.pop(self._tick, []):
                    self._lane(event.station).due.append(event)
            self._take_turn(self._fog, now, _TURN_S)
            self._take_turn(self._rest, clock(), _TURN_S if self._fog.due else _TICK_S)
            if not (self._fog.due or self._rest.due):
                time.sleep(max(self._tick * _TICK_S + _NAP_S - clock(), 0.0))
            now = clock()

    def _take_turn(self, lane: _Lane, now: float, for_s: float) -> None:
        due, ends = lane.due, now + for_s
        while due and now < ends:
            event = due.popleft()
            lag_s = max(now - event.due, 0.0)
            lane.lag_s += (lag_s - lane.lag_s) / 16
            self._lags_s += lag_s
            self._handled += 1
            if event.action is not None:
                event.action()
                now = clock()
            elif event.packet is not None and lag_s > _STALE_S:
                self.overflowed += 1
            elif (station := event.station) is not None:
                self._hand_over(station, event, now)
                began, now = now, clock()
                station.busy_s += now - began
        self.end_turn()

    def end_turn(self) -> None:
        """What a device said during a turn leaves in shared packets, as from a node."""
        now = clock()
        while self._turn:
            station = self._turn.pop()
            station.in_turn = False
            if station.router is None:
                continue
            try:
                station.router.uncork()
            except Exception:
                self._note_error()
            due = max(station.agenda.due(), now)
            if due < station.wakes_at:
                station.wakes_at = due
                # A hub does a slice of its repair at each wake, so what is due waits for no tick.
                when = due + _TICK_S if due > now else 0.0
                self._schedule(_Event(due, station, None, 0, None), when)
            began, now = now, clock()
            station.busy_s += now - began
        before_sending = self.before_sending
        before_sending()
        self._datagrams.flush()

    def _read(self) -> None:
        ahead_s = time.time() - clock()
        for datagram in self._datagrams.receive(_READS):
            data: bytes = datagram[0]
            if len(data) <= 8:
                continue
            self.received += 1
            station, sender = self.stations.get(_number_at(data, 0)), _number_at(data, 4)
            if station is None or not 0 <= sender < len(self._is_fog):
                if data.startswith(TO_THE_PROCESS):
                    self.on_order(data[8:])
                continue
            due = arrival_of(datagram) - ahead_s
            if self._city:
                kind: Kind = "fog" if self._is_fog[sender] else "phone"
                due += delay_s(station.kind, kind, self._uniform)
            if due < LOST:
                self._schedule(_Event(due, station, data[8:], sender, None), due + _TICK_S / 2)

    def _hand_over(self, station: Station, event: _Event, now: float) -> None:
        router, packet, sender = station.router, event.packet, event.sender
        if router is None:
            return
        if packet is None:
            if event.due != station.wakes_at:
                return
            station.wakes_at = inf
        elif (station.nat is not None and not station.nat.mapping(sender, event.due)) or (
            self.is_cut is not None and self.is_cut(sender, station.number)
        ):
            return
        elif station.radio is not None and (later := station.radio.hears_at(event.due)) > event.due:
            event.due = later
            self._schedule(event, later + _TICK_S / 2)
            return
        elif station.backlog is not None:
            self._hold(station, station.backlog, event)
            return
        self._enter(station, router, now, 0.0 if packet is None else now - event.due)
        try:
            if packet is None:
                station.agenda.run(now)
            else:
                station.receive(packet, self._fog_addresses.get(sender) or self._address(sender))
        except Exception:
            self._note_error()

    def _hold(self, station: Station, backlog: list[Callable[[], None]], event: _Event) -> None:
        if len(backlog) < SOCKET_PACKETS:
            backlog.append(lambda: self._hand_over(station, event, clock()))

    def _address(self, number: int) -> Address:
        address = address_of(number)
        if self._is_fog[number]:
            self._fog_addresses[number], self._fog_marks[address[0]] = address, _mark_of(address)
        return address

    def _enter(self, station: Station, router: Router, now: float, waited_s: float) -> None:
        agenda = station.agenda
        agenda.now, agenda.lag_s = now, self._lane(station).lag_s
        agenda.waited_s = waited_s if waited_s > _TURN_S else 0.0
        if not station.in_turn:
            station.in_turn = True
            self._turn.append(station)
            router.cork()

    def _note_error(self) -> None:
        """A node logs an error and carries on. The run's report counts them."""
        self.errors += 1
        if self.errors <= _SHOWN_ERRORS:
            traceback.print_exc()
