"""The operator's word on keepers: their sectors, and disks that are lost."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest

from hivewise import Client, Unavailable
from hivewise.lab.run.cluster.cluster import Cluster
from hivewise.lab.run.options import Options
from hivewise.pki.authority import Authority
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import key_mark
from hivewise.pki.revocations import KnownRevocations
from tests.client.town import eventually
from tests.cluster.launch import hivewise, small_world
from tests.secure.harness import ca

WITHIN_S = 180


def test_a_box_s_sector_is_on_its_list_and_outlasts_a_new_key(tmp_path, monkeypatch):
    def sectors():
        return {row["name"]: row.get("sector") for row in json.loads(ca("hubs ca --json"))["seats"]}

    monkeypatch.chdir(tmp_path)
    ca("create ca")
    for name, folder in ("a", "a"), ("a", "again"), ("b", "b"), ("p", "p"):
        ca(f"request {name} {folder}")
    ca("enrol ca a/device.csr a --role fog --sector North")
    ca("enrol ca b/device.csr b --role fog")
    assert Credentials.load(Path("b")).hubs.contents.seats[0].sector == "north"
    ca("revoke ca a --keep-seat")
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
    assert "no hub is listed" in ca("lost ca --all", status=1)
    before = authority.list_hubs(["a"]).number
    for words in "", "7 --all":
        assert "either the zones" in ca(f"lost ca {words}", status=1)
    assert "zones 9 7" in ca("lost ca 9 7")
    (loss,) = authority.hubs().contents.losses
    assert loss.zones == (7, 9) and loss.number == authority.hubs().number > before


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
        return [one.split("`")[1].split()[1:] for one in told if "ca lost" in one]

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
        command, _ = await eventually(both_warn, WITHIN_S)
        authority, box = cluster.site.authority, cluster.nodes[boxes[0]]
        assert not hivewise(*[authority if word == "CA" else word for word in command]).returncode
        shutil.copy(authority / "revoked.pem", box.credentials)
        assert not hivewise("reload", "--config", box.config).returncode
        await eventually(are_whole, WITHIN_S)
        assert not await commands()
