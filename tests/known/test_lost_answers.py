"""Answers that are refused or labelled, where release 0.6.0 gave them."""

from tests.deposits.town import Town
from tests.known.issues import should, unless_spared
from tests.known.test_coming_back import STABLE_S
from tests.routing.test_idle_experts import ask_idle, doze, street
from tests.sim.test_lost_experts import ROAD, outvoted
from tests.sim.town import any_seed

pytestmark = any_seed


@unless_spared("a hub cannot tell its own stall from a cut (977)")
def test_a_box_vouches_again_soon_after_a_stall_of_five_seconds(seed, struck):
    town = Town(4, seed=seed, links="none")
    town.said_for(10, "f0")
    town.pause("f0")
    town.run(5 if struck else 1)
    town.resume("f0")
    town.run(STABLE_S)
    node, reason = town.says("f0")
    assert node == "ann"
    should(reason is None, f"the best answer is labelled {reason}")


@unless_spared("a keeper waits for the live experts who won the last vote (978)")
def test_the_first_question_after_two_live_experts_die_is_answered_by_the_third(seed, struck):
    story = outvoted(seed)
    assert story.ask("f0", ROAD).node == "ann"
    story.kill("ann", *["bob"] * struck)
    story.run(2)
    should(story.ask("f0", ROAD).node, "it is refused")


@unless_spared("a keeper sends the runner-up's answer only once, at the last moment (978)")
def test_a_runner_up_stands_in_for_a_dozing_expert_though_the_last_reply_is_lost(seed, struck):
    story = street(seed, links="none", cat=0.5)
    ask_idle(story)
    doze(story)
    story.devices["cat"].radio, lost_from = None, story.now + 0.3
    story.network.drops = lambda *_: struck and story.now > lost_from
    should(story.ask("bob", ROAD).node == "cat", "it is refused")
