"""Faults that belong together, in orders that single random faults would seldom fall into."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from random import Random
from typing import Final, NamedTuple, TypeAlias

from hivewise.lab.sim.faults import UNSTABLE_S, Fault, draw_fault, seeds_of, some
from hivewise.lab.world import Device
from hivewise.routing.params import TRUST_S

SURGE: Final = 10
"""A surge asks this many times what the boxes can serve."""
SURGE_BOXES: Final = 8
"""In a larger city a surge would take too long to simulate."""

Plot: TypeAlias = Callable[[Random, Sequence[Device], float], list[Fault]]
"""Given the devices and when to begin. An `add` may name boxes that are not among them."""


class Trigger(NamedTuple):
    """A passing fault that could leave the network down."""

    kind: str
    for_s: int
    boxes: float = 0.0
    phones: float = 0.0
    """The share of each that it strikes."""

    def fault(self, random: Random, devices: Sequence[Device], at_s: float) -> Fault:
        names: list[str] = []
        for kind, share in (("fog", self.boxes), ("phone", self.phones)):
            group = [device.name for device in devices if device.kind == kind]
            names += random.sample(group, round(share * len(group)))
        return Fault(self.kind, at_s, self.for_s, tuple(names))


TRIGGERS: Final = {
    "outage": Trigger("partition", 15, phones=1),
    "freeze-quarter-2": Trigger("pause", 2, boxes=0.25),
    "freeze-quarter-15": Trigger("pause", 15, boxes=0.25),
    "freeze-all-2": Trigger("pause", 2, boxes=1),
    "freeze-all-15": Trigger("pause", 15, boxes=1),
    "half-lost": Trigger("lost", 0, boxes=0.5),
    "restart-all": Trigger("crash", 2, boxes=1, phones=1),
    "half-join": Trigger("add", 0, phones=0.5),
    "surge": Trigger("surge", 10, phones=1),
}


def _names(devices: Sequence[Device], kind: str | None = None) -> list[str]:
    return [device.name for device in devices if kind in (None, device.kind)]


def _trigger(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """Half the phones may join late, but no seed: the others could not join without it."""
    fault = random.choice(list(TRIGGERS.values())).fault(random, devices, at_s)
    if fault.kind == "surge":
        affordable = 0 < len(_names(devices, "fog")) <= SURGE_BOXES
        return [replace(fault, for_s=random.uniform(1, 4))] * affordable
    spared = seeds_of(devices) if fault.kind == "add" else []
    spared += [devices[0].name] * (fault.kind == "lost")
    return [replace(fault, names=tuple(name for name in fault.names if name not in spared))]


def _cut(
    random: Random, devices: Sequence[Device], at_s: float, among: Sequence[str] = ()
) -> Fault:
    """A cut of any kind. It may strike nobody."""
    return draw_fault(random, devices, at_s, among, {"partition": 5, "one_way": 1, "partial": 2})


def _side(random: Random, devices: Sequence[Device]) -> tuple[str, ...]:
    """Any share of the boxes, in a run of seats, at a stride or at random, and some phones."""
    boxes = _names(devices, "fog")
    count, first = random.randint(0, len(boxes)), random.randint(0, len(boxes) // 2)
    stride = random.choice([2, 3, round(len(boxes) ** 0.5) + 1, round(len(boxes) ** 0.5) or 1])
    comb = [name for seat, name in enumerate(boxes) if seat % stride < (stride + 1) // 2]
    side = random.choice([boxes[first : first + count], comb, random.sample(boxes, count)])
    return (*side, *some(random, _names(devices, "phone")))


def _long_cut(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """It outlasts all memory, or even the ten minutes after which others stand in for a box.

    Late in it, some phones change sides.
    """
    for_s = random.choice([TRUST_S * random.uniform(1, 3)] * 4 + [random.uniform(620, 760)])
    side, moved_s = _side(random, devices), round(for_s - random.uniform(12, 60), 2)
    movers = some(random, _names(devices, "phone")) if random.random() < 0.7 else ()
    after = (*(n for n in side if n not in movers), *(n for n in movers if n not in side))
    first = Fault("partition", at_s, moved_s, side)
    return [first, Fault("partition", first.end_s, for_s - moved_s, after)]


def _short_cuts(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """Each is short enough to be forgiven. They strike one group again, or one after another.

    Often they part only boxes, and the last is long, so that what they hid stays hidden.
    """
    cuts, again = [_cut(random, devices, at_s)], random.choice([0.0, 0.5, 1.0, 1.0])
    boxes = _names(devices, "fog")
    if len(boxes) > 1 and random.random() < 0.5:
        few = some(random, boxes)
        cuts = [Fault("partial", at_s, 0, few, tuple(box for box in boxes if box not in few))]
    for _ in range(random.randint(3, 10)):
        cut = cuts[-1] if random.random() < again else _cut(random, devices, at_s)
        cuts.append(replace(cut, at_s=at_s, for_s=random.uniform(1.5, 7)))
        at_s = cuts[-1].end_s + random.choice([0.02, 0.3, 0.3, 0.6, 2.5])
    return cuts[1:] + [replace(cuts[-1], at_s=at_s, for_s=20)] * (random.random() < 0.5)


def _list_change(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """Boxes are added and retired, mostly during a cut, while some phones are off.

    Then the new boxes may be cut off with those phones, which have yet to hear of them.
    """
    boxes, phones = _names(devices, "fog"), _names(devices, "phone")
    if not boxes:
        return []
    for_s = random.choice([12, 20, 30, 60, TRUST_S + 20]) * random.uniform(0.8, 1.2)
    adds, retires = random.choice([(True, False), (False, True), (True, True)])
    most = random.choice([1, 2, min(len(boxes) + 1, 12)])
    new = [f"f{len(boxes) + n}" for n in range(random.randint(1, most) * adds)]
    side = (*_side(random, devices), *(name for name in new if random.random() < 0.5))
    faults = [Fault("partition", at_s + 1, for_s, side)] * (random.random() < 0.8)

    def meanwhile_s() -> float:
        return at_s + 1 + random.uniform(0, for_s * 0.8)

    faults += [Fault("add", meanwhile_s(), 0, (name,)) for name in new]
    retired = some(random, boxes[1:])[:most] if retires else ()
    staying = [name for name in boxes if name not in retired]
    for name in retired:
        kind, via = random.choice(["retire", "retire", "switch_off"]), random.choice(staying)
        faults.append(Fault(kind, meanwhile_s(), random.choice([1, 15, 40]), (name,), (via,)))
    off, how = some(random, phones), random.choice(["leave", "crash", "pause"])
    faults.append(Fault(how, at_s, for_s + random.uniform(-3, 8), off))
    if new and random.random() < 0.6:
        apart = random.choice([(*new, *off), (*boxes, *off), (*new, *_side(random, devices))])
        begins_s = faults[-1].end_s + random.uniform(-8, 12)
        faults.append(Fault("partition", begins_s, random.uniform(12, 30), apart))
    return faults


def _busy_start(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    names = some(random, _names(devices, "fog") or seeds_of(devices))
    down = Fault(random.choice(["crash", "wipe"]), at_s, random.choice([1, 10]), names)
    return [down, Fault("starve", down.end_s + 0.02, random.uniform(3, UNSTABLE_S), names)]


def _edition(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    pool = _names(devices, random.choice([None, "fog", "phone"])) or _names(devices)
    return [Fault("edition", at_s, random.uniform(12, 60), some(random, pool))]


def _restore(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """Near the end of a cut, some of those in it get back their files from before it."""
    cut = Fault("partition", at_s, random.uniform(12, 40), _side(random, devices))
    restored_s = cut.end_s + random.uniform(-4, 4)
    return [cut, Fault("restore", restored_s, random.uniform(0.5, 8), some(random, [*cut.names]))]


PLOTS: Final[dict[Plot, int]] = {
    _trigger: 6,
    _list_change: 5,
    _short_cuts: 3,
    _long_cut: 2,
    _busy_start: 2,
    _edition: 2,
    _restore: 2,
}


def draw_plot(random: Random, devices: Sequence[Device], at_s: float) -> list[Fault]:
    """In order of time. It may be empty."""
    (plot,) = random.choices(list(PLOTS), list(PLOTS.values()))
    faults = [fault.rounded() for fault in plot(random, devices, round(at_s, 2))]
    return sorted(faults, key=lambda fault: fault.at_s)
