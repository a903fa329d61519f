"""What the wire costs in processor time, memory and waiting.  python -m bench.transport"""

import gc
import random
import statistics
import tempfile
import time
from functools import partial
from math import inf
from pathlib import Path

from hivewise.lab.citylinks import delay_s
from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.certs import Credentials
from hivewise.links.secure import SecureWire

FOG = ("127.0.0.1", 1)
PAYLOAD = bytes(80)
DIALS = 5000
PACKETS = 200_000


class End:
    """A wire, its listener, and the processor time that it has used on arriving packets."""

    def __init__(self, credentials, agenda, send):
        self.wire = SecureWire(credentials, agenda, send)
        self.wire.listener = self
        self.session = None
        self.cpu_s = 0.0

    def arrive(self, packet, source):
        began = time.process_time()
        self.wire.receive(packet, source)
        self.cpu_s += time.process_time() - began

    def opened(self, session):
        self.session, session.receiver = session, self

    def dial_failed(self, address):
        self.session = None

    def receive(self, payload):
        pass


def resident_kib():
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4


def handshakes(credentials):
    """A phone dials a fog box again and again over a city link, in virtual time."""
    agenda, rng = Agenda(0.0), random.Random(1)

    def to_fog(packet, _):
        carry(fog, packet)

    def to_phone(packet, _):
        carry(phone, packet)

    def carry(end, packet):
        if (delay := delay_s("phone", "fog", rng.random)) < inf:
            agenda.at(agenda.now + delay, partial(end.arrive, packet, FOG))

    phone, fog = End(credentials, agenda, to_fog), End(credentials, agenda, to_phone)
    waits_ms, before_kib = [], resident_kib()
    for _ in range(DIALS):
        began = agenda.now
        phone.wire.dial(FOG)
        while phone.wire.held[1]:
            agenda.run(agenda.due())
        waits_ms.append((agenda.now - began) * 1000)
    cuts = statistics.quantiles(waits_ms, n=100)
    print(f"dial on a city link: p50 {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms")
    print(f"dials failed: {phone.wire.counters['dial_failed']} of {DIALS}")
    print(f"handshake: dialler {phone.cpu_s / DIALS * 1e6:.0f} us, ", end="")
    print(f"answerer {fog.cpu_s / DIALS * 1e6:.0f} us")
    print(f"memory: {(resident_kib() - before_kib) / DIALS / 2:.1f} KiB a session")


def data_packets(credentials):
    agenda, packets = Agenda(0.0), []

    def send(packet, _):
        packets.append(packet)

    end = End(credentials, agenda, send)
    end.wire.dial(FOG)
    while packets:
        end.wire.receive(packets.pop(), FOG)
    began = time.process_time()
    for _ in range(PACKETS):
        end.session.send(PAYLOAD)
    sent = time.process_time()
    for packet in packets:
        end.wire.receive(packet, FOG)
    send_us, receive_us = (s / PACKETS * 1e6 for s in (sent - began, time.process_time() - sent))
    print(f"{len(PAYLOAD)}-byte payload: send {send_us:.2f} us, receive {receive_us:.2f} us")
    print(f"overhead: {len(packets[0]) - len(PAYLOAD)} bytes a packet")


def main():
    with tempfile.TemporaryDirectory() as scratch:
        Authority.create(Path(scratch, "ca")).provision("device", Path(scratch, "device"))
        credentials = Credentials.load(Path(scratch, "device"))
    handshakes(credentials)
    data_packets(credentials)


if __name__ == "__main__":
    main()
