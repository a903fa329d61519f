"""What a box makes of the vehicles that it has just timed, and what a trip makes of that."""

import datetime as dt
import time
from bisect import bisect
from collections import defaultdict
from functools import partial
from itertools import pairwise
from math import exp, log
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import replace

from hivewise import Erasure, Now, Observation, Reply
from hivewise.api.legs import KnownLegs, times_of
from hivewise.api.outcomes import now_of, reply_to
from hivewise.api.present import now_factor
from hivewise.api.trips import ask_arrival, ask_trip
from hivewise.lab.sim.story import grid_city
from hivewise.maps.building import build_after, match_roads
from hivewise.model.citymap import CityMap
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.now import BUS_LASTS_S, LASTS_S, factor_over, of_all, with_buses, with_vehicles
from hivewise.model.now import Now as Timed
from hivewise.model.publishing import Model
from hivewise.node.ids import AppIds
from hivewise.node.store.learn import present_times as timing
from hivewise.node.store.store import Store
from hivewise.routing import messages
from hivewise.routing.interface import Answer, Outcome
from hivewise.routing.now import Told, newest
from tests.known.issues import should, unless_spared
from tests.model.test_confidence import commuted, trips
from tests.store.winding import drawn

NOON = dt.datetime(2027, 1, 4, 12)
NOON_S = NOON.replace(tzinfo=dt.UTC).timestamp()
BY_BUS = messages.Question(1, 0, 1, 0, 7, slot_of("weekday", 12, "clear", "bus"), 8, 0)


def said(times_s, gap_s=10, seed=1):
    """After each vehicle in turn."""
    level, waiting, values, random = {}, [], [], Random(seed)
    for n, seconds in enumerate(times_s):
        level, waiting = with_vehicles(
            level, [*waiting, (n * gap_s, seconds, None)], n * gap_s, random
        )
        values.append(of_all(level, n * gap_s))
    return [now and now.seconds for now in values]


@pytest.mark.parametrize("before", [0, 3, 4, 5, 6, 7, 100, 101, 102])
@pytest.mark.parametrize(("was_s", "is_s"), [(50, 150), (150, 50)])
def test_a_threefold_change_shows_by_its_fifth_vehicle(before, was_s, is_s):
    for seed in range(100):
        assert said([was_s] * before + [is_s] * 5, seed=seed)[-1] == pytest.approx(is_s, rel=0.2)


def test_it_takes_five_vehicles_to_begin_and_three_more_to_move():
    values = said([50] * 5 + [70] * 3)
    assert values[:4] == [None] * 4 and values[4] == values[6] < values[7]
    assert said([50] * 20, gap_s=LASTS_S / 4) == [None] * 20


def test_one_long_wait_does_not_show():
    for place in range(11):
        slow, parked = ([50] * place + [wait_s] + [50] * 10 for wait_s in (65, 900))
        assert said(slow) == said(parked)


def test_a_reader_who_knows_every_other_vehicle_is_still_left_with_a_wide_range():
    random = Random(1)
    for _ in range(30):
        times_s, place = [random.lognormvariate(4, 0.2) for _ in range(14)], random.randrange(14)
        others = [times_s[place] * exp(step / 50) for step in range(-25, 26)]
        seen = said(times_s)
        fit = [s for s in others if said([*times_s[:place], s, *times_s[place + 1 :]]) == seen]
        assert log(max(fit) / min(fit)) > 0.11


def said_of_buses(times_s, gap_s=600, seed=1):
    level, waiting, every, values, random = {}, [], [], [], Random(seed)
    for n, seconds in enumerate(times_s):
        every.append(one := (n * gap_s, seconds, None))
        level, waiting = with_buses(level, [*waiting, one], every[-3:], n * gap_s, random)
        values.append(of_all(level, n * gap_s))
    return [now and now.seconds for now in values]


@pytest.mark.parametrize("before", range(9))
@pytest.mark.parametrize("gap_s", [60, 300, 600, 900])
def test_three_slow_buses_show_whatever_came_before(before, gap_s):
    for seed in range(100):
        times_s = said_of_buses([50] * before + [150] * 3, gap_s, seed)
        assert times_s[-1] == pytest.approx(150, rel=0.1)


def test_no_one_buss_wait_shows_nor_do_two_buses_give_a_time():
    assert said_of_buses([50, 150]) + said_of_buses([50] * 9, BUS_LASTS_S / 2) == [None] * 11
    for place in range(9):
        slow, parked = ([50] * place + [wait_s] + [50] * 9 for wait_s in (65, 900))
        assert said_of_buses(slow) == said_of_buses(parked)


def most_within_15_percent(logs):
    """Of the one best guess."""
    logs = sorted(logs)
    return max(bisect(logs, low + 0.3) - place for place, low in enumerate(logs))


@pytest.mark.parametrize(
    ("rule", "usual", "slow"),
    [(said, 7, 0), (said_of_buses, 2, 0), (said_of_buses, 5, 0), (said_of_buses, 4, 2)],
)
def test_that_reader_times_the_last_vehicle_at_under_twice_chance(rule, usual, slow):
    random, spread, blind, read = Random(1), 0.3, 0, 0
    for _ in range(8):
        means, by_now = [4] * usual + [5.1] * slow, defaultdict(list)
        others = [random.lognormvariate(mean, spread) for mean in means]
        for last in (lasts := [random.gauss(means[-1], spread) for _ in range(600)]):
            by_now[rule([*others, exp(last)], seed=random.random())[-1]].append(last)
        blind += most_within_15_percent(lasts)
        read += sum(map(most_within_15_percent, by_now.values()))
    assert read < 2 * blind


@pytest.fixture
def box(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: NOON_S)
    store = Store(tmp_path, grid_city(), NOON.date())
    yield store
    store.close()


def vehicles(road=7, ago_s=200, count=6):
    times = [NOON - dt.timedelta(seconds=ago_s + n) for n in range(count)]
    return [Observation(road, at, "clear", 200.0, f"{road} {at:%H:%M:%S}") for at in times]


def timed(store):
    return {(road, mode): now.seconds for road, mode, now in store.timed() if mode >= 0}


def test_only_new_vehicles_that_have_just_passed_count(box):
    paused = [replace(one, paused=True) for one in vehicles(3)]
    bikes = [replace(one, mode="bike") for one in vehicles(5)]
    box.add([vehicles(1, ago_s=1200), vehicles(2, ago_s=-600), paused, vehicles(4, count=3), bikes])
    box.add([vehicles(4, count=3), vehicles(6, ago_s=0), vehicles(7)])
    assert timed(box) == {(5, 2): 200, (6, 0): 200, (7, 0): 200}


def test_a_box_gives_three_buses_time_for_longer_than_other_vehicles(box, monkeypatch):
    for ago_s, seconds in (2000, 66.0), (1900, 200.0), (1000, 200.0), (200, 200.0):
        (one,) = vehicles(ago_s=ago_s, count=1)
        box.add([[replace(one, seconds=seconds, mode=m, id=None) for m in ("bus", "car")]])
    assert timed(box) == {(7, 1): 200}
    for more_s, lasts in (1800, True), (300, False):
        monkeypatch.setattr(timing, "uptime_s", partial(float, timing.uptime_s() + more_s))
        said = newest([Told("box", 0, box.timed())], BY_BUS, messages.Reply(1), 0)
        assert bool(said) == lasts


def test_it_ages_by_a_clock_that_nobody_can_set(box, monkeypatch):
    box.add([vehicles()])
    monkeypatch.setattr(time, "time", lambda: NOON_S + 7200)
    assert timed(box)
    monkeypatch.setattr(time, "time", lambda: NOON_S - 7200)
    later = timing.uptime_s() + LASTS_S
    monkeypatch.setattr(timing, "uptime_s", lambda: later)
    assert not timed(box)


def test_an_erase_starts_afresh_the_roads_on_which_its_vehicles_counted(box):
    box.add([vehicles(8, ago_s=7200), vehicles(7), vehicles(8), vehicles(9, count=4)])
    box.erase(Erasure(ids=["7 11:56:40", "8 10:00:00", "9 11:56:40"]))
    box.add([vehicles(road, ago_s=100, count=4) for road in (7, 9)])
    assert timed(box) == {(8, 0): 200}


def test_a_difference_that_chance_explains_moves_no_leg():
    assert factor_over(1.2, 0.3, 5, 0, 0) == 1
    assert 2.5 < factor_over(3, 0.2, 5, 0, 0) < 3


async def all_jammed(contexts):
    reply = Reply(1, "answer", [], None, 50.0, 45.0, 55.0, now=Now(200.0, 0, 24, "box"))
    return dict.fromkeys(contexts, reply)


async def test_a_jam_fades_over_a_routes_first_half_hour():
    route = list(grid_city().segments.values())[:40]
    trip = await ask_trip(route, NOON, "clear", all_jammed, present_s=NOON_S)
    times_s = [leg.seconds for leg in trip.legs]
    assert times_s[0] > 190 and times_s[-1] == 50 and times_s == sorted(times_s, reverse=True)
    for leg in trip.legs:
        assert (leg.seconds > 50) == (leg.enters < NOON + dt.timedelta(minutes=30))


async def test_a_jam_brings_forward_only_a_departure_that_is_at_hand():
    route, leads = list(grid_city().segments.values())[:2], []
    for minutes in 8, 120:
        end = NOON + dt.timedelta(minutes=minutes)
        trip = await ask_arrival(route, end, "clear", all_jammed, present_s=NOON_S)
        leads.append((end - trip.leave_at).total_seconds())
    assert leads[0] > 300 and leads[1] < 130


def lights(random, slower=1):
    return slower * 20 * random.lognormvariate(0, 0.08) + (random.random() < 0.35) * 60, None


def junction(random, left=1, straight=1, told=True):
    exit, seconds = (3, left * 120) if random.random() < 1 / 3 else (2, straight * 20)
    return seconds * random.lognormvariate(0, 0.05), exit if told else None


def factors(usual, present, exit):
    """What a leg is multiplied by, at moments when a box has timed 12 to 40 vehicles."""
    random, noise, found = Random(1), Random(2), []
    road, slot = grid_city().segments[1], slot_of("weekday", 12, "clear")
    for count in range(12, 41):
        past = [
            (context_of(1, slot), NOON.toordinal() - 1 - n % 20 + n / 200, s, True, False, way)
            for n in range(120)
            for s, way in [usual(random)]
        ]
        (said,) = Model.from_history(past, NOON.date()).estimates.values()
        levels, waiting = {}, []
        for n in range(count):
            levels, waiting = with_vehicles(levels, [*waiting, (n, *present(random))], n, noise)
        nows = [replace(levels[way].as_of(count), exit=way) for way in levels if way]
        told = Told("box", 0, [(1, 0, now) for now in (*nows, of_all(levels, count))])
        pooled = weigh([said], exit, road)[0]
        question = messages.Question(1, 0, 1, 0, 1, slot, 8, 0, exit=exit)
        now = newest([told], question, messages.Reply(1, consensus=pooled), 0)
        reply = reply_to(1, Outcome([], Answer("box", 1, said), consensus=pooled))
        times = times_of(road, slot, reply, KnownLegs(), True)
        found.append(now_factor(times, now and now_of(now), 0))
    return found


@pytest.mark.parametrize(
    ("usual", "present", "exit", "least", "most"),
    [
        (lights, lights, None, 0.97, 1.05),
        (lights, partial(lights, slower=8), None, 3, 5.5),
        (junction, junction, 2, 0.99, 1.01),
        (junction, junction, 3, 0.99, 1.01),
        (junction, junction, None, 0.97, 1.05),
        (junction, partial(junction, told=False), 2, 0.99, 1.01),
        (junction, partial(junction, told=False), 3, 0.99, 1.01),
        (junction, partial(junction, left=3), 2, 0.99, 1.01),
        (junction, partial(junction, left=3), 3, 2.5, 3),
        (junction, partial(junction, left=3, straight=15, told=False), 2, 2, 15),
    ],
)
def test_now_is_compared_with_a_usual_time_of_the_same_kind(usual, present, exit, least, most):
    assert least < fmean(factors(usual, present, exit)) < most


def test_a_box_tells_each_exits_time_unless_that_road_is_withheld(box):
    left = [replace(one, next_segment=23) for one in vehicles()]
    ahead = [replace(one, id=None, seconds=50.0, next_segment=8) for one in vehicles(ago_s=60)]
    box.add([left + ahead])
    said = {now.exit: now.seconds for _, _, now in box.timed()}
    assert said == pytest.approx({8: 50, 23: 200, None: 100}, rel=0.05)
    hidden = box._stored.timing.roads(lambda road: road == 23)
    assert [now.exit for _, _, now in hidden] == [8, None]


def test_exits_keep_their_times_when_a_new_map_redraws_the_road(box):
    def turning(exit, seconds, count, ago_s):
        rows = vehicles(ago_s=ago_s, count=count)
        return [replace(one, id=None, seconds=seconds, next_segment=exit) for one in rows]

    box.add([turning(23, 200.0, 6, 300)])
    box.add([turning(8, 50.0, 6, 280)])
    roads = grid_city().segments.values()
    box.set_map(CityMap([replace(road, x=road.x + 0.3 * (road.segment == 7)) for road in roads]))
    box.add([turning(8, 50.0, 3, 260)])
    box.add([turning(23, 200.0, 1, 240)])
    said = {now.exit: now.seconds for _, _, now in box.timed() if now.exit}
    assert said == pytest.approx({8: 50, 23: 200}, rel=0.05)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("is_timed_first", [False, True])
@pytest.mark.parametrize("has_own_map", [False, True])
@pytest.mark.parametrize("usual_s", [40.0, 190.0, 140.0])
def test_it_follows_roads_that_are_split_or_joined(box, usual_s, has_own_map, is_timed_first):
    stretches = set(pairwise([0, 4, 8, 12, 16, 19, 24, 30, 33, 39]))
    city = drawn(stretches, False)
    own = drawn(stretches, False, first_id=10**6) if has_own_map else city
    box.set_map(city, AppIds(own, city))
    ids = {road.from_node: road.segment for road in own.segments.values()}
    for weeks in 1, 2, 3:
        past = vehicles(ids[0], ago_s=weeks * 7 * 86400 + 200, count=12)
        box.add([[replace(one, id=None, seconds=usual_s) for one in past]])
    rows = vehicles(ids[0]) + vehicles(ids[8]) + vehicles(ids[16])
    rows += [replace(one, seconds=50.0) for one in vehicles(ids[12], 60)]
    source = drawn(stretches ^ {(0, 4), (0, 1), (1, 4), (8, 12), (12, 16), (8, 16)}, False)
    city = build_after(city, source, match_roads(city, source, None, {}))
    box.add([rows[: is_timed_first * len(rows)]])
    box.set_map(city, AppIds(own, city))
    box.add([rows])
    while box.is_busy:
        box.work()
    found = {city.segments[road].from_node: s for (road, _), s in timed(box).items()}
    pieces = {0: 50, 1: 150} if usual_s < 100 else {}  # riders may know better how they differ
    assert found == pytest.approx({**pieces, 8: 250, 16: 200}, rel=0.05)
    piece = next(road for road in city.segments.values() if road.from_node == 0).segment
    for riders_s in usual_s / 4, usual_s / 10:
        said = now_at_a_keeper(box, piece, riders_s)
        expected_s = 50 if usual_s < 100 else riders_s * 200 / usual_s
        assert said.seconds == pytest.approx(expected_s, rel=0.12)
    assert usual_s < 100 or now_at_a_keeper(box, piece, 30, "rain") is None
    box.erase(Erasure(ids=[rows[0].id]))
    assert len(timed(box)) == 2 and now_at_a_keeper(box, piece, 30) is None


@unless_spared("a box that has no usual time cannot tell a jam from an uneven split (1262)")
def test_a_split_road_has_it_in_an_hour_that_is_new_to_the_box(box, struck):
    city = drawn({(0, 4), (4, 8)}, False)
    box.set_map(city, AppIds(city, city))
    old = next(road for road in city.segments.values() if road.from_node == 0).segment
    past = vehicles(old, ago_s=7 * 86400 + 200 + 7200 * struck, count=12)
    box.add([[replace(one, id=None, seconds=150.0) for one in past], vehicles(old)])
    source = drawn({(0, 1), (1, 4), (4, 8)}, False)
    city = build_after(city, source, match_roads(city, source, None, {}))
    box.set_map(city, AppIds(city, city))
    while box.is_busy:
        box.work()
    piece = next(road for road in city.segments.values() if road.from_node == 0).segment
    should(now_at_a_keeper(box, piece, 30), "it has no `now`")


def now_at_a_keeper(box, road, riders_s, weather="clear"):
    question = messages.Question(1, 0, 1, 0, road, slot_of("weekday", 11, weather), 8, 0)
    reply = messages.Reply(1, consensus=weigh([commuted(trips(24, riders_s))])[0])
    return newest([Told("box", 0, box.timed())], question, reply, 0)


@pytest.mark.parametrize(("age_s", "seconds"), [(60, 20), (720, 150)])
def test_a_turns_old_level_gives_way_to_the_roads_new_one(age_s, seconds):
    nows = Timed(20.0, 6, 1000 * age_s, exit=3), Timed(150.0, 24, 0)
    told = Told("box", 0, [(1, 0, now) for now in nows])
    question = messages.Question(1, 0, 1, 0, 1, 0, 8, 0, exit=3)
    assert newest([told], question, messages.Reply(1), 0).seconds == seconds


@pytest.mark.parametrize("jammed", [6, 12, 20, 27, 40])
@pytest.mark.parametrize("legs", [1, 3])
async def test_a_jam_whose_trips_are_in_the_model_already_counts_once(jammed, legs):
    said = commuted(trips(24, 50, 0.1) + trips(jammed, 200, 0.1))
    reply = reply_to(1, Outcome([], Answer("box", 1, said), consensus=weigh([said])[0]))
    reply.now = Now(200.0, 0, 24, "box")

    async def ask_all(contexts):
        return dict.fromkeys(contexts, reply)

    route = list(grid_city().segments.values())[:legs]
    trip = await ask_trip(route, NOON, "clear", ask_all, present_s=NOON_S)
    assert 0.7 < trip.seconds / legs / 200 < 1.1
