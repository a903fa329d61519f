"""The short form of `bench.network.costs`."""

from bench.network.costs import Town


def test_a_cost_leaves_out_what_the_town_spends_anyway():
    town = Town(hubs=6, seed=1)
    town.story.run(15)
    assert town.rest(20)["packets"] > 50
    assert abs(town.cost(lambda: None, 20)["packets"]) < 20
    assert 30 < town.cost(lambda: town.join("ann"), 20)["packets"] < 150
