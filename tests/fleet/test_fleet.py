"""`hivewise fleet` on real nodes, its census of a city, and the alert rules."""

import asyncio
import json
import re
import shutil
import subprocess
import sys
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import pytest

import hivewise
from hivewise.links.agenda import Agenda
from hivewise.node.fleet.census import Census
from hivewise.node.fleet.messages import MAX_WAIT_MS, Report, RollCall
from hivewise.routing.ring import FIRST_LISTED
from tests.client.town import answered, eventually, http

ALERTS = Path(__file__).parents[2] / "deploy/alerts.yml"


async def command(config, *words):
    line = [sys.executable, "-m", "hivewise", "fleet", "--config", config, *words]
    return await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True)


@pytest.mark.long
async def test_any_box_reports_the_others_and_names_the_dead(town):
    first, _ = await town.start("a")
    configs = [town.configure(name, kind="fog", seeds=(first.peer,)) for name in "bc"]
    processes = [(await town.spawn(config))[0] for config in configs]

    async def all_report():
        done = await command(configs[0], "--json")
        boxes = json.loads(done.stdout)["boxes"] if done.stdout else []
        told = [(box["name"], box["up"], box["version"], box["edition"]) for box in boxes]
        return told == [(name, True, hivewise.__version__, 0) for name in "abc"]

    await eventually(all_report, 90)
    for process in processes:
        process.kill()

    async def two_are_down():
        text = (await command(town.folder / "a/node.toml")).stdout
        return re.findall(r"^(\w) +down", text, re.M) == ["b", "c"] and text

    print(text := await eventually(two_are_down, 90))
    assert "2 of 3 are down: b c" in text


@pytest.mark.long
async def test_boxes_whose_calendars_differ_are_not_said_to_vouch(town, box, monkeypatch):
    node, client = box
    await client.init()

    async def vouches():
        return (await http(f"{node.api}/v1/fleet", token=node.token))[1]["boxes"][0]["vouching"]

    await eventually(vouches)
    monkeypatch.setattr("hivewise.node.editions.following.Following.rivals", lambda _: ["other"])
    assert not await vouches()
    assert "hivewise_differing_boxes 1.0" in (await http(f"{node.api}/metrics"))[1]


async def test_a_box_counts_its_phones_and_a_phone_cannot_survey(town, box):
    node, _ = box
    phone, client = await town.start("phone", seeds=(node.peer,))

    async def counted():
        await answered(client)
        return (await http(f"{node.api}/v1/fleet", token=node.token))[1]["phones"]

    assert await eventually(counted) == {hivewise.__version__: 1}
    status, body = await http(f"{phone.api}/v1/fleet", token=phone.token)
    assert status == 400 and "no hub" in body["error"]


def parent(seat):
    return FIRST_LISTED + (seat - FIRST_LISTED - 1) // 2


class Tree:
    """Real censuses, on hubs that are linked by a queue. Word of each comes up a binary tree."""

    def __init__(self, count, silent=()):
        self.agenda, self.queue, self.sent, self.links = Agenda(0.0), deque(), 0, {}
        self.seats, self.silent = range(FIRST_LISTED, FIRST_LISTED + count), silent
        self.hubs = {seat: self.hub(seat) for seat in self.seats}

    def hub(self, seat):
        mesh = SimpleNamespace(
            seat=seat,
            is_present=self.seats.__contains__,
            link_to=lambda other: self.link(seat, other),
            source=lambda other, since: self.toward(seat, other),
            seating=SimpleNamespace(seat_of=self.seats),
        )
        return Census(self.agenda, lambda: mesh, lambda _: Report(seat, "1", 0, 0, True, 0, {}))

    def link(self, one, other):
        if one == parent(other) or other == parent(one):
            return self.links.setdefault((one, other), End(self.queue, one, other))
        return None

    def toward(self, one, other):
        return self.link(one, other) or self.toward(one, parent(other))

    def survey(self):
        got, first = [], self.hubs[FIRST_LISTED]
        first.gather(first.members(), self.seats, MAX_WAIT_MS, got.append)
        while not got:
            if not self.queue:
                self.agenda.run(self.agenda.due())
                continue
            sender, receiver, message = self.queue.popleft()
            self.sent += 1
            if receiver not in self.silent:
                hub = self.hubs[receiver]
                handle = hub.on_roll_call if isinstance(message, RollCall) else hub.on_reports
                handle(self.link(receiver, sender), message)
        return sorted(report.seat for report in got[0])


class End:
    def __init__(self, queue, own, name):
        self.name, self.send = name, lambda message: queue.append((own, name, message))


def test_a_census_of_a_city_takes_two_messages_a_box():
    tree = Tree(10_000)
    assert tree.survey() == list(tree.seats)
    assert tree.sent == 2 * 9_999 and tree.agenda.now == 0


def test_a_silent_box_costs_no_report_of_those_beside_it():
    tree = Tree(300, silent={silent := FIRST_LISTED + 200})
    assert tree.survey() == [seat for seat in tree.seats if seat != silent]


def test_a_roll_call_from_a_node_that_is_not_listed_is_ignored():
    tree = Tree(10)
    phone = End(tree.queue, FIRST_LISTED, "phone")
    tree.hubs[FIRST_LISTED].on_roll_call(phone, RollCall(1, list(tree.seats), MAX_WAIT_MS))
    assert not tree.queue


async def test_a_box_exports_and_shows_why_it_does_not_vouch(town):
    node, client = await town.start("new", kind="fog")

    async def causes():
        return re.findall(r'not_vouching{cause="(\w+)"', (await http(f"{node.api}/metrics"))[1])

    async def has_just_started():
        return "started" in await causes()

    await eventually(has_just_started)
    assert (await client.status()).doubts["started"] == "it has lately started"


async def test_a_box_or_a_phone_has_every_metric_that_an_alert_reads(town, box):
    phone, client = await town.start("phone", seeds=(box[0].peer,))
    await answered(client)
    text = "".join([(await http(f"{node.api}/metrics"))[1] for node in (box[0], phone)])
    read = set(re.findall(r"hivewise_\w+", ALERTS.read_text()))
    assert read and read <= set(re.findall(r"^hivewise_\w+", text, re.M))


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_promtool_accepts_the_alerts():
    said = subprocess.check_output(["promtool", "check", "rules", ALERTS], text=True)
    assert f"SUCCESS: {ALERTS.read_text().count('- alert:')} rules" in said


@pytest.mark.long
async def test_it_shows_each_disks_epoch_and_a_retired_box_until_that_has_handed_over(town):
    async def shown():
        return json.loads((await command(config, "--json")).stdout or "null")

    async def is_handing_over():
        return (found := await shown()) and [box["name"] for box in found["retiring"]] == ["b"]

    async def is_over():
        return (found := await shown()) and not found["retiring"] and found

    first, client = await town.start("a")
    config = town.folder / "a/node.toml"
    _, other = await town.start("b", kind="fog", seeds=(first.peer,))
    await client.init()
    town.authority.list_hubs(["c"])  # its heirs cannot be whole before this one runs
    town.authority.retire("a", "b")
    town.authority.list_hubs(["a"])
    shutil.copy(town.authority.folder / "revoked.pem", town.folder / "b/credentials")
    await other.reload()
    await eventually(is_handing_over, 30)
    await town.start("c", kind="fog", seeds=(first.peer,))
    found = await eventually(is_over, 60)
    assert found["boxes"][0]["epoch"] == (await client.status()).epoch > 0
    assert "handover: " in (await command(config)).stdout
