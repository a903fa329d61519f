"""A phone that samples its homes' packets takes no gap between samples for a silence."""

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, links_of

ROADS = [Story.context(segment) for segment in range(0, 256, 5)]


@any_seed
def test_a_home_that_is_heard_in_bursts_has_no_break(seed):
    story = Story(Peer, seed=seed, links="none", deposit_s=0)
    story.boxes(["f0", "f1", "f2", "f3"])
    phone = story.phone("rider", {ROADS[0]: 0.8}, dialable=False)
    story.settle()
    story.kill("f2", "f3")  # so that no home hears two thirds
    story.load(["rider"], ROADS, 2, TRUST_S + 2 * GRACE_S)
    other, entry = (links_of(story, "rider")[box] for box in ("f0", "f1"))

    def hear(seconds, *links):
        for _ in range(round(10 * seconds)):
            story.network.call(phone, lambda _: [link.probe() for link in links])
            story.run(0.1)

    for _ in range(40):  # each time it is quiet until it is probed, and then busy
        story.send("rider", ROADS[0], hop_limit=0)
        hear(5.4, entry)
        hear(3, entry, other)
        assert other.open and story.ask("rider", ROADS[0]).vouched
