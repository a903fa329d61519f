"""Changes that a running phone could pass on, if only it knew the way."""

from hivewise.lab.citylinks import NAT_EXPIRY_S
from hivewise.routing.messages import CheckIn
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared
from tests.sim.town import listen, road, town


@unless_spared("917: a restored phone knows only boxes that it is blocked from")
def test_a_restored_phones_erase_reaches_the_box_that_it_last_had_a_link_to(struck):
    story = town(fog=3, phones=3, relay=False)
    backup = story.backup("p2")
    story.add_box("new")
    story.run(140)
    story.sever(["p2"], ["f0", "f1", "f2"])
    story.load(["p2"], [road("p0")], 1, 10)
    story.kill("p2")
    story.models["p2"].publish({road("p2"): 0})
    story.restore("p2", backup if struck else story.backup("p2"))
    story.run(15)
    should(story.ask("f0", road("p2")).node is None, "its erased answer is still served")


def just_checked_in(story, phone):
    said = listen(story)
    story.run_until(lambda: any(by == phone and type(one) is CheckIn for by, _, one in said), 90)
    story.run(1)


@unless_spared("86: an idle phone behind a NAT hears of a new box only at its next check-in")
def test_an_erase_reaches_a_box_that_was_added_while_the_phone_was_idle(struck):
    story = Town(3)
    story.run(40)
    just_checked_in(story, "ann")
    story.run(NAT_EXPIRY_S if struck else 0)
    story.add_box("new")
    story.run(20)
    story.partition("new", "ann")
    story.publish("ann", {ROAD: 0})
    story.run(12)
    should(story.ask("new", ROAD).node == "bob", "its erased answer is still served")


@unless_spared("1119: an idle phone hears only at its next check-in that its deposit is gone")
def test_an_idle_phones_answer_is_back_soon_after_its_keepers_are_restored(struck):
    story = Town(3)
    backups = {box: story.backup(box) for box in story.all_boxes}
    story.publish("bob", {ROAD: 0.95})
    story.run(40)
    just_checked_in(story, "bob")
    for box, backup in backups.items():
        story.restore(box, backup) if struck else story.start(box)
    story.run(30)
    should(story.ask("f0", ROAD).node == "bob", "its answer is missing")
