"""On made-up roads with market days, turns and past works, an answer is right or labelled."""

from collections import Counter
from datetime import date
from random import Random
from statistics import fmean

import pytest

from bench.model.dates import MONDAY
from bench.model.mixes import AHEAD, LEFT, Road, answers
from hivewise.model.cells import counted_in
from hivewise.model.dates import judge_on
from hivewise.model.history import trips_of
from hivewise.model.publishing import Model, nowhere
from hivewise.model.turns import turns_of
from hivewise.model.weekdays import bit_of
from tests.known.issues import should, unless_spared

TODAY = date.fromordinal(MONDAY)


@pytest.mark.long
def test_few_answers_are_wrong_and_few_on_plain_roads_are_labelled():
    roads = [Road(seed) for seed in range(1000, 1080)]
    found = [(road.effects, one) for road in roads for one in answers(road)]
    assert fmean(one.is_wrong for _, one in found) < 0.015
    assert fmean(one.is_labelled for effects, one in found if not effects) < 0.02
    assert fmean(one.is_labelled and not one.is_off for _, one in found) < 0.25


@unless_spared("a few roads that mix a change with days or turns get a wrong time (3380)")
def test_no_answer_is_wrong_a_week_after_works_have_ended(struck):
    road = Road(415)
    road.works = road.works if struck else ()
    should(not any(one.is_wrong for one in answers(road)), vars(road))


def test_a_market_days_queue_for_one_turn_is_not_given_to_those_who_go_straight_on():
    trips = [
        (0, day + car / 10, (200 if turns else 70) + car, True, False, LEFT if turns else AHEAD)
        for day in range(MONDAY - 56, MONDAY)
        if (day - MONDAY) % 7 < 5
        for car in range(6)
        for turns in [car < 4 and (day - MONDAY) % 7 == 2]
    ]
    said = [Model.from_history(trips, TODAY).estimates[0]]
    verdicts = [judge_on(bit_of(MONDAY + day), said, [0], AHEAD, None) for day in range(5)]
    assert [one.disputed for one in verdicts] == [False, False, True, False, False]


def behind_figures(cell):
    """The trips behind each of its published figures."""
    turns = [cell.exits.index(exit) + 1 for exit, own in turns_of(cell, None, nowhere) if own]
    apart = [trips for _, trips in cell.weekdays[1:]] + [cell.turns[place] for place in turns]
    return [Counter(trips) for trips in (counted_in(cell), *map(trips_of, apart))]


def least_difference(trips):
    """In trips, between any two figures that were ever published."""
    model, seen = Model(TODAY), []
    for trip in trips:
        model.apply(model.learn([trip], 1))
        if (cell := model.cells[0]).history:
            seen += [one for one in behind_figures(cell) if one not in seen]
    return min((a - b).total() + (b - a).total() for a in seen for b in seen if a != b)


def driven_on_some_days(seed):
    road = Road(seed)
    days = road.random.sample(range(5), road.random.randint(2, 5))
    return [road.trip(day) for day in range(MONDAY - 84, MONDAY) if (day - MONDAY) % 7 in days]


def test_a_days_figures_are_a_step_from_an_earlier_turns():
    days = [MONDAY - 35 + 7 * week + day for week in range(5) for day in (1, 2)]
    exits = [AHEAD, LEFT] * 5
    trips = [(0, d, 70 + 110 * (n % 2) + n, True, False, exits[n]) for n, d in enumerate(days)]
    assert least_difference(trips[:9]) >= 3


@unless_spared("a turn's many trips may return to within a step of an older figure's (3381)")
def test_nor_does_a_turn_return_to_nearly_the_trips_that_it_had_two_steps_ago(struck):
    trips = driven_on_some_days(111)
    should(least_difference(trips if struck else trips[:48]) >= 3, "one or two trips apart")


@pytest.mark.sweep(quick_every=4)
@pytest.mark.parametrize("first", range(0, 80, 10))
def test_no_two_figures_of_days_turns_or_the_whole_differ_by_one_or_two_trips(first):
    assert min(least_difference(driven_on_some_days(n)) for n in range(first, first + 10)) >= 3


@pytest.mark.parametrize("seed", range(16, 24))
def test_riders_who_always_turn_do_not_outvote_the_doubt_of_one_who_goes_straight_on(seed):
    random, days = Random(seed), range(MONDAY - 84, MONDAY)

    def rider(straight):
        trips = [
            (0, day + 0.3, seconds * random.uniform(0.95, 1.05), True, False, exit)
            for day in days
            if (day - MONDAY) % 7 < 5
            for exit in [AHEAD if day in straight else LEFT]
            for seconds in [200 if exit == LEFT and (day - MONDAY) % 7 == 2 else 70]
        ]
        return Model.from_history(trips, TODAY).estimates[0]

    both = rider({day for weekday in range(5) for day in random.sample(days[weekday::7], 6)})
    said = [rider(()), rider(()), rider(()), both]
    verdict = judge_on(bit_of(MONDAY + 2), said, [0] * 4, AHEAD, None)
    assert verdict.disputed or verdict.consensus.seconds < 120
    assert not judge_on(bit_of(MONDAY + 1), said, [0] * 4, AHEAD, None).disputed
