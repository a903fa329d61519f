"""Real wires on imaginary processors, each with a queue that can overflow."""

from collections import deque
from math import inf
from random import Random
from types import SimpleNamespace

from hivewise.links.agenda import Agenda
from hivewise.links.secure import SecureWire
from tests.secure.harness import Inbox

PACKET_S = 35e-6
"""To send or to receive one, on a whole core."""
BEGIN_S = {True: 0.2e-3, False: 0.5e-3}
FINISH_S = {True: 0.7e-3, False: 0.4e-3}
"""The two steps of TLS, at the dialler and at the answerer: 0.9 ms for each end."""
QUEUED_PACKETS = 3500
"""What a socket's 4 MiB hold."""


class Box:
    def __init__(self, run, credentials, address):
        self.run, self.address = run, address
        self.agenda, self.queue = Agenda(0.0), deque()
        self.free_at, self.wakes_at = 0.0, inf
        self.wire = SecureWire(credentials, self.agenda, self.send)
        self.wire.listener = self
        self.start_tls, self.wire.start_tls = self.wire.start_tls, self.tls

    def spend(self, seconds):
        self.free_at += seconds * self.run.slowdown

    def tls(self, *, dialler):
        real = self.start_tls(dialler=dialler)

        def priced(step, seconds):
            def call(*flight):
                self.run.key_steps += 1
                self.spend(seconds)
                return step(*flight)

            return call

        begin, finish = priced(real.begin, BEGIN_S[dialler]), priced(real.finish, FINISH_S[dialler])
        return SimpleNamespace(begin=begin, finish=finish, flight=real.flight)

    def send(self, packet, address):
        self.spend(PACKET_S)
        self.run.packets += 1
        arrival = self.free_at + self.run.random.uniform(0.004, 0.006)
        self.run.world.at(arrival, lambda: self.run.boxes[address[1]].arrive(packet, self.address))

    def arrive(self, packet, source):
        if len(self.queue) < QUEUED_PACKETS:
            self.queue.append((self.run.world.now, packet, source))
        self.wake()

    def wake(self):
        when = max(self.free_at, self.run.world.now if self.queue else self.agenda.due())
        if when < self.wakes_at:
            self.wakes_at = when
            self.run.world.at(when, lambda: when == self.wakes_at and self.turn())

    def turn(self):
        """As the driver's: a batch of packets, which all count as old as the first, then timers."""
        self.wakes_at, self.free_at = inf, max(self.free_at, self.run.world.now)
        self.agenda.waited_s = self.free_at - self.queue[0][0] if self.queue else 0.0
        for _ in range(min(len(self.queue), 128)):
            self.agenda.now = self.free_at
            self.spend(PACKET_S)
            self.wire.receive(*self.queue.popleft()[1:])
        self.agenda.waited_s = 0.0
        self.agenda.run(self.free_at)
        self.wake()

    def dial_in(self, seconds, address):
        self.agenda.at(self.agenda.now + seconds, lambda: self.wire.dial(address))

    def dial_failed(self, address):
        self.dial_in(self.run.random.uniform(0.5, 1.5), address)

    def opened(self, session):
        session.receiver = Inbox()
        if session.dialled:
            self.run.linked.add((self.address, session.address))


class Stampede:
    """Each box dials one of the seeds. With no seeds, one of each pair dials the other."""

    def __init__(self, credentials, count, seeds, slowdown, seed):
        self.world, self.random, self.slowdown = Agenda(0.0), Random(seed), slowdown
        self.linked, self.key_steps, self.packets, self.wanted = set(), 0, 0, 0
        self.boxes = [Box(self, credentials, ("127.0.0.1", port)) for port in range(count)]
        for port, box in enumerate(self.boxes[seeds:], seeds):
            following = ((port + step) % count for step in range(1, count // 2 + 1))
            for other in [port % seeds] if seeds else following:
                box.dial_in(self.random.uniform(0, 0.1), ("127.0.0.1", other))
                self.wanted += 1
            box.wake()

    def until_linked(self, limit_s):
        while len(self.linked) < self.wanted and (due := self.world.due()) < limit_s:
            self.world.run(due)
        return self.world.now
