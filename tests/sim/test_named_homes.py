"""Among phones, keepers can reach an expert through every home that its records name."""

import pytest

from hivewise.routing.greetings import Goodbye
from hivewise.routing.messages import Deposit
from tests.sim.town import any_seed, named, road, town

pytestmark = any_seed


@pytest.mark.long
def test_a_phone_leaves_a_home_only_as_its_records_stop_naming_it(seed):
    story = town(fog=0, phones=22, seed=seed)
    members = {name: story.devices[name].router.parts.links.member for name in named(story, "p")}
    seats = {name: member.seat for name, member in members.items() if member is not None}
    leaves, said = [name for name in members if name not in seats], []
    story.on_sent = lambda by, to, one: by in leaves and said.append((story.now, by, to, one))
    for name in leaves:
        story.publish(name, {road(name): 0.95})
    story.run(2)
    story.kill(dead := [*seats][5])
    story.load(leaves, [road(name) for name in leaves], 4, 80)
    sent = [(at, by, one.records[-1][0]) for at, by, _, one in said if isinstance(one, Deposit)]
    left = [(at, by, to) for at, by, to, one in said if isinstance(one, Goodbye) and to != dead]
    assert left
    for left_at, phone, hub in left:
        *_, latest = (record for at, by, record in sent if by == phone and at < left_at + 2)
        assert seats[hub] not in latest.homes
