"""A log counts once, and whole, whatever ids the maps have given its roads.

Where an id has named two roads, the store refuses rows that may be of either, and stores nothing.
Once the user has said whose ids they are, every story ends exactly right.
"""

import time
from datetime import UTC, timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.files.observations import read_rows
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.model.revising import revise
from hivewise.node.store.sqlite.database import FILE_NAME
from tests.store import repeated_logs as logs
from tests.store.trips import MORNING, erase, replace_store

SIXTH = [(6, n, 40 + n % 7) for n in range(30)]
FIFTH = [(6, n, 40 + n % 7 if n % 10 == 4 else 50) for n in range(30)]
"""Under the id that it has later. Three rows equal the sixth road's."""
REFUSED = "refused"


@pytest.fixture
def city():
    return CityMap(Segment(n, n, n + 1, 1000.0 * n, 0.0, 200.0 + 5 * n, 20.0) for n in range(1, 61))


def raised(city, by):
    return CityMap(replace(road, segment=n + by) for n, road in city.segments.items())


def up(rows, by=1):
    return [(n + by, at, s) for n, at, s in rows]


@pytest.fixture
def observe(tmp_path):
    """With `told`, the rows are in the present ids, as `observe --map` sends them."""

    def observe(store, rows, source=None, told=False):
        lines = (f"{n},{MORNING + timedelta(minutes=at)},rain,{s}\n" for n, at, s in rows)
        (log := tmp_path / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(lines))
        batch = [replace(o, map_told=told) for _, o in read_rows(log, None, UTC, source=source)]
        before, (receipt,) = store.count, store.add([batch])[0]
        assert store.count == before + receipt.stored
        return REFUSED if receipt.ambiguous else (receipt.stored, receipt.duplicates)

    return observe


def in_minutes(slow, rows, every=10):
    return [(6, n, 120 if n % every == slow else 60) for n in rows]


def corrected(log):
    return [(n, at, s + 60 * (at % 10 == 5)) for n, at, s in log]


def feed(slow, times, unit_s):
    rows = [(n, at) for n in range(2, 40) for at in range(times)]
    return [(n, at, unit_s * (1 + n % 2 * 2 + ((n + at) % 10 == slow))) for n, at in rows]


def van(rows, unit_s):
    return [(n, n, 40 + n % 7 * unit_s) for n in range(2, 2 + rows)]


SECONDS, MINUTES = [(6, n, 40 + n % 7) for n in range(200)], in_minutes(3, range(200))
DETECTED = [(n, 100 + n, 50) for n in range(40, 60)]
ONWARD = [(n, 100 + n, 50 + (n - 40) * 10) for n in range(40, 60)]
RUSH = [(31, at, 31 * (1 + at % 2)) for at in range(50)]
EARLIER = [(5, -at - 1, s) for _, at, s in SIXTH]
STORIES = {
    # Stored before every id rose by one; a log's rows in the old ids; in the new; how many are new.
    "the road that has the id now": (SIXTH, [], FIFTH, 30),
    "a lone row that is equal by chance": (SIXTH, [], FIFTH[4:5], 1),
    "the old log": (SIXTH, SIXTH, [], 0),
    "a log that goes on in the new ids": (SIXTH, SIXTH, [(6, 100 + n, 50) for n in range(90)], 90),
    "a longer export": (EARLIER + SIXTH, [], up(EARLIER) + SIXTH[:1], 1),
    "two exports in one call": (EARLIER + SIXTH, SIXTH, [*up(EARLIER), (6, 100, 50)], 1),
    "minutes that mostly agree": (
        in_minutes(3, range(200), 20),
        [],
        in_minutes(9, range(200), 20),
        200,
    ),
    "a longer export in minutes": (
        in_minutes(3, range(1030)) + up(in_minutes(7, range(1000)), -1),
        [],
        in_minutes(7, range(1003)),
        3,
    ),
    "a correction and further rows": (SIXTH, SIXTH[1:] + [(6, n, 90) for n in range(10)], [], 10),
    "a tenth corrected, in seconds": (SECONDS, corrected(SECONDS), [], 20),
    "a tenth corrected, in minutes": (MINUTES, corrected(MINUTES), [], 20),
    "a feed in minutes": (feed(None, 2, 60), [], feed(3, 2, 60), 76),
    "a snapshot in half minutes": (feed(None, 1, 30), [], feed(3, 1, 30), 38),
    "a van beside detectors": (van(38, 1) + DETECTED, van(38, 1), ONWARD, 20),
    "a van with few coarse rows": (van(9, 10) + DETECTED, van(9, 10), ONWARD, 20),
    "agreement until a jam": (
        van(58, 1),
        [],
        [(n, t, s + 100 * (n > 39)) for n, t, s in van(58, 1)],
        58,
    ),
    "roads that change together": (RUSH, [], corrected(RUSH), 50),
}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("sources", [(None, None), ("van", "van"), (None, "van")], ids=str)
@pytest.mark.parametrize("story", STORIES)
def test_a_doubtful_log_is_refused_and_counts_exactly_once_its_map_is_told(
    start, city, observe, story, sources
):
    (stored, in_old_ids, in_new_ids, new), (first, source) = STORIES[story], sources
    observe(store := start(), stored, first)
    store.set_map(raised(city, 1))
    assert observe(store, in_old_ids + in_new_ids, source) == REFUSED
    log = up(in_old_ids) + in_new_ids
    assert observe(store, log, source, told=True) == (new, len(log) - new)
    assert observe(start(city=raised(city, 1)), log, source) == (0, len(log))


def test_nothing_is_refused_that_cannot_be_the_other_road_s(start, city, observe):
    observe(store := start(), SIXTH, "van")
    store.set_map(raised(city, 1))
    assert observe(store, up(SIXTH), "van") == (0, 30)
    assert observe(store, [(6, 100 + n, 50) for n in range(90)], "van") == (90, 0)
    assert observe(store, FIFTH, "bus") == (30, 0)
    assert store.add([[Observation(6, MORNING, "rain", 40)]])[0][0].stored == 1  # an app's own


def test_an_old_log_is_known_if_its_ids_name_no_other_road(start, city, observe):
    observe(store := start(), SIXTH)
    store.set_map(raised(city, 100))
    assert observe(store, SIXTH) == (0, 30)


@pytest.mark.parametrize("log", [SECONDS, MINUTES], ids=["seconds", "minutes"])
def test_a_road_that_was_rebuilt_keeps_its_log(start, city, observe, log):
    observe(store := start(), log)
    roads = city.segments.items()
    store.set_map(CityMap(replace(r, length_m=100.0) if n == 6 else r for n, r in roads))
    assert [observe(store, corrected(log)) for _ in range(2)] == [(20, 180), (0, 200)]


@pytest.mark.parametrize("source", [None, "van"])
def test_a_row_is_no_repeat_of_a_closed_road_that_had_its_id(start, city, observe, source):
    observe(store := start(), SIXTH, source)
    roads = [road for n, road in city.segments.items() if n not in (5, 6)]
    store.set_map(CityMap([*roads, replace(city.segments[5], segment=6)]))
    assert observe(store, FIFTH, source) == REFUSED
    assert observe(store, FIFTH, source, told=True) == (30, 0)
    assert [observe(store, log, source) for log in (FIFTH, SIXTH)] == [(0, 30), REFUSED]


@pytest.mark.parametrize("source", [None, "van"])
@pytest.mark.parametrize("gained", [20, 3, 2, 1])
def test_a_log_in_the_ids_of_two_maps_counts_once_when_the_first_is_back(
    start, city, observe, source, gained
):
    early, late = up(SIXTH), [(7, 100 + n, 50) for n in range(gained)]
    observe(store := start(), early, source)
    store.set_map(raised(city, 1))
    assert observe(store, late, source) == (gained, 0)
    store.set_map(city)
    assert observe(store, early + late, source) == REFUSED
    assert observe(store, early + up(late, -1), source, told=True) == (0, 30 + gained)


@pytest.mark.parametrize("log", [SIXTH, in_minutes(3, range(30))], ids=["seconds", "minutes"])
def test_stored_logs_in_the_ids_of_two_maps_add_nothing_when_joined(start, city, observe, log):
    observe(store := start(), SIXTH + (third := up(log, -3)))
    store.set_map(raised(city, 1))
    observe(store, FIFTH, told=True)
    assert observe(store, third + FIFTH) == REFUSED
    assert observe(store, up(third) + FIFTH) == (0, 60)


def test_an_erase_that_is_done_again_spares_the_other_road(start, stop, city, data, observe):
    observe(store := start(), SIXTH)
    store.set_map(new := raised(city, 1))
    assert observe(store, FIFTH, told=True) == (30, 0)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    erase(start(city=new), segments=[6])
    stop()
    replace_store(data, copy)
    assert start(city=new).count == 30


def test_a_log_that_got_its_source_between_two_maps_counts_once(start, city, observe):
    observe(store := start(), SIXTH + SIXTH[:1])
    for by in (100, 200, 300, 0):
        store.set_map(raised(city, by))
        assert observe(store, log := up(SIXTH + SIXTH[:1], by), "van") == (0, 31)
    assert observe(store, log, "bus") == (31, 0)


def with_ids(store, rows, name, told=False):
    batch = [
        Observation(n, MORNING + timedelta(minutes=at), "rain", s, f"{name}-{at}", map_told=told)
        for n, at, s in rows
    ]
    (receipt,), _ = store.add([batch])
    return REFUSED if receipt.ambiguous else (receipt.stored, receipt.duplicates)


@pytest.mark.parametrize(
    ("old", "new"), [(SIXTH, FIFTH), (in_minutes(3, range(30)), in_minutes(7, range(30)))]
)
class TestRowsWithIds:
    def test_their_ids_tell_the_roads_apart(self, start, city, old, new):
        with_ids(store := start(), old, "old")
        store.set_map(raised(city, 1))
        assert [with_ids(store, new, "new") for _ in range(2)] == [(30, 0), (0, 30)]
        assert with_ids(store, old, "old") == with_ids(store, up(old), "old") == (0, 30)

    def test_but_not_from_a_log_that_had_none(self, start, city, observe, old, new):
        observe(store := start(), old)
        store.set_map(raised(city, 1))
        assert with_ids(store, new, "new") == with_ids(store, old, "old") == REFUSED
        assert [with_ids(store, new, "new", told) for told in (True, False)] == [(30, 0), (0, 30)]
        assert with_ids(store, up(old), "old") == (0, 30)


@pytest.mark.sweep(quick_every=11)
@pytest.mark.parametrize("shape", logs.SHAPES)
@pytest.mark.parametrize("second", logs.IN_PRESENT_IDS + logs.IN_FORMER_IDS)
def test_no_row_of_a_seeded_story_is_lost_or_doubled(tmp_path, second, shape):
    draw = Random(second + shape).choice
    for unit_s in logs.UNITS_S:
        kinds = draw(logs.TRAFFIC), unit_s, draw(logs.NAMING), draw(logs.CHANGES)
        story = logs.Story(second, shape, *kinds, 0)
        assert logs.play(story, tmp_path / str(unit_s)) == (0, 0), story


@pytest.mark.parametrize("source", [None, "bus"])
def test_an_old_log_that_was_never_imported_goes_to_no_other_road(start, city, observe, source):
    def on(day):
        return [(road, minute + 1440 * day, seconds) for road, minute, seconds in SIXTH]

    observe(start(), on(-9), "van")
    start(city=raised(city, 1), today=MORNING.date() - timedelta(3))
    store = start(city=revise(raised(city, 1), list(raised(city, 1).segments.values())[:-1]))
    assert observe(store, on(-4), source) == REFUSED
    assert observe(store, up(on(-4)), source, told=True) == (30, 0)
    assert observe(store, on(-2), source) == (30, 0)


@pytest.mark.parametrize("has_trips", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_nor_one_of_the_day_of_the_change(start, city, observe, monkeypatch, is_running, has_trips):
    def later(minutes):
        return [(road, minute + minutes, seconds) for road, minute, seconds in SIXTH]

    changed_at = (MORNING + timedelta(minutes=100)).replace(tzinfo=UTC).timestamp()
    monkeypatch.setattr(time, "time", lambda: changed_at)
    store, new = start(), raised(city, 1)
    if has_trips:
        observe(store, SIXTH)
    store.set_map(new) if is_running else start(city=new)
    changed_at += 3600
    store = start(city=revise(new, list(new.segments.values())[:-1]))
    assert observe(store, later(60)) == REFUSED
    assert observe(store, up(later(60)), told=True) == (30, 0)
    assert observe(store, up(later(60)) + later(100)) == (30, 30)


@pytest.mark.parametrize("has_ids", [False, True])
def test_nor_one_where_only_two_ids_changed_places(start, city, has_ids):
    start()
    ids = {5: 6, 6: 5}
    swapped = CityMap(replace(road, segment=ids.get(n, n)) for n, road in city.segments.items())
    one = Observation(6, MORNING - timedelta(1), "rain", 40, "a" if has_ids else None, not has_ids)
    store = start(city=swapped)
    assert store.add([[replace(one, if_erased="skip")]])[0][0].ambiguous == [0]
    assert store.add([[replace(one, repeat=0)]])[0][0].stored == 1  # an app's own


@pytest.mark.parametrize("is_built_after", [False, True])
def test_an_old_log_needs_no_map_if_the_new_one_was_built_after_the_last(
    start, city, observe, is_built_after
):
    start()
    moved = CityMap(replace(road, x=road.x + 5000) for road in city.segments.values())
    store = start(city=revise(city, moved.segments.values()) if is_built_after else moved)
    old_log = [(6, n - 9000, 40) for n in range(30)]
    assert observe(store, old_log) == ((30, 0) if is_built_after else REFUSED)
    assert observe(store, [(6, n, 40) for n in range(30)]) == (30, 0)


@pytest.mark.parametrize("is_reused", [False, True])
def test_nor_if_a_csv_only_gains_and_loses_roads(start, city, observe, is_reused):
    start()
    roads = [replace(road, free_flow_s=21.0) for n, road in city.segments.items() if n != 6]
    start(city=CityMap(roads))
    new = Segment(6 if is_reused else 99, 98, 99, 0.0, 5000.0, 200.0, 20.0)
    old_log = [(new.segment, n - 9000, 40) for n in range(30)]
    outcome = observe(start(city=CityMap([*roads, new])), old_log)
    assert outcome == (REFUSED if is_reused else (30, 0))
