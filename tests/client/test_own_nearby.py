"""A device's published knowledge stands in for other hours and weather, for its own rider too."""

import sys
from contextlib import closing

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import SLOTS, slot_of
from hivewise.node.store.store import Store
from hivewise.routing.interface import Answer, Outcome
from hivewise.routing.peer import Peer
from tests.client.town import MONDAY, answered, eventually, trips
from tests.model.test_consensus import expert


async def rider_who_knows_clear_weather(town):
    node, box = await town.start("box")
    await box.init()
    await box.observe(trips(2))
    phone, rider = await town.start("rider", seeds=(node.peer,), made_up_trips=True)
    await rider.observe(trips(1, 60, weather="clear"))
    await answered(rider, 2)
    return phone, rider


async def unknown(client):
    async def check():
        reply = await client.ask(1, "08:10", "rain", deadline_ms=2000)
        return reply.reason == "unknown" and reply

    return await eventually(check)


async def test_the_only_expert_gets_its_own_stand_in(town):
    _, rider = await rider_who_knows_clear_weather(town)
    (shared,) = await rider.shared()
    assert (await unknown(rider)).nearby.seconds == shared.seconds


async def test_another_app_on_that_device_gets_it_too(town):
    node, _ = await rider_who_knows_clear_weather(town)
    app = await town.client(node.api, (town.folder / "rider/data/ask-token").read_text().strip())

    async def has_one():
        return (await unknown(app)).nearby

    await eventually(has_one)


def refuse_with(monkeypatch, refusal):
    monkeypatch.setattr(Peer, "ask", lambda *args: args[5](refusal))


@pytest.mark.sweep(quick_every=3)
@pytest.mark.source
@pytest.mark.parametrize("reason", ["unknown", "catching_up", "expert_lost"])
async def test_the_nearer_of_its_own_and_the_network_s_stands_in(town, monkeypatch, reason):
    _, rider = await rider_who_knows_clear_weather(town)
    other = Answer("other", 1, expert(40.0, 3))
    for found, expected in [
        (None, ("rider", False)),
        ((slot_of("weekend", 2, "clear"), other), ("rider", False)),
        ((slot_of("weekday", 8, "clear"), other), ("other", True)),
        ((slot_of("weekday", 9, "rain"), other), ("other", True)),
    ]:
        refuse_with(monkeypatch, Outcome([], None, reason, nearby=found, nearby_disputed=True))
        reply = await rider.ask(1, "08:10", "rain", deadline_ms=2000)
        assert (reply.reason, reply.nearby.node, reply.nearby.disputed) == (reason, *expected)


@pytest.mark.source
def test_an_unknown_road_costs_no_call_for_each_of_its_slots(tmp_path):
    calls, city = [], CityMap([Segment(1, 1, 2, 0.0, 0.0, 100.0, 9.0)])
    with closing(Store(tmp_path, city, MONDAY)) as store:
        sys.setprofile(lambda *event: calls.append(event))
        try:
            found = store.published_model(1)
        finally:
            sys.setprofile(None)
    assert not found.estimates and len(calls) < SLOTS
