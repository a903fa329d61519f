"""A trip from a routing engine's line, at a full date and time, or to arrive by one."""

import datetime as dt
import math
from random import Random
from zoneinfo import ZoneInfo

import polyline
import pytest

from hivewise import BadRequest, Reply
from hivewise.api.hours import in_other_hour
from hivewise.api.questions import Route
from hivewise.api.trips import ask_arrival, ask_trip
from hivewise.api.when import When
from hivewise.matching.course import finished
from hivewise.matching.roads import Roads
from hivewise.matching.routes import match_line
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, describe_slot, slot_of, split
from tests.client.town import MONDAY, http
from tests.rides.grid import START, ZIGZAG, drive, grid, place, segments

LINE = [place(corner) for corner in ZIGZAG]
SHAPE = {"type": "LineString", "coordinates": LINE}
FEATURE = {"type": "Feature", "properties": {}, "geometry": SHAPE}
OWN = {"weather": "clear", "hop_limit": 0, "deadline_ms": 5000}
ROADS = [Segment(n, n, n + 1, 0, 0, 500, 36) for n in range(30)]
SPREAD = 0.25


async def test_a_line_in_any_form_is_the_same_trip_as_its_segments(box):
    node, client = box
    plain = await client.trip(segments(ZIGZAG), "08:20", **OWN)
    for line in [
        polyline.encode(LINE, 5, geojson=True),
        polyline.encode(LINE, 6, geojson=True),
        SHAPE,
        FEATURE,
        {"type": "FeatureCollection", "features": [FEATURE]},
        {"type": "MultiLineString", "coordinates": [LINE[:4], LINE[3:]]},
        [(*point, 120.5) for point in LINE],
    ]:
        trip = await client.trip(line=line, time="08:20", **OWN)
        assert [leg.segment for leg in trip.legs] == segments(ZIGZAG) and not trip.off_map_m
        assert trip.seconds == pytest.approx(plain.seconds, rel=0.002)
    body = OWN | {"line": SHAPE, "arrive_by": "2027-01-04T08:00:00Z"}
    status, trip = await http(f"{node.api}/v1/trip", "POST", node.token, json=body)
    assert status == 200 and trip["leave_at"].startswith("2027-01-04T08:5")
    assert trip["leave_at"].endswith("+01:00")


async def test_a_line_counts_only_its_part_of_a_road_and_all_that_is_off_the_map(box):
    _, client = box
    for week in range(6):
        await client.ride(drive(ZIGZAG, 40, start=START - dt.timedelta(weeks=week)), "car")

    async def trip(*corners):
        return await client.trip(line=list(map(place, corners)), time="08:30", **OWN)

    whole, part = await trip((3, 1), (6, 1)), await trip((3.75, 1), (5.5, 1))
    assert [leg.seconds / whole.legs[1].seconds for leg in part.legs] == pytest.approx(
        [0.25, 1, 0.5], abs=0.01
    )
    assert part.seconds == pytest.approx(70, rel=0.1)
    inside, beyond = await trip((5, 1), (7, 1)), await trip((5, 1), (7, 1), (8.5, 1))
    assert beyond.off_map_m == pytest.approx(300, abs=2) and len(beyond.legs) == 2
    assert beyond.seconds > inside.seconds + 22


@pytest.mark.parametrize("blocks", [0.3, 0.5, 1, 3])
def test_a_line_keeps_its_way_into_a_side_street_and_back(blocks):
    line = [list(place(corner)) for corner in [(0, 0), (2, 0), (2, blocks), (2, 0), (5, 0)]]
    planned = finished(match_line(Roads(grid(), "car"), line))
    assert sum(planned.shares) == pytest.approx(5 + 2 * blocks, abs=0.02)


async def test_a_full_time_is_put_on_the_citys_clock(box):
    _, client = box
    late = dt.datetime(2027, 1, 8, 23, 30, tzinfo=dt.UTC)
    for time in (late, "2027-01-08T23:30:00Z", "2027-01-09T00:30", dt.datetime(2027, 1, 9, 0, 30)):
        trip = await client.trip(segments(ZIGZAG), time, also_at=["01:00"], **OWN)
        assert trip.legs[0].enters == dt.datetime(2027, 1, 9, 0, 30) and trip.leave_at is None
        assert trip.also[0].legs[0].enters == dt.datetime(2027, 1, 9, 1)


async def test_a_wrong_trip_is_refused_with_its_cause(box):
    good = {"line": SHAPE, "time": "08:00"}
    for change, cause in [
        ({"line": None}, "or else a line"),
        ({"segments": [1]}, "or else a line"),
        ({"time": None}, "either a time"),
        ({"arrive_by": "09:00"}, "either a time"),
        ({"time": None, "arrive_by": "09:00", "also_at": ["08:00"]}, "does not go with"),
        ({"time": "2027-01-05T08:00", "date": MONDAY}, "one date"),
        ({"time": "2027-01-05"}, "not a date and a time"),
        ({"time": None, "arrive_by": "0001-01-01T00:00"}, "years 1 to 9999"),
        ({"line": "not a line"}, "is neither"),
        ({"line": polyline.encode(LINE, geojson=True) + "?"}, "cut short"),
        ({"line": ""}, "two different points"),
        ({"line": {"routes": []}}, "`geometry`"),
        ({"line": {"type": "LineString", "coordinates": [1, 2]}}, "longitude, latitude"),
        ({"line": {"type": "FeatureCollection", "features": [FEATURE] * 2}}, "2 lines"),
        ({"line": [point[::-1] for point in LINE]}, "longitude first"),
        ({"line": [[5e5, 6e6], [5e5, 7e6]]}, "not longitudes"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            await box[1].trip(**good | change | OWN)


def network(seconds_by_hour, rounds):
    async def ask_all(contexts):
        rounds.append(contexts)
        return {context: reply(context) for context in contexts}

    def reply(context):
        seconds = seconds_by_hour.get(describe_slot(split(context)[1])[1], 40)
        wide = math.exp(1.2816 * SPREAD)
        return Reply(0, "answer", [], None, seconds, seconds / wide, seconds * wide, degraded=False)

    return ask_all


@pytest.mark.parametrize(
    ("hours", "most_rounds"), [({}, 1), ({7: 60, 8: 80}, 1), ({6: 400, 7: 600, 8: 500}, 4)]
)
@pytest.mark.parametrize("minute", [0, 25, 50])
async def test_it_finds_the_latest_departure_that_is_in_time(hours, most_rounds, minute):
    arrives, rounds = dt.datetime(2027, 1, 4, 8, minute), []
    trip = await ask_arrival(ROADS, arrives, "clear", network(hours, rounds))
    asked = [context for contexts in rounds for context in contexts]
    assert len(rounds) <= most_rounds and len(asked) == len(set(asked))
    later = trip.leave_at + dt.timedelta(seconds=60)
    same = await ask_trip(ROADS, trip.leave_at, "clear", network(hours, []), also_at=[later])
    assert trip.legs == same.legs and trip.high_s <= (arrives - trip.leave_at).total_seconds()
    assert same.also[0].high_s > (arrives - later).total_seconds()


@pytest.mark.parametrize(("seconds", "most_rounds"), [(40, 1), (50, 1), (54, 1), (70, 2), (120, 2)])
async def test_a_route_of_many_hours_needs_few_rounds(seconds, most_rounds):
    roads, rounds = [Segment(n, n, n + 1, 0.0, 0.0, 700.0, 40.0) for n in range(500)], []
    ask_all = network(dict.fromkeys(range(24), seconds), rounds)
    trip = await ask_trip(roads, dt.datetime(2027, 1, 4, 2, 10), "clear", ask_all)
    assert [leg.seconds for leg in trip.legs] == [seconds] * 500
    assert len(rounds) <= most_rounds and len(rounds[0]) <= 4 * 500


@pytest.mark.parametrize(
    ("zone", "day"),
    [("Australia/Lord_Howe", (2027, 4, 3)), ("Pacific/Chatham", (2027, 4, 3)),
     ("America/St_Johns", (2010, 3, 13))],
)  # fmt: skip
async def test_legs_follow_a_clock_that_changes_at_an_odd_minute(zone, day):
    roads, clock = [Segment(n, n, n + 1, 0.0, 0.0, 700.0, 40.0) for n in range(500)], ZoneInfo(zone)
    leaves = dt.datetime(*day, 23, 10)
    trip = await ask_trip(roads, leaves, "clear", network({}, []), zone=clock)
    start_s = leaves.replace(tzinfo=clock).timestamp()
    shown = [dt.datetime.fromtimestamp(start_s + 40 * n, clock) for n in range(500)]
    assert len({time.utcoffset() for time in shown}) == 2
    assert [leg.enters for leg in trip.legs] == [time.replace(tzinfo=None) for time in shown]


async def test_nine_riders_in_ten_who_leave_then_are_on_time():
    arrives, random = dt.datetime(2027, 1, 4, 13), Random(1)
    trip = await ask_arrival(ROADS, arrives, "clear", network({}, []))

    def driven_s():
        day = random.gauss(0, SPREAD * math.sqrt(0.2))
        return sum(40 * random.lognormvariate(day, SPREAD * math.sqrt(0.8)) for _ in ROADS)

    on_time = sum(driven_s() <= (arrives - trip.leave_at).total_seconds() for _ in range(2000))
    assert 0.88 < on_time / 2000 < 0.97


async def test_the_hour_that_the_clocks_skip_is_no_time_to_travel_in():
    arrives, zone = dt.datetime(2027, 3, 28, 3, 5), ZoneInfo("Europe/Copenhagen")
    trip = await ask_arrival(ROADS, arrives, "clear", network({}, []), zone=zone)
    assert (arrives - trip.leave_at).total_seconds() == pytest.approx(3600 + trip.high_s, abs=10)


@pytest.mark.parametrize("field", ["time", "arrive_by"])
@pytest.mark.parametrize("time", ["2027-01-04T00:05", "2027-01-03T23:55"])
def test_hours_round_midnight_are_asked_for_their_own_dates(field, time):
    when = When.of(Route(weather="clear", **{field: time}), MONDAY, dt.UTC)
    slots = slot_of("weekend", 23, "clear"), slot_of("weekday", 0, "clear")
    assert [when.date_of(context_of(1, slot)).day for slot in slots] == [3, 4]


@pytest.mark.parametrize("day", range(7))
@pytest.mark.parametrize("times", [["00:01"], ["23:59"], ["00:00", "23:30"], ["23:55", "00:20"]])
async def test_each_leg_is_asked_about_for_the_dates_of_its_own_clock(day, times):
    """Each date has a time of its own, so a leg shows which two it was told of."""
    date = MONDAY + dt.timedelta(day)
    when = When.of(Route(weather="clear", time=times[0], also_at=times[1:]), date, dt.UTC)

    def seconds(date):
        return 60 * 1.5 ** (date - MONDAY).days

    async def ask_all(contexts):
        times_s = {context: seconds(when.date_of(context)) for context in contexts}
        return {c: Reply(0, "answer", [], None, s, s, s) for c, s in times_s.items()}

    how = {"also_at": when.also_at, "first_hour": when.first_hour}
    trip = await ask_trip(ROADS[:8], when.time, "clear", ask_all, **how)
    for leg in [leg for one in (trip, *trip.also) for leg in one.legs]:
        own_s, other_s = seconds(leg.enters.date()), seconds(in_other_hour(leg.enters).date())
        weight = abs(leg.enters.minute / 60 + leg.enters.second / 3600 - 0.5)
        assert leg.seconds == pytest.approx(own_s * (other_s / own_s) ** weight, rel=0.001)


async def test_a_hole_between_two_segments_is_guessed(box):
    _, client = box
    for week in range(6):
        await client.ride(drive(ZIGZAG, 40, start=START - dt.timedelta(weeks=week)), "car")
    ids = segments(ZIGZAG)[1:-1]
    whole, holed = [await client.trip(one, "08:30", **OWN) for one in (ids, ids[:1] + ids[-1:])]
    assert (whole.off_map_m, whole.from_free_flow) == (0, 0)
    assert holed.off_map_m > 500 and holed.from_free_flow == 1
    assert [leg.segment for leg in holed.legs] == [ids[0], ids[-1]]
    assert holed.seconds == pytest.approx(whole.seconds, rel=0.35)
    assert (await client.trip(ids[:1] * 3, "08:30", **OWN)).off_map_m


async def test_so_is_one_beside_a_road_that_the_map_lacks(box):
    ids, unknown = segments(ZIGZAG), 987_654
    whole, lacking, holed = [
        await box[1].trip(one, "08:30", **OWN)
        for one in (ids, [*ids[:2], unknown, *ids[3:]], [ids[0], unknown, ids[-1]])
    ]
    assert (lacking.off_map, lacking.off_map_m) == ([unknown], 0)
    assert holed.off_map == [unknown] and holed.off_map_m > 500
    assert holed.seconds == pytest.approx(whole.seconds, rel=0.35)


async def test_a_time_to_leave_in_the_second_pass_of_autumns_hour_has_its_offset(box):
    trip = await box[1].trip(segments(ZIGZAG), arrive_by="2027-10-31T03:01", **OWN)
    assert (trip.leave_at.hour, trip.leave_at.utcoffset()) == (2, dt.timedelta(hours=1))
    usual = await box[1].trip(segments(ZIGZAG), arrive_by="2027-10-30T03:01", **OWN)
    assert usual.leave_at.tzinfo is None
