"""What the wire costs in processor time, memory and waiting.  python -m bench.node.transport"""

import gc
import random
import statistics
import tempfile
import time
from functools import partial
from itertools import pairwise
from math import inf
from pathlib import Path

from hivewise.lab.citylinks import delay_s
from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.secure import SecureWire
from hivewise.pki.certs import Credentials
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.revocations import KnownRevocations

FOG = ("127.0.0.1", 1)
PAYLOAD = bytes(80)
DIALS = 5000
PACKETS = 200_000
REVOKED = 100_000


class End:
    """A wire, its listener, and the processor time that it has used."""

    def __init__(self, credentials, agenda, send):
        self.wire = SecureWire(credentials, agenda, send)
        self.wire.listener = self
        self.session = None
        self.cpu_s = 0.0
        self.waiting = False

    def timed(self, action, *arguments):
        began = time.process_time()
        action(*arguments)
        self.cpu_s += time.process_time() - began

    def opened(self, session):
        self.session, session.receiver, self.waiting = session, self, False
        if session.dialled:
            session.send(PAYLOAD)

    def dial_failed(self, address):
        self.waiting = False

    def receive(self, payload):
        pass


def resident_kib():
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4


def handshakes(phones, fogs, *, resume):
    """A phone dials a fog box again and again over a city link, in virtual time."""
    agenda, rng, sizes = Agenda(0.0), random.Random(1), []

    def carry(to_fog, packet, _):
        sizes.append(len(packet))
        end = fog if to_fog else phone
        if (delay := delay_s("phone", "fog", rng.random)) < inf:
            agenda.at(agenda.now + delay, partial(end.timed, end.wire.receive, packet, FOG))

    phone = End(phones, agenda, partial(carry, True))
    fog = End(fogs, agenda, partial(carry, False))
    waits_ms, costs_us, before_kib = [], [], resident_kib()
    for _ in range(DIALS):
        if not resume:
            phone.wire.tickets.drop(FOG)
        began, phone.waiting, phone.cpu_s, fog.cpu_s = agenda.now, True, 0.0, 0.0
        phone.timed(phone.wire.dial, FOG)
        while phone.waiting:
            agenda.run(agenda.due())
        waits_ms.append((agenda.now - began) * 1000)
        end = agenda.now + 0.1
        while agenda.due() < end:
            agenda.run(agenda.due())
        costs_us.append((phone.cpu_s * 1e6, fog.cpu_s * 1e6))
    cuts = statistics.quantiles(waits_ms, n=100)
    dialler_us, answerer_us = map(statistics.median, zip(*costs_us, strict=True))
    print(
        f"{'resumption' if resume else 'full handshake'}: "
        f"p50 {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms on a city link, "
        f"{phone.wire.counters['dial_failed']} of {DIALS} failed; "
        f"dialler {dialler_us:.0f} us, answerer {answerer_us:.0f} us; "
        f"{sum(sizes) / DIALS:.0f} bytes with the first payload"
    )
    if not resume:
        print(f"memory: {(resident_kib() - before_kib) / DIALS / 2:.1f} KiB a session")


def revocations(authority, hub):
    """Certificates that were signed over a year, and are revoked in one go."""
    now = time.time()
    names = [f"d{number}" for number in range(REVOKED + 1)]
    for number, name in enumerate(names):
        then = now - 364 * 86_400 * number / len(names)
        Authority(authority.folder, partial(float, then)).enrol(make_request(new_key(), name))

    def known():
        (hub / "revoked.pem").write_bytes(authority.revocations())
        return KnownRevocations(Credentials.load(hub), time.time)

    behind = known()
    for batch in (names[1:], names[:1]):
        times = [time.process_time()]
        authority.revoke(*batch)
        times.append(time.process_time())
        ahead = known()
        times.append(time.process_time())
        items = ahead.missing(behind.digest(), hub=True)
        assert sum(map(behind.accept, items)) == len(items) and len(behind) == len(ahead)
        times.append(time.process_time())
        sign, load, take = (1000 * (b - a) for a, b in pairwise(times))
        print(
            f"revoking {len(batch)}, of {len(ahead)} in all: sign {sign:.0f} ms, "
            f"load {load:.0f} ms, pass on {take:.1f} ms and {sum(map(len, items))} bytes; "
            f"digest {len(ahead.digest())} bytes"
        )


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
        authority = Authority.create(Path(scratch, "ca"))
        for role in ("phone", "fog"):
            authority.provision(role, Path(scratch, role), role=role)
        phone, fog = (Credentials.load(Path(scratch, role)) for role in ("phone", "fog"))
        for resume in (False, True):
            handshakes(phone, fog, resume=resume)
        data_packets(fog)
        revocations(authority, Path(scratch, "fog"))


if __name__ == "__main__":
    main()
