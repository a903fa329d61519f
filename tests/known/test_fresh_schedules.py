"""Random schedules beyond those that CI plays, each with a breach that no other test shows."""

from dataclasses import replace

import pytest

from bench.schedules import play
from hivewise.lab.sim.schedules import Schedule
from tests.known.issues import known_issue, should

pytestmark = pytest.mark.long


def drawn(seed, *skipped):
    schedule = Schedule.draw(seed)
    schedule = schedule if schedule.boxes <= 20 else Schedule.draw(seed, 20)
    return replace(schedule, skipped=frozenset(skipped))


def should_not_show(schedule, *known):
    kinds = set(play(schedule).kinds)
    assert kinds <= set(known)
    should(not kinds, kinds)


@known_issue("1505, a replaced answer is pooled for over 10 s")
def test_no_replaced_answer_is_pooled():
    should_not_show(drawn(950774, 0, 2, 5, 6), "outdated_pool")


@known_issue("1506, the judge takes a wiped box's earlier record for one that it never published")
def test_a_wiped_box_may_pass_on_its_own_earlier_record():
    should_not_show(replace(drawn(956491), deposit_s=0), "unpublished_confidence")


@known_issue("1507, phones are blocked from one of two boxes, and the other was added in a cut")
def test_a_blocked_phone_s_change_reaches_the_box_that_was_added():
    kinds = "late_receipt", "missing_label", "outdated_deposit", "outdated_pool"
    should_not_show(drawn(950512, 3, 5, 6, 7, 8, 9), *kinds)
