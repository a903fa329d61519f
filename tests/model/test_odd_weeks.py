"""A road that is unlike itself for a week, and then back to normal."""

from math import log
from random import Random
from statistics import fmean

import pytest

from hivewise.model.publishing import Model
from hivewise.model.sifting import counted
from tests.model.test_confidence import DAY, TODAY


def share_off(spell_s):
    """Of roads that took 90 s for 60 days, this time for five, and 90 s for eight since."""
    random = Random(1)
    samples = [
        (road, DAY - ago, (spell_s if 8 <= ago < 13 else 90) * random.lognormvariate(0, 0.08))
        for road in range(100)
        for ago in range(73)
    ]
    said = Model.from_history(samples, TODAY).estimates.values()
    return fmean(bool(one.stops) or abs(one.seconds / 90 - 1) > 0.1 for one in said)


@pytest.mark.parametrize("spell_s", [60, 135, 270])
def test_nearly_every_road_is_back_to_normal_eight_trips_after_an_odd_week(spell_s):
    assert share_off(spell_s) < 0.05


def test_a_new_light_keeps_its_first_red_days_if_it_is_red_again():
    seconds = [40] * 60 + [100] * 5 + [40] * 4 + [110] + [40] * 7
    trips = [(day, log(one)) for day, one in enumerate(seconds)]
    assert counted(trips) == trips[60:]


def test_a_pause_of_four_days_does_not_end_roadworks():
    random = Random(2)
    for _ in range(50):
        seconds = [90] * 40 + [270] * 10 + [90] * 4 + [270]
        trips = [(day, log(one) + random.gauss(0, 0.08)) for day, one in enumerate(seconds)]
        assert set(trips[42:50]) <= set(counted(trips))
