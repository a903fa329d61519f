"""No two versions give away a trip, even if the disk has forgotten the first."""

import shutil
from datetime import timedelta
from itertools import permutations
from math import log
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import replace

from hivewise.model import cells
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store.store import Store
from tests.store.trips import TODAY, anew, by_hour, erase, sharing, trip

SEGMENTS = range(300)
CITY = CityMap(Segment(n, n, n + 1, 10.0 * n, 0.0, 200.0, 100.0) for n in SEGMENTS)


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
        self.shown.append(by_hour(self.store.snapshot().estimates))

    def add(self, *rounds):
        self.store.add(rounds)
        self.show()

    def copy(self):
        return shutil.copytree(self.folder, self.folder.with_name("copy"))

    def restart(self, folder=None, days_later=0):
        self.store.close()
        self.folder, self.today = folder or self.folder, self.today + timedelta(days_later)
        self.store = sharing(Store(self.folder, CITY, self.today))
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
    erase(phone.store, ids=[o.id for o in SECRET])
    phone.wipe()
    phone.add(*FIRST)


def erased_and_imported_again(phone):
    phone.add(*FIRST)
    erase(phone.store)
    phone.add(*map(anew, FIRST), SECRET)


def erased_alone(phone):
    phone.add(*FIRST, SECRET)
    erase(phone.store, ids=[o.id for o in SECRET])
    phone.show()


def erased_while_waiting(phone):
    phone.add(*FIRST)
    phone.add(SECRET, others := [replace(o, seconds=77, id=f"other-{o.id}") for o in SECRET])
    erase(phone.store, ids=[o.id for o in others])
    phone.show()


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
    erased_and_imported_again,
    erased_alone,
]
REMEMBERING = [erased_while_waiting, private_for_a_while, left_to_age]


def recovered(story, folder):
    """The share of secrets that subtraction gives to within 3%, from the pair that does best."""
    phone = Phone(folder / "data")
    story(phone)
    phone.store.close()

    def found(secret, *pair):
        """The reader is told that one version has 3 trips and the other 4."""
        few, more = (log(shown[secret.context].seconds) for shown in pair)
        return abs(4 * more - 3 * few - log(secret.seconds)) < 0.03

    pairs = permutations(filter(None, phone.shown), 2)
    return max((fmean(found(secret, *pair) for secret in SECRET) for pair in pairs), default=0)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("story", FORGETTING)
def test_subtraction_does_recover_trips_from_a_fine_grid(story, tmp_path, monkeypatch):
    monkeypatch.setattr(cells, "rounded", lambda e: replace(e, mean=round(e.mean, 2)))
    assert recovered(story, tmp_path) > 0.8


@pytest.mark.sweep(quick_every=7)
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
