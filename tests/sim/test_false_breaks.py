"""A phone that samples its homes' packets takes no gap between samples for a silence."""

from hivewise.lab.sim.story import Story
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed

ROADS = [Story.context(segment) for segment in range(0, 256, 5)]


@any_seed
def test_a_home_that_is_heard_in_bursts_has_no_break(seed):
    story = Story(Peer, seed=seed, links="none")
    story.boxes(["f0", "f1", "f2"])
    phone = story.phone("rider", {ROADS[0]: 0.8}, dialable=False)
    story.settle()
    story.kill("f2")  # so that no home has a supermajority
    story.load(["rider"], ROADS, 2, TRUST_S + 2 * GRACE_S)
    other, agent = (h.link for h in sorted(phone.router.homes.all, key=lambda h: h.is_agent))

    def hear(seconds, *links):
        for _ in range(round(10 * seconds)):
            story.network.call(phone, lambda _: [link.probe() for link in links])
            story.run(0.1)

    for _ in range(40):  # each time it is quiet until it is probed, and then busy
        story.send("rider", ROADS[0], hop_limit=0)
        hear(5.4, agent)
        hear(3, agent, other)
        assert other.open and other.trusted
