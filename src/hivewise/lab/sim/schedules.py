"""Random fault schedules: each seed is a city and what goes wrong in it. The checker judges it."""

import csv
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from math import inf
from pathlib import Path
from random import Random
from typing import Final

from hivewise.lab.check import check_run
from hivewise.lab.check.durability import READY_WITHIN_S, describe_start, late_starts
from hivewise.lab.check.findings import Finding, listed
from hivewise.lab.check.run import Run
from hivewise.lab.sim.city import City
from hivewise.lab.sim.faults import Fault, draw_fault, seeds_of
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.traffic import CALM_S, Traffic
from hivewise.lab.world import Device, Event, write_world
from hivewise.routing.interface import RouterFactory
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer

RECOVERED_SHARE: Final = 0.97
"""The least good share in the last half of `CALM_S`. Refusals count against it."""
_BOXES: Final = {
    (0, 0): 80, (1, 1): 50, (2, 4): 520, (5, 8): 260, (9, 16): 70, (17, 40): 15, (41, 140): 3,
    (141, 300): 2,
}  # fmt: skip
"""How many schedules in a thousand have how many fog boxes. A large one takes minutes."""
_LONG_BOXES: Final = 16
_SHORT_S: Final = 60.0
"""A city with more boxes than that has all its faults within this time."""


@dataclass(frozen=True, slots=True)
class Schedule:
    seed: int
    devices: list[Device]
    faults: list[Fault]
    usual: Conditions | None = None
    """Every uplink's conditions throughout. They are mild, and excuse nothing."""
    calm_s: float = CALM_S
    """How long questions go on after the last fault has ended."""

    @classmethod
    def draw(cls, seed: int, boxes: int | None = None) -> "Schedule":
        random = Random(f"schedule {seed}")
        drawn = random.randint(*random.choices(list(_BOXES), list(_BOXES.values()))[0])
        boxes = drawn if boxes is None else boxes
        devices = _draw_devices(random, boxes)
        while True:
            schedule = cls._draw_for(seed, random, devices)
            if boxes <= _LONG_BOXES or schedule.seconds <= _SHORT_S + CALM_S:
                return schedule

    @classmethod
    def _draw_for(cls, seed: int, random: Random, devices: list[Device]) -> "Schedule":
        # After a quiet start phones are idle, bars are out, and `init` no longer excuses anything.
        at_s = random.choice([1, 1, 1, 1, 45, 45, 45, TRUST_S + 10]) + random.uniform(0, 30)
        faults: list[Fault] = []
        wanted = random.randint(2, 7)
        while len(faults) < wanted:
            fault = draw_fault(random, devices, at_s, _draw_among(random, faults))
            taken = {name for other in faults if fault.clashes(other) for name in other.names}
            if names := tuple(name for name in fault.names if name not in taken):
                faults.append(replace(fault, names=names))
            at_s = _draw_next_s(random, fault)
        usual = Conditions(duplication=0.1, reordering=0.1, straggle_s=0.03)
        calm_s = CALM_S + (TRUST_S if random.random() < 0.1 else 0)
        return cls(seed, devices, faults, random.choice([None, usual]), calm_s)

    def __str__(self) -> str:
        boxes = sum(device.kind == "fog" for device in self.devices)
        willing = sum(device.dialable for device in self.devices) - boxes
        phones = f"{len(self.devices) - boxes} phones ({willing} willing)"
        head = f"schedule {self.seed}: {boxes} fog boxes, {phones}, {self.seconds:.0f} s"
        return "\n".join([head + ", untidy links" * bool(self.usual), *map(str, self.faults)])

    @property
    def seconds(self) -> float:
        return max(fault.end_s for fault in self.faults) + self.calm_s

    def play(
        self,
        folder: Path,
        router: RouterFactory = Peer,
        watch: Callable[[City], object] | None = None,
    ) -> Path:
        """Writes a world and its run into `folder`. Returns the run, ready for the checker."""

        def script(city: City) -> None:
            for device in city.network.devices:
                device.conditions = self.usual
            for fault in self.faults:
                fault.inject(city, self.usual)
            if watch is not None:
                watch(city)

        world = Traffic(self.seed, self.devices, self.faults, self.seconds).world()
        write_world(world, folder / "world")
        run, everyone = folder / "run", tuple(device.name for device in self.devices)
        # No measured waits: a seed that found a bug must not change when they are measured again.
        simulate(
            folder / "world",
            run,
            seed=self.seed,
            router=router,
            script=script,
            waits=False,
            speed=None,
        )
        notes = [event for fault in self.faults for event in fault.notes(everyone)]
        for at_s in filter(self.has_mute_island, range(0, round(self.seconds), 5)):
            notes += [Event(at_s, "partition", everyone), Event(at_s, "heal", everyone)]
        _add_events(run, notes)
        return run

    def has_mute_island(self, at_s: float) -> bool:
        """Whether phones share a side on which nobody can be dialled.

        The checker counts them as in reach of each other, though no packet can pass. So such a
        time is not judged as stable. Labels, replies and loops are judged as ever.
        """
        faults = [fault for fault in self.faults if fault.at_s <= at_s < fault.end_s]
        cuts = [fault.names for fault in faults if fault.kind == "partition"]
        stopped = {name for fault in faults if fault.stops for name in fault.names}
        sides: defaultdict[tuple[bool, ...], list[bool]] = defaultdict(list)
        for device in self.devices:
            if device.name not in stopped:
                sides[tuple(device.name in cut for cut in cuts)].append(device.dialable)
        return any(len(side) > 1 and not any(side) for side in sides.values())

    def judge(self, run: Path) -> list[str]:
        """All that is wrong with the run: broken promises, and failures to join or recover."""
        report = check_run(run)
        findings = {**report["warnings"], "late_ready": self._late_without_excuse(Run(run))}
        for promise in report["promises"].values():
            findings |= promise
        wrong = [
            f"{name}: {finding['count']}, such as {finding['examples'][0]}"
            for name, finding in findings.items()
            if finding["count"]
        ]
        if unsettled := report["run"]["extra"]["unsettled"]:
            wrong.append(f"unsettled: {unsettled} devices, before any fault")
        last, seconds = slice(-round(CALM_S / 2), None), report["per_second"]
        good, answerable = sum(seconds["good"][last]), sum(seconds["answerable"][last])
        if good < RECOVERED_SHARE * answerable:
            wrong.append(f"unrecovered: {good} good answers to the last {answerable} questions")
        return wrong

    def _late_without_excuse(self, run: Run) -> Finding:
        late = []
        for start in late_starts(run):
            earlier = (s for s in run.timeline.starts if s.device == start.device and s.ready)
            ready_s = max((s.to_s for s in earlier if s.to_s <= start.from_s), default=-inf)
            to_s = min(start.to_s, run.end_s)
            name = run.names[start.device]
            starved = any(  # the lab sees that it is ready only while it runs
                f.kind == "starve" and name in f.names and f.at_s < start.from_s + READY_WITHIN_S
                for f in self.faults
                if f.end_s > start.from_s
            )
            if not starved and not self.strands(name, start.from_s, to_s, ready_s):
                late.append(describe_start(run, start))
        return listed(late)

    def strands(self, name: str, from_s: float, to_s: float, ready_s: float = -inf) -> bool:
        """Whether a device was wiped, and then had no seed in reach for long enough to join.

        It knows nobody else, so it must not say that it is ready. `ready_s` is when it last did.
        """
        wipes = (fault for fault in self.faults if fault.kind == "wipe" and name in fault.names)
        wiped_s = max((wipe.end_s for wipe in wipes if wipe.end_s < from_s + 1e-3), default=None)
        if wiped_s is None or ready_s > wiped_s:
            return False
        for seed in (seed for seed in seeds_of(self.devices) if seed != name):
            cuts = [(f.at_s, f.end_s) for f in self.faults if f.separates(name, seed)]
            reached_s = wiped_s
            for cut_s, healed_s in [*cuts, (to_s, to_s)]:
                if min(cut_s, to_s) - reached_s > READY_WITHIN_S:
                    return False
                reached_s = max(reached_s, healed_s)
        return True


def _draw_devices(random: Random, boxes: int) -> list[Device]:
    """Where phones are willing and boxes few, the phones become hubs too."""
    phones = random.randint(6, 24) + min(boxes // 3, 40)
    willing = (
        random.choice([0, 0, 0, 0, 1, 2, phones * 2 // 3]) if boxes else random.randint(2, phones)
    )
    devices = [
        Device(f"f{n}", "fog", random.choice([5000, 5000, 5000, 2000])) for n in range(boxes)
    ]
    return devices + [Device(f"p{n}", "phone", 200, n < willing) for n in range(phones)]


def _draw_among(random: Random, faults: Sequence[Fault]) -> Sequence[str]:
    """Labels go missing when some of those who were cut off together return and others do not."""
    cuts = [fault for fault in faults if fault.is_cut and len(fault.names) > 1]
    return cuts[-1].names if cuts and random.random() < 0.6 else ()


def _draw_next_s(random: Random, last: Fault) -> float:
    """The next fault begins within the last, around its end, or a while after."""
    within, around = random.uniform(0, min(last.for_s, 40)), last.for_s + random.uniform(-3, 3)
    later = last.for_s + random.choice([10, 10, 10, TRUST_S]) * random.uniform(0.5, 1.2)
    return last.at_s + max(random.choices([within, around, later], [4, 5, 1])[0], 0)


def _add_events(run: Path, events: Sequence[Event]) -> None:
    with (run / "events.csv").open(newline="", encoding="utf-8") as file:
        header, *rows = csv.reader(file)
    rows += [[f"{at_s:.6f}", action, " ".join(names)] for at_s, action, names in events]
    rows.sort(key=lambda row: float(row[0]))
    with (run / "events.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])
