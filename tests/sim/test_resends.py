"""A resend is for a lost packet, and between fog boxes few are lost."""

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Query, Reply
from hivewise.routing.interface import MAX_HOP_LIMIT
from hivewise.routing.next_hop import KEEPS, Way
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, keepers, listen, named

pytestmark = any_seed

ROADS = [Story.context(7, hour) for hour in range(24)]


def box_and_keepers(seed):
    story = Story(Peer, seed=seed)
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
    sent = [one for by, _, one in said if by == box and isinstance(one, Query)]
    assert len(sent) < 1.2 * len(ROADS)


def test_a_query_that_is_lost_between_boxes_is_still_answered_in_time(seed):
    story, box, kept_by = box_and_keepers(seed)
    mend = story.cut([box], kept_by)
    asked = story.send(box, ROADS[0])
    story.run(0.01)
    mend()
    story.run(0.4)
    assert asked.node == "p0"


def test_one_hub_s_interim_reply_does_not_speak_for_the_next(seed):
    """A phone between two sides asks each in turn, and the second may never get the query."""
    story, box, kept_by = box_and_keepers(seed)
    story.kill(*kept_by)
    asked = story.send(box, ROADS[0])
    story.run(0.01)

    def ask_another(router):
        (call,) = router.hub.serving.pending.values()
        other = next(name for name in kept_by if name != call.way.link.name)
        call.hold(Reply(call.id, 0, None, "timeout", interim=True))
        call.replied(call.way, Reply(call.id, 0, None, "timeout"))
        call.send(Way(router.links.all[other], KEEPS))

    story.network.call(story.devices[box], ask_another)
    story.run(0.5)
    assert len(asked.path) == 2


def test_an_interim_reply_is_passed_on_with_no_more_hops_than_the_query_had(seed):
    story, box, kept_by = box_and_keepers(seed)
    story.kill(*kept_by)
    said = listen(story)
    story.phone("bob", dialable=False, seeds=[box])
    story.run_until(lambda: box in story.status("bob").neighbours, within_s=2, step_s=0.01)
    story.run(0.1)
    story.send("bob", ROADS[0])
    serving = story.devices[box].router.hub.serving
    story.run_until(lambda: serving.pending, within_s=0.3, step_s=0.001)
    (call,) = serving.pending.values()
    lie = Reply(call.id, 0, None, "timeout", reached=["x"] * MAX_HOP_LIMIT, interim=True)
    story.network.call(story.devices[box], lambda _: serving.on_reply(call.way.link, lie))
    (onward,) = [one for _, to, one in said if to == "bob" and isinstance(one, Reply)]
    assert len(onward.reached) == 1 + call.hops_left
