"""A refresh sends checksums in place of offers, and still mends a keeper's table."""

from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import Deliver
from hivewise.routing.params import OFFER_MEMORY_S, REFRESH_S
from tests.sim.poor_answers import ROAD, hubs, town
from tests.sim.town import agent_of, any_seed, listen

pytestmark = any_seed


def settled_town(seed):
    """Also a keeper of the road that is not the agent of its expert."""
    story = town(seed, boxes=6)
    story.run(3 * REFRESH_S)
    keeper = next(hub for hub in hubs(story)[0] if hub != agent_of(story, "low"))
    return story, story.devices[keeper].router.hub.keeper


def holding_of(keeper, name):
    return next(held for *_, held in keeper.table.rows[ROAD].entries if held.expert.name == name)


def test_offers_that_stand_are_remembered_without_being_sent_again(seed):
    story, keeper = settled_town(seed)
    said, held = listen(story), holding_of(keeper, "low")
    story.run(OFFER_MEMORY_S + REFRESH_S)
    batches = [m.body for _, _, m in said if isinstance(getattr(m, "body", None), Deliver)]
    assert batches and not any(batch.reports for batch in batches)
    assert holding_of(keeper, "low") is held


def test_a_keeper_whose_copy_differs_is_sent_the_offers_again(seed):
    story, keeper = settled_town(seed)
    held, zone = holding_of(keeper, "low"), story.network.city.zone_of[ROAD >> SLOT_BITS]
    offers = held.offers
    keeper.take([held.report(zone, offers[:12], 0.0)])
    assert held.offers != offers
    story.run(REFRESH_S + 1)
    assert held.offers == offers
