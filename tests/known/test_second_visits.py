"""A node remembers the queries that it has seen only until it restarts."""

import pytest

from tests.known.issues import StillBrokenError, unless_spared
from tests.sim.town import SPARE, named, road, town


def ask_amid_stragglers(seed, restarts):
    story = town(fog=12, phones=16, seed=seed, lease_s=0, relay=False)
    phones, choice = named(story, "p"), story.random.choice
    for phone in phones:
        story.publish(phone, {SPARE: 0.8})
    story.impair(*named(story, "f"), reordering=0.4, straggle_s=2.5)
    for turn in range(1200):
        story.send(choice(phones), choice([SPARE, road(choice(phones))]), deadline_ms=3000)
        story.run(0.05)
        if restarts and turn % 10 == 0:
            story.start(choice(phones))


@pytest.mark.long
@unless_spared("a copy that is held up for over a second can reach a restarted node again")
def test_no_query_visits_a_node_twice_though_packets_straggle_and_nodes_restart(struck):
    try:
        for seed in range(1, 11 if struck else 3):
            ask_amid_stragglers(seed, restarts=struck)
    except AssertionError as error:
        if "looped" not in str(error):
            raise
        raise StillBrokenError(error) from None
