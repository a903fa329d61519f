"""A phone that sleeps while its entry, a volunteer, retires."""

import pytest

from tests.known.issues import should, unless_spared
from tests.sim.town import named, road, town


@pytest.mark.long
@unless_spared("2321, a phone wakes with a retired volunteer as its entry")
def test_a_phone_that_fell_asleep_while_the_boxes_were_away_has_its_next_question_answered(struck):
    story = town(fog=8, phones=16, seed=1)
    boxes, phones = named(story, "f"), named(story, "p")
    story.run(60)
    story.pause(*boxes)
    for phone in phones if struck else ():  # with no change it does not look for a volunteer
        story.publish(phone, {road(phone): 0.95})
    story.run(14)
    assert story.status("p8").role == "leaf"
    story.pause("p8")
    story.resume(*boxes)
    story.run(25)
    story.resume("p8")
    outcome = story.ask("p8", road("p0")).outcome
    should(outcome.answer is not None, f"refused: {outcome.reason}")
