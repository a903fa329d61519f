"""The config's `mode` is that of every observation that names none, so it can be corrected."""

import pytest

from hivewise import BadRequest, embed
from tests.client.conftest import town as town
from tests.store.trips import trip


async def test_a_corrected_mode_holds_for_stored_trips_and_their_retries(town):
    for mode, stored in ("car", 3), ("bike", 0):
        async with embed(town.configure("box", mode=mode)) as node:
            assert (await node.observe([trip(s) for s in (55, 60, 65)])).stored == stored
            assert [row.mode for row in await node.shared()] == [mode]


async def test_a_time_that_is_impossible_in_that_mode_is_refused(town):
    _, node = await town.start("box", mode="walk")
    with pytest.raises(BadRequest, match="for mode walk"):
        await node.observe([trip(6)])
