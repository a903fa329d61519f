"""Outside programs can work with a cluster, and no process outlives its launcher."""

import asyncio
import json
import os
import signal
import subprocess
from functools import partial
from math import ceil
from urllib.request import Request, urlopen

import pytest

from hivewise.client import Client
from hivewise.lab.check import check_run
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from tests.client.town import eventually as in_the_end
from tests.cluster.launch import (
    HIVEWISE,
    alive,
    background,
    broken_promises,
    eventually,
    family,
    rows,
    small_world,
)

QUESTION = "ask?segment=8812&time=08:10&weather=rain&deadline_ms=5000"


def get(node, call, post=None):
    body = post and json.dumps(post).encode()
    request = Request(
        f"{node['api']}/v1/{call}", body, {"Authorization": f"Bearer {node['token']}"}
    )
    try:
        with urlopen(request, timeout=60) as response:
            return json.load(response)
    except OSError:
        return {}


def unlabelled(reply):
    """Any other may be a runner-up's. A box that has stalled labels for over two minutes."""
    return reply.get("degraded") is False and reply


@pytest.mark.real_clock
@pytest.mark.long
def test_an_outside_program_asks_observes_restarts_a_device_and_stops_the_cluster(tmp_path):
    small_world(tmp_path / "world")
    with background(
        "lab", "up", tmp_path / "world", "--out", tmp_path / "run", "--deposit-s", 0, home=tmp_path
    ) as up:
        assert up.stdout.readline().startswith("ready")
        nodes = {node["device"]: node for node in rows(tmp_path / "run" / "nodes.csv")}
        assert all(get(node, "status")["ready"] for node in nodes.values())
        vouched = eventually(lambda: unlabelled(get(nodes["phone-7"], QUESTION)), within_s=200)
        shown = vouched["node"]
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


@pytest.mark.real_clock
@pytest.mark.long
def test_no_process_outlives_a_killed_launcher_not_even_a_paused_one(tmp_path):
    small_world(tmp_path / "world", devices=5, fog=1)
    with background(
        "lab", "up", tmp_path / "world", "--out", tmp_path / "run", home=tmp_path
    ) as up:
        eventually((tmp_path / "run" / "nodes.csv").exists)
        nodes = rows(tmp_path / "run" / "nodes.csv")
        eventually(lambda: all(get(node, "status") for node in nodes))
        pids = family(up.pid)
        assert {int(node["pid"]) for node in nodes} < set(pids)
        os.kill(int(nodes[0]["pid"]), signal.SIGSTOP)
        up.kill()
        eventually(lambda: not any(map(alive, pids)))


@pytest.mark.long
async def test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale(tmp_path):
    """tests/sim/test_short_pauses.py says who keeps its home, and how soon each is served."""
    world = small_world(tmp_path / "world", devices=10, fog=2)
    segments = world.questions.segment[:20].tolist()
    stale, quiet = set(), set()

    async def ask(name):
        return await asyncio.gather(*(clients[name].ask(s, "08:10", "clear") for s in segments))

    async def is_served(name):
        replies, status = await ask(name), await cluster.status(name)
        refusals = {r.reason for r in replies if r.outcome == "refusal"}
        return (
            refusals <= {"unknown", "catching_up"}  # a keeper's own words
            and any(r.outcome == "answer" and len(r.path) > 1 for r in replies)
            and (status.role == "leaf" or name == "fog-1")
        )

    async def has_its_fellow():
        return "fog-1" in (await cluster.status("fog-0")).neighbours

    options = Options(links="none", lease_ms=0)
    async with Cluster(tmp_path / "world", tmp_path / "run", options) as cluster:
        clients = {name: Client(node.api, node.token) for name, node in cluster.nodes.items()}
        await asyncio.gather(*(client.connect() for client in clients.values()))
        for pause_s in (2, 5, 5):
            before = (await cluster.status("fog-0")).neighbours
            await cluster.apply("pause", ["fog-0"])
            paused = cluster.now_s()
            stale |= {str(r.id) for trip in await asyncio.gather(*map(ask, clients)) for r in trip}
            await cluster.until(paused + pause_s - 1)
            await asyncio.gather(*map(cluster.status, cluster.running))  # none has a backlog now
            await cluster.until(woke := ceil(cluster.now_s() + 0.5))
            await cluster.apply("resume", ["fog-0"])
            await in_the_end(has_its_fellow)
            await cluster.until(end := ceil(cluster.now_s()))
            quiet.update(range(woke, end))
            for name in before:  # whether it left or stayed
                await in_the_end(partial(is_served, name))
        await asyncio.gather(*(client.close() for client in clients.values()))
    # Nothing was asked just after a waking, so whatever others served then was stale.
    served = rows(tmp_path / "run" / "load.csv")
    assert stale & {
        v["id"] for v in rows(tmp_path / "run" / "visits.csv") if v["device"] == "fog-0"
    }
    assert [r for r in served if r["device"] != "fog-0" and int(r["second"]) in quiet] == []


def demo_under(open_files, tmp_path):
    script = f'ulimit -n {open_files} && exec "$0" demo --devices 20 --seconds 0'
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path / "state"), "TMPDIR": str(tmp_path)}
    return subprocess.run(["sh", "-c", script, HIVEWISE], capture_output=True, text=True, env=env)


@pytest.mark.real_clock
@pytest.mark.long
def test_the_demo_answers_under_the_usual_open_file_limit_and_leaves_nothing(tmp_path):
    demo = demo_under(1024, tmp_path)
    assert demo.returncode == 0, demo.stderr
    assert "asks: segment 8812, 08:10, rain?" in demo.stdout
    assert "confidence" in demo.stdout
    assert list(tmp_path.glob("hivewise-demo-*")) == []


@pytest.mark.real_clock
def test_the_demo_names_a_limit_that_is_too_small(tmp_path):
    demo = demo_under(32, tmp_path)
    assert (demo.returncode, "open-file limit is 32" in demo.stderr) == (2, True)
