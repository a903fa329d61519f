"""A woken phone's wait, and what a hub's quiet links cost.  python -m bench.node.sessions"""

import gc
import random
import statistics
import tempfile
import time
from functools import partial
from math import inf
from pathlib import Path

from bench.node.transport import DIALS, FOG, PAYLOAD, End, resident_kib
from hivewise.lab.citylinks import delay_s
from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.endpoint import Endpoint
from hivewise.links.link import Link
from hivewise.links.secure import REVIEW_S, SecureWire
from hivewise.links.wire import Early
from hivewise.pki.certs import Credentials
from hivewise.pki.keys import make_request, new_key

LINKS = 10_000
IDLE_REVIEWS = 10


class Talker(End):
    """A dialler asks, unless its first packet did, and the other end replies."""

    def opened(self, session):
        self.session, session.receiver = session, self
        if session.dialled and session.early is not Early.TAKEN:
            session.send(PAYLOAD)

    def wants(self, question):
        return True

    def asked(self, session, question):
        self.receive(question)

    def receive(self, payload):
        self.waiting = False
        if not self.session.dialled:
            self.session.send(PAYLOAD)


def run_until(agenda, end, done=lambda: False):
    while agenda.due() <= end and not done():
        agenda.run(agenda.due())


def questions(phones, fogs, *, in_first_packet):
    """Over a city link, in virtual time. Only handshakes are resent, so a few get no reply."""
    agenda, rng, sizes, waits_ms = Agenda(0.0), random.Random(1), [], []

    def carry(to_fog, packet, _):
        sizes.append(len(packet))
        end = fog if to_fog else phone
        if (delay := delay_s("phone", "fog", rng.random)) < inf:
            agenda.at(agenda.now + delay, partial(end.timed, end.wire.receive, packet, FOG))

    phone = Talker(phones, agenda, partial(carry, True))
    fog = Talker(fogs, agenda, partial(carry, False))
    for _ in range(DIALS):
        began, phone.waiting = agenda.now, True
        if not (in_first_packet and phone.wire.ask(FOG, PAYLOAD)):
            phone.wire.dial(FOG)
        run_until(agenda, began + 1, lambda: not phone.waiting)
        waits_ms += [] if phone.waiting else [(agenda.now - began) * 1000]
        run_until(agenda, began + 4)
    cuts = statistics.quantiles(waits_ms, n=100)
    print(
        f"{'in the first packet' if in_first_packet else 'after resuming'}: "
        f"p50 {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms, {DIALS - len(waits_ms)} of {DIALS} lost; "
        f"{sum(sizes) / DIALS:.0f} bytes, and {fog.cpu_s / DIALS * 1e6:.0f} us at the hub"
    )


class Idle:
    def linked(self, link):
        pass


def quiet_links(enrol):
    """A hub dials each of the others. Only its own end is kept, so that only that is measured."""
    agenda, out, back = Agenda(0.0), [], []
    wire = SecureWire(enrol("hub", "fog"), agenda, lambda packet, _: out.append(packet))
    endpoint = Endpoint("hub", agenda, wire, Idle(), Link)
    gc.disable()
    for number in range(LINKS + 1):
        if number == 1:
            before_kib = resident_kib()
        address = f"10.0.{number >> 8}.{number & 255}", 7400
        far = SecureWire(enrol(f"hub-{number}", "relay"), Agenda(0.0), lambda p, _: back.append(p))
        endpoint.dial(address)
        while out:
            far.receive(out.pop(), FOG)
            wire.receive(back.pop(), address)
        del far
        gc.collect(0)  # or the holes that the far ends leave would count
    gc.enable()
    assert len(endpoint.links) == LINKS + 1
    each_bytes, began = (resident_kib() - before_kib) * 1024 / LINKS, time.process_time()
    run_until(agenda, IDLE_REVIEWS * REVIEW_S)
    review_ms = (time.process_time() - began) * 1000 / IDLE_REVIEWS
    print(
        f"{LINKS} quiet links: {each_bytes:.0f} bytes each with its session and ticket; in all, "
        f"{review_ms:.1f} ms and {len(out) / IDLE_REVIEWS:.0f} packets a minute"
    )


def main():
    with tempfile.TemporaryDirectory() as scratch:
        authority = Authority.create(Path(scratch, "ca"))

        def enrol(name, role):
            certificate = authority.enrol(make_request(key := new_key(), name), role=role)
            return Credentials.from_pem(key, certificate, authority.certificate, None)

        phone, fog = enrol("phone", "phone"), enrol("fog", "fog")
        for in_first_packet in (False, True):
            questions(phone, fog, in_first_packet=in_first_packet)
        quiet_links(enrol)


if __name__ == "__main__":
    main()
