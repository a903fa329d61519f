"""A hub knows the delay to another only from the calls that it has made there."""

import pytest

from tests.sim.town import SPARE, shares, town


def refused_after_a_slowing(seed, is_hub):
    story = town(0 if is_hub else 4, seed=seed, lease_s=0, relay=is_hub, deposit_s=0)
    story.publish("p3", {SPARE: 0.8})
    story.publish("p4", {SPARE: 0.74})
    story.run(3)
    assert (story.status("p3").role != "leaf") == is_hub
    story.impair("p3", delay_s=0.2)
    story.load(["p0", "p1"], [SPARE], 20, 5)
    return shares(story.load(["p0", "p1"], [SPARE], 20, 10))[None]


@pytest.mark.long
@pytest.mark.parametrize("is_hub", [True, False], ids=["keeper", "expert"])
def test_a_keeper_that_slows_while_it_is_not_used_costs_few_questions(is_hub):
    refused = {seed: refused_after_a_slowing(seed, is_hub) for seed in range(1, 26)}
    assert not {seed: share for seed, share in refused.items() if share > 0.02}
