"""A suspended phone has no router to forget its withdrawn zones later."""

import pytest

from hivewise.node.runtime.rowfile import RowFile
from hivewise.routing.interface import OWN_ROWS
from tests.client.conftest import town  # noqa: F401
from tests.client.town import answered, confirmed, eventually
from tests.deposits.test_real_nodes import street  # noqa: F401


@pytest.mark.long
async def test_its_disk_names_no_zone_once_the_keepers_have_heard(street):  # noqa: F811
    async def has_left():
        return not (await box.status()).neighbours

    def zones():
        rows = RowFile(street.town.folder / "ann/data/deposits").load(lambda key: True)
        return rows.keys() - {OWN_ROWS}

    async with street.box() as box:
        await street.deposit(box)
        assert zones()
        async with street.ann() as ann:
            await ann.control(suspended=True)
            await confirmed(ann)
            await eventually(has_left)
        assert not zones()
        async with street.ann() as ann:
            await ann.control(suspended=False)
            assert (await answered(box)).deposited
