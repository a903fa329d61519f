"""Trouble adds no work beyond a ceiling. `tests/scale` holds a larger city to the same one."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, named, road
from tests.sim.upkeep import assert_under_the_ceilings, upkeep

TROUBLES = {
    "missing": lambda story, hubs: story.kill(*hubs),
    "slow": lambda story, hubs: story.impair(*hubs, delay_s=0.6),
    "starved": lambda story, hubs: story.starve(*hubs, stall_s=2, for_s=30),
}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("trouble", "count"),
    [("missing", 16), ("missing", 30), ("missing", 32), ("slow", 32), ("starved", 16)],
)
@any_seed
@pytest.mark.long
@both_ways
def test_upkeep_stays_under_its_ceiling(seed, trouble, count, monkeypatch, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(32))
    phones = [story.phone(f"p{n}", {road(f"p{n}"): 0.8}, dialable=False).name for n in range(24)]
    story.settle()

    def keep_half_awake():
        for phone in phones[:12]:
            story.send(phone, road("p0"))

    TROUBLES[trouble](story, story.random.sample(named(story, "f"), count))
    assert_under_the_ceilings(upkeep(story, monkeypatch, 30, keep_half_awake))
