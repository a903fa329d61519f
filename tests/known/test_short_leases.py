"""A short `lease_ms` on a link that loses packets."""

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared

ROADS = [Story.context(20 * n) for n in range(12)]
LEASE_MS = 100


@unless_spared("the reply to an ask that has since been sent by a home is taken for a repeat")
def test_no_answer_is_older_than_a_short_lease_though_asks_are_lost(struck):
    story = Story(Peer, links="none")
    story.boxes((f"f{n}" for n in range(4)), lease_s=LEASE_MS / 1000)
    story.phone("ann", dict.fromkeys(ROADS, 0.9), dialable=False)
    story.impair("ann", delay_s=0.02, reordering=0.5, straggle_s=0.02)
    story.settle()
    story.impair("ann", delay_s=0.02, reordering=0.5, straggle_s=0.02, loss=0.1 * struck)
    asked = story.load(["f0", "f1", "f2", "f3"], ROADS, 50, 20)
    ages = [one.outcome.age_ms for one in asked if one.vouched]
    assert len(ages) > 0.8 * len(asked)
    should(max(ages) <= LEASE_MS, f"one has an age of {max(ages)} ms")
