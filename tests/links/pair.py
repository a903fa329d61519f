"""Two endpoints on the simulated network, with no routing above them."""

import msgspec

from hivewise.lab.sim.story import Story
from hivewise.links.endpoint import Endpoint
from hivewise.links.link import Link


class Note(msgspec.Struct, array_like=True, tag=1):
    number: int
    filler: bytes = b""


class Talker:
    """Stands where a router would, and writes down what its endpoint tells it."""

    def __init__(self, host):
        self.endpoint = Endpoint(host.settings.name, host.agenda, host.wire, self, Link)
        self.endpoint.handle({Note: lambda _, note: self.heard.append(note)})
        self.heard, self.events = [], []

    def linked(self, _):
        self.events.append("linked")

    def unlinked(self, _):
        self.events.append("unlinked")

    def suspected(self, _):
        self.events.append("suspected")

    def recovered(self, _):
        self.events.append("recovered")

    def memory(self):
        return b""


class Pair(Story):
    def __init__(self, seed=1, linked=True, links="city"):
        super().__init__(Talker, seed=seed, links=links)
        self.ann, self.bob = self.phone("ann").router, self.phone("bob").router
        if linked:
            self.dial("ann", "bob")
            self.run(3)

    def dial(self, name, other):
        address = self.devices[other].address
        self.network.call(self.devices[name], lambda talker: talker.endpoint.dial(address))

    def link(self, name):
        (link,) = self.devices[name].router.endpoint.links.values()
        return link

    def use(self, name, action):
        """Do something with this end of the link."""
        self.network.call(self.devices[name], lambda _: action(self.link(name)))

    def stream(self, name, notes):
        self.use(name, lambda link: [link.send(note) for note in notes])
