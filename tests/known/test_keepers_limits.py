"""What keepers cannot tell, or cannot do without a compiler."""

import gc
from functools import partial

import pytest

from hivewise.routing.hub.messages import PROTOCOL
from hivewise.routing.hub.row import Row
from hivewise.routing.peer import Peer
from tests.deposits.operator import LABELS_S, reinstall, set_lease
from tests.deposits.town import LEASE_S, Town
from tests.known.issues import known_issue, should, unless_spared


@unless_spared("801, reinstalled boxes pass for a new network")
@pytest.mark.long
def test_a_sleepers_deposit_counts_after_all_boxes_are_installed_again_on_their_first_day(struck):
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        reinstall(town, box) if struck else town.wipe(box)
    town.run(LABELS_S)
    should(town.says("f0")[1] != "unknown", "its road is vouched for as unknown")


@unless_spared("802, wiped boxes wait out only their own shorter lease")
@pytest.mark.long
def test_a_sleepers_deposit_counts_after_all_boxes_are_wiped_and_given_a_shorter_lease(struck):
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        set_lease(town, box, 100 if struck else LEASE_S)
        town.wipe(box)
    town.run(270)
    should(town.says("f0")[1] != "unknown", "its road is vouched for as unknown")


@unless_spared("618, a second upgrade looks like the first")
def test_a_sleepers_deposit_counts_after_its_boxes_went_back_to_a_release_with_none(struck):
    town = Town(2)
    town.run(10)
    town.kill(*town.devices)
    for box in town.all_boxes:
        if struck:
            town.devices[box].shelf, town.devices[box].memory = {}, b"another release's"
        town.start(box)
    town.run(LABELS_S)
    should(town.says("f0")[1] != "unknown", "its road is vouched for as unknown")


@known_issue("670, the garbage collector visits every row of an uncompiled keeper")
@pytest.mark.source
def test_no_collection_grows_with_a_keepers_tables():
    should(not gc.is_tracked(Row()), "rows are tracked")


@unless_spared("766, no box vouches until all have one protocol")
def test_the_first_batch_of_an_upgrade_comes_to_vouch(struck):
    town = Town(4)
    town.network.start(town.devices["f0"], partial(Peer, protocol=PROTOCOL + struck))
    town.run(LABELS_S)
    should(town.says("f0") == ("ann", None), "it labels")
