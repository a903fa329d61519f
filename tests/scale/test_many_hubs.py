"""A city with more hubs than any one of them links to."""

import os
from collections import Counter

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import split
from hivewise.routing.greetings import Goodbye
from hivewise.routing.params import GRACE_S, NEIGHBOURS
from hivewise.routing.peer import Peer
from hivewise.routing.ring import place_of
from tests.sim.town import entry_of, keepers, mesh_of, named, shares, vouched_for
from tests.sim.upkeep import assert_under_the_ceilings, upkeep

HUBS = int(os.environ.get("HIVEWISE_HUBS", 160))
PHONES = 60
ROADS = [Story.context(segment) for segment in range(0, 256, 16)]


@pytest.fixture(scope="module")
def city():
    story = Story(Peer, seed=1)
    for n in range(HUBS):
        story.fog(f"f{n}")
        story.run(0.002)
    story.run(3)
    story.phone("expert", dict.fromkeys(ROADS, 0.8))
    for n in range(PHONES):
        story.phone(f"p{n}", {})
    story.settle()
    return story


@pytest.mark.long
def test_a_city_of_many_hubs(city, monkeypatch):
    """One test, since building the city takes longer than all that is asked of it."""
    every_zone_has_its_keepers_though_no_hub_links_to_all(city)
    a_phone_that_asks_often_is_answered_over_the_few_links_that_it_has(city)
    phones_that_know_nothing_spread_over_the_hubs(city)
    a_revocation_reaches_every_hub_and_phone_within_30_s(city)
    no_link_flaps_and_every_keeper_has_each_deposit(city)
    a_sixth_of_the_ring_does_not_vouch_when_it_is_cut_off(city)
    upkeep_has_a_ceiling_when_nearly_all_hubs_are_missing(city, monkeypatch)


def every_zone_has_its_keepers_though_no_hub_links_to_all(city):
    for segment in range(0, 256, 2):
        assert len(keepers(city, city.context(segment))) == 8
    most = NEIGHBOURS
    for hub in named(city, "f"):  # links from the time of joining take a few seconds to go
        assert len(mesh_of(city, hub).peers) <= most < HUBS - 1


def a_phone_that_asks_often_is_answered_over_the_few_links_that_it_has(city):
    asked = city.load(["p0"], ROADS, 100, 2)
    assert all(one.vouched for one in asked) and vouched_for(asked) == {"expert"}
    assert len(city.status("p0").neighbours) <= 5


def phones_that_know_nothing_spread_over_the_hubs(city):
    for phone in 4 * named(city, "p"):
        city.send(phone, city.random.choice(ROADS))
    city.run(4)
    assert max(len(city.status(phone).neighbours) for phone in named(city, "p")) <= 3
    assert max(Counter(entry_of(city, phone) for phone in named(city, "p")).values()) <= PHONES // 9


def a_revocation_reaches_every_hub_and_phone_within_30_s(city):
    source = city.devices[f"f{HUBS - 1}"]
    city.network.call(source, lambda _: source.wire.revocations.revoke("f7", hub=True))
    others = [device for device in city.devices.values() if device.name != "f7"]
    took_s = city.run_until(lambda: all("f7" in d.wire_disk.revoked for d in others), 30)
    print(f"a revocation reached {HUBS} hubs and their phones in {took_s:.1f} s")
    assert not any("f7" in city.status(device.name).neighbours for device in others)


def no_link_flaps_and_every_keeper_has_each_deposit(city):
    road, closed = city.context(3), []

    def count(by, to, message):
        if isinstance(message, Goodbye) and by[0] == to[0] == "f":
            closed.append((by, to))

    city.kill("f7")
    city.on_sent = count
    for n in range(6):
        city.publish(f"p{n}", {road: 0.9})
    city.run(4 * GRACE_S + 1)
    for name in named(city, "p")[6:]:
        city.publish(name, {road: 0.5})
    city.run(2)
    city.on_sent = None
    assert not closed
    zone = city.network.city.zone_of[split(road)[0]]
    for hub in keepers(city, road):
        assert city.devices[hub].router.role.tables.kept(zone).record_count == PHONES


def a_sixth_of_the_ring_does_not_vouch_when_it_is_cut_off(city):
    """Its hubs are each other's fellow keepers, so most of what each one watches looks well."""
    road, hubs = city.context(5), [name for name in named(city, "f") if name != "f7"]
    hubs.sort(key=lambda name: place_of(mesh_of(city, name).seat))
    first = hubs.index(keepers(city, road)[0]) - HUBS // 12
    side = [hubs[(first + step) % len(hubs)] for step in range(HUBS // 6)] + ["p1"]
    city.publish("p1", {road: 0.5})
    heal = city.partition(*side)
    city.publish("expert", {road: 0.9})
    assert shares(city.load(["p0"], [road], 4, 15)[-8:])["expert"] == 1
    city.kill(*[name for name in hubs if name not in side])
    city.partition("p0", *side)
    heal()
    asked = city.load(["p0"], [road], 4, 20)
    assert shares(asked)["p1"] and not vouched_for(asked)


def upkeep_has_a_ceiling_when_nearly_all_hubs_are_missing(city, monkeypatch):
    running = [name for name in named(city, "f") if city.devices[name].state == "running"]
    city.kill(*running[HUBS // 16 :])
    most = upkeep(city, monkeypatch, 20)
    assert most.keys() == {"fog", "phone"}
    assert_under_the_ceilings(most)
