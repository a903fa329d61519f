"""A node that is behind does not add to its own backlog."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Ask
from hivewise.routing.peer import Peer

ROAD = Story.context(7)


@pytest.mark.parametrize(("lag_s", "resends"), [(0.0, True), (0.08, False)])
def test_a_reply_that_is_late_by_the_keeper_s_own_lag_is_not_asked_for_again(lag_s, resends):
    story, sent = Story(Peer, links="none", deposit_s=0), []
    story.fog("keeper")
    story.phone("ann", {ROAD: 0.8}, relay=False)
    story.settle()
    story.on_sent = lambda sender, to, message: sent.append(type(message))
    story.impair("ann", delay_s=0.04)
    story.devices["keeper"].agenda.lag_s = lag_s
    assert story.ask("keeper", ROAD).node == "ann"
    assert (sent.count(Ask) > 1) == resends
