"""The event loop's copy of the model follows the store's, however a publication is cut up."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from msgspec.structs import replace

from hivewise.api.device import Erasure, Switches
from hivewise.model.calendar import USUAL
from hivewise.model.citymap import CityMap
from hivewise.model.context import split
from hivewise.node.ids import AppIds
from hivewise.node.store import archive as module
from hivewise.node.store.archive import Archive
from hivewise.node.store.erase import run as erasing
from tests.store.trips import shown, trip


async def test_an_import_and_a_withdrawal_reach_routing_whole_and_in_parts(start, monkeypatch):
    monkeypatch.setattr(module, "GROUP", 9)
    monkeypatch.setattr(module, "CONTEXTS_A_TURN", 2)
    store, told = start(), []
    with ThreadPoolExecutor(1) as worker:
        archive = Archive(worker, store)
        archive.on_published = lambda publication: told.append(publication.estimates)
        batches = [[trip(50 + n, segment) for segment in range(1, 10)] for n in range(12)]
        await asyncio.gather(*(archive.add(batch, store.ids) for batch in batches))
        assert archive.model.estimates == shown(store) and len(shown(store)) == 9
        assert archive.model.version == store.snapshot().version

        withdrawing = asyncio.create_task(archive.change(partial(store.switch, Switches(False))))
        await asyncio.sleep(0)
        withdrawing.cancel()  # the caller has gone
        await archive.change(lambda: None)
    assert archive.model.estimates == {} and max(map(len, told)) <= 2


async def test_observations_belong_to_the_map_under_which_they_were_sent(start, city, monkeypatch):
    monkeypatch.setattr(module, "GROUP", 1)
    swapped = {5: 6, 6: 5}
    new = CityMap(replace(r, segment=swapped.get(n, n)) for n, r in city.segments.items())
    with ThreadPoolExecutor(1) as worker:
        archive = Archive(worker, store := start())

        def send(segment):
            return archive.add([trip(50 + n, segment) for n in range(3)], AppIds(city, city))

        await asyncio.gather(send(1), send(2), send(5), archive.follow(AppIds(new, new), USUAL))
        await send(3)  # its body was still arriving
        assert {split(context)[0] for context in shown(store)} == {1, 2, 3, 6}
        await send(6)
    assert {split(context)[0] for context in shown(store)} == {1, 2, 3, 5, 6}


async def test_observations_take_their_turn_between_the_slices_of_an_erase(start, monkeypatch):
    monkeypatch.setattr(erasing, "SLICE", 10)
    with ThreadPoolExecutor(1) as worker:
        archive = Archive(worker, store := start())
        await archive.add([trip(50 + n / 10) for n in range(200)], store.ids)
        reply = await archive.change(partial(store.begin_erase, Erasure(segments=[1])))
        assert not archive.model.estimates
        await archive.add([trip(80 + n) for n in range(3)], store.ids)
        assert store.count > 100
        await archive.finish_erasing()
        assert (reply().erased, store.count, len(archive.model.estimates)) == (200, 3, 1)
