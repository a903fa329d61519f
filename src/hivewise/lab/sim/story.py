"""A few named nodes with given confidences, for tests that read as stories.

    story = Story(Peer)
    story.fog("depot")
    story.phone("ann", knows={story.context(7): 0.8})
    story.phone("bob", dialable=False)
    story.settle()
    assert story.ask("bob", story.context(7)).node == "ann"

The boxes that are added before the first `settle` are all on the first list of hubs. A later one
is enrolled when it first starts, and only it holds the list that has it.

Every question is also held to two promises: one reply from its node, and no loops.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import blake2s
from itertools import chain, islice
from random import Random
from typing import Any

import msgspec

from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT
from hivewise.lab.citylinks import Bottleneck, Links, Nat
from hivewise.lab.sim.app import Question, ask
from hivewise.lab.sim.device import Backup
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.sim.network import Device, Network
from hivewise.links.wire import Address
from hivewise.model.aliases import alias
from hivewise.model.citymap import ZONE_M, CityMap, Segment
from hivewise.model.context import SLOT_BITS, Context, Weather, context_of, slot_of
from hivewise.model.estimate import Estimate, Published
from hivewise.routing.interface import (
    BOX_RATING,
    DEFAULT_CAPACITY,
    LONGEST_LEASE_S,
    NO_QUERY,
    Kind,
    Observer,
    Outcome,
    RouterFactory,
    Settings,
    Status,
)


def grid_city(side: int = 16) -> CityMap:
    """Segments 0 to side² - 1, row by row, four to a zone."""
    step_m = ZONE_M / 2
    return CityMap(
        Segment(n, n, n + 1, (n % side + 0.5) * step_m, (n // side + 0.5) * step_m, step_m, 20.0)
        for n in range(side * side)
    )


@dataclass(slots=True)
class GivenModel:
    version: int = 1
    estimates: dict[Context, Estimate] = field(default_factory=dict)
    seconds: float = 60.0
    """The time that it gives for whatever it publishes next."""
    day: int = 0
    coming: Sequence[tuple[float, Published]] = ()

    def version_of(self, context: Context) -> int:
        return self.version

    def day_of(self, context: Context) -> int:
        return self.day

    def publish(self, confidences: Mapping[Context, float]) -> None:
        """A confidence of 0 withdraws the context."""
        self.version += 1
        for context, confidence in confidences.items():
            if confidence:
                times = self.seconds, self.seconds * 3 / 4, self.seconds * 4 / 3
                self.estimates[context] = Estimate(*times, confidence, 12, 0.05, -1.0)
            else:
                self.estimates.pop(context, None)


@dataclass(slots=True)
class Asked:
    """A question, and its reply once that has come."""

    asked_s: float
    hop_limit: int
    outcome: Outcome = field(default_factory=lambda: Outcome([]))
    wait_s: float | None = None
    visits: list[str] = field(default_factory=list)
    """Every node that received it, by that node's own account."""
    node: str | None = None
    """Who answered, by its name."""
    path: list[str] = field(default_factory=list)
    """The reply's, by names."""

    @property
    def degraded(self) -> bool:
        return self.outcome.answer is not None and self.outcome.reason is not None

    @property
    def vouched(self) -> bool:
        return self.outcome.answer is not None and self.outcome.reason is None


class _Witness(Observer):
    def __init__(self, story: "Story", name: str) -> None:
        self._story, self._name = story, name

    def visited(self, query_id: int, served: bool | None) -> None:
        self._story.served[self._name] += bool(served)
        if served:
            self._story.on_served(self._name)
        if query_id == NO_QUERY:
            return
        asked = self._story.asked[query_id]
        asked.visits.append(self._name)
        if asked.visits.count(self._name) > 1 or len(asked.visits) > asked.hop_limit + 1:
            raise AssertionError(f"query {query_id} looped or went too far: {asked.visits}")

    def sent(self, to: str, message: msgspec.Struct) -> None:
        if self._story.on_sent is not None:
            self._story.on_sent(self._name, to, message)


class Story:
    def __init__(
        self,
        router: RouterFactory,
        *,
        seed: int = 1,
        links: Links = "city",
        city: CityMap | None = None,
        speed: float | None = None,
        deposit_s: float = LONGEST_LEASE_S,
    ) -> None:
        """With a `speed` every node has a processor. 1 is a server's core."""
        self.network = Network(city or grid_city(), router, seed=seed, links=links, speed=speed)
        self.random, self.deposit_s = Random(seed), deposit_s
        self.devices: dict[str, Device] = {}
        self.models: dict[str, GivenModel] = {}
        self.asked: dict[int, Asked] = {}
        self.new = True
        """Whether `settle` has yet to call `init`."""
        self._founders: list[Device] = []
        self._founded = 0
        self._unenrolled: set[Device] = set()
        self._former_keys: list[tuple[bytes, Device]] = []
        self.served: Counter[str] = Counter()
        """How many queries each node has served for others."""
        self.on_served: Callable[[str], None] = lambda name: None
        self.on_sent: Callable[[str, str, msgspec.Struct], None] | None = None
        """Sees each message's sender, receiver and contents."""

    @property
    def now(self) -> float:
        return self.network.now

    @staticmethod
    def context(segment: int, hour: int = 8, weather: Weather = "clear") -> Context:
        return context_of(segment, slot_of("weekday", hour, weather))

    def trace(self) -> None:
        """Print every message from now on."""
        self.on_sent = lambda by, to, message: print(f"{self.now:9.4f} {by} -> {to} {message}")

    def add(
        self,
        name: str,
        kind: Kind,
        knows: Mapping[Context, float] | None = None,
        *,
        capacity: int | None = None,
        dialable: bool = True,
        nat_s: float | None = None,
        relay: bool = True,
        lease_s: float = 1.0,
        deposit_s: float | None = None,
        live: bool = False,
        seeds: Sequence[str] | None = None,
        seconds: float = 60.0,
        city: CityMap | None = None,
        late: bool = False,
        start: bool = True,
    ) -> Device:
        """By default it joins through the first three dialable nodes; the first founds.

        A `late` device is left off the first list, even if the network is still new.
        With `nat_s` it cannot be dialled, and its NAT forgets a peer after so long.
        """
        if seeds is None:
            seeds = [seed.name for seed in self._seeds()]
        addresses = [self.devices[seed].address for seed in seeds]
        if capacity is None:  # a story's box has a limit unless it is given 0
            capacity = DEFAULT_CAPACITY[kind] or BOX_RATING
        deposit_s = self.deposit_s if deposit_s is None else deposit_s
        settings = Settings(
            name, kind, capacity, None, addresses, relay, lease_s, deposit_s=deposit_s, live=live
        )
        device = self.devices[name] = self.network.add(settings, dialable)
        if nat_s is not None:
            device.nat = Nat(nat_s)
        device.model = self.models[name] = GivenModel(seconds=seconds)
        self.models[name].publish(knows or {})
        device.observer, device.city = _Witness(self, name), city
        listed = self.network.authority.current.contents
        if self.new and not late and listed.oldest == listed.number:
            self._founders.append(device)
        else:
            self._unenrolled.add(device)
        if start:
            self.start(name)
        return device

    def _seeds(self) -> list[Device]:
        return list(islice((d for d in self.network.devices if d.nat is None), 3))

    def fog(self, name: str, knows: Mapping[Context, float] | None = None, **more: Any) -> Device:
        return self.add(name, "fog", knows, **more)

    def phone(self, name: str, knows: Mapping[Context, float] | None = None, **more: Any) -> Device:
        return self.add(name, "phone", knows, **more)

    def boxes(self, names: Iterable[str], **more: Any) -> None:
        """Enrol all these fog boxes, and only then start them, so that one list has them all."""
        for device in [self.fog(name, start=False, **more) for name in names]:
            self.start(device.name)

    def add_box(
        self, name: str, knows: Mapping[Context, float] | None = None, **more: Any
    ) -> Device:
        """A fog box on a new list, which at first only that box holds."""
        return self.add(name, "fog", knows, late=True, **more)

    def retire(self, name: str, via: str, switched_off: bool = False) -> None:
        """Take a box off the list, and hand the new list to `via`. It does not stop the box."""
        self._found()
        self.network.retire(self.devices[name], self.devices[via], switched_off)

    def hand_list(self, name: str) -> None:
        """Copy the authority's current list to this node."""
        self.network.hand_list(self.devices[name])

    def _found(self) -> None:
        """Bring the first list up to date with the devices that have been added."""
        if len(self._founders) > self._founded:
            self._founded = len(self._founders)
            self.network.found(self._founders)

    def run(self, seconds: float) -> None:
        self.network.run_until(self.now + seconds)

    def run_until(self, holds: Callable[[], object], within_s: float, step_s: float = 0.1) -> float:
        """How long it took for a condition to hold. Raises if that is over `within_s`."""
        began = self.now
        while not holds():
            if self.now - began > within_s:
                raise AssertionError(f"still not so after {within_s} s; {self._unsettled()=}")
            self.run(step_s)
        return self.now - began

    def settle(self, within_s: float = 60.0) -> float:
        """Run until every running node is settled. The first time, call `init` as the lab does."""
        began = self.now
        self.run_until(lambda: not self._unsettled(), within_s, step_s=0.5)
        if self.new:
            self.init()
            self.run(2.0)
            self.run_until(lambda: not self._unsettled(), within_s, step_s=0.5)
        return self.now - began

    def init(self) -> None:
        """Tell the first running hub that its network is new."""
        self.new = False
        running = [d for d in self.network.devices if d.state == "running"]
        for hub in [d for d in running if self.network.status(d).role != "leaf"][:1]:
            self.network.call(hub, lambda router: router.init())

    def resolve(self, name: str, context: Context) -> str:
        """The device that goes by this name or alias in a context's zone."""
        keys = chain(((one.alias_key, one) for one in self.devices.values()), self._former_keys)
        for key, device in () if name in self.devices else keys:
            zones = {
                c.zone_of.get(context >> SLOT_BITS) for c in (device.city, self.network.city) if c
            }
            if any(zone is not None and alias(key, zone) == name for zone in zones):
                return device.name
        return name

    def _unsettled(self) -> list[str]:
        running = (d.name for d in self.network.devices if d.state == "running" and not d.leaving)
        return [name for name in running if not self.status(name).settled]

    def status(self, name: str) -> Status:
        return self.network.status(self.devices[name])

    def send(
        self,
        name: str,
        context: Context,
        deadline_ms: float = DEADLINE_MS,
        hop_limit: int = HOP_LIMIT,
        explain: bool = False,
        exit: int | None = None,
        day: int = 0,
    ) -> Asked:
        """Ask without waiting. The result fills in as the story runs."""
        query_id = self.random.getrandbits(63)
        question = self._question(query_id, name, context, deadline_ms, hop_limit)
        question.explain, question.exit, question.day = explain, exit, day
        ask(self.network, question)
        return self.asked[query_id]

    def send_route(
        self, name: str, contexts: Sequence[Context], hop_limit: int = HOP_LIMIT
    ) -> list[Asked]:
        """As `send` for each leg, but as one request."""
        legs = [
            self._question(query_id, name, context, DEADLINE_MS, hop_limit)
            for query_id, context in enumerate(contexts, self.random.getrandbits(62))
        ]
        ask(self.network, *legs)
        return [self.asked[leg.id] for leg in legs]

    def _question(
        self, query_id: int, name: str, context: Context, deadline_ms: float, hop_limit: int
    ) -> Question:
        asked = self.asked[query_id] = Asked(self.now, hop_limit)

        def on_reply(_: Question, outcome: Outcome) -> None:
            asked.outcome, asked.wait_s = outcome, self.now - asked.asked_s
            asked.path = [self.resolve(node, context) for node in outcome.path]
            if outcome.answer is not None:
                asked.node = self.resolve(outcome.answer.node, context)

        return Question(query_id, self.devices[name], context, on_reply, deadline_ms, hop_limit)

    def ask(self, name: str, context: Context, **more: Any) -> Asked:
        """Ask, and run until the reply."""
        asked = self.send(name, context, **more)
        while asked.wait_s is None:
            self.run(0.005)
        return asked

    def load(
        self, askers: Sequence[str], contexts: Sequence[Context], rate: float, seconds: float
    ) -> list[Asked]:
        """Ask at random at a steady rate, and run until every reply is in."""
        asked = []
        for _ in range(round(rate * seconds)):
            asked.append(self.send(self.random.choice(askers), self.random.choice(contexts)))
            self.run(1 / rate)
        self.run(DEADLINE_MS / 1000)
        return asked

    def publish(self, name: str, confidences: Mapping[Context, float]) -> None:
        """A new version of its model. A confidence of 0 withdraws the context."""
        self.models[name].publish(confidences)
        self.network.call(self.devices[name], lambda router: router.published(list(confidences)))

    def start(self, name: str, memory: bytes | None = None) -> None:
        """With `memory`, from an exact image of an older disk, which the node cannot detect."""
        device = self.devices[name]
        self.network.kill(device)
        self._found()
        if device in self._unenrolled:
            self._unenrolled.remove(device)
            self.network.enrol(device)
        if memory is not None:
            device.memory = memory
        self.network.start(device)

    def wipe(self, name: str) -> None:
        """Start it with an empty disk, enrolled again with a new key. The seeds hear of that."""
        self._found()
        device = self.devices[name]
        self._former_keys.append((device.alias_key, device))
        self.network.rekey(device, self._seeds(), blake2s(device.alias_key).digest())
        self.network.wipe(device)
        device.model = self.models[name] = GivenModel(self.models[name].version + 1)
        self.start(name)

    def backup(self, name: str) -> Backup:
        """A copy of its files as they are on its disk now."""
        return self.devices[name].backup()

    def restore(self, name: str, backup: Backup) -> None:
        """Kill it, put those files back and start it. The node is told that they are restored."""
        self.kill(name)
        self.devices[name].restore(backup)
        self.start(name)

    def remap(self, name: str, city: CityMap | None) -> None:
        """Give it a map of its own, or with None the story's. A running node reloads at once."""
        self.network.remap(self.devices[name], city)

    def kill(self, *names: str) -> None:
        for device in self._named(names):
            self.network.kill(device)

    def leave(self, *names: str) -> None:
        for device in self._named(names):
            self.network.leave(device)

    def pause(self, *names: str) -> None:
        for device in self._named(names):
            self.network.pause(device)

    def resume(self, *names: str) -> None:
        for device in self._named(names):
            self.network.resume(device)

    def starve(self, *names: str, stall_s: float, for_s: float) -> None:
        for device in self._named(names):
            self.network.starve(device, stall_s, for_s)

    def set_speed(self, *names: str, speed: float) -> None:
        """Give these a processor, or change its speed."""
        for device in self._named(names):
            self.network.set_speed(device, speed)

    def partition(self, *names: str) -> Callable[[], None]:
        """Cut these off from the rest. Returns what heals it."""
        return self.network.partition(self._named(names))

    def cut(self, senders: Iterable[str], receivers: Iterable[str]) -> Callable[[], None]:
        """A one-way cut. Returns what mends it."""
        return self.network.cut(self._named(senders), self._named(receivers))

    def sever(self, one: Sequence[str], other: Sequence[str]) -> Callable[[], None]:
        """A cut both ways between two groups, which everyone else still reaches."""
        there, back = self.cut(one, other), self.cut(other, one)

        def mend() -> None:
            there()
            back()

        return mend

    def impair(self, *names: str, **conditions: float) -> None:
        """Set these nodes' `Conditions`. With none, they are healthy again."""
        for device in self._named(names):
            device.conditions = Conditions(**conditions) if conditions else None

    def narrow(
        self, name: str, kbit_s: float, burst_s: float = 0.02, burst_share: float = 0.0
    ) -> None:
        """Gives its link a rate, and bursts of loss that hit both ways at once."""
        out, back = [Bottleneck(name, kbit_s, burst_s, burst_share) for _ in range(2)]
        self.devices[name].bottlenecks = out, back

    def move(self, name: str, address: Address | None = None) -> None:
        self.network.move(self.devices[name], address)

    def _named(self, names: Iterable[str]) -> list[Device]:
        return [self.devices[name] for name in names]
