"""Who was running, and who could reach whom, from the events as they really happened."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from math import inf
from typing import Final, NamedTuple

import numpy as np

from hivewise.lab.check.lookup import Bools, History, Spans, take
from hivewise.lab.check.reach import Reach
from hivewise.lab.world import Event, Floats, Ints
from hivewise.lab.world.blocks import ARROW

STABLE_AFTER_S: Final = 15.0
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
    def __init__(self, events: Sequence[Event], index_of: Mapping[str, int], is_fog: Bools) -> None:
        """Raises KeyError for an unknown name, and ValueError for a block with no direction."""
        events, devices = sorted(events, key=lambda event: event.at_s), len(is_fog)
        self.events = [
            Happening(at_s, action, [index_of[name] for name in names if name != ARROW])
            for at_s, action, names in events
        ]
        life = _Life(devices)
        for at_s, action, names in self.events:
            for device in names:
                life.apply(at_s, action, device)
        life.finish()
        self.starts = life.starts
        self._lives = life
        spans = np.array(life.spans, float).reshape(-1, 3)
        unbroken = (spans[:, 1] == -inf) & (spans[:, 2] == inf)
        self._always_runs = np.isin(np.arange(devices), spans[unbroken, 0])
        device, self._from_s, self._to_s = spans[~unbroken].T
        self._spans = History(device.astype(np.int64), self._from_s)
        wipes = [(d, e.at_s) for e in self.events if e.action == "wipe" for d in e.devices]
        device, self._wiped_s = np.array(wipes, float).reshape(-1, 2).T
        self._wipes = History(device.astype(np.int64), self._wiped_s)
        self.most_disks = int(np.bincount(device.astype(np.int64)).max(initial=0)) + 1
        self.disturbances = [event for event in self.events if _disturbs(event)]
        self.reach = Reach(events, index_of, is_fog, self._runs)

    @cached_property
    def running(self) -> Spans:
        return _spans(self._lives.spans)

    def could_answer(self, devices: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether each was running, starting or leaving at any moment of its window."""
        able, lives = self._always_runs[devices], self._lives
        for spans in (lives.spans, [start[:3] for start in lives.starts], lives.leavings):
            rows = np.flatnonzero(~able)
            able[rows[_spans(spans).within(devices[rows], from_s[rows], to_s[rows])[0]]] = True
        return able

    def _runs(self, devices: Ints, at_s: float) -> Bools:
        moment = np.full(len(devices), at_s)
        return self.running_since(devices, moment, moment) < inf

    def running_at(self, devices: Ints, at_s: float) -> Ints:
        return devices[self._runs(devices, at_s)]

    def running_since(self, devices: Ints, from_s: Floats, to_s: Floats) -> Floats:
        """Since when each device has run without a break. Infinity unless it runs throughout."""
        since_s, rows = np.full(len(devices), -inf), np.flatnonzero(~self._always_runs[devices])
        span = self._spans.latest(devices[rows], from_s[rows])
        lasts = take(self._to_s, span, -inf) > to_s[rows]
        since_s[rows] = np.where(lasts, take(self._from_s, span, inf), inf)
        return since_s

    def end_of_life(self, devices: Ints, at_s: Floats) -> tuple[Floats, Floats]:
        """When each device next stopped, and when it started again after that."""
        stop_s = self._next(("leave", "kill", "wipe"), devices, at_s)
        return stop_s, self._next(("start", "wipe"), devices, np.nextafter(stop_s, -inf))

    def _next(self, actions: Sequence[str], devices: Ints, after_s: Floats) -> Floats:
        rows = [(d, e.at_s) for e in self.events if e.action in actions for d in e.devices]
        device, at_s = np.array(rows, float).reshape(-1, 2).T
        return take(at_s, History(device.astype(np.int64), at_s).following(devices, after_s), inf)

    def disk(self, devices: Ints, at_s: Floats) -> Ints:
        """How many times each device had been wiped before that moment."""
        return self._wipes.count(devices, np.nextafter(at_s, -inf))

    def next_wipe(self, devices: Ints, at_s: Floats) -> Floats:
        return take(self._wiped_s, self._wipes.following(devices, np.nextafter(at_s, -inf)), inf)

    def stable_period(self, from_s: Floats, to_s: Floats) -> Ints:
        """The number of the stable period that holds each window, or -1."""
        times = np.array([-inf, *(event.at_s for event in self.disturbances)])
        period = np.searchsorted(times, to_s, side="right") - 1
        return np.where(from_s - times[period] >= STABLE_AFTER_S, period, -1)


def _spans(rows: Sequence[tuple[int, float, float]]) -> Spans:
    devices, from_s, to_s = np.array(rows, float).reshape(-1, 3).T
    return Spans(devices.astype(np.int64), from_s, to_s)


def _disturbs(event: Happening) -> bool:
    """Bringing the network up before the start is no event."""
    setting_up = event.action in ("absent", "start", "ready")
    return event.at_s > 0 or (event.at_s == 0 and not setting_up)


_NEXT_STATE: Final[Mapping[str, Mapping[str, str]]] = {
    "up": {"pause": "paused"},
    "paused": {"resume": "up"},
    "down": {"start": "starting"},
    "starting": {"ready": "up", "pause": "paused starting"},
    "paused starting": {"resume": "starting", "ready": "paused"},
}
_FROM_ANY_STATE: Final = {"leave": "down", "kill": "down", "absent": "down", "wipe": "starting"}


class _Life:
    """Turns events into the spans in which each device was running, or starting."""

    def __init__(self, devices: int) -> None:
        self._states = [("up", -inf)] * devices
        self.spans: list[tuple[int, float, float]] = []
        self.starts: list[Start] = []
        self.leavings: list[tuple[int, float, float]] = []

    def apply(self, at_s: float, action: str, device: int) -> None:
        state, since_s = self._states[device]
        after = _FROM_ANY_STATE.get(action) or _NEXT_STATE[state].get(action)
        if after is None:
            return
        if action == "leave" and state != "down":
            self.leavings.append((device, at_s, at_s + _LEAVING_S))
        if state == "up" and (action != "absent" or at_s > 0):
            self.spans.append((device, since_s, at_s))
        elif state == "starting":
            self.starts.append(Start(device, since_s, at_s, action == "ready"))
        self._states[device] = after, at_s

    def finish(self) -> None:
        for device in range(len(self._states)):
            self.apply(inf, "kill", device)
