"""A phone's folder that release 0.6.0 wrote opens with all of its past. See `make_lived.py`."""

import json
import time

import pytest

from hivewise.model.calendar import Calendar
from hivewise.model.context import split
from hivewise.model.revising import revise
from hivewise.node.store.learn.freshness import Freshness
from tests.store import make_lived as lived
from tests.store.make_lived import CLOSED, RAISED, street
from tests.store.test_former_releases import unpack
from tests.store.trips import erase, replace_store, sharing, shown


@pytest.fixture
def report(tmp_path):
    unpack("lived_4", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    # Its four uneven trips are now rounded more finely. Without the holiday's they would give 61 s.
    (guarded,) = (one for one in report["offers"] if one[0] == lived.GUARDED + RAISED)
    guarded[2] = 63.8
    return report


@pytest.fixture
def phone(report, start, monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", lambda _: 1.0)  # a reboot restarts the wait

    def phone(city=None):
        calendar = Calendar.of(holidays=[lived.HOLIDAY], zone=str(lived.ZONE))
        city = city or street(RAISED, CLOSED)
        return start(city=city, calendar=calendar, freshness=Freshness(calendar.clock))

    return phone


def offers(store):
    return {split(context): estimate.seconds for context, estimate in shown(store).items()}


def seconds_on(store, road):
    return [seconds for (id, _), seconds in offers(store).items() if id == road + RAISED]


@pytest.mark.parametrize("map", ["the same", "renumbered", "an edition"])
def test_it_offers_and_withholds_the_same(phone, report, map):
    city, by = street(RAISED, CLOSED), 0
    if map == "renumbered":
        city = street(RAISED + (by := 5000), CLOSED)
    elif map == "an edition":
        city = revise(city, list(city.segments.values())[:-1], edition=1)
    for _ in ("converted", "again"):
        store = phone(city)
        assert (store.count, store.held_back) == (report["count"] - 3, 1)  # the pending erase
        assert offers(store) == pytest.approx(
            {(id + by, slot): seconds for id, slot, seconds in report["offers"]}, rel=0.03
        )
        assert [[one.segment - by, one.why] for one in store.withheld()] == report["withheld"]
    assert {reason for _, reason in report["withheld"]} == {"trip_end", "private_area"}


@pytest.mark.parametrize("raised", [0, RAISED], ids=["old ids", "present ids"])
@pytest.mark.parametrize("with_sources", [True, False])
def test_its_logs_store_nothing_when_they_are_imported_again(phone, tmp_path, raised, with_sources):
    store = phone()
    for rows, source in lived.LOGS:
        receipt = lived.observe(store, tmp_path, rows, source if with_sources else None, raised)
        assert (receipt.stored, receipt.duplicates) == (0, len(rows))


def test_an_observation_that_waited_on_a_closed_road_still_waits_when_that_reopens(phone):
    store = phone()
    assert "set aside" in store.warnings[0] and not seconds_on(store, CLOSED)
    store = phone(street(RAISED))
    assert (
        seconds_on(store, CLOSED) == seconds_on(store, lived.WAITING) == pytest.approx([60], abs=1)
    )


@pytest.mark.parametrize("id", ["a/0", "fleet/bus/a/0"])
def test_a_row_is_erased_by_either_id_that_it_had(phone, id):
    assert erase(phone(), ids=[id]).erased == 1


def test_its_erases_hold_when_an_older_copy_in_format_4_comes_back(phone, stop, data, tmp_path):
    before = (store := phone()).count, offers(store).keys()
    stop()
    replace_store(data, (tmp_path / "older.db").read_bytes())
    store = sharing(phone())
    assert (store.count, offers(store).keys()) == before
