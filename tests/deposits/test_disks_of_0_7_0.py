"""Keepers' disks as 0.7.0 left them. To make the sample, run this module in that release's tree."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from hivewise.pki.warrants import service_mark
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import Annals
from hivewise.routing.saved import ANNALS, read
from tests.deposits.operator import LABELS_S, edition, erase_while_down, listed_keepers, sign
from tests.deposits.town import Town

SAMPLE = Path(__file__).with_name("disks_of_0_7_0.json")


def stopped_town():
    """Bob has a deposit. Ann's erase has a receipt, but `f2` has missed it."""
    town = Town(3)
    erase_while_down(town, ["f2"], ["f0", "f1", "bob", "cat"])
    return town


def upgraded_town(city=None):
    town = stopped_town()
    for box, rows in json.loads(SAMPLE.read_text()).items():
        town.devices[box].shelf = {bytes.fromhex(k): bytes.fromhex(v) for k, v in rows.items()}
        town.devices[box].city = city
    town.run(60)
    town.start("f0")
    town.start("f2")
    return town


def test_they_are_sound_and_keep_both_deposits_and_erases():
    town = upgraded_town()
    town.run(LABELS_S)
    assert town.says("f0") == town.says("f2") == ("bob", None)


@pytest.mark.parametrize("fallen", [f" {service_mark(b'leaked'):x}", "the authority"])
def test_their_deposits_name_no_signer_and_so_outlast_none(fallen):
    town = upgraded_town()
    town.run(10)
    assert town.says("f0")[0] == "bob"
    box = town.devices["f0"]
    town.network.call(box, lambda _: box.wire.revocations.revoke(fallen, False))
    town.run(5)
    assert town.says("f0")[0] is town.says("f2")[0] is None
    town.start("bob")
    town.run(10)
    assert town.says("f0")[0] == "bob"


def test_an_edition_that_they_find_at_their_start_is_whole():
    town = upgraded_town(edition())
    town.run(15)
    assert not town.status("f0").gauges["zones_catching_up"]


def stop_as_0_7_0(town, **annals):
    """Leaves the boxes' annals with only what that release wrote."""
    town.kill(*town.devices)
    for box in town.all_boxes:
        shelf = town.devices[box].shelf
        one = read(shelf[ANNALS], Annals)
        old = Annals(["map"], one.intact, one.past, one.quorum_list, one.succession)
        shelf[ANNALS] = encode(replace(old, checked_by=one.checked_by, **annals))


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("intact", [True, False], ids=["first disks", "once wiped"])
@pytest.mark.parametrize("after_s", [0, 1, 20])
def test_they_take_over_zones_by_a_list_that_comes_with_the_upgrade(intact, after_s):
    town = Town(8)
    town.run(10)
    staying = [*listed_keepers(town)[2:], *town.others()]
    stop_as_0_7_0(town, intact=intact)
    for box in town.all_boxes:
        town.start(box)
    town.run(after_s)
    for box in listed_keepers(town)[:2]:
        town.retire(box, via=staying[0])
    town.run(30)
    assert not any(town.status(box).gauges["zones_catching_up"] for box in staying)
    assert town.says(staying[0])[0] == "ann"


@pytest.mark.parametrize(
    ("intact", "quorum_list", "first"),
    [(True, 2, 2), (False, 2, 3), (False, 1, 3), (False, 0, None)],
)
def test_they_claim_nothing_of_a_list_under_which_they_may_have_lost_records(
    intact, quorum_list, first
):
    """That release deleted the zones that a list took away, and a wiped disk's list may be old."""
    town = Town(3)
    sign(town, "f0", lambda contents, number: contents.adding([], number))
    town.run(10)
    stop_as_0_7_0(town, intact=intact, quorum_list=quorum_list)
    town.start("f0")
    town.run(1)
    assert town.devices["f0"].router.role.tables.past.intact_from == first


if __name__ == "__main__":
    old = stopped_town()
    disks = {b: {k.hex(): v.hex() for k, v in old.devices[b].shelf.items()} for b in ("f0", "f2")}
    SAMPLE.write_text(json.dumps(disks) + "\n")
