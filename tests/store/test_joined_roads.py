"""Stories of roads that are joined, split, closed and opened. `winding.py` plays random ones."""

from datetime import UTC, datetime, timedelta
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hivewise.maps.building import build_after, match_roads
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.lines import Line
from hivewise.model.observation import Observation
from hivewise.node.ids import AppIds
from hivewise.node.store.learn.freshness import Freshness
from tests.store.make_misled import MORNINGS, times_of
from tests.store.trips import erase, shown
from tests.store.winding import corner, drawn, in_degrees, source_id

JUNCTIONS = {0, 4, 11, 14, 23, 28, 36, 38, 44, 55}


def cut_at(junctions, has_lines=False, without=(), **named):
    return drawn(set(pairwise(sorted(junctions))) - set(without), has_lines, **named)


def after(city, *sources):
    for source in sources:
        city = build_after(city, source, match_roads(city, source, None, {}))
    return city


def on(stretch, seconds, later_s=0, times=MORNINGS, **named):
    id, later = source_id(stretch), timedelta(seconds=later_s)
    return [Observation(id, time + later, "clear", seconds, **named) for time in times]


def test_one_vehicles_legs_are_one_trip_though_they_come_apart_and_have_no_name(start):
    store = start(city=after(cut_at(JUNCTIONS | {17, 20}), cut_at(JUNCTIONS)))
    legs = [on((a, a + 3), 50, 50 * n) for n, a in enumerate((14, 17, 20))]
    for n, journey in enumerate(zip(*legs, strict=True), 1):
        for leg in journey:
            store.add([[leg]])
        assert times_of(store) == pytest.approx({14023: 150} if n >= 3 else {}, rel=0.05)


@pytest.mark.parametrize("size", [1, 6])
def test_journeys_whose_further_leg_never_comes_count_once_later_ones_have(start, size):
    store = start(city=after(cut_at(JUNCTIONS | {22}), cut_at(JUNCTIONS)))
    legs = [replace(o, journey=f"{o.time}") for o in on((14, 22), 80, next_segment=22023)]
    for first in range(0, 6, size):
        store.add([legs[first : first + size]])
    assert times_of(store) == pytest.approx({14023: 90}, rel=0.05)


def test_a_stream_of_vehicles_has_no_busy_road_learned_again(start, reads):
    def vehicle(n):
        times = [MORNINGS[0] + timedelta(seconds=50 * n)]
        return on((14, 18), 200 + n % 9, 0, times) + on((18, 23), 40, 200 + n % 9, times)

    store = start(city=after(cut_at(JUNCTIONS | {18}), cut_at(JUNCTIONS)))
    store.add([[leg for n in range(400) for leg in vehicle(n)]])
    for n in range(400, 404):
        store.add([vehicle(n)])
    assert not reads and times_of(store) == pytest.approx({14023: 244}, rel=0.05)


@pytest.mark.parametrize("label", ["journey", "source"])
def test_one_drive_is_one_trip_though_each_leg_has_a_name_of_its_own(start, label):
    store = start(city=after(cut_at(JUNCTIONS | {17, 20}), cut_at(JUNCTIONS)))
    for n, a in enumerate((14, 17, 20)):
        store.add([on((a, a + 3), 57, 57 * n, MORNINGS[:1], **{label: str(n)})])
    assert not shown(store)


def test_logs_that_come_a_road_at_a_time_are_added_up(start, monkeypatch):
    monkeypatch.setattr("hivewise.node.store.rows.table._ROWS_A_SCAN", 5)
    store = start(city=after(cut_at(JUNCTIONS | {18}), cut_at(JUNCTIONS)))
    for log in on((14, 18), 200), on((18, 23), 40, 200):
        store.add([log])
    assert times_of(store) == pytest.approx({14023: 240}, rel=0.05)


@pytest.mark.parametrize("moved_to", [22, 20])
def test_a_road_that_takes_over_part_of_its_neighbour_gets_only_that_part(start, moved_to):
    store = start(city=(first := cut_at(JUNCTIONS)))
    store.add(
        [[leg for n in range(3) for leg in on((14, 23), 450, 700 * n)] + on((23, 28), 40, 450)]
    )
    store.set_map(after(first, cut_at(JUNCTIONS ^ {23, moved_to})))
    true_s = 40 + 50 * (23 - moved_to)
    assert times_of(store)[source_id((moved_to, 28))] == pytest.approx(true_s, rel=0.1)


@pytest.mark.parametrize("has_lines", [False, True])
def test_a_join_and_a_split_give_no_trip_to_the_far_end(start, has_lines):
    first, *later = (cut_at(JUNCTIONS | more, has_lines) for more in ({45}, set(), {54}))
    (store := start(city=first)).add([on((44, 45), 90)])
    store.set_map(after(first, *later))
    assert not shown(store) and not erase(store, segments=[source_id((54, 55))]).erased


def test_a_closed_road_with_no_line_is_named_and_not_erased_on_a_guess(start):
    city = after(cut_at(JUNCTIONS, True), cut_at(JUNCTIONS, True, [(14, 23)]))
    (store := start(city=city)).add([on((14, 23), 90)])
    for place, expected in (13.5, (0, [14023])), (18.5, (6, [])):
        lon, lat = in_degrees(corner(place))
        erased = erase(store, area=Area(lon=lon, lat=lat, radius_m=20))
        assert (erased.erased, erased.unplaced) == expected


def test_an_area_in_the_apps_metres_hides_a_new_road_of_a_map_in_degrees(start):
    own = cut_at(JUNCTIONS, moved=5000 + 700j)
    city = after(own, cut_at(JUNCTIONS | {70, 72}, True))
    store, centre = start(city=city, ids=AppIds(own, city)), corner(71) + 5000 + 700j
    store.add([on((70, 72), 30) + on((0, 4), 50)])
    store.set_private_areas([area := Area(centre.real, centre.imag, 50)])
    assert times_of(store).keys() == {4} and erase(store, area=area).erased == 6


@pytest.mark.parametrize("has_lines", [False, True])
def test_a_road_that_returns_a_little_off_has_its_trips_again(start, has_lines):
    (store := start(city=(first := cut_at(JUNCTIONS, has_lines)))).add([on((14, 23), 90)])
    closed, surveyed = (
        cut_at(JUNCTIONS, has_lines, [(14, 23)]),
        cut_at(JUNCTIONS, has_lines, moved=2j),
    )
    store.set_map(after(first, closed, CityMap(
        [*closed.segments.values(), surveyed.segments[14023]],
        geographic=has_lines, lines={**surveyed.lines, **closed.lines},
    )))  # fmt: skip
    assert times_of(store).keys() == {14023}


def test_a_road_that_returns_between_other_junctions_is_put_in_doubt():
    lone = Segment(7, 900, 901, 0, 5000, 300, 30)
    town = list(cut_at(JUNCTIONS).segments.values())
    city = after(CityMap([*town, lone]), CityMap(town))
    found = match_roads(city, CityMap([*town, Segment(8, 902, 903, 1, 5000, 300, 30)]), None, {})
    assert found.doubts == {7: (8,)}


def test_both_directions_of_a_loop_return_under_their_ids():
    town = cut_at(JUNCTIONS, True)
    loop = [replace(town.segments[4], segment=id, to_node=0) for id in (1, 2)]
    line = Line.of([10**8, 10**8 - 9000, 10**8], [0, -9000, 0], [2], [0, 999, 0])
    lines = {**town.lines, 1: line, 2: replace(line, backward=True)}
    first = CityMap([*town.segments.values(), *loop], geographic=True, lines=lines)
    assert after(first, town, first).segments.keys() == first.segments.keys()


@pytest.mark.parametrize("is_csv", [False, True])
def test_apps_with_the_first_map_may_name_new_roads_after_it_was_built_again(is_csv):
    (first := cut_at(JUNCTIONS)).is_csv = is_csv
    again = build_after(first, first, match_roads(first, first, None, {4: None}))
    ids = AppIds(first, after(again, cut_at(JUNCTIONS | {60})))
    assert ids.is_open(55060) and ids.is_open(4) == is_csv != ids.same


@pytest.mark.parametrize("same", ["ids", "junctions", None])
def test_an_old_files_road_keeps_the_id_that_the_operator_gave_it(same):
    def file(n):
        first_id, first_junction = (
            1000 * (min(n, 1) if same == kind else n) for kind in ("ids", "junctions")
        )
        ends = ((i, first_junction + i, first_junction + i + 1) for i in range(20 + n))
        return CityMap(
            Segment(first_id + i, a, b, 500 * i + i * i, 200 * (i == 5 and n > 1), 500 + 2 * i, 36)
            for i, a, b in ends
        )

    city = file(0)
    for n in range(1, 6):
        moved = {5: min(file(n).segments) + 5}
        city = build_after(city, file(n), match_roads(city, file(n), None, moved))
    ids = AppIds(file(1), city)
    assert ids.permanent(1009) == 9
    assert ids.permanent(1005) == 5


def test_no_exit_shows_an_erased_road_that_was_named_under_two_surveys(start):
    store = start(city=(first := cut_at(JUNCTIONS)))
    store.add([on((0, 4), 50, next_segment=4011)])
    store.set_map(after(first, cut_at(JUNCTIONS, moved=1)))
    store.add([on((4, 11), 70, 900)])
    erase(store, segments=[4011])
    assert store._stored.roads.segments() == {4}


def just_now(segment):
    times = (datetime.now(UTC) - timedelta(seconds=400 + 10 * n) for n in range(8))
    return [[Observation(segment, time, "clear", 300) for time in times]]


def test_vehicles_on_a_road_that_the_network_lacks_give_no_other_road_a_now(start):
    city, own = cut_at(JUNCTIONS), cut_at(JUNCTIONS, first_id=10**6)
    own = CityMap([*own.segments.values(), Segment(4, 900, 901, 0, 9000, 400, 30)])
    (store := start(city=city, ids=AppIds(own, city))).add(just_now(4) + just_now(1_004_011))
    assert [road[0] for road in store.timed()] == [4011]


def test_now_follows_its_road_to_a_new_id(start):
    (store := start(city=cut_at(JUNCTIONS))).add(just_now(4011))
    store.set_map(cut_at(JUNCTIONS, first_id=4007))
    assert [road[0] for road in store.timed()] == [8018]


def test_a_time_that_is_impossible_in_the_devices_mode_is_not_published(start):
    (store := start(city=cut_at(JUNCTIONS), mode="walk")).add([on((0, 4), 30) + on((4, 11), 500)])
    assert times_of(store).keys() == {4011}


def test_a_pause_that_is_told_later_moves_an_answer_only_with_more_trips(start):
    store, [slow] = start(city=cut_at(JUNCTIONS)), on((0, 4), 85, 9, MORNINGS[:1], id="slow")
    store.add([[*on((0, 4), 60)[:5], slow]])
    before = shown(store)
    store.add([[replace(slow, paused=True)]])
    assert shown(store) == before
    store = start(city=store.city)
    assert shown(store) == before
    store.add([on((0, 4), 60, 99)[:3]])
    assert all(estimate.high_s < 70 for estimate in shown(store).values()) and shown(store)


def test_such_a_leg_leaves_the_answer_at_once_if_it_is_erased(start):
    store, [slow] = start(city=cut_at(JUNCTIONS)), on((0, 4), 85, 9, MORNINGS[:1], id="slow")
    store.add([[*on((0, 4), 60)[:5], slow]])
    store.add([[replace(slow, paused=True)]])
    erase(store, ids=["slow"])
    assert all(estimate.high_s < 70 for estimate in shown(store).values()) and shown(store)


def test_a_journey_elsewhere_in_the_same_hour_moves_no_answer(start):
    city = cut_at(JUNCTIONS | set(range(300, 330, 3)))
    store, days = start(city=city, freshness=Freshness(UTC)), [t.replace(2020) for t in MORNINGS]
    for road, minute in ((0, 4), 0), ((44, 55), 59.99):  # the shift takes one of them out
        slow = on(road, 170, 60 * minute, [days[0].replace(minute=0)], mode="car")
        store.add([on(road, 120, 0, days[1:], mode="car") + slow])
    before = shown(store)
    store.add(
        [[leg for a in range(300, 324, 3) for leg in on((a, a + 3), 30, 10 * (a - 290), days[:1])]]
    )
    assert len(before) == 2 and shown(store) == before
