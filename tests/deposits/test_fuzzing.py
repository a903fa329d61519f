"""No message that decodes makes a node raise, or costs a question its one reply."""

import pytest

from hivewise.routing.hub.messages import ON_LINKS
from hivewise.routing.interface import Observer
from hivewise.routing.messages import FROZEN, Message
from tests.deposits.town import ROAD, SPARE, Town
from tests.routing.garble import Garbler, decodes
from tests.sim.town import any_seed


class Listener(Observer):
    def __init__(self):
        self.said = []

    def sent(self, to, message):
        if isinstance(message, Message):
            self.said.append((to, message))


@pytest.mark.long
@pytest.mark.parametrize("liar", ["f0", "f1", "ann", "bob"])
@any_seed
def test_made_up_and_altered_messages_are_harmless(seed, liar):
    town = Town(5, seed=seed, live=True)
    random, garbler, waits = town.random, Garbler(town), []
    for device in town.devices.values():
        device.observer = Listener()
        town.start(device.name)
    honest = [name for name in town.devices if name != liar]

    def lie(router):
        links, own = router.parts.links.all, town.devices[liar].observer.said
        lies = [(name, garbler.make(random.choice(FROZEN + ON_LINKS))) for name in links]
        for to, message in lies + [(to, garbler.altered(message)) for to, message in own * 3]:
            if to in links and decodes(message):
                links[to].cast(message)
        own.clear()

    def ask(router):
        waits_s, asked_s = [], town.now
        waits.append(waits_s)
        context = random.choice([ROAD, ROAD + 1, SPARE])
        router.ask(
            random.getrandbits(63), context, 0.4, 8, lambda _: waits_s.append(town.now - asked_s)
        )

    for _ in range(500):
        town.network.call(town.devices[liar], lie)
        town.network.call(town.devices[random.choice(list(town.devices))], ask)
        town.publish(random.choice(list(town.devices)), {SPARE: random.choice([0, 0.3, 0.9])})
        town.run(0.05)
    town.kill(liar)
    town.run(20)
    assert all(len(waits_s) == 1 and waits_s[0] < 0.401 for waits_s in waits[:-10])
    # Keepers try a dead expert again for half a minute, with asks that serve no question.
    for device in map(town.devices.get, honest):
        for call in device.router.parts.calls.pending.values():
            ask = getattr(call.request, "ask", call.request)
            assert ask.query is None and device.agenda.now < call.began_at + 1
    town.run(20)
    assert not any(town.status(name).gauges["pending_queries"] for name in honest)
