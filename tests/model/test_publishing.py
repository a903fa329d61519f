"""Nothing that is published gives away one observation."""

from collections import Counter
from datetime import date, timedelta
from math import exp, log
from random import Random
from statistics import NormalDist
from unittest.mock import patch

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from hivewise.model import moments
from hivewise.model.context import context_of
from hivewise.model.history import MOST_TRIPS, trips_of
from hivewise.model.moments import evidence_of
from hivewise.model.publishing import Cell, Model
from hivewise.model.rounding import COUNTS, PERIOD_DAYS, rounded
from hivewise.model.sifting import counted

TODAY = date(2027, 1, 4)
DAY = TODAY.toordinal()
ROAD, OTHER = context_of(1, 32), context_of(2, 32)

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=150)
samples = st.tuples(
    st.sampled_from([ROAD, OTHER]),
    st.integers(DAY - 400, DAY + 5) | st.integers(1, date.max.toordinal()),
    st.floats(30, 120) | st.floats(0.001, 86_400),
)


def model_of(*seconds):
    return Model.from_history([(ROAD, DAY, s) for s in seconds], TODAY)


def learn(model, *seconds, context=ROAD, day=DAY):
    publication = model.learn([(context, day, s) for s in seconds], model.version + 1)
    model.apply(publication)
    return publication.estimates


def test_one_trip_is_revealed_neither_alone_nor_by_the_difference_that_it_makes():
    model = model_of(137.31)
    assert (model.version, model.estimates) == (0, {})
    assert not learn(model, 120)
    assert learn(model, 110)[ROAD].count == 3

    before = model.snapshot()
    assert not learn(model, 173.77)
    assert not learn(model, 115)
    assert (model.version, model.estimates) == (before.version, before.estimates)
    assert learn(model, 125)[ROAD].count == 6


def test_an_absurd_observation_does_not_make_up_the_numbers():
    model = model_of(60, 62, 6000)
    assert not model.estimates
    assert learn(model, 58)[ROAD].count == 3
    before = model.cells[ROAD].evidence
    assert learn(model, 61, 1, 80_000) == model.estimates and not learn(model, 59)
    assert model.cells[ROAD].evidence == before


def commute(seconds, days, each=1):
    random = Random(days.start)
    return [
        (ROAD, DAY - ago + n / each, seconds * exp(random.uniform(-0.1, 0.1)))
        for ago in days
        for n in range(each)
    ]


@pytest.mark.parametrize(
    ("history", "padding"),
    [
        (commute(60, range(1, 97)), commute(60, range(500, 540))),
        (commute(60, range(1, 13)) + commute(30, range(13, 50)), commute(30, range(50, 52))),
        (commute(60, range(1, 7)) + commute(60, range(900, 903)), commute(60, range(903, 905))),
    ],
    ids=["too old to be held", "from before the road changed", "too old to weigh"],
)
def test_trips_that_do_not_count_do_not_make_up_a_step(history, padding):
    model = Model.from_history(history, TODAY)
    before = model.cells[ROAD].evidence
    model.apply(model.learn([*padding, (ROAD, DAY, 64.0)], 2))
    assert model.cells[ROAD].evidence == before
    model.apply(model.review(TODAY + timedelta(1), 3))
    assert learn(model, 58, 61, day=DAY + 1) and not model.cells[ROAD].waiting


def test_a_busy_road_steps_only_by_the_trips_that_it_keeps_and_those_that_wait_are_bounded():
    model, steps = Model.from_history(commute(60, range(1, 41), 9), TODAY), 0
    for trip in commute(60, range(1), 600):
        before = model.cells[ROAD]
        model.apply(model.learn([trip], 2))
        if (after := model.cells[ROAD]).evidence != before.evidence:
            steps += 1
            assert len({*trips_of(before.history)} ^ {*trips_of(after.history)}) >= 3
        assert len(after.waiting_history) <= 8 * MOST_TRIPS
    assert steps > 3


def test_a_fresh_trip_does_not_stand_out_among_old_ones():
    def step(fresh_s, old_s):
        trips = [(ROAD, DAY, fresh_s), (ROAD, DAY - 900, old_s), (ROAD, DAY - 901, 60.0)]
        return Model.from_history(trips, TODAY).estimates

    assert step(fresh_s=75.0, old_s=50.0) == step(fresh_s=50.0, old_s=75.0)


def test_published_values_are_rounded():
    assert model_of(52.01, 60, 71).estimates == model_of(52.02, 60, 71).estimates


def test_fading_tells_nothing_more_about_the_trips():
    one, other = model_of(52.01, 60, 71, 64, 58, 66), model_of(52.02, 60, 71, 64, 58, 66)
    first = one.estimates[ROAD]
    for age in range(1, 200):
        before = one.estimates[ROAD]
        for model in (one, other):
            model.apply(model.review(TODAY + timedelta(age), age + 1))
        now = one.estimates[ROAD]
        assert one.estimates == other.estimates
        assert (now.seconds, now.low_s, now.variance) == (
            first.seconds,
            first.low_s,
            first.variance,
        )
        assert now.confidence <= before.confidence
    assert one.estimates[ROAD].confidence < 0.7 * first.confidence


def test_nothing_unpublished_flows_into_another_context():
    plain, secretive = Model(TODAY), Model(TODAY, private=lambda segment: segment == 2)
    assert not learn(secretive, *[30, 60, 120] * 10, context=OTHER)
    assert not learn(secretive, 20, 90, context=context_of(3, 32))
    assert learn(secretive, 55, 60, 65) == learn(plain, 55, 60, 65)
    one, other = (model.review(TODAY + timedelta(1), 9) for model in (plain, secretive))
    assert (one.prior, one.estimates) == (other.prior, other.estimates)


def test_riders_with_different_histories_publish_the_same_figures():
    """Not the number of trips, the last one's day or their other roads tells them apart."""
    period = DAY - DAY % PERIOD_DAYS

    def figures(count, last, other_spread):
        samples = [(ROAD, last - n // 2, 60 * exp((-1) ** n * 0.19)) for n in range(count)]
        samples += [(OTHER, last - n, 60 * exp((-1) ** n * other_spread)) for n in range(count)]
        model, seen = Model.from_history(samples, TODAY), []
        for age in range(0, 300, 5):
            model.apply(model.review(TODAY + timedelta(age), 2))
            seen.append(model.estimates[ROAD])
        return seen

    assert figures(14, period - 1, 0.19) == figures(22, period - 13, 0.23)


def test_a_version_tells_only_of_its_own_context_and_only_with_the_secret():
    def model(secret, version=1):
        samples = [(c, DAY, s) for c in (ROAD, OTHER) for s in (55, 60, 65)]
        return Model.from_history(samples, TODAY, version, secret)

    own = model(b"own")
    first = own.version_of(ROAD)
    assert 0 < first < 2**53 and first == model(b"own", 99).snapshot().version_of(ROAD)
    assert len({first, own.version_of(OTHER), model(b"another").version_of(ROAD)}) == 3
    learn(own, 70, 80, 90, context=OTHER)
    assert own.version_of(ROAD) == first


@pytest.mark.parametrize("day", [DAY, DAY - 7])
def test_a_step_moves_no_other_context(day):
    model = model_of(55, 60, 65)
    assert list(learn(model, *[30, 60, 120] * 10, context=OTHER, day=day)) == [OTHER]
    assert not model.review(TODAY, 99).estimates


def test_a_model_changes_only_when_a_publication_is_applied():
    model = model_of(55, 60)
    publication = model.learn([(ROAD, DAY, 65.0)], 7)
    assert (model.version, model.estimates) == (0, {})
    assert model.learn([(ROAD, DAY, 65.0)], 7) == publication


def test_a_slimmed_model_learns_the_same():
    history = [(c, DAY, s) for c in (ROAD, OTHER) for s in (50.0, 60.0, 75.0)]
    whole, slim = Model.from_history(history, TODAY), Model.from_history(history, TODAY)
    slim.keep_learning({ROAD >> 10})
    assert learn(slim, 61, 62, 63) == learn(whole, 61, 62, 63)
    assert (slim.estimates, list(slim.cells)) == (whole.estimates, [ROAD])


@seeded
@given(st.lists(st.lists(samples, max_size=5), max_size=20))
def test_every_step_is_of_three_or_more_and_has_its_own_version(batches):
    model, given_so_far = Model(TODAY), []
    for version, batch in enumerate(batches, 1):
        before, cells = model.snapshot(), dict(model.cells)
        model.apply(publication := model.learn(batch, version))
        given_so_far += batch
        assert (model.version != before.version) == bool(publication.estimates)
        for context, new in model.estimates.items():
            old = before.estimates.get(context)
            was, now = cells.get(context, Cell()), model.cells[context]
            if now.evidence != was.evidence:
                earlier, later = (
                    Counter(counted(trips_of(cell.history)) if cell.history else ())
                    for cell in (was, now)
                )
                assert (later - earlier).total() + (earlier - later).total() >= 3
                assert was.waiting + sum(sample[0] == context for sample in batch) >= 3
                stopped = now.evidence.waits.count if now.evidence.waits else 0
                assert now.evidence.count >= 2 and now.evidence.count + stopped >= 3
                assert not now.waiting
            else:
                assert new == old
            assert new.count in COUNTS
            if old:
                assert (model.version_of(context) != before.version_of(context)) == (new != old)
            assert new.count <= sum(sample[0] == context for sample in given_so_far)
            assert 0 < new.low_s < new.seconds < new.high_s
            assert 0 < new.confidence == round(new.confidence, 3) < 1
    assert Model(TODAY, model.version, dict(model.cells)).estimates == model.estimates


steps = given(st.lists(st.floats(40, 160), min_size=3, max_size=5), st.integers(0, 300))


def nudged(seconds, age):
    """The evidence after a step of these trips, and then with each in turn 0.1% slower."""

    def evidence(values):
        trips = [(DAY, log(v)) for v in [58, 60, 62] * 3] + [(DAY - age, log(v)) for v in values]
        return evidence_of(counted(sorted(trips)))

    others = [[*seconds[:i], s * 1.001, *seconds[i + 1 :]] for i, s in enumerate(seconds)]
    before, after = evidence(seconds), [*map(evidence, others)]
    assume(all(one.count == before.count for one in after))  # no stop is made or undone
    return before, after


@seeded
@steps
def test_no_observation_has_a_third_of_the_say_or_none(seconds, age):
    before, after = nudged(seconds, age)
    assert before not in after
    assert max(abs(one.mean - before.mean) for one in after) < log(1.001) / 3


@pytest.mark.source
@seeded
@steps
def test_each_observation_in_a_step_really_counts(seconds, age):
    """Each moves its group's mean nearly 0.3 times as far as any other, so none is pinned down.

    A trip also moves the knee, and the middle one moves the centre. Either changes the pull of
    the other trips, so the knee is held still here and a middle trip sets no bar.
    """
    with patch.object(moments, "_deviation", lambda _: 0.15):
        before, after = nudged(seconds, age)
    slowest = sorted([58, 60, 62] * 3 + seconds)[before.count - 1]
    both = list(zip(seconds, after, strict=True))
    moving = [(s, one.mean - before.mean) for s, one in both if s <= slowest]
    most = max((shift for s, shift in moving if not 57 < s < 63), default=0)
    assert all(shift > 0.29 * most for _, shift in moving)
    stopped = [(one.waits.mean_s - before.waits.mean_s) / s for s, one in both if s > slowest]
    assert all(shift > 0.99 * max(stopped) > 0 for shift in stopped)


@pytest.mark.parametrize("others", [3, 5, 12, 30])
def test_many_values_of_one_trip_give_the_very_same_figures_here_and_elsewhere(others):
    """So even someone who knows all the other trips is left with a wide range."""
    known = [60 * exp(NormalDist(0, 0.2).inv_cdf((n + 0.5) / others)) for n in range(others)]

    def shown(seconds):
        model = model_of(*known, seconds)
        learn(model, 30, 35, 40, context=OTHER)
        return model.estimates[ROAD], model.estimates[OTHER], model.prior

    assert len({shown(seconds / 10) for seconds in range(450, 800)}) <= 4


@seeded
@given(st.lists(st.floats(40, 160), min_size=3, max_size=40))
def test_rounding_moves_a_time_by_no_more_than_the_trips_own_deviation(seconds):
    exact = model_of(*seconds).cells[ROAD].evidence
    deviation = (exact.squares / exact.freedom) ** 0.5
    least = 0.005 if exact.count >= 3 else 0.16  # two that kept moving get the widest grid
    assert abs(rounded(exact).mean - exact.median) <= max(deviation, least) + 1e-9


def test_stops_hide_their_trips_as_the_typical_time_does():
    moving = [4 * exp(n / 50) for n in range(-6, 7)]
    assert model_of(*moving, 47).estimates == model_of(*moving).estimates
    for others in [40], [30, 40, 55], [25, 30, 35, 40, 45, 50, 55, 60]:
        shown = {model_of(*moving, *others, s / 2).estimates[ROAD].stops for s in range(60, 110)}
        assert None not in shown and len(shown) <= 4


def test_two_trips_that_kept_moving_show_the_stops_and_are_hidden_even_if_they_agree():
    stopped = [25, 35, 45, 55]
    shown = {model_of(s / 20, s / 20, *stopped).estimates[ROAD].stops for s in range(70, 96)}
    assert len(shown) <= 2 and all(stops.share > 0.6 for stops in shown)
    assert not model_of(4, *stopped, 40).estimates[ROAD].stops
