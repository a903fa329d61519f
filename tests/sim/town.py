"""The stage for most stories: a few fog boxes, and phones that each know one road best."""

from collections import Counter

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer

SPARE = Story.context(100)
"""A context that nobody in the town knows."""


def road(phone):
    """What phone `p<n>` is the only expert for. These are spread over the whole map."""
    return Story.context(int(phone[1:]) * 37 % 256)


def town(fog=4, phones=16, *, seed=1, links="city", **settings):
    story = Story(Peer, seed=seed, links=links)
    for n in range(fog):
        story.fog(f"f{n}", **settings)
        story.run(0.5)
    for n in range(phones):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8}, dialable=n % 3 != 2, **settings)
    story.settle()
    return story


def named(story, letter):
    return [name for name in story.devices if name[0] == letter]


def survey(story, askers=None, experts=None, questions=200):
    """The share of questions between these phones that the right expert answers."""
    askers, experts = askers or named(story, "p"), experts or named(story, "p")
    asked = story.load(askers, [road(expert) for expert in experts], 100, questions / 100)
    return sum(one.node is not None for one in asked) / len(asked)


def shares(asked):
    """Each node's share of these answers. Refusals count under None."""
    return Counter({node: n / len(asked) for node, n in Counter(a.node for a in asked).items()})


def visit_share(asked, name):
    return sum(name in one.visits for one in asked) / len(asked)
