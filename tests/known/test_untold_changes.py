"""Changes that a running phone could pass on, if only it knew the way."""

from tests.known.issues import should, unless_spared
from tests.sim.town import road, town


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
