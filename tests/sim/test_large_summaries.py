"""However much one device knows, it all reaches the keepers."""

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOTS, context_of
from hivewise.routing.messages import Deliver, encode
from hivewise.routing.peer import Peer
from tests.sim.town import listen


def test_one_expert_s_offers_are_delivered_in_batches_of_a_bounded_size():
    story = Story(Peer, links="none", city=grid_city(12))
    story.boxes(["f0", "f1"])
    story.settle()
    knows = {context_of(road, slot): 0.5 for road in range(144) for slot in range(SLOTS)}
    said = listen(story)
    story.publish("f0", knows)
    story.run_until(lambda: story.status("f1").gauges["contexts_kept"] == len(knows), 5)
    bodies = [getattr(message, "body", None) for _, _, message in said]
    assert max(len(encode(one)) for one in bodies if isinstance(one, Deliver)) < 80_000
