"""The stories of `tests/sim/test_hidden_offers.py`, on a grid whose roads are all alike."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import CityMap
from hivewise.routing.params import GRACE_S, TRUST_S, UNAIDED_S
from tests.known.issues import known_issue, should
from tests.sim.test_hidden_offers import MAPS, ROADS, mapped_town
from tests.sim.town import any_seed, named, shares, vouched_for

pytestmark = [any_seed, known_issue("a moved even grid looks like one with new ids (433)")]


def even(name):
    return CityMap(replace(road, free_flow_s=20.0) for road in MAPS[name].segments.values())


@pytest.mark.parametrize("old", ["shifted", "turned"])
def test_an_expert_whose_even_grid_lies_elsewhere_is_asked(seed, old):
    story = mapped_town(seed, even(old), grid_city())
    asked = story.load(["low", *named(story, "f")], ROADS, 50, 4)
    assert vouched_for(asked) <= {"best"}
    should(vouched_for(asked) and shares(asked)["best"] >= 0.98, shares(asked))


@pytest.mark.long
def test_hubs_vouch_again_once_all_have_had_a_turned_even_grid_for_long_enough(seed):
    story, boxes = mapped_town(seed, city=grid_city()), [f"f{n}" for n in range(10)]
    story.remap("f9", even("turned"))
    story.run(GRACE_S)
    asked = story.load(boxes, ROADS, 2, TRUST_S + GRACE_S)
    assert shares(asked)["best"] and not vouched_for(asked)
    for name in boxes[:9]:
        story.remap(name, even("turned"))
        assert not vouched_for(story.load(boxes, ROADS, 10, 2))
    story.run(UNAIDED_S + GRACE_S)
    asked = story.load(boxes, ROADS, 50, 2)
    vouched = [one.outcome.answer.estimate.confidence for one in asked if one.vouched]
    assert set(vouched) <= {0.9}
    should(len(vouched) == len(asked), shares(asked))
