"""A running node is given the map of a later extract."""

from pathlib import Path

import pytest

from tests.client.town import answered, trips
from tests.maps.test_overlaying import NODES, SIDE_STREET, WAYS, ends, updated


@pytest.mark.long
async def test_the_parts_of_a_split_road_keep_its_time(town):
    old, new, _ = updated((NODES, WAYS), SIDE_STREET)
    ids = {ends(road): road.segment for city in (old, new) for road in city.segments.values()}
    _, client = await town.start("box", map=town.folder / "1.map")
    await client.observe(trips(ids[202, 203], 80.0, count=30))
    Path("2.map").replace("1.map")
    await client.reload()
    replies = [await answered(client, ids[part]) for part in ((202, 1), (1, 203))]
    assert [reply.seconds for reply in replies] == pytest.approx([20, 60], rel=0.1)
