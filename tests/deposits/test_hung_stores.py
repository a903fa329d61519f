"""A rider's controls reach the keepers while the store's thread is stuck on the disk."""

import asyncio
import threading

import pytest

from hivewise import Area
from hivewise.node import muting
from hivewise.node.store.rider.controls import ControlFiles
from tests.client.conftest import town
from tests.client.town import answered, confirmed, trips
from tests.deposits.test_real_nodes import gone, street
from tests.editions.publishing import ask

__all__ = ["street", "town"]
pytestmark = [pytest.mark.long, pytest.mark.source]

HOME = Area(100, 0, 10)
CONTROLS = {
    "erase": lambda ann: ann.erase(segments=[1]),
    "no-share": lambda ann: ann.control(share=False),
    "set-areas": lambda ann: ann.set_private_areas([HOME]),
    "add-area": lambda ann: ann.change_private_areas(add=[HOME]),
}


@pytest.mark.parametrize("control", CONTROLS)
async def test_a_hung_store_holds_up_no_withdrawal(street, monkeypatch, control):
    mended, save = threading.Event(), ControlFiles._save
    async with street.box() as box, street.ann() as ann:
        await ann.observe(trips(1) + trips(90))
        await answered(box)
        await confirmed(ann)
        monkeypatch.setattr(muting, "LOOK_S", 0.05)
        monkeypatch.setattr(ControlFiles, "_save", lambda files: mended.wait() and save(files))
        call = asyncio.create_task(CONTROLS[control](ann))
        try:
            await gone(box)
            assert "waiting for the disk" in " ".join((await ann.status()).warnings)
            assert not call.done()
        finally:
            mended.set()
        await call
        await confirmed(ann)
        assert (await ask(box, 1)).outcome == "refusal"
        assert ((await ask(box, 90)).outcome == "answer") == (control != "no-share")
