"""Made-up buses on lines with spurs, rests and detours, against the times that they truly took."""

import datetime as dt
from itertools import pairwise
from math import ceil
from random import Random
from typing import NamedTuple

import pytest
from google.transit.gtfs_realtime_pb2 import FeedMessage

from bench.rides.buses import encoded
from hivewise.model.context import MODES
from hivewise.transit.arrivals import Board
from hivewise.transit.courses import Courses
from hivewise.transit.gtfs import read_gtfs
from hivewise.transit.hops import map_of_stops
from hivewise.transit.positions import Position, snapshot_of
from hivewise.transit.timing import Timing
from tests.transit.agency import MORNING, files, write_gtfs

DAY_S, EIGHT_S = MORNING.timestamp() - 8 * 3600, 8 * 3600
HOP_S = 80
pytestmark = [pytest.mark.sweep(quick_every=5), pytest.mark.parametrize("seed", range(24))]


class Mark(NamedTuple):
    """A bus goes straight from each to the next."""

    at_s: float
    point: complex
    stop: int
    """The one that it is at, or has been heading for."""


def lon_lat(point):
    return 12.3 + point.real / 69_524, 51.3 + point.imag / 111_195


class Line:
    """Stops 400 m apart along a street, and up a side street and back down its other side."""

    def __init__(self, seed):
        self.draw = draw = Random(seed)
        before, up, after = draw.randint(3, 5), draw.randint(0, 3), draw.randint(4, 6)
        self.stops = [400.0 * n + 0j for n in range(before)]
        self.stops += [self.stops[-1] + 400j * n for n in range(1, up + 1)]
        self.stops += [self.stops[before - 1] + 10 + 400j * n for n in reversed(range(up))]
        self.stops += [400.0 * (before + n) + 0j for n in range(after)]
        self.rest = draw.randrange(1, len(self.stops) - 1)
        self.rest_s = draw.choice([0, 180, 600])
        self.names_stops = seed % 2 == 0

    def due_s(self, hops_s=(HOP_S,)):
        """When it comes to each stop and leaves it."""
        at_s = EIGHT_S
        for n in range(len(self.stops)):
            yield at_s, (at_s := at_s + self.rest_s * (n == self.rest))
            at_s += hops_s[n % len(hops_s)]

    def courses(self, folder, hops_s=(HOP_S,)):
        def clock(at_s):
            return str(dt.timedelta(seconds=at_s))

        places = ["{1:.6f},{0:.6f}".format(*lon_lat(point)) for point in self.stops]
        calls = [f"{clock(comes)},{clock(leaves)}" for comes, leaves in self.due_s(hops_s)]
        rows = {
            "stops.txt": [f"s{n},{place}" for n, place in enumerate(places)],
            "shapes.txt": [f"line,{place},{n}" for n, place in enumerate(places)],
            "stop_times.txt": [f"t0,{call},s{n},{10 * n}" for n, call in enumerate(calls)],
        }
        texts = files()
        texts |= {name: "\n".join([texts[name].split()[0], *its, ""]) for name, its in rows.items()}
        timetable = read_gtfs(write_gtfs(folder / "gtfs.zip", texts))
        return Courses(timetable, map_of_stops(timetable, MODES))

    def drive(self, late_s, hop_s, detour=None):
        """It leaves a rest when that is due to end, and goes round a block before `detour`."""
        marks, at_s = [], EIGHT_S + late_s
        for n, (point, (_, leaves_s)) in enumerate(zip(self.stops, self.due_s(), strict=True)):
            if n == detour:
                marks.append(Mark(at_s + 60, point - 200 - 400j, n))
                at_s += 200
            marks.append(Mark(at_s, point, n))
            if n == self.rest and self.rest_s and leaves_s > at_s:
                marks.append(Mark(at_s := leaves_s, point, n))
            at_s += hop_s
        return marks

    def messages(self, marks, every_s):
        """Each fix is some 8 m out."""
        for at_s in range(ceil(marks[0].at_s) + self.draw.randrange(every_s), 86_400, every_s):
            if at_s >= marks[-1].at_s:
                return
            last, next = [(a, b) for a, b in pairwise(marks) if a.at_s <= at_s][-1]
            share = (at_s - last.at_s) / (next.at_s - last.at_s)
            point = last.point + share * (next.point - last.point)
            point += complex(self.draw.gauss(0, 8), self.draw.gauss(0, 8))
            fix = Position("v", "t0", int(DAY_S) + at_s, lon_lat(point), True)
            message = FeedMessage.FromString(encoded(fix.at_s, [fix]))
            if self.names_stops:
                message.entity[0].vehicle.current_stop_sequence = 10 * next.stop
            yield snapshot_of(message.SerializeToString())


def timed(courses, snapshots):
    timing = Timing(courses, {}, "clear")
    return [row for snapshot in snapshots for row in timing.take(snapshot)]


def test_each_stored_time_is_the_true_one_and_only_hops_in_doubt_are_left_out(tmp_path, seed):
    line = Line(seed)
    courses, draw, count = line.courses(tmp_path), line.draw, len(line.stops)
    hops = [leg.road.segment for leg in courses.run_of("t0").course.legs]
    wanted = found = 0
    for _ in range(5):
        hop_s, detour = HOP_S * draw.uniform(0.8, 1.6), draw.choice([None, count - 2])
        marks = line.drive(draw.uniform(-60, 400), hop_s, detour)
        rows = timed(courses, line.messages(marks, draw.choice([10, 20, 30])))
        assert [row.seconds for row in rows] == pytest.approx([hop_s] * len(rows), rel=0.2)
        doubted = {0, count - 2, *(line.rest - 1, line.rest) * bool(line.rest_s)}
        doubted.update([] if detour is None else [detour - 1])
        assert not {row.segment for row in rows} & {hops[n] for n in doubted}
        wanted, found = wanted + len(hops) - len(doubted), found + len(rows)
    assert found >= 0.8 * wanted


def test_a_run_has_the_same_ids_by_any_timetable_and_from_any_first_fix(tmp_path, seed):
    line = Line(seed)
    snapshots = list(line.messages(line.drive(30, 100), 20))
    rows = timed(line.courses(tmp_path), snapshots)
    assert len({row.id for row in rows}) == len(rows) > 0
    ids = {row.segment: row.id for row in rows}
    again = timed(line.courses(tmp_path, (60, 110)), snapshots)
    again += timed(line.courses(tmp_path), snapshots[7::2])
    assert again and all(ids.get(row.segment, row.id) == row.id for row in again)


def test_a_bus_comes_when_it_is_said_to(tmp_path, seed):
    line = Line(seed)
    courses = line.courses(tmp_path)
    board = Board(None, courses, "clear")
    board._ask = lambda *_: None  # so it goes by the timetable's running times, as this bus does
    for late_s in 0, 240:
        marks = line.drive(late_s, HOP_S)
        for snapshot in line.messages(marks, 50):
            for stop in line.draw.sample(range(1, len(line.stops)), 3):
                there_s = DAY_S + min([mark.at_s for mark in marks if mark.stop == stop])
                if (left_s := there_s - snapshot.at_s) < 15:
                    continue
                [one] = board.at(f"s{stop}", snapshot)
                assert one.earliest.timestamp() - 15 <= there_s <= one.latest.timestamp() + 15
                if line.names_stops:
                    spare_s = 15 + 0.15 * left_s * bool(late_s)  # a late one may make that up
                    assert one.time.timestamp() == pytest.approx(there_s, abs=spare_s)
