"""A keeper's slow disk may delay a receipt, but not the end of an old answer."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.interface import Shelf
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed

pytestmark = [any_seed, pytest.mark.source]
BOXES = [f"f{n}" for n in range(4)]


class SlowShelf(Shelf):
    def __init__(self, host):
        self.shelf, self.agenda, self.write_s = host.shelf, host.agenda, 0.0

    def read(self):
        return self.shelf.read()

    def write(self, changes, saved):
        self.agenda.at(self.agenda.now + self.write_s, lambda: self.shelf.write(changes, saved))


def slowed(seed, write_s, knowledge):
    shelves = []

    def router(host):
        if host.settings.kind == "fog":
            host.shelf = SlowShelf(host)
            shelves.append(host.shelf)
        return Peer(host)

    story = Story(router, seed=seed, city=grid_city(24))
    story.boxes(BOXES)
    for name, contexts in knowledge.items():
        story.phone(name, dict.fromkeys(contexts, 0.5), dialable=False)
    story.settle()
    story.run_until(lambda: all(story.status(name).shared_s is None for name in knowledge), 60)
    for shelf in shelves:
        shelf.write_s = write_s
    return story


@pytest.mark.parametrize("write_s", [2, 12, 25])
def test_a_change_has_a_receipt_soon_after_slow_disks_have_saved_it(seed, write_s):
    story = slowed(seed, write_s, {"ann": [road := Story.context(7)]})
    story.publish("ann", {road: 0.9})
    took_s = story.run_until(lambda: story.status("ann").shared_s is None, 2 * write_s + 2, 0.5)
    assert took_s >= write_s


@pytest.mark.long
@pytest.mark.parametrize("write_s", [0.45, 0.9, 3, 12])
def test_many_changes_at_once_end_their_old_answers_within_the_grace(seed, write_s):
    contexts = [Story.context(road, hour) for road in range(0, 576, 2) for hour in range(8)]
    story = slowed(seed, write_s, dict.fromkeys(names := ["ann", "bob", "cat", "dan"], contexts))
    for name in names:
        story.publish(name, dict.fromkeys(contexts, 0.3))
    story.run(GRACE_S)
    asked = [story.send(box, one) for box in BOXES for one in contexts[::16]]
    story.run(1)
    assert {one.outcome.answer.estimate.confidence for one in asked} == {0.3}
