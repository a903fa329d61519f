"""No step of a box that joins afresh grows with its model. The work is counted."""

import gc
from collections import Counter
from itertools import product

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import WEATHERS
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.peer import Peer


@pytest.mark.source
def test_the_garbage_of_a_changed_csv_map_does_not_grow_with_the_model():
    def garbage(hours):
        story = Story(Peer, links="none")
        story.fog("box", {story.context(n, h): 0.8 for n in range(256) for h in range(hours)})
        story.settle()
        gc.collect()
        gc.disable()
        try:
            story.remap("box", grid_city(17))
            story.run(10)
            return gc.collect()
        finally:
            gc.enable()

    small, large = garbage(1), garbage(10)
    assert large <= 2 * small


@pytest.mark.source
def test_a_box_files_its_own_offers_a_batch_at_a_time(monkeypatch):
    story, filed, put = Story(Peer, links="none"), Counter(), Table.put

    def counted(table, packed, *more):
        filed[story.now] += len(packed.head.offers)
        return put(table, packed, *more)

    monkeypatch.setattr(Table, "put", counted)
    contexts = [story.context(*one) for one in product(range(256), range(24), WEATHERS)]
    story.fog("box", dict.fromkeys(contexts, 0.8))
    story.settle()
    assert filed.total() >= len(contexts) and max(filed.values()) < 2500
