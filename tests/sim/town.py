"""The stage for most stories: a few fog boxes, and phones that each know one road best."""

import os
from collections import Counter

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_BITS
from hivewise.model.revising import revise
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.role import Hub
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.peer import Peer

any_seed = pytest.mark.parametrize("seed", range(1, 1 + int(os.environ.get("HIVEWISE_SEEDS", 1))))
"""A story must hold on any seed. HIVEWISE_SEEDS=20 tells it with twenty."""

both_ways = pytest.mark.parametrize("deposit_s", [LONGEST_LEASE_S, 0], ids=["deposits", "live"])

SPARE = Story.context(100)
"""A context that nobody in the town knows."""


def road(phone):
    """What phone `p<n>` is the only expert for. These are spread over the whole map."""
    return Story.context(int(phone[1:]) * 37 % 256)


def town(fog=4, phones=16, *, seed=1, links="city", deposit_s=LONGEST_LEASE_S, **settings):
    story = Story(Peer, seed=seed, links=links, deposit_s=deposit_s)
    for n in range(fog):
        story.fog(f"f{n}", **settings)
        story.run(0.5 if n < 4 else 0.01)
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


def keepers(story, context):
    """The running hubs that keep a context's zone."""
    zone = story.network.city.zone_of[context >> SLOT_BITS]
    roles = ((name, d.router.role) for name, d in story.devices.items() if d.state != "down")
    return [name for name, role in roles if isinstance(role, Hub) and role.tables.kept(zone)]


def links_of(story, name):
    return story.devices[name].router.parts.links.all


def members_of(story, hub):
    return story.devices[hub].router.role._members


def mesh_of(story, hub):
    return story.devices[hub].router.role.mesh


def entry_of(story, phone):
    """The home that a phone's questions and deposits go to."""
    return story.devices[phone].router.role.homes.usable()[0].link.name


def vouched_for(asked):
    """Who gave the unlabelled answers."""
    return {one.node for one in asked if one.vouched}


def listen(story):
    """Returns a list that fills with each message's sender, receiver and contents."""
    said = []
    story.on_sent = lambda *sent: said.append(sent)
    return said


def tell(story, sender, receiver, *messages):
    """Has a node send what its router would not."""

    def send(router):
        for message in messages:
            router.parts.links.all[receiver].send(message)

    story.network.call(story.devices[sender], send)


def lose(story, kind, senders):
    """Loses each packet in which one of these hubs sends another that kind of message."""
    said = listen(story)

    def drops(sender, *_):
        bodies = [getattr(message, "body", message) for _, _, message in said]
        said.clear()
        return sender.name in senders and any(isinstance(body, kind) for body in bodies)

    story.network.drops = drops


def revoke(story, name, at):
    device, hub = story.devices[at], story.devices[name].kind == "fog"
    story.network.call(device, lambda _: device.wire.revocations.revoke(name, hub=hub))
    mark = f" {key_mark(story.devices[name].alias_key):x}"
    story.network.call(device, lambda _: device.wire.revocations.revoke(mark, hub=False))


def larger_city():
    """The next edition of the stories' map. `grid_city(20)` has other roads under the same ids."""
    old, more = grid_city(), list(grid_city(20).segments.values())[260:]
    return revise(old, [*old.segments.values(), *more], edition=1)
