"""A world is played on real processes as it is written."""

import asyncio
import json
import os
import socket
import stat
import threading
from dataclasses import replace

import numpy as np
import pytest

from hivewise import Client
from hivewise.lab.check import check_run
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.cluster.replay import play, replay
from hivewise.lab.cluster.samples import read_samples
from hivewise.lab.world import Observations
from hivewise.routing.peer import Peer
from tests.client.town import eventually
from tests.cluster.launch import (
    broken_promises,
    hivewise,
    rows,
    simulated,
    small_world,
)

BLOCK = "phone-7 > fog-0 fog-1 fog-2"
EVENTS = [
    (0, "absent", "phone-8"),
    (1, "kill", "fog-0 phone-1"),
    (1, "leave", "phone-2"),
    (1.5, "pause", "phone-3"),
    (2, "start", "fog-0 phone-1 phone-8"),
    (2, "wipe", "phone-4"),
    (3, "resume", "phone-3"),
    (4, "partition", "phone-5 phone-6"),
    (4.5, "partition", "phone-6 fog-2"),
    (4.5, "block", BLOCK),
    (5.5, "heal", "phone-5 phone-6"),
    (6, "heal", "phone-6 fog-2"),
    (6.5, "unblock", BLOCK),
]


STARTED = {"fog-0", "phone-1", "phone-4", "phone-8"}


def with_live_observations(world):
    """Ten each, at 0.2 s, for a phone that is then killed, one that is wiped, and a third."""
    extra = world.observations[np.arange(30)]
    owners = np.repeat([world.index_of[f"phone-{number}"] for number in (1, 4, 0)], 10)
    extra = replace(extra, at_s=np.full(30, 0.2), device=owners.astype(np.int32))
    return replace(world, observations=Observations.join([world.observations, extra]))


async def until_ready(cluster, names):
    async def are_ready():
        events = rows(cluster.out / "events.csv")
        return {event["devices"] for event in events if event["action"] == "ready"} >= names

    await eventually(are_ready, 60)


def test_a_world_with_every_kind_of_event_is_mostly_answered_well(tmp_path):
    small_world(tmp_path / "world", seconds=8, events=EVENTS, alter=with_live_observations)
    assert simulated(tmp_path / "world", tmp_path / "run")["good_share"] > 0.5


async def test_every_kind_of_event_is_played_and_no_promise_breaks(tmp_path):
    run = tmp_path / "run"
    world = small_world(tmp_path / "world", seconds=8, events=EVENTS, alter=with_live_observations)
    async with Cluster(tmp_path / "world", run) as cluster:
        for name in "phone-1", "phone-4":  # a slow disk may store no others before they are struck
            async with Client(cluster.nodes[name].api, cluster.nodes[name].token) as app:
                await app.observe(world.observations[:1].records(["early"]))
        await play(cluster, lambda _: until_ready(cluster, STARTED))
    report = json.loads(hivewise("lab", "check", run, "--json").stdout)

    assert broken_promises(report) == {}
    assert report["run"]["extra"]["crashes"] == []
    assert report["good_share"] > 0.5
    events = rows(run / "events.csv")
    happened = {(e["action"], e["devices"]): float(e["at_s"]) for e in events}
    assert all(happened[action, names] >= at_s for at_s, action, names in EVENTS)
    ready = {e["devices"] for e in events if e["action"] == "ready"}
    assert ready == STARTED

    replies = {int(reply["question"]): reply for reply in rows(run / "replies.csv")}
    assert sorted(replies) == list(range(len(world.questions)))
    at_s, asker = world.questions.at_s, world.questions.device
    late = at_s > happened["leave", "phone-2"] + 1.5
    for row in np.flatnonzero(late & (asker == world.index_of["phone-2"])):
        # An app that was stalled past the deadline does not try its node.
        is_overdue = float(replies[row]["replied_s"]) > at_s[row] + 0.2
        assert replies[row]["reason"] in ("unavailable", is_overdue and "timeout")

    from_s, to_s = (happened[action, BLOCK] for action in ("block", "unblock"))
    of_the_blocked = asker == world.index_of["phone-7"]
    assert (of_the_blocked & (at_s > 5) & (at_s < 6.1)).any()
    blocked = np.flatnonzero(of_the_blocked & (at_s > from_s + 0.5) & (at_s < to_s - 0.4))
    # It may still reach a fog box through a phone that volunteers. Where it is itself the keeper,
    # the path does not name the hub that carried its ask to the box that answered.
    visits = rows(run / "visits.csv")
    carried = {v["id"] for v in visits if v["device"][0] == "p" and v["device"] != "phone-7"}
    direct = [reply for reply in map(replies.get, blocked) if "phone-7 fog" in reply["path"]]
    assert all(r["id"] in carried and r["path"] == f"phone-7 {r['node']}" for r in direct)
    assert any("phone" in row["node"] for row in replies.values())
    assert "~" not in (run / "replies.csv").read_text()
    assert {"fog-0", "phone-1"} <= {
        end for link in rows(run / "links.csv") for end in link.values()
    }

    acknowledged = {(ack["device"], ack["id"]) for ack in rows(run / "acks.csv")}
    on_disk = {(row["device"], row["id"]) for row in rows(run / "disks.csv")}
    assert {device for device, _ in acknowledged & on_disk} >= {"phone-0", "phone-1"}
    assert {device for device, _ in acknowledged - on_disk} == {"phone-4"}

    again = hivewise("lab", "replay", tmp_path / "world", "--out", run)
    assert (again.returncode, "holds a run" in again.stderr) == (2, True)
    assert rows(run / "events.csv") == events


@pytest.mark.long
async def test_a_write_that_waits_for_the_disk_holds_up_no_event(tmp_path, monkeypatch):
    small_world(tmp_path / "world", devices=4, fog=2)
    loop, went_on = asyncio.get_running_loop(), []

    def waiting(write):
        def once_the_director_has_run(*arguments):
            has_run = threading.Event()
            loop.call_soon_threadsafe(has_run.set)
            went_on.append(has_run.wait(10))
            return write(*arguments)

        return once_the_director_has_run

    async with Cluster(tmp_path / "world", tmp_path / "run") as cluster:
        for owner, name in (cluster.site, "hand_revocations"), (cluster._log, "nodes"):
            monkeypatch.setattr(owner, name, waiting(getattr(owner, name)))
        await cluster.apply("wipe", ["phone-1"])
        pids = {row["device"]: int(row["pid"]) for row in rows(tmp_path / "run" / "nodes.csv")}
        assert pids["phone-1"] == cluster.fleet.children["phone-1"].pid
    assert went_on == [True, True]


def peer_with_a_small_buffer(host):
    for descriptor in range(3, 64):
        if os.path.exists(path := f"/dev/fd/{descriptor}") and stat.S_ISSOCK(os.stat(path).st_mode):
            with socket.socket(fileno=os.dup(descriptor)) as sock:
                if sock.type == socket.SOCK_DGRAM:
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                    return Peer(host)
    raise AssertionError("the node has no UDP socket")


def count_neighbours(router):
    return len(router.status().neighbours)


@pytest.mark.real_clock
@pytest.mark.long
def test_a_hundred_nodes_join_at_once_through_one_seed_with_a_small_buffer(tmp_path):
    phones = " ".join(f"phone-{number}" for number in range(100))
    events = [(0, "absent", phones), (0.1, "start", phones)]
    world = small_world(tmp_path / "world", devices=101, fog=1, seconds=4, events=events)

    async def until_all_have_joined(cluster):
        await cluster.until(1)
        assert await cluster.fleet.wait_for(cluster.nodes.values(), "ready", float("inf")) == []
        for name in cluster.nodes:
            while not (await cluster.status(name)).neighbours:
                await cluster.until(cluster.now_s() + 0.2)
        await eventually(lambda: asyncio.sleep(0, seed_has_gained_links()), 60)

    def seed_has_gained_links():
        seen = [links for _, device, links in read_samples(tmp_path / "run") if device == "fog-0"]
        return seen and seen[0] < seen[-1]

    options = Options(router=peer_with_a_small_buffer, probe=count_neighbours)
    replay(tmp_path / "world", tmp_path / "run", options, until_all_have_joined)

    assert broken_promises(check_run(tmp_path / "run")) == {}
    assert len(rows(tmp_path / "run" / "replies.csv")) == len(world.questions)
    assert seed_has_gained_links()


def broken_router(host):
    raise RuntimeError("out of order")


@pytest.mark.real_clock
def test_a_node_that_cannot_start_stops_the_run_and_is_quoted(tmp_path):
    small_world(tmp_path / "world")
    with pytest.raises(
        ClusterError, match=r"^(\w+-\d+) ended by itself.*-\1/log ends.*out of order"
    ):
        replay(tmp_path / "world", tmp_path / "run", Options(router=broken_router))


@pytest.mark.real_clock
def test_a_world_that_nobody_can_join_is_refused(tmp_path):
    def hide_all(world):
        return replace(world, devices=[device._replace(dialable=False) for device in world.devices])

    small_world(tmp_path / "world", fog=0, alter=hide_all)
    with pytest.raises(ClusterError, match="can be dialled"):
        replay(tmp_path / "world", tmp_path / "run")


@pytest.mark.real_clock
@pytest.mark.long
def test_an_erase_a_restore_and_a_revocation_are_played(tmp_path):
    actions = {0.1: "save", 1: "erase", 2: "kill", 2.5: "restore"}
    events = [(*event, "phone-1") for event in actions.items()]
    run, told_s = tmp_path / "run", []
    world = small_world(tmp_path / "world", seconds=8, events=events, alter=with_live_observations)

    async def revoke(cluster):
        await cluster.until(3)
        await cluster.apply("revoke", ["phone-0"])
        told_s.append(cluster.now_s())
        await until_ready(cluster, {"phone-1"})

    replay(tmp_path / "world", run, Options(), revoke)
    assert broken_promises(check_run(run)) == {}
    offers = [row for row in rows(run / "offers.csv") if row["device"] == "phone-1"]
    when = {row["action"]: float(row["at_s"]) for row in rows(run / "events.csv")}
    changes = {
        (float(row["at_s"]) > when["restore"], float(row["confidence"]) > 0) for row in offers
    }
    changes.discard((True, False))  # it withdraws what it learned if the kill came late
    assert changes == {(False, True), (False, False)}, "a restored node shares nothing until told"
    assert "files were restored" in next(run.glob("devices/*-phone-1/log")).read_text()
    theirs = (row for row in rows(run / "replies.csv") if not row["path"].startswith("phone-0"))
    asked_s = [world.questions.at_s[int(r["question"])] for r in theirs if r["node"] == "phone-0"]
    assert min(asked_s) < when["revoke"] and max(asked_s) < told_s[0] + 2


@pytest.mark.real_clock
@pytest.mark.long
def test_a_kill_waits_for_an_erase_that_came_first(tmp_path):
    events = [(1, "erase", "phone-1"), (1.001, "kill", "phone-1")]
    small_world(tmp_path / "world", seconds=3, events=events)
    played = hivewise("lab", "replay", tmp_path / "world", "--out", tmp_path / "run")
    assert played.returncode == 0, played.stderr
    done = [row["action"] for row in rows(tmp_path / "run/events.csv")]
    assert [action for action in done if action != "ready"] == ["erase", "kill"]


@pytest.mark.real_clock
def test_wrong_clocks_are_left_to_the_simulator(tmp_path):
    small_world(tmp_path / "world", events=[(1, "set_clock", "phone-1")])
    with pytest.raises(ClusterError, match="`lab simulate` and --processes play"):
        replay(tmp_path / "world", tmp_path / "run", Options())
