"""Confidence means what it says, ranks devices apart, and is not fooled by luck."""

from datetime import date, timedelta
from math import log
from random import Random
from statistics import NormalDist, fmean

import pytest

from hivewise.model.confidence import confidence_of
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Model

TODAY = date(2027, 1, 4)
DAY = TODAY.toordinal()


def trips(count, typical_s=60.0, spread=0.2):
    """Evenly spaced quantiles: a sample with no luck in it."""
    normal = NormalDist(0, spread)
    return [typical_s * 2.718282 ** normal.inv_cdf((i + 0.5) / count) for i in range(count)]


def estimate_of(seconds, day=DAY):
    return Model.from_history([(0, day, s) for s in seconds], TODAY).estimates[0]


def test_the_formula_is_frozen():
    """Nodes compare each other's scores, and derive their own anew from disk at each start."""
    assert estimate_of([52, 57, 60, 66, 81]) == Estimate(58.9, 41.5, 83.5, 0.349, 5, 0.0478, -0.809)


def test_5_20_and_60_observations_are_more_than_a_tenth_apart():
    few, some, many = (estimate_of(trips(count)).confidence for count in (5, 20, 60))
    assert few < 0.9 * some and some < 0.9 * many


def test_steadier_trips_give_more_confidence():
    steady, erratic = (estimate_of(trips(20, spread=spread)) for spread in (0.1, 0.4))
    assert erratic.confidence < 0.9 * steady.confidence


def test_three_trips_that_happen_to_agree_do_not_beat_twenty_ordinary_ones():
    assert estimate_of([60, 60, 60]).confidence < 0.9 * estimate_of(trips(20)).confidence


def test_no_number_of_trips_averages_away_a_devices_own_bias():
    assert estimate_of(trips(20_000)).confidence < 0.9


def test_confidence_follows_from_the_entropy_that_is_published_beside_it():
    estimate = estimate_of(trips(12))
    assert estimate.confidence == round(confidence_of(estimate.entropy), 3)


@pytest.mark.parametrize("absurd_s", [0.01, 2, 3600, 86_400])
@pytest.mark.parametrize("count", [3, 30])
def test_an_absurd_observation_changes_nothing(count, absurd_s):
    assert estimate_of([*trips(count), absurd_s]) == estimate_of(trips(count))


def test_an_incident_moves_the_typical_time_less_than_it_would_a_mean():
    assert estimate_of([*trips(9), 270]).seconds < 0.96 * 60 * (270 / 60) ** 0.1


def test_a_road_that_really_changes_is_followed():
    model = Model.from_history([(0, DAY, s) for s in trips(12)], TODAY)
    for step in range(1, 60):
        model.apply(model.review(TODAY + timedelta(4 * step), 2 * step))
        model.apply(model.learn([(0, DAY + 4 * step, s) for s in trips(3, 400)], 2 * step + 1))
    assert model.estimates[0].seconds == pytest.approx(400, rel=0.05)


def test_a_phone_that_stopped_driving_a_road_stops_being_its_expert():
    assert estimate_of(trips(40), DAY - 240).confidence < 0.9 * estimate_of(trips(10)).confidence


@pytest.mark.parametrize("year", [1, 2014])
def test_old_data_does_not_fade_to_nothing(year):
    little, much = (estimate_of(trips(n), date(year, 9, 1).toordinal()) for n in (3, 60))
    assert 0.1 < little.confidence < 0.9 * much.confidence
    assert much.seconds == pytest.approx(60, rel=0.01)


def test_a_date_far_ahead_does_not_age_the_other_trips():
    samples = [(0, DAY, s) for s in trips(20)]
    wrong, right = ([*samples, (0, day, 60.0)] for day in (DAY + 30_000, DAY))
    assert Model.from_history(wrong, TODAY).estimates == Model.from_history(right, TODAY).estimates


@pytest.mark.parametrize("spread", [0.1, 0.2, 0.5])
def test_routed_answers_are_calibrated_and_beat_a_random_devices(spread):
    random = Random(7)
    contexts, models = range(400), []
    for _ in range(12):
        bias = random.gauss(0, 0.03)
        samples = [
            (context, DAY - random.randrange(28), 60 * random.lognormvariate(bias, spread))
            for context in contexts
            for _ in range(min(int(3 * random.paretovariate(1.5)), 60))
        ]
        models.append(Model.from_history(samples, TODAY))
    routed = [
        max((m.estimates[c] for m in models if c in m.estimates), key=_score) for c in contexts
    ]
    truth = NormalDist(log(60), (spread**2 + 0.03**2) ** 0.5)
    errors = [abs(log(e.seconds / 60)) for e in routed]
    anyones = [abs(log(e.seconds / 60)) for m in models for e in m.estimates.values()]

    assert 0.75 < fmean(truth.cdf(log(e.high_s)) - truth.cdf(log(e.low_s)) for e in routed) < 0.85
    within = fmean(error <= log(1.05) for error in errors)
    assert within == pytest.approx(fmean(map(_score, routed)), abs=0.1)
    assert fmean(errors) < 0.8 * fmean(anyones)


def _score(estimate):
    return estimate.confidence
