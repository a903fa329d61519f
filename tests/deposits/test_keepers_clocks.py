"""When a keeper trusts wall clocks, and what does not wait for a clock or a disk."""

import pytest
from msgspec import msgpack

from hivewise.links.agenda import Agenda
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.storage.commits import Writing
from hivewise.routing.interface import Shelf
from tests.deposits.operator import LABELS_S, declare_lost, erase_while_down
from tests.deposits.test_pasts import revoke
from tests.deposits.town import LEASE_S, ROAD, Town


def power_cut(town, back, **ahead_s):
    town.run(10)
    town.kill(*town.all_boxes)
    town.run(700)
    for box in back:
        town.devices[box].wall_ahead_s = ahead_s.get(box, 0)
        town.start(box)


def test_news_of_a_loss_does_not_make_a_box_trust_its_own_clock():
    town = Town(3, lease_s=40)
    erase_while_down(town, ["f2"], [])
    declare_lost(town, "f0", 12345)
    town.hand_list("f2")
    town.run(45)
    town.devices["f2"].wall_ahead_s = -3600
    town.start("f2")
    assert "ann" not in {node for node, _ in town.said_for(15, "f0")}


@pytest.mark.parametrize(("hours", "said"), [(1, ("ann", None)), (96, (None, "expert_lost"))])
def test_of_two_clocks_that_disagree_neither_ends_a_deposit_unlabelled(hours, said):
    town = Town(2)
    town.kill("ann", "bob", "cat")
    power_cut(town, town.all_boxes, f1=hours * 3600)
    town.run(LABELS_S)
    assert town.says("f0") == town.says("f1") == said


def test_nor_does_the_slower_stretch_a_lease():
    town = Town(2, lease_s=600)
    town.kill("ann", "bob", "cat")
    power_cut(town, town.all_boxes, f1=-3600)
    town.run(15)
    assert town.says("f0")[0] is town.says("f1")[0] is None


def test_most_of_a_zones_keepers_are_enough_to_read_their_disks():
    town = Town(6)
    town.kill("ann", "bob", "cat")
    power_cut(town, back := town.keepers()[:3])
    town.run(10)
    assert town.says(back[0]) == ("ann", "catching_up")


def test_one_reset_clock_and_one_dead_box_do_not_end_receipts():
    town = Town(3)
    power_cut(town, ["f0", "f1"], f1=-600)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann", 12)


@pytest.mark.parametrize("how", ["erase", "change", "revocation", "lapse"])
def test_a_keeper_that_cannot_date_its_disk_still_deletes_figures(how):
    town = Town(2, lease_s=20) if how == "lapse" else Town(2)
    town.kill("f1", *["ann"] * (how in ("revocation", "lapse")))
    town.start("f0")
    assert msgpack.encode(0.8) in town.disks("f0")
    if how == "revocation":
        revoke(town, "f0", [key_mark(town.devices["ann"].alias_key)])
    town.publish("ann", {ROAD: 0.3 * (how == "change")})
    town.run(25)
    assert msgpack.encode(0.8) not in town.disks("f0")


def test_an_erase_waits_behind_no_write_that_is_stuck_but_a_renewal_does():
    class Full(Shelf):
        def write(self, changes, saved):
            tried.update(changes)

    tried, agenda = {}, Agenda(0.0)
    writing = Writing(Full(), agenda)
    writing.put(b"first", b"1")
    writing.flush()
    writing.put(b"renewed", b"2")
    writing.put(b"erased", b"3", True)
    writing.put(b"lapsed", None)
    agenda.run(2.0)
    writing.flush()
    assert tried.keys() == {b"first", b"erased", b"lapsed"}


def test_a_wiped_box_does_not_second_a_fast_clock():
    town = Town(3)
    town.kill("ann", "bob", "cat")
    power_cut(town, ["f0"], f0=96 * 3600)
    town.wipe("f1")
    town.run(4)
    town.start("f2")
    town.run(15)
    assert town.says("f2")[0] == "ann"


def test_a_retired_box_does_not_set_the_keepers_clock():
    town = Town(5)
    town.run(10)
    town.kill("ann", "bob", "cat", "f4")
    town.retire("f4", "f0")
    town.hand_list("f4")
    power_cut(town, ["f4"], f4=96 * 3600)
    town.run(10)
    for box in town.all_boxes[:4]:
        town.start(box)
    town.run(20)
    assert town.says("f0")[0] == "ann" and town.status("f4").role == "leaf"


@pytest.mark.parametrize("fast", [["f1"], ["f0", "f1"]])
def test_a_running_phone_deposits_again_what_fast_clocks_have_ended(fast):
    town = Town(2)
    power_cut(town, town.all_boxes, **dict.fromkeys(fast, 96 * 3600))
    town.run(10)
    town.said_for(10, "ann")
    assert town.says("f0")[0] == "ann"


def hurried(lease_s=LEASE_S, wiped=True, **hours):
    """After a power cut f0 and f1 have had to guess the time, and f2 is yet to start."""
    town = Town(3, lease_s=lease_s)
    town.kill("ann", "bob", "cat")
    power_cut(town, [])
    for box, ahead in hours.items():
        town.devices[box].wall_ahead_s = ahead * 3600
    town.start("f0")
    town.wipe("f1") if wiped else town.start("f1")
    town.run(12)
    return town


@pytest.mark.parametrize("wiped", [True, False])
@pytest.mark.parametrize("wrong", [{"f1": 96}, {"f1": -96}, {"f0": 96}, {"f1": -400_000}], ids=str)
def test_a_late_keeper_takes_back_the_doubt_that_a_wrong_clock_caused(wrong, wiped):
    town = hurried(wiped=wiped, **wrong)
    town.start("f2")
    town.run(15)
    assert {town.says(box)[0] for box in town.all_boxes} == {"ann"}


@pytest.mark.parametrize("restarted", [["f0"], ["f0", "f1"]])
def test_a_doubted_deposit_is_withheld_until_the_vote_though_its_keepers_restart(restarted):
    town = hurried(wiped=False, f1=96)
    town.kill(*restarted)
    for box in restarted:
        town.start(box)
    town.run(15)
    assert town.says("f0")[0] is None
    town.devices["f2"].shelf = {k: v for k, v in town.devices["f2"].shelf.items() if k[:1] != b"r"}
    town.start("f2")
    town.run(15)
    assert {town.says(box)[0] for box in town.all_boxes} == {"ann"}


@pytest.mark.parametrize("slow", ["f0", "f1"])
def test_a_vote_for_the_later_clock_ends_the_deposit_and_deletes_its_figures(slow):
    town = hurried(lease_s=600, **{slow: -1})
    assert town.says("f0")[0] is None
    town.start("f2")
    town.run(15)
    assert town.says("f0")[0] is None and msgpack.encode(0.8) not in town.disks()


def test_a_keeper_that_never_stopped_takes_the_doubt_back_too():
    town = Town(3)
    town.kill("ann", "bob", "cat")
    town.run(10)
    heal = town.partition("f2")
    town.kill("f0", "f1")
    town.devices["f1"].wall_ahead_s = 96 * 3600
    town.start("f0")
    town.start("f1")
    town.run(15)
    assert town.says("f0")[0] is None
    heal()
    town.run(15)
    assert {town.says(box)[0] for box in town.all_boxes} == {"ann"}
