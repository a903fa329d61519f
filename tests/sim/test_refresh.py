"""Keepers that agree send each other no records, and one that differs is mended."""

import pytest

from hivewise.model.context import SLOT_BITS
from hivewise.routing.hub.messages import Fetched, Pull, Store
from tests.sim.poor_answers import ROAD, hubs, town
from tests.sim.town import any_seed, both_ways, listen, lose

pytestmark = [any_seed, both_ways]


def offers(story, keeper):
    table = story.devices[keeper].router.role.tables.kept(
        story.network.city.zone_of[ROAD >> SLOT_BITS]
    )
    row = table._rows[ROAD]
    return sorted(offer.confidence for offer in row.offers_of(row.helds()))


@pytest.mark.long
def test_offers_that_stand_are_remembered_without_being_sent_again(seed, deposit_s):
    story = town(seed, boxes=6, deposit_s=deposit_s)
    story.run(90)
    said = listen(story)
    story.run(223)
    kinds = {type(getattr(message, "body", None)) for _, _, message in said}
    assert Pull in kinds and Fetched not in kinds
    assert (Store in kinds) != bool(deposit_s)  # only live offers are renewed so often
    assert all(offers(story, keeper) == [300, 500] for keeper in hubs(story)[0])


def test_a_keeper_whose_copy_differs_gets_the_offers_from_a_fellow(seed, deposit_s):
    story = town(seed, boxes=6, deposit_s=deposit_s)
    keeper = next(hub for hub in hubs(story)[0] if hub not in story.status("low").neighbours)
    heal = story.partition(keeper)
    story.publish("low", {ROAD: 0.7})
    story.run(1)
    story.kill("low")
    lose(story, Store, senders=story.devices)
    heal()
    assert offers(story, keeper) == [300, 500]
    story.run_until(lambda: offers(story, keeper) == [300, 700], within_s=31)
