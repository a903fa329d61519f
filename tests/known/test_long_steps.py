"""Steps that grow with a node's data, and hold up all else meanwhile. The work is counted."""

import gc

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.peer import Peer
from tests.known.issues import known_issue, should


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
