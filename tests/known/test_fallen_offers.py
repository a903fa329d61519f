"""Labels for the sake of a cut-off that no keeper ever set."""

from hivewise.lab.sim.story import Story
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared

ROAD = Story.context(7)


@unless_spared("the earlier offers of restarted experts are remembered as a cut-off (570)")
def test_labels_end_in_time_after_experts_restart_with_less_confidence(struck):
    story, phones = Story(Peer, seed=1), ["ann", "bob", "cat", "dan"]
    story.boxes(["f0"])
    for phone in phones:
        story.phone(phone, {ROAD: 0.8 if struck else 0.6}, relay=False)
    story.settle()
    for phone in phones:
        story.leave(phone)
        story.run(0.5)
        story.models[phone].publish({ROAD: 0.6})
        story.start(phone)
    story.run(TRUST_S)
    asked = story.load(["f0"], [ROAD], 1, 340)
    assert all(one.node in phones for one in asked) and asked[-1].vouched
    labelled = sum(one.outcome.reason == "expert_lost" for one in asked)
    should(not labelled, f"the best answer is labelled for {labelled} s more")
