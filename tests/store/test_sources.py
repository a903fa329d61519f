"""A log counts once, whether or not it is given a source."""

import sqlite3
from contextlib import closing
from datetime import UTC
from itertools import permutations

import pytest
from msgspec.structs import replace

from hivewise.files.observations import read_rows
from hivewise.node.store.sqlite.database import FILE_NAME, KEY_TABLES
from hivewise.node.store.store import Receipt
from tests.store.trips import MORNING, add, erase, shown, trip


@pytest.fixture(params=["ids", "no ids"])
def load(request, tmp_path):
    """Imports a log of three trips, two of them equal. Returns how many were new."""
    ids = ["1", "2", "2027/3"] if request.param == "ids" else [""] * 3
    rows = [f"{id},1,2027-01-04T08:10,rain,{s}\n" for id, s in zip(ids, (60, 60, 65), strict=True)]
    (path := tmp_path / "log.csv").write_text("id,segment,time,weather,seconds\n" + "".join(rows))

    def load(store, source):
        trips = [o for _, o in read_rows(path, None, UTC, source=source)]
        (receipt,), _ = store.add([trips])
        assert receipt.conflict is None
        return receipt.stored

    return load


@pytest.mark.parametrize("sources", list(permutations([None, "fleet/van", None])), ids=str)
def test_naming_a_logs_source_later_or_no_longer_adds_nothing(start, load, sources):
    assert [load(start(), source) for source in sources] == [3, 0, 0]


def test_two_sources_still_share_no_trip(start, load):
    assert [load(start(), source) for source in (None, "north", "south", "north")] == [3, 0, 3, 0]


def test_a_replaced_id_leaves_no_key_behind(start, stop, load, data):
    load(store := start(), None)
    load(store, "van")
    assert erase(store, segments=[1]).erased == 3
    stop()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        for table in (*KEY_TABLES, "roads"):
            assert not connection.execute(f"SELECT * FROM {table}").fetchall()


@pytest.mark.parametrize("up", [123_457, 124_000])
def test_a_retry_is_known_again_though_an_earlier_release_rounded_its_time(start, up):
    cut = trip(60, time=MORNING.replace(microsecond=up - 1))
    (store := start()).add([[trip(60, time=MORNING.replace(microsecond=up))]])
    assert store.add([[cut]])[0] == [Receipt(0, 1)]


def named(name):
    """As "SOURCE|ID", or only an id."""
    source, _, id = name.rpartition("|")
    return replace(trip(60, id=id), source=source or None)


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("in_one_call", [False, True])
@pytest.mark.parametrize("erased", [0, 1])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    "names",
    [("1", "1.0"), ("van|1", "van|1.0"), ("1.0", "van|1"), ("1", "van|1"), ("van/1", "van|1")],
    ids=str,
)
def test_a_log_may_change_its_source_and_the_form_of_its_ids(
    start, names, order, erased, in_one_call
):
    store, sent = start(), [named(name) for name in (*names[::order], "1.5", "10")] * 2
    for batch in [sent] if in_one_call else zip(sent):
        store.add([batch])
    assert store.count == 3
    assert erase(store, ids=[names[erased].replace("|", "/")]).erased == 1


@pytest.mark.parametrize("order", [1, -1])
def test_sources_share_no_trip_though_one_s_name_ends_with_the_other_s(start, load, order):
    assert [load(start(), source) for source in ("log.csv", "lane2/log.csv")[::order]] == [3, 3]


def test_nor_do_they_if_source_and_id_spell_the_same(start):
    assert start().add([[named("a|b/1"), named("a/b|1")]])[0] == [Receipt(2, 0)]


@pytest.mark.parametrize("id", ["9f86d081884c7d65/1", "9f86d081884c7d65/1.0"])
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
def test_an_id_that_looks_made_by_an_earlier_import_counts_once(start, id, order):
    forms = [replace(trip(60), id=None, repeat=1), named(id), named("van7|9f86d081884c7d65/1")]
    store = start()
    for n in order * 2:
        (receipt,), _ = store.add([[forms[n]]])
        assert (receipt.conflict, store.count) == (None, 1)
    assert erase(store, ids=[id]).erased == 1


def test_two_sources_may_use_one_id_for_different_observations(start):
    (store := start()).add([[named("van|1")]])
    assert store.add([[replace(named("bus|1"), seconds=70)]])[0] == [Receipt(1, 0)]
    assert store.add([[replace(named("van|1"), seconds=70)]])[0][0].conflict == "van/1"


def test_a_log_that_gains_a_mode_counts_once_and_for_that_mode(start):
    log = [replace(trip(seconds), id=None, repeat=1) for seconds in (58, 60, 62)]
    (store := start()).add([log])
    buses, cars = ([replace(o, mode=mode) for o in log] for mode in ("bus", "car"))
    assert store.add([buses, log])[0] == [Receipt(0, 3)] * 2
    assert shown(store).keys() == shown(store := start()).keys() == {buses[0].context}
    assert store.add([cars])[0] == [Receipt(3, 0)]


def test_a_paused_leg_is_stored_and_not_counted(start):
    before = add(store := start(), 58, 60, 62)
    store.add([[replace(trip(seconds), paused=True) for seconds in (90, 91, 92, 93)]])
    assert (store.count, shown(store)) == (7, before)
    assert erase(store, ids=[trip(93).id]).erased == 1 and shown(store) == shown(start()) == before
