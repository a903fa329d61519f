"""Who was running, and who could reach whom, from the events as they really happened."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property
from math import inf
from typing import Final, NamedTuple

import numpy as np

from hivewise.lab.check.lookup import Bools, History, Parts, Spans, joined_parts, take
from hivewise.lab.check.reach import Reach
from hivewise.lab.world import STARTS, Event, Floats, Ints
from hivewise.lab.world.blocks import ARROW

STABLE_AFTER_S: Final = 15.0
OLD_TABLES: Final = "old_tables"
"""The event of a stopped node that gets back old files about the network, but keeps its trips."""
_LEAVING_S: Final = 10.0
"""A node that is asked to leave may answer for this long, if its machine is busy."""


class Happening(NamedTuple):
    at_s: float
    action: str
    devices: Sequence[int]


class Start(NamedTuple):
    device: int
    from_s: float
    to_s: float
    """When it reported ready, or was stopped or paused before it had."""
    ready: bool


class Timeline:
    def __init__(
        self,
        events: Sequence[Event],
        index_of: Mapping[str, int],
        is_fog: Bools,
        deposits: Bools,
        supposed: Sequence[Event] = (),
    ) -> None:
        """Raises KeyError for an unknown name, and ValueError for a block with no direction.

        Cuts and pauses that are `supposed` change who runs, and who reaches whom. They end no
        stable period.
        """
        self.events = _happenings(events, index_of)
        events = sorted([*events, *supposed], key=lambda event: event.at_s)
        lived = _happenings(events, index_of) if supposed else self.events
        life = _Life(lived, np.ones(len(is_fog), bool))
        self.starts, self._leavings = life.starts, life.leavings
        self._running, self._always_runs = life.running, life.always_runs
        self.running_since = life.running_since
        self._is_fog = is_fog
        device, self._wiped_s = self._when(("wipe",))
        self._wipes = History(device, self._wiped_s)
        self.most_disks = int(np.bincount(device).max(initial=0)) + 1
        self.disturbances = [event for event in self.events if _disturbs(event)]
        self._disturbed_s = np.array([-inf, *_unsettling(self.disturbances, is_fog, deposits)])
        self.reach = Reach(events, index_of, is_fog, self._runs)

    @cached_property
    def running(self) -> Spans:
        return Spans(*self._running)

    def could_answer(self, devices: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether each was running, starting or leaving at any moment of its window."""
        able = self._always_runs[devices]
        starting = _parts([start[:3] for start in self.starts])
        for device, start_s, end_s in (self._running, starting, _parts(self._leavings)):
            rows = np.flatnonzero(~able)
            theirs = np.isin(device, devices[rows])
            spans = Spans(device[theirs], start_s[theirs], end_s[theirs])
            able[rows[spans.within(devices[rows], from_s[rows], to_s[rows])[0]]] = True
        return able

    def count_running(self, devices: Ints, to_s: Floats, for_s: float) -> Ints:
        """How many of these had run without a break for so long, at each moment."""
        whose, starts_s, ends_s = self._running
        spans = np.isin(whose, devices) & (starts_s + for_s < ends_s)
        begun = np.searchsorted(np.sort(starts_s[spans]), to_s - for_s, side="right")
        return begun - np.searchsorted(np.sort(ends_s[spans]), to_s, side="right")

    def _runs(self, devices: Ints, at_s: float) -> Bools:
        moment = np.full(len(devices), at_s)
        return self.running_since(devices, moment, moment) < inf

    def running_at(self, devices: Ints, at_s: float) -> Ints:
        return devices[self._runs(devices, at_s)]

    @cached_property
    def in_fleet_since(self) -> Callable[[Ints, Floats, Floats], Floats]:
        """As `running_since`, but a phone that is paused counts."""
        return _Life(self.events, self._is_fog).running_since

    def end_of_life(self, devices: Ints, at_s: Floats) -> tuple[Floats, Floats]:
        """When each device next stopped, and when it started again after that."""
        stop_s = self._next(("leave", "kill", "wipe"), devices, at_s)
        return stop_s, self.next_start(devices, np.nextafter(stop_s, -inf))

    def next_start(self, devices: Ints, after_s: Floats) -> Floats:
        return self._next(STARTS, devices, after_s)

    def next_loss(self, devices: Ints, after_s: Floats) -> Floats:
        """When each was next erased or restored, and so may have lost observations."""
        return self._next(("erase", "restore"), devices, after_s)

    def next_disk(self, devices: Ints, after_s: Floats) -> Floats:
        """When each was next wiped or restored, and so forgot what it had been told."""
        return self._next(("wipe", "restore", OLD_TABLES), devices, after_s)

    def together(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Parts:
        """The parts of each window in which both of a pair ran, and were in reach."""
        rows, from_s, to_s = self.reach.spans(one, other).within(np.arange(len(one)), from_s, to_s)
        for devices in one, other:
            kept, from_s, to_s = self.running.within(devices[rows], from_s, to_s)
            rows = rows[kept]
        return rows, from_s, to_s

    def unsaved(self, devices: Ints, at_s: Floats) -> Bools:
        """Whether a restore put back a copy from before each moment."""
        return self._next(("restore",), devices, at_s) < self._next(("save",), devices, at_s)

    def revoked_s(self, devices: Ints, at_s: Floats) -> Floats:
        """When the key was revoked that each device had at that moment."""
        revoked, when_s = self._when(("revoke",))
        if not len(revoked):
            return np.full(len(devices), inf)
        keys = History(revoked * self.most_disks + self.disk(revoked, when_s), when_s)
        theirs = devices * self.most_disks + self.disk(devices, at_s)
        return take(when_s, keys.following(theirs, np.full(len(devices), -inf)), inf)

    def next_running(self, devices: Ints, after_s: Floats) -> Floats:
        return self._next(("ready", "resume"), devices, after_s)

    def _next(self, actions: Sequence[str], devices: Ints, after_s: Floats) -> Floats:
        if not len(devices):
            return after_s
        device, at_s = self._when(actions)
        return take(at_s, History(device, at_s).following(devices, after_s), inf)

    def _when(self, actions: Sequence[str]) -> tuple[Ints, Floats]:
        rows = [(d, e.at_s) for e in self.events if e.action in actions for d in e.devices]
        device, at_s = np.array(rows, float).reshape(-1, 2).T
        return device.astype(np.int64), at_s

    def disk(self, devices: Ints, at_s: Floats) -> Ints:
        """How many times each device had been wiped before that moment."""
        return self._wipes.count(devices, np.nextafter(at_s, -inf))

    def next_wipe(self, devices: Ints, at_s: Floats) -> Floats:
        return take(self._wiped_s, self._wipes.following(devices, np.nextafter(at_s, -inf)), inf)

    def stable_period(self, from_s: Floats, to_s: Floats) -> Ints:
        """The number of the stable period that holds each window, or -1."""
        times = self._disturbed_s
        period = np.searchsorted(times, to_s, side="right") - 1
        return np.where(from_s - times[period] >= STABLE_AFTER_S, period, -1)


def _happenings(events: Sequence[Event], index_of: Mapping[str, int]) -> list[Happening]:
    return [
        Happening(at_s, action, [index_of[name] for name in names if name != ARROW])
        for at_s, action, names in sorted(events, key=lambda event: event.at_s)
    ]


def _parts(rows: Sequence[tuple[int, float, float]]) -> Parts:
    devices, from_s, to_s = np.array(rows, float).reshape(-1, 3).T
    return devices.astype(np.int64), from_s, to_s


def _disturbs(event: Happening) -> bool:
    """Bringing the network up before the start is no event. Nor is `OLD_TABLES`."""
    if event.action == OLD_TABLES:
        return False
    setting_up = event.action in ("absent", "start", "ready")
    return event.at_s > 0 or (event.at_s == 0 and not setting_up)


def _unsettling(events: Sequence[Happening], is_fog: Bools, deposits: Bools) -> Iterator[float]:
    """When stable periods end. Depositing phones may come and go, and under 1% of the boxes."""
    lately, few = deque[tuple[float, int]](), is_fog.sum() / 100
    for at_s, action, devices in events:
        if action not in _COMINGS_AND_GOINGS:
            yield at_s
            continue
        boxes = [device for device in devices if is_fog[device]]
        lately += ((at_s, box) for box in boxes)
        while lately and lately[0][0] <= at_s - STABLE_AFTER_S:
            lately.popleft()
        is_live = any(not (is_fog[device] or deposits[device]) for device in devices)
        if is_live or (boxes and len({box for _, box in lately}) >= few):
            yield at_s


_COMINGS_AND_GOINGS: Final = "leave", "kill", "pause", "resume", "start", "ready"
_NEXT_STATE: Final[Mapping[str, Mapping[str, str]]] = {
    "up": {"pause": "paused"},
    "paused": {"resume": "up"},
    "down": {"start": "starting", "restore": "starting"},
    "starting": {"ready": "up", "pause": "paused starting"},
    "paused starting": {"resume": "starting", "ready": "paused"},
}
_FROM_ANY_STATE: Final = {
    "leave": "down",
    "kill": "down",
    "absent": "down",
    "wipe": "starting",
    "revoke": "revoked",
}


class _Life:
    """Turns events into the spans in which each device was running, or starting."""

    def __init__(self, events: Sequence[Happening], pauses: Bools) -> None:
        """A pause stops only the devices in `pauses`. One that is revoked is out until wiped."""
        self._states: dict[int, tuple[str, float]] = {}
        self._spans: list[tuple[int, float, float]] = []
        self.starts: list[Start] = []
        self.leavings: list[tuple[int, float, float]] = []
        for at_s, action, devices in events:
            for device in devices:
                if pauses[device] or action not in ("pause", "resume"):
                    self._apply(at_s, action, device)
        for device in self._states:
            self._apply(inf, "kill", device)
        everyone = np.arange(len(pauses))
        untouched = np.setdiff1d(everyone, list(self._states), assume_unique=True)
        always = np.full(len(untouched), inf)
        self.running = joined_parts([_parts(self._spans), (untouched, -always, always)])
        whose, from_s, to_s = self.running
        broken = (from_s > -inf) | (to_s < inf)
        self.always_runs = np.isin(everyone, whose[~broken])
        self._from_s, self._to_s = from_s[broken], to_s[broken]
        self._broken = History(whose[broken], self._from_s)

    def running_since(self, devices: Ints, from_s: Floats, to_s: Floats) -> Floats:
        """Since when each device has run without a break. Infinity unless it runs throughout."""
        since_s, rows = np.full(len(devices), -inf), np.flatnonzero(~self.always_runs[devices])
        span = self._broken.latest(devices[rows], from_s[rows])
        lasts = take(self._to_s, span, -inf) > to_s[rows]
        since_s[rows] = np.where(lasts, take(self._from_s, span, inf), inf)
        return since_s

    def _apply(self, at_s: float, action: str, device: int) -> None:
        state, since_s = self._states.get(device, ("up", -inf))
        if state == "revoked" and action != "wipe":
            return
        after = _FROM_ANY_STATE.get(action) or _NEXT_STATE[state].get(action)
        if after is None:
            return
        if action == "revoke":  # it still answers whoever has not heard
            self.leavings.append((device, at_s, inf))
        if action == "leave" and state != "down":
            self.leavings.append((device, at_s, at_s + _LEAVING_S))
        if state == "up" and (action != "absent" or at_s > 0):
            self._spans.append((device, since_s, at_s))
        elif state == "starting":
            self.starts.append(Start(device, since_s, at_s, action == "ready"))
        self._states[device] = after, at_s
