"""A phone whose entry was a volunteer does not go to rest on it once the boxes are back."""

import pytest

from hivewise.routing.messages import Question
from tests.sim.town import any_seed, listen, named, road, town

pytestmark = any_seed


@pytest.mark.long
@pytest.mark.parametrize("out_s", [10, 12, 15])
def test_after_every_box_was_paused_a_resting_phone_asks_a_box_first(seed, out_s):
    story = town(fog=8, phones=16, seed=seed)
    boxes, phones = named(story, "f"), named(story, "p")
    story.run(60)
    story.pause(*boxes)
    for phone in phones:  # a change has it look for hubs, but only until it has a receipt
        story.publish(phone, {road(phone): 0.95})
    story.run(out_s)
    assert any(story.status(phone).role == "volunteer" for phone in phones)
    story.resume(*boxes)
    story.run(25)
    assert all(story.status(phone).role == "leaf" for phone in phones)
    said = listen(story)
    routes = [story.send_route(phone, [road(one) for one in phones[:4]]) for phone in phones]
    story.run(1)
    assert [(by, to) for by, to, one in said if isinstance(one, Question) and to in phones] == []
    assert all(leg.outcome.answer is not None for legs in routes for leg in legs)
