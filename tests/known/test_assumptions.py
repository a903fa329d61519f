"""What the rules for labels and receipts take for granted, though the promises do not."""

from hivewise.routing.params import GRACE_S
from tests.deposits.operator import erase_while_down
from tests.deposits.town import Town
from tests.known.issues import should, unless_spared
from tests.sim.town import any_seed

pytestmark = any_seed


@unless_spared("a keeper that is cut off looks like one that is down (918)")
def test_an_erase_outlasts_one_keepers_rollback_while_another_runs_on(seed, struck):
    town = Town(3, seed=seed)
    town.run(10)
    image = town.backup("f1")
    erase_while_down(town, ["f2"], ["f1"])
    if struck:
        town.partition("f0")
    town.run(GRACE_S)
    town.devices["f1"].restore(image)
    town.devices["f1"].restored = False
    town.start("f1")
    town.start("f2")
    town.run(15)
    should(town.says("f2")[0] != "ann", "the erased answer is served")


@unless_spared("a keeper that is cut off cannot put the others' clocks right (918)")
def test_reset_clocks_stretch_no_lease_while_one_keeper_runs_on(seed, struck):
    town = Town(3, lease_s=100, seed=seed)
    town.run(10)
    town.kill("ann", "bob", "cat", "f1", "f2")
    town.run(150)
    if struck:
        town.partition("f0")
    for box in "f1", "f2":
        town.devices[box].wall_ahead_s = -3600
        town.start(box)
    town.run(15)
    should(town.says("f2")[0] != "ann", "the lapsed answer is served")
