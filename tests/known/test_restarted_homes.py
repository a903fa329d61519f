"""The second visit that `tests/sim/test_second_visits.py` does not rule out."""

from copy import deepcopy

import pytest

from hivewise.routing.greetings import Ask
from tests.known.issues import should, unless_spared
from tests.sim.test_far_keepers import far_roads, new_city
from tests.sim.town import agent_of, tell


@pytest.mark.long
@unless_spared("a home that restarts forgets which asks it has carried (82)")
def test_a_copy_that_is_held_up_while_a_far_home_restarts_is_no_second_visit(struck):
    story, said = new_city(), []
    road, (keeper, *_) = next(far_roads(story))
    home = agent_of(story, "ann")
    story.publish("ann", {road: 0.8})
    story.run(1)
    story.on_sent = lambda *sent: said.append(deepcopy(sent))
    asked = story.ask(keeper, road)
    story.on_sent = None
    _, between, copy = next(one for one in said if isinstance(getattr(one[2], "body", 0), Ask))
    assert asked.visits == [keeper, between, home, "ann"]
    if struck:
        story.start(home)
    story.run(2.5)
    asked.visits.clear()  # or the story itself would fail at a second one
    tell(story, keeper, between, copy)
    story.run(1)
    should(not asked.visits, f"it visits {asked.visits} again")
