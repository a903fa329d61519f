"""A node that has no room for its own copy of the map holds it in memory."""

import errno
import shutil

import pytest

from hivewise.maps import body, sources
from hivewise.node.config import load_config
from hivewise.node.editions.shelf import Shelf
from tests.editions.publishing import SPLIT, publish


def fill_disk(monkeypatch):
    def refuse(path):
        raise OSError(errno.ENOSPC, "No space left on device")

    for module in body, sources:
        monkeypatch.setattr(module, "replacing", refuse)


async def test_a_built_map_may_then_be_written_over(town, monkeypatch):
    await publish(town, SPLIT)
    config = load_config(town.configure("box", map=town.folder / "city.map"))
    fill_disk(monkeypatch)
    city = Shelf(town.folder).own_map(config)
    with config.map.open("r+b") as file:
        file.write(bytes(config.map.stat().st_size))
    assert sorted(road.length_m for road in city.segments.values()) == pytest.approx(
        sorted(road[4] for road in SPLIT.values())
    )


async def test_a_node_starts_on_a_shipped_edition_that_it_cannot_unpack(town, monkeypatch):
    shutil.copy(await publish(town, SPLIT), town.folder / "shipped")
    fill_disk(monkeypatch)
    node, client = await town.start("box", map=town.folder / "shipped")
    assert (await client.status()).edition and len(node.device.ids.map.segments) == len(SPLIT)
