"""The faults that random schedules are made of.

The checker knows only those that `events.csv` can express. Each of the others is written there by
its own name, and only ends a stable period.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby
from math import inf
from random import Random
from typing import Final

from msgspec import structs

from hivewise.lab.sim.city import SEEDS, City
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.world import Action, Device, Event, World
from hivewise.lab.world.blocks import ARROW
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.revising import revise
from hivewise.routing.params import TRUST_S

USUAL_KEEP_ALIVE_S: Final = 28.0
"""The longest silence that is safe behind the many NATs which forget after 30 s."""
WEIGHTS: Final = {
    "crash": 5,
    "leave": 2,
    "wipe": 3,
    "restore": 1,  # a crash, after which it has the files that it had at the start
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
"""The faults that are drawn singly."""
IN_PLOTS: Final = (
    "add",  # it is enrolled, and starts for the first time
    "lost",  # a crash for good
    "retire",  # it is taken off the list, and runs on until the end of the fault
    "switch_off",  # it dies, and at the end of the fault is struck from every list
    "edition",  # these take a new edition, and at the end of the fault all that can be hubs do
    "surge",  # these ask far more than the boxes can serve
)
OF_OPERATORS: Final = (
    "list",  # these boxes get their seats, and are added later
    "give_up",  # `ca lost` is run, and this box is handed the word at the end of the fault
)
"""Only schedules with growth have them."""
_INSTANTS: Final[tuple[Action, ...]] = "erase", "save", "set_clock"
"""Events that stop nothing. Only schedules with sleep have them, and `old_disk`."""
_EVENTS: Final[dict[str, tuple[Action | None, Action | None]]] = {
    "add": ("start", None),
    "lost": ("kill", None),
    "retire": (None, "kill"),
    "switch_off": ("kill", None),
    "crash": ("kill", "start"),
    "leave": ("leave", "start"),
    "wipe": ("kill", "wipe"),
    "restore": ("kill", "start"),
    "old_disk": ("kill", "restore"),
    "new_address": ("kill", "start"),
    "pause": ("pause", "resume"),
    "partition": ("partition", "heal"),
    "one_way": ("block", "unblock"),
    "partial": ("block", "unblock"),
}
_BLOCKS: Final = "one_way", "partial"
_CUTS: Final = "partition", *_BLOCKS
_FOR_GOOD: Final = "lost", "retire", "switch_off"
UNSTABLE_S: Final = 14.0
"""Too short for the checker to call the period stable."""
_FULL_UPLINK: Final = Conditions(delay_s=1.5)
"""Of the fault `slow`, which only schedules with sickness have."""
_STALLS_S: Final = 0.1, 0.3, 1.0


@dataclass(frozen=True, slots=True)
class Fault:
    kind: str
    at_s: float
    for_s: float
    names: tuple[str, ...]
    others: tuple[str, ...] = ()
    """The far side of a one-way or partial cut, or the box that is handed a new list."""

    def __str__(self) -> str:
        names = brief(self.names) + f" {ARROW} {brief(self.others)}" * bool(self.others)
        return f"{self.at_s:6.2f} s +{self.for_s:6.2f} s  {self.kind}: {names}"

    @property
    def end_s(self) -> float:
        return self.at_s + self.for_s

    @property
    def span_s(self) -> tuple[float, float]:
        """When its devices are affected, which for some kinds is from or until for ever."""
        if self.kind == "add":
            return -inf, self.at_s
        return self.at_s, inf if self.kind in _FOR_GOOD else self.end_s

    def rounded(self) -> "Fault":
        return replace(self, at_s=round(self.at_s, 2), for_s=round(self.for_s, 2))

    def as_pause(self) -> "Fault":
        """A starved node never runs for more than an instant. Other faults stay as they are."""
        return replace(self, kind="pause") if self.kind == "starve" else self

    @property
    def is_cut(self) -> bool:
        return self.kind in _CUTS

    @property
    def stops(self) -> bool:
        return self.kind in _EVENTS and not self.is_cut

    def clashes(self, other: "Fault") -> bool:
        """Whether one device cannot suffer both. Cuts go with anything."""
        (begins_s, ends_s), (other_begins_s, other_ends_s) = self.span_s, other.span_s
        overlap = begins_s < other_ends_s + 1 and other_begins_s < ends_s + 1
        return overlap and not (self.is_cut or other.is_cut)

    def separates(self, one: str, other: str) -> bool:
        struck = (one in self.names) + (other in self.names)
        if self.kind in _BLOCKS:
            return struck == 1 and (one in self.others or other in self.others)
        return struck == 1 if self.kind == "partition" else self.stops and struck > 0

    def events(self) -> Iterator[Event]:
        yield from (Event(self.at_s, kind, self.names) for kind in _INSTANTS if kind == self.kind)
        if self.kind not in _EVENTS:
            return
        groups = [(*self.names, ARROW, *self.others) if self.kind in _BLOCKS else self.names]
        if self.kind == "partial":
            groups.append((*self.others, ARROW, *self.names))
        if self.kind == "add":
            yield Event(0, "absent", self.names)
        for names in groups:
            for at_s, action in zip((self.at_s, self.end_s), _EVENTS[self.kind], strict=True):
                if action is not None:
                    yield Event(at_s, action, names)

    def inject(self, city: City, usual: Conditions | None) -> None:
        """Schedule the part of this fault that is not among the world's events."""
        network = city.network
        if self.kind == "list":
            boxes, via = [city.devices[name] for name in self.names], city.devices[self.others[0]]
            city.at(self.at_s, partial(network.list_early, boxes, via))
        for device in [city.devices[name] for name in self.names]:
            if self.kind == "burst":
                burst = Conditions(loss=0.6, duplication=0.3, reordering=0.3, straggle_s=1.0)
                city.at(self.at_s, partial(setattr, device, "conditions", burst))
                city.at(self.end_s, partial(setattr, device, "conditions", usual))
            elif self.kind == "slow":
                city.at(self.at_s, partial(setattr, device, "conditions", _FULL_UPLINK))
                city.at(self.end_s, partial(setattr, device, "conditions", usual))
            elif self.kind in ("roam", "new_address"):
                city.at(self.at_s, partial(network.move, device))
            elif self.kind == "restore" and device.state != "down":
                backup = device.backup()._replace(memory=device.router.memory())
                city.at(self.at_s, partial(device.restore, backup))
            elif self.kind in ("retire", "switch_off"):
                via, off = city.devices[self.others[0]], self.kind == "switch_off"
                city.at(self.end_s if off else self.at_s, partial(network.retire, device, via, off))
            elif self.kind == "give_up":
                city.at(self.at_s, network.give_up)
                city.at(self.end_s, partial(network.hand_list, device))
            elif self.kind == "clock_step":
                city.at(self.at_s, partial(network.step_clock, device, self.for_s))
            elif self.kind == "starve":
                stall_s = _STALLS_S[device.index % len(_STALLS_S)]
                city.at(self.at_s, partial(network.starve, device, stall_s, self.for_s))


def next_edition(old: CityMap, world: World, random: Random) -> CityMap:
    """It has every road that is asked about or driven, retires half the others, and has new ones.

    Its midpoints may be corrected, or have another origin.
    """
    used = {*world.questions.segment.tolist(), *world.observations.segment.tolist()}
    roads = [r for r in old.segments.values() if r.segment in used or random.random() < 0.5]
    first, reach_m = max([*old.segments, *old.retired]) + 1, 1.3 * max(road.y for road in roads)
    for new in range(first, first + len(world.segments) // 3):
        x, y = random.uniform(0, reach_m), random.uniform(0, reach_m)
        roads.append(Segment(new, new, new + 1, x, y, 250.0, 20.0))
    shift_m = random.choice([0, 200, 200, 100_000])
    shifted = (structs.replace(road, x=road.x + shift_m) for road in roads)
    return revise(old, shifted, edition=old.edition + 1)


def brief(names: Sequence[str]) -> str:
    """Sorted, with f3 f4 f5 as f3-5."""
    ordered = sorted(names, key=lambda name: (name[0], len(name), name))

    def run_of(ranked: tuple[int, str]) -> object:
        rank, name = ranked
        return (name[0], int(name[1:]) - rank) if name[1:].isdigit() else name

    runs = [[name for _, name in run] for _, run in groupby(enumerate(ordered), run_of)]
    return " ".join(run[0] + f"-{run[-1][1:]}" * (len(run) > 1) for run in runs)


def seeds_of(devices: Sequence[Device]) -> list[str]:
    return [device.name for device in devices if device.dialable][:SEEDS]


def draw_fault(
    random: Random,
    devices: Sequence[Device],
    at_s: float,
    among: Sequence[str] = (),
    weights: Mapping[str, int] = WEIGHTS,
) -> Fault:
    """It strikes some of `among` if it can, and nobody if no device here could suffer it."""
    boxes = sum(device.kind == "fog" for device in devices)
    kinds = [kind for kind in weights if boxes or kind not in _BLOCKS]
    (kind,) = random.choices(kinds, [weights[kind] for kind in kinds])
    everyone, seeds = [device.name for device in devices], seeds_of(devices)
    hubs = everyone[:boxes] if boxes > 1 else seeds
    pool = list(among) or random.choice([everyone, everyone, hubs, hubs, everyone[boxes:]])
    lengths_s = [2, 6, 9, 12, 20, 20, 30, 30] if kind in _CUTS else [0.05, 0.5, 2, 6, 9, 12, 30]
    for_s = random.choice(lengths_s) * random.uniform(0.7, 1.3)
    if kind == "roam":  # a phone behind a NAT is found again when it next probes its links
        pool, for_s = [device.name for device in devices if not device.dialable], USUAL_KEEP_ALIVE_S
    elif kind == "new_address":  # seeds keep theirs: with all of them moved, nobody could join
        pool = [name for name in everyone if name not in seeds]
    elif kind == "clock_step":
        for_s = min(for_s, 2.0)
    elif kind not in _EVENTS:
        for_s = min(for_s, UNSTABLE_S)
    elif random.random() < 0.15:  # so that it has a stable period, or outlasts all memory
        outlasts = kind in _CUTS and random.random() < 0.3
        for_s += TRUST_S * random.uniform(1, 2.5) if outlasts else 40
    names = some(random, pool)
    others: tuple[str, ...] = ()
    if kind in _BLOCKS:
        rest = [name for name in random.choice([everyone, hubs]) if name not in names]
        others = random.choice([tuple(rest), some(random, rest), some(random, rest)])
        names, others = random.sample([names, others], 2) if others else ((), ())
    return Fault(kind, at_s, for_s, names, others).rounded()


def some(random: Random, names: list[str]) -> tuple[str, ...]:
    most = max(1, random.choice([1, len(names) // 3, len(names) * 2 // 3, len(names) - 1]))
    return tuple(random.sample(names, min(random.randint(1, most), len(names))))
