"""Stories with no deposit to answer for an expert. The imported ones also run here, that way."""

# ruff: noqa: F401

from copy import deepcopy
from functools import partialmethod

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.messages import Carried
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.routing.test_races import (
    test_a_resend_that_is_read_after_its_query_is_forgotten_is_dropped,
    test_a_resend_that_waits_out_a_pause_is_still_known_for_a_repeat,
)
from tests.sim.poor_answers import ROAD, town
from tests.sim.test_joining import test_a_phone_that_finds_no_hub_becomes_one_for_another
from tests.sim.test_rosters import (
    assert_answers,
    test_a_phone_that_is_back_from_a_cut_learns_of_the_boxes_that_were_added,
)
from tests.sim.test_standbys import (
    test_a_phone_that_stepped_up_finds_boxes_that_are_not_its_seeds,
    test_phones_hear_of_a_standby_that_came_after_their_advice,
    test_standbys_take_turns_to_step_up,
)
from tests.sim.test_volunteers_maps import (
    test_relays_take_over_though_the_last_box_had_another_map,
    test_willing_phones_on_another_edition_cost_no_labels,
)
from tests.sim.town import keepers, named, tell

pytestmark = [pytest.mark.long, pytest.mark.source]


@pytest.fixture(autouse=True)
def asked_live(monkeypatch):
    monkeypatch.setattr(Story, "__init__", partialmethod(Story.__init__, deposit_s=0))


@pytest.fixture
def seed():
    """For the stories whose own module supplies it."""
    return 1


def test_an_idle_live_phone_learns_within_33_s_that_a_box_has_moved(seed):
    story = town(seed, boxes=8, deposit_s=0)
    story.run(600)
    homes = story.status("ann").neighbours
    moved = next(box for box in named(story, "f")[::-1] if box not in homes)
    story.move(moved)
    story.start(moved)
    story.run(33 + GRACE_S)
    story.sever(["ann"], [box for box in named(story, "f") if box != moved])
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    assert_answers(story, "ann", at="bob")


def test_a_copy_that_is_held_up_while_its_expert_restarts_is_no_second_visit():
    """It is held up before the home, since a packet to the expert would die with its session."""
    story, home, said = Story(Peer), "f7", []
    story.boxes(f"f{n}" for n in range(8))
    story.phone("ann", dialable=False, seeds=[home])
    story.sever(["ann"], named(story, "f")[:-1])
    story.settle()
    road = next(one for one in map(Story.context, range(256)) if home not in keepers(story, one))
    keeper = keepers(story, road)[0]
    story.publish("ann", {road: 0.8})
    story.run(GRACE_S)
    story.on_sent = lambda _, __, message: said.append(deepcopy(message))
    asked = story.ask(keeper, road)
    story.on_sent = None
    story.start("ann")
    story.run(30)
    tell(story, keeper, home, next(one for one in said if isinstance(one, Carried)))
    story.run(1)
    assert asked.visits == story.ask(keeper, road).visits == [keeper, home, "ann"]
