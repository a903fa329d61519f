"""A log counts once, whether or not it is given a source."""

import sqlite3
from contextlib import closing
from datetime import UTC
from itertools import permutations

import pytest

from hivewise.files.observations import read_rows
from hivewise.node.store.database import FILE_NAME, KEY_TABLES
from hivewise.node.store.store import Receipt
from tests.store.trips import MORNING, erase, trip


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
