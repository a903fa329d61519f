"""The event loop's copy of the model follows the store's, however a publication is cut up."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from hivewise.api.device import Switches
from hivewise.node.store import archive as module
from hivewise.node.store.archive import Archive
from tests.store.trips import shown, trip


async def test_an_import_and_a_withdrawal_reach_routing_whole_and_in_parts(start, monkeypatch):
    monkeypatch.setattr(module, "GROUP", 9)
    monkeypatch.setattr(module, "CONTEXTS_A_TURN", 2)
    store, told = start(), []
    with ThreadPoolExecutor(1) as worker:
        archive = Archive(worker, store)
        archive.on_published = lambda publication: told.append(publication.estimates)
        batches = [[trip(50 + n, segment) for segment in range(1, 10)] for n in range(12)]
        await asyncio.gather(*map(archive.add, batches))
        assert archive.model.estimates == shown(store) and len(shown(store)) == 9
        assert archive.model.version == store.snapshot().version

        withdrawing = asyncio.create_task(archive.change(partial(store.switch, Switches(False))))
        await asyncio.sleep(0)
        withdrawing.cancel()  # the caller has gone
        await archive.change(lambda: None)
    assert archive.model.estimates == {} and max(map(len, told)) <= 2
