"""Pairs of runs that no box can tell apart. journal/excuses.md rests on them."""

import pytest

from hivewise.lab.sim.medium import Radio
from hivewise.routing.greetings import encode
from tests.deposits.town import ROAD, Town
from tests.sim import test_lost_experts


def test_to_the_boxes_a_phone_that_erases_beyond_a_cut_is_one_that_sleeps():
    def play(sleeps):
        town, said = Town(4), []
        town.on_sent = lambda by, to, one: by != "ann" and said.append((town.now, to, encode(one)))
        if sleeps:
            town.pause("ann")
        else:
            town.partition("ann")
            town.publish("ann", {ROAD: 0})
        assert town.said_for(30) == {("ann", None)}
        assert (town.status("ann").shared_s is None) == sleeps, "only her own status shows it"
        return said

    assert play(sleeps=True) == play(sleeps=False) != []


def test_to_a_keeper_live_experts_that_have_just_died_are_ones_whose_radios_doze():
    def play(dies):
        story, said, road = test_lost_experts.outvoted(1), [], test_lost_experts.ROAD
        assert story.ask("f0", road).node == "ann"
        story.on_sent = lambda by, to, one: by == "f0" and said.append((story.now, to, encode(one)))
        if dies:
            story.kill("ann", "bob")
        story.run(2)
        for name in () if dies else ("ann", "bob"):
            story.devices[name].radio = Radio(0.1, paged_at=story.now - 0.01)
        return story.ask("f0", road).outcome.reason, said

    reason, said = play(dies=True)
    assert (reason, said) == play(dies=False) and reason == "timeout" and said


@pytest.mark.long
def test_a_keeper_that_was_cut_off_labels_for_3_minutes_an_erase_that_all_others_forgot():
    def play(erases):
        town = Town(6)
        backups = {box: town.backup(box) for box in town.all_boxes}
        apart = town.keepers()[0]
        heal = town.partition(apart)
        town.run(10)
        if erases:
            town.publish("ann", {ROAD: 0})
            town.until_receipt("ann")
        town.run(5)
        town.pause("ann")
        for box in sorted(set(town.all_boxes) - {apart}):
            town.restore(box, backups[box])
        heal()
        town.run(20)
        soon = town.said_for(30, apart)
        town.run(130)
        return soon, town.said_for(10, apart)

    soon, late = play(erases=True)
    assert (soon, late) == play(erases=False)
    assert soon == {("ann", "catching_up")} and "ann" not in {node for node, _ in late}
