"""A reload takes each file that is usable, and reports the one that is not."""

import pytest

from hivewise import HivewiseError


async def test_unusable_credentials_keep_no_good_map_out(town):
    _, client = await town.start("box")
    before = (await client.status()).map_digest
    with (town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,30\n")
    (town.folder / "box/credentials/device.pem").write_text("cut short")
    with pytest.raises(HivewiseError, match="certificate"):
        await client.reload()
    assert (await client.status()).map_digest != before


async def test_a_map_is_indexed_before_the_node_serves_with_it(town):
    node, client = await town.start("box")
    first = node.device.city
    with (town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,30\n")
    await client.reload()
    assert node.device.city is not first
    assert all(city._meeting and "index" in vars(city) for city in (first, node.device.city))
