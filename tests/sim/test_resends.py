"""A resend is for a lost packet, and between fog boxes few are lost."""

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.messages import Passed
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, keepers, listen, named

pytestmark = any_seed

ROADS = [Story.context(7, hour) for hour in range(24)]


def box_and_keepers(seed, deposit_s=0):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(16))
    for n, road in enumerate(ROADS):
        story.phone(f"p{n}", {road: 0.8}, dialable=False)
    story.settle()
    kept_by = keepers(story, ROADS[0])
    return story, min({*named(story, "f")} - {*kept_by}), kept_by


def test_a_box_does_not_resend_a_query_whose_keeper_is_only_asking_a_phone(seed):
    story, box, _ = box_and_keepers(seed)
    said = listen(story)
    assert all(story.ask(box, road).node for road in ROADS)
    sent = [one for by, _, one in said if by == box and isinstance(one, Passed)]
    assert len(sent) < 1.2 * len(ROADS)


@both_ways
def test_a_query_that_is_lost_between_boxes_is_still_answered_in_time(seed, deposit_s):
    story, box, kept_by = box_and_keepers(seed, deposit_s)
    mend = story.cut([box], kept_by)
    asked = story.send(box, ROADS[0])
    story.run(0.01)
    mend()
    story.run(0.4)
    assert asked.node == "p0"


@both_ways
def test_a_path_names_no_keeper_that_never_had_the_query(seed, deposit_s):
    story, box, kept_by = box_and_keepers(seed, deposit_s)
    story.kill(*kept_by)
    assert story.ask(box, ROADS[0]).path == [box]
