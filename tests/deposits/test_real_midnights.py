"""A real phone's deposit says what its answer will be after midnight."""

import pytest

from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually, trips


@pytest.mark.long
async def test_a_phone_deposits_the_answer_that_its_first_midnight_will_bring(town):  # noqa: F811
    box, client = await town.start("box", today=None)
    address = (await client.status()).advertised
    phone, ann = await town.start("ann", seeds=[address], today=None)
    await ann.observe(trips(1))

    async def is_deposited():
        await phone.device._look_ahead()  # upkeep does so within a minute
        tables = box.device.desk.router.role.tables.all.values()
        records = [held.record for table in tables for held in table.held.values()]
        return any(one.coming and one.coming[0][1] != one.items for one in records)

    await eventually(is_deposited)
