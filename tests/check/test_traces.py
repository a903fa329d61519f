"""Each way for replies to add up to a rider's trace is planted in the shipped code, and found."""

import msgspec
import numpy as np
import polars as pl
import pytest

from hivewise.lab.check import check_run
from hivewise.lab.disk import Disk, fresh_legs
from hivewise.lab.merge import merge
from hivewise.lab.names import Names
from hivewise.lab.recorder import Recorder
from hivewise.lab.records import ReplyLog, RunInfo, RunLog
from hivewise.lab.sim.story import grid_city
from hivewise.lab.world import Device, Observations, Questions, World
from hivewise.model import holdback
from hivewise.model.aliases import alias
from hivewise.model.context import SLOT_BITS
from hivewise.model.holdback import HoldBack
from hivewise.model.publishing import Model, Snapshot
from hivewise.routing.interface import Answer, Outcome
from tests.check.runs import MORNING, faults

RIDERS, LEGS, END_S = 70, 6, 2000.0
CITY = grid_city(12)
ROUTE = list({zone: segment for segment, zone in CITY.zone_of.items()}.values())[:LEGS]


def commutes():
    """Each rider knows a route through six zones, and is one trip short of a step at 8."""
    random = np.random.default_rng(3)

    def trips(rider, days_ago, hour, at_s):
        size = LEGS * len(days_ago)
        seconds = (40 * random.lognormal(0, 0.15, size)).round(2)
        starts = np.datetime64("2027-01-08T00:00:00") + hour * 3600 - 86400 * days_ago.repeat(LEGS)
        driven_s = seconds.reshape(-1, LEGS).cumsum(axis=1).ravel()
        return Observations(
            at_s=at_s + driven_s,
            device=np.full(size, rider, np.int32),
            segment=np.tile(ROUTE, len(days_ago)),
            weather=np.zeros(size, np.uint8),
            time=starts + (driven_s - seconds).astype(int),
            seconds=seconds,
        )

    weekdays = np.flatnonzero(np.is_busday(np.datetime64("2027-01-08") - np.arange(90)))
    rows = [
        part
        for rider in range(RIDERS)
        for part in (
            trips(rider, weekdays[1 : 4 + rider % 50], 17, np.nan),
            trips(rider, weekdays[1:3], 8, np.nan),
            trips(rider, weekdays[:1], 8, random.uniform(0, 300)),
        )
    ]
    questions = Questions(
        at_s=np.ones(LEGS),
        device=np.zeros(LEGS, np.int32),
        segment=np.array(ROUTE),
        weather=np.zeros(LEGS, np.uint8),
        minute=np.full(LEGS, 17 * 60, np.int16),
        actual_s=np.full(LEGS, 40.0),
    )
    devices = [Device(f"rider-{n}", "phone", 200) for n in range(RIDERS)]
    return World(list(CITY.segments.values()), devices, Observations.join(rows), questions)


class Phone:
    """A real model and hold-back, with no network."""

    def __init__(self, world, rider):
        self.name, self.now = world.devices[rider].name, -1.0
        rows = np.flatnonzero(world.observations.device == rider)
        own = world.observations[rows]
        history, live = own[own.is_history], rows[~own.is_history]
        self.disk = Disk.trained(world, world.today, history, live, self.name.encode(), True)
        recorder = Recorder.in_memory(self.disk.tapes, self.name, lambda: self.now)
        recorder.published(self.disk.model)
        self.first = dict(self.disk.model.estimates)
        self.answers = [
            Answer(self.name, self.disk.model.version_of(context), estimate)
            for context, estimate in self.first.items()
        ]
        fresh, due = fresh_legs(world, live), world.observations[live]
        for row, at_s, sample in zip(live.tolist(), due.at_s, due.samples(), strict=True):
            self.release_until(float(at_s), recorder)
            self.now = float(at_s)
            self.disk.store({row: sample}, fresh, self.now, recorder, self)
        self.release_until(END_S, recorder)
        self.recorder = recorder

    def release_until(self, end_s, recorder):
        while (at_s := self.disk.next_release(self.now)) < end_s:
            self.now = max(at_s, self.now)
            self.disk.release(self.now, recorder, self)

    def published(self, contexts):
        """As a router would be told."""


@pytest.fixture
def play(tmp_path):
    def play(shown=lambda name, zone: alias(name.encode(), zone)):
        """Rider 0 asks about each leg, and rider 1 answers."""
        world, log, replies = commutes(), RunLog(tmp_path), ReplyLog(tmp_path)
        phones = [Phone(world, rider) for rider in range(RIDERS)]
        asker, expert = phones[:2]
        for row, (segment, answer) in enumerate(zip(ROUTE, expert.answers, strict=True)):
            name = shown(expert.name, CITY.zone_of[segment])
            answer = msgspec.structs.replace(answer, node=name)
            replies.outcome(row, 1.1, row, Outcome([asker.name, name], answer, "timeout"))
            asker.recorder.visited(row, None)
            expert.recorder.visited(row, True)
        log.info(RunInfo(world="world", hold_back=True, end_s=END_S))
        log.close()
        replies.close()
        names = Names({phone.name: [phone.name.encode()] for phone in phones})
        tapes = {phone.name: phone.disk.tapes for phone in phones}
        merge(tmp_path, 0.0, tapes, world=world, names=names)
        report = check_run(tmp_path, world)
        return {name for name, found in report["promises"]["privacy"].items() if found["count"]}

    return play


def test_the_shipped_model_leaves_no_trace_and_the_files_hold_real_names(play, tmp_path):
    assert play() == set()
    replies = pl.read_csv(tmp_path / "replies.csv").select("path", "node").unique()
    assert replies.rows() == [("rider-0 rider-1", "rider-1")]
    assert (pl.read_csv(tmp_path / "offers.csv")["at_s"] > 300).sum() == RIDERS * LEGS


def test_a_phone_that_shows_its_name_is_caught(play):
    assert play(lambda name, zone: name) == {"real_name"}


def test_a_name_beside_a_refusal_is_caught_too(run):
    run.ask(1, waits=[])
    run.replies.outcome(
        0, 1.1, 1000, Outcome(["a"], None, "unknown", nearby=(MORNING, run.offer("b", 0.8)))
    )
    assert faults(run.check()) == {"real_name": 1}


def test_an_alias_for_all_zones_is_caught(play):
    assert play(lambda name, zone: alias(name.encode(), CITY.zones[0])) == {"alias_links_zones"}


def test_an_alias_that_spans_two_zones_is_caught(play):
    first, second = (CITY.zone_of[segment] for segment in ROUTE[:2])
    found = play(lambda name, zone: alias(name.encode(), first if zone == second else zone))
    assert found == {"alias_links_zones"}


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("made_for", [0, -1])
def test_an_alias_is_resolved_wherever_it_is_met_first(play, tmp_path, made_for):
    zone = CITY.zone_of[ROUTE[made_for]]
    assert play(lambda name, _: alias(name.encode(), zone)) == {"alias_links_zones"}
    assert set(pl.read_csv(tmp_path / "shown.csv")["device"]) == {"rider-1"}


def test_one_version_for_a_whole_model_is_caught(play, monkeypatch):
    monkeypatch.setattr(Snapshot, "version_of", lambda m, _: hash((m.secret, m.version)) % 2**53)
    assert play() == {"version_links_zones"}


def test_a_version_that_counts_or_tells_the_time_is_caught(play, monkeypatch):
    def clock(model, context):
        return 1_800_000_000_000_000 + 1000 * model.version + ROUTE.index(context >> SLOT_BITS)

    monkeypatch.setattr(Snapshot, "version_of", clock)
    assert play() == {"version_not_opaque"}


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize(
    ("field", "finding"), [("count", "exact_count"), ("entropy", "figure_links_zones")]
)
def test_a_figure_that_gives_the_exact_count_is_caught(play, monkeypatch, field, finding):
    review = Model.review

    def exactly(model, *args, **options):
        step = review(model, *args, **options)
        for context, estimate in step.estimates.items():
            count = model.cells[context].evidence.count
            step.estimates[context] = msgspec.structs.replace(estimate, **{field: count})
        return step

    monkeypatch.setattr(Model, "review", exactly)
    assert finding in play()


@pytest.mark.parametrize(
    ("setting", "value", "finding"),
    [
        ("SOONEST_S", 200.0, "early_step"),
        ("SOONEST_S", 450.0, "late_step"),
        ("TRIP_WAIT_S", 200.0, "timing_places_trips"),
        ("ZONE_WAIT_S", 0.0, "timing_links_zones"),
    ],
)
@pytest.mark.sweep(quick_every=4)
def test_a_wrong_wait_is_caught(play, monkeypatch, setting, value, finding):
    monkeypatch.setattr(holdback, setting, value)
    assert play() == {finding}


def test_a_wait_that_counts_from_each_leg_gives_the_legs_times_away(play, monkeypatch):
    due_at, add, ends_at = HoldBack._due_at, HoldBack.add, {}

    def noting(self, legs, now):
        legs = list(legs)
        ends_at.update((leg.key, leg.ends_at) for leg in legs)
        add(self, legs, now)

    def by_leg(self, trip):
        (last_s,) = due_at(self, msgspec.structs.replace(trip, keys={0: []})).values()
        return {
            zone: last_s + ends_at[key] - trip.last.ends_at for zone, (key,) in trip.keys.items()
        }

    monkeypatch.setattr(HoldBack, "add", noting)
    monkeypatch.setattr(HoldBack, "_due_at", by_leg)
    assert "timing_gives_legs" in play()
