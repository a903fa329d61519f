"""A long backlog is labelled until it has come, or for two minutes if it may never."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, entry_of

pytestmark = any_seed

ROAD = Story.context(255)


def importing(seed, boxes):
    story = Story(Peer, seed=seed)
    story.fog("f0", {ROAD: 0.8})
    story.boxes([f"f{n}" for n in range(1, boxes)])
    story.phone("van", relay=False)
    story.settle()
    story.run(GRACE_S)
    story.impair("van", delay_s=0.2)
    story.publish("van", {context_of(n, slot): 0.9 for n in range(200) for slot in range(50)})
    story.run(GRACE_S - 1)
    assert story.status("van").shared_s is not None and not story.ask("f0", ROAD).vouched
    return story


@pytest.mark.parametrize("boxes", [1, 4])
def test_keepers_vouch_again_once_a_long_import_has_its_receipts(seed, boxes):
    story = importing(seed, boxes)
    story.run_until(lambda: story.status("van").shared_s is None, 60)
    story.run(GRACE_S)
    assert story.ask("f0", ROAD).vouched


@pytest.mark.parametrize("entry", ["runs", "kill", "start"])
def test_they_go_on_labelling_if_its_device_is_cut_off_before_the_end(seed, entry):
    story = importing(seed, 4)
    box = entry_of(story, "van")
    story.partition("van")
    if entry != "runs":
        getattr(story, entry)(box)
    asker = next(name for name in ("f1", "f2") if name != box)
    assert not any(one.vouched for one in story.load([asker], [ROAD], 1, 40))
