"""Saying why a box does not vouch costs no more on a longer list."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.replica import zones
from hivewise.routing.peer import Peer

pytestmark = pytest.mark.source


def described(boxes, cause, monkeypatch):
    """By a box that hears none of the others. With how many seats it looked at."""
    story, seen = Story(Peer, links="none"), []
    for n in range(boxes):
        story.fog(f"f{n}", start=False)
    story.start("f0")
    story.run(5)
    role, seats_in = story.devices["f0"].router.role, zones.seats_in
    with monkeypatch.context() as patch:
        patch.setattr(zones, "seats_in", lambda hubs: (seen.append(s) or s for s in seats_in(hubs)))
        patch.setattr(role.mesh, "is_flapping", seen.append)
        return role.tables.describe(cause, [], [])[1], len(seen)


@pytest.mark.parametrize("cause", ["no_quorum", "shut"])
def test_a_longer_list_has_no_more_seats_looked_at(cause, monkeypatch):
    few, many = (described(boxes, cause, monkeypatch)[1] for boxes in (150, 600))
    assert 0 < many <= few + 1


def test_all_the_missing_boxes_are_counted(monkeypatch):
    assert described(600, "no_quorum", monkeypatch)[0].endswith(" and 594 more)")
