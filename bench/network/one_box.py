"""What one shipped box costs on a list of any length. All the other boxes are scripted.

    HIVEWISE_BUILD=source python -m bench.network.one_box 10000

They greet it, send heartbeats at the real rate and size, and pull as often as it does. A tenth are
out, and there are no phones. Bytes count both ways, with IP and UDP headers. `router_ms` is the
processor time of this box's turns, with no cryptography or system calls, and `priced_ms` is what
the simulator would charge. `bench.network.word` has whole networks, of fewer boxes.
"""

import argparse
import gc
import sys
import time
import types
import zlib
from collections import Counter
from collections.abc import Callable
from math import ceil, log, log2, sqrt
from random import Random
from typing import Any, Final

from msgspec.structs import replace

from bench.network.word import HEADER_BYTES
from hivewise import _build
from hivewise.lab.sim.network import Device, Network
from hivewise.lab.sim.story import Story, grid_city
from hivewise.links.handshake import Kind
from hivewise.routing import greetings as m
from hivewise.routing.hub import messages as h
from hivewise.routing.hub.membership.presence import Epoch, Presence
from hivewise.routing.interface import Host
from hivewise.routing.peer import Peer
from hivewise.routing.ring import FIRST_LISTED, seating_of
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links

_BORN_S: Final = 5


class Puppet:
    def __init__(self, city: "Scripted", host: Host) -> None:
        self.city, self.agenda, self.links = city, host.agenda, Links(host)
        self.links.role, self.links.member = self, city.members[host.settings.name]
        ignored = dict.fromkeys([*m.GREETINGS, *h.ON_LINKS], lambda link, message: None)
        self.links.endpoint.handle(
            ignored | {m.Goodbye: self.links.on_goodbye, h.Speaks: self.on_speaks}
            | {m.Heartbeat: self.on_heartbeat, h.Post: self.on_post}
        )  # fmt: skip
        host.wire.disowns = True

    def linked(self, link: Neighbour) -> None:
        link.send(h.Speaks(h.PROTOCOL))

    def on_speaks(self, link: Neighbour, speaks: h.Speaks) -> None:
        if not speaks.direct and self.city.hub.mesh.is_neighbour(self.links.member.seat):
            self.agenda.at(self.agenda.now + self.city.random.random(), lambda: self.go_on(link))

    def go_on(self, link: Neighbour) -> None:
        """Like the box itself, it shares its budget among the neighbours that are left."""
        if link.open:
            self.beat(link)
            mesh = self.city.hub.mesh
            gap_s = max((mesh.linking.wanted & mesh.present).bit_count(), 2) / mesh._pace.rate
            self.agenda.at(self.agenda.now + gap_s, lambda: self.go_on(link))

    def on_heartbeat(self, link: Neighbour, beat: m.Heartbeat) -> None:
        if beat.asks:
            self.beat(link)

    def beat(self, link: Neighbour) -> None:
        mesh, now = self.city.hub.mesh, self.city.network.now
        heard_ms = m.in_ms(self.agenda.now - link.heard_at)
        beat = m.Heartbeat(heard_ms, 1, True, mesh.directory.digest, self.city.epochs())
        beat.network_age_ms = m.in_ms(now - _BORN_S) if now > _BORN_S else None
        beat.list_number, beat.revocations = 1, mesh._pulling.checksum
        link.cast_now(beat)

    def on_post(self, link: Neighbour, post: h.Post) -> None:
        if isinstance(pull := post.body, h.Pull):
            changes = h.Changes(pull.stamp, post.to, 0, pull.clock, pull.succession)
            link.cast(h.Post(post.seats[0], [post.to], changes))
            own = h.Post(post.seats[0], [post.to], replace(pull, met=changes.met))
            self.agenda.at(self.agenda.now + 0.1, lambda: link.cast(own))

    parted = doubted = greeted = answered = lambda self, one: None


class Scripted:
    def __init__(self, boxes: int) -> None:
        self.random, self.counts = Random(1), Counter[str]()
        self.story = story = Story(Peer, city=grid_city(2 * ceil(sqrt(2 * boxes))))
        self.network = network = story.network
        self.devices = [
            story.fog(f"f{n}", start=False, capacity=5000, seeds=["f0"] * (n > 0))
            for n in range(boxes)
        ]
        story._found()
        seat_of = seating_of(network.authority.current).seat_of
        self.members = {
            one.name: m.Member(seat_of[one.name], 0, one.name, 1, one.address, 5000, b"")
            for one in self.devices
        }
        self.box = self.devices[boxes // 2]
        self.alive, self.list_number = 1 << seat_of[self.box.name], 1
        self._halves = [self.random.getrandbits(boxes + FIRST_LISTED) for _ in range(40)]
        network._take_turn, network.send = self._take_turn, self._send

    @property
    def hub(self) -> Any:
        return self.box.router.role

    def epochs(self) -> list[m.Epoch]:
        """Bits spread like an epidemic, here as random halves, quarters and so on of the seats."""
        now, presence = self.network.now, Presence(FIRST_LISTED, lambda epoch: None)
        for number in range(int(now), max(int(now) - m.MAX_EPOCHS, -1), -1):
            grown = self.hub.mesh._pace.rate * (now - number) / log(2)
            halvings, some = round(log2(len(self.devices)) - grown), -1
            for half in self.random.sample(self._halves, min(abs(halvings) + 1, 15)):
                some &= half
            presence.epochs.append(epoch := Epoch(number + 100, number, self.list_number))
            epoch.hubs = self.alive & (some if halvings >= 0 else -1 if halvings < -4 else ~some)
        return presence.message(now)

    def set_up(self, device: Device, is_up: bool) -> None:
        bit = 1 << self.members[device.name].seat
        self.alive = self.alive | bit if is_up else self.alive & ~bit
        if is_up:
            self.network.start(device, lambda host: Puppet(self, host))
        else:
            self.network.kill(device)

    def _take_turn(self, device: Device, processor: Any) -> None:
        began = time.thread_time()
        Network._take_turn(self.network, device, processor)
        took_s = time.thread_time() - began
        self.counts["router_s"] += took_s
        self.counts["longest_s"] = max(self.counts["longest_s"], took_s)

    def _send(self, sender: Any, to: Any, session: int, number: int, data: Any, size: int) -> None:
        if sender is self.box or to == self.box.address:
            self.counts.update(sent=int(sender is self.box), bytes=size + HEADER_BYTES)
            self.counts["pings"] += number == -Kind.KNOCK and sender is self.box
            self.counts["handshakes"] += number in (-Kind.DONE, -Kind.RESUMED)
        Network.send(self.network, sender, to, session, number, data, size)

    def megabytes(self) -> float:
        """All that the router can reach, but for the map and the other simulated devices."""
        city = self.network.city
        shared = self, self.network, self.story, city, city.zones, city.place_of, *self.devices
        seen, todo, total = {*map(id, shared), id(self.box.observer)}, [self.box.router], 0
        while todo:
            one = todo.pop()
            if id(one) in seen or isinstance(one, type | types.ModuleType | types.FunctionType):
                continue
            seen.add(id(one))
            total += sys.getsizeof(one)
            fields = getattr(one, "__struct_fields__", None)
            todo += [getattr(one, name) for name in fields] if fields else gc.get_referents(one)
        return total / 1e6

    def measure(self, title: str, seconds: int, each_second: Callable[[], None] = bool) -> None:
        self.counts.clear()
        busy_s = self.box.processor.busy_s
        for _ in range(seconds):
            each_second()
            self.story.run(1)
        rate = Counter({kind: count / seconds for kind, count in self.counts.items()})
        mesh, priced_s = self.hub.mesh, (self.box.processor.busy_s - busy_s) / seconds
        print(
            f"{title:<13} GB/day={rate['bytes'] * 86400e-9:.2f} sent={rate['sent']:.0f}/s"
            f" pings={rate['pings']:.0f}/s handshakes={rate['handshakes']:.2f}/s"
            f" router_ms={1000 * rate['router_s']:.1f} priced_ms={1000 * priced_s:.1f}"
            f" longest_turn_ms={1000 * self.counts['longest_s']:.0f}"
            f" neighbours={len(mesh.peers)} links={len(self.box.router.parts.links.all)}"
            f" present={mesh.present.bit_count()}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("boxes", type=int)
    count = parser.parse_args().boxes
    if _build.compiled:
        parser.error("it patches the simulator, so give HIVEWISE_BUILD=source")
    gc.disable()
    city = Scripted(count)
    others = [device for device in city.devices[1:] if device is not city.box]
    city.random.shuffle(others)
    flapping, well = others[count // 10 : count * 15 // 100], others[count * 15 // 100 :]
    for device in city.devices[0], *flapping, *well:
        city.set_up(device, True)
    city.network.set_speed(city.box, 1.0)
    city.story.start(city.box.name)
    city.hub.mesh.directory.learn(list(city.members.values()))
    city.measure("forming", 30)
    city.story.run(120)
    city.measure("calm", 60)
    directory_kb = len(m.encode(list(city.members.values()))) / 1e3
    list_kb = len(zlib.compress(city.network.authority.current.signed)) / 1e3
    print(
        f"router {city.megabytes():.1f} MB; directory {directory_kb:.0f} kB; list {list_kb:.0f} kB"
    )

    def flap() -> None:
        """As in `metropolis`, 2% restart and 3% stall. A stall is played as a restart."""
        for place, device in enumerate(flapping):
            up_s, down_s = (22.5, 12.5) if place < len(flapping) * 0.4 else (96, 5.5)
            is_up = device.state == "running"
            if city.random.random() < 1 / (up_s if is_up else down_s):
                city.set_up(device, not is_up)

    city.measure("flapping", 90, flap)
    for device in well[: count * 3 // 10]:
        city.set_up(device, False)
    city.measure("30% more die", 20)
    for device in well[count * 3 // 10 : count // 2]:
        city.set_up(device, False)
    city.story.run(10)
    city.measure("60% are dead", 20)


if __name__ == "__main__":
    main()
