"""An erase that is slow to begin, on a sound disk, withholds only its own roads, and at once."""

import asyncio
import threading

import pytest

from hivewise.node import muting
from hivewise.node.store.store import Store
from tests.client.conftest import town
from tests.client.town import answered, confirmed, trips
from tests.deposits.test_real_nodes import gone, street
from tests.editions.publishing import ask
from tests.known.issues import known_issue, should

__all__ = ["street", "town"]
pytestmark = [pytest.mark.long, pytest.mark.source]


def hold_up(monkeypatch, name):
    """Each call of that method waits for a permit. Returns those, and an event for the first."""
    permits, begun, call = threading.Semaphore(0), threading.Event(), getattr(Store, name)
    monkeypatch.setattr(
        Store, name, lambda *args: begun.set() or (permits.acquire() and call(*args))
    )
    return permits, begun


async def test_on_a_phone_with_many_trips(street, monkeypatch):
    async with street.box() as box, street.ann() as ann:
        await ann.observe(trips(1) + trips(90))
        await answered(box)
        await confirmed(ann)
        monkeypatch.setattr(Store, "erases_slowly", True)
        monkeypatch.setattr(muting, "LOOK_S", 0.05)
        permits, begun = hold_up(monkeypatch, "begin_erase")
        call = asyncio.create_task(ann.erase(segments=[1]))
        try:
            await asyncio.to_thread(begun.wait)
            await gone(box)
            await asyncio.sleep(10 * muting.LOOK_S)
            await confirmed(ann)
            assert (await ask(box, 90)).outcome == "answer" and not call.done()
        finally:
            permits.release()
        await call


async def test_behind_other_calls(street, monkeypatch):
    async with street.box() as box, street.ann() as ann:
        await ann.observe(trips(1) + trips(90))
        await answered(box)
        await confirmed(ann)
        permits, begun = hold_up(monkeypatch, "add")
        calls = [asyncio.create_task(ann.observe(trips(2, hour=12)))]
        try:
            await asyncio.to_thread(begun.wait)
            for call in ann.observe(trips(3, hour=14)), ann.erase(segments=[1]):
                calls.append(asyncio.create_task(call))
                await asyncio.sleep(0.2)
            permits.release()
            await gone(box)
            await confirmed(ann)
            assert (await ask(box, 90)).outcome == "answer" and not calls[1].done()
        finally:
            permits.release()
        await asyncio.gather(*calls)


@known_issue("one commit of over 4 s passes for a hung disk (3406)")
async def test_behind_one_long_commit(street, monkeypatch):
    async with street.box() as box, street.ann() as ann:
        await ann.observe(trips(1) + trips(90))
        await answered(box)
        await confirmed(ann)
        monkeypatch.setattr(muting, "LOOK_S", 0.05)
        permits, begun = hold_up(monkeypatch, "add")
        calls = [asyncio.create_task(ann.observe(trips(2, hour=12)))]
        try:
            await asyncio.to_thread(begun.wait)
            calls.append(asyncio.create_task(ann.erase(segments=[1])))
            await gone(box)
            await confirmed(ann)
            outcome = (await ask(box, 90)).outcome
        finally:
            permits.release()
        await asyncio.gather(*calls)
        should(outcome == "answer", "the other road is withdrawn too")
