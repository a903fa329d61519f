"""Warms a fork server's caches by linking two nodes in memory, before any real one is forked.

Libraries load, build and cache much on first use: OpenSSL's algorithms, the decoders of messages,
the interpreter's specialised code. Every forked node would pay for that in time and in memory.
"""

import tempfile
from datetime import date
from functools import partial
from pathlib import Path
from random import Random
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.secure import SecureWire
from hivewise.links.wire import Address
from hivewise.model.citymap import CityMap
from hivewise.model.context import context_of
from hivewise.model.posterior import STEP
from hivewise.model.publishing import Model
from hivewise.pki.certs import Credentials
from hivewise.pki.known_hubs import KnownHubs
from hivewise.routing.interface import DEFAULT_CAPACITY, Host, Kind, Router, Settings
from hivewise.routing.peer import Peer

_CAST: Final[dict[Kind, Address]] = {"fog": ("127.0.0.1", 1), "phone": ("127.0.0.1", 2)}
_LENGTH_S: Final = 5.0


def rehearse(city: CityMap) -> list[Router]:
    """A phone joins a fog box, in virtual time and under an authority that is thrown away."""
    agenda, today = Agenda(0.0), date.today()
    wires: dict[Address, SecureWire] = {}

    def carry(source: Address, packet: bytes, to: Address) -> None:
        agenda.at(agenda.now + 0.01, partial(wires[to].receive, packet, source))

    trip = context_of(next(iter(city.segments)), 0), today.toordinal(), 60.0
    model = Model.from_history([trip] * STEP, today)
    routers: list[Router] = []
    for kind, credentials in _enrol().items():
        address, seeds = _CAST[kind], [] if kind == "fog" else [_CAST["fog"]]
        wire = wires[address] = SecureWire(credentials, agenda, partial(carry, address))
        settings = Settings(kind, kind, DEFAULT_CAPACITY[kind], address, seeds, founder=not seeds)
        hubs = KnownHubs(credentials, b"")
        routers.append(Peer(Host(settings, city, model, agenda, wire, Random(0), hubs=hubs)))
    while (due := agenda.due()) < _LENGTH_S:
        agenda.run(due)
    return routers


def _enrol() -> dict[Kind, Credentials]:
    with tempfile.TemporaryDirectory() as scratch:
        authority = Authority.create(Path(scratch, "authority"))
        for kind in _CAST:
            authority.provision(kind, Path(scratch, kind), role=kind)
        return {kind: Credentials.load(Path(scratch, kind)) for kind in _CAST}
