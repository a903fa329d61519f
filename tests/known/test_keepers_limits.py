"""What keepers cannot tell, or cannot do without a compiler."""

import json
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from hivewise.model.context import context_of
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import PROTOCOL, Annals
from hivewise.routing.hub.storage.sliced_work import SLICE
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.peer import Peer
from hivewise.routing.ring import Seating
from hivewise.routing.saved import ANNALS, read
from tests.deposits.operator import (
    LABELS_S,
    edition,
)
from tests.deposits.test_disks_of_0_7_0 import SAMPLE, stopped_town
from tests.deposits.test_pacing import city
from tests.deposits.town import ROAD, Town
from tests.known.issues import known_issue, should, unless_spared


@unless_spared("766, no box vouches until all have one protocol")
def test_the_first_batch_of_an_upgrade_comes_to_vouch(struck):
    town = Town(4)
    town.network.start(town.devices["f0"], partial(Peer, protocol=PROTOCOL + struck))
    town.run(LABELS_S)
    should(town.says("f0") == ("ann", None), "it labels")


@known_issue("670, a new list places all of a keeper's zones in one turn")
@pytest.mark.source
def test_no_turn_grows_with_a_keepers_zones_when_a_box_is_added(monkeypatch):
    story, turns, keepers = city(80, boxes=2), Counter(), Seating.keepers
    monkeypatch.setattr(
        Seating, "keepers", lambda *given: turns.update([story.now]) or keepers(*given)
    )
    story.add_box("f2")
    story.run(3)
    should(max(turns.values()) < 1000, f"{max(turns.values())} placings in one turn")


@unless_spared("1208, some disks of 0.7.0 cannot tell that an edition's zones are new")
def test_an_edition_that_comes_with_the_upgrade_is_whole(struck):
    town = stopped_town()
    for box, rows in json.loads(SAMPLE.read_text()).items():
        shelf = town.devices[box].shelf = {
            bytes.fromhex(k): bytes.fromhex(v) for k, v in rows.items()
        }
        shelf[ANNALS] = encode(replace(read(shelf[ANNALS], Annals), intact=False))
        town.start(box)
    town.run(1 if struck else 20)
    for box in "f0", "f2":
        town.remap(box, edition())
    town.run(30)
    should(not town.status("f0").gauges["zones_catching_up"], "the new zone is not whole")


@unless_spared("2080, a phone that slept through a retirement cannot remind the boxes of it")
def test_receipts_come_after_a_loss_of_every_disk_though_old_boxes_were_merely_retired(struck):
    town = Town(2)
    town.run(10)
    town.pause("ann", "cat", *["bob"] * struck)
    town.retire("f1", via="f0")
    town.run(20)
    town.kill("f1")
    if not struck:
        town.said_for(5, "bob")
    town.wipe("f0")
    town.run(15)
    town.resume("bob")
    town.publish("bob", {ROAD: 0})
    town.run(15)
    assert any("--switched-off f1`" in line for line in town.status("f0").warnings) == struck
    should(town.status("bob").shared_s is None, "no receipt")


@unless_spared("1600, no box can tell off from cut off")
def test_an_erase_holds_though_a_box_that_is_said_to_be_off_is_only_cut_off(struck):
    town = Town(2)
    town.run(10)
    town.partition("f1")
    town.retire("f1", via="f0", switched_off=struck)
    town.publish("ann", {ROAD: 0})
    town.run(30)
    has_receipt = town.status("ann").shared_s is None
    should(not (has_receipt and town.says("f1") == ("ann", None)), "it vouches for the answer")


@known_issue("3300, a large record is filed in one turn")
@pytest.mark.source
def test_no_turn_files_all_of_a_large_record(monkeypatch):
    town, turns, row_for = Town(1, links="none"), Counter(), Table._row
    monkeypatch.setattr(Table, "_row", lambda *given: turns.update([town.now]) or row_for(*given))
    known = [context_of(road, slot) for road in (6, 7, 22, 23) for slot in range(750)]
    town.publish("ann", dict.fromkeys(known, 0.8))
    town.run(5)
    assert turns.total() >= len(known)
    should(max(turns.values()) <= 2 * SLICE, f"{max(turns.values())} answers in one turn")
