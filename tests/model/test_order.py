"""The model depends on the trips, and not on their order or batching."""

from datetime import timedelta
from math import exp, log
from random import Random
from statistics import fmean

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hivewise.model.history import MOST_TRIPS, as_held, extended, trips_of
from hivewise.model.posterior import evidence_of
from hivewise.model.publishing import Cell, Model
from hivewise.model.rounding import PERIOD_DAYS
from tests.model.test_confidence import DAY, TODAY


def taught(batches):
    model = Model(TODAY)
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


@settings(derandomize=True, database=None, deadline=None, max_examples=60)
@given(roads(), st.integers())
def test_the_same_trips_give_the_same_model_in_any_order_and_any_batches(samples, seed):
    """Up to two trips of a context wait for a step, so each way ends with the same full step."""
    random, whole = Random(seed), Model.from_history(samples, TODAY)
    last = [(c, DAY - 1, e.seconds) for c, e in whole.estimates.items()] * 3
    samples = [sample for sample in samples if sample[0] in whole.estimates]
    expected = Model.from_history(samples + last, TODAY)
    oldest_first = sorted(samples, key=lambda sample: sample[1])
    for order in (oldest_first, oldest_first[::-1], random.sample(samples, len(samples))):
        model = taught([*cut(order, random), last])
        assert (model.cells, model.estimates) == (expected.cells, expected.estimates)


@settings(derandomize=True, database=None, deadline=None, max_examples=40)
@given(roads(), st.integers())
def test_at_any_moment_the_evidence_is_that_of_all_trips_but_the_few_that_wait(samples, seed):
    random, model, arrived = Random(seed), Model(TODAY), []
    for batch in cut(random.sample(samples, len(samples)), random):
        model.apply(model.learn(batch, 1))
        arrived += batch
        for context, cell in model.cells.items():
            own = [sample for sample in arrived if sample[0] == context]
            learned = Model.from_history(own[: len(own) - len(cell.waiting)], TODAY)
            whole = learned.cells.get(context, Cell())
            assert (cell.evidence, cell.history) == (whole.evidence, whole.history)
            if len(cell.waiting) > 2:
                evidence, absurd = evidence_of(trips_of(extended(cell.history, cell.waiting)))
                assert min(evidence.count, sum(as_held(t) not in absurd for t in cell.waiting)) < 3


def test_the_order_of_roads_leaves_no_trace_once_a_period_begins():
    random = Random(1)
    steady, wild = (
        [(road, DAY - n, 60 * random.lognormvariate(0, spread)) for road in own for n in range(9)]
        for own, spread in ((range(9), 0.03), (range(9, 30), 0.5))
    )
    one, other = taught([steady, wild]), taught([wild, steady])
    assert all(c.evidence == other.cells[road].evidence for road, c in one.cells.items())
    for road, said in one.estimates.items():
        also = other.estimates[road]
        # The prior shapes the spread, and through it only the median of a mixture.
        assert said.count == also.count
        assert len({e.stops.moving_s if e.stops else e.seconds for e in (said, also)}) == 1
    assert one.estimates != other.estimates
    for model in (one, other):
        model.apply(model.review(TODAY + timedelta(PERIOD_DAYS), 9))
    assert one.estimates == other.estimates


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
