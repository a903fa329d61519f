"""An erase by id, source or journey takes just the rows that have it, however they came by it."""

import sqlite3
from contextlib import closing
from datetime import UTC

import pytest
from msgspec.structs import replace

from hivewise.files.observations import read_rows
from hivewise.node.store.erase import run as erasing
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.sqlite.database import FILE_NAME, stored_ids
from tests.store.trips import MORNING, ROAD, add, erase, replace_store, settled, shown, trip


def rows(*sources):
    return [[replace(trip(60 + n, id="t"), source=source) for n, source in enumerate(sources)]]


def edit(data, sql):
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.execute(sql)


def test_an_id_is_found_within_the_sources_that_are_given(start, data):
    (store := start()).add(rows(None, "van", "bus"))
    assert erase(store, ids=["t"], sources=["van"]).erased == 1
    assert stored_ids(data) == {"t", "bus/t"}


def test_an_id_alone_finds_the_one_source_that_has_it(start):
    (store := start()).add(rows("van"))
    assert erase(store, ids=["t"]).erased == 1


def test_an_id_that_two_sources_have_is_refused(start):
    (store := start()).add(rows("van", "bus"))
    with pytest.raises(ValueError, match="'bus' and 'van'"):
        erase(store, ids=["t"])
    assert store.count == 2


def test_a_retry_does_not_take_another_sources_row(start):
    (store := start()).add(rows(None, "van"))
    assert erase(store, ids=["t"]).erased == 1
    with pytest.raises(ValueError, match="give the source"):
        erase(start(), ids=["t"])


@pytest.mark.parametrize("labels", [{}, {"id": None, "repeat": 1}], ids=["id", "no id"])
@pytest.mark.parametrize("first", [None, "7"])
def test_a_row_takes_the_journey_with_which_it_comes_again(start, labels, first):
    for journey in (first, "clinic"):
        start().add([[replace(trip(60), journey=journey, **labels)]])
    store = start()
    assert erase(store, journeys=["clinic"]).erased == 1 and not store.count


def test_a_source_is_found_in_the_whole_name_that_an_earlier_format_kept(start, stop, data):
    start().add(rows("fleet/van", "fleet/vans"))
    stop()
    edit(data, "UPDATE trips SET id = source || '/' || id, source = ''")
    assert erase(start(), sources=["fleet/van"]).erased == 1
    assert stored_ids(data) == {"fleet/vans/t"}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("is_phone", [False, True])
@pytest.mark.parametrize("column", ["id", "source", "journey", "mode", "exit", "copy", "clock"])
@pytest.mark.parametrize("value", ["CAST({} AS BLOB)", "CAST(x'ff' AS TEXT)"])
def test_a_column_of_another_type_breaks_no_call(start, stop, data, column, value, is_phone):
    def started():
        return start(freshness=Freshness(UTC) if is_phone else None)

    labels = {"source": "van", "journey": "j", "mode": "car", "next_segment": 2}
    old = [replace(trip(s, time=MORNING.replace(2021)), **labels) for s in range(55, 61)]
    started().add([old])
    stop()
    edit(data, f"UPDATE trips SET {column} = {value.format(column)} WHERE number = 4")
    store = started()
    store.add([[replace(old[0], segment=2, id="next")]])
    assert erase(store, ids=[old[0].id], sources=["van"]).erased == 1
    store = started()
    assert ROAD in shown(store) and erase(store, segments=[1]).erased == 5


def test_erased_trips_are_not_called_missing_when_a_large_copy_returns(
    start, stop, data, monkeypatch
):
    monkeypatch.setattr(erasing, "SLICE", 7)
    store = start()
    for segment in (1, 2):
        add(store, *range(50, 90), segment=segment)
    copy = (data / FILE_NAME).read_bytes()
    erase(store, segments=[1])
    for lost in (0, 2):
        add(store, *range(50, 50 + lost), segment=3)
        stop()
        replace_store(data, copy)
        store = settled(start())
        assert [text.split()[0] for text in store.warnings] == ["2"] * bool(lost)


@pytest.mark.parametrize(
    "exports",
    [
        ["car", "bus car"],
        ["bus car car", "bike bus car car car"],
        ["- -", "bus car", "- -"],
        ["- car", "- car", "bus - car"],
    ],
    ids=str,
)
def test_a_longer_export_adds_only_what_is_new_whatever_the_modes(start, tmp_path, exports):
    store, log = start(), tmp_path / "log.csv"
    for modes in map(str.split, exports):
        lines = (f"1,2027-01-04T08:10,rain,60,{mode.strip('-')}\n" for mode in modes)
        log.write_text("segment,time,weather,seconds,mode\n" + "".join(lines))
        for _, row in read_rows(log, None, UTC):
            store.add([[row]])
        assert store.count == len(modes)


@pytest.mark.parametrize("blank", ["", " "])
@pytest.mark.parametrize("field", ["ids", "sources", "journeys"])
def test_a_blank_name_is_refused(start, field, blank):
    (store := start()).add([[trip(60)]])
    with pytest.raises(ValueError, match="blank"):
        erase(store, **{field: ["van", blank]})
    assert store.count == 1
