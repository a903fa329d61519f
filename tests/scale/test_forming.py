"""A new network forms through a seed that could not keep links to two thirds of its boxes."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.membership import linking
from hivewise.routing.peer import Peer

pytestmark = [pytest.mark.long, pytest.mark.source]


def test_a_slow_seed_lets_every_box_in(monkeypatch):
    """Bug 2960. This seed has time for the heartbeats of about 70."""
    monkeypatch.setattr(linking, "_LONG_LIST", 100)
    story = Story(Peer)
    seed = story.fog("f0", start=False, capacity=0)
    others = [story.fog(f"f{n}", start=False, capacity=0, seeds=["f0"]) for n in range(1, 130)]
    story.set_speed("f0", speed=0.015)
    for box in [seed, *others]:
        story.start(box.name)

    def has_formed():
        return not any(story.status(name).gauges["hubs_missing"] for name in story.devices)

    story.run_until(has_formed, within_s=90, step_s=3)
