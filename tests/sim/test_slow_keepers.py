"""A keeper that is kept waiting costs only the phones that know its zones."""

import pytest

from hivewise.routing.hub.messages import Store
from hivewise.routing.params import GRACE_S
from tests.sim.town import (
    any_seed,
    entry_of,
    keepers,
    listen,
    named,
    town,
)


@pytest.mark.long
@any_seed
def test_only_the_experts_of_an_owed_keeper_stay_awake(seed):
    story = town(fog=16, phones=0, seed=seed, links="none")
    late = story.context(0)
    slow = set(keepers(story, late))
    home = next(box for box in named(story, "f") if box not in slow)
    prompt = next(c for c in map(story.context, range(256)) if not slow & set(keepers(story, c)))
    for name, context in (("waiting", late), ("unaffected", prompt)):
        story.phone(name, {context: 0.8}, dialable=False, seeds=[home])
        story.sever([name], [box for box in named(story, "f") if box != home])
    story.run(6 * GRACE_S)
    assert entry_of(story, "waiting") == entry_of(story, "unaffected") == home
    said = listen(story)

    def drops(sender, receiver, *_):
        bodies = [getattr(message, "body", message) for _, _, message in said]
        said.clear()
        delivery = any(isinstance(body, Store) for body in bodies)
        return delivery and sender.name == home and receiver.name in slow

    story.network.drops = drops
    story.publish("waiting", {late: 0.9})
    story.publish("unaffected", {prompt: 0.9})
    story.run(132)

    def may_sleep(name):
        """In half a minute it checks in once at most."""
        sent_at = set()
        story.network.on_send = lambda by, *_: by.name == name and sent_at.add(int(story.now))
        story.run(30)
        return len(sent_at) <= 2

    assert may_sleep("unaffected") and not may_sleep("waiting")
    story.network.drops = None
    story.run(33)
    assert may_sleep("waiting")
