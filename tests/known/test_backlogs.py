"""A long backlog is labelled for longer than it need be."""

from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared


@unless_spared("671, a backlog's keepers label for 130 s after it has come")
def test_keepers_vouch_again_once_a_long_import_has_its_receipts(struck):
    story = Story(Peer)
    story.fog("box", {(road := Story.context(255)): 0.8})
    story.phone("van", relay=False)
    story.settle()
    story.run(GRACE_S)
    story.impair("van", delay_s=0.2 * struck)
    story.publish("van", {context_of(n, slot): 0.9 for n in range(100) for slot in range(50)})
    story.run_until(lambda: story.status("van").shared_s is None, 60)
    story.run(GRACE_S)
    should(story.ask("box", road).vouched, "the answer is still labelled")
