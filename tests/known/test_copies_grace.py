"""What volunteers' copies cost the promises."""

import pytest

from hivewise.routing.params import GRACE_S
from tests.known.issues import known_issue, should
from tests.sim.test_copies import HOT, ROAD, RUSH, city, rush, volunteers
from tests.sim.town import keepers, named


def overrun_s(seed):
    """How long after the grace the worse answer was last vouched for."""
    story = city(seed)
    rush(story, 8)
    askers = named(story, "p") + named(story, "s")
    busy = {*keepers(story, HOT), *volunteers(story).values()}
    slow = next(box for box in named(story, "f") if box not in busy)
    story.sever(["rival"], [one for one in named(story, "f") + named(story, "s") if one != slow])
    story.impair(slow, delay_s=1.5)
    story.kill(slow)
    story.start(slow)
    story.publish("rival", dict.fromkeys(ROAD, 0.99))
    due_at, asked = story.now + GRACE_S, []
    while story.now < due_at + 1:
        asked.append(story.send(story.random.choice(askers), story.random.choice(ROAD)))
        story.run(1 / RUSH)
        for volunteer, hub in volunteers(story).items():
            if story.devices[hub].router.role.mesh.listening.shut:  # so the label is never lent
                story.sever([volunteer], [hub])
    story.run(1)
    return max(one.asked_s for one in asked if one.vouched and one.node == "expert") - due_at


@pytest.mark.long
@known_issue("2620, a volunteer vouches for a second after its keeper has stopped")
def test_no_copy_outlasts_the_grace():
    for seed in range(13, 73):  # about one in 24 shows it
        late_s = overrun_s(seed)
        should(late_s < 0, f"no label {late_s:.2f} s too late, on seed {seed}")
