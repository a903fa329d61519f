"""Who was running, and who could reach whom, from the events as they really happened."""

from collections.abc import Mapping, Sequence
from math import inf
from typing import Final, NamedTuple

import numpy as np

from hivewise.lab.check.lookup import Bools, History, take
from hivewise.lab.world import Floats, Ints

STABLE_AFTER_S: Final = 15.0
DOUBT_S: Final = 120.0
"""For this long, a cut-off node's offer still calls for a label."""


class Happening(NamedTuple):
    at_s: float
    action: str
    devices: Sequence[int]


class Cut(NamedTuple):
    from_s: float
    to_s: float
    inside: Bools


class Start(NamedTuple):
    device: int
    from_s: float
    to_s: float
    """When it reported ready, or was stopped or paused before it had."""
    ready: bool


class Timeline:
    def __init__(self, events: Sequence[Happening], devices: int) -> None:
        self.events = sorted(events, key=lambda event: event.at_s)
        self.cuts = _cuts(self.events, devices)
        life = _Life(devices)
        for at_s, action, names in self.events:
            for device in names:
                life.apply(at_s, action, device)
        life.finish()
        self.starts = life.starts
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

    def running_since(self, devices: Ints, from_s: Floats, to_s: Floats) -> Floats:
        """Since when each device has run without a break. Infinity unless it runs throughout."""
        since_s, rows = np.full(len(devices), -inf), np.flatnonzero(~self._always_runs[devices])
        span = self._spans.latest(devices[rows], from_s[rows])
        lasts = take(self._to_s, span, -inf) > to_s[rows]
        since_s[rows] = np.where(lasts, take(self._from_s, span, inf), inf)
        return since_s

    def disk(self, devices: Ints, at_s: Floats) -> Ints:
        """How many times each device had been wiped before that moment."""
        return self._wipes.count(devices, np.nextafter(at_s, -inf))

    def next_wipe(self, devices: Ints, at_s: Floats) -> Floats:
        return take(self._wiped_s, self._wipes.following(devices, np.nextafter(at_s, -inf)), inf)

    def reachable(self, askers: Ints, devices: Ints, from_s: Floats, to_s: Floats) -> Bools:
        apart = np.zeros(len(askers), bool)
        for cut in self.cuts:
            during = (cut.from_s <= to_s) & (from_s < cut.to_s)
            apart |= during & (cut.inside[askers] != cut.inside[devices])
        return ~apart

    def heard_of(
        self,
        askers: Ints,
        devices: Ints,
        since_s: Floats,
        window: tuple[Floats, Floats],
        grace_s: float,
    ) -> Bools:
        """Whether the asker's side should know, in the window, of an offer that stands `since_s`.

        It should once the device has been reachable for the grace, until a separation has lasted
        longer than `DOUBT_S`. Cuts that overlap make one separation.
        """
        from_s, to_s = window
        known = np.zeros(len(askers), bool)
        parted_s, rejoined_s = np.full((2, len(askers)), -inf)
        for cut in self.cuts:
            apart = (cut.from_s <= to_s) & (cut.inside[askers] != cut.inside[devices])
            anew = apart & (cut.from_s > rejoined_s)
            together_s = np.minimum(cut.from_s, from_s) - np.maximum(rejoined_s, since_s)
            known |= anew & (together_s >= grace_s)
            parted_s[anew] = cut.from_s
            rejoined_s[apart] = np.maximum(rejoined_s[apart], cut.to_s)
            known &= ~apart | (np.minimum(rejoined_s, to_s) <= parted_s + DOUBT_S)
        together_s = from_s - np.maximum(rejoined_s, since_s)
        heard: Bools = known | (rejoined_s <= from_s) & (together_s >= grace_s)
        return heard

    def stable_period(self, from_s: Floats, to_s: Floats) -> Ints:
        """The number of the stable period that holds each window, or -1."""
        times = np.array([-inf, *(event.at_s for event in self.disturbances)])
        period = np.searchsorted(times, to_s, side="right") - 1
        return np.where(from_s - times[period] >= STABLE_AFTER_S, period, -1)


def _disturbs(event: Happening) -> bool:
    """Bringing the network up before the start is no event."""
    setting_up = event.action in ("absent", "start", "ready")
    return event.at_s > 0 or (event.at_s == 0 and not setting_up)


def _cuts(events: Sequence[Happening], devices: int) -> list[Cut]:
    cuts: list[Cut] = []
    standing: dict[frozenset[int], list[int]] = {}
    for at_s, action, names in events:
        if action == "partition":
            standing.setdefault(frozenset(names), []).append(len(cuts))
            cuts.append(Cut(at_s, inf, np.isin(np.arange(devices), names)))
        elif action == "heal" and (same := standing.get(frozenset(names))):
            oldest = same.pop(0)
            cuts[oldest] = cuts[oldest]._replace(to_s=at_s)
    return cuts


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

    def apply(self, at_s: float, action: str, device: int) -> None:
        state, since_s = self._states[device]
        after = _FROM_ANY_STATE.get(action) or _NEXT_STATE[state].get(action)
        if after is None:
            return
        if state == "up":
            self.spans.append((device, since_s, at_s))
        elif state == "starting":
            self.starts.append(Start(device, since_s, at_s, action == "ready"))
        self._states[device] = after, at_s

    def finish(self) -> None:
        for device in range(len(self._states)):
            self.apply(inf, "kill", device)
