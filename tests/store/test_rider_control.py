"""The rider decides what stays on the disk and what is shared."""

import struct
from datetime import timedelta
from math import log
from random import Random

import pytest

from hivewise.model.areas import Area
from hivewise.node.database import Database, StoreUnwritable
from tests.store.trips import MORNING, ROAD, add, files_of, trip


def test_erased_observations_leave_every_file(start, tmp_path):
    store = start()
    for batch in range(20):  # enough to split pages, which leaves stale copies of rows behind
        add(store, *range(100 + 50 * batch, 150 + 50 * batch), segment=2)
        if batch == 3:
            store.add([[trip(137.31, time=MORNING.replace(second=47), id="trip-2-250-secret")]])
    traces = [b"secret", b"08:10:47", struct.pack(">d", 137.31), struct.pack(">d", log(137.31))]
    assert all(trace in files_of(tmp_path / "data") for trace in traces)

    assert len(store.erase(segments=[1])[0]) == 1
    assert not any(trace in files_of(tmp_path / "data") for trace in traces)
    assert store.count == start().count == 1000


def test_erasing_one_observation_withdraws_its_whole_context_and_no_other(start):
    store = start()
    add(store, 50, 55, 60, 65, 70)
    other = add(store, 50, 55, 60, segment=2)
    erased, publication = store.erase(ids=[trip(70).id, "never stored"])
    assert (erased, publication.estimates) == ([trip(70).id], {ROAD: None})
    assert start().snapshot().estimates == other


@pytest.mark.parametrize("erase", [{"ids": [trip(65).id]}, {}], ids=["one", "all"])
def test_erasing_and_adding_again_cannot_publish_a_small_step(start, erase):
    store = start()
    add(store, 55, 60, 65)
    store.erase(**erase)
    store = start()
    again = [trip(s, id=f"again-{s}") for s in (55, 60, 65, 99)]
    assert not store.add([again])[1].estimates
    store.erase(ids=["again-99"])
    assert not add(store, 100, 101)
    fresh = add(store, 102)[ROAD]
    assert fresh.count == 3 and fresh.seconds == pytest.approx(101, rel=0.01)


def test_erasing_what_was_never_published_spends_nothing(start, tmp_path):
    never_had_it = add(start(tmp_path / "other"), 55, 60, 65)[ROAD]
    store = start()
    add(store, 55, 90)
    assert not store.erase(ids=[trip(90).id])[1].estimates
    assert not add(store, 60)
    assert add(store, 65)[ROAD] == never_had_it


def test_erasing_takes_only_what_matches_every_filter(start):
    store, days = start(), [MORNING - timedelta(n) for n in range(4)]
    store.add([[trip(60 + n, s, day) for s in (1, 2) for n, day in enumerate(days)]])
    assert store.erase(ids=[])[0] == store.erase(segments=[])[0] == []
    assert len(store.erase(segments=[2], since=days[2], until=days[0])[0]) == 2
    assert len(store.erase()[0]) == 6


def test_a_scrub_that_the_disk_refused_is_finished_later(start, tmp_path, monkeypatch):
    def refuse(database):
        raise StoreUnwritable("the disk is full")

    add(store := start(), 55, 60, 65)
    with monkeypatch.context() as patch:
        patch.setattr(Database, "scrub", refuse)
        assert store.erase()[1].estimates == {ROAD: None}
        assert store.scrub_due and b"trip-1" in files_of(tmp_path / "data")
    store.fade(MORNING.date())
    assert not store.scrub_due and b"trip-1" not in files_of(tmp_path / "data")


def test_a_private_area_is_never_published(start):
    store, home = start(), Area(x=1150, y=0, radius_m=100)  # holds one end of segment 1
    add(store, 55, 60, 65)
    assert store.set_private_areas([home]).estimates == {ROAD: None}
    store = start()
    assert store.private_areas == (home,)
    assert not add(store, 70, 75, 80) and not store.snapshot().estimates
    assert add(store, 55, 60, 65, segment=2)
    assert store.set_private_areas([]).estimates[ROAD].count == 6


def test_sharing_can_be_switched_off_and_on_without_a_small_step(start):
    store = start()
    shared = add(store, 55, 60, 65)
    assert store.set_sharing(False).estimates == {ROAD: None}
    store = start()
    assert not store.sharing and not store.snapshot().estimates
    add(store, 99)
    assert store.set_sharing(True).estimates == shared


@pytest.mark.parametrize("seed", range(5))
def test_publications_alone_keep_a_reader_in_step_with_the_disk(start, seed):
    random, store, today = Random(seed), start(), MORNING.date()
    reader, named = store.snapshot(), {}
    for _ in range(60):
        segment, action = random.randint(1, 3), random.random()
        if action < 0.6:
            batch = [trip(random.randint(40, 90), segment) for _ in range(random.randint(1, 4))]
            reader.apply(store.add([batch])[1])
        elif action < 0.7:
            reader.apply(store.erase(ids=[trip(s, segment).id for s in range(40, 50)])[1])
        elif action < 0.8:
            reader.apply(store.set_private_areas([Area(1000.0 * random.randint(1, 6), 0, 10)]))
        elif action < 0.9:
            reader.apply(store.fade(today := today + timedelta(random.randint(0, 9))))
        else:
            store = start(today=today)
        assert reader.estimates == store.snapshot().estimates
        assert named.setdefault(reader.version, dict(reader.estimates)) == reader.estimates
    assert len(named) > 5
