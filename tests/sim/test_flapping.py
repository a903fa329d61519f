"""A box that keeps restarting is routed around. It moves no table, and costs no label."""

import pytest

from hivewise.routing.hub.membership.mesh import FLAPPING_S
from hivewise.routing.params import TRUST_S
from tests.sim.town import any_seed, both_ways, keepers, mesh_of, named, road, town

pytestmark = any_seed


def flap(story, box, down_s=6, up_s=6):
    story.kill(box)
    story.run(down_s)
    story.start(box)
    story.run(up_s)


def test_a_box_is_young_after_one_restart_and_flapping_after_two(seed):
    story = town(fog=3, phones=0, seed=seed, links="none")
    mesh, seat = mesh_of(story, "f0"), mesh_of(story, "f2").seat
    seen = [(mesh.is_young(seat), mesh.is_flapping(seat))]
    for wait_s in 0, 0, TRUST_S, FLAPPING_S - TRUST_S:
        story.run(wait_s) if wait_s else flap(story, "f2")
        seen.append((mesh.is_young(seat), mesh.is_flapping(seat)))
        assert not mesh_of(story, "f2").is_young(mesh.seat)
    assert seen == [(False, False), (True, False), (True, True), (False, True), (False, False)]


def test_a_new_phone_is_not_sent_to_a_young_keeper(seed):
    story = town(fog=4, phones=0, seed=seed, links="none", deposit_s=0)
    flap(story, "f3")
    for n in range(8):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8}, dialable=False)
    story.run(3)
    assert story.status("f3").neighbours == ["f0", "f1", "f2"]


@both_ways
@pytest.mark.long
def test_a_flapping_keeper_moves_no_table_and_labels_nothing(seed, deposit_s):
    story = town(fog=20, phones=12, seed=seed, deposit_s=deposit_s, relay=False)
    phones, box, asked = named(story, "p"), keepers(story, road("p0"))[-1], []
    roads, others = [*map(road, phones)], [name for name in named(story, "f") if name != box]
    tables = [story.devices[name].router.role.tables.all.values() for name in others]
    before = set().union(*tables)
    story.load(phones, roads, 20, 2)
    flap(story, box, 15, 15)
    for action in 4 * [story.kill, story.start]:
        action(box)
        asked += story.load(phones, roads, 20, 7)
        assert set().union(*tables) <= before
    assert sum(one.vouched for one in asked) >= 0.995 * len(asked)
