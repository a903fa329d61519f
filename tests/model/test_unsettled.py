"""A road whose latest dates contradict its figures is labelled, as soon as promise 3 allows."""

from datetime import date
from math import log
from random import Random
from statistics import fmean

import pytest

from bench.model.dates import MONDAY, WORKING_DAYS, asked, lived
from hivewise.model.estimate import EVERY_DAY
from hivewise.model.publishing import Model
from hivewise.model.unsettled import unsettled_days
from tests.known.issues import should, unless_spared


def marked_days(trips):
    return unsettled_days([(trips, [(EVERY_DAY, trips)])])


def share_wrong(truth_s, days, riders):
    return [
        fmean(abs(log(one.consensus.seconds / s)) > log(1.2) and not one.disputed for one, s in day)
        for day in lived(truth_s, days, riders, 0.05, seed=3, roads=6)
    ]


@pytest.mark.parametrize("riders", [1, 3])
@pytest.mark.parametrize("since_s", [70, 180])
def test_a_change_is_labelled_from_the_first_step_with_two_of_its_dates(since_s, riders):
    """A third of the roads make a step on each day."""
    wrong = share_wrong(lambda n: 120 if n < 30 else since_s, range(30, 40), riders)
    assert wrong == pytest.approx([1, 1, 2 / 3, 1 / 3, *[0] * 6])


@pytest.mark.parametrize(("stepped", "is_labelled"), [(0, False), (1, False), (2, True), (5, True)])
def test_two_of_a_crowd_who_have_seen_a_change_are_enough(stepped, is_labelled):
    """The others have seen it too, but its two trips wait for a third."""
    today, models = WORKING_DAYS[32], []
    for rider in range(16):
        model, random = Model(date.fromordinal(today)), Random(rider)
        for n in range(2 * (rider < stepped), 32):
            seconds = (120 if n < 30 else 70) * random.lognormvariate(0, 0.05)
            model.apply(model.learn([(0, WORKING_DAYS[n], seconds)], n + 1))
        models.append(model)
    assert sum(bool(model.estimates[0].unsettled) for model in models) == stepped
    assert asked(models, 0, today).disputed == is_labelled


@unless_spared("a device tells of a change only with a step of three trips (2160)")
def test_a_change_is_labelled_on_its_third_date(struck):
    day = 32 if struck else 34
    wrong = share_wrong(lambda n: 120 if n < 30 else 70, range(day, day + 1), 1)
    should(not any(wrong), wrong)


@pytest.mark.parametrize("riders", [1, 3])
def test_the_third_market_day_is_labelled_and_the_other_days_are_not(riders):
    days = list(lived(lambda n: 150 if n % 5 == 2 else 60, range(10, 15), riders, 0.05, 3, 2))
    labels = [{verdict.disputed for verdict, _ in day} for day in days[:3]]
    assert labels == [{False}, {False}, {True}]


def test_so_is_a_market_day_once_the_market_has_missed_three_dates():
    wrong = share_wrong(lambda n: 150 if n % 5 == 2 and n < 60 else 60, range(77, 100, 5), 1)
    assert not any(wrong)


@pytest.mark.parametrize("odd_s", [30, 300])
def test_one_odd_trip_shows_nowhere(odd_s):
    for odd in WORKING_DAYS[:25]:
        assert not marked_days([(d, log(odd_s if d == odd else 90)) for d in WORKING_DAYS[:25]])


@pytest.mark.parametrize("red_share", [0, 0.1, 0.3, 0.5])
def test_a_road_with_lights_is_seldom_taken_for_one_that_has_changed(red_share):
    random, marked = Random(1), 0
    for _ in range(500):
        times_s = [30 + 60 * (random.random() < red_share) for _ in range(30)]
        trips = [(WORKING_DAYS[n], log(s) + random.gauss(0, 0.1)) for n, s in enumerate(times_s)]
        marked += marked_days(trips) >> (MONDAY - 1) % 7 & 1
    assert marked <= 0.06 * 500 if red_share else marked <= 1
