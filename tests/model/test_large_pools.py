"""Up to 16 experts are heard, chosen by their trips and their age."""

from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hivewise.model.choosing import MOST_POOLED, chosen
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.estimate import Estimate, Figures, Turn
from hivewise.model.news import judge, may_hold_news, times_in
from tests.model.test_confidence import commuted
from tests.model.test_consensus import by_age, expert, figure, stops

SIGNAL = Segment(0, 0, 1, 0, 0, 500, 36, signal=True)


def test_those_of_most_trips_are_heard_and_not_the_luckiest():
    experts = [expert(50, 6, 0.05)] * 30 + [expert(60, 48, 0.25)] * 30
    places = chosen(experts)
    assert len(places) == MOST_POOLED and places[0] == 0 and min(places[1:]) >= 30
    assert weigh(experts)[0].seconds == pytest.approx(60, rel=0.02)


@pytest.mark.parametrize("leaders", [1, 4, 6, 100])
@pytest.mark.parametrize("idle", [1, 2, 16])
@pytest.mark.parametrize(("now_s", "count"), [(150, 3), (90, 3), (85, 12), (35, 3)])
def test_three_newer_riders_are_heard_against_any_number_of_surer_ones(leaders, idle, now_s, count):
    experts = [expert(60, 96, 0.05, idle)] * leaders + [expert(now_s, count)] * 3
    pooled, _, disputed = by_age(experts)
    assert disputed and pooled.seconds == now_s


def test_newer_riders_who_agree_with_the_leaders_join_them():
    pooled, _, disputed = by_age([expert(60, 96, 0.05, 2)] * 100 + [expert(66, 3)] * 3)
    assert pooled.experts == MOST_POOLED and pooled.seconds < 62 and not disputed


@pytest.mark.parametrize("liars", [1, 2, 3, 7])
def test_a_minority_of_sure_liars_is_outvoted(liars):
    honest = [expert(58 + n % 5) for n in range(40)]
    pooled, reply, disputed = weigh([expert(180, 96, 0.001)] * liars + honest)
    assert disputed and reply >= liars and 58 < pooled.seconds < 62


@pytest.mark.parametrize("odd", [2, 5])
def test_a_minority_disputes_nobody(odd):
    pooled, reply, disputed = weigh([expert(60, 48)] * 11 + [expert(130)] * odd)
    assert (pooled.seconds, pooled.experts, reply, disputed) == (60, 11, 0, False)


def test_riders_who_met_a_marked_light_by_turns_are_not_disputed():
    green, red = commuted([44, 45, 46, 47]), commuted([130, 134, 138, 142])
    pooled, _, disputed = weigh([red, green, green, green], road=SIGNAL)
    assert not disputed and pooled.low_s < 46 and pooled.high_s > 120


def test_twelve_riders_of_four_trips_at_an_unmarked_light_are_seldom_disputed():
    random = Random(7)

    def rider():
        waits_s = [random.uniform(70, 110) * (random.random() < 0.5) for _ in range(4)]
        return commuted([45 * random.lognormvariate(0, 0.1) + wait_s for wait_s in waits_s])

    pools = [sorted([rider() for _ in range(12)], key=lambda e: -e.confidence) for _ in range(200)]
    assert sum(weigh(pool)[2] for pool in pools) <= 2


FIELDS = [*[figure] * 4, st.integers(), figure, figure, stops]
turns = st.lists(
    st.builds(Turn, st.integers(0, 2), st.none() | st.builds(Figures, *FIELDS)), max_size=2
)


@settings(derandomize=True, database=None, deadline=None, max_examples=100)
@given(
    st.lists(st.builds(Estimate, *FIELDS, turns.map(tuple)), min_size=1, max_size=20),
    st.none() | st.integers(0, 2),
    st.sampled_from([None, SIGNAL]),
    st.lists(st.integers(0, 60) | st.integers(0, 1 << 62), min_size=20, max_size=20),
)
def test_no_figures_that_peers_can_send_break_a_large_pool(estimates, exit, road, days):
    pooled, reply, disputed = weigh(estimates, exit, road)
    assert reply in range(len(estimates)) and (disputed or reply == 0)
    assert 1 <= pooled.experts <= MOST_POOLED
    found = judge(estimates, days[: len(estimates)], exit, road)
    assert found.winners[0] in found.behind and (found.disputed or found.winners == [0])
    assert len(estimates) > 1 or not may_hold_news([times_in(one) for one in estimates])


def test_the_only_rider_with_a_day_may_have_taken_another_exit():
    undated = commuted([60, 61, 62])
    turned = replace(commuted([200, 201, 202]), turns=(Turn(1, None),))
    assert not judge([turned, *[undated] * 4], [1, 0, 0, 0, 0], 0, None).disputed


def test_the_most_confident_rider_answers_once_a_change_has_ended_the_dispute():
    riders = [(173, 6, 1), (126, 6, 19), (148, 6, 15), (81, 6, 5), (62, 3, 2), (50, 3, 7)]
    riders.append((154, 3, 17))
    pool = [
        commuted([seconds * 0.9, seconds, seconds * 1.1] * (n // 3)) for seconds, n, _ in riders
    ]
    found = judge(pool, [day for *_, day in riders], None, SIGNAL)
    assert weigh(pool, None, SIGNAL)[1:] == (1, True)
    assert (found.winners, found.disputed) == ([0], False)


@pytest.mark.parametrize(("slower", "least", "most"), [(1, 0, 0.01), (1.5, 0.75, 1), (2, 0.98, 1)])
def test_how_often_three_newcomers_get_a_road_disputed(slower, least, most):
    random, disputed = Random(1), 0
    for _ in range(200):
        riders = [(60, random.choice([3, 6, 12]), 1) for _ in range(8)] + [(60 * slower, 3, 5)] * 3
        said = [
            (commuted([seconds * random.lognormvariate(0, 0.2) for _ in range(count)]), day)
            for seconds, count, day in riders
        ]
        estimates, days = zip(*sorted(said, key=lambda one: -one[0].confidence), strict=True)
        disputed += judge(estimates, days, None, None).disputed
    assert least <= disputed / 200 <= most
