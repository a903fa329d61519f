"""Half of a large city's boxes die, and idle experts behind NATs may lose every home."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.params import FULL_MESH
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, named

EXPERTS = 300


def idle_experts(seed):
    story = Story(Peer, seed=seed, city=grid_city(24), deposit_s=0)
    story.boxes(f"f{n}" for n in range(FULL_MESH + 2))
    story.settle()
    for n, segment in enumerate(story.random.sample(range(24 * 24), EXPERTS)):
        story.phone(f"p{n}", {Story.context(segment): 0.8}, dialable=False)
        story.run(0.02)
    story.run(37)
    return story


def lose_half(story):
    """Returns how long each expert then has no link to a box that runs."""
    boxes = named(story, "f")
    dead = story.random.sample(boxes, len(boxes) // 2)
    story.kill(*dead)
    began, away_s = story.now, {}

    def all_are_back():
        for phone in named(story, "p"):
            if phone not in away_s and set(story.status(phone).neighbours).difference(dead):
                away_s[phone] = story.now - began
        return len(away_s) == EXPERTS

    story.run_until(all_are_back, 37)
    return list(away_s.values())


@any_seed
@pytest.mark.long
def test_few_idle_experts_are_stranded_when_half_of_many_boxes_die(seed):
    """By chance alone, a quarter would lose two homes of two, and an eighth three of three."""
    stranded = [away_s for away_s in lose_half(idle_experts(seed)) if away_s]
    assert len(stranded) < EXPERTS * 3 / 16
