"""Random fault schedules: each seed is a city and what goes wrong in it. The checker judges it."""

import csv
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from itertools import pairwise, product
from math import inf
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

import msgspec

from hivewise.lab.check import check_run
from hivewise.lab.check.breaches import LABEL, PERIOD, UNPOOLED, Breaches
from hivewise.lab.check.durability import READY_WITHIN_S, describe_start, late_starts
from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.news import NO_OFFERS, News
from hivewise.lab.check.run import Run
from hivewise.lab.check.spread import TELLING_S
from hivewise.lab.check.tally import Judge, allow_a_few
from hivewise.lab.check.timeline import OLD_TABLES
from hivewise.lab.sim.city import City
from hivewise.lab.sim.device import Device as Machine
from hivewise.lab.sim.faults import Fault, brief, draw_fault, next_edition, seeds_of, some
from hivewise.lab.sim.islands import central_without_cause
from hivewise.lab.sim.lateness import STALLED, late_without_cause
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.sim.plots import draw_plot
from hivewise.lab.sim.recovery import Ending, Recovery
from hivewise.lab.sim.routes import in_routes
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.traffic import CALM_S, Traffic
from hivewise.lab.sim.untold import untold
from hivewise.lab.world import Device, Event, write_world
from hivewise.lab.world.blocks import ARROW
from hivewise.model.citymap import CityMap
from hivewise.routing.interface import LONGEST_LEASE_S, RouterFactory
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer

RECOVERED_SHARE: Final = 0.97
"""The least good share in the last half of `CALM_S`. Refusals count against it."""
_BOXES: Final = {
    (0, 0): 80, (1, 1): 50, (2, 4): 520, (5, 8): 260, (9, 16): 70, (17, 40): 15, (41, 140): 3,
    (141, 300): 2,
}  # fmt: skip
"""How many schedules in a thousand have how many fog boxes, unless the seed's last digit says."""
_BOXES_BY_DIGIT: Final = {
    8: {(16, 40): 7, (41, 100): 3},
    9: {(101, 130): 15, (131, 200): 4, (201, 300): 1},
}
"""So any run of seeds has a fifth with over 15 boxes, and a tenth with over 100."""
_PLAIN_DIGITS: Final = 0, 1
"""These have single faults only, and work takes no time. The others have plots and processors."""
_BOX_SECONDS: Final = 30_000
"""A schedule costs about its boxes times its length. One that would cost more is drawn again."""
_SHORT_S: Final = 90.0
"""Any city may take this long."""
_SPEEDS: Final = 1.0, 1.0, 0.2, 0.05
_SURGED_CAPACITY: Final = 400
"""Of all the boxes together, where there is a surge, so that it takes few questions."""
_BUSY_START_S: Final = 0.3, 8.0
"""The longest stall of a box that is busy as the city starts, and how long that goes on."""
_ENDING: Final = "ending.json"
_OUTDATED: Final = "superseded", "outdated_deposit", "outdated_pool", "outdated_nearby"
_UNHEARD_OF: Final = "86, a box that a phone has not heard of"
_UNTOLD: Final = "968, a change that had no way to that hub"


class Verdict(NamedTuple):
    wrong: list[str]
    """Broken promises, and failures to join or recover, that no known issue accounts for."""
    known: Counter[str]
    """The other breaches, by the issue and the kind of breach."""


@dataclass(frozen=True, slots=True)
class Schedule:
    seed: int
    devices: list[Device]
    faults: list[Fault]
    usual: Conditions | None = None
    """Every uplink's conditions throughout. They are mild, and excuse nothing."""
    calm_s: float = CALM_S
    """How long questions go on after the last fault has ended."""
    speed: float | None = None
    """Of every device's processor."""
    busy: tuple[str, ...] = ()
    """These are starved as the city first starts."""
    old_maps: tuple[str, ...] = ()
    """These start on an older edition than the others."""
    skipped: frozenset[int] = frozenset()
    """The faults, by their places, that are left out in the search for those that matter."""
    deposit_s: float = LONGEST_LEASE_S
    routes: bool = False
    """Whether riders ask about whole routes."""

    @classmethod
    def draw(cls, seed: int, boxes: int | None = None) -> "Schedule":
        random, sizes = Random(f"schedule {seed}"), _BOXES_BY_DIGIT.get(seed % 10, _BOXES)
        drawn = random.randint(*random.choices(list(sizes), list(sizes.values()))[0])
        boxes = drawn if boxes is None else boxes
        devices, plain = _draw_devices(random, boxes), seed % 10 in _PLAIN_DIGITS
        while True:
            faults = _draw_faults(random, devices, plots=0 if plain else random.randint(1, 2))
            usual = Conditions(duplication=0.1, reordering=0.1, straggle_s=0.03)
            calm_s = CALM_S + (TRUST_S if random.random() < 0.1 else 0)
            schedule = cls(seed, devices, faults, random.choice([None, usual]), calm_s)
            if schedule.seconds <= _SHORT_S or boxes * schedule.seconds <= _BOX_SECONDS:
                return schedule if plain else schedule._furnished(random)

    def _furnished(self, random: Random) -> "Schedule":
        """With the boxes that its plots add, its processors, and how it starts."""
        boxes = [device.name for device in self.devices if device.kind == "fog"]
        leaves = [device.name for device in self.devices if not device.dialable]
        known = {device.name for device in self.devices}
        named = dict.fromkeys(name for fault in self.faults for name in fault.names)
        devices = self.devices + [Device(name, "fog", 5000) for name in named if name not in known]
        if any(fault.kind == "surge" for fault in self.faults):
            capacity = _SURGED_CAPACITY // len(boxes)
            devices = [d._replace(capacity=capacity) if d.kind == "fog" else d for d in devices]
        return replace(
            self,
            devices=devices,
            speed=random.choice(_SPEEDS),
            busy=some(random, boxes) if random.random() < 0.2 else (),
            old_maps=some(random, leaves) if random.random() < 0.15 else (),
        )

    def __str__(self) -> str:
        willing = sum(device.dialable for device in self.devices) - self.boxes
        phones = f"{len(self.devices) - self.boxes} phones ({willing} willing)"
        head = f"schedule {self.seed}: {self.boxes} fog boxes, {phones}, {self.seconds:.0f} s"
        head += ", untidy links" * bool(self.usual) + f", speed {self.speed}" * bool(self.speed)
        head += f", busy at the start: {brief(self.busy)}" * bool(self.busy)
        head += f", on an old edition: {brief(self.old_maps)}" * bool(self.old_maps)
        head += ", all asked live" * (not self.deposit_s) + ", in routes" * self.routes
        faults = (f"{n:3} {fault}" for n, fault in enumerate(self.faults) if n not in self.skipped)
        return "\n".join([head, *faults])

    @property
    def boxes(self) -> int:
        return sum(device.kind == "fog" for device in self.devices)

    @property
    def happening(self) -> list[Fault]:
        return [fault for place, fault in enumerate(self.faults) if place not in self.skipped]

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

        def prepare(city: City) -> None:
            def on_start(device: Machine) -> None:
                if device.name in self.busy and not city.zero_s:
                    city.network.starve(device, *_BUSY_START_S)

            city.on_start = on_start
            for name in city.devices.keys() - self.old_maps if self.old_maps else ():
                city.devices[name].city = editions[0]

        def script(city: City) -> None:
            for device in city.network.devices:
                device.conditions = self.usual
            for fault in self.happening:
                fault.inject(city, self.usual)
            for fault, edition in zip(self._publications(), editions[1:], strict=True):
                self._roll_out(city, fault, edition)
            if watch is not None:
                watch(city)
            city.at(self.seconds, lambda: endings.append(Recovery(city, self.happening).ending()))

        world = Traffic(self.seed, self.devices, self.faults, self.seconds).world(self.happening)
        world = in_routes(world, self.seed) if self.routes else world
        write_world(world, folder / "world")
        editions = [next_edition(world.city, world, random := Random(f"editions {self.seed}"))]
        for _ in self._publications():
            editions.append(next_edition(editions[-1], world, random))
        run, endings = folder / "run", list[Ending]()
        # No measured waits: a seed that found a bug must not change when they are measured again.
        simulate(
            folder / "world",
            run,
            seed=self.seed,
            router=router,
            deposit_s=self.deposit_s,
            prepare=prepare,
            script=script,
            waits=False,
            speed=self.speed,
        )
        _add_events(run, list(self._other_events()))
        (run / _ENDING).write_bytes(msgspec.json.encode(endings[0]))
        return run

    def _publications(self) -> list[Fault]:
        return [fault for fault in self.happening if fault.kind == "edition"]

    def _roll_out(self, city: City, fault: Fault, edition: CityMap) -> None:
        def hand(machine: Machine) -> None:
            if machine.city is None or machine.city.edition < edition.edition:
                city.network.remap(machine, edition)

        for device in self.devices:
            if device.name in fault.names or device.dialable:
                at_s = fault.at_s if device.name in fault.names else fault.end_s
                city.at(at_s, partial(hand, city.devices[device.name]))

    def _other_events(self) -> Iterator[tuple[float, str, tuple[str, ...]]]:
        """The start and the end of each fault that a world's events do not tell, by its name.

        An edition is left out, so that it ends no stable period.
        """
        absent = {name for fault in self.happening if fault.kind == "add" for name in fault.names}
        for fault in self.happening:
            # One that was absent at the start has no files from then, and merely crashes.
            if fault.kind == "restore" and (names := [n for n in fault.names if n not in absent]):
                yield fault.at_s, OLD_TABLES, tuple(names)
            untold = fault.kind in ("retire", "switch_off") or not any(fault.events())
            if untold and fault.kind != "edition":
                yield fault.at_s, fault.kind, fault.names
                if fault.kind not in ("roam", "clock_step", "list"):  # these take no time
                    yield fault.end_s, f"end_{fault.kind}", fault.names

    def mute_phones(self, beside_a_box: bool = False) -> Iterator[Event]:
        """A phone on a side where it knows nobody who can be dialled, as if it were alone there.

        Either that side has no fog box, or it has some that the phone cannot have heard of.
        """
        turns_s = sorted({at_s for f in self.happening for at_s in (f.at_s, f.end_s)})
        for from_s, to_s in pairwise(turns_s):
            for name in self._mute_at(from_s, beside_a_box):
                yield from _alone(name, from_s, to_s)

    def _mute_at(self, at_s: float, beside_a_box: bool) -> Iterator[str]:
        faults = [fault for fault in self.happening if fault.span_s[0] <= at_s < fault.span_s[1]]
        cuts = [fault.names for fault in faults if fault.kind == "partition"]
        stopped = {name for fault in faults if fault.stops for name in fault.names}
        sides: defaultdict[tuple[bool, ...], list[Device]] = defaultdict(list)
        for device in self.devices:
            if device.name not in stopped:
                sides[tuple(device.name in cut for cut in cuts)].append(device)
        for side in sides.values():
            if len(side) > 1 and any(device.kind == "fog" for device in side) == beside_a_box:
                hubs = [device.name for device in side if device.dialable]
                for phone in (device.name for device in side if not device.dialable):
                    if all(self.heard_of_at(hub, phone, at_s) > at_s for hub in hubs):
                        yield phone

    def heard_of_at(self, box: str, phone: str, at_s: float, since_s: float = -inf) -> float:
        """When an earlier hub can first have told a phone the address that a box has at `at_s`.

        The phone has forgotten what it was told before `since_s`.
        """
        moves = [f for f in self.happening if f.kind == "new_address" and f.at_s <= at_s]
        adds = [f for f in self.happening if f.kind == "add"]
        added = {name: fault.end_s for fault in adds + moves for name in fault.names}
        parting = [f for f in self.happening if f.kind == "partition"]
        hubs = [device.name for device in self.devices if device.dialable]

        @cache
        def heard_at(new: str) -> float:
            if new not in added:
                return -inf
            times = [inf]
            for hub in (hub for hub in hubs if added.get(hub, -inf) < added[new]):
                from_s = max(_first_contact(parting, hub, new, added[new]), heard_at(hub), since_s)
                times.append(_first_contact(self.happening, phone, hub, from_s))
            return min(times)

        return heard_at(box)

    def unknown_ways(self) -> Iterator[Event]:
        """A phone that is blocked from all older boxes cannot learn a new one's address.

        Behind a NAT, it is as if it were blocked from that box too.
        """
        new = [(name, f.end_s) for f in self.happening if f.kind == "add" for name in f.names]
        kinds = {device.name: device.kind for device in self.devices}
        hidden = {device.name for device in self.devices if not device.dialable}
        for cut in (f for f in self.happening if f.is_cut and f.others):
            phones = [name for name in (*cut.names, *cut.others) if name in hidden]
            for (box, added_s), phone in product(new, phones):
                until_s = min(self.heard_of_at(box, phone, -inf), cut.end_s)
                if kinds[box] == "fog" and (from_s := max(added_s, cut.at_s)) < until_s:
                    yield Event(from_s, "block", (phone, ARROW, box))
                    yield Event(until_s, "unblock", (phone, ARROW, box))

    def forgotten_ways(self) -> Iterator[Event]:
        """The same for a phone that gets back files from before a box was added."""
        faults, kinds = self.happening, {device.name: device.kind for device in self.devices}
        hidden = {device.name for device in self.devices if not device.dialable}
        new = [
            (n, f.end_s) for f in faults if f.kind == "add" for n in f.names if kinds[n] == "fog"
        ]
        for back in (f for f in faults if f.kind in ("restore", "old_disk")):
            saves = [f for f in faults if f.kind == "save" and f.at_s < back.at_s]
            saves *= back.kind == "old_disk"
            for (box, added_s), phone in product(new, sorted(hidden.intersection(back.names))):
                saved_s = max((f.at_s for f in saves if phone in f.names), default=0.0)
                until_s = min(self.heard_of_at(box, phone, -inf, back.end_s), self.seconds + 1)
                if saved_s < added_s < back.end_s < until_s:
                    yield Event(back.end_s, "block", (phone, ARROW, box))
                    yield Event(until_s, "unblock", (phone, ARROW, box))

    def judge(self, run: Path) -> list[str]:
        return self.verdict(run).wrong

    def verdict(self, run: Path) -> Verdict:
        """The run is judged as it happened. Then each breach is tried against the limits that
        journal/excuses.md proves.
        """
        report, known = check_run(run), Counter[str]()
        parts = report["warnings"], *report["promises"].values()
        findings: Findings = {name: finding for part in parts for name, finding in part.items()}
        findings["late_ready"] = self._late_without_cause(run, known)
        if findings["central_index"]["count"]:
            findings["central_index"] = central_without_cause(Run(run), known)
        if (late := findings["late_receipt"])["count"]:
            findings["late_receipt"] = late_without_cause(
                run, late, self.happening, self._unheard_of(), self._stalls(), known
            )
        if any(findings[kind]["count"] for kind in (LABEL, PERIOD, UNPOOLED)):
            findings |= self._without_cause(run, known)
        if any(findings[kind]["count"] for kind in _OUTDATED):
            findings |= self._outdated_without_cause(run, findings, known)
        wrong = [
            f"{name}: {finding['count']}, such as {finding['examples'][0]}"
            for name, finding in findings.items()
            if finding["count"]
        ]
        wrong += [f"unchecked: {what}" for what in report["unchecked"] if NO_OFFERS in what]
        if unsettled := report["run"]["extra"]["unsettled"]:
            wrong.append(f"unsettled: {unsettled} devices, before any fault")
        last, seconds = slice(-round(CALM_S / 2), None), report["per_second"]
        good, answerable = sum(seconds["good"][last]), sum(seconds["answerable"][last])
        if good < RECOVERED_SHARE * answerable:
            wrong.append(f"unrecovered: {good} good answers to the last {answerable} questions")
        ending = msgspec.json.decode((run / _ENDING).read_bytes(), type=Ending)
        must_end = self.calm_s >= CALM_S + TRUST_S and not ending.may_label
        if must_end and (labelled := self._labelled_at_end(run)):
            wrong.append(f"still_labelled: {labelled} replies, long after the last fault")
        return Verdict(wrong + ending.wrong, known)

    def _labelled_at_end(self, run: Path) -> int:
        """Other labels may rightly last, such as that of an expert who is gone for good."""
        replies = Run(run).read("replies.csv", {}, {"replied_s": float, "reason": str})
        late = replies.filter(replies["replied_s"] > self.seconds - CALM_S / 2)
        return int((late["reason"] == "catching_up").sum())

    def _unheard_of(self) -> list[Event]:
        return [*self.unknown_ways(), *self.mute_phones(beside_a_box=True)]

    def _outdated_without_cause(self, run: Path, before: Findings, known: Counter[str]) -> Findings:
        ways = [*self._unheard_of(), *self.forgotten_ways()]
        judge, left = Judge(Run(run, supposed=ways)), Findings()
        news = News(judge.run, judge.offers, judge.scores, judge.receipts)
        faults = news.faults() | {"superseded": news.superseded() & ~untold(judge)}
        for kind in (kind for kind in _OUTDATED if before[kind]["count"]):
            left[kind] = found(faults[kind], judge.scores.describe)
            if kind == "superseded":
                allow_a_few(left[kind], int(judge.scores.answered.sum()))
            issue = _UNTOLD if kind == "superseded" else _UNHEARD_OF
            known += Counter({f"{issue}: {kind}": before[kind]["count"] - left[kind]["count"]})
        return left

    def _without_cause(self, run: Path, known: Counter[str]) -> Findings:
        breaches, ways = Breaches(run), [*self.unknown_ways()]
        ways_of = {
            way.devices[0]: [w for w in ways if w.devices[0] == way.devices[0]] for way in ways
        }
        for issue, ended in (
            (_UNHEARD_OF, breaches.excuse_unheard(ways_of)),
            (_UNHEARD_OF, breaches.excuse_unpooled(ways)),
            (_UNHEARD_OF, breaches.excuse_cuts(self._unheard_of())),
            ("84, phones with nobody to dial", breaches.excuse_cuts([*self.mute_phones()])),
            (_UNTOLD, breaches.excuse_poor(untold(Judge(Run(run, supposed=self._unheard_of()))))),
        ):
            known.update({f"{issue}: {kind}": count for kind, count in ended.items()})
        return breaches.findings()

    def _stalls(self) -> list[Event]:
        return [e for f in self.happening if f.kind == "starve" for e in f.as_pause().events()]

    def _late_without_cause(self, folder: Path, known: Counter[str]) -> Finding:
        late = self._late_starts(Run(folder), known)
        if late and (stalls := self._stalls()):
            paused = replace(self, faults=[fault.as_pause() for fault in self.faults])
            before, late = late, paused._late_starts(Run(folder, supposed=stalls), Counter())
            known += Counter({f"{STALLED}: late_ready": len(before) - len(late)})
        return listed(late)

    def _late_starts(self, run: Run, known: Counter[str]) -> list[str]:
        late = []
        for start in late_starts(run):
            readies_s = [
                s.to_s for s in run.timeline.starts if s.device == start.device and s.ready
            ]
            to_s = min(start.to_s, run.end_s)
            if self.strands(run.names[start.device], start.from_s, to_s, readies_s):
                known["79, a new device with no seed in reach: late_ready"] += 1
            else:
                late.append(describe_start(run, start))
        return late

    def strands(
        self, name: str, from_s: float, to_s: float, readies_s: Sequence[float] = ()
    ) -> bool:
        """Whether a device knew only its seeds, and had none in reach for a second in time.

        It must not then say that it is ready. `readies_s` is when it did say so.
        Once a seed is in reach, it has the usual 5 s.
        """
        wiped_s = self._blank_since(name, from_s, readies_s)
        if wiped_s is None or any(wiped_s < ready_s <= from_s for ready_s in readies_s):
            return False
        late = {name for fault in self.happening if fault.kind == "add" for name in fault.names}
        seeds = seeds_of([device for device in self.devices if device.name not in late])
        for seed in (seed for seed in seeds if seed != name):
            cuts = [f.span_s for f in self.happening if f.separates(name, seed)]
            reached_s = wiped_s
            for cut_s, healed_s in [*sorted([*cuts, *self._knows_no_quorum(seed)]), (to_s, to_s)]:
                in_time = min(cut_s, from_s + READY_WITHIN_S) - reached_s > TELLING_S
                if in_time or min(cut_s, to_s) - reached_s > READY_WITHIN_S:
                    return False
                reached_s = max(reached_s, healed_s)
        return True

    def _blank_since(self, name: str, by_s: float, readies_s: Sequence[float]) -> float | None:
        """When it was last new or wiped, or got back files that it had saved before it joined."""
        blank_s, saved_blank = None, False
        for fault in sorted(self.happening, key=lambda fault: fault.end_s):
            if name not in fault.names or fault.end_s >= by_s + 1e-3:
                continue
            if fault.kind == "save" and fault.end_s < by_s:
                saved_blank = self.strands(name, fault.end_s, fault.end_s, readies_s)
            elif fault.kind in ("wipe", "add") or (fault.kind == "old_disk" and saved_blank):
                blank_s = fault.end_s
        return blank_s

    def _knows_no_quorum(self, seed: str) -> Iterator[tuple[float, float]]:
        """When every box on a seed's side was wiped, and they are too few to be a quorum.

        That lasts, through any number of cuts, until one of them is joined to another box.
        """
        boxes = {device.name for device in self.devices if device.kind == "fog"}
        cuts = [fault for fault in self.happening if fault.is_cut]
        for wipe in (f for f in self.happening if f.kind == "wipe" and seed in f.names):
            at_s = wipe.end_s
            side = {b for b in boxes if b == seed or _first_contact(cuts, seed, b, at_s) == at_s}
            if boxes - side and 4 * len(side) <= len(boxes) and side <= {*wipe.names}:
                pairs = product(side | {seed}, boxes - side)
                yield at_s, min(_first_contact(cuts, one, other, at_s) for one, other in pairs)


def _alone(name: str, from_s: float, to_s: float) -> list[Event]:
    return [Event(from_s, "partition", (name,)), Event(to_s, "heal", (name,))]


def _first_contact(faults: Sequence[Fault], one: str, other: str, from_s: float) -> float:
    for cut_s, healed_s in sorted(f.span_s for f in faults if f.separates(one, other)):
        from_s = max(from_s, healed_s) if cut_s <= from_s else from_s
    return from_s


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


def _draw_faults(random: Random, devices: list[Device], plots: int) -> list[Fault]:
    # After a quiet start phones are idle, bars are out, and `init` no longer excuses anything.
    at_s = random.choice([1, 1, 1, 1, 45, 45, 45, TRUST_S + 10]) + random.uniform(0, 30)
    singles = random.randint(0, 4) if plots else random.randint(2, 7)
    faults: list[Fault] = []
    while plots or singles:
        is_plot = plots > 0 and random.random() < plots / (plots + singles)
        if is_plot:
            drawn = draw_plot(random, devices, at_s)
        else:
            drawn = [draw_fault(random, devices, at_s, _draw_among(random, faults))]
        if fitting := [fit for fault in drawn if (fit := without_clashes(fault, faults)).names]:
            faults += fitting
            plots, singles = plots - is_plot, singles - (not is_plot)
        if drawn:
            at_s = _draw_next_s(random, drawn[-1])
    return sorted(faults, key=lambda fault: fault.at_s)


def without_clashes(fault: Fault, earlier: Sequence[Fault]) -> Fault:
    taken = {name for other in earlier if fault.clashes(other) for name in other.names}
    return replace(fault, names=tuple(name for name in fault.names if name not in taken))


def _draw_among(random: Random, faults: Sequence[Fault]) -> Sequence[str]:
    """Labels go missing when some of those who were cut off together return and others do not."""
    cuts = [fault for fault in faults if fault.is_cut and len(fault.names) > 1]
    return cuts[-1].names if cuts and random.random() < 0.6 else ()


def _draw_next_s(random: Random, last: Fault) -> float:
    """The next fault begins within the last, around its end, or a while after."""
    within, around = random.uniform(0, min(last.for_s, 40)), last.for_s + random.uniform(-3, 3)
    later = last.for_s + random.choice([10, 10, 10, TRUST_S]) * random.uniform(0.5, 1.2)
    return last.at_s + max(random.choices([within, around, later], [4, 5, 1])[0], 0)


def _add_events(run: Path, events: Sequence[tuple[float, str, tuple[str, ...]]]) -> None:
    with (run / "events.csv").open(newline="", encoding="utf-8") as file:
        header, *rows = csv.reader(file)
    rows += [[f"{at_s:.6f}", action, " ".join(names)] for at_s, action, names in events]
    rows.sort(key=lambda row: float(row[0]))
    with (run / "events.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])
