"""From a timetable and positions to observations, with real feeds' habits."""

import datetime as dt
import os
import re

import msgspec
import pytest
from google.transit.gtfs_realtime_pb2 import FeedMessage

from bench.rides.buses import encoded
from hivewise.files.table import FileError
from hivewise.model.context import MODES
from hivewise.model.lines import DEGREE_M
from hivewise.transit.courses import Courses
from hivewise.transit.feeding import feeding
from hivewise.transit.gtfs import read_gtfs
from hivewise.transit.hops import map_of_stops
from hivewise.transit.positions import Snapshot, snapshot_of
from hivewise.transit.timing import Seen, Timing
from hivewise.transit.tracing import Trace
from tests.rides.grid import grid, place, segments
from tests.transit.agency import MORNING, STOPS, WAY, files, journey, write_gtfs


@pytest.fixture
def courses(tmp_path):
    def make(city=None, **named):
        timetable = read_gtfs(write_gtfs(tmp_path / "gtfs.zip", **named))
        return Courses(timetable, city or map_of_stops(timetable, MODES))

    return make


def timed(courses, snapshots):
    timing = Timing(courses, {}, "clear")
    return [row for snapshot in snapshots for row in timing.take(snapshot)]


def seconds(rows):
    return [row.seconds for row in rows]


@pytest.mark.parametrize("shape", [True, False])
@pytest.mark.parametrize(("every_s", "least"), [(5, 8), (120, 6)])
def test_each_hop_but_those_at_the_ends_is_timed(courses, shape, every_s, least):
    rows = timed(courses(shape=shape, kind=0), journey(every_s=every_s))
    assert least <= len(rows) <= len(STOPS) - 3 and {row.mode for row in rows} == {"tram"}
    assert seconds(rows) == pytest.approx([90] * len(rows), abs=5)


@pytest.mark.parametrize("shape", [True, False])
def test_on_a_map_of_roads_each_road_is_timed(courses, shape):
    rows = timed(courses(grid(9, 5), shape=shape), journey())
    assert [row.segment for row in rows] == segments(WAY)[1:-1]
    assert seconds(rows) == pytest.approx([45] * len(rows), abs=4)


def test_a_rest_at_the_first_stop_is_in_no_leg(courses):
    rows = timed(courses(), journey(every_s=120, waits={WAY[0]: 590}))
    assert seconds(rows) == pytest.approx([90] * len(rows), abs=5) and len(rows) >= 6


def test_a_wait_on_the_way_is_in_its_own_hop(courses):
    rows = timed(courses(), journey(every_s=5, waits={WAY[5]: 200}))
    assert seconds(rows) == pytest.approx([90, 290, *[90] * 6], abs=5)


def test_a_trip_past_midnight_is_not_a_day_late(courses):
    night = MORNING.replace(hour=0, minute=55)
    run = courses(starts=[24 * 3600 + 55 * 60]).run_of("t0")
    assert run.late_s(0.0, night.timestamp() + 30) == 30
    spring = dt.datetime(2027, 3, 28, 8, tzinfo=MORNING.tzinfo)  # its day has 23 hours
    assert courses().run_of("t0").late_s(0.0, spring.timestamp()) == 0


def test_a_street_that_is_driven_there_and_back_is_timed_both_ways(courses):
    way = [*WAY[:9], *WAY[7::-1]]
    made = courses(way=way)
    rows = timed(made, journey(block_s=33, every_s=10, way=way))
    legs = made.run_of("t0").course.legs
    assert [row.segment for row in rows] == [leg.road.segment for leg in legs[1:-1]]
    assert seconds(rows) == pytest.approx([66] * 6, abs=8)


def test_positions_that_come_again_or_late_change_nothing(courses):
    plain, made = journey(), courses()
    again = [one for n, new in enumerate(plain) for one in (new, new, plain[max(n - 2, 0)])]
    assert timed(made, again) == timed(made, plain)


def test_an_undated_position_that_is_repeated_is_no_wait(courses):
    plain, undated = journey(every_s=120), list[Snapshot]()
    for at_s, [fix] in plain:
        later = range(at_s, at_s + 120, 15)
        undated += [Snapshot(t, [fix._replace(at_s=t, is_dated=False)]) for t in later]
    assert timed(courses(), undated) == timed(courses(), plain)


def test_a_detour_and_a_long_silence_time_nothing_wrongly(courses):
    snapshots = journey(every_s=10)
    for number in range(20, 65):
        snapshots[number].positions[0] = (
            snapshots[number].positions[0]._replace(place=place((4, 2)))
        )
    rows = timed(courses(), snapshots)
    assert seconds(rows) == pytest.approx([90] * len(rows), abs=5) and 1 <= len(rows) <= 3


def test_a_restart_at_any_message_gives_the_same_rows(courses):
    made, seen, rows = courses(), b"{}", []
    for snapshot in journey():
        timing = Timing(made, msgspec.json.decode(seen, type=dict[str, Seen]), "clear")
        rows += timing.take(snapshot)
        seen = msgspec.json.encode(timing.seen)
    assert rows == timed(made, journey()) and len({row.id for row in rows}) == 8


def test_stops_with_no_time_or_the_same_minute_share_the_time_by_distance(courses):
    texts = files()
    times = re.sub(r"8:0[12]:00", "", texts["stop_times.txt"]).replace("8:05:00", "8:04:00")
    run = courses(texts=texts | {"stop_times.txt": times}).run_of("t0")
    due_s = [run.due_s(along_m) - 8 * 3600 for along_m in run.course.stops_m]
    assert due_s == pytest.approx(list(range(0, 660, 60)), abs=1)


def test_a_timetable_reads_the_same_however_it_was_saved(tmp_path):
    plain = read_gtfs(write_gtfs(tmp_path / "plain.zip"))
    saved = {
        f"feed/{name}": "\ufeff" + text.replace("\n", "\r\n") for name, text in files().items()
    }
    assert read_gtfs(write_gtfs(tmp_path / "saved.zip", saved | {"__MACOSX/._a.txt": "x"})) == plain
    for name, text in files().items():
        header, *rows = text.splitlines()
        (tmp_path / name).write_text("\n".join([header, *rows[::-1]]).replace(",", ", "))
    assert read_gtfs(tmp_path) == plain and plain.others == {"express"}


@pytest.mark.parametrize(
    ("name", "old", "new", "cause"),
    [
        ("stop_times.txt", "8:03:00", "8h03", r"gtfs.zip/stop_times.txt.*5.*'8h03' is no time"),
        ("stop_times.txt", "s4", "s44", "stop 's44' has no place"),
        ("stops.txt", "stop_lon", "x", "stop_lon"),
        ("routes.txt", "12,3", "12,1", "no trip of a bus or tram"),
        ("agency.txt", "Europe", "Europa", "not a zone name"),
    ],
)
def test_a_broken_timetable_names_the_cause(courses, name, old, new, cause):
    with pytest.raises(FileError, match=cause):
        courses(texts=files() | {name: files()[name].replace(old, new)})


def test_a_broken_feed_names_the_cause():
    at_s, positions = journey()[3]
    updates = FeedMessage(header={"gtfs_realtime_version": "2.0"})
    updates.entity.add(id="1").trip_update.trip.trip_id = "t0"
    for content, cause in (
        (b"", "empty"),
        (b"<html>Forbidden</html>", "a web page"),
        (encoded(at_s, positions)[:-5], "cut short"),
        (encoded(1000 * at_s, positions), "not in seconds"),
        (updates.SerializeToString(), "trip updates"),
    ):
        with pytest.raises(ValueError, match=cause):
            snapshot_of(content)
    assert snapshot_of(encoded(at_s, [])) == Snapshot(at_s, [])


def test_a_cancelled_trip_is_left_out():
    message = FeedMessage.FromString(encoded(*journey()[3]))
    assert snapshot_of(message.SerializeToString()).positions
    trip = message.entity[0].vehicle.trip
    trip.schedule_relationship = trip.CANCELED
    assert not snapshot_of(message.SerializeToString()).positions


def test_an_undated_vehicle_that_stands_for_long_keeps_its_pass(courses):
    plain, undated = journey(every_s=15), list[Snapshot]()
    for number, (at_s, [fix]) in enumerate(plain):
        later_s = range(0, 615, 15) if number == 15 else [600 * (number > 15)]
        undated += [
            Snapshot(at_s + s, [fix._replace(at_s=at_s + s, is_dated=False)]) for s in later_s
        ]
    assert seconds(timed(courses(), undated)) == pytest.approx([90, 690, *[90] * 6], abs=5)


def test_with_no_shape_a_street_that_bends_is_no_detour(courses):
    made = courses(way=[*WAY[:7], *WAY[9:]], shape=False)  # no stop is at the first corner
    assert len(timed(made, journey(every_s=10))) == len(made.run_of("t0").course.legs) - 2


def test_a_rest_is_no_part_of_a_hop_s_time_on_the_map(courses):
    texts = files()
    times = re.sub(r"8:0([5-9]):00", r"8:2\1:00", texts["stop_times.txt"])
    times = times.replace("8:04:00,8:04:00", "8:04:00,8:24:00").replace("8:10:00", "8:30:00")
    resting = courses(texts=texts | {"stop_times.txt": times}).run_of("t0")
    assert resting.course.legs == courses().run_of("t0").course.legs


def test_rows_may_leave_out_their_empty_last_cells(tmp_path):
    texts = files()
    texts["stop_times.txt"] = texts["stop_times.txt"].replace("\n", ",pickup_type\n", 1)
    short = read_gtfs(write_gtfs(tmp_path / "short.zip", texts))
    assert short == read_gtfs(write_gtfs(tmp_path / "plain.zip"))


def test_what_0_9_0_may_have_fed_keeps_its_ids(courses, tmp_path):
    def ids(start):
        with feeding(tmp_path, "", courses(), "clear") as fed:
            rows = [row for one in journey(start=start) for row in fed.timing.take(one)]
            fed.save()
        return [row.id.endswith(f"-{row.segment:x}-{int(row.time.timestamp()):x}") for row in rows]

    (old := tmp_path / "feed-1.json").write_text('{"seen": {}, "unsent": []}')
    os.utime(old, (0, MORNING.timestamp() + 3600))
    assert ids(MORNING + dt.timedelta(1)) == [False] * 8
    old.unlink()
    assert ids(MORNING) == [True] * 8


def test_a_query_names_a_feed_and_a_new_key_loses_nothing(courses, tmp_path):
    def opened(query):
        return feeding(tmp_path, f"http://example.org/positions?{query}", courses(), "clear")

    with opened("agency=A&key=1") as first:
        for snapshot in journey():
            first.take(snapshot)
        first.save()
        with opened("agency=B") as second:
            assert not second.progress.unsent
    with opened("agency=A&key=2") as again:
        assert len(again.progress.unsent) == 8


def test_a_vehicle_that_goes_back_and_drives_its_legs_again_has_other_ids(courses):
    again = journey(start=MORNING + dt.timedelta(minutes=20))
    made, timing = courses(), Timing(courses(), {}, "clear")
    rows = timed(made, [*journey(), *again])
    assert len({row.id for row in rows}) == len(rows) == 16
    twice = [row for one in [*journey(), *again] * 2 for row in timing.take(one)]
    assert twice == rows * 2


@pytest.mark.parametrize("every_s", [15, 60, 120])
def test_an_undated_tracker_that_freezes_times_nothing_wrongly(courses, every_s):
    plain, frozen = journey(block_s=35, every_s=every_s), list[Snapshot]()
    first, last = 120 // every_s, 600 // every_s
    for number, (at_s, [fix]) in enumerate(plain):
        said = plain[first if first <= number < last else number].positions[0]
        frozen.append(Snapshot(at_s, [fix._replace(place=said.place, is_dated=False)]))
    rows = timed(courses(), frozen)
    assert seconds(rows) == pytest.approx([70] * len(rows), abs=5)


def test_a_rest_may_be_written_as_two_rows_of_its_stop(courses):
    texts = files()
    times = re.sub(r"8:0([5-9]):00", r"8:2\1:00", texts["stop_times.txt"])
    times = re.sub(r"(\d)\n", r"\g<1>0\n", times.replace("8:10:00", "8:30:00"))
    one = times.replace("8:04:00,8:04:00", "8:04:00,8:24:00")
    two = times + "t0,8:24:00,8:24:00,s4,51\n"
    one, two = (courses(texts=texts | {"stop_times.txt": each}).timetable for each in (one, two))
    assert two == one and two.trips["t0"].rests == {4: 1200}


def test_a_rest_may_be_written_as_a_hop_between_two_bays(courses):
    texts = files()
    times = re.sub(r"8:0([5-9]):00", r"8:1\1:00", texts["stop_times.txt"])
    times = re.sub(r"(\d)\n", r"\g<1>0\n", times.replace("8:10:00", "8:20:00"))
    texts["stop_times.txt"] = times + "t0,8:14:00,8:14:00,bay,51\n"
    texts["stops.txt"] += "bay,{1:.6f},{0:.6f}\n".format(*place((8, 0.1)))
    rows = timed(courses(texts=texts), journey(every_s=10, waits={WAY[8]: 600}))
    assert seconds(rows) == pytest.approx([90] * 6, abs=5)


@pytest.mark.parametrize("ahead_m", [-10, 0, 10])
def test_stops_that_face_each_other_are_on_their_own_sides_of_a_turn(ahead_m):
    def at(east_m, north_m=0):
        return east_m / DEGREE_M, north_m / DEGREE_M

    out = [at(east_m, -8) for east_m in range(0, 3000, 400)]
    back = [at(east_m + ahead_m, 8) for east_m in range(2800, 0, -400)]
    stops_m = Trace([at(0), at(3000), at(0)]).in_order([*out, *back])
    assert stops_m == pytest.approx(list(range(0, 6000, 400)), abs=11)
