"""The faults that random schedules are made of.

The checker knows only those that `events.csv` can express. Each of the others is written there as
an event that excuses as little as it can: see `Fault.notes`.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Final

from hivewise.lab.sim.city import SEEDS, City
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.world import Action, Device, Event
from hivewise.lab.world.blocks import ARROW
from hivewise.routing.params import KEEP_ALIVE_S, TRUST_S

WEIGHTS: Final = {
    "crash": 5,
    "leave": 2,
    "wipe": 3,
    "old_disk": 1,  # a crash, after which it remembers the peers that it had at the start
    "new_address": 1,  # a crash, after which it has another address
    "pause": 4,
    "starve": 2,  # it runs only for an instant now and then
    "partition": 10,
    "one_way": 3,  # packets from these to the others are lost
    "partial": 4,  # the same both ways, while the rest reach both groups
    "burst": 2,  # most packets lost, and many of the rest late or repeated
    "roam": 1,  # a running phone changes address
    "clock_step": 1,
}
_EVENTS: Final[dict[str, tuple[Action, Action]]] = {
    "crash": ("kill", "start"),
    "leave": ("leave", "start"),
    "wipe": ("kill", "wipe"),
    "old_disk": ("kill", "start"),
    "new_address": ("kill", "start"),
    "pause": ("pause", "resume"),
    "partition": ("partition", "heal"),
    "one_way": ("block", "unblock"),
    "partial": ("block", "unblock"),
}
_BLOCKS: Final = "one_way", "partial"
_CUTS: Final = "partition", *_BLOCKS
_UNSTABLE_S: Final = 14.0
"""Too short for the checker to call the period stable."""
_STALLS_S: Final = 0.1, 0.3, 1.0


@dataclass(frozen=True, slots=True)
class Fault:
    kind: str
    at_s: float
    for_s: float
    names: tuple[str, ...]
    others: tuple[str, ...] = ()
    """The far side of a one-way or partial cut."""

    def __str__(self) -> str:
        names = " ".join([*self.names, ARROW, *self.others] if self.others else self.names)
        return f"{self.at_s:6.2f} s +{self.for_s:6.2f} s  {self.kind}: {names}"

    @property
    def end_s(self) -> float:
        return self.at_s + self.for_s

    @property
    def is_cut(self) -> bool:
        return self.kind in _CUTS

    @property
    def stops(self) -> bool:
        return self.kind in _EVENTS and not self.is_cut

    def clashes(self, other: "Fault") -> bool:
        """Whether one device cannot suffer both. Cuts go with anything."""
        overlap = self.at_s < other.end_s + 1 and other.at_s < self.end_s + 1
        return overlap and not (self.is_cut or other.is_cut)

    def separates(self, one: str, other: str) -> bool:
        struck = (one in self.names) + (other in self.names)
        if self.kind in _BLOCKS:
            return struck == 1 and (one in self.others or other in self.others)
        return struck == 1 if self.kind == "partition" else struck > 0

    def events(self) -> Iterator[Event]:
        if self.kind not in _EVENTS:
            return
        groups = [(*self.names, ARROW, *self.others) if self.others else self.names]
        if self.kind == "partial":
            groups.append((*self.others, ARROW, *self.names))
        begin, end = _EVENTS[self.kind]
        for names in groups:
            yield from (Event(self.at_s, begin, names), Event(self.end_s, end, names))

    def notes(self, everyone: tuple[str, ...]) -> Iterator[Event]:
        """What the checker is told of a fault that is not among the world's events.

        A device whose uplink misbehaves counts as cut off, alone: its new offers need not be known
        yet, and its old ones still call for labels. One that is starved, or whose clock steps,
        counts as running. That is noted as a cut that parts nobody, so the period is not stable.
        """
        if self.kind in ("burst", "roam"):
            groups: list[tuple[str, ...]] = [(name,) for name in self.names]
        else:
            groups = [] if self.kind in _EVENTS else [everyone]
        for names in groups:
            yield from (Event(self.at_s, "partition", names), Event(self.end_s, "heal", names))

    def inject(self, city: City, usual: Conditions | None) -> None:
        """Schedule the part of this fault that is not among the world's events."""
        network = city.network
        for device in [city.devices[name] for name in self.names]:
            if self.kind == "burst":
                burst = Conditions(loss=0.6, duplication=0.3, reordering=0.3, straggle_s=1.0)
                city.at(self.at_s, partial(setattr, device, "conditions", burst))
                city.at(self.end_s, partial(setattr, device, "conditions", usual))
            elif self.kind in ("roam", "new_address"):
                city.at(self.at_s, partial(network.move, device))
            elif self.kind == "old_disk":
                city.at(self.at_s, partial(setattr, device, "memory", device.router.memory()))
            elif self.kind == "clock_step":
                city.at(self.at_s, partial(network.step_clock, device, self.for_s))
            elif self.kind == "starve":
                stall_s = _STALLS_S[device.index % len(_STALLS_S)]
                city.at(self.at_s, partial(network.starve, device, stall_s, self.for_s))


def seeds_of(devices: Sequence[Device]) -> list[str]:
    return [device.name for device in devices if device.dialable][:SEEDS]


def draw_fault(
    random: Random, devices: Sequence[Device], at_s: float, among: Sequence[str] = ()
) -> Fault:
    """It strikes some of `among` if it can, and nobody if no device here could suffer it."""
    boxes = sum(device.kind == "fog" for device in devices)
    kinds = [kind for kind in WEIGHTS if boxes or kind not in _BLOCKS]
    (kind,) = random.choices(kinds, [WEIGHTS[kind] for kind in kinds])
    everyone, seeds = [device.name for device in devices], seeds_of(devices)
    hubs = everyone[:boxes] if boxes > 1 else seeds
    pool = list(among) or random.choice([everyone, everyone, hubs, hubs, everyone[boxes:]])
    lengths_s = [2, 6, 9, 12, 20, 20, 30, 30] if kind in _CUTS else [0.05, 0.5, 2, 6, 9, 12, 30]
    for_s = random.choice(lengths_s) * random.uniform(0.7, 1.3)
    if kind == "roam":  # a phone behind a NAT is found again when it next probes its links
        pool, for_s = [device.name for device in devices if not device.dialable], KEEP_ALIVE_S
    elif kind == "new_address":  # seeds keep theirs: with all of them moved, nobody could join
        pool = [name for name in everyone if name not in seeds]
    elif kind == "clock_step":
        for_s = min(for_s, 2.0)
    elif kind not in _EVENTS:
        for_s = min(for_s, _UNSTABLE_S)
    elif random.random() < 0.15:  # so that it has a stable period, or outlasts all memory
        outlasts = kind in _CUTS and random.random() < 0.3
        for_s += TRUST_S * random.uniform(1, 2.5) if outlasts else 40
    names = _some(random, pool)
    others: tuple[str, ...] = ()
    if kind in _BLOCKS:
        rest = [name for name in random.choice([everyone, hubs]) if name not in names]
        others = random.choice([tuple(rest), _some(random, rest), _some(random, rest)])
        names, others = random.sample([names, others], 2) if others else ((), ())
    return Fault(kind, round(at_s, 2), round(for_s, 2), names, others)


def _some(random: Random, names: list[str]) -> tuple[str, ...]:
    most = max(1, random.choice([1, len(names) // 3, len(names) * 2 // 3, len(names) - 1]))
    return tuple(random.sample(names, min(random.randint(1, most), len(names))))
