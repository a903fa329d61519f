"""The model depends on the trips, and not on their order or batching."""

from collections import Counter, defaultdict
from datetime import datetime, timedelta
from itertools import product
from math import exp, log
from random import Random
from statistics import fmean

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from hivewise.model.cells import EMPTY, after, counted_in, with_none_waiting
from hivewise.model.confidence import NO_PRIOR
from hivewise.model.history import MOST_TRIPS, day_of, extended, trips_of
from hivewise.model.moments import is_a_step
from hivewise.model.publishing import Model
from hivewise.model.sifting import counted
from tests.model.test_confidence import DAY, TODAY


def taught(batches, prior=NO_PRIOR):
    model = Model(TODAY, prior=prior)
    for version, batch in enumerate(batches, 1):
        model.apply(model.learn(batch, version))
    return model


def cut(samples, random):
    ends = sorted(random.randrange(len(samples) + 1) for _ in range(random.randrange(40)))
    return [samples[start:end] for start, end in zip([0, *ends], [*ends, None], strict=True)]


@st.composite
def roads(draw):
    """Steady or wild, with a change, stops and faults, and more trips than a history holds."""
    random = Random(draw(st.integers()))
    samples = []
    for context in range(draw(st.integers(1, 3))):
        days, spread = draw(st.sampled_from([1, 30, 400])), draw(st.sampled_from([0, 0.05, 0.5]))
        change, stops = draw(st.sampled_from([1, 0.5, 8])), draw(st.sampled_from([0, 0.3, 0.7]))
        for _ in range(draw(st.sampled_from([0, 4, 20, 120, 300]))):
            ago = random.uniform(-3, days)
            seconds = 30 * random.lognormvariate(0, spread) * (change if ago < days / 4 else 1)
            seconds += 200 * (random.random() < stops) + 9000 * (random.random() < 0.02)
            samples.append((context, DAY - ago, round(seconds)))
    return samples


def orders(samples, random):
    oldest_first, by_road = sorted(samples, key=lambda sample: sample[1]), sorted(samples)
    return oldest_first, oldest_first[::-1], by_road, random.sample(samples, len(samples))


def held(model):
    return {c: extended(cell.history + cell.waiting_history, []) for c, cell in model.cells.items()}


priors = st.sampled_from([NO_PRIOR, (0.05**2,) * 4, (0.4**2,) * 4])


@settings(derandomize=True, database=None, deadline=None, max_examples=60)
@given(roads(), st.integers(), priors)
def test_the_same_trips_give_the_same_model_in_any_order_and_any_batches(samples, seed, prior):
    """So are the rider's own answers the same, and what is published wherever no trip waits."""
    random, expected = Random(seed), taught([samples], prior)
    for order in orders(samples, random):
        model = taught(cut(order, random), prior)
        assert held(model) == held(expected)
        for context, cell in model.cells.items():
            assert model.own_estimate(context) == expected.estimates.get(context)
            if not cell.waiting:
                assert model.estimates.get(context) == expected.estimates.get(context)


@settings(derandomize=True, database=None, deadline=None, max_examples=30)
@given(roads(), st.integers(), st.integers(0, 3), priors)
def test_at_any_moment_all_trips_are_published_but_the_few_that_wait(samples, seed, order, prior):
    random, model, arrived = Random(seed), Model(TODAY, prior=prior), defaultdict(list)
    for batch in cut(orders(samples, random)[order], random):
        model.apply(model.learn(batch, 1))
        for sample in batch:
            arrived[sample[0]].append(sample)
        taken = [s for c, own in arrived.items() for s in own[: len(own) - model.cells[c].waiting]]
        assert model.estimates == taught([taken], prior).estimates
        for context, cell in model.cells.items():
            if cell.history and cell.waiting > 2:
                before, after = (counted(trips_of(h)) for h in (cell.history, held(model)[context]))
                assert not is_a_step(before, after)


@settings(derandomize=True, database=None, deadline=None, max_examples=40)
@given(st.integers(), st.sampled_from([0, 1]))
@example(seed=37117, days_apart=1)  # the last three to arrive show that the road has changed
def test_one_at_a_time_or_all_at_once_ordinary_trips_give_the_same_figures(seed, days_apart):
    """Where each road has a multiple of three none waits, so they also agree on the next day."""
    random = Random(seed)
    samples = [
        (road, DAY - ago * days_apart, 60 * exp(random.uniform(-spread, spread)))
        for road in range(8)
        for spread in [random.choice([0.03, 0.7])]
        for ago in range(3 * random.randint(1, 3))
    ]
    tomorrow = TODAY + timedelta(1)
    for order in orders(samples, random):
        model = taught([sample] for sample in order)
        assert model.estimates == taught([samples]).estimates
        model.apply(model.review(tomorrow, 99))
        assert model.estimates == Model.from_history(samples, tomorrow).estimates


@pytest.mark.parametrize("newest_first", [False, True])
def test_a_backlog_does_not_bring_back_the_time_before_a_change(newest_first):
    random = Random(2)
    samples = [
        (0, DAY - ago, (100 if ago < 25 else 60) * random.lognormvariate(0, 0.12))
        for ago in range(125)
    ]
    weeks = [samples[n : n + 5] for n in range(0, 125, 5)]
    model = taught(weeks if newest_first else weeks[::-1])
    assert model.estimates[0].seconds == pytest.approx(100, rel=0.06)


def test_a_busy_roads_history_is_bounded_and_fair_to_times_that_recur():
    """Most vehicles take 30 s to the second, and the rest take any of many times."""
    random = Random(3)
    samples = [
        (0, DAY - random.uniform(0, 50), 30 if random.random() < 0.7 else random.randint(31, 45))
        for _ in range(20_000)
    ]
    held = trips_of(Model.from_history(samples, TODAY).cells[0].history)
    assert MOST_TRIPS / 2 < len(held) <= MOST_TRIPS and len({day for day, _ in held}) == 50
    assert fmean(round(exp(value)) == 30 for _, value in held) == pytest.approx(0.7, abs=0.1)


def test_a_run_of_red_lights_is_seldom_taken_for_a_change_of_the_road():
    random = Random(4)
    samples = [
        (road, DAY - ago, exp(random.gauss(log(4), 0.1)) + 40 * (random.random() < 0.25))
        for road in range(200)
        for ago in range(40)
    ]
    assert fmean(e.count < 24 for e in Model.from_history(samples, TODAY).estimates.values()) < 0.05


def test_equal_trips_are_sampled_as_often_as_they_happen():
    """A box logs whole minutes and whole seconds, so most of its trips have several twins."""
    random, copies, samples = Random(5), Counter(), []
    for road, ago, _ in product(range(5), range(96), range(60)):
        time = datetime.fromordinal(DAY - ago).replace(hour=road, minute=random.randrange(3))
        seconds = 4 + (random.random() < 1 / 3) * random.randint(10, 50)
        samples.append((road, day_of(time, copies[time, seconds]), seconds))
        copies[time, seconds] += 1
    said = Model.from_history(samples, TODAY).estimates.values()
    assert all(one.seconds < 5 for one in said)
    assert fmean(one.stops.share for one in said) == pytest.approx(1 / 3, abs=0.05)


@pytest.mark.parametrize(("before", "since"), [(80, 8), (80, 16), (30, 8)])
def test_a_doubling_shows_on_every_road_however_its_first_days_fell(before, since):
    random = Random(6)
    samples = [
        (road, DAY - ago, (120 if ago < since else 60) * random.lognormvariate(0, 0.1))
        for road in range(300)
        for ago in range(before + since)
    ]
    assert min(e.seconds for e in Model.from_history(samples, TODAY).estimates.values()) > 100


@pytest.mark.parametrize("share", [0, 0.3, 0.8])
def test_one_day_alone_counts_as_at_most_24_trips(share):
    random = Random(7)
    drives = [
        40 * random.lognormvariate(0, 0.1) + 55 * (random.random() < share) for _ in range(300)
    ]
    assert Model.from_history([(0, DAY, s) for s in drives], TODAY).estimates[0].count == 24


def test_trips_from_a_clock_that_was_ahead_are_found_once_they_outweigh_real_ones():
    model = Model(TODAY + timedelta(3650))
    model.apply(model.learn([(road, DAY + 3650, 150) for road in (0, 1)] * 3 + [(1, DAY, 50)], 1))
    assert not model.misdated()
    model.apply(model.review(TODAY, 2))
    assert model.misdated() == Model(TODAY, cells=dict(model.cells)).misdated() == {1}
    model.apply(model.learn([(0, DAY, 50)], 3))
    assert model.misdated() == {0, 1}


@pytest.mark.parametrize("earlier", [3, 4, 20])
def test_trips_that_come_in_order_make_a_step_only_if_they_hide_each_other(earlier):
    cell, waited = (
        after(EMPTY, [(DAY - 400 - 9 * n, 4.0, 0, None) for n in range(earlier)], None),
        0,
    )
    for gap, span, last in product((0, 1, 200), (0, 15, 16, 40, 150), (4.0, 9.0)):
        day = DAY - 400 + gap
        new = after(cell, [(day, 4.0, 0, None)] * 2 + [(day + span, last, 0, None)], None)
        hidden = is_a_step(counted_in(cell), counted_in(with_none_waiting(new)))
        assert hidden == (not new.waiting)
        waited += not hidden
    assert 0 < waited < 30
