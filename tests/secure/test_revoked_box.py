"""The operator may load the authority's file into any hub, even the one that it revokes."""

import pytest

from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually

# ruff: noqa: F811


@pytest.mark.long
async def test_the_list_spreads_from_the_box_that_it_revokes(town):
    town.authority.list_hubs(["first", "stolen"])
    first, _ = await town.start("first")
    _, stolen = await town.start("stolen", kind="fog", seeds=(first.peer,))

    async def linked():
        return first.device.status().gauges["hub_links"] and (await stolen.status()).settled

    async def refused():
        return (
            "stolen" not in first.device.status().neighbours
            and first.device.peering.wire.revocations
        )

    await eventually(linked)
    (town.folder / "stolen/credentials/revoked.pem").write_bytes(town.authority.revoke("stolen"))
    await stolen.reload()
    await eventually(refused)
    assert first.device.status().gauges["list_number"] == town.authority.hubs().number


async def test_the_list_spreads_from_a_retired_box_that_starts_with_it(town):
    town.authority.list_hubs(["first", "retired"])
    first, _ = await town.start("first")
    town.configure("retired", kind="fog")
    town.configure("phone", seeds=(first.peer,))  # so that the first list stays in use
    number = town.authority.retire("retired").number
    (town.folder / "retired/credentials/revoked.pem").write_bytes(town.authority.revocations())
    await town.start("retired", kind="fog", seeds=(first.peer,))

    async def spread():
        return first.device.status().gauges["list_number"] == number

    await eventually(spread)
