"""The operator's word on keepers: their sectors, and disks that are lost."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from hivewise import Client, Unavailable
from hivewise.api.fleet import Box, Fleet
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.sim.story import grid_city
from hivewise.links.authority import Authority
from hivewise.model.citymap import LINE
from hivewise.node.fleet.messages import Report
from hivewise.node.fleet.survey import _describe
from hivewise.pki.certs import Credentials
from hivewise.pki.hublist import IN_USE_S, Contents, HubList
from hivewise.pki.identity import key_mark
from hivewise.pki.revocations import KnownRevocations
from hivewise.routing.ring import FIRST_LISTED, Seating, seating_of
from tests.client.town import eventually
from tests.cluster.launch import hivewise, small_world
from tests.secure.harness import ca

WITHIN_S = 180


def test_a_box_s_sector_is_on_its_list_and_outlasts_a_new_key(tmp_path, monkeypatch):
    def sectors():
        rows = json.loads(ca("hubs ca --json"))["seats"]
        return {row["name"]: row.get("sector") for row in rows if row["state"] == "hub"}

    monkeypatch.chdir(tmp_path)
    ca("create ca")
    for name, folder in ("a", "a"), ("a", "again"), ("b", "b"), ("p", "p"):
        ca(f"request {name} {folder}")
    ca("enrol ca a/device.csr a --role fog --sector North")
    ca("enrol ca b/device.csr b --role fog")
    assert Credentials.load(Path("b")).hubs.contents.seats[0].sector == "north"
    ca("revoke ca a")
    ca("enrol ca again/device.csr again --role fog")
    assert sectors() == {"a": "north", "b": None}
    ca("sector ca south a b")
    assert sectors() == {"a": "south", "b": "south"}
    assert "only a listed hub" in ca("enrol ca p/device.csr p --sector north", status=1)
    assert "only a listed hub" in ca("sector ca north a c", status=1)
    assert "64 bytes" in ca(f"sector ca {'x' * 65} a", status=1)
    assert sectors() == {"a": "south", "b": "south"}
    assert "p" not in {device.name for device, _ in Authority(Path("ca")).issued()}


def test_lost_wants_either_zones_or_all(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    authority = Authority.create(Path("ca"))
    assert "no hub is listed" in ca("lost ca 7 --epoch 5", status=1)
    before = authority.list_hubs(["a"]).number
    assert "either the zones" in ca("lost ca 7 --all --epoch 5", status=1)
    for words in "", "--all":
        assert "name the zones" in ca(f"lost ca {words} --epoch 5", status=1)
    assert "name the disks" in ca("lost ca --all", status=1)
    assert "zones 9 7" in ca("lost ca 9 7 --epoch 6 --epoch 5")
    (loss,) = authority.hubs().contents.losses
    assert loss.zones == (7, 9) and loss.number == authority.hubs().number > before
    assert loss.epochs == (5, 6)


def save_fleet(*stuck, encoding="utf-8", **more):
    """A whole box, a dead one, and one that lacks each of these lists of zones."""
    boxes = [Box("whole", True, "", None, epoch=99, zones_catching_up=0), Box("x", False, "", None)]
    for n, zones in enumerate(stuck, 1):
        boxes.append(Box(f"b{n}", True, "", None, epoch=n, zones_catching_up=1, stuck_zones=zones))
    text = msgspec.json.encode(Fleet("whole", boxes, [], {}, **more)).decode()
    Path("fleet.json").write_text(text, encoding)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_lost_takes_its_zones_and_disks_from_the_fleet(tmp_path, monkeypatch, encoding):
    def latest():
        return (loss := authority.hubs().contents.losses[-1]).zones, loss.epochs

    monkeypatch.chdir(tmp_path)
    (authority := Authority.create(Path("ca"))).list_hubs(["a"])
    for stuck, why in ([], "nothing to give up"), ([[]], "still be catching up"):
        save_fleet(*stuck, encoding=encoding)
        assert why in ca("lost ca --fleet fleet.json", status=1)
    assert "not the output" in ca("lost ca --fleet ca/revoked.pem", status=1)
    assert not authority.hubs().contents.losses
    save_fleet([7, 9], [9, 3], [], encoding=encoding)
    ca("lost ca --fleet fleet.json")
    assert latest() == ((3, 7, 9), (1, 2, 3))
    save_fleet(list(range(500)), encoding=encoding)
    for words in "", "--all":
        assert "500 zones" in ca(f"lost ca --fleet fleet.json {words}")
        assert latest() == (tuple(range(500)), (1,))


def test_a_loss_of_half_a_city_keeps_the_list_short_and_names_no_other_zone(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (authority := Authority.create(Path("ca"))).list_hubs(["a"])
    city, before = grid_city(80), len(authority.hubs().signed)
    stuck = [*city.zones[:500], city.zones[700], *city.zones[-300:]]
    report = Report(FIRST_LISTED, "1", 0, 0, False, 0, {}, 5, len(stuck), stuck=stuck)
    fleet = _describe("a", seating_of(authority.hubs()), {}, 0, [report], city)
    Path("fleet.json").write_bytes(msgspec.json.encode(fleet))
    ca("lost ca --fleet fleet.json")
    first = authority.hubs()
    assert [zone for zone in city.zones if first.loss_in(zone)[0]] == stuck
    assert len(first.signed) < before + 100
    ca(f"lost ca {stuck[3]} {stuck[500]} --epoch 6")
    latest = [authority.hubs().loss_in(zone) for zone in stuck[2:5]]
    assert latest == [(first.number, {5}), (authority.hubs().number, {6}), (first.number, {5})]


def test_a_loss_that_0_9_0_signed_names_the_same_zones():
    losses = [[3, [], [1]], [5, [7, 9], [2]]]
    hubs = HubList(msgspec.convert([5, 0, [], False, losses], Contents))
    assert [hubs.loss_in(zone)[0] for zone in (6, 7, 8, 9, 10)] == [3, 5, 3, 5, 3]


def test_a_retired_box_keeps_its_seat_until_the_fleet_shows_its_list_settled(tmp_path, monkeypatch):
    def seats():
        later.revoke()
        return {entry.name for entry in later.hubs().contents.seats if entry}

    monkeypatch.chdir(tmp_path)
    (authority := Authority.create(Path("ca"))).list_hubs("abcd")
    authority.provision("phone", Path("phone"))
    number = authority.retire("d").number
    later = Authority(Path("ca"), lambda: time.time() + 2 * IN_USE_S)
    assert seats() == set("abcd") and "--fleet" in str(later.warnings())
    save_fleet(settled_list=number - 1000)
    assert "no record" in ca("publish ca --fleet fleet.json", status=1)
    save_fleet(settled_list=number)
    ca("publish ca --fleet fleet.json")
    assert seats() == set("abc") and "--fleet" not in str(later.warnings())


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("boxes", [8, 40, 300])
def test_retire_refuses_a_step_that_leaves_a_zone_none_of_its_keepers(tmp_path, monkeypatch, boxes):
    monkeypatch.chdir(tmp_path)
    names = [f"b{n}" for n in range(boxes)]
    before = (authority := Authority.create(Path("ca"))).list_hubs(names)
    refusal = ca(f"retire ca {' '.join(names[1:])}", status=1)
    assert authority.hubs().number == before.number
    later = refusal.split("Leave out ")[1].split(",")[0].split()
    ca(f"retire ca {' '.join(set(names[1:]) - set(later))}")
    old, new = Seating(before), Seating(authority.hubs())
    places = range(0, LINE, LINE // 9973)
    unmoved = [place for place in places if old.on_ring(place) == new.on_ring(place)]
    for place in unmoved:
        assert {*old.keepers(place, old.listed)} & {*new.keepers(place, new.listed)}
    if old.wound:  # below 19 boxes, more zones would be unwound than a single box can unwind
        assert new.count == 19 and len(unmoved) >= 5 / 6 * len(places)
    else:
        assert len(later) <= boxes // 3 and len(unmoved) == len(places)


def test_a_phone_that_is_enrolled_again_tells_a_box_of_its_old_key(tmp_path):
    def known_at(folder):
        return KnownRevocations(Credentials.load(tmp_path / folder), time.time)

    authority = Authority.create(tmp_path / "ca")
    for name in "p", *(others := [f"other{n}" for n in range(30)]):
        authority.provision(name, tmp_path / name)
    authority.revoke(*others)
    authority.provision("box", tmp_path / "box", role="fog")
    authority.revoke("p")
    authority.provision("p", tmp_path / "again")
    box, phone = known_at("box"), known_at("again")
    old = key_mark(Credentials.load(tmp_path / "p").identity.alias_key)
    assert old not in box.marks() and len(phone) < len(box)
    for item in phone.missing(box.digest(), hub=True):
        box.accept(item)
    assert old in box.marks()


@pytest.mark.long
async def test_lost_makes_the_tables_of_wiped_boxes_whole_on_real_processes(tmp_path):
    world = small_world(tmp_path / "world", devices=4, fog=2)
    boxes = [device.name for device in world.devices if device.kind == "fog"]

    async def status_of(box):
        async with Client(cluster.nodes[box].api, cluster.nodes[box].token) as client:
            return await client.status()

    async def commands():
        told = [one for box in boxes for one in (await status_of(box)).warnings]
        return [one for one in told if "ca lost CA --fleet FILE" in one]

    async def both_warn():
        with suppress(Unavailable):  # they are still starting
            return len(found := await commands()) == len(boxes) and found

    async def are_whole():
        with suppress(Unavailable):
            return not any([(await status_of(box)).gauges["zones_catching_up"] for box in boxes])

    async with Cluster(tmp_path / "world", tmp_path / "run", Options(links="none")) as cluster:
        await cluster.until(0)
        await cluster.apply("kill", boxes)
        await cluster.apply("wipe", boxes)
        await eventually(both_warn, WITHIN_S)
        authority, box = cluster.site.authority, cluster.nodes[boxes[0]]
        fleet = hivewise("fleet", "--json", "--config", box.config).stdout
        (tmp_path / "fleet.json").write_text(fleet)
        assert not hivewise("ca", "lost", authority, "--fleet", tmp_path / "fleet.json").returncode
        shutil.copy(authority / "revoked.pem", box.credentials)
        assert not hivewise("reload", "--config", box.config).returncode
        await eventually(are_whole, WITHIN_S)
        assert not await commands()
