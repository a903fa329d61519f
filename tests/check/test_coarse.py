"""A bug in coarse answers makes the checker fail the promise that it breaks."""

import numpy as np
import pytest
from msgspec.structs import replace

from hivewise.lab.check import broken, check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Device, Event, Observations, Questions, World, write_world
from hivewise.model import coarse, threes
from hivewise.model.citymap import Segment
from hivewise.model.context import describe_slot, is_coarse
from hivewise.routing.depositor.records import Depositing
from tests.check.runs import faults

pytestmark = pytest.mark.source

ROADS = [Segment(n, 2 * n, 2 * n + 1, 10.0 * n, 0.0, 200.0, 20.0) for n in range(1, 9)]
DEVICES = [
    Device("fog-0", "fog", 5000),
    Device("driver", "phone", 200),
    Device("rider", "phone", 200),
]


def town():
    """The driver takes four roads at a new hour each second, repeats the last, and erases."""
    hours = [*range(6, 13), 12, 12]
    rows = [(n + 1.0, road, hour) for n, hour in enumerate(hours) for road in range(1, 5)]
    at_s, roads, hours = map(np.array, zip(*rows[:-3], strict=True))
    trips = Observations(
        at_s=at_s,
        device=np.ones(len(at_s), np.int32),
        segment=roads,
        weather=np.zeros(len(at_s), np.uint8),
        time=np.datetime64("2027-01-08T00:10:00") + (3600 * hours + at_s).astype("timedelta64[s]"),
        seconds=25 + at_s**2,
    )
    asked = 150
    questions = Questions(
        at_s=np.arange(asked) / 5,
        device=np.full(asked, 2, np.int32),
        segment=1 + np.arange(asked) % len(ROADS),
        weather=np.zeros(asked, np.uint8),
        minute=np.full(asked, 20 * 60, np.int16),
        actual_s=np.full(asked, 30.0),
    )
    return World(ROADS, DEVICES, trips, questions, [Event(12.0, "erase", ("driver",))])


@pytest.fixture
def play(tmp_path):
    def play(**options):
        write_world(town(), tmp_path / "world")
        simulate(tmp_path / "world", tmp_path / "run", **options)
        return check_run(tmp_path / "run")

    return play


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("deposit_s", [0, 3600])
def test_with_no_bug_they_are_served_and_keep_every_promise(play, tmp_path, deposit_s):
    assert broken(play(deposit_s=deposit_s)) == []
    assert (tmp_path / "run/served_coarse.csv").read_text().count("driver:") > 40


def test_an_answer_from_each_trip_is_caught(play, monkeypatch):
    monkeypatch.setattr(threes, "in_threes", sorted)
    monkeypatch.setattr(threes, "is_a_step", lambda *_: True)
    assert "coarse_small_step" in faults(play())


def test_an_answer_from_two_trips_is_caught(play, monkeypatch):
    monkeypatch.setattr(threes, "in_threes", sorted)
    monkeypatch.setattr(threes, "is_a_step", lambda *_: True)
    monkeypatch.setattr(coarse, "STEP", 2)
    assert "coarse_too_few" in faults(play())


def test_one_that_stays_beside_an_hour_is_caught(play, monkeypatch):
    read = coarse.Coarse._read

    def stays(self, key):
        said, road = read(self, key)
        return said or (self._model.estimates.get(key) if road else None), road

    monkeypatch.setattr(coarse.Coarse, "_read", stays)
    assert "coarse_beside_fine" in faults(play())


def test_a_class_from_roads_that_are_not_published_is_caught(play, monkeypatch):
    read = coarse.Coarse._read
    monkeypatch.setattr(coarse.Coarse, "_read", lambda self, key: (None, read(self, key)[1]))
    assert {"coarse_lone_class", "coarse_class_step"} <= faults(play()).keys()


def test_a_phone_that_tells_its_hours_is_caught(play, monkeypatch):
    answer = coarse.Coarse._class_answer

    def with_hours(self, kind):
        return (said := answer(self, kind)) and replace(said, hours=bytes(48))

    monkeypatch.setattr(coarse.Coarse, "_class_answer", with_hours)
    assert "coarse_hours_link_zones" in faults(play())


@pytest.mark.long
def test_so_is_one_whose_busy_level_tells_the_hour(play, monkeypatch):
    monkeypatch.setattr(coarse, "busy_of", lambda slot: describe_slot(slot)[1])
    assert "coarse_hours_link_zones" in faults(play())


def test_a_keeper_that_goes_on_pooling_erased_ones_is_caught(play, monkeypatch):
    record, kept = Depositing._record, {}

    def with_old(self, own, *how):
        sent, left_ms = record(self, own, *how)
        kept.update({(i.segment, i.slot): i for i in sent.items if is_coarse(i.slot)})
        return replace(sent, items=sent.items or list(kept.values())), left_ms

    monkeypatch.setattr(Depositing, "_record", with_old)
    assert {"coarse_outdated_pool", "coarse_revived"} <= faults(play(deposit_s=3600)).keys()
