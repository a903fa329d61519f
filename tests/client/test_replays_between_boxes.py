"""On real sockets, no packet between boxes that comes again causes another visit."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack

import pytest

from hivewise.links.handshake import MAGIC, Kind
from hivewise.links.secure import SecureWire
from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import serve
from hivewise.routing.hub.membership import on_demand
from hivewise.routing.ring import FIRST_LISTED, Seating
from hivewise.routing.rpc.admission import Visits
from tests.client.town import OWN_HOST, eventually

NAMES = [f"f{n}" for n in range(8)]


def star(seating, seat):
    """Only the first box is anyone's neighbour, so the others must dial each other."""
    return seating.listed & ~(1 << seat) if seat == FIRST_LISTED else 1 << FIRST_LISTED


@pytest.mark.long
async def test_a_recording_of_dials_and_questions_visits_nobody(town, monkeypatch):
    tape, visits, running = [], Counter(), {}
    make_wire, count = SecureWire.__init__, Visits.count

    def make_tapped_wire(wire, credentials, agenda, send, *more, **named):
        def tapped(data, address):
            tape.append((credentials.name, bytes(data), address))
            send(data, address)

        make_wire(wire, credentials, agenda, tapped, *more, **named)

    def count_visit(own, visit, query, reserve):
        visits[own, query] += 1
        return count(own, visit, query, reserve)

    async def start(name):
        stack = await town.closing.enter_async_context(AsyncExitStack())
        running[name] = await stack.enter_async_context(serve(load_config(configs[name]))), stack
        return await town.client(running[name][0].api, running[name][0].token)

    def hub(name):
        return running[name][0].device.desk.router.role

    async def has_no_other_links():
        others = [link for name in NAMES[1:] for link in hub(name).mesh.peers if link.name != "f0"]
        return not others and all(hub(name).mesh.present.bit_count() == 8 for name in NAMES)

    async def ask_all():
        for client in clients[1:]:
            for segment in range(1, 101, 11):
                await client.ask(segment, "08:10", "rain", deadline_ms=2000)

    async def replay():
        """Each from its sender's own socket, so that its address is right too."""
        for name, data, address in recorded:
            running[name][0].device.driver.send(data, address)
            await asyncio.sleep(0)
        await asyncio.sleep(0.5)

    monkeypatch.setattr(SecureWire, "__init__", make_tapped_wire)
    monkeypatch.setattr(Visits, "count", count_visit)
    monkeypatch.setattr(Seating, "neighbours", star)
    binds = {name: f"{OWN_HOST}:{7400 + n}" for n, name in enumerate(NAMES)}
    configs = {
        name: town.configure(name, kind="fog", bind=bind, seeds=(binds["f0"],) * (name != "f0"))
        for name, bind in binds.items()
    }
    clients = [await start(name) for name in NAMES]
    await eventually(has_no_other_links, 60)
    await ask_all()
    with monkeypatch.context() as brief:
        brief.setattr(on_demand, "KEPT_S", 0.0)
        await asyncio.sleep(4)
    await ask_all()
    recorded, before = list(tape), Counter(visits)
    flights = Counter(data[3] for _, data, _ in recorded if data.startswith(MAGIC))
    assert flights[Kind.RESUME] and flights[Kind.HELLO]
    assert set(before.values()) == {1} and len(before) > 20
    await replay()
    for name in NAMES[1:]:  # they keep their tickets' keys, and forget which packets they have had
        await running[name][1].aclose()
        await start(name)
    await replay()
    assert visits == before
