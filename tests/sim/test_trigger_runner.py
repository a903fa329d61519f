"""The runner of triggers strikes whom it says, and tells a network that stays down."""

from collections import Counter

import pytest

from bench.triggers import AT_S, SMALL, Result, calm_world, struck
from hivewise.lab.sim.plots import SURGE, TRIGGERS


def outage(good, broken=None):
    """It passes at second 30. Each second has 100 questions."""
    return Result("outage", 0.2, good, [100] * len(good), broken or {})


def test_recovery_counts_from_the_end_of_the_trigger_to_the_last_bad_window():
    back = outage([100] * 15 + [0] * 22 + [100] * 38)
    assert (back.recovery_s, back.wrong) == (7, [])
    relapsed = outage([100] * 15 + [0] * 15 + [100] * 35 + [50] + [100] * 9)
    assert (relapsed.recovery_s, relapsed.wrong) == (None, ["stays down"])


def test_a_broken_promise_or_a_city_that_was_never_up_fails():
    assert outage([100] * 75, {"missing_label": 1}).wrong == ["missing_label: 1"]
    assert outage([90] * 15 + [100] * 60).wrong == ["down before the trigger"]


@pytest.fixture(scope="module")
def calm():
    return calm_world(SMALL, 30, seed=1)


def test_a_surge_is_ten_times_what_the_slowed_boxes_can_serve(calm):
    world = struck(calm, TRIGGERS["surge"], speed=0.02, seed=1)
    capacity = sum(device.capacity for device in world.devices if device.kind == "fog")
    assert capacity == SMALL.boxes * 100
    asked = Counter(world.questions.at_s.astype(int).tolist())
    assert asked[AT_S + 3] == pytest.approx(SURGE * capacity, rel=0.1) and asked[AT_S - 1] < 200


def test_phones_that_join_late_are_absent_until_then(calm):
    absent, start = struck(calm, TRIGGERS["half-join"], speed=0.02, seed=1).events
    assert (absent[:2], start[:2]) == ((0, "absent"), (AT_S, "start"))
    assert absent.devices == start.devices and len(start.devices) == SMALL.phones // 2
