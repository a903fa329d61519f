"""Steps that grow with a node's data, and hold up all else meanwhile. The work is counted."""

import gc

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.node.store import scrub
from hivewise.routing.peer import Peer
from tests.known.issues import known_issue, should
from tests.store.conftest import city, data, start, stop
from tests.store.trips import add, erase

__all__ = ["city", "data", "start", "stop"]


@pytest.mark.source
@known_issue("a box that joins afresh leaves its old tables to one collection (566)")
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
    should(large <= 2 * small, f"{large} objects go at once, against {small}")


@pytest.mark.source
@known_issue("an erase blanks the whole file in one step (911)")
def test_no_step_of_an_erase_grows_with_the_rows_that_stay(start, monkeypatch):
    store, pages, unused = start(), [], scrub._unused
    monkeypatch.setattr(scrub, "_unused", lambda *page: pages.append(1) or unused(*page))

    def longest_step(road, rows):
        add(store, *(30 + n / 1000 for n in range(rows)), segment=road)
        add(store, 60, segment=9)
        pages.clear()
        erase(store, segments=[9])
        steps = [len(pages)]
        while store.is_busy:
            pages.clear()
            store.work()
            steps.append(len(pages))
        return max(steps)

    small, large = longest_step(1, 6000), longest_step(2, 18_000)
    assert small
    should(large <= 2 * small, f"one step reads {large} pages, against {small}")
