"""Phones as their systems run them: frozen, but for a glance now and then."""

from collections.abc import Callable
from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np

from hivewise.lab.world import Floats, Ints, Observations
from hivewise.lab.world.generate.city import CLEAR, PAST_WEEKDAYS
from hivewise.lab.world.generate.demand import Topics
from hivewise.lab.world.generate.draft import START_MINUTE, STARTING_S, Draft
from hivewise.lab.world.generate.roads import NO_ROAD
from hivewise.model.posterior import STEP

GLANCE_EVERY_S: Final = 660.0
OPEN_S: Final = 20.0
FROZEN_AFTER_S: Final = 10.0
BACKGROUND_EVERY_S: Final = 900.0
BACKGROUND_S: Final = 5.0
"""With the glances, that has a phone running for 5% of the time."""
COLD_SHARE: Final = 0.2
ROUTE_LEGS: Final = 80
IN_ROUTES_SHARE: Final = 0.8
CHANGED_ROADS: Final = 20
WITNESSES: Final = 3
SLOWER: Final = 2.0

WARM_S, COLD_S = 0.05, 1.0
"""From a waking to its first question."""


class _Glances(NamedTuple):
    phone: Ints
    from_s: Floats
    to_s: Floats


def asleep(draft: Draft) -> _Glances:
    """Riders ask as they open the app, and while it is open. No phone can be dialled."""
    if not len(draft.city.boxes):
        raise ValueError("this scenario needs at least one fog box")
    rng, live = draft.rng, Observations.join(draft.live)
    observed, is_awake = live.by_device(len(draft.devices)), live.device < len(draft.city.boxes)
    opened: list[tuple[int, float, float]] = []
    for phone in draft.city.phones.tolist():
        draft.devices[phone] = draft.devices[phone]._replace(dialable=False)
        spells, rows = _spells(draft, begins_open=not opened), observed[phone]
        if not spells or spells[0][0] > 0:  # it has been in the network before
            draft.happen(0.001, "pause", [phone])
        for from_s, to_s, glances_s in spells:
            is_cold = rng.random() < COLD_SHARE
            if from_s > 0 and is_cold:  # the system ended the frozen app at some unknown time
                draft.happen(from_s, "kill", [phone])
            if from_s > 0:
                draft.happen(from_s, "start" if is_cold else "resume", [phone])
            if to_s < draft.seconds:
                draft.happen(to_s, "pause", [phone])
            is_awake[rows] |= (from_s < live.at_s[rows]) & (
                live.at_s[rows] < to_s - BACKGROUND_S / 2
            )
            first_s = from_s + (COLD_S if is_cold else WARM_S)
            opened += [
                (phone, max(s, first_s, 0), min(s + OPEN_S, draft.seconds)) for s in glances_s
            ]
    phones, starts_s, ends_s = np.array([row for row in opened if row[1] < row[2]]).T
    glances, count = _Glances(phones.astype(np.int64), starts_s, ends_s), len(draft.asked_s)
    lengths_s = ends_s - starts_s
    firsts = rng.permutation(np.flatnonzero(starts_s > 0))[:count]
    later = rng.choice(len(phones), count - len(firsts), p=lengths_s / lengths_s.sum())
    at_s = np.append(starts_s[firsts], rng.uniform(starts_s[later], ends_s[later]))
    ask(draft, at_s, glances.phone[np.append(firsts, later)], draft.topics.keys())
    draft.live = [live[is_awake]]
    return glances


def _spells(draft: Draft, begins_open: bool) -> list[tuple[float, float, list[float]]]:
    """When one phone runs, and when its app is opened in each such spell."""
    rng, lasts_s = draft.rng, OPEN_S + FROZEN_AFTER_S
    count = rng.poisson((draft.seconds + lasts_s) / GLANCE_EVERY_S)
    jobs_s = np.arange(rng.uniform(0, BACKGROUND_EVERY_S), draft.seconds, BACKGROUND_EVERY_S)
    opens_s = rng.uniform(-lasts_s, draft.seconds, count).tolist() + [0.0] * begins_open
    runs = [(s, s + lasts_s, [s]) for s in opens_s]
    spells: list[tuple[float, float, list[float]]] = []
    for from_s, to_s, glances_s in sorted(runs + [(s, s + BACKGROUND_S, []) for s in jobs_s]):
        if spells and from_s <= spells[-1][1] + 0.5:
            spells[-1] = spells[-1][0], max(spells[-1][1], to_s), spells[-1][2] + glances_s
        elif to_s > 0.01:
            spells.append((from_s if from_s > 0.01 else -lasts_s, to_s, glances_s))
    return spells


def ask(draft: Draft, at_s: Floats, askers: Ints, keys: Ints) -> None:
    order = np.argsort(at_s, kind="stable")
    draft.asked_s, draft.askers = at_s[order].round(5), askers[order].astype(np.int32)
    draft.topics = Topics.from_keys(keys[order])


def in_routes(draft: Draft, riders: Callable[[Draft], object] = asleep) -> None:
    """Most questions are the legs of somebody's way to work, which are all asked at once."""
    city, rng, total = draft.city, draft.rng, len(draft.asked_s)
    routes = city.commutes.route[:, :ROUTE_LEGS]
    legs = (routes != NO_ROAD).sum(axis=1)
    longest = np.argsort(-legs, kind="stable")[: len(legs) // 4 + 1]
    chosen = rng.choice(longest, int(IN_ROUTES_SHARE * total / legs[longest].mean()))
    calls = max(total - legs[chosen].sum(), 0) + len(chosen)
    draft.asked_s, draft.topics = np.zeros(calls), draft.demand.draw(calls, rng)
    riders(draft)
    assert draft.askers is not None
    is_route, sizes = rng.permutation(calls) < len(chosen), np.ones(calls, np.int64)
    sizes[is_route] = legs[chosen]
    road = routes[chosen][routes[chosen] != NO_ROAD].astype(np.int64)
    keys = draft.topics.keys().repeat(sizes)
    keys[is_route.repeat(sizes)] = Topics(
        road, 0 * road + START_MINUTE // 60, 0 * road + CLEAR
    ).keys()
    ask(draft, draft.asked_s.repeat(sizes), draft.askers.repeat(sizes).astype(np.int64), keys)


def with_news(draft: Draft) -> None:
    """The most asked roads now take twice as long. Three riders say so in the first third."""
    city, rng, glances = draft.city, draft.rng, asleep(draft)
    told_s = glances.from_s + STARTING_S
    early = np.flatnonzero((told_s < draft.seconds / 3) & (told_s < glances.to_s))
    early = early[np.unique(glances.phone[early], return_index=True)[1]]
    keys, counts = np.unique(draft.topics.keys(), return_counts=True)
    changed = Topics.from_keys(keys[np.argsort(-counts, kind="stable")[:CHANGED_ROADS]])
    history = draft.history[0]
    for road, hour, weather in zip(changed.road, changed.hour, changed.weather, strict=True):
        knowing = history.device[history.segment == city.roads.ids[road]]
        strangers = early[~np.isin(glances.phone[early], knowing)]
        trips = rng.permutation(strangers)[:WITNESSES].repeat(STEP)
        usual = city.drive(
            glances.phone[trips],
            np.full((len(trips), 1), road, np.int32),
            np.resize([*PAST_WEEKDAYS[STEP - 2 :: -1], 0], len(trips)),
            hour * 60 + rng.uniform(0, 59, len(trips)),
            rng,
            weather=np.full(len(trips), weather),
            at_s=told_s[trips],
        )
        draft.live.append(replace(usual, seconds=usual.seconds * SLOWER))
    draft.slower[changed.road] = SLOWER
