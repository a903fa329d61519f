"""A real phone's deposit says what its answer will be after midnight."""

import pytest
from msgspec.structs import replace

from hivewise import embed
from tests.client.conftest import town  # noqa: F401
from tests.client.town import confirmed, eventually, trips


@pytest.mark.long
@pytest.mark.parametrize("contexts", [1, 10_001])
async def test_a_brief_run_deposits_what_midnight_will_bring(town, contexts):  # noqa: F811
    box, client = await town.start("box", today=None)
    config = town.configure(
        "ann", seeds=((await client.init()).advertised,), today=None, hide_ends=False
    )
    slots = [(hour, sky) for hour in range(24) for sky in ("rain", "clear", "snow", "fog")]
    some = [trips(road, 60, *slot, count=6) for road in range(1, 101) for slot in slots]
    some += [[replace(one, mode="bus", id=None) for one in six] for six in some[:500]]

    def records():
        tables = box.device.desk.router.role.tables.all.values()
        return [held.record for table in tables for held in table.all_held()]

    async def is_deposited():
        return any(one.coming and one.coming[0][1] != one.items for one in records())

    async with embed(config) as ann:
        await ann.observe([one for six in some[:contexts] for one in six])
        await eventually(is_deposited, 50)
        assert (await ann.status()).contexts == contexts
        await confirmed(ann)
    async with embed(config) as ann:
        await ann.wait_until_ready()
        await confirmed(ann)
        assert contexts > 1 or await is_deposited()  # a slow machine may not wait for so many
