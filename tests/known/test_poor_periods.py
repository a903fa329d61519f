"""Nothing has happened for 15 s, and yet under 90% of answers are near the best."""

from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, town


@unless_spared("phones that cannot be dialled cannot reach each other without a hub")
def test_two_phones_behind_nats_are_cut_off_from_every_box(struck):
    story = town(1, boxes=4)
    story.partition("low", "ann", *([] if struck else ["f0", "f1"]))
    story.publish("ann", {ROAD: 0.9})
    story.run(20)
    answerers = {one.node for one in ask_for(story, "low", 5)}
    should("low" not in answerers, "the asker gives its own poor answer")


@unless_spared("to the boxes, a phone that is cut off is one that sleeps (968)")
def test_a_phone_erases_its_trips_beyond_a_cut(struck):
    story = town(1, boxes=4)
    story.publish("ann", {ROAD: 0.9})
    story.run(5)
    story.partition(*["ann"] * struck)
    story.publish("ann", {ROAD: 0})
    story.run(20)
    should({one.node for one in ask_for(story, "f0", 5)} == {"low"}, "its deposit is served")
