"""A hub knows the delay to another only from the calls that it has made there."""

import pytest

from tests.known.issues import should, unless_spared
from tests.sim.town import SPARE, shares, town


def refused_after_a_slowing(seed, struck):
    story = town(0 if struck else 4, seed=seed, lease_s=0, relay=struck, deposit_s=0)
    story.publish("p3", {SPARE: 0.8})
    story.publish("p4", {SPARE: 0.74})
    story.run(3)
    assert (story.status("p3").role != "leaf") == struck
    story.impair("p3", delay_s=0.2)
    story.load(["p0", "p1"], [SPARE], 20, 5)
    return shares(story.load(["p0", "p1"], [SPARE], 20, 10))[None]


@pytest.mark.long
@unless_spared("a hub turns to a keeper that has become slow, and its first questions time out")
def test_a_keeper_that_slows_while_it_is_not_used_costs_few_questions(struck):
    for seed in range(25, 0, -1):  # about one in three shows it
        refused = refused_after_a_slowing(seed, struck)
        should(refused <= 0.02, f"{refused:.1%} were refused on seed {seed}")
