"""A volunteer that is cut off from its keeper still stops vouching within the grace."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.sim.test_copies import HOT, ROAD, RUSH, city, rush, volunteers
from tests.sim.town import keepers, named

pytestmark = pytest.mark.long


def overrun_s(seed, impair):
    """How long after the grace the worse answer was last vouched for."""
    story = city(seed)
    rush(story, 8)
    askers = named(story, "p") + named(story, "s")
    busy = {*keepers(story, HOT), *volunteers(story).values()}
    slow = next(box for box in named(story, "f") if box not in busy)
    story.sever(["rival"], [one for one in named(story, "f") + named(story, "s") if one != slow])
    impair(story, slow)
    story.publish("rival", dict.fromkeys(ROAD, 0.99))
    place = story.network.city.place_of[story.network.city.zone_of[7]]
    due_at, asked = story.now + GRACE_S, []
    while story.now < due_at + 1:
        asked.append(story.send(story.random.choice(askers), story.random.choice(ROAD)))
        story.run(1 / RUSH)
        for volunteer, hub in volunteers(story).items():
            listening = story.devices[hub].router.role.mesh.listening
            if listening.shut or listening.is_told_to_label(hub, place):  # so no label is lent
                story.sever([volunteer], [hub])
    story.run(1)
    return max(one.asked_s for one in asked if one.vouched and one.node == "expert") - due_at


def restart_slowly(story, box):
    story.impair(box, delay_s=1.5)
    story.kill(box)
    story.start(box)


def slow_the_phone(delay_s):
    return lambda story, box: story.impair("rival", delay_s=delay_s)


@pytest.mark.parametrize("town_seed", range(13, 25))
def test_no_copy_outlasts_the_grace_behind_a_slow_box(town_seed):
    """Seeds 13 and 16 were too late while the box nudged only as answers came."""
    assert overrun_s(town_seed, restart_slowly) < 0


@pytest.mark.parametrize("town_seed", range(21, 25))
def test_no_copy_outlasts_the_grace_of_a_slow_phone(town_seed):
    """Three of these were too late while a plea waited for the next epoch."""
    assert overrun_s(town_seed, slow_the_phone(6.0)) < 0


def test_a_slow_phone_has_its_label_just_after_a_rush():
    """On this seed the phone has met a strained hub."""
    assert overrun_s(13, slow_the_phone(3.0)) < 0
