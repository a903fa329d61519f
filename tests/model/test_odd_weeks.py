"""A road that is unlike itself for a week, and then back to normal."""

from math import log
from random import Random
from statistics import fmean

import pytest

from bench.model.dates import is_wrong, lived
from hivewise.api.outcomes import reply_to
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.context import split
from hivewise.model.dates import judge_on
from hivewise.model.publishing import Model
from hivewise.model.sifting import counted
from hivewise.routing.interface import Answer, Outcome
from tests.model.test_confidence import DAY, TODAY
from tests.model.test_routes import at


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


def commute(truth_s, days, riders=3):
    return list(lived(truth_s, days, riders, 0.08, seed=3, roads=6))


@pytest.mark.parametrize("riders", [1, 3])
@pytest.mark.parametrize("quiet_days", [3, 5, 10, 15, 40])
def test_no_day_after_a_quiet_period_gets_a_wrong_time_with_no_warning(quiet_days, riders):
    back = 30 + quiet_days
    days = commute(lambda n: 70 if 30 <= n < back else 120, range(back, back + 8), riders)
    assert not any(is_wrong(*case) for day in days for case in day)
    for verdict, _ in days[0]:
        assert verdict.disputed or verdict.consensus.seconds > 100 or quiet_days == 40
    for verdict, _ in days[5]:
        assert verdict.consensus.seconds == pytest.approx(120, rel=0.1) and not verdict.disputed


@pytest.mark.parametrize("weeks", [13, 14])
def test_nor_any_after_the_longest_summers(weeks):
    back = 30 + 5 * weeks
    days = commute(lambda n: 70 if 30 <= n < back else 120, range(back, back + 8), riders=1)
    assert not any(is_wrong(*case) for day in days for case in day)


def test_a_summer_that_empties_the_road_in_two_stages_keeps_its_usual_time_in_the_interval():
    (day,) = commute(lambda n: 120 if n < 30 or n >= 70 else 85 if n < 50 else 55, range(70, 71))
    assert all(verdict.consensus.high_s >= 120 for verdict, _ in day)


def test_a_drop_that_lasts_is_followed_and_comes_to_be_trusted():
    days = commute(lambda n: 120 if n < 30 else 70, range(37, 111))
    for verdict, _ in [case for day in days for case in day]:
        assert verdict.consensus.seconds == pytest.approx(70, rel=0.1)
    assert not any(verdict.disputed for day in days[13:] for verdict, _ in day)
    assert all(verdict.consensus.high_s < 85 for verdict, _ in days[-1])


def test_one_bad_day_does_not_undo_a_drop():
    days = commute(lambda n: 120 if n < 30 or n == 45 else 70, range(46, 52))
    assert all(verdict.consensus.seconds < 80 for day in days for verdict, _ in day)


def test_the_end_of_roadworks_is_no_lull():
    (day,) = commute(lambda n: 270 if 30 <= n < 40 else 90, range(50, 51))
    assert not any(verdict.disputed or verdict.consensus.high_s > 110 for verdict, _ in day)


def test_the_end_of_long_roadworks_gets_no_label():
    days = commute(lambda n: 240 if 40 <= n < 60 else 120, range(66, 76))
    for verdict, _ in [case for day in days for case in day]:
        assert verdict.consensus.seconds == pytest.approx(120, rel=0.1) and not verdict.disputed


@pytest.mark.parametrize(("riders", "red_share"), [(1, 0), (3, 0.3)])
async def test_a_routes_high_end_takes_in_the_time_before_a_lull(riders, red_share):
    random, route = Random(1), [Segment(n, n, n + 1, 0, 0, 1000, 60) for n in range(10)]

    def seconds(ago):
        wait_s = (random.random() < red_share) * random.uniform(50, 90)
        return ((75 if ago < 40 else 130) + wait_s) * random.lognormvariate(0, 0.04)

    driven = [(road, ago) for road in range(10) for ago in range(100) if ago % 7 < 5]
    models = [
        Model.from_history([(road, DAY - ago, seconds(ago)) for road, ago in driven], TODAY)
        for _ in range(riders)
    ]

    def reply(road):
        said = [model.estimates[road] for model in models]
        pooled = judge_on(0, said, [0] * riders, None, None).consensus
        return reply_to(0, Outcome([], Answer("best", 1, said[0]), consensus=pooled))

    async def ask_all(contexts):
        return {context: reply(split(context)[0]) for context in contexts}

    trip = await ask_trip(route, at(8, 20), "clear", ask_all, marks_stops=True)
    now_s, earlier_s = [10 * (moving_s + 70 * red_share) for moving_s in (75, 130)]
    assert trip.seconds == pytest.approx(now_s, rel=0.12)
    assert 0.97 * earlier_s < trip.high_s < 1.3 * earlier_s
