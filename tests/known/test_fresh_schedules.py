"""Random schedules beyond those that CI plays, each with a breach that no other test shows."""

from dataclasses import replace

import pytest

from bench.schedules import play
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.sim.sickly import with_sickness
from hivewise.lab.sim.sleepy import with_sleep
from tests.known.issues import known_issue, should

pytestmark = pytest.mark.long


def drawn(seed, *skipped):
    schedule = Schedule.draw(seed)
    schedule = schedule if schedule.boxes <= 20 else Schedule.draw(seed, 20)
    return replace(schedule, skipped=frozenset(skipped))


def in_routes(seed):
    return replace(with_sleep(drawn(seed)), routes=True)


def all_live(seed):
    return replace(drawn(seed), deposit_s=0)


def should_not_show(schedule, *known):
    kinds = set(play(schedule).kinds)
    assert kinds <= set(known)
    should(not kinds, kinds)


@pytest.mark.parametrize(
    "schedule",
    [
        pytest.param(drawn(950774), id="a cut-off box labels what a receipt has replaced"),
        pytest.param(with_sleep(drawn(952829)), id="a box gets back old tables in a cut"),
        pytest.param(in_routes(954451), id="the only running box gets back old tables"),
        pytest.param(all_live(956491), id="a wiped box passes on its own earlier record"),
        pytest.param(in_routes(955099), id="a wiped and starved box does so"),
        pytest.param(with_sleep(drawn(952732)), id="the only seed is wiped, and cut off twice"),
        pytest.param(all_live(956665), id="the only seed is wiped between two cuts"),
        pytest.param(in_routes(954933), id="a box gets back files from before it joined"),
    ],
)
def test_the_judge_blames_no_node_for_what_it_cannot_have_known(schedule):
    assert play(schedule).wrong == []


def test_a_box_that_retires_after_carrying_an_ask_is_not_then_asked_as_an_expert():
    assert play(all_live(24017)).wrong == []


@known_issue("1507, phones are blocked from one of two boxes, and the other was added in a cut")
def test_a_blocked_phone_s_change_reaches_the_box_that_was_added():
    kinds = "late_receipt", "missing_label", "outdated_deposit", "outdated_pool"
    should_not_show(drawn(950512, 3, 5, 6, 7, 8, 9), *kinds)


def test_a_box_that_was_paused_during_an_erase_hears_of_it_from_the_phone():
    assert play(with_sleep(drawn(962015))).wrong == []


def test_a_woken_phone_s_change_reaches_the_box_that_was_added():
    assert play(with_sleep(drawn(962104))).wrong == []


@known_issue("3002, keepers are restored while a phone rests, and its zones were needy already")
def test_a_phone_deposits_again_when_its_keepers_are_restored_a_second_time():
    should_not_show(with_sleep(drawn(962519)), "unrecovered")


@known_issue("3020, a box that has met no other box is restored during a cut")
def test_a_box_that_was_ready_among_phones_is_ready_again_from_its_backup():
    should_not_show(in_routes(963085), "late_ready")


def test_two_boxes_that_were_added_in_a_cut_meet_through_a_seed_phone():
    assert play(with_sleep(drawn(962923))).wrong == []


@known_issue("3021, a box is retired while one is away and the other two are blocked")
def test_receipts_do_not_wait_for_a_box_that_left_before_a_retiring():
    should_not_show(with_sickness(drawn(965133)), "late_receipt")


@known_issue("2302, the asker reaches a live box that the keeper does not")
def test_a_consensus_has_a_live_box_that_only_the_asker_reaches():
    should_not_show(drawn(961364), "unpooled_offer")
