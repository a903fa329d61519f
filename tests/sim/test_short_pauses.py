"""A hub that pauses for a few seconds costs only the questions of those seconds."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, both_ways, road, town


@pytest.mark.parametrize("seed", [1, 7, 17, 20, 26])
@both_ways
def test_after_a_short_pause_phones_keep_their_home_and_are_served_at_once(seed, deposit_s):
    """On these seeds the hub is absent for a moment, or has swallowed a phone's whole trip. Or a
    phone has just moved, or the spare advises it to.
    """
    story = town(fog=2, phones=8, seed=seed, links="none", lease_s=0, deposit_s=deposit_s)
    story.run(story.random.random() * 2)
    linked = story.status("f0").neighbours

    def trip(name):
        return [story.send(name, story.context(13 * leg)) for leg in range(20)]

    story.pause("f0")
    story.run(0.1)
    for name in [name for name in story.devices if name != "f0"]:
        trip(name)
    story.run(1.9)
    story.resume("f0")
    story.run(1)
    assert set(story.status("f0").neighbours) >= set(linked)
    for name in linked:
        asked = trip(name)
        story.run(0.05)
        assert {one.outcome.reason for one in asked if not one.node} <= {"unknown", "catching_up"}


@pytest.mark.parametrize("seed", range(1, 6))
def test_a_second_after_each_of_three_pauses_all_are_served_whether_they_left_or_stayed(seed):
    story = town(fog=2, phones=8, seed=seed, links="none", lease_s=0)

    def trip(name):
        return [story.send(name, road(f"p{leg % 10}")) for leg in range(20)]

    for pause_s in 2, 5, 5:
        linked = story.status("f0").neighbours
        story.pause("f0")
        story.run(0.1)
        for name in [name for name in story.devices if name != "f0"]:
            trip(name)
        story.run(pause_s - 0.1)
        story.resume("f0")
        story.run(1)
        assert "f1" in story.status("f0").neighbours
        for name in linked:
            assert name == "f1" or story.status(name).role == "leaf"
            asked = trip(name)
            story.run(0.4)
            refusals = {one.outcome.reason for one in asked if not one.node}
            assert refusals <= {"unknown", "catching_up"}
            assert any(one.node not in (None, name) for one in asked)


@pytest.mark.parametrize("seed", range(1, 6))
@pytest.mark.parametrize("pause_s", [2, 5])
def test_a_hub_that_wakes_asks_no_live_expert_what_it_was_asked_meanwhile(seed, pause_s):
    story = town(fog=2, phones=8, seed=seed, links="none", lease_s=0, deposit_s=0)
    story.pause("f0")
    story.run(0.1)
    for name in [name for name in story.devices if name != "f0"]:
        for leg in range(20):
            story.send(name, road(f"p{leg % 10}"))
    story.run(pause_s - 0.1)
    served = story.served.copy()
    story.resume("f0")
    story.run(1)
    assert set(story.served - served) <= {"f0"}


@any_seed
@pytest.mark.parametrize(("stalls_s", "reason"), [([3], None), ([3, 3], "catching_up")], ids=str)
def test_a_box_vouches_again_soon_after_one_stall_of_three_seconds(seed, stalls_s, reason):
    story = Town(4, seed=seed)
    for stall_s in stalls_s:
        story.run(GRACE_S)
        story.pause("f0")
        story.run(stall_s)
        story.resume("f0")
    story.run(GRACE_S)
    assert story.says("f0") == ("ann", reason)


@any_seed
@both_ways
@pytest.mark.parametrize("before_s", [0, 1, 2, 3, 4.5])
@pytest.mark.long
def test_a_cut_that_fills_such_a_stall_hides_no_offer(seed, deposit_s, before_s):
    """Bob is in the box's reach for just a grace, and alone with it while it is stalled."""
    story, stall_s = Town(4, lease_s=deposit_s, seed=seed), 4.0
    heal = story.partition("bob")
    story.publish("bob", {ROAD: 0.95})
    story.run(20 + 2 * story.random.random())
    heal()
    story.run(before_s)
    heal = story.partition("bob", "f0")
    story.pause("f0")
    story.run(stall_s)
    heal()
    story.resume("f0")
    story.run(GRACE_S - before_s - stall_s)
    story.partition("bob")
    assert ("ann", None) not in story.said_for(GRACE_S, "f0")
