"""A day of the week that differs has its own figures or a label, and gives no trip away."""

from collections import Counter
from datetime import date
from itertools import combinations
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bench.model.dates import MONDAY, asked
from hivewise.model.cells import counted_in
from hivewise.model.choosing import worth_keeping
from hivewise.model.dates import judge_on, on_day
from hivewise.model.estimate import Figures, Lull, Weekdays
from hivewise.model.history import trips_of
from hivewise.model.publishing import Model
from hivewise.model.weekdays import bit_of

MON, TUE, WED, THU, FRI, SAT, SUN = range(7)
TODAY = date.fromordinal(MONDAY)
MARKET = {MON: 60, TUE: 60, WED: 150, THU: 60, FRI: 60}


def driven(times_s, weeks, seed=0, spread=0.08):
    random = Random(seed)
    return [
        (0, MONDAY - 7 * ago + day, seconds * random.lognormvariate(0, spread))
        for ago in range(weeks, 0, -1)
        for day, seconds in times_s.items()
    ]


def rider(times_s, weeks=12, seed=0):
    return Model.from_history(driven(times_s, weeks, seed), TODAY)


def said(day, *riders):
    verdict = asked(list(riders), 0, MONDAY + day)
    return pytest.approx(verdict.consensus.seconds, rel=0.12), verdict.disputed


@pytest.mark.parametrize("weeks", [4, 8, 30])
@pytest.mark.parametrize(
    "times_s", [MARKET, {SAT: 150, SUN: 60}, MARKET | {FRI: 30}, MARKET | {THU: 150}]
)
def test_each_day_has_its_own_time(times_s, weeks):
    riders = [rider(times_s, weeks, seed) for seed in range(3)]
    for day, seconds in times_s.items():
        assert said(day, *riders) == (seconds, False)


@pytest.mark.parametrize(("wednesday_s", "weeks"), [(150, 4), (80, 7)])
def test_a_day_that_begins_to_differ_shows_however_long_the_roads_history(wednesday_s, weeks):
    alike = [t for t in driven(MARKET | {WED: 60}, 24) if t[1] < MONDAY - 7 * weeks]
    model = Model.from_history(alike + driven(MARKET | {WED: wednesday_s}, weeks, 1, 0.05), TODAY)
    assert (said(WED, model), said(THU, model)) == ((wednesday_s, False), (60, False))


def test_an_answer_for_a_day_keeps_the_confidence_that_is_offered():
    whole = rider(MARKET).estimates[0]
    wednesday = on_day(1 << WED, whole)
    assert (whole.seconds, wednesday.seconds) == pytest.approx((60, 150), rel=0.1)
    assert wednesday.confidence == whole.confidence and on_day(1 << THU, whole) == whole


def test_saturdays_riders_do_not_answer_for_sunday():
    shoppers = [rider({SAT: 150}, 16, seed) for seed in range(3)]
    assert said(SAT, *shoppers) == (150, False)
    assert said(SUN, *shoppers)[1]
    assert said(SUN, *shoppers, rider({SUN: 60}, 5)) == (60, True)
    assert said(SUN, *shoppers, rider({SUN: 150}, 5)) == (150, False)
    assert said(SAT, *shoppers, rider({SUN: 60}, 5)) == (150, False)


def test_riders_who_know_the_market_dispute_those_who_never_drive_that_day():
    others = [rider({MON: 60, TUE: 60, THU: 60}, 20, seed) for seed in range(5)]
    assert said(WED, *others, rider(MARKET))[1]
    assert said(THU, *others, rider(MARKET)) == (60, False)


@pytest.mark.parametrize("weeks", [1, 2, 8])
def test_days_that_the_calendar_makes_holidays_do_not_move_the_weekends_time(weeks):
    trips = driven({SAT: 40, SUN: 40}, 12) + driven(dict.fromkeys(range(SAT), 70), weeks)
    assert said(SAT, Model.from_history(trips, TODAY)) == (40, False)


def test_a_crowd_of_saturdays_riders_does_not_push_out_sundays():
    every = [rider({SAT: 150}, 16).estimates[0]] * 60 + [rider({SUN: 60}, 5).estimates[0]]
    assert 60 in worth_keeping(every, [0] * 61)


@pytest.mark.parametrize("share", [0, 0.3])
def test_days_that_are_alike_are_seldom_parted(share):
    random = Random(1)
    trips = [
        (road, day, seconds + 60 * (random.random() < share))
        for road in range(300)
        for _, day, seconds in driven(dict.fromkeys(range(SAT), 30), 2 + road % 10, road, 0.2)
    ]
    every = Model.from_history(trips, TODAY).estimates.values()
    assert sum(bool(one.weekdays) for one in every) <= 6


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(6))
def test_no_two_sets_of_published_days_differ_by_one_or_two_trips(seed):
    """Nor do any sums of them, from one step to the next. The trips come in order, or shuffled."""
    trips = driven(MARKET | {FRI: 35}, 16, seed, 0.12)
    if seed % 2:
        Random(seed).shuffle(trips)
    assert len(published_in_steps(trips)) == 3


def test_nor_when_days_are_grouped_anew():
    """A rider who skips days has groups of a few trips, which part and join as more come."""
    for seed in range(40):
        random = Random(seed)
        trips = driven(MARKET | {FRI: 35}, 14, seed, 0.15)
        published_in_steps([trip for trip in trips if random.random() < 0.6])


def published_in_steps(trips):
    model, before = Model(TODAY), []
    for trip in trips:
        model.apply(model.learn([trip], 1))
        if (cell := model.cells[0]).history:
            now = [trips_of(own) for _, own in cell.weekdays] or [counted_in(cell)]
            for was in sums(before):
                assert all(
                    (was - one).total() + (one - was).total() not in (1, 2) for one in sums(now)
                )
            before = now
    return before


def sums(groups):
    sizes = range(1, len(groups) + 1)
    return [sum(map(Counter, some), Counter()) for n in sizes for some in combinations(groups, n)]


def test_a_phone_of_0_8_0_reads_the_usual_days():
    whole = rider(MARKET).estimates[0]
    assert msgpack.decode(msgpack.encode(whole), type=Figures).seconds == whole.seconds


@pytest.mark.parametrize("odd", [float("nan"), float("inf"), -1.0, 0.0])
def test_a_peers_absurd_figures_for_a_day_or_a_lull_give_a_finite_time(odd):
    usual = rider({SAT: 60, SUN: 60}).estimates[0]
    days = (Weekdays(-1, Figures(odd, odd, odd, odd, 3, odd, odd)),)
    forged = replace(usual, weekdays=days, lull=Lull(odd, False))
    pooled = judge_on(bit_of(MONDAY), [forged, usual], [0, 0], None, None).consensus
    assert 0 < pooled.low_s <= pooled.seconds <= pooled.high_s <= 700


def by_the_day(trips):
    model = Model(TODAY)
    for trip in sorted(trips):
        model.apply(model.learn([trip], 1))
    return model


def test_a_newcomer_who_shows_the_market_as_stops_does_not_hide_it():
    newcomer = rider({TUE: 60, WED: 150, FRI: 60}, 3, 1)
    assert said(WED, rider(MARKET), newcomer) == (150, False)
    assert said(TUE, rider(MARKET), newcomer) == (60, False)


@pytest.mark.parametrize("ended", [7, 14])
def test_a_market_day_that_a_change_has_left_with_too_few_trips_is_labelled(ended):
    trips = [
        (0, day, seconds * (1.8 if ended < MONDAY - day <= ended + 21 else 1))
        for _, day, seconds in driven(MARKET, 15, spread=0.04)
    ]
    assert said(WED, by_the_day(trips))[1]


def test_where_days_differ_one_that_nobody_knows_is_labelled():
    few = rider({MON: 70, WED: 180}, 10)
    assert [said(day, few)[1] for day in range(SAT)] == [False, True, False, True, True]
    assert said(TUE, few, rider({MON: 70, TUE: 70, WED: 180}, 20, 1)) == (70, False)


def test_a_rider_of_three_saturdays_is_no_witness_of_sunday():
    assert said(SUN, rider({SAT: 150}), rider({SAT: 150}, 3, 1))[1]
