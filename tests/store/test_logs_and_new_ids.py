"""A log counts once, and whole, whatever ids the maps have given its roads."""

from datetime import UTC, timedelta
from itertools import permutations

import pytest
from msgspec.structs import replace

from hivewise.files.observations import read_rows
from hivewise.model.citymap import CityMap
from hivewise.model.observation import Observation
from hivewise.node.store.database import FILE_NAME
from tests.store.trips import MORNING, erase, replace_store, trip

SIXTH = [(6, n, 40 + n % 7) for n in range(30)]
FIFTH = [(6, n, 40 + n % 7 if n % 10 == 4 else 50) for n in range(30)]
"""Under the id that it has later. Three rows equal the sixth road's."""


def raised(city, by):
    return CityMap(replace(road, segment=n + by) for n, road in city.segments.items())


@pytest.fixture
def observe(tmp_path):
    def observe(store, rows, source=None):
        lines = (f"{n},{MORNING + timedelta(minutes=at)},rain,{s}\n" for n, at, s in rows)
        (log := tmp_path / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(lines))
        (receipt,), _ = store.add([[o for _, o in read_rows(log, None, UTC, source=source)]])
        return receipt.stored, receipt.duplicates

    return observe


@pytest.mark.parametrize("source", [None, "van"])
def test_a_row_is_no_repeat_of_the_road_that_once_had_its_id(start, city, observe, source):
    observe(store := start(), SIXTH, source)
    store.set_map(raised(city, 1))
    assert observe(store, FIFTH, source) == (30, 0)
    for log in (FIFTH, SIXTH, [(7, at, s) for _, at, s in SIXTH]):
        assert observe(store, log, source) == (0, 30)


@pytest.mark.parametrize("source", [None, "van"])
def test_a_log_may_go_on_in_the_new_ids(start, city, observe, source):
    observe(store := start(), SIXTH, source)
    store.set_map(raised(city, 1))
    assert observe(store, SIXTH + [(6, 100 + n, 50) for n in range(90)], source) == (90, 30)


def test_an_erase_that_is_done_again_spares_the_other_road(start, stop, city, data, observe):
    observe(store := start(), SIXTH)
    store.set_map(new := raised(city, 1))
    observe(store, FIFTH)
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
        log = [(n + by, at, s) for n, at, s in SIXTH + SIXTH[:1]]
        assert observe(store, log, "van") == (0, 31)
    assert observe(store, log, "bus") == (31, 0)


@pytest.mark.parametrize("source", ["", "van/"])
@pytest.mark.parametrize("ids", [("1", "1.0"), ("1.0", "1")])
@pytest.mark.parametrize("erased", [0, 1])
def test_an_id_is_the_same_when_an_export_writes_it_as_a_fraction(start, source, ids, erased):
    store = start()
    for id in (*ids, *ids, "1.5", "10"):
        store.add([[trip(60, id=source + id)]])
    assert store.count == 3
    assert erase(store, ids=[source + ids[erased]]).erased == 1


@pytest.mark.xfail(strict=True, reason="known issue: a repeat of an old log has the same rows")
def test_a_lone_row_is_no_repeat_of_the_road_that_once_had_its_id(start, city, observe):
    observe(store := start(), SIXTH)
    store.set_map(raised(city, 1))
    assert observe(store, FIFTH[4:5]) == (1, 0)


@pytest.mark.parametrize("ids", [("1.0", "van/1"), ("van/1", "1.0")])
@pytest.mark.parametrize("erased", [0, 1])
def test_a_log_may_change_both_its_source_and_the_form_of_its_ids(start, ids, erased):
    store = start()
    for id in (*ids, *ids, "10"):
        store.add([[trip(60, id=id)]])
    assert store.count == 2
    assert erase(store, ids=[ids[erased]]).erased == 1


@pytest.mark.parametrize("ids", [("1", "1.0"), ("1.0", "1"), ("1", "van/1"), ("van/1", "1.0")])
@pytest.mark.parametrize("erased", [0, 1])
def test_both_forms_of_an_id_may_come_in_one_call(start, ids, erased):
    store = start()
    for _ in range(2):
        store.add([[trip(60, id=id) for id in (*ids, "10")]])
    assert store.count == 2
    assert erase(store, ids=[ids[erased]]).erased == 1


@pytest.mark.parametrize("source", [None, "van"])
@pytest.mark.parametrize(
    "gained",
    [
        20,
        3,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, reason="known issue: so few may be by chance")
        ),
    ],
)
def test_a_log_in_the_ids_of_two_maps_counts_once_when_the_first_is_back(
    start, city, observe, source, gained
):
    early = [(7, at, s + 10) for _, at, s in SIXTH]
    observe(store := start(), early, source)
    store.set_map(raised(city, 1))
    log = early + [(7, 100 + n, 50) for n in range(gained)]
    observe(store, log, source)
    store.set_map(city)
    assert observe(store, log, source) == (0, len(log))


def test_exports_from_before_and_after_new_ids_may_come_in_one_call(start, city, observe):
    fifth = [(5, at, s + 10) for _, at, s in SIXTH]
    observe(store := start(), SIXTH + fifth)
    store.set_map(raised(city, 1))
    later = [(n + 1, at, s) for n, at, s in fifth] + [(6, 100, 50)]
    assert observe(store, SIXTH + later) == (1, 60)


def test_a_longer_export_may_begin_with_a_row_that_is_equal_by_chance(start, city, observe):
    fifth = [(5, -at - 1, s) for _, at, s in SIXTH]
    observe(store := start(), fifth + SIXTH)
    store.set_map(raised(city, 1))
    assert observe(store, [(6, at, s) for _, at, s in fifth] + SIXTH[:1]) == (1, 30)


@pytest.mark.parametrize("source", [None, "van"])
def test_a_row_is_no_repeat_of_a_closed_road_that_had_its_id(start, city, observe, source):
    observe(store := start(), SIXTH, source)
    roads = [road for n, road in city.segments.items() if n not in (5, 6)]
    store.set_map(CityMap([*roads, replace(city.segments[5], segment=6)]))
    assert observe(store, FIFTH, source) == (30, 0)
    for log in (FIFTH, SIXTH, SIXTH[:1]):
        assert observe(store, log, source) == (0, len(log))


@pytest.mark.parametrize("source", [None, "van"])
def test_logs_in_whole_minutes_are_told_apart_though_most_rows_agree(start, city, observe, source):
    sixth, fifth = ([(6, n, 120 if n % 20 == slow else 60) for n in range(200)] for slow in (3, 9))
    observe(store := start(), sixth)
    store.set_map(raised(city, 1))
    assert observe(store, fifth, source) == (200, 0)
    assert observe(store, fifth, source) == observe(store, sixth) == (0, 200)


def test_an_old_log_is_known_with_a_corrected_row_and_with_further_rows(start, city, observe):
    observe(store := start(), SIXTH)
    store.set_map(raised(city, 1))
    assert observe(store, SIXTH[1:] + [(6, n, 90) for n in range(10)]) == (10, 29)


def test_a_source_of_its_own_keeps_a_lone_row_from_the_road_that_had_its_id(start, city, observe):
    observe(store := start(), SIXTH)
    store.set_map(raised(city, 1))
    assert [observe(store, FIFTH[4:5], "fifth") for _ in range(2)] == [(1, 0), (0, 1)]


@pytest.mark.parametrize("order", [1, -1])
def test_sources_share_no_trip_though_one_s_name_ends_with_the_other_s(start, observe, order):
    store = start()
    for source in ("trips.csv", "lane2/trips.csv")[::order]:
        assert observe(store, SIXTH, source) == (30, 0)


@pytest.mark.xfail(strict=True, reason="known issue: an id does not show where its source ends")
def test_nor_do_they_if_their_equal_rows_have_equal_ids(start):
    (store := start()).add([[trip(60, id=id) for id in ("trips.csv/1", "lane2/trips.csv/1")]])
    assert store.count == 2


LIKE_A_MADE_ID = "van7/9f86d081884c7d65/1"


def test_an_id_that_only_looks_made_by_an_import_may_get_a_source(start):
    store = start()
    for id in (LIKE_A_MADE_ID, f"depot/{LIKE_A_MADE_ID}"):
        store.add([[trip(60, id=id)]])
    assert store.count == erase(store, ids=[LIKE_A_MADE_ID]).erased == 1


def test_such_an_id_may_be_sent_again_for_a_trip_that_first_had_none(start):
    (store := start()).add([[replace(trip(60), id=None, repeat=1)]])
    for id in (LIKE_A_MADE_ID, LIKE_A_MADE_ID, f"depot/{LIKE_A_MADE_ID}"):
        (receipt,), _ = store.add([[trip(60, id=id)]])
        assert receipt.duplicates == 1


def in_minutes(slow, rows):
    return [(6, n, 120 if n % 10 == slow else 60) for n in rows]


@pytest.mark.parametrize("source", [None, "van"])
@pytest.mark.parametrize(("first", "added"), [(0, 30), (0, 3), (1000, 30)])
def test_a_longer_export_in_whole_minutes_keeps_its_new_rows(
    start, city, observe, source, first, added
):
    observe(store := start(), in_minutes(3, range(first, 1030)))
    store.set_map(raised(city, 1))
    observe(store, in_minutes(7, range(1000)), source)
    assert observe(store, in_minutes(7, range(1000 + added)), source) == (added, 1000)


@pytest.mark.parametrize("is_rebuilt", [False, True])
@pytest.mark.parametrize(
    "log",
    [
        [(6, n, 40 + n % 7) for n in range(200)],
        pytest.param(
            in_minutes(3, range(200)),
            marks=pytest.mark.xfail(strict=True, reason="known issue: it is like another road's"),
        ),
    ],
    ids=["seconds", "minutes"],
)
def test_an_old_log_is_known_with_a_tenth_corrected(start, city, observe, log, is_rebuilt):
    observe(store := start(), log)
    road, others = city.segments[6], [road for n, road in city.segments.items() if n != 6]
    rebuilt = CityMap([*others, replace(road, length_m=road.length_m / 2)])
    store.set_map(rebuilt if is_rebuilt else raised(city, 1))
    corrected = [(n, at, s + 60 * (at % 10 == 5)) for n, at, s in log]
    assert [observe(store, corrected) for _ in range(2)] == [(20, 180), (0, 200)]


def with_ids(store, rows, name):
    batch = [
        Observation(n, MORNING + timedelta(minutes=at), "rain", float(s), f"{name}-{at}")
        for n, at, s in rows
    ]
    (receipt,), _ = store.add([batch])
    return receipt.stored, receipt.duplicates


@pytest.mark.parametrize(
    ("old", "new"), [(SIXTH, FIFTH), (in_minutes(3, range(30)), in_minutes(7, range(30)))]
)
def test_a_row_with_an_id_is_no_repeat_of_another_road_s_trip(start, city, observe, old, new):
    observe(store := start(), old)
    store.set_map(raised(city, 1))
    assert [with_ids(store, new, "new") for _ in range(2)] == [(30, 0), (0, 30)]
    assert with_ids(store, old, "old") == observe(store, old) == (0, 30)
    assert with_ids(store, old[4:5], "old") == (0, 1)


@pytest.mark.parametrize(
    "log",
    [
        SIXTH,
        pytest.param(
            in_minutes(3, range(30)),
            marks=pytest.mark.xfail(strict=True, reason="known issue: it may agree by chance"),
        ),
    ],
    ids=["seconds", "minutes"],
)
def test_stored_logs_in_the_ids_of_two_maps_may_be_joined(start, city, observe, log):
    third = [(3, at, s) for _, at, s in log]
    observe(store := start(), SIXTH + third)
    store.set_map(raised(city, 1))
    observe(store, FIFTH)
    assert observe(store, third + FIFTH) == (0, 60)


@pytest.mark.parametrize("times", [1, 2])
def test_a_feed_with_few_rows_a_road_is_told_from_the_other_roads(start, city, observe, times):
    def feed(slow):
        rows = [(n, at) for n in range(2, 40) for at in range(times)]
        return [(n, at, 60 * (1 + n % 2 * 2 + ((n + at) % 10 == slow))) for n, at in rows]

    road = city.segments[6]
    wide = CityMap(replace(road, segment=n, length_m=100 * 1.1**n) for n in range(1, 41))
    observe(store := start(city=wide), old := feed(None))
    store.set_map(raised(wide, 1))
    assert observe(store, old) == (0, len(old))
    assert observe(store, feed(3)) == (len(old), 0)
    assert observe(store, feed(3)) == observe(store, old) == (0, len(old))


@pytest.mark.parametrize("id", ["9f86d081884c7d65/1", "9f86d081884c7d65/1.0"])
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
def test_an_id_that_begins_like_a_row_s_name_counts_once(start, id, order):
    forms = [replace(trip(60), id=None, repeat=1), trip(60, id=id)]
    forms.append(trip(60, id=LIKE_A_MADE_ID))
    store = start()
    for n in order * 2:
        (receipt,), _ = store.add([[forms[n]]])
        assert (receipt.conflict, store.count) == (None, 1)
    assert erase(store, ids=[id]).erased == 1
