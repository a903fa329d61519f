"""What an embedded phone loads, and keeps on its disk."""

import asyncio
import json
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from hivewise import embed
from hivewise.files.maps import read_map
from hivewise.maps.mapfile import MapFile, write_map
from hivewise.model.citymap import CityMap
from hivewise.node.editions import shelf
from hivewise.node.editions.shelf import Shelf
from tests.client.town import answered

APP = """
import json, sys
from pathlib import Path
from hivewise.bridge import call

call("start", json.dumps({"config": sys.argv[1]}))
question = {"segment": 1, "time": "08:10", "weather": "rain", "deadline_ms": 5000}
seconds = json.loads(call("ask", json.dumps(question)))["seconds"]
call("observe", '[{"segment": 2, "time": "2027-01-04T08:10", "weather": "rain", "seconds": 9}]')
call("erase", '{"everything": true}')
maps = Path("/proc/self/maps").read_text().count(".map\\n") if sys.platform == "linux" else 1
call("stop")
print(json.dumps([seconds, maps, [*sys.modules]]))
"""


def built_map(town, roads=100):
    whole = read_map(town.folder / "segments.csv").segments
    path = town.folder / "city.map"
    write_map(CityMap(whole[id] for id in range(1, roads + 1)), path)
    path.chmod(0o444)
    return path


def copies_in(folder):
    return [path for path in folder.glob("*.map") if not path.is_symlink()]


async def test_a_phone_loads_no_hub_code_and_opens_its_map_once(town, box):
    config = town.configure("phone", seeds=(box[0].peer,), map=built_map(town))
    said = await asyncio.to_thread(
        subprocess.check_output,
        [sys.executable, "-c", APP, config],
        env=os.environ | {"HIVEWISE_BUILD": "source"},
    )
    seconds, maps, modules = json.loads(said)
    assert (seconds, maps) == ((await answered(box[1])).seconds, 1)
    hubs = {name for name in modules if name.startswith("hivewise.") and "hub" in name.split(".")}
    # It must know hubs' messages, to tell them from malformed ones.
    assert hubs == {"hivewise.routing.hub", "hivewise.routing.hub.messages"}


def mount(monkeypatch, is_read_only):
    flags = SimpleNamespace(f_flag=os.ST_RDONLY * is_read_only)
    monkeypatch.setattr(shelf, "os", SimpleNamespace(statvfs=lambda _: flags, ST_RDONLY=1))


@pytest.mark.long
async def test_a_phone_copies_only_a_map_that_can_be_written_over(town, box, monkeypatch):
    path, data = built_map(town), town.folder / "phone/data"
    for is_read_only, copies in (False, 1), (True, 0), (True, 0), (False, 1):
        mount(monkeypatch, is_read_only)
        async with embed(town.configure("phone", seeds=(box[0].peer,), map=path)) as phone:
            await answered(phone)
            assert os.path.getsize((await phone.status()).network_map_file) == path.stat().st_size
        assert len(copies_in(data)) == copies


@pytest.mark.parametrize("has_link", [False, True], ids=["a new folder", "one of 0.9.0"])
async def test_a_map_with_no_write_bits_may_be_written_over(town, has_link):
    path, data = built_map(town), town.folder / "phone/data"
    config, name = town.configure("phone", seeds=("127.0.0.1:9",), map=path), MapFile(path).name
    if has_link:
        data.mkdir(exist_ok=True)
        Shelf(data).path_of(name).symlink_to(path)
    async with embed(config) as phone:
        path.chmod(0o644)
        with path.open("r+b") as file:
            file.write(bytes(name.size))
        assert Shelf(data).find(name).name == name
        assert len(list(phone._home.device.ids.city.segments.values())) == 100


async def test_a_read_only_map_that_is_replaced_is_not_taken_for_the_last(town, monkeypatch):
    mount(monkeypatch, is_read_only=True)
    config = town.configure("phone", seeds=("127.0.0.1:9",), map=built_map(town))
    async with embed(config) as phone:
        before = phone._home.device.ids.map
        built_map(town, roads=99)
        assert Shelf(town.folder / "phone/data").find(before.name) is None
        await phone.reload()
        assert (await phone.status()).map_digest != before.digest
        assert before.segments[100].segment == 100
