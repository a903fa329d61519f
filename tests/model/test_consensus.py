"""Several experts are more accurate than one, and none of them can dictate a road."""

import asyncio
from datetime import datetime
from math import exp, isfinite, log
from random import Random
from statistics import NormalDist, fmean

import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.confidence import confidence_of, entropy_of, idle_of
from hivewise.model.consensus import interval, weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.estimate import Estimate, Stops
from hivewise.model.news import judge
from hivewise.model.publishing import Model
from hivewise.model.stops import mean_s
from tests.model.test_confidence import DAY, TODAY, commuted, daily, trips


def expert(seconds, count=12, spread=0.2, idle=0):
    entropy, reach = entropy_of(spread**2, count, idle), exp(1.4 * spread)
    confidence = confidence_of(entropy)
    return Estimate(
        seconds, seconds / reach, seconds * reach, confidence, count, spread**2, entropy
    )


def by_age(experts):
    """As `weigh`, with the days that their idle periods imply."""
    found = judge(experts, [DAY - 15 * idle_of(one) for one in experts], None, None, DAY)
    return found.consensus, found.winners[0], found.disputed


@pytest.mark.parametrize("others", [(4, 4.3), (4, 4.3, 3.8)])
@pytest.mark.parametrize("lie_s", [0.5, 2.2, 8, 32])
def test_a_sure_device_that_two_contradict_is_disputed_and_left_out(lie_s, others):
    honest = [expert(seconds) for seconds in others]
    together = weigh(honest)[0]
    assert weigh([expert(lie_s, 96, 0.001), *honest]) == (together, 1, True)
    assert weigh([expert(lie_s, 3, 5), *honest]) == (together, 1, True)
    assert weigh([honest[0], expert(lie_s, 96, 0.001), *honest[1:]]) == (together, 0, False)


def test_a_lie_too_small_to_catch_has_no_more_say_than_another_expert():
    pooled, reply, disputed = weigh([expert(78, 96, 0.001), expert(60), expert(60)])
    assert not disputed and reply == 0 and pooled.seconds <= 65.5


def test_an_unlucky_rider_keeps_the_reply_and_a_steady_one_as_far_off_does_not():
    others = [expert(seconds) for seconds in (60, 62, 58)]
    assert weigh([expert(41, 12, 0.17), *others]) == (weigh(others)[0], 0, False)
    assert weigh([expert(41, 24, 0.06), *others]) == (weigh(others)[0], 1, True)
    assert weigh([expert(30, 12, 0.17), *others])[1:] == (1, True)


@pytest.mark.parametrize("luck", [{"stops": Stops(0.2, 20, 5, 43, 0.08)}, {"count": 6}])
def test_a_rider_who_may_be_steady_by_luck_must_be_further_off_to_lose_the_reply(luck):
    others = [expert(seconds, 24, 0.15) for seconds in (60, 62, 61)]
    steady = expert(42, 24, 0.08)
    assert weigh([steady, *others])[1:] == (1, True)
    assert weigh([replace(steady, **luck), *others])[1:] == (0, False)
    assert weigh([replace(expert(35, 24, 0.08), **luck), *others])[1:] == (1, True)


def test_two_that_flatly_differ_are_disputed_and_not_averaged():
    pooled, reply, disputed = weigh([expert(32), expert(4)])
    assert (disputed, reply, pooled.seconds) == (True, 0, 32)
    assert pooled.low_s < 4 and pooled.high_s > 32
    assert not weigh([expert(60), expert(85)])[2]


def test_the_reply_is_the_most_confident_of_those_who_agree_against_the_first():
    bike = expert(100, 24, 0.06)
    for others, leader in ([45, 47, 44], 1), ([98, 45, 47], 2), ([900, 45, 47], 2):
        pooled, reply, disputed = weigh([bike, *map(expert, others)])
        assert (reply, disputed) == (leader, True) and 44 <= pooled.seconds <= 47
    assert weigh([bike, expert(45), expert(15)])[1:] == (0, True)


@pytest.mark.parametrize("ago", [45, 71, 365, 3000])
@pytest.mark.parametrize("then_s", [60, 85, 170])
def test_riders_who_left_long_ago_do_not_outvote_one_who_drives_the_road_daily(ago, then_s):
    daily = commuted(trips(50, 100, 0.12))
    former = [commuted(trips(40, then_s, 0.12), DAY - ago)] * 2
    pooled, reply, disputed = by_age([daily, *former])
    assert (reply, disputed) == (0, False)
    assert not by_age([daily, former[0]])[2]
    assert abs(log(pooled.seconds / daily.seconds)) < min(0.08, abs(log(then_s / 100)) / 2)


def test_an_old_answer_that_newer_ones_contradict_is_disputed():
    old, new = expert(60, 96, 0.1, idle=4), expert(100, 6)
    pooled, reply, disputed = by_age([old, old, new])
    assert (pooled.seconds, reply, disputed) == (60, 0, True)
    pooled, reply, disputed = by_age([old, old, expert(100, 12)])
    assert (pooled.seconds, reply, disputed) == (100, 0, True)
    for newer in 2, 3:
        pooled, reply, disputed = by_age([old, old, *[new] * newer])
        assert (pooled.seconds, reply, disputed) == (100, 2, True)


def test_old_opinions_that_a_new_one_confirms_still_vote():
    pooled, reply, disputed = weigh([expert(400, 96, 0.05), expert(60), expert(60, idle=8)])
    assert (pooled.seconds, reply, disputed) == (60, 1, True)


@pytest.mark.parametrize("spread", [0.01, 0.2, 0.8])
def test_age_is_read_from_the_figures_that_are_published_anyway(spread):
    ages = [idle_of(commuted(trips(9, 60, spread), DAY - 14 * n)) for n in (0, 1, 2, 4, 5, 9, 99)]
    assert ages == [0, 0, 1, 2, 4, 8, 16]


def test_experts_whose_medians_fall_on_either_side_of_a_light_do_not_dispute():
    green, red = (commuted(trips(n, 4, 0.1) + trips(40 - n, 44, 0.25)) for n in (24, 16))
    assert green.seconds < 5 and red.seconds > 25
    for experts in [green, red, red], [red, green, green], [green, red]:
        pooled, reply, disputed = weigh(experts)
        assert (reply, disputed) == (0, False) and 0.4 < pooled.stops.share < 0.6


@pytest.mark.parametrize("stops", [Stops(0.4, 3000, 0, 60, 0.1), Stops(0.9, 59, 1, 1, 0.1)])
def test_one_expert_cannot_dictate_a_road_through_its_stops(stops):
    pooled, _, _ = weigh([expert(60), replace(expert(60, 96), stops=stops), expert(60), expert(60)])
    # What stops add to the others' 60 s. Those of the second kind are just part of that time.
    assert 50 < pooled.seconds < 70 and (not pooled.stops or 50 < mean_s(pooled.stops) < 70)
    assert pooled.low_s > 40 and pooled.high_s < 90
    if stops.wait_s == 3000:
        assert pooled.stops.share * pooled.stops.wait_s < 10


@pytest.mark.parametrize("idle", [0, 3])
def test_riders_who_met_no_queue_outvote_an_expert_who_mostly_did(idle):
    van = replace(expert(134, 96, idle=idle), stops=Stops(0.83, 90, 7, 45, 0.05))
    _, lead, disputed = weigh([van, expert(45, 6), expert(44, 6), expert(46, 6)])
    assert lead and disputed


@pytest.mark.parametrize(("riders", "is_disputed"), [(1, False), (3, True)])
def test_luck_that_excuses_one_rider_does_not_excuse_three(riders, is_disputed):
    box = replace(expert(135, 96), stops=Stops(0.627, 95, 7, 45, 0.05))
    assert weigh([box, *[expert(45 + n, 6) for n in range(riders)]])[2] == is_disputed


def test_an_expert_whose_every_trip_stopped_is_not_taken_to_have_seen_none():
    ann = commuted(trips(3, 10, 0.08) + trips(9, 50, 0.15))
    bob = commuted(trips(12, 50, 0.15))
    assert ann.stops and not bob.stops
    for experts in [ann, bob], [bob, ann], [ann, bob, bob]:
        pooled = weigh(experts)[0]
        assert 44 < pooled.seconds < 52 and 40 < mean_s(pooled.stops) < 48


@pytest.mark.parametrize("rides", [3, 4, 6, 12])
@pytest.mark.parametrize(("moving_s", "wait_s"), [(4, 40), (36, 40), (120, 1200)])
def test_a_rider_who_met_no_stop_leaves_those_that_a_box_knows(rides, moving_s, wait_s):
    box = commuted(trips(64, moving_s, 0.1) + trips(32, moving_s + wait_s, 0.1))
    pooled = weigh([box, commuted(trips(rides, moving_s, 0.1))])[0]
    assert pooled.stops.share > 0.8 * box.stops.share


@st.composite
def honest(draw):
    """What a rider publishes of a road that may have stops."""
    moving_s, wait_s = draw(st.sampled_from([4, 10, 40])), draw(st.sampled_from([20, 40, 900]))
    quick, slow = draw(st.integers(0, 30)), draw(st.integers(0, 30))
    spread = draw(st.sampled_from([0.03, 0.1, 0.3]))
    drives = trips(quick, moving_s, spread) + trips(slow, moving_s + wait_s, spread)
    said = Model.from_history(daily(drives), TODAY).estimates
    assume(said)
    return said[0]


@settings(derandomize=True, database=None, deadline=None, max_examples=400)
@example(
    [
        Estimate(
            23.4, 3.93, 24.6, 0.955, 24, 0.00142, -2.298, Stops(0.704, 19.8, 0.7, 3.99, 0.039)
        ),
        Estimate(10.4, 9.28, 29.9, 0.852, 12, 0.00401, -1.97, Stops(0.296, 19.5, 0.7, 10, 0.0702)),
    ]
)
@given(st.lists(honest(), min_size=2, max_size=4))
def test_a_pooled_time_lies_between_the_experts_times(experts):
    pooled, times = weigh(experts)[0], [one.seconds for one in experts]
    assert min(times) <= pooled.seconds <= max(times)
    oracle = Oracle({context_of(0, slot_of("weekday", 8, "clear")): experts})
    route, departs = [Segment(0, 0, 1, 0, 0, 500, 36)], datetime(2027, 1, 4, 8, 30)
    trip = asyncio.run(ask_trip(route, departs, "clear", oracle.ask_all))
    assert min(times) <= trip.seconds <= max(times)


def test_the_steadiest_of_a_crowd_answers_with_a_wider_interval_than_its_own():
    random, roads = Random(6), range(60)
    riders = [(random.gauss(0, 0.05), random.lognormvariate(log(0.2), 0.15)) for _ in range(150)]
    offers = []
    for rider in riders:
        days = range(3 + round(random.lognormvariate(2.2, 0.7)))
        samples = [
            (r, DAY - day, 60 * random.lognormvariate(*rider)) for r in roads for day in days
        ]
        offers.append(Model.from_history(samples, TODAY).estimates)
    best = [sorted((o[road] for o in offers), key=lambda e: -e.confidence)[:4] for road in roads]
    anyones = [60 * random.lognormvariate(*rider) for rider in riders * 3]

    def covers(intervals):
        return fmean(low <= s <= high for low, high in intervals for s in anyones)

    alone = covers((e[0].low_s, e[0].high_s) for e in best)
    assert alone + 0.05 < covers(interval(e[0], weigh(e)[0]) for e in best) < 0.85
    few = [expert(60, 48), expert(66), expert(55, 6), expert(70, 3)]
    assert interval(few[0], weigh(few)[0]) == (few[0].low_s, few[0].high_s)


def test_honest_experts_are_more_accurate_together_and_seldom_disputed():
    random, roads, offers = Random(5), range(400), []
    for rider in range(6):
        samples = [
            (road, DAY - day, 60 * random.lognormvariate(bias, 0.2))
            for road, bias in ((road, random.gauss(0, 0.05)) for road in roads)
            for day in range(4 + 3 * rider)
        ]
        offers.append(Model.from_history(samples, TODAY).estimates)
    best = [sorted((o[road] for o in offers), key=lambda e: -e.confidence)[:4] for road in roads]
    pooled, _, disputed = zip(*map(weigh, best), strict=True)
    alone = fmean(abs(log(experts[0].seconds / 60)) for experts in best)
    trip = NormalDist(log(60), (0.2**2 + 0.05**2) ** 0.5)

    assert fmean(abs(log(p.seconds / 60)) for p in pooled) < 0.75 * alone
    assert 0.75 < fmean(trip.cdf(log(p.high_s)) - trip.cdf(log(p.low_s)) for p in pooled) < 0.85
    assert fmean(disputed) < 0.003


anything = st.floats(allow_nan=False, allow_infinity=False)
figure = anything | st.floats(0.001, 100)
stops = st.none() | st.builds(Stops, st.floats(0, 1), *[figure] * 3, st.floats(0, 3))


@settings(derandomize=True, database=None, deadline=None, max_examples=200)
@given(
    st.lists(
        st.builds(Estimate, *[figure] * 4, st.integers(), figure, figure, stops),
        min_size=2,
        max_size=4,
    )
)
def test_no_figures_that_a_peer_can_send_break_the_pool(estimates):
    pooled, reply, disputed = weigh(estimates)
    assert reply in range(len(estimates)) and (disputed or reply == 0)
    assert 0 <= pooled.low_s <= pooled.seconds <= pooled.high_s and isfinite(pooled.high_s)


@pytest.mark.parametrize(("riders", "rides"), [(4, 6), (2, 8), (4, 8), (2, 12)])
def test_riders_who_met_one_light_more_or_less_often_are_seldom_disputed(riders, rides):
    random = Random(rides)

    def rider():
        waits_s = [random.uniform(70, 110) * (random.random() < 0.5) for _ in range(rides)]
        return commuted([45 * random.lognormvariate(0, 0.1) + wait_s for wait_s in waits_s])

    panels = [
        sorted([rider() for _ in range(riders)], key=lambda one: -one.confidence)
        for _ in range(400)
    ]
    assert sum(weigh(panel)[2] for panel in panels) <= 2


def test_a_rider_who_met_both_red_and_green_reconciles_those_who_met_one():
    green, red = (commuted(trips(4, seconds, 0.03)) for seconds in (45, 135))
    both = commuted(trips(6, 45, 0.1) + trips(6, 135, 0.1))
    assert not weigh([red, green, green, both])[2]


def test_experts_who_are_unsure_themselves_dispute_nobody():
    assert not weigh([expert(5, 3, 0.9), expert(40, 3, 1.2), expert(40, 3, 1.2)])[2]
    assert weigh([expert(5, 3, 0.9), expert(40), expert(40)])[2]


def test_two_riders_who_had_green_on_their_few_trips_do_not_outvote_a_box():
    box, lucky = commuted(trips(40, 4, 0.1) + trips(56, 44, 0.2)), commuted(trips(4, 4, 0.1))
    pooled, reply, disputed = weigh([box, lucky, lucky])
    assert (reply, disputed) == (0, False) and pooled.stops.share > 0.5
