"""A ready reply counts as any other, and the simulator would notice a stale one."""

import pytest

from hivewise.model.context import SLOT_BITS
from tests.deposits.test_routes import ROUTE, ask, said, town_with_route

both_ways = pytest.mark.parametrize("together", [False, True])


def warm_town():
    town = town_with_route(1, links="none")
    ask(town)
    town.run(5)
    return town, town.devices["f0"].router


def ask_again(town, together):
    return ask(town, route=ROUTE[:20]) if together else [town.ask("cat", c) for c in ROUTE[:20]]


@both_ways
def test_hits_count_as_visits_and_as_load(together):
    town, keeper = warm_town()
    visits = keeper.parts.visits
    hits, served = keeper.status().counters["ready_replies"], visits.served
    assert visits.load.demand < 0.1
    legs = ask_again(town, together)
    town.run(0.1)
    visits.load.advance()
    assert said(legs) == {("ann", None): 20}
    assert all(leg.visits == ["cat", "f0"] for leg in legs)
    assert keeper.status().counters["ready_replies"] - hits == visits.served - served == 20
    assert visits.load.demand > 1


@both_ways
def test_the_simulator_stops_at_a_hit_that_consulting_would_not_give(together):
    town, keeper = warm_town()
    table = keeper.role.tables.kept(town.network.city.zone_of[ROUTE[5] >> SLOT_BITS])
    table.ready[ROUTE[5]].reply.best += 1
    with pytest.raises(AssertionError, match="was ready, but consulting gives"):
        ask_again(town, together)
