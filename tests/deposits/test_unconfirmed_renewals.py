"""A renewal outbids the record that had the receipt, so it needs one of its own."""

from hivewise.routing.params import GRACE_S
from tests.deposits.test_pacing import sends
from tests.deposits.town import Town
from tests.sim.town import any_seed, listen


@any_seed
def test_a_phone_that_restarts_repeats_a_renewal_that_had_no_receipt(seed):
    town = Town(seed=seed)
    town.run(60)
    heal, said = town.partition(town.keepers()[0], "ann"), listen(town)
    town.said_for(2 * GRACE_S, "ann")
    assert any(by == "ann" for by, _ in sends(said))
    town.kill("ann")
    heal()
    town.run(GRACE_S)
    said.clear()
    town.start("ann")
    town.run(GRACE_S)
    assert any(by == "ann" for by, _ in sends(said))
