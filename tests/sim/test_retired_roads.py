"""While an edition goes out, a road that only some hubs have is answered rightly or labelled."""

from hivewise.routing.params import GRACE_S
from tests.sim.test_other_maps import NEW, REBUILT, REST_S, RETIRED, town
from tests.sim.town import any_seed, both_ways, entry_of, named

pytestmark = [any_seed, both_ways]


def test_a_keeper_that_has_no_link_to_an_old_entry_vouches_past_no_offer_for_a_new_road(
    seed, deposit_s
):
    story = town(seed, deposit_s, boxes=4, van=NEW)
    entry = entry_of(story, "van")
    keeper, *_ = others = [name for name in named(story, "f") if name != entry]
    story.sever(["van"], others)
    story.remap(keeper, NEW)
    story.publish("van", {REBUILT: 0.8})
    story.publish(keeper, {REBUILT: 0.2})
    story.run(REST_S + 2 * GRACE_S)
    story.sever([keeper], [entry])
    asked = story.load([keeper], [REBUILT], 1, 45)
    assert all(one.node == "van" or one.outcome.reason for one in asked)


def test_a_hub_gives_an_asker_on_the_old_edition_no_time_of_the_rebuilt_road(seed, deposit_s):
    story = town(seed, deposit_s, boxes=4)
    newer = next(name for name in named(story, "f") if name != entry_of(story, "van"))
    story.sever(["rider"], [name for name in named(story, "f") if name != newer])
    story.remap(newer, NEW)
    story.publish(newer, {REBUILT: 0.99})
    for one in story.load(["rider"], [RETIRED], 1, 2 * GRACE_S):
        assert one.node == "van" or (one.node is None and one.outcome.reason != "unknown")
    assert story.ask(newer, REBUILT).node == newer
