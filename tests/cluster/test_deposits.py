"""Keepers answer for a sleeping phone, on real processes and real disks."""

import datetime as dt

import pytest

from hivewise import Client, Observation
from hivewise.lab.check import check_run
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from tests.client.town import eventually
from tests.cluster.launch import hivewise, rows, small_world

LEASE_S = 86_400
ROAD = 8812
WITHIN_S = 180


@pytest.mark.long
async def test_a_deposit_outlasts_every_box_until_its_rider_takes_it_back(tmp_path):
    world = small_world(tmp_path / "world", devices=6, fog=3)
    boxes = [device.name for device in world.devices if device.kind == "fog"]
    *_, asker, sleeper = [device.name for device in world.devices if device.kind == "phone"]
    run, options = tmp_path / "run", Options(links="none", deposit_s=LEASE_S)

    def client_of(name):
        return Client(cluster.nodes[name].api, cluster.nodes[name].token)

    async def ask():
        return await rider.ask(ROAD, "03:10", "snow", deadline_ms=2000)

    async def answered():
        return (reply := await ask()).outcome == "answer" and reply

    async def denied():
        """Only a keeper can offer another hour of the road instead."""
        return (reply := await ask()).outcome == "refusal" and reply.nearby

    async def has_receipts():
        return (await expert.status()).shared_until is None

    def boxes_that_hold(data):
        return [box for box in boxes if data in (cluster.nodes[box].data / "deposits").read_bytes()]

    async def is_founded():
        """A keeper that is killed before this cannot tell what it has missed."""
        for box in boxes:
            async with client_of(box) as keeper:
                if (await keeper.status()).gauges["zones_catching_up"]:
                    return False
        return True

    async def has_left_the_disks():
        return not boxes_that_hold(tag)

    async with (
        Cluster(tmp_path / "world", run, options) as cluster,
        client_of(sleeper) as expert,
        client_of(asker) as rider,
    ):
        await cluster.until(0)
        await eventually(is_founded, WITHIN_S)
        night = dt.datetime.combine(world.today, dt.time(3, 10))
        await expert.observe([Observation(ROAD, night, "snow", s) for s in (41, 43, 46)])
        before = await eventually(answered, WITHIN_S)
        # Unlike its times, its version is on no other road. A packed entry has these bytes of it.
        tag = before.model_version.to_bytes(8, "little")[:6]
        await eventually(has_receipts, WITHIN_S)

        await cluster.apply("pause", [sleeper])
        await cluster.apply("kill", boxes)
        assert len(boxes_that_hold(tag)) >= 2
        await cluster.apply("start", boxes)
        after = await eventually(answered, WITHIN_S)
        assert (after.node, after.seconds) == (before.node, before.seconds)
        assert (after.deposited, after.age_ms) == (True, LEASE_S * 1000)
        assert cluster.resolve(after.node, ROAD) == sleeper

        await cluster.apply("kill", boxes)
        await cluster.apply("resume", [sleeper])
        await expert.erase(segments=[ROAD])
        left = (await expert.status()).shared_until - dt.datetime.now(dt.UTC)
        assert LEASE_S / 2 < left.total_seconds() <= LEASE_S
        await cluster.apply("start", boxes)
        await eventually(has_receipts, WITHIN_S)
        await eventually(denied, WITHIN_S)
        await eventually(has_left_the_disks, WITHIN_S)

    leases = {row["device"]: float(row["deposit_s"]) for row in rows(run / "nodes.csv")}
    assert (leases[sleeper], leases[boxes[0]]) == (LEASE_S, 0)
    assert any(row["at_s"] for row in rows(run / "receipts.csv") if row["device"] == sleeper)
    assert any(f"{sleeper}:" in row["pooled"] for row in rows(run / "served.csv"))
    assert {name for row in rows(run / "keepers.csv") for name in row["devices"].split()} == {
        *boxes
    }
    assert {row["device"] for row in rows(run / "held.csv")} <= {*boxes}
    assert check_run(run)["violations"]["privacy"] == 0


@pytest.mark.real_clock
@pytest.mark.long
def test_the_simulate_command_takes_a_lease(tmp_path):
    small_world(tmp_path / "world")
    arguments = tmp_path / "world", "--out", tmp_path / "run", "--deposit-s", LEASE_S
    assert hivewise("lab", "simulate", *arguments).returncode == 0
    assert check_run(tmp_path / "run")["deposited_share"] > 0
