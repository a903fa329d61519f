"""A city with more hubs than any one of them links to."""

import os
from collections import Counter
from math import inf

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing import ring as line
from hivewise.routing.hub.home.advice import HOMES
from hivewise.routing.peer import Peer
from tests.sim.town import keepers, named, vouched_for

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


def test_a_city_of_many_hubs(city):
    """One test, since building the city takes longer than all that is asked of it."""
    every_zone_has_its_keepers_though_no_hub_links_to_all(city)
    a_phone_that_asks_often_is_answered_over_the_few_links_that_it_has(city)
    phones_that_know_nothing_spread_over_the_hubs(city)
    a_revocation_reaches_every_hub_and_phone_within_30_s(city)


def every_zone_has_its_keepers_though_no_hub_links_to_all(city):
    for segment in range(0, 256, 2):
        assert 0 <= len(keepers(city, city.context(segment))) - line.KEEPERS <= 1
    most = 2 * line.NEAR + line.GRID + HUBS // line.GRID
    for hub in named(city, "f"):  # links from the time of joining take `GRACE_S` to go
        fellows = city.devices[hub].router.hub.mesh.fellows.values()
        assert sum(fellow.wanted_at == inf for fellow in fellows) <= most < HUBS - 1


def a_phone_that_asks_often_is_answered_over_the_few_links_that_it_has(city):
    asked = city.load(["p0"], ROADS, 100, 2)
    assert all(one.vouched for one in asked) and vouched_for(asked) == {"expert"}
    assert len(city.status("p0").neighbours) <= 5


def phones_that_know_nothing_spread_over_the_hubs(city):
    for phone in 2 * named(city, "p"):
        city.send(phone, city.random.choice(ROADS))
    city.run(4)
    assert max(len(city.status(phone).neighbours) for phone in named(city, "p")) <= HOMES + 1
    homes = [city.devices[phone].router.homes.advised for phone in named(city, "p")]
    assert {len(home) for home in homes} == {HOMES}
    assert max(Counter(hub for home in homes for hub in home).values()) <= PHONES // 6


def a_revocation_reaches_every_hub_and_phone_within_30_s(city):
    source = city.devices[f"f{HUBS - 1}"]
    city.network.call(source, lambda _: source.wire.revocations.revoke("f7", hub=True))
    others = [device for device in city.devices.values() if device.name != "f7"]
    took_s = city.run_until(lambda: all("f7" in d.wire_disk.revoked for d in others), 30)
    print(f"a revocation reached {HUBS} hubs and their phones in {took_s:.1f} s")
    assert not any("f7" in city.status(device.name).neighbours for device in others)
