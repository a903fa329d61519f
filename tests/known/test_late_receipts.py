"""Receipts that are due, and have not come."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.deposits.test_delivery import HEAVY_LOSS, others_than
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared


@pytest.mark.long
@unless_spared("967: a first handshake through heavy loss can take longer than the grace")
def test_a_phone_that_loses_most_packets_must_turn_to_a_box_that_it_has_never_met(struck):
    for seed in range(1, 201 if struck else 5):
        town = Town(lease_s=0, seed=seed)
        town.run(10)
        left = others_than(town, *town.status("bob").neighbours)[-1]
        town.devices["bob"].wire_disk.tickets.clear()
        town.sever(["bob"], others_than(town, left))
        town.impair("bob", **HEAVY_LOSS if struck else {})
        town.publish("bob", {ROAD: 0.95})
        town.run(GRACE_S)
        should(town.status("bob").shared_s is None, f"no receipt, on seed {seed}")


@unless_spared("967: a phone that hears no box has no sign of loss, and sends no copies")
def test_every_box_loses_most_packets(struck):
    for seed in range(1, 4):
        town = Town(5, seed=seed)
        town.run(10)
        town.impair("bob", *town.all_boxes * struck, **HEAVY_LOSS)
        town.publish("bob", {ROAD: 0.95})
        town.run(GRACE_S)
        should(town.status("bob").shared_s is None, f"no receipt, on seed {seed}")
