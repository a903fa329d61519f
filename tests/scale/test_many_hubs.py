"""A city with more hubs than any one of them links to."""

from collections import Counter

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing import line
from hivewise.routing.joining import HOME_HUBS
from hivewise.routing.peer import Peer
from hivewise.routing.society import MAX_PEERS

HUBS = 160
PHONES = 60


@pytest.fixture(scope="module")
def city():
    story = Story(Peer, seed=1)
    for n in range(HUBS):
        story.fog(f"f{n}")
    story.run(9)
    story.phone("expert", {story.context(segment): 0.8 for segment in range(0, 256, 16)})
    for n in range(PHONES):
        story.phone(f"p{n}", {})
    story.settle()
    story.run(6)
    return story


def test_every_zone_has_three_keepers_though_no_hub_links_to_all(city):
    overlays = [city.devices[f"f{n}"].router.overlay for n in range(HUBS)]
    for zone in city.network.city.zones:
        assert sum(line.holds(overlay.card.serves, zone) for overlay in overlays) == line.KEEPERS
    assert max(len(overlay.hubs) for overlay in overlays) < 0.7 * HUBS


def test_phones_that_know_nothing_spread_over_the_hubs(city):
    homes = [city.status(f"p{n}").neighbours for n in range(PHONES)]
    assert {len(home) for home in homes} == {HOME_HUBS}
    assert max(Counter(hub for home in homes for hub in home).values()) <= PHONES // 6


def test_a_phone_that_asks_often_is_answered_over_the_links_that_it_has(city):
    for segment in 12 * list(range(0, 256, 16)):
        asked = city.ask("p0", city.context(segment))
        assert asked.node == "expert" and not asked.degraded
    assert len(city.status("p0").neighbours) < HUBS // 10


def test_a_popular_expert_turns_similar_peers_away():
    story = Story(Peer, seed=1)
    for n in range(3):
        story.fog(f"f{n}")
    story.phone(
        "star", {story.context(segment): 0.9 for segment in range(MAX_PEERS + 30)}, relay=False
    )
    for segment in range(MAX_PEERS + 30):
        story.phone(f"p{segment}", {story.context(segment): 0.5}, dialable=False)
    story.settle()
    star = story.devices["star"].router.overlay
    assert MAX_PEERS // 2 < len(star.neighbours) - len(star.hubs) <= MAX_PEERS
