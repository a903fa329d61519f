"""However much one device knows, it all reaches the keepers."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOTS_A_MODE, context_of
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import Fetched, Store
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import both_ways, listen


def test_one_expert_s_offers_are_delivered_in_batches_of_a_bounded_size():
    story = Story(Peer, links="none", city=grid_city(12))
    story.boxes(["f0", "f1"])
    story.settle()
    knows = {context_of(road, slot): 0.5 for road in range(144) for slot in range(SLOTS_A_MODE)}
    said = listen(story)
    story.publish("f0", knows)
    story.run_until(lambda: story.status("f1").gauges["contexts_kept"] == len(knows), 5)
    bodies = [getattr(message, "body", None) for _, _, message in said]
    assert max(len(encode(one)) for one in bodies if isinstance(one, Store)) < 80_000


@both_ways
def test_nothing_is_vouched_for_past_offers_that_are_still_on_a_slow_link(deposit_s):
    story = Story(Peer, links="none", deposit_s=deposit_s)
    story.fog("box", {(last := context_of(255, 0)): 0.3})
    story.phone("van", relay=False)
    story.settle()
    story.impair("van", delay_s=0.3)
    knows = {context_of(road, slot): 0.9 for road in range(256) for slot in range(SLOTS_A_MODE)}
    story.publish("van", knows)
    story.run(GRACE_S)
    poor = [one for one in story.load(["box"], [last], 2, 3) if one.node == "box"]
    assert poor and all(one.degraded for one in poor)


def test_a_batch_that_is_long_on_its_way_is_not_sent_again():
    story = Story(Peer, links="none", city=grid_city(4))
    story.boxes(["f0", "f1"])
    story.settle()
    story.impair("f0", delay_s=0.1)
    story.run(GRACE_S)
    knows = {context_of(road, slot): 0.5 for road in range(16) for slot in range(SLOTS_A_MODE)}
    said = listen(story)
    story.publish("f0", knows)
    story.run(GRACE_S)
    assert story.status("f1").gauges["contexts_kept"] == len(knows)
    bodies = [getattr(message, "body", None) for _, _, message in said]
    batches = [one for one in bodies if isinstance(one, Store)]
    zones = [packed.head.zone for one in batches for packed, _ in one.records]
    assert sorted(zones) == story.network.city.zones


@pytest.mark.long
def test_a_keeper_that_missed_them_fetches_them_in_parts():
    story = Story(Peer, links="none")
    story.boxes(["f0", "f1"])
    story.phone("van", dialable=False)
    story.settle()
    story.kill("f1")
    knows = {context_of(road, slot): 0.5 for road in range(144) for slot in range(SLOTS_A_MODE)}
    story.publish("van", knows)
    story.run_until(lambda: story.status("f0").gauges["contexts_kept"] == len(knows), 60)
    story.pause("van")
    story.run(2 * GRACE_S)
    said = listen(story)
    story.start("f1")
    story.run_until(lambda: story.status("f1").gauges["contexts_kept"] == len(knows), 30)
    bodies = [getattr(message, "body", None) for _, _, message in said]
    assert max(len(encode(one)) for one in bodies if isinstance(one, Fetched)) < 1_000_000
