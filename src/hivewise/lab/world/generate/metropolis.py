"""A large city's bad morning: sleeping phones, routes, failing boxes and a surge, all together."""

from functools import partial
from typing import Final

import numpy as np

from hivewise.lab.world import Floats, Ints, Observations
from hivewise.lab.world.generate import failures, sleep, surges
from hivewise.lab.world.generate.city import City
from hivewise.lab.world.generate.draft import Draft

RUNNING_SHARE: Final = 0.05
RUNS_S: Final = 62.5
"""With that share, 5 million phones wake 4,000 times a second."""
SURGE: Final = 0.7, 0.7 + 1 / 15
"""As shares of the world's length."""
SURGE_WAKINGS: Final = 6.25
"""Times the usual, which wakes 30% of the phones in a minute."""

_OPEN_S: Final = RUNS_S - sleep.FROZEN_AFTER_S


def metropolis(draft: Draft, surges_too: bool = True) -> None:
    city = draft.city
    factor, wakings = (surges.FACTOR, SURGE_WAKINGS) if surges_too else (1, 1)
    if not len(city.boxes):
        raise ValueError("this scenario needs at least one fog box")
    more = (factor - 1) * (SURGE[1] - SURGE[0])
    draft.asked_s = np.zeros(round(len(draft.asked_s) * (1 + more)))
    sleep.in_routes(draft, partial(_take_turns, factor, wakings))
    failures.failing_boxes(draft, city.boxes, _centre(city))


def restarting(city: City) -> list[Ints]:
    """The boxes that will start again from their disks: those that flap, and the district's."""
    _, flapping, _, well = failures.fates(city.boxes)
    return [flapping, failures.district_of(city, well, _centre(city))[0]]


def _centre(city: City) -> Floats:
    """The busiest place of work, which is the same in every part."""
    return np.asarray(city.roads.junction_xy[city.places[0]])


def _take_turns(factor: float, wakings: float, draft: Draft) -> None:
    """Each phone wakes as seldom as it can, so that its links are as old as can be."""
    rng, phones, seconds = draft.rng, draft.city.phones, draft.seconds
    for phone in phones.tolist():
        draft.devices[phone] = draft.devices[phone]._replace(dialable=False)
    gap_s = min(RUNS_S / RUNNING_SHARE / len(phones), _OPEN_S - 2 * sleep.COLD_S)
    extra = int((wakings - 1) * (SURGE[1] - SURGE[0]) * seconds / gap_s)
    surge_s = rng.uniform(*SURGE, min(extra, len(phones) // 3)) * seconds
    wakes_s = np.sort(np.append(np.arange(gap_s - RUNS_S, seconds, gap_s), surge_s))
    waking = np.resize(rng.permutation(phones), len(wakes_s))
    is_new = wakes_s > 0.01
    is_cold = is_new & (rng.random(len(wakes_s)) < sleep.COLD_SHARE)

    draft.happen(0.001, "pause", np.setdiff1d(phones, waking[~is_new]).tolist())
    for phone, at_s, new, cold in zip(waking.tolist(), wakes_s, is_new, is_cold, strict=True):
        if cold:
            draft.happen(at_s, "kill", [phone])
        if new:
            draft.happen(at_s, "start" if cold else "resume", [phone])
        if at_s + RUNS_S < seconds:
            draft.happen(max(at_s + RUNS_S, 0.001), "pause", [phone])

    firsts_s = wakes_s + np.where(is_cold, sleep.COLD_S, sleep.WARM_S)
    at_s = _times(draft, factor)
    last = np.searchsorted(wakes_s, at_s - sleep.COLD_S)
    turn = rng.integers(np.searchsorted(wakes_s, at_s - _OPEN_S), last)
    # A rider opens the app to ask, so the next call of the city becomes that rider's first.
    call = np.searchsorted(at_s, wakes_s[is_new]) - np.arange(is_new.sum())
    call = np.maximum.accumulate(call) + np.arange(len(call))
    first = np.flatnonzero(is_new)[call < len(at_s)]
    call, first = call[: len(first)][firsts_s[first] < seconds], first[firsts_s[first] < seconds]
    at_s[call], turn[call] = firsts_s[first], first
    sleep.ask(draft, at_s, waking[turn], draft.topics.keys())

    live, stride_s = Observations.join(draft.live), seconds + 2 * RUNS_S
    began = np.append(-np.inf, np.sort(waking * stride_s + wakes_s))
    moment = live.device * stride_s + live.at_s
    awake_s = moment - began[np.searchsorted(began, moment) - 1]
    draft.live = [live[(awake_s < _OPEN_S) | (live.device < len(draft.city.boxes))]]


def _times(draft: Draft, factor: float) -> Floats:
    """Of the riders' calls, in order."""
    edges = np.array([0, *SURGE, 1])
    sums = np.append(0, np.cumsum(np.diff(edges) * [1, factor, 1]))
    drawn = np.sort(draft.rng.uniform(0, sums[-1], len(draft.asked_s)))
    return np.asarray(np.interp(drawn, sums, edges * draft.seconds))
