"""What links on demand cost one box of a large city, by its questions and how long links are kept.

    python -m bench.network.dials --boxes 10000 --rates 2 20 --kept 5 30 120 600

One shipped box runs among scripted ones, which greet it, grant its pings and answer at once. For
each call that it makes, some other box calls it. Presence is given, so no heartbeats are counted.
Times are the simulator's prices for a server's core. Bytes are both ways, with IPv4 and UDP.
"""

import argparse
import math
from collections import Counter
from itertools import accumulate, product
from statistics import quantiles
from unittest.mock import patch

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing import greetings, messages
from hivewise.routing.hub import messages as hubs
from hivewise.routing.hub.membership import on_demand
from hivewise.routing.hub.membership.linking import Linking
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.replica.sync import Merging
from hivewise.routing.peer import Peer
from hivewise.routing.ring import seating_of
from hivewise.routing.rpc.neighbours import Links

HEADER_BYTES = 20 + 8


def _nothing(*_):
    """For what a scripted box ignores."""


class Scripted:
    parted = doubted = greeted = answered = _nothing

    def __init__(self, host, city):
        self.city, self.agenda, self.links = city, host.agenda, Links(host)
        self.links.role, self.links.member = self, city.members[host.settings.name]
        kinds = [*greetings.GREETINGS, greetings.Heartbeat, *hubs.ON_LINKS]
        self.links.endpoint.handle(
            dict.fromkeys(kinds, _nothing)
            | {greetings.Goodbye: self.links.on_goodbye, hubs.Speaks: self.on_speaks}
            | {messages.Ping: self.on_request, hubs.Passed: self.on_request}
        )

    def linked(self, link):
        link.send(hubs.Speaks(hubs.PROTOCOL, link.session.dialled))

    def on_speaks(self, link, speaks):
        if speaks.direct:
            self.city.call_the_box()

    def on_request(self, link, request):
        reason = "unknown" if isinstance(request, hubs.Passed) else ""
        link.cast(
            messages.Reply(request.id, reason=reason, keeper=link.session.name * bool(reason))
        )


class City:
    def __init__(self, boxes, tickets):
        self.story = story = Story(Peer, city=grid_city(2 * math.ceil(math.sqrt(2 * boxes))))
        self.network, self.counts = story.network, Counter()
        self.box, *self.others = [story.fog(f"f{n}", start=False, seeds=[]) for n in range(boxes)]
        story.start(self.box.name)
        self.network.set_speed(self.box, 1.0)
        seat_of = seating_of(self.network.authority.current).seat_of
        self.members = {
            name: greetings.Member(seat_of[name], 0, name, 1, one.address, 5000, b"")
            for name, one in story.devices.items()
        }
        for one in self.others:
            self.network.start(one, lambda host: Scripted(host, self))
            for caller, callee in ((one, self.box), (self.box, one)) if tickets else ():
                disk, callee.wire_disk.ticket_key = caller.wire_disk, 1
                disk.tickets[callee.address], disk.names[callee.address] = 1, callee.name
        self.box.router.role.mesh.directory.learn(list(self.members.values())[1:])
        self.network.on_send = self.note

    def note(self, sender, receiver, size):
        if self.box in (sender, receiver):
            self.counts["bytes"] += size + HEADER_BYTES

    def call_the_box(self):
        if not (other := self.story.random.choice(self.others)).router.links.all:
            self.network.call(other, lambda router: router.links.dial(self.box.address, True))

    def ask(self, rate, seconds, skew):
        """Zones are asked about by Zipf's law, and evenly with no `skew`."""
        story, city = self.story, self.network.city
        roads = list({zone: segment for segment, zone in city.zone_of.items()}.values())
        roads.sort(key=lambda segment: segment * 2654435761 % 65521)
        weights = list(accumulate(rank**-skew for rank in range(1, len(roads) + 1)))
        asked = []
        for road in story.random.choices(roads, cum_weights=weights, k=round(rate * seconds)):
            asked.append(story.send(self.box.name, story.context(road)))
            story.run(1 / rate)
        story.run(0.4 if asked else seconds)
        return asked


def measure(boxes, rate, kept_s, tickets, skew, seconds=60):
    with (
        patch.object(on_demand, "KEPT_S", kept_s),
        patch.object(Linking, "tick", _nothing),
        patch.object(Merging, "tick", _nothing),
        patch.object(Mesh, "_presumed", lambda mesh, present: mesh.directory.seating.listed),
        patch.object(Membership, "is_present", lambda members, seat: True),
        patch.object(Membership, "is_far", lambda members, seat: seat != members.seat),
        patch.object(Membership, "is_late", lambda members, seat: False),
    ):
        city = City(boxes, tickets)
        box, far = city.box, city.box.router.role._far
        city.ask(0, 10, skew)
        busy_s = box.processor.busy_s
        city.ask(0, seconds, skew)
        idle_s = box.processor.busy_s - busy_s
        city.ask(rate, 2 * kept_s, skew)
        busy_s, dialled = box.processor.busy_s, far.dialled
        city.counts.clear()
        asked = city.ask(rate, seconds, skew)
        waits = quantiles([one.wait_s for one in asked], n=100)
        found = {
            "answered": sum(one.outcome.reason != "timeout" for one in asked) / len(asked),
            "dials/s": (far.dialled - dialled) / seconds,
            "ms/s": 1000 * (box.processor.busy_s - busy_s - idle_s) / seconds,
            "GB/day": city.counts["bytes"] / seconds * 86_400 / 1e9,
            "p50 ms": 1000 * waits[49],
            "p99 ms": 1000 * waits[98],
            "links": len(far.by_seat),
        }
        city.ask(0, kept_s + 10, skew)
        return found | {"when idle": len(far.by_seat)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=10_000)
    parser.add_argument("--rates", type=float, nargs="+", default=[2, 20])
    parser.add_argument("--kept", type=float, nargs="+", default=[on_demand.KEPT_S])
    parser.add_argument("--skew", type=float, default=0.0)
    parser.add_argument("--new", action="store_true", help="begin with no tickets")
    given = parser.parse_args()
    for rate, kept_s in product(given.rates, given.kept):
        found = measure(given.boxes, rate, kept_s, not given.new, given.skew)
        told = ", ".join(f"{name} {value:.4g}" for name, value in found.items())
        print(f"{rate:g} a second, kept {kept_s:g} s: {told}", flush=True)


if __name__ == "__main__":
    main()
