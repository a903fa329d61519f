"""A ready reply counts as any other, and the simulator would notice a stale one."""

import pytest
from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import encode
from hivewise.routing.messages import read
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
    (cached,) = [one for key, one in table.replies.items() if key[0] == ROUTE[5]]
    cached.body = encode(replace(read(cached.body), best=1))
    with pytest.raises(AssertionError, match="was cached, but consulting gives"):
        ask_again(town, together)


@both_ways
def test_a_ready_reply_gives_way_to_each_change_in_the_keepers_own_model(together):
    town, _ = warm_town()
    for confidence, best in (0.95, "f0"), (0.3, "ann"):
        ask_again(town, together)
        town.models["f0"].publish(dict.fromkeys(ROUTE, confidence))  # the router is yet to be told
        assert said(ask_again(town, together)) == {(best, None): 20}


def test_ready_legs_are_labelled_for_an_asker_that_was_on_another_side():
    town = town_with_route(4, links="none")
    heal = town.partition("f3", "cat")
    town.said_for(12)
    town.kill("f3")
    heal()
    town.said_for(3)
    for box in town.all_boxes[:3]:
        assert said(ask(town, box)) == {("ann", None): len(ROUTE)}
    assert said(ask(town)) == {("ann", "catching_up"): len(ROUTE)}


def test_ready_legs_are_labelled_if_their_entry_was_on_another_side():
    town = town_with_route(links="none")
    entry, *others = town.all_boxes
    town.pause("cat")
    heal = town.partition(entry)
    town.run(12)
    heal()
    town.sever(["cat"], others)
    town.run(40)
    town.resume("cat")
    town.said_for(10)
    for box in others:
        ask(town, box)
    assert said(ask(town)) == {("ann", "catching_up"): len(ROUTE)}
