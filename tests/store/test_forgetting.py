"""No two versions give away a trip, even if the disk has forgotten the first."""

import shutil
import sqlite3
from contextlib import closing
from datetime import timedelta
from itertools import combinations
from math import log
from pathlib import Path
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import replace

from hivewise.model import publishing
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.estimate import Estimate
from hivewise.node.database import FILE_NAME
from hivewise.node.store import Store, stored_ids
from tests.store.trips import MORNING, ROAD, add, trip

TODAY = MORNING.date()
SEGMENTS = range(300)
CITY = CityMap(Segment(n, n, n + 1, 10.0 * n, 0.0, 10.0, 1.0) for n in SEGMENTS)


def rounds_of_trips():
    """Each round has one trip on every segment. The fourth is the secret."""
    random = Random(1)
    usual_s = [random.uniform(20, 200) for _ in SEGMENTS]
    return [
        [trip(usual_s[n] * random.lognormvariate(0, 0.2), n) for n in SEGMENTS] for _ in range(4)
    ]


*FIRST, SECRET = rounds_of_trips()


class Phone:
    """Remembers every version that it has shown, as a peer could."""

    def __init__(self, folder):
        self.folder, self.shown, self.today = folder, [], TODAY
        self.store = Store(folder, CITY, TODAY)

    def show(self):
        self.shown.append(self.store.snapshot().estimates)

    def add(self, *rounds):
        self.store.add(rounds)
        self.show()

    def copy(self):
        return shutil.copytree(self.folder, self.folder.with_name("copy"))

    def restart(self, folder=None, days_later=0):
        self.store.close()
        self.folder, self.today = folder or self.folder, self.today + timedelta(days_later)
        self.store = Store(self.folder, CITY, self.today)
        self.show()

    def wipe(self):
        self.restart(self.folder.with_name("wiped"))


def wiped_and_imported_again(phone):
    phone.add(*FIRST)
    phone.add(SECRET)
    phone.wipe()
    phone.add(*FIRST, SECRET)


def wiped_and_imported_in_other_batches(phone):
    phone.add(*FIRST, SECRET)
    phone.wipe()
    for trips in (*FIRST, SECRET):
        phone.add(trips)


def wiped_and_imported_months_later(phone):
    phone.add(*FIRST)
    phone.wipe()
    phone.restart(days_later=200)
    phone.add(*FIRST, SECRET)


def restored_from_an_old_copy(phone):
    phone.add(*FIRST[:2])
    copy = phone.copy()
    phone.add(FIRST[2])
    phone.restart(copy)
    phone.add(FIRST[2], SECRET)


def erased_then_wiped(phone):
    phone.add(*FIRST, SECRET)
    phone.store.erase(ids=[o.id for o in SECRET])
    phone.wipe()
    phone.add(*FIRST)


def erased_and_imported_again(phone):
    phone.add(*FIRST)
    phone.store.erase()
    phone.add(*FIRST, SECRET)


def private_for_a_while(phone):
    phone.add(*FIRST)
    phone.store.set_private_areas([Area(0, 0, 10_000)])
    phone.add(SECRET)
    phone.store.set_private_areas([])
    phone.show()


def left_to_age(phone):
    phone.add(*FIRST)
    phone.add(SECRET)
    for days in (1, 1, 60, 900):
        phone.restart(days_later=days)


FORGETTING = [
    wiped_and_imported_again,
    wiped_and_imported_in_other_batches,
    wiped_and_imported_months_later,
    restored_from_an_old_copy,
    erased_then_wiped,
]
REMEMBERING = [erased_and_imported_again, private_for_a_while, left_to_age]


def recovered(story, folder):
    """The share of secrets that subtraction gives to within 3%, from the pair that does best."""
    phone = Phone(folder / "data")
    story(phone)
    phone.store.close()

    def found(secret, *pair):
        few, more = sorted((shown[secret.context] for shown in pair), key=lambda e: e.count)
        added = more.count * log(more.seconds) - few.count * log(few.seconds)
        return abs(added / max(1, more.count - few.count) - log(secret.seconds)) < 0.03

    pairs = combinations(filter(None, phone.shown), 2)
    return max((fmean(found(secret, *pair) for secret in SECRET) for pair in pairs), default=0)


@pytest.mark.parametrize("story", FORGETTING)
def test_subtraction_does_recover_trips_from_a_fine_grid(story, tmp_path, monkeypatch):
    monkeypatch.setattr(publishing, "rounded", lambda e: replace(e, mean=round(e.mean, 2)))
    assert recovered(story, tmp_path) > 0.8


@pytest.mark.parametrize("story", FORGETTING + REMEMBERING)
def test_subtraction_does_no_better_than_guessing_the_typical_time(story, tmp_path):
    typical = [fmean(log(o.seconds) for o in trips) for trips in zip(*FIRST, strict=True)]
    lucky = fmean(abs(log(o.seconds) - typical[o.segment]) < 0.03 for o in SECRET)
    assert recovered(story, tmp_path) < lucky + 0.05 < 0.2


@pytest.mark.parametrize("story", REMEMBERING)
def test_a_disk_that_remembers_shows_nothing_of_one_more_trip(story, tmp_path):
    phone = Phone(tmp_path / "data")
    story(phone)
    phone.store.close()
    figures = {(c, e.count, e.seconds, e.variance) for s in phone.shown for c, e in s.items()}
    assert len(figures) == len(SEGMENTS)


def test_a_store_of_the_first_release_opens_whole_under_a_new_version(start, tmp_path):
    (data := tmp_path / "data").mkdir()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        connection.executescript(Path(__file__).with_name("format_1.sql").read_text())
    was_version, was = 1799166782673919, Estimate(59.1, 41.7, 83.9, 0.293, 3, 0.0424, -0.623)

    now = start().snapshot()
    assert now.version > was_version and list(now.estimates) == [ROAD]
    assert now.estimates[ROAD] != was
    assert now.estimates[ROAD].count == was.count  # so the trip that was waiting still waits
    store = start()
    assert (store.snapshot().version, store.count, len(stored_ids(data))) == (now.version, 9, 9)
    assert not add(store, 61) and add(store, 62)[ROAD].count == 6
    assert not add(store, 50, 70, 75, segment=2)  # the erased trip is still spent
    assert [e.count for e in store.set_private_areas([]).estimates.values()] == [3]
