"""Keepers' disks as 0.7.0 left them. To make the sample, run this module in that release's tree."""

import json
from pathlib import Path

import pytest

from hivewise.pki.warrants import service_mark
from tests.deposits.operator import LABELS_S, edition, erase_while_down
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


if __name__ == "__main__":
    old = stopped_town()
    disks = {b: {k.hex(): v.hex() for k, v in old.devices[b].shelf.items()} for b in ("f0", "f2")}
    SAMPLE.write_text(json.dumps(disks) + "\n")
