"""One drive, sent in each way that the manual allows, hides the same roads for as long."""

import datetime as dt
import secrets
import time
from contextlib import closing
from itertools import accumulate, count, pairwise
from random import Random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from hivewise.matching.course import finished
from hivewise.model.ends import Ends, driven
from hivewise.model.observation import Observation
from hivewise.node.rides import Recording, _matched
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.store import Store
from tests.rides.grid import BLOCK_M, grid, place, segments
from tests.store.commutes import roads_of
from tests.store.test_held_trips import set_clock as set_clock

BLOCKS = 44
CITY = grid(BLOCKS + 1, 1)
ROADS = segments([(x, 0) for x in range(BLOCKS + 1)])
FIRST, LAST = 2, BLOCKS - 3
FURTHEST = 1000 // BLOCK_M
MONDAY = dt.datetime(2027, 1, 4, tzinfo=dt.UTC)


class Drive(NamedTuple):
    leaves: dt.datetime
    block_s: int
    stop: int
    """The block in the middle of which the rider stops."""
    stop_s: int

    @classmethod
    def drawn(cls, seed):
        """From 20 minutes to over three hours."""
        random = Random(seed)
        leaves = MONDAY + dt.timedelta(seconds=random.randrange(5 * 3600, 17 * 3600))
        block_s = random.randrange(*[(20, 40), (50, 90), (230, 280)][seed % 3])
        return cls(leaves, block_s, random.randrange(17, 27), random.randrange(400, 3000))

    @property
    def ends_s(self):
        return self.leaves.timestamp() + (LAST + 1 - FIRST) * self.block_s + self.stop_s

    def legs(self, stop_as, journey="errand"):
        blocks = range(FIRST, LAST + 1)
        took_s = [self.block_s + self.stop_s * (block == self.stop) for block in blocks]
        for block, after_s in zip(blocks, accumulate([0, *took_s[:-1]]), strict=True):
            at = self.leaves + dt.timedelta(seconds=after_s)
            leg = Observation(ROADS[block], at, "rain", self.block_s, str(block), journey=journey)
            leg = replace(leg, ongoing=False)
            if block != self.stop or stop_as == "gap":
                yield leg
            elif stop_as == "paused":
                yield replace(leg, seconds=self.block_s + self.stop_s, paused=True)

    def ride(self, stop_as, tail_s=0):
        """It begins and ends just beyond the legs. In the tail it leaves the map."""
        door = self.stop + 0.5
        came_s, last_s = (door - FIRST) * self.block_s, self.ends_s - self.leaves.timestamp()
        away = {"shop": 0.45, "market": 1.2}.get(stop_as, 0)
        way = [(-0.5 * self.block_s, FIRST - 0.5, 0), (came_s, door, 0)]
        way += [(came_s + 150, door, away), (came_s + self.stop_s - 150, door, away)]
        way += [(came_s + self.stop_s, door, 0), (last_s - 5, LAST + 1, 0), (last_s, LAST + 1.2, 0)]
        way += [(last_s + tail_s, LAST + 1.2, -tail_s / 20)]
        fixes = [
            (self.leaves.timestamp() + at_s - tail_s, *place(corner)[::-1])
            for (from_s, *a), (to_s, *b) in pairwise(way)
            for at_s in range(int(to_s), int(from_s), -4)
            if stop_as != "no fixes" or not came_s < at_s < came_s + self.stop_s
            for part in [(at_s - from_s) / (to_s - from_s)]
            for corner in [[p + part * (q - p) for p, q in zip(a, b, strict=True)]]
        ]
        recording = Recording(fixes, True, "car", "rain", None)
        return finished(_matched(CITY, recording, "car", "errand", dt.UTC))[1]

    def whole(self, legs):
        return [(self.ends_s, list(legs))]

    def as_they_end(self, legs, ends_afterwards=False):
        *legs, last = legs
        ongoing = [replace(leg, ongoing=True) for leg in [*legs, *[last] * ends_afterwards]]
        return [(o.time.timestamp() + o.seconds, [o]) for o in ongoing] + self.whole([last])


def in_minutes(legs):
    return [replace(leg, time=leg.time.replace(second=0)) for leg in legs]


WAYS = {
    "gap": lambda d: d.whole(d.legs("gap")),
    "paused": lambda d: d.whole(d.legs("paused")),
    "paused, no name": lambda d: d.whole(d.legs("paused", None)),
    "leg left out": lambda d: d.whole(d.legs("nothing")),
    "minutes": lambda d: d.whole(in_minutes(d.legs("paused"))),
    "departure": lambda d: d.whole(replace(leg, time=d.leaves) for leg in d.legs("paused")),
    "ongoing": lambda d: d.as_they_end(d.legs("nothing")),
    "ongoing, no name": lambda d: d.as_they_end(d.legs("paused", None)),
    "ended afterwards": lambda d: d.as_they_end(d.legs("paused"), ends_afterwards=True),
    "queued": lambda d: [(d.ends_s, legs) for _, legs in d.as_they_end(d.legs("paused"))],
    "ride": lambda d: d.whole(d.ride("in the car")),
    "ride, recorder paused": lambda d: d.whole(d.ride("no fixes")),
    "ride, shop": lambda d: d.whole(d.ride("shop")),
    "ride, market": lambda d: d.whole(d.ride("market")),
    "ride, off the map": lambda d: d.whole(d.ride("in the car", tail_s=1300)),
}


@pytest.fixture
def store(tmp_path, set_clock, monkeypatch, seed):
    """It has lone observations of every road, which are on offer unless the drive hides them."""
    set_clock(MONDAY.timestamp())
    monkeypatch.setattr(secrets, "token_bytes", Random(seed).randbytes)
    days = (MONDAY - dt.timedelta(days=n) for n in count(7))
    with closing(Store(tmp_path, CITY, MONDAY.date(), freshness=Freshness(dt.UTC))) as store:
        store.add([3 * [Observation(*one, "clear", 30) for one in zip(ROADS, days, strict=False)]])
        yield store


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    "seed", [0, 2, *(pytest.param(n, marks=pytest.mark.long) for n in (1, *range(3, 9)))]
)
def test_it_waits_from_its_end_and_hides_its_ends_and_its_stop(store, set_clock, way, seed):
    def held_back(at_s):
        set_clock(max(at_s, time.time()))
        store.tend(MONDAY.date())
        return store.held_back

    drive, sent = Drive.drawn(seed), {}
    for at_s, legs in WAYS[way](drive):
        assert held_back(at_s) == len(sent)
        store.add([legs])
        sent |= {leg.segment: leg.time for leg in legs}
    # Whole minutes may not say when in its minute a journey ended.
    assert held_back(drive.ends_s + 299 - 60 * (way == "minutes")) == len(sent)
    assert roads_of(store) == set(ROADS)
    assert not held_back(drive.ends_s + 1200)
    hidden = {ROADS.index(road) for road in set(ROADS[FIRST : LAST + 1]) - roads_of(store)}
    assert (ends := {FIRST, drive.stop, drive.stop + 1, LAST}) <= hidden
    assert all(min(abs(block - end) for end in ends) <= FURTHEST for block in hidden)
    if way not in ("gap", "departure"):  # the one stops at a junction, and the other has no noon
        legs = drive._replace(leaves=min(sent.values())).legs("paused")
        plainly = Ends(store.wishes.secret, CITY).plus(map(driven, legs))
        assert hidden == set(map(ROADS.index, plainly.hidden))
