"""A poor answer goes unlabelled, though a better offer has stood in reach for a whole grace."""

import pytest

from hivewise.routing.messages import CheckIn
from hivewise.routing.params import GRACE_S, ROSTER_HUBS, TRUST_S
from hivewise.routing.rosters import roster_of
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import named


def should_label_poor_answers(asked):
    assert any(one.node for one in asked), "nothing was answered"
    missing = sum(one.vouched and one.node == "low" for one in asked)
    should(not missing, f"{missing} of {len(asked)} replies lack their label")


# A box that a phone has not been told of


@unless_spared("a phone cannot find a box that was added while it was cut off")
def test_a_box_is_added_while_a_phone_is_blocked_from_all_the_others(struck):
    story = town(1, boxes=4)
    old = named(story, "f")
    if struck:
        story.sever(["ann"], old)
    story.add_box("new")
    story.run(40)
    story.sever(["ann"], old)
    story.run(TRUST_S)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    should_label_poor_answers(ask_for(story, "bob", 10))


@unless_spared("a phone cannot find a box that moved while it was cut off")
def test_a_box_moves_while_a_phone_is_blocked_from_all_the_others(struck):
    story = town(1, boxes=4)
    story.sever(["ann"], ["f0", "f1", "f2"])
    story.kill("f3")
    if struck:
        story.move("f3")
    story.start("f3")
    story.run(40 + TRUST_S)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    should_label_poor_answers(ask_for(story, "bob", 10))


@unless_spared("a phone is not told of a new box in a moment between two cuts")
@pytest.mark.parametrize(("deposit_s", "enough_s"), [(0, GRACE_S), (86_400, 70)])
def test_a_phone_that_missed_a_new_box_reaches_its_old_one_only_for_a_moment(
    struck, deposit_s, enough_s
):
    story = town(1, boxes=1, deposit_s=deposit_s)
    heal = story.partition("ann")
    story.add_box("new")
    story.run(TRUST_S)
    heal()
    story.run(0.3 if struck else enough_s)
    story.sever(["ann"], ["f0"])
    story.run(TRUST_S)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    should_label_poor_answers(ask_for(story, "bob", 10))


# What the rule for labels assumes away


@unless_spared("heavy loss that fills a grace is not seen")
def test_an_expert_s_uplink_loses_nearly_every_packet(struck):
    story = town(1, boxes=4)
    story.impair("ann", loss=0.99 * struck)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    should_label_poor_answers(ask_for(story, "bob", 3))


@unless_spared("cuts that fall between an asker's check-ins are not seen")
def test_an_asker_and_an_expert_are_cut_off_together_but_for_the_moment_of_each_check_in(struck):
    story = town(1, boxes=4, links="none")
    story.run(60)
    story.ask("bob", ROAD)
    story.run(6)
    heals = [story.partition("bob", "ann")]

    def let_a_check_in_through(by, to, message):
        if struck and by == "bob" and isinstance(message, CheckIn):
            heals.pop()()
            story.network.at(story.now + 0.01, lambda: heals.append(story.partition("bob", "ann")))

    story.on_sent = let_a_check_in_through
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S + 0.6)
    story.on_sent = None
    story.partition("ann")
    heals.pop()()
    should_label_poor_answers(ask_for(story, "bob", 5))


@unless_spared("a node cannot tell that its whole disk image was rolled back")
def test_an_asker_is_rolled_back_to_an_image_from_before_a_cut(struck):
    story = town(1, boxes=5)
    ask_for(story, "bob", 5)
    image = story.devices["bob"].memory
    heal = story.partition("bob", "ann")
    story.publish("ann", {ROAD: 0.9})
    ask_for(story, "bob", 20)
    story.partition("ann")
    heal()
    story.start("bob", memory=image if struck else None)
    should_label_poor_answers(ask_for(story, "bob", 10))


@pytest.mark.long
@unless_spared("among over 100 boxes, phones do not search for a few that are missing")
def test_a_box_that_only_one_phone_can_reach_has_the_best_offer(struck):
    story = town(1, boxes=102 if struck else 16)
    story.run(60)
    met = story.devices["bob"].wire_disk.names.values()  # it pings those, however few are missing
    lone = next(box for box in named(story, "f")[::-1] if box not in met)
    story.sever([lone], [name for name in story.devices if name not in (lone, "bob")])
    story.publish(lone, {ROAD: 0.9})
    story.run(GRACE_S)
    story.ask("bob", ROAD)
    story.run(GRACE_S)
    should_label_poor_answers([story.ask("bob", ROAD)])


# A box that is not on a phone's roster


@pytest.mark.long
@unless_spared("a phone's roster has only about 100 boxes")
def test_a_phone_is_blocked_from_every_box_on_its_roster(struck):
    story = town(1, boxes=ROSTER_HUBS + 26)
    roster = story.devices["ann"].router.role.homes.search.roster
    known = {address for _, address in roster_of(roster).hubs}
    boxes = named(story, "f")
    left = next(box for box in boxes[::-1] if (story.devices[box].address in known) != struck)
    story.sever(["ann"], [box for box in boxes if box != left])
    story.run(TRUST_S)
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    should_label_poor_answers(ask_for(story, "bob", 10))
