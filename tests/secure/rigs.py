"""A phone and a hub on either wire, in virtual time, with every packet in the test's hands."""

import time
from copy import deepcopy
from itertools import count
from math import inf
from typing import Any, NamedTuple

import msgspec

from hivewise.lab.sim.medium import Station
from hivewise.lab.sim.wire import SimWire, WireDisk
from hivewise.links.agenda import Agenda
from hivewise.links.endpoint import Endpoint
from hivewise.links.handshake import MAGIC
from hivewise.links.link import Link
from hivewise.links.secure import SecureWire
from hivewise.links.tickets import Tickets
from hivewise.links.wire import Early
from tests.secure.harness import Device, signed_lists

ONE_WAY_S = 0.02
ROUND_TRIP_S = 2 * ONE_WAY_S
STRANGER = ("127.0.0.9", 9)
DATA = 0
"""In place of a handshake's kind."""


class Question(msgspec.Struct, tag=1, array_like=True):
    id: int
    filler: bytes = b""


class Reply(msgspec.Struct, tag=2, array_like=True):
    id: int
    filler: bytes = b""


class Erase(msgspec.Struct, tag=3, array_like=True):
    id: int


class Peer:
    """The least of a router: it replies to questions, and sends again one that was declined."""

    def __init__(self, name, agenda, wire):
        self.wire, self.agenda = wire, agenda
        self.endpoint = Endpoint(name, agenda, wire, self, Link)
        self.endpoint.handle(dict.fromkeys((Question, Reply, Erase), self._hear))
        self.endpoint.early_kinds = (Question,)
        wire.disowns = True
        self.question, self.reply_sizes = None, [400]
        self.heard, self.heard_at, self.fates, self.unlinked_at = [], [], [], []

    @property
    def link(self):
        return next(iter(self.endpoint.links.values()), None)

    def ask(self, address, question):
        if self.link is not None:
            self.endpoint.drop(self.link)
        self.question = question
        return self.endpoint.ask(address, question)

    def _hear(self, link, message):
        self.heard.append(message.id)
        self.heard_at.append(self.agenda.now)
        for size in self.reply_sizes if isinstance(message, Question) else ():
            link.cast(Reply(message.id, bytes(size)))

    def linked(self, link):
        link.rtt_s = ROUND_TRIP_S
        self.fates.append(link.session.early)
        if link.session.early is Early.DECLINED:
            link.cast(self.question)
        elif link.session.dialled:
            link.keep_alive()

    def unlinked(self, link):
        self.unlinked_at.append(self.agenda.now)

    def suspected(self, link):
        pass

    def recovered(self, link):
        pass


class Sent(NamedTuple):
    sender: str
    to: tuple[str, int]
    kind: int
    size: int
    packet: Any


class Rig:
    def __init__(self):
        self.now = 1000.0
        self.addresses = {"phone": ("127.0.0.1", 1), "hub": ("127.0.0.2", 2)}
        self.wall_ahead_s = {"phone": 0.0, "hub": 0.0}
        self.peers, self.hub_runs, self.sent, self.disks = {}, [], [], {}
        self.delays = lambda sent: [ONE_WAY_S]
        self._unix_s, self._flights, self._questions = time.time(), Agenda(self.now), count(1)
        self.restart("hub")
        self.restart("phone")

    phone = property(lambda self: self.peers["phone"])
    hub = property(lambda self: self.peers["hub"])

    @property
    def delivered(self):
        return [each for run in self.hub_runs for each in run.heard]

    def wall(self, name):
        return self._unix_s + self.now + self.wall_ahead_s[name]

    def restart(self, name, wiped=False):
        """As after a kill: it has only what it had asked to be saved."""
        if wiped:
            del self.disks[name]
        agenda = Agenda(self.now)
        self.peers[name] = Peer(name, agenda, self._make_wire(name, agenda))
        if name == "hub":
            self.hub_runs.append(self.hub)

    def meet(self):
        self.phone.endpoint.dial(self.addresses["hub"])
        self.run(30)

    def carry(self, sent):
        self.sent.append(sent)
        source = self.addresses[sent.sender]
        for delay_s in self.delays(sent):
            self._flights.at(self.now + delay_s, lambda: self.deliver(sent, source))

    def deliver(self, sent, source=STRANGER):
        for name, address in self.addresses.items():
            if address == sent.to:
                self._receive(self.peers[name].wire, sent, source)

    def run(self, seconds):
        end, due = self.now + seconds, -inf
        agendas = self.phone.agenda, self.hub.agenda, self._flights
        while due < end:
            self.now = due = min(end, *[agenda.due() for agenda in agendas])
            for agenda in agendas:
                agenda.run(due)

    def begin(self, kind=Question):
        """Returns the first packet."""
        self.sent.clear()
        assert self.phone.ask(self.addresses["hub"], kind(next(self._questions)))
        return self.sent[0]

    def ask(self):
        """Returns the round trips until the reply, if one came."""
        began, before = self.now, len(self.phone.heard)
        self.begin()
        self.run(4)
        waits_s = [at - began for at in self.phone.heard_at[before:]]
        return round(waits_s[0] / ROUND_TRIP_S, 3) if waits_s else None


class RealRig(Rig):
    def __init__(self, authority):
        self._authority = authority
        self._credentials = {
            name: Device(authority, name, role=role).credentials()
            for name, role in (("phone", "phone"), ("hub", "fog"))
        }
        super().__init__()

    def _make_wire(self, name, agenda):
        def send(packet, to):
            kind = packet[3] if packet.startswith(MAGIC) else DATA
            self.carry(Sent(name, to, kind, len(packet), packet))

        own = self._credentials[name]
        tickets = Tickets(own.identity, lambda: self.wall(name), self.disks.get(name, b""))
        tickets.on_unsaved = lambda: self.disks.update({name: tickets.save()})
        return SecureWire(own, agenda, send, lambda: self.wall(name), tickets=tickets)

    def _receive(self, wire, sent, source):
        wire.receive(sent.packet, source)

    def revoke_phone(self):
        self.hub.wire.revocations.accept(signed_lists(self._authority.revoke("phone"))[0].der)


class SimRig(Rig):
    """It is its wires' medium too."""

    def __init__(self, authority):
        self._stations = {"phone": Station(0, "phone", "phone"), "hub": Station(1, "hub", "fog")}
        self._stations["phone"].role = "phone"
        self._stations["phone"].reseed("1")
        self._ids = count(1)
        super().__init__()

    def _make_wire(self, name, agenda):
        disk = self.disks[name] = deepcopy(self.disks.get(name, WireDisk()))
        wire = SimWire(self, self._stations[name], agenda, self._ids, disk)
        wire.wall = lambda: self.wall(name)
        return wire

    def send(self, sender, to, session, number, payload, size):
        self.carry(Sent(sender.name, to, max(-number, DATA), size, (session, number, payload)))

    def _receive(self, wire, sent, source):
        packet = self.now, 0, 0, *sent.packet, source, sent.to, sent.size
        wire.receive(self._stations[sent.sender], packet)

    def revoke_phone(self):
        self.hub.wire.revocations.revoke("phone", hub=False)
