"""A hub that pauses for two seconds costs its phones only the questions of those seconds."""

import pytest

from tests.sim.town import both_ways, town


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
