"""What was erased stays out, and nothing else is dropped in silence."""

import os
import shutil
from contextlib import suppress
from datetime import date, datetime, timedelta
from itertools import count, product
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erasure
from hivewise.files.observations import parse_observation
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.node.store.erase import run
from hivewise.node.store.rider import fingerprints
from hivewise.node.store.rows.erased import ErasedRows
from hivewise.node.store.rows.ride_legs import leg_id
from hivewise.node.store.sqlite.database import FILE_NAME, Database, StoreUnwritable
from hivewise.node.store.sqlite.spare_journal import SpareJournal
from tests.known.issues import known_issue, should
from tests.store.test_erased_turns import stored_exits, turns_into
from tests.store.test_rows_like_erased_ones import BERLIN, UTC, keep_untagged, row, two_way_grid
from tests.store.trips import MORNING, TODAY, anew, erase, replace_store, settled, shown, trip


def corridors(*more):
    """Both directions of roads that meet no other, so only their junctions tell them apart."""
    pairs = product(range(3), (0, 1))
    ends = ((n, back, (10 * n + back, 10 * n + 1 - back)) for n, back in pairs)
    roads = (Segment(2 * n + back + 1, *to, 1500.0 * n, 0, 800.0, 55) for n, back, to in ends)
    return CityMap([*roads, *more])


FAR = Segment(99, 990, 991, 1000.0, 4000.0, 300.0, 25)


def stored(store):
    return {(t.sent_as, t.id) for some in store._stored.table.scan() for t in some}


def hashed_bytes(data):
    return sum(path.stat().st_size for path in data.glob("erased*"))


class Killed(BaseException):
    pass


def is_killed(monkeypatch, at_write, store, work):
    """From that change of the disk on, none is made."""
    writes, killed = count(), True

    def or_die(call):
        def write(*args, **named):
            if next(writes) >= at_write:
                raise Killed
            return call(*args, **named)

        return write

    with monkeypatch.context() as patch, suppress(Killed):
        for name in "fsync", "unlink", "rename", "truncate":
            patch.setattr(os, name, or_die(getattr(os, name)))
        work()
        killed = False
    store._is_open = not killed
    return killed


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_erases_that_overlap_are_exact_wherever_they_are_killed(start, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(run, "SLICE", 4)
    random = Random(seed)
    rows = [
        Observation(road, MORNING - timedelta(hours=hour), "rain", 60.0, f"{road}-{hour}")
        for hour, road in product(range(5), (1, 2, 3))
    ]
    logs = [replace(row(2, o.time), id=o.id, seconds=60.0) for o in rows if o.segment == 1]
    first, listed = MORNING - timedelta(hours=random.randrange(3)), random.sample(rows, 10)
    erasures = {
        "period": (Erasure(since=first), {o.id for o in rows if o.time >= first}),
        "ids": (Erasure(ids=[o.id for o in listed]), {o.id for o in listed}),
        "road": (Erasure(segments=[1]), {o.id for o in rows if o.segment == 1}),
    }
    order = [erasures[name] for name in (*random.sample(["period", "road"], 2), "ids")]
    for at_write in count(seed, 4):
        store, begun = start(folder := tmp_path / str(at_write), city=corridors(), is_box=True), []
        store.add([rows])

        def work(store=store, begun=begun):
            for erasure, _ in order:
                begun.append(store.begin_erase(erasure))
            settled(store)

        was_killed = is_killed(monkeypatch, at_write, store, work)
        store = settled(start(folder, city=corridors(FAR), is_box=True))
        gone = {o.id for o in rows} - {id for _, id in stored(store)}
        # One that was cut off as it began is done whole, or not at all.
        told = (len(begun), len(begun) + 1)
        assert gone in [set().union(*(ids for _, ids in order[:n])) for n in told], at_write
        [receipt], _ = store.add([rows])
        assert receipt.stored == 0 and {rows[place].id for place in receipt.erased} == gone
        # The same rows, with their road corrected to its other direction.
        moved = [replace(o, segment=2) for o in rows if o.segment == 1 and o.id in gone]
        moved = moved if seed % 2 else [o for o in logs if o.id in gone]
        assert store.add([moved])[0][0].stored == len(moved)
        if not was_killed:
            break
    assert at_write > 20


@pytest.mark.long
def test_an_erase_of_everything_is_whole_wherever_it_is_killed(start, tmp_path, monkeypatch):
    for at_write in count():
        (store := start(folder := tmp_path / str(at_write))).add([[row(3), trip(60), trip(61, 2)]])
        erase(store, segments=[2, 3])
        was_killed = is_killed(monkeypatch, at_write, store, lambda store=store: erase(store))
        if settled(store := start(folder)).count == 0:
            [receipt], _ = store.add([[trip(60), trip(61, 2), row(3)]])
            assert (receipt.stored, receipt.erased) == (1, [0, 1]), at_write
            start(folder, today=TODAY + timedelta(9))
            assert hashed_bytes(folder) == 0, at_write
        if not was_killed:
            break
    assert at_write > 8 and store.count == 1


def test_an_erase_by_ids_goes_on_past_rows_that_the_one_ahead_took(start, monkeypatch):
    monkeypatch.setattr(run, "SLICE", 3)
    rows = [trip(60 + n, time=MORNING - timedelta(hours=20 - n)) for n in range(20)]
    (store := start()).add([rows])
    store.begin_erase(Erasure(until=rows[12].time))
    store.begin_erase(Erasure(ids=[o.id for o in rows[10:19]]))
    assert stored(settled(store)) == {(1, rows[19].id)}


@pytest.mark.parametrize("release", ["0.9.0", "now"])
@pytest.mark.parametrize("erases_first", [True, False])
def test_the_other_direction_is_stored_after_a_change_elsewhere(
    start, monkeypatch, erases_first, release
):
    if release == "0.9.0":
        monkeypatch.setattr(ErasedRows, "keep", keep_untagged)
    start(city=corridors()).add([[row(1)]])
    erase(start(city=corridors() if erases_first else corridors(FAR)), segments=[1])
    [receipt], _ = start(city=corridors(FAR)).add([[row(2), row(1)]])
    assert (receipt.stored, receipt.erased) == (1, [1])


def test_after_a_map_that_was_adrift_a_later_erase_takes_only_its_own_road(start):
    start(city=two_way_grid()).add([[row(1012, MORNING - timedelta(1))]])
    store = start(city=(city := two_way_grid(50_000, 7000, 4321, 5)))
    rows = [replace(row(id), map_told=True) for id in sorted(city.segments)]
    store.add([rows[:1]])
    erase(store, since=MORNING)
    assert store.add([rows])[0][0].erased == [0]


@pytest.mark.parametrize("erased", [{"ids": ["a"]}, {"segments": [3]}], ids=str)
def test_a_send_whose_road_is_corrected_is_stored(start, erased):
    (store := start()).add([[wrong := trip(60, 3, id="a")]])
    erase(store, **erased)
    assert store.add([[wrong]])[0][0].erased == [0]
    assert store.add([[replace(wrong, segment=8)]])[0][0].stored == 1


@pytest.mark.parametrize("odd", [{"source": None}, {"weather": "Clear"}, {}], ids=str)
def test_how_to_treat_a_row_is_read_beside_any_field(odd):
    fields = {"segment": 3, "time": "2027-01-04T08:10", "weather": "clear", "seconds": 60} | odd
    how = {"if_erased": "store", "repeat": 2, "map_told": True, "logged_road": [1, "2", 3, 4, 5, 6]}
    o = parse_observation(fields | how, UTC)
    assert (o.if_erased, o.repeat, o.map_told) == ("store", 2, True)
    assert o.logged_road == (1, 2, 3, 4, 5, 6)
    with pytest.raises(ValueError, match="if_erased"):
        parse_observation(fields | {"if_erased": "keep"}, UTC)


def ride(name, late_s=0.0, slower_s=0.0):
    return [
        Observation(
            road, MORNING + timedelta(seconds=30 * road + late_s), "rain", 30 + slower_s,
            leg_id(name, "0" * 16, road), journey=name,
        )
        for road in range(1, 5)
    ]  # fmt: skip


@pytest.mark.parametrize("filters", [{"journeys": ["first"]}, {"since": MORNING}], ids=str)
@pytest.mark.parametrize("is_box", [False, True])
def test_another_export_of_an_erased_ride_is_left_out(start, is_box, filters):
    start(is_box=is_box).add([ride("first")])
    erase(start(is_box=is_box), **filters)
    assert start(is_box=is_box).add([ride("rounded", 0.4, -0.3)])[0][0].erased == [0, 1, 2, 3]


def timed_by(zone, legs):
    return [replace(leg, time=leg.time.replace(tzinfo=zone)) for leg in legs]


@pytest.mark.parametrize("is_box", [False, True])
@pytest.mark.parametrize(("first", "then"), [(BERLIN, None), (None, BERLIN)], ids=str)
def test_an_erased_ride_is_known_by_its_true_time_with_or_without_an_offset(
    start, is_box, first, then
):
    (store := start(is_box=is_box, zone=BERLIN)).add([timed_by(first, ride("first"))])
    erase(store, journeys=["first"])
    assert store.add([timed_by(then, ride("rounded", 0.4, -0.3))])[0][0].erased == [0, 1, 2, 3]
    offset_s = BERLIN.utcoffset(MORNING).total_seconds()
    for late_s in -offset_s, offset_s:
        assert store.add([timed_by(then, ride(f"other {late_s}", late_s))])[0][0].stored == 4


@pytest.mark.parametrize("is_box", [False, True])
def test_an_erased_ride_is_known_in_any_weather(start, is_box):
    (store := start(is_box=is_box)).add([ride("first")])
    erase(store, journeys=["first"])
    export = [replace(leg, weather="clear") for leg in ride("rounded", 0.4, -0.3)]
    assert store.add([export])[0][0].erased == [0, 1, 2, 3]


@known_issue("for a week after an erase of everything, only the same export is known (3420)")
def test_and_after_an_erase_of_everything(start):
    (store := start()).add([ride("first")])
    erase(store)
    should(not store.add([ride("rounded", 0.4, -0.3)])[0][0].stored, "it is stored")


def test_a_box_stores_the_ride_of_a_vehicle_just_behind(start):
    (store := start(is_box=True)).add([ride("first")])
    erase(store, journeys=["first"])
    assert store.add([ride("second", 3.0)])[0][0].stored == 4


def named_rows(rows):
    times = (MORNING - timedelta(minutes=rows - n) for n in range(rows))
    return [replace(trip(60, 1 + n % 9, at, f"t{n}"), source="loop") for n, at in enumerate(times)]


def test_an_erased_row_takes_less_room_than_a_stored_one(start, data):
    (store := start()).add([named_rows(200)])
    erase(store, until=MORNING)
    assert hashed_bytes(data) <= 200 * 80


def test_a_commit_that_fails_leaves_no_hashes(start, data, monkeypatch):
    def refuse(*_):
        raise StoreUnwritable("the disk is full")

    (store := start()).add([named_rows(20)])
    with monkeypatch.context() as full:
        full.setattr(SpareJournal, "keep", refuse)
        erase(store, until=MORNING)
        store.tend(TODAY)
        assert store.count == 20 and hashed_bytes(data) == 0
    store.tend(TODAY)
    assert store.count == 0 and store.add([named_rows(20)])[0][0].stored == 0


@pytest.mark.parametrize("room", [-1000, 3000])
def test_with_no_room_for_its_hashes_an_erase_ends_and_its_period_is_refused(
    start, data, monkeypatch, room
):
    def usage(_):
        return SimpleNamespace(free=2**20 + room - hashed_bytes(data))

    monkeypatch.setattr(run, "SLICE", 20)
    monkeypatch.setattr(shutil, "disk_usage", usage)
    (store := start()).add([rows := named_rows(200)])
    assert erase(store, until=rows[150].time, segments=[*range(1, 9)]).erased == 134
    assert hashed_bytes(data) <= 134 * 8 and shown(store) and not store.is_erasing
    store = start()
    erased = [n for n in range(150) if rows[n].segment != 9]
    assert store.add([rows])[0][0].unsure == erased and store.count == 66
    assert store.add([[trip(61), *anew(rows[:1])]])[0][0].stored == 2
    erase(store)
    assert store.add([rows[1:2]])[0][0].erased == [0]
    assert store.add([[row(3, rows[1].time)]])[0][0].stored == 1


@known_issue("an erase needs room to write the model's whole cache anew in one commit (3623)")
def test_an_erase_ends_with_no_room_to_replace_the_whole_cache(start, monkeypatch):
    def delete_little(self, table, *rest, delete=Database.delete):
        if table == "cell_log" and not rest:
            raise StoreUnwritable("the disk is full")
        return delete(self, table, *rest)

    (store := start()).add([named_rows(200)])
    with monkeypatch.context() as cramped:
        cramped.setattr(Database, "delete", delete_little)
        reply = erase(store, segments=[1])
        store.tend(TODAY)
        assert store.count == 200 - reply.erased < 200
        should(not store.is_erasing, "it waits for room")


def test_rows_whose_short_fingerprints_agree_are_told_apart(start, stop, data, monkeypatch):
    """These two were found by trying a few million rows."""
    monkeypatch.setattr("secrets.token_bytes", bytes)
    start().add([[trip(189.3055, 1), trip(88.7987, 2)]])
    stop()
    copy = (data / FILE_NAME).read_bytes()
    erase(start(), segments=[1])
    stop()
    replace_store(data, copy)
    assert [road for road, _ in stored(settled(start()))] == [2]


def test_the_fingerprints_of_0_9_0_count_beside_later_ones(start, stop, data, monkeypatch):
    start().add([[trip(60, road) for road in (1, 2, 3)]])
    stop()
    copy = (data / FILE_NAME).read_bytes()
    with monkeypatch.context() as old:
        old.setattr(fingerprints, "_BYTES", 5)
        erase(start(), segments=[1])
    assert (data / "erased").stat().st_size == 5
    erase(start(), segments=[2])
    stop()
    replace_store(data, copy)
    store = settled(start())
    assert [road for road, _ in stored(store)] == [3] and not store.wishes.lost


def test_one_trip_by_a_clock_that_was_ahead_does_not_keep_the_hashes(start, data, monkeypatch):
    ahead = datetime.now() + timedelta(365)
    with monkeypatch.context() as clock:
        clock.setattr("time.time_ns", lambda: int(ahead.timestamp()) * 10**9)
        start(today=ahead.date()).add([[trip(60), trip(61, time=ahead - timedelta(1))]])
    erase(start(today=(today := max(TODAY, date.today()))))
    store = start(today=today + timedelta(9))
    assert hashed_bytes(data) == 0
    later = trip(62, time=datetime.combine(today + timedelta(2), MORNING.time()))
    assert store.add([[trip(60), later]])[0][0].erased == [0]


def test_a_row_that_comes_during_an_erase_does_not_keep_the_turns(start, monkeypatch):
    monkeypatch.setattr(run, "SLICE", 2)
    (store := start()).add([[*(trip(50 + n, 2) for n in range(9)), *turns_into(2)]])
    store.begin_erase(Erasure(segments=[2]))
    store.add([[trip(99, 2)]])
    assert store.count > 4
    assert stored_exits(settled(store)) == [None] * 4
