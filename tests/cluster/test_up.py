"""Outside programs can work with a cluster, and no process outlives its launcher."""

import asyncio
import json
import os
import signal
import socket
import subprocess
from math import ceil
from urllib.request import Request, urlopen

import pytest

from hivewise.client import Client
from hivewise.lab.check import check_run
from hivewise.lab.run.cluster.cluster import Cluster
from hivewise.lab.run.options import Options
from hivewise.node.config import split_address
from tests.cluster.launch import (
    HIVEWISE,
    background,
    broken_promises,
    eventually,
    rows,
    small_world,
)

QUESTION = "ask?segment=8812&time=08:10&weather=rain"


def get(node, call, post=None):
    body = post and json.dumps(post).encode()
    request = Request(
        f"{node['api']}/v1/{call}", body, {"Authorization": f"Bearer {node['token']}"}
    )
    try:
        with urlopen(request, timeout=5) as response:
            return json.load(response)
    except OSError:
        return {}


def alive(pid):
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True)
    return state.stdout.strip()[:1] not in ("", "Z")


@pytest.mark.long
def test_an_outside_program_asks_observes_restarts_a_device_and_stops_the_cluster(tmp_path):
    small_world(tmp_path / "world")
    with background(
        "lab", "up", tmp_path / "world", "--out", tmp_path / "run", "--deposit-s", 0, home=tmp_path
    ) as up:
        assert up.stdout.readline().startswith("ready")
        nodes = {node["device"]: node for node in rows(tmp_path / "run" / "nodes.csv")}
        assert all(get(node, "status")["ready"] for node in nodes.values())
        shown = eventually(lambda: get(nodes["phone-7"], QUESTION).get("node"))
        [expert] = [
            n for n in nodes.values() if shown in {row["alias"] for row in get(n, "shared")}
        ]
        asker = nodes["phone-7"]
        stored = get(expert, "status")["observations"]

        os.kill(int(expert["pid"]), signal.SIGKILL)
        eventually(lambda: not alive(expert["pid"]))
        eventually(lambda: get(asker, QUESTION).get("node") != shown)
        with background("node", "--config", expert["config"], home=tmp_path):
            eventually(lambda: get(asker, QUESTION).get("node") == shown)
            assert get(expert, "status")["observations"] == stored > 0

        trip = {"segment": 8812, "time": "2027-01-04T03:10:00", "weather": "snow"}
        trips = [trip | {"seconds": seconds} for seconds in (60, 61, 62)]
        assert get(asker, "observations", post=trips)["stored"] == 3
        get(asker, "observations", post=[trips[0] | {"id": "regretted", "weather": "fog"}])
        assert get(asker, "erase", post={"ids": ["regretted"]})["erased"] == 1

        up.terminate()
        assert up.wait() == 0
    assert not any(alive(node["pid"]) for node in nodes.values())
    offers = rows(tmp_path / "run" / "offers.csv")
    assert {"fog-0", expert["device"]} <= {o["device"] for o in offers}
    assert (asker["device"], "3", "snow") in {
        (o["device"], o["hour"], o["weather"]) for o in offers
    }
    assert broken_promises(check_run(tmp_path / "run")) == {}


@pytest.mark.long
def test_no_process_outlives_a_killed_launcher_not_even_a_paused_one(tmp_path):
    small_world(tmp_path / "world", devices=5, fog=1)
    with background(
        "lab", "up", tmp_path / "world", "--out", tmp_path / "run", home=tmp_path
    ) as up:
        eventually((tmp_path / "run" / "nodes.csv").exists)
        nodes = rows(tmp_path / "run" / "nodes.csv")
        eventually(lambda: all(get(node, "status") for node in nodes))
        listing = subprocess.run(["ps", "-A", "-o", "pid=,ppid="], capture_output=True, text=True)
        parents = dict(line.split() for line in listing.stdout.splitlines())
        servers = [pid for pid, parent in parents.items() if parent == str(up.pid)]
        assert parents[nodes[0]["pid"]] in servers
        os.kill(int(nodes[0]["pid"]), signal.SIGSTOP)
        up.kill()
        pids = servers + [node["pid"] for node in nodes]
        eventually(lambda: not any(map(alive, pids)), within_s=5)
    for node in nodes:
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.bind(split_address(node["peer"]))


@pytest.mark.long
async def test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale(tmp_path):
    world = small_world(tmp_path / "world", devices=10, fog=2)
    segments = world.questions.segment[:20].tolist()
    stale, wakings = set(), set()
    options = Options(links="none", lease_ms=0)
    async with Cluster(tmp_path / "world", tmp_path / "run", options) as cluster:
        clients = [Client(node.api, node.token) for node in cluster.nodes.values()]
        await asyncio.gather(*(client.connect() for client in clients))
        client_of = dict(zip(cluster.nodes, clients, strict=True))
        # A phone leaves a silent hub after 3 to 7 s, so only the first pause is too short for that.
        for pause_s in (2, 5, 5):
            before = set((await cluster.status("fog-0")).neighbours)
            await cluster.until(paused := ceil(cluster.now_s()))
            await cluster.apply("pause", ["fog-0"])
            await cluster.until(paused + 0.1)
            asked = [c.ask(segment, "08:10", "clear") for c in clients for segment in segments]
            stale |= {str(reply.id) for reply in await asyncio.gather(*asked)}
            await cluster.until(paused + pause_s)
            wakings.add(int(cluster.now_s()))
            await cluster.apply("resume", ["fog-0"])
            await cluster.until(cluster.now_s() + 1)
            gone = before - set((await cluster.status("fog-0")).neighbours)
            assert "fog-1" in before - gone
            assert not gone or pause_s > 3
            for name in gone:  # it is a plain phone that chose another hub
                assert (await cluster.status(name)).role == "leaf"
            for name in before:  # each is served, whether it left or stayed
                asked = [client_of[name].ask(segment, "08:10", "clear") for segment in segments]
                replies = await asyncio.gather(*asked)
                refusals = {r.reason for r in replies if r.outcome == "refusal"}
                assert refusals <= {"unknown", "catching_up"}  # a keeper's own words
                assert any(r.outcome == "answer" and len(r.path) > 1 for r in replies)
        await asyncio.gather(*(client.close() for client in clients))
    # Nothing was asked in the second after a waking, so whatever others served then was stale.
    served = rows(tmp_path / "run" / "load.csv")
    assert stale & {
        v["id"] for v in rows(tmp_path / "run" / "visits.csv") if v["device"] == "fog-0"
    }
    assert [r for r in served if r["device"] != "fog-0" and int(r["second"]) in wakings] == []


def demo_under(open_files, tmp_path):
    script = f'ulimit -n {open_files} && exec "$0" demo --devices 20 --seconds 0'
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path / "state"), "TMPDIR": str(tmp_path)}
    return subprocess.run(["sh", "-c", script, HIVEWISE], capture_output=True, text=True, env=env)


@pytest.mark.long
def test_the_demo_answers_under_the_usual_open_file_limit_and_leaves_nothing(tmp_path):
    demo = demo_under(1024, tmp_path)
    assert demo.returncode == 0, demo.stderr
    assert "asks: segment 8812, 08:10, rain?" in demo.stdout
    assert "confidence" in demo.stdout
    assert list(tmp_path.glob("hivewise-demo-*")) == []


def test_the_demo_names_a_limit_that_is_too_small(tmp_path):
    demo = demo_under(32, tmp_path)
    assert (demo.returncode, "open-file limit is 32" in demo.stderr) == (2, True)
