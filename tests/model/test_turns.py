"""A route uses the times of those who took its own turn, and naming turns gives no trip away."""

from itertools import cycle
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import replace

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.choosing import MOST_POOLED, worth_keeping
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.estimate import MOST_TURNS, Turn
from hivewise.model.history import EXIT, trips_of
from hivewise.model.publishing import Model, nowhere
from hivewise.model.stops import mean_s
from tests.model.test_confidence import DAY, TODAY, commuted, trips
from tests.model.test_routes import at

ROAD, AHEAD, LEFT = 2, 3, 50
ROADS = {n: Segment(n, a, b, 0, 0, 500, 36) for n, a, b in [(2, 2, 3), (3, 3, 4), (50, 3, 60)]}
SLOT = slot_of("weekday", 8, "clear")
CONTEXT = context_of(ROAD, SLOT)


def samples(ways):
    """One trip a day, up to today. `ways` has each exit's times."""
    driven = [(seconds, exit) for exit, times in ways.items() for seconds in times]
    Random(0).shuffle(driven)
    return [(CONTEXT, DAY - ago, s, True, False, exit) for ago, (s, exit) in enumerate(driven)]


def rider(ways, private=nowhere):
    return Model.from_history(samples(ways), TODAY, private=private).estimates[CONTEXT]


async def route_by(exit, *experts):
    route, offered = [ROADS[ROAD], ROADS[exit]], {CONTEXT: experts}
    offered[context_of(exit, SLOT)] = [commuted(trips(24, 40, 0.15))]
    return await ask_trip(route, at(8, 30), "clear", Oracle(offered, route).ask_all)


@pytest.mark.parametrize("queue_s", [55, 100, 400])
@pytest.mark.parametrize(("turning", "straight"), [(3, 2), (1, 1), (40, 1), (1, 40)])
async def test_each_turn_has_the_time_of_the_riders_who_take_it(queue_s, turning, straight):
    experts = [rider({LEFT: trips(40, queue_s, 0.15)})] * turning
    experts += [rider({AHEAD: trips(20, 40, 0.15)})] * straight
    for exit, seconds in (AHEAD, 40), (LEFT, queue_s):
        trip = await route_by(exit, *experts)
        assert trip.legs[0].seconds == pytest.approx(seconds, rel=0.05) and not trip.degraded
        assert weigh(experts, exit)[1:] == (0, False)


@pytest.mark.parametrize("queue_s", [55, 100, 400, 900])
@pytest.mark.parametrize(("turning", "straight"), [(30, 20), (6, 60), (60, 6)])
async def test_one_device_that_takes_both_turns_knows_both(queue_s, turning, straight):
    both = rider({LEFT: trips(turning, queue_s, 0.15), AHEAD: trips(straight, 40, 0.15)})
    for exit, seconds in (AHEAD, 40), (LEFT, queue_s):
        leg = (await route_by(exit, both)).legs[0]
        assert leg.seconds == pytest.approx(seconds, rel=0.1) and not leg.reply.consensus.stops


async def test_a_turn_that_queues_on_some_days_is_told_apart_though_its_median_is_the_same():
    queues = trips(28, 40, 0.1) + trips(12, 160, 0.1)
    both = [rider({LEFT: queues, AHEAD: trips(40, 40, 0.1)})]
    for experts in both, [rider({LEFT: queues}), rider({AHEAD: trips(40, 40, 0.1)})]:
        assert (await route_by(AHEAD, *experts)).high_s < 100
        assert (await route_by(LEFT, *experts)).high_s > 180


async def test_a_turn_that_nobody_took_is_labelled_and_an_unknown_turn_is_not():
    turning, box = rider({LEFT: trips(40, 100)}), rider({None: trips(40, 40)})
    trip = await route_by(AHEAD, turning)
    assert trip.degraded and trip.legs[0].reply.consensus.other_turn
    trip = await route_by(AHEAD, turning, turning, box)
    assert not trip.degraded and trip.legs[0].seconds == box.seconds


def test_where_the_turn_makes_no_difference_a_few_trips_are_pooled_with_the_rest():
    experts = [rider({None: trips(96, 40)}), rider({LEFT: trips(40, 40)})]
    assert weigh([*experts, rider({AHEAD: trips(3, 42)})], AHEAD)[0].experts == 3


def test_a_rider_who_took_the_turn_on_green_leaves_the_light_that_a_box_knows():
    box = rider({None: trips(64, 4, 0.1) + trips(32, 44, 0.2)})
    assert weigh([box, rider({AHEAD: trips(4, 4, 0.1)})], AHEAD)[0].stops.share > 0.25
    assert not weigh([box, rider({AHEAD: trips(60, 4, 0.1)})], AHEAD)[0].stops


def test_a_keeper_that_holds_those_worth_keeping_can_still_answer_for_a_rare_turn():
    experts = [rider({LEFT: trips(40, 100)})] * 100 + [rider({AHEAD: trips(3, 40)})]
    kept = [experts[place] for place in worth_keeping(experts, [DAY] * len(experts))]
    assert len(kept) <= 2 * MOST_POOLED and weigh(kept, AHEAD) == weigh(experts, AHEAD)


def test_an_exit_into_a_withheld_road_looks_like_no_exit_at_all():
    ahead, queue = trips(12, 40), trips(12, 100)
    for ways in {LEFT: queue}, {LEFT: queue, AHEAD: ahead}:
        untold = {None if exit == LEFT else exit: times for exit, times in ways.items()}
        assert rider(ways, private=lambda segment: segment == LEFT) == rider(untold)


def test_an_exit_is_withdrawn_when_its_road_is_and_the_rider_can_still_use_it():
    model = Model.from_history(samples({LEFT: trips(12, 100)}), TODAY)
    assert model.estimates[CONTEXT].turns == (Turn(LEFT),)
    model.apply(model.review(TODAY, 2, private=lambda segment: segment == LEFT))
    assert not model.estimates[CONTEXT].turns and model.own_estimate(CONTEXT).turns


@pytest.mark.parametrize("others_s", [[100], [100, 110], [41]])
def test_one_or_two_trips_by_another_exit_show_neither_it_nor_their_time_by_difference(others_s):
    ways = {AHEAD: trips(9, 40), LEFT: others_s}
    assert rider(ways) == rider({AHEAD: trips(9, 40) + others_s})


def test_a_lone_long_wait_does_not_show_in_its_turn():
    def said(*more):
        driven = samples({AHEAD: trips(12, 40, 0.1), LEFT: trips(5, 100, 0.1)})
        driven += [(CONTEXT, DAY - 8, seconds, True, False, LEFT) for seconds in more]
        return Model.from_history(driven, TODAY).estimates

    assert said(1500) == said()


def test_a_turns_figures_move_only_with_every_third_trip_that_takes_it():
    random, model, taken, seen = Random(1), Model(TODAY), 0, {}
    for ago, exit in zip(range(60, 0, -1), cycle([AHEAD, AHEAD, LEFT]), strict=False):
        seconds = (100 if exit == LEFT else 40) * random.lognormvariate(0, 0.1)
        model.apply(model.learn([(CONTEXT, DAY - ago, seconds, True, False, exit)], ago))
        if exit == LEFT and (taken := taken + 1) >= 3:
            own = model.estimates[CONTEXT].turns[-1].own
            assert own and seen.setdefault(taken // 3, own) == own
    assert len(set(seen.values())) > 2


def test_exits_beyond_the_most_count_as_untold():
    said = rider({100 + exit: trips(3, 40) for exit in range(12)})
    assert len(said.turns) == MOST_TURNS and said.count == 24


@pytest.mark.parametrize("seed", range(6))
def test_a_turns_figures_never_move_by_one_trip_however_its_trips_fall(seed):
    """They come late, several a day, and for longer than the model remembers."""
    random, model = Random(seed), Model(TODAY)
    said, behind, moves = None, set(), 0
    for n in range(200):
        exit = LEFT if random.random() < 0.2 else AHEAD
        seconds = (120 if exit == LEFT else 30) * random.lognormvariate(0, 0.15)
        day = DAY - (200 - n) // (1 + seed % 3) - random.randrange(3) + random.random()
        model.apply(model.learn([(CONTEXT, day, seconds, True, False, exit)], n))
        turns = model.estimates[CONTEXT].turns if CONTEXT in model.estimates else ()
        own = next((turn.own for turn in turns if turn.exit == LEFT), None)
        if own is not None and own != said:
            cell = model.cells[CONTEXT]
            held = set(trips_of(cell.history, EXIT, cell.exits.index(LEFT) + 1))
            assert len(held ^ behind) >= 3 or own.count != said.count  # as when a change is seen
            said, behind, moves = own, held, moves + 1
    assert moves > 4


def test_a_turn_that_nobody_has_taken_since_the_road_changed_is_no_longer_named():
    driven = [
        (CONTEXT, DAY - ago, (150 if ago < 15 else 50) + ago % 3, True, False, exit)
        for ago in range(55)
        for exit in [LEFT if ago > 15 and ago % 5 == 2 else AHEAD]
    ]
    said = Model.from_history(driven, TODAY).estimates[CONTEXT]
    assert [turn.exit for turn in said.turns] == [AHEAD]


def test_a_rider_who_takes_to_another_turn_keeps_the_time_of_the_first():
    driven = [(CONTEXT, DAY - ago, 150 + ago % 3, True, False, LEFT) for ago in range(15)]
    driven += [(CONTEXT, DAY - ago, 50 + ago % 3, True, False, AHEAD) for ago in range(15, 55)]
    said = Model.from_history(driven, TODAY).estimates[CONTEXT]
    assert [turn.own.seconds for turn in said.turns] == pytest.approx([51, 151], rel=0.02)


def test_two_stops_by_another_exit_show_in_no_figure():
    said = rider({AHEAD: trips(10, 40, 0.05), LEFT: [170, 190]})
    assert said.seconds == pytest.approx(40, rel=0.05)
    assert said.stops is None and said.turns == (Turn(AHEAD),)
    assert said == rider({AHEAD: trips(10, 40, 0.05), LEFT: [230, 260]})


def test_two_slow_trips_with_no_known_exit_are_not_taken_to_have_gone_another_way():
    quick, slow = [7.22, 9.45, 10.07], [19.0, 20.13]
    said = rider({AHEAD: quick, None: slow})
    assert said.turns == (Turn(AHEAD),)
    assert mean_s(weigh([said], AHEAD)[0].stops) == pytest.approx(fmean(quick + slow), rel=0.15)


def test_a_turn_that_has_changed_keeps_its_figures_though_the_whole_missed_the_change():
    lefts = {2: 2, 4: 1, 7: 2, 9: 1, 11: 1, 13: 2, 15: 1, 17: 2, 21: 1, 23: 1}
    driven = [
        (CONTEXT, DAY - 25 + n + k / 9, seconds, True, False, LEFT if left else AHEAD)
        for n in range(25)
        for k in range(3)
        for left in [k < lefts.get(n, 0)]
        for seconds in [(120 if left else 30) * (1 + (n >= 20)) * (0.9 + (9 * n + 3 * k) % 7 / 30)]
    ]
    said = Model.from_history(driven, TODAY).estimates[CONTEXT]
    assert weigh([said], AHEAD)[0].seconds == pytest.approx(60, rel=0.1)


@pytest.mark.parametrize("green", [3, 4, 6])
def test_a_turn_whose_few_trips_all_met_green_keeps_the_roads_light(green):
    driven = [(ago, 20 + ago % 4 + 60 * (ago % 3 == 1), AHEAD) for ago in range(60)]
    driven += [(9 * n, 20 + n % 4, LEFT) for n in range(green)]
    driven = [(CONTEXT, DAY - ago, seconds, True, False, exit) for ago, seconds, exit in driven]
    said = Model.from_history(driven, TODAY).estimates[CONTEXT]
    assert weigh([said], LEFT)[0].stops.share > 0.25


@pytest.mark.parametrize("queue_s", [42, 70, 150])
@pytest.mark.parametrize("exit", [AHEAD, LEFT])
@pytest.mark.parametrize(("turning", "straight"), [(3, 2), (2, 3), (8, 4), (2, 2)])
async def test_a_queue_that_reaches_back_two_roads_is_labelled(turning, straight, exit, queue_s):
    before = [rider({ROAD: trips(24, s)}) for s in [queue_s] * turning + [40] * straight]
    last = [rider({LEFT: trips(24, 100)})] * turning + [rider({AHEAD: trips(24, 40)})] * straight
    offered = {context_of(1, SLOT): before, CONTEXT: last, context_of(exit, SLOT): before[-1:]}
    route = [Segment(1, 1, 2, 0, 0, 500, 36), ROADS[ROAD], ROADS[exit]]
    trip = await ask_trip(route, at(8, 30), "clear", Oracle(offered, route).ask_all)
    assert trip.degraded == (trip.vouched_share < 1) == (queue_s > 42)


@pytest.mark.parametrize("back", [1, 3])
@pytest.mark.parametrize("is_one_device", [False, True])
@pytest.mark.parametrize("by_turn", [False, True])
async def test_so_is_one_that_reaches_further_or_that_one_device_met(by_turn, is_one_device, back):
    ways = trips(24, 200), trips(24, 40)
    before = [rider({ROAD: times}) for times in ways for _ in range(3)]
    before = [rider({ROAD: ways[0] + ways[1]})] if is_one_device else before
    before = [replace(one, turns=()) for one in before]
    route = [Segment(100 + n, 100 + n, 101 + n, 0, 0, 500, 36) for n in range(back)]
    offered = {context_of(road.segment, SLOT): before for road in route}
    offered[CONTEXT] = [rider({LEFT: ways[not by_turn], AHEAD: ways[1]})]
    offered[context_of(AHEAD, SLOT)] = [commuted(ways[1])]
    route += [ROADS[ROAD], ROADS[AHEAD]]
    trip = await ask_trip(route, at(8, 30), "clear", Oracle(offered, route).ask_all)
    assert trip.degraded == by_turn and (trip.seconds * trip.vouched_share < 100) == by_turn


async def test_a_queue_for_a_withheld_road_is_not_taken_for_another_turns():
    def rider(ways, withheld=LEFT):
        model = Model.from_history(samples(ways), TODAY, roads=ROADS, private=withheld.__eq__)
        return model.estimates[CONTEXT]

    assert rider({LEFT: trips(24, 60)}) == rider({None: trips(24, 60)})
    queueing = rider({LEFT: trips(24, 200)})
    assert queueing == rider({AHEAD: trips(24, 200)}, AHEAD)
    assert queueing.turns == (Turn(ROAD),) and (await route_by(AHEAD, queueing)).degraded
    trip = await route_by(AHEAD, queueing, queueing, commuted(trips(6, 40)))
    assert trip.legs[0].seconds == pytest.approx(40, rel=0.1) and trip.degraded
    assert (await route_by(LEFT, queueing, queueing, commuted(trips(6, 40)))).degraded
    assert not (await route_by(AHEAD, queueing, rider({AHEAD: trips(6, 40)}))).degraded


@pytest.mark.parametrize("has_cleared", [False, True])
@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("days", [4, 8])
async def test_one_jammed_morning_is_neither_a_turns_time_nor_lights(days, told, has_cleared):
    """A sensor has timed the roads for weeks. Today's vehicles may have told their exits."""
    random, route = Random(1), [Segment(n, n, n + 1, 0, 0, 500, 36) for n in range(5)]
    times = [(7 * (1 + n % days), 40) for n in range(6 * days)]
    times += [(0, 133)] * 6 + [(0, 40)] * 4 * has_cleared
    rows = [
        (context_of(n, SLOT), DAY - ago, s * random.uniform(0.9, 1.1), True, False, exit)
        for n in range(5)
        for ago, s in times
        for exit in [n + 1 if told and not ago else None]
    ]
    offered = {c: [said] for c, said in Model.from_history(rows, TODAY).estimates.items()}
    trip = await ask_trip(route, at(8, 30), "clear", Oracle(offered, route).ask_all)
    assert trip.seconds == pytest.approx(200, rel=0.1)


def test_a_rare_turn_keeps_a_queue_that_it_meets_now_and_then():
    both = rider({LEFT: [*trips(6, 40, 0.05), 230, 240, 250], AHEAD: trips(45, 40, 0.05)})
    assert weigh([both], LEFT)[0].high_s > 200 and weigh([both], AHEAD)[0].stops is None


@pytest.mark.parametrize("legs", [1, 2])
async def test_a_line_that_begins_just_before_the_lights_meets_all_of_their_waits(legs):
    route = [replace(ROADS[ROAD], signal=True), ROADS[AHEAD]][:legs]
    offered = {CONTEXT: [commuted(trips(12, 40, 0.05) + trips(18, 100, 0.05))]}
    offered[context_of(AHEAD, SLOT)] = [commuted(trips(24, 40, 0.05))]
    ask_all = Oracle(offered, route).ask_all
    trip = await ask_trip(route, at(8, 30), "clear", ask_all, shares={0: 0.15})
    assert trip.seconds == pytest.approx(6 + 60 + 40 if legs == 2 else 15, rel=0.15)
