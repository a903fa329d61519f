"""Confidence means what it says, ranks devices apart, and is not fooled by luck."""

from datetime import date, timedelta
from math import log
from random import Random
from statistics import NormalDist, fmean, median

import pytest

from hivewise.model.confidence import confidence_of
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Model
from hivewise.model.rounding import REVISION

TODAY = date(2027, 1, 4)
DAY = TODAY.toordinal()


def trips(count, typical_s=60.0, spread=0.2):
    """Evenly spaced quantiles: a sample with no luck in it."""
    normal = NormalDist(0, spread)
    return [typical_s * 2.718282 ** normal.inv_cdf((i + 0.5) / count) for i in range(count)]


def daily(seconds, last=DAY):
    """One a day, in an order with no trend."""
    seconds = list(seconds)
    Random(0).shuffle(seconds)
    return [(0, max(last - ago, 1), s) for ago, s in enumerate(seconds)]


def estimate_of(seconds, day=DAY):
    return Model.from_history([(0, day, s) for s in seconds], TODAY).estimates[0]


def commuted(seconds, last=DAY):
    return Model.from_history(daily(seconds, last), TODAY).estimates[0]


def test_the_formula_changes_only_with_its_revision():
    """Nodes compare each other's scores, and a store rebuilds its model when the revision rises."""
    assert (REVISION, estimate_of([52, 57, 60, 66, 81])) == (
        13,
        Estimate(54.3, 38.3, 77.1, 0.24, 3, 0.0518, -0.416),
    )


def test_5_20_and_60_observations_are_more_than_a_tenth_apart():
    few, some, many = (commuted(trips(count)).confidence for count in (5, 20, 60))
    assert few < 0.9 * some and some < 0.9 * many


def test_trips_of_one_day_are_worth_less_than_as_many_days():
    assert estimate_of(trips(60)).confidence < commuted(trips(60)).confidence
    model = Model(TODAY)
    for step in range(20):
        model.apply(model.learn([(0, DAY, s) for s in trips(60)[step::20]], step))
    assert model.estimates[0].count == estimate_of(trips(60)).count


def test_steadier_trips_give_more_confidence():
    steady, erratic = (estimate_of(trips(20, spread=spread)) for spread in (0.1, 0.4))
    assert erratic.confidence < 0.9 * steady.confidence


@pytest.mark.parametrize(("quick_s", "slow_s"), [(12, 75), (20, 45), (4, 44)])
@pytest.mark.parametrize("slow", [13, 15, 17])
def test_trips_that_are_half_quick_and_half_slow_give_little_confidence(quick_s, slow_s, slow):
    erratic = commuted([quick_s] * (30 - slow) + [slow_s] * slow)
    assert erratic.confidence < 0.9 * commuted(trips(12)).confidence


def test_three_trips_that_happen_to_agree_do_not_beat_twenty_ordinary_ones():
    assert estimate_of([60, 60, 60]).confidence < 0.9 * estimate_of(trips(20)).confidence


def test_no_number_of_trips_averages_away_a_devices_own_bias():
    samples = [(0, DAY - n % 101, s) for n, s in enumerate(trips(20_000))]
    assert 0.5 < Model.from_history(samples, TODAY).estimates[0].confidence < 0.6


def test_confidence_follows_from_the_entropy_that_is_published_beside_it():
    estimate = estimate_of(trips(12))
    assert estimate.confidence == round(confidence_of(estimate.entropy), 3)


@pytest.mark.parametrize("absurd_s", [0.01, 2, 3600, 86_400])
@pytest.mark.parametrize("count", [3, 30])
def test_an_absurd_observation_changes_nothing(count, absurd_s):
    assert estimate_of([*trips(count), absurd_s]) == estimate_of(trips(count))


def test_two_long_waits_are_a_ferry_among_few_trips_and_faults_among_many():
    assert estimate_of([*trips(6), 1200, 1500]).stops.wait_s == pytest.approx(1300, rel=0.3)
    assert estimate_of([*trips(20), 1200, 1500]) == estimate_of(trips(20))
    assert not Model.from_history(daily([60, 62, 6000, 7000]), TODAY).estimates


def test_an_incident_moves_the_typical_time_less_than_it_would_a_mean():
    assert estimate_of([*trips(9), 270]).seconds < 0.96 * 60 * (270 / 60) ** 0.1


def test_a_road_that_really_changes_is_followed():
    model = Model.from_history([(0, DAY, s) for s in trips(12)], TODAY)
    for step in range(1, 60):
        model.apply(model.review(TODAY + timedelta(4 * step), 2 * step))
        model.apply(model.learn([(0, DAY + 4 * step, s) for s in trips(3, 400)], 2 * step + 1))
    assert model.estimates[0].seconds == pytest.approx(400, rel=0.05)


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("now_s", [40, 100])
def test_a_lasting_change_shows_within_ten_trips(now_s, at_once):
    before, since = daily(trips(120, spread=0.15), DAY - 10), daily(trips(10, now_s, 0.15))
    model = Model.from_history(before + since if at_once else before, TODAY)
    for sample in [] if at_once else sorted(since):
        model.apply(model.learn([sample], 2))
    assert model.estimates[0].seconds == pytest.approx(now_s, rel=0.12)


def test_three_bad_days_are_no_lasting_change():
    model = Model.from_history(daily(trips(60), DAY - 3), TODAY)
    for day in (DAY - 2, DAY - 1, DAY):
        model.apply(model.learn([(0, day, s) for s in trips(3, 150)], day))
    assert model.estimates[0].count == 48 and model.estimates[0].seconds < 70


def test_a_newcomer_overtakes_a_commuter_who_left_eight_weeks_ago():
    left, new = commuted(trips(120, spread=0.15), DAY - 56), commuted(trips(40, 100, 0.15))
    assert left.confidence < 0.9 * new.confidence


def test_the_typical_time_of_skewed_trips_is_their_median():
    random = Random(3)
    roads = [[30 + 30 * random.gammavariate(1.5, 0.7) for _ in range(40)] for _ in range(100)]
    said = fmean(log(commuted(seconds).seconds) for seconds in roads)
    every = [seconds for road in roads for seconds in road]
    assert fmean(map(log, every)) - log(median(every)) > 0.04
    assert said == pytest.approx(log(median(every)), abs=0.02)


@pytest.mark.parametrize("scale", [0.1, 0.5, 1, 1.4, 2, 7])
def test_three_wild_trips_answer_near_the_middle_one(scale):
    said = estimate_of([30 * scale, 60 * scale, 120 * scale])
    assert abs(log(said.seconds / (60 * scale))) < 0.2


def test_a_phone_that_stopped_driving_a_road_stops_being_its_expert():
    assert estimate_of(trips(40), DAY - 240).confidence < 0.9 * estimate_of(trips(10)).confidence


@pytest.mark.parametrize("year", [1, 2014])
def test_old_data_does_not_fade_to_nothing(year):
    little, much = (estimate_of(trips(n), date(year, 9, 1).toordinal()) for n in (3, 60))
    assert 0.1 < little.confidence < 0.9 * much.confidence
    assert much.seconds == pytest.approx(60, rel=0.011)  # one cell of the time's grid


def test_a_date_far_ahead_does_not_age_the_other_trips():
    samples = [(0, DAY, s) for s in trips(20)]
    wrong, right = ([*samples, (0, day, 60.0)] for day in (DAY + 30_000, DAY))
    assert Model.from_history(wrong, TODAY).estimates == Model.from_history(right, TODAY).estimates


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("spread", [0.1, 0.2, 0.5])
@pytest.mark.parametrize("alike", [False, True])
def test_routed_answers_are_calibrated_and_beat_a_random_devices(spread, alike):
    """The formula expects riders to differ more where trips do. If not, it is too modest."""
    random = Random(7)
    contexts, models, riders = range(300), [], 0.03 if alike else 0.015 + spread / 5
    for n in range(12):
        bias = NormalDist(0, riders).inv_cdf((n + 0.5) / 12)
        samples = [
            (context, DAY - random.randrange(28), 60 * random.lognormvariate(bias, spread))
            for context in contexts
            for _ in range(min(int(3 * random.paretovariate(1.5)), 60))
        ]
        models.append(Model.from_history(samples, TODAY))
    routed = [
        max((m.estimates[c] for m in models if c in m.estimates), key=_score) for c in contexts
    ]
    truth = NormalDist(log(60), (spread**2 + riders**2) ** 0.5)
    errors = [abs(log(e.seconds / 60)) for e in routed]
    anyones = [abs(log(e.seconds / 60)) for m in models for e in m.estimates.values()]

    assert 0.75 < fmean(truth.cdf(log(e.high_s)) - truth.cdf(log(e.low_s)) for e in routed) < 0.85
    within = fmean(error <= log(1.05) for error in errors)
    assert -0.07 < within - fmean(map(_score, routed)) < (0.22 if alike else 0.07)
    assert fmean(errors) < 0.8 * fmean(anyones)


@pytest.mark.parametrize("spread", [0.03, 0.1, 0.2, 0.5])
@pytest.mark.parametrize("count", [3, 7, 15])
def test_intervals_fit_any_road_before_a_device_has_a_prior(spread, count):
    random, trip, model = Random(2), NormalDist(log(60), spread), Model(TODAY)
    days = [(road, DAY - ago) for road in range(300) for ago in range(count)]
    said = model.learn([(*day, 60 * random.lognormvariate(0, spread)) for day in days], 1)
    covered = [trip.cdf(log(e.high_s)) - trip.cdf(log(e.low_s)) for e in said.estimates.values()]
    assert fmean(covered) == pytest.approx(0.8, abs=0.15 if count == 3 else 0.1)


@pytest.mark.parametrize("spread", [0.02, 0.05])
def test_the_interval_is_narrow_on_a_steady_road(spread):
    random, trip = Random(2), NormalDist(log(60), spread)
    samples = [
        (road, DAY - ago, 60 * random.lognormvariate(0, spread))
        for road in range(100)
        for ago in range(15)
    ]
    said = Model.from_history(samples, TODAY).estimates.values()
    assert 0.75 < fmean(trip.cdf(log(e.high_s)) - trip.cdf(log(e.low_s)) for e in said) < 0.85


def _score(estimate):
    return estimate.confidence
