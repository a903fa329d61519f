"""Work that multiplies where hubs are slow. It is counted."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.deposits.test_no_boxes import form_without_boxes
from tests.deposits.test_pacing import sends
from tests.known.issues import known_issue, should, unless_spared
from tests.sim.town import listen


@known_issue("903, hubs that are phones are sent each record many times while they are chosen")
@pytest.mark.long
def test_a_network_of_phones_forms_with_few_sends_of_each_record():
    story = Story(Peer)
    said = listen(story)
    form_without_boxes(story)
    sent = sends(said)
    assert sent
    should(sent.total() <= 3 * len(sent), f"each is sent {sent.total() / len(sent):.1f} times")


def resting_riders():
    """Returns the story, and what has them ask for some seconds and gives the share answered."""
    story, roads = Story(Peer), [Story.context(n) for n in range(0, 256, 8)]
    story.boxes(boxes := [f"f{n}" for n in range(10)])
    story.phone("ann", dict.fromkeys(roads, 0.8), dialable=False)
    riders = [story.phone(f"p{n}", dialable=False).name for n in range(200)]
    story.settle()
    story.run(20)
    story.set_speed(*boxes, speed=0.02)

    def answered(rate, seconds):
        asked = story.load(riders, roads, rate, seconds)
        return sum(bool(one.node) for one in asked) / len(asked)

    return story, answered


@unless_spared("971, resting phones' first questions come with their resumptions")
@pytest.mark.long
def test_resting_phones_that_all_begin_to_ask_are_answered(struck):
    _, answered = resting_riders()
    if not struck:
        answered(50, 15)
    should((share := answered(300, 2)) >= 0.95, f"{share:.0%} are answered")


@unless_spared("972, the boxes that are left take all the dead ones' phones at once")
@pytest.mark.long
def test_questions_are_answered_just_after_most_busy_boxes_die(struck):
    story, answered = resting_riders()
    answered(50, 15)
    story.kill(*[f"f{n}" for n in range(4, 10)])
    if not struck:
        answered(50, 20)
    should((share := answered(50, 5)) >= 0.95, f"{share:.0%} are answered")
