"""A phone starts from a checkpoint of its trips' ends, and nothing else shows that it does."""

import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from random import Random
from unittest.mock import patch

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap
from hivewise.model.passes import inflated
from hivewise.node.store.learn import trip_ends
from hivewise.node.store.learn.cell_log import Changes
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.learn.trip_ends import Checkpoint, TripEnds
from hivewise.node.store.sqlite import database
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import Store, StoreDamaged, StoreError
from tests.store.commits import JOURNAL, PAGE, killed_in, torn
from tests.store.commutes import STREET, drive
from tests.store.trips import (
    TODAY,
    anew,
    erase,
    files_of,
    refusing_commits,
    settled,
    sharing,
    shown,
)

NOW = datetime(2027, 1, 4, 8)
ROADS = list(STREET.segments.values())
MAPS = [
    STREET,
    CityMap(road for road in ROADS if road.segment not in (12, 30)),
    CityMap(replace(road, segment=road.segment + 100) for road in ROADS),
    CityMap(replace(road, y=road.y + 5) for road in ROADS),
]


def commutes(days, first=1):
    mornings = (NOW - timedelta(day) for day in range(first, first + days))
    return [leg for morning in mornings for leg in drive(range(10, 40), morning)]


def checkpoint_in(folder):
    with closing(sqlite3.connect(folder / FILE_NAME)) as file:
        (row,) = file.execute("SELECT changes FROM cell_log ORDER BY position").fetchone()
    return msgpack.decode(row, type=Changes).ends


def seen(store):
    ends = settled(store)._stored.ends
    found = ends.found.findings()
    legs = {hour: len(inflated(some)) for hour, some in found.legs.items()}
    at_ends = {h: {found.distinct_ends[n] for n in some} for h, some in found.ends.items() if some}
    answers = store.snapshot().estimates, store.withheld(), store.held_back
    return *answers, ends.hidden, ends.found.passed, found.digest, found.roads, legs, at_ends


@pytest.fixture
def phone(start, monkeypatch):
    monkeypatch.setattr(trip_ends, "CHECKPOINT_ROWS", 50)
    return lambda **more: start(**{"city": STREET, "freshness": Freshness(UTC), **more})


@pytest.fixture
def rows_read(monkeypatch):
    """How many have been given to any `TripEnds`."""
    counts, plus = [], TripEnds.plus

    def counting(self, batches):
        counts.extend(map(len, batches := list(batches)))
        return plus(self, batches)

    monkeypatch.setattr(TripEnds, "plus", counting)
    return counts


def live(seed, phone, folder, monkeypatch):
    """A life of random trips and controls. Returns what could be seen after each step."""
    random, passed, city, record, sent = Random(seed), [0.0], STREET, [], []
    monkeypatch.setattr("secrets.token_bytes", Random(seed).randbytes)
    monkeypatch.setattr(time, "time", lambda: NOW.replace(tzinfo=UTC).timestamp() + passed[0])
    monkeypatch.setattr(time, "clock_gettime", lambda _: 1000 + passed[0])

    def trip(leaves):
        first, last = random.choice([(10, 40), (10, 40), (3, 25), (20, 55), (8, 14)])
        roads = range(first, last)[:: random.choice([1, -1])]
        legs = drive([road + 100 * (city is MAPS[2]) for road in roads], leaves)
        name, dry = random.choice([None, f"j{len(record)}"]), random.randrange(60)
        legs = [replace(o, journey=name, id=f"{o.segment}-{o.time}", map_told=True) for o in legs]
        return [replace(leg, weather="clear") for leg in legs[:dry]] + legs[dry:]

    phone(folder=folder).add([commutes(2, 10)])
    store = phone(folder=folder)
    for _ in range(40):
        step = random.choice(["old"] * 6 + ["start"] * 5 + ["fresh", "wait"] * 2 + [*"eamrx"])
        if step == "old":
            sent += trip(NOW - timedelta(random.randint(1, 9), minutes=random.randint(-600, 600)))
            store.add([anew(sent[-random.randint(4, 30) :])])
        elif step == "fresh":
            store.add([anew(trip(NOW + timedelta(seconds=passed[0] - 1000)))])
        elif step == "wait":
            passed[0] += random.choice([60, store.next_release_in_s + 1 if store.held_back else 0])
            store.tend(TODAY)
        elif step == "start":
            store = phone(folder=folder, city=city)
        elif step == "e" and sent:
            erase(store, ids=[leg.id for leg in random.sample(sent, 5)])
        elif step == "a":
            store.set_private_areas([Area(random.randrange(3000, 5000), 0, 300)][: seed % 3])
        elif step == "m":
            store.set_map(city := random.choice(MAPS))
        elif step == "r":  # stored legs are told more
            store.add([[replace(leg, paused=True)] for leg in sent[-9:-7]])
        elif step == "x":
            with refusing_commits(monkeypatch), pytest.raises(StoreError):
                store.add([trip(NOW - timedelta(20))])
        record.append((step, seen(store)))
    return record


@pytest.mark.sweep(quick_every=20)
@pytest.mark.parametrize("seed", range(60))
def test_it_hides_and_publishes_as_one_that_reads_every_trip_at_each_start(
    seed, phone, tmp_path, monkeypatch, rows_read
):
    resuming = live(seed, phone, tmp_path / "resuming", monkeypatch)
    fewer = sum(rows_read)
    monkeypatch.setattr(trip_ends, "CHECKPOINT_ROWS", 10**9)
    assert resuming == live(seed, phone, tmp_path / "plain", monkeypatch)
    assert fewer < sum(rows_read) - fewer


@pytest.mark.parametrize("areas", [[], [Area(5100, 0, 100)]])
def test_a_start_and_the_next_trip_read_only_the_latest_rows(phone, rows_read, areas):
    (store := phone()).add([commutes(30)])
    store.set_private_areas(areas)
    store.add([commutes(1, 31)])
    rows_read.clear()
    with patch("hivewise.model.ends.Ends.with_areas") as finding_all:
        phone().add([commutes(1, 32)])
    assert sum(rows_read) == 60 and not finding_all.called


def test_an_area_that_the_store_could_not_save_has_its_edges_hidden_at_a_start(phone, monkeypatch):
    (store := phone()).add([commutes(9)])
    before = store._stored.ends.hidden
    with refusing_commits(monkeypatch):
        store.set_private_areas([Area(x, 0, 100) for x in (3500, 4500, 5500, 6500)])
        assert phone()._stored.ends.hidden == store._stored.ends.hidden > before


def test_another_release_finds_the_ends_by_its_own_rules(phone, rows_read, monkeypatch):
    phone().add([commutes(9)])
    rows_read.clear()
    monkeypatch.setattr("hivewise.__version__", "99.0")
    assert phone().count == sum(rows_read)


def test_a_store_that_has_none_gets_one_at_its_first_start(phone, data, rows_read):
    with patch.object(trip_ends, "CHECKPOINT_ROWS", 10**9):
        (store := phone()).add([commutes(9)])
        before, version = seen(store), store.snapshot().version
    assert not checkpoint_in(data)
    phone()
    rows_read.clear()
    store = phone()
    assert (seen(store), store.snapshot().version, sum(rows_read)) == (before, version, 0)


@pytest.mark.parametrize("which", [{"until": NOW - timedelta(4.5)}, {"everything": True}])
def test_an_erase_takes_its_legs_off_the_disk(phone, data, which):
    (store := phone()).add([commutes(9)])
    hours = msgpack.decode(checkpoint_in(data), type=Checkpoint).findings.legs
    oldest = hours[min(hours)]
    pieces = oldest[10:40], oldest[40:70]  # a page may end within one
    assert any(piece in files_of(data) for piece in pieces)
    erase(store, **which)
    assert not any(piece in files_of(data) for piece in pieces)
    if store.count:
        assert len(msgpack.decode(checkpoint_in(data), type=Checkpoint).findings.legs) == 4


def test_a_damaged_one_is_made_again(phone, data, stop):
    (store := phone()).add([commutes(9)])
    before, sound = seen(store), checkpoint_in(data)
    stop()
    content = (data / FILE_NAME).read_bytes()
    at = max(content.find(sound[n : n + 20]) for n in (100, 120))  # a page may end within one
    with (data / FILE_NAME).open("r+b") as file:
        file.seek(at), file.write(b"\xff" * 8)
    assert checkpoint_in(data) != sound
    assert seen(phone()) == before and len(checkpoint_in(data)) > len(sound) / 2


def test_a_power_cut_while_one_is_written_leaves_the_store_as_before(phone, data, tmp_path):
    (store := phone()).add([commutes(9)])
    expected, old, random = shown(store), checkpoint_in(data), Random(1)
    before, beside, after = killed_in(lambda: store.add([commutes(3, 10)]), store, data)
    assert checkpoint_in(data) != old
    for number in range(8):
        (folder := tmp_path / f"cut-{number}").mkdir()
        (folder / FILE_NAME).write_bytes(torn(before, after, random))
        (folder / JOURNAL).write_bytes(beside[JOURNAL])
        with closing(Store(folder, STREET, TODAY, freshness=Freshness(UTC))) as restarted:
            assert shown(settled(sharing(restarted))) == expected


def test_a_large_file_is_checked_before_its_first_commit_and_not_at_the_start(
    phone, data, stop, monkeypatch
):
    (store := phone()).add([commutes(40)])
    before = shown(store)
    ((page,),) = store._database.select("SELECT rootpage FROM sqlite_master WHERE name='keys_old'")
    stop()
    with (data / FILE_NAME).open("r+b") as file:
        file.seek((page - 1) * PAGE), file.write(b"\xff" * 8)
    damaged = (data / FILE_NAME).read_bytes()
    with pytest.raises(StoreDamaged):
        phone()
    monkeypatch.setattr(database, "_CHECKED_AT_ONCE_BYTES", 1000)
    store = phone()
    assert shown(store) == before and not store.warnings
    with pytest.raises(StoreDamaged):
        store.add([commutes(1, 41)])
    assert "is damaged" in store.warnings[0] and (data / FILE_NAME).read_bytes() == damaged
    erase(store)
    assert store.add([anew(commutes(1, 41))])[0][0].stored == 30 and not store.warnings
