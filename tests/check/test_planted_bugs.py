"""For each promise, a bug in the shipped code makes the checker fail that promise."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from hivewise import Client
from hivewise.lab.check import broken, check_run
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.recorder import Recorder
from hivewise.lab.sim import app
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.story import grid_city
from hivewise.lab.world import Device, Event, Observations, Questions, World, write_world
from hivewise.model.aliases import alias
from hivewise.model.history import trips_of
from hivewise.routing.asker.questions import Expert
from hivewise.routing.greetings import Message
from hivewise.routing.hub.answer.live_experts import Live
from hivewise.routing.peer import Peer
from hivewise.routing.rpc import neighbour
from hivewise.routing.rpc.expiring_cache import Recent
from tests.check.bugs import peer_that_saves_lazily
from tests.check.runs import faults

pytestmark = pytest.mark.source

ROADS = 30
DEVICES = [Device(name, "fog", 5000) for name in ("fog-0", "fog-1")] + [
    Device(name, "phone", 200) for name in ("expert", "novice", "learner", "rider")
]
EXPERT, NOVICE, LEARNER, RIDER = range(2, 6)
CUT = Event(4.0, "partition", ("expert",))
PAUSE = Event(5.0, "pause", ("rider",))


def town(*events):
    """An expert and a novice know every road. A learner drives one road, a trip at a time."""
    random = np.random.default_rng(1)
    segments = list(grid_city(12).segments.values())
    roads = np.array([segment.segment for segment in segments[:ROADS]])

    def trips(device, on, at_s):
        size, time = len(on), np.datetime64("2027-01-08T08:10:00")
        return Observations(
            at_s=np.full(size, at_s),
            device=np.full(size, device, np.int32),
            segment=on,
            weather=np.zeros(size, np.uint8),
            time=np.full(size, time),
            seconds=(30 * random.lognormal(0, 0.1, size)).round(2),
        )

    history = [trips(EXPERT, roads.repeat(40), np.nan), trips(NOVICE, roads.repeat(3), np.nan)]
    live = [trips(LEARNER, roads[:1], 0.4 * step) for step in range(1, 14)]
    asked = 600
    questions = Questions(
        at_s=np.arange(asked) / 100,
        device=random.choice([LEARNER, RIDER], asked).astype(np.int32),
        segment=random.choice(roads, asked),
        weather=np.zeros(asked, np.uint8),
        minute=np.full(asked, 8 * 60 + 10, np.int16),
        actual_s=np.full(asked, 30.0),
    )
    return World(segments, DEVICES, Observations.join(history + live), questions, list(events))


@pytest.fixture
def play(tmp_path):
    def play(*events, deposit_s=0, **options):
        write_world(town(*events), tmp_path / "world")
        simulate(tmp_path / "world", tmp_path / "run", lease_ms=0, deposit_s=deposit_s, **options)
        return check_run(tmp_path / "run")

    return play


def tampering(change):
    """A router that changes answers for its app alone. Sent to a peer, they would break privacy."""

    class Tamperer(Peer):
        def ask(self, query_id, context, deadline_s, hop_limit, done, *more):
            def changed(outcome):
                if outcome.answer:
                    change(outcome)
                done(outcome)

            super().ask(query_id, context, deadline_s, hop_limit, changed, *more)

    return Tamperer


def test_with_no_bug_the_same_town_keeps_every_promise(play):
    report = play(CUT, PAUSE)
    assert broken(report) == [] and report["labels"]["degraded"] > 0


def test_with_no_bug_it_keeps_them_with_deposits_too(play):
    report = play(CUT, PAUSE, deposit_s=3600)
    assert broken(report) == [] and report["fleet_share"] > 0.99


def test_one_reply_a_client_timer_with_no_margin_is_caught(play, monkeypatch):
    monkeypatch.setattr(app, "inside", lambda deadline_ms: deadline_ms / 1000 + 0.005)
    report = play(PAUSE)
    assert broken(report) == ["one_reply"] and "late" in faults(report)


def test_one_reply_a_node_that_signs_answers_as_its_own_is_caught(play):
    def sign(outcome):
        outcome.answer = msgspec.structs.replace(outcome.answer, node=outcome.path[0])

    report = play(router=tampering(sign))
    assert broken(report) == ["one_reply"] and "false_tags" in faults(report)


def test_no_loops_a_node_that_serves_a_resent_query_again_is_caught(play, monkeypatch):
    monkeypatch.setattr(Recent, "get", lambda recent, key: None)
    report = play()
    assert broken(report) == ["loops"] and "revisit" in faults(report)


def test_no_loops_an_expert_that_is_asked_under_another_id_is_caught(play, monkeypatch):
    visited = Recorder.visited

    def anonymously(recorder, query_id, served):
        visited(recorder, -1 if recorder._device == "expert" else query_id, served)

    monkeypatch.setattr(Recorder, "visited", anonymously)
    report = play()
    assert faults(report)["hidden_ask"] > report["answered"] / 2


def test_no_loops_a_hub_that_hides_its_hop_is_caught(play, monkeypatch):
    visited = Recorder.visited

    def unless_a_box(recorder, query_id, served):
        visited(recorder, -1 if recorder._device.startswith("fog") else query_id, served)

    def leave_out_boxes(outcome):
        outcome.path = [name for name in outcome.path if not name.startswith("fog")]

    monkeypatch.setattr(Recorder, "visited", unless_a_box)
    behind_nats = [device._replace(dialable=device.kind == "fog") for device in DEVICES]
    monkeypatch.setitem(globals(), "DEVICES", behind_nats)  # or the rider could ask the expert
    assert "hidden_hop" in faults(play(router=tampering(leave_out_boxes)))


def test_one_reply_a_stale_answer_that_is_no_last_resort_is_caught(play):
    def call_stale(outcome):
        outcome.reason = "stale"

    report = play(router=tampering(call_stale))
    assert "early_stale" in faults(report) and report["good"] == 0


def test_privacy_publishing_after_two_observations_is_caught(play, monkeypatch):
    monkeypatch.setattr("hivewise.model.cells.STEP", 2)
    monkeypatch.setattr("hivewise.model.cells.is_a_step", lambda *_: True)
    report = play()
    assert broken(report) == ["privacy"] and {"too_few", "small_step"} <= set(faults(report))


def test_privacy_an_answer_that_carries_the_latest_trip_is_caught(play, monkeypatch):
    own_answer = Expert.answer

    def with_latest_trip(expert, context):
        answer = own_answer(expert, context)
        cell = expert._host.model.cells.get(context)
        if answer and cell and cell.waiting:
            seconds = np.e ** trips_of(cell.waiting_history)[-1][1]
            fresh = msgspec.structs.replace(answer.estimate, seconds=seconds)
            return msgspec.structs.replace(answer, estimate=fresh)
        return answer

    monkeypatch.setattr(Expert, "answer", with_latest_trip)
    assert "unpublished_answer" in faults(play(Event(0.0, "leave", ("expert", "novice"))))


def test_privacy_an_alias_that_ignores_the_zone_is_caught(play, monkeypatch):
    monkeypatch.setattr(neighbour, "alias", lambda key, zone: alias(key, 0))
    assert "alias_links_zones" in faults(play())


def test_one_reply_a_lease_that_outlasts_a_second_is_caught(play):
    def lenient(host):
        return Peer(replace(host, settings=replace(host.settings, lease_s=3.0)))

    assert "too_old" in faults(play(router=lenient))


def test_privacy_a_new_kind_of_message_is_caught(play):
    class Trips(Message, tag=99):
        seconds: list[float]

    class Chatty(Peer):
        def published(self, contexts):
            super().published(contexts)
            for link in self.parts.links.all.values():
                link.cast(Trips([31.5]))

    report = play(router=Chatty)
    assert broken(report) == ["privacy"] and "opaque_message" in faults(report)


def test_quality_a_router_that_never_doubts_is_caught(play):
    def vouch_for_any_answer(outcome):
        outcome.reason, outcome.vouched_by = None, outcome.vouched_by or outcome.path[-1]

    report = play(CUT, router=tampering(vouch_for_any_answer))
    assert broken(report) == ["quality"] and "missing_label" in faults(report)


def test_quality_settling_for_the_worst_expert_is_caught_even_if_labelled(play, monkeypatch):
    fetch = Live.fetch

    def spare_the_expert(live, offer, *more):
        return None if offer.confidence > 700 else fetch(live, offer, *more)

    monkeypatch.setattr(Live, "fetch", spare_the_expert)
    report = play()
    assert broken(report) == ["quality"] and "poor_stable_period" in faults(report)


@pytest.mark.long
async def test_durability_acknowledging_before_writing_is_caught(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    write_world(world := town(), tmp_path / "world")
    options = Options(router=peer_that_saves_lazily)
    async with Cluster(tmp_path / "world", tmp_path / "run", options) as cluster:
        async with Client(cluster.nodes["learner"].api, cluster.nodes["learner"].token) as app:
            for trip in world.observations[-2:].records(["saved", "unsaved"]):
                await app.observe([trip])
        await cluster.until(0)
        await cluster.apply("kill", ["learner"])
    report = check_run(tmp_path / "run")
    assert "durability" in broken(report) and "lost" in faults(report)
