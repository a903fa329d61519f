"""The scenarios. Each alters an ordinary rush hour, at times relative to the run's length."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Final

import numpy as np
from scipy.spatial import KDTree

from hivewise.lab.world import Floats, Ints, Observations
from hivewise.lab.world.generate import failures, losses, sleep, surges
from hivewise.lab.world.generate.city import CLEAR, PAST_WEEKDAYS, RAIN
from hivewise.lab.world.generate.demand import Topics
from hivewise.lab.world.generate.draft import START_MINUTE, STARTING_S, Draft
from hivewise.lab.world.generate.habits import Habits
from hivewise.lab.world.generate.metropolis import metropolis
from hivewise.lab.world.generate.roads import NO_ROAD
from hivewise.model.posterior import STEP

FOG_QUERIES_PER_QUESTION: Final = 0.9
"""What the fog boxes together carry in `rush-hour`. `weak-hubs` leaves them half of it."""
CHURN_A_MINUTE: Final = 0.05
GOODBYE_SHARE: Final = 0.2
OVERLOAD_FACTOR: Final = 6
"""With a base rate of half what the nodes can hold, the surge is three times what they can."""
POCKET_CYCLE_S: Final = 600.0
AWAKE_SHARE: Final = 0.1
STADIUM_ROADS: Final = 5
MAX_QUESTIONS: Final = 200_000_000

_DETOUR_SHARE: Final = 0.76


def _nearest(draft: Draft, devices: Ints, xy: Floats, count: int) -> Ints:
    order: Ints = np.argsort(np.linalg.norm(draft.city.xy[devices] - xy, axis=1))
    return devices[order[:count]]


def _require_fog(draft: Draft) -> Ints:
    if not len(draft.city.boxes):
        raise ValueError("this scenario needs at least one fog box")
    return draft.city.boxes


def _blackout(draft: Draft, return_over_s: float = 0.0) -> None:
    city, rng, boxes = draft.city, draft.rng, _require_fog(draft)
    second = draft.seconds / 180  # the times below are those of the default length
    dead = _nearest(draft, boxes, city.xy[rng.choice(boxes)], round(0.6 * len(boxes)))
    survivors = rng.permutation(np.setdiff1d(boxes, dead))
    wiped, restarted, _ = np.array_split(rng.permutation(dead), 3)
    paused = survivors[: (len(survivors) + 2) // 3]
    everyone = np.arange(len(city.devices))
    district = _nearest(draft, everyone, city.xy[rng.choice(boxes)], len(everyone) // 7 + 1)
    fifth = rng.choice(city.phones, max(1, len(city.phones) // 5), replace=False)

    draft.happen(16 * second, "kill", dead)
    if return_over_s:
        for turn, box in enumerate(rng.permutation(dead).tolist()):
            at_s = 42 * second + return_over_s * turn / len(dead)
            draft.happen(at_s, "wipe" if box in wiped else "start", [box])
    else:
        draft.happen(42 * second, "wipe", wiped)
        draft.happen(42 * second, "start", restarted)
    draft.happen(50 * second, "pause", paused)
    draft.happen(56 * second, "resume", paused)
    draft.happen(70 * second, "partition", district)
    draft.happen(90 * second, "heal", district)
    draft.happen(116 * second, "partition", fifth)
    draft.happen(136 * second, "heal", fifth)

    victims = rng.choice(city.phones, len(city.phones) // 50 + 1, replace=False)
    observed_s = rng.uniform(162 * second, 167 * second, len(victims))
    draft.live.append(draft.backlog(victims, observed_s))
    killed_s = observed_s + rng.uniform(0.02, 0.3, len(victims))
    for victim, at_s in zip(victims.tolist(), killed_s, strict=True):
        draft.happen(at_s, "kill", [victim])
        draft.happen(at_s + 4 * second, "start", [victim])


def _blackout_60(draft: Draft) -> None:
    """The boxes return one by one over half a minute, and phones crash all through the outage."""
    second = draft.seconds / 180
    _blackout(draft, return_over_s=30 * second)
    rng = draft.rng
    busy = {name for event in draft.events if event.action == "kill" for name in event.devices}
    spared = [
        phone for phone in draft.city.phones.tolist() if draft.devices[phone].name not in busy
    ]
    for phone in rng.permutation(spared)[: len(spared) // 10 + 1].tolist():
        at_s = rng.uniform(16 * second, 72 * second)
        draft.happen(at_s, "kill", [phone])
        draft.happen(at_s + rng.uniform(2 * second, 10 * second), "start", [phone])


def _pockets(draft: Draft) -> None:
    """Each phone is awake for one minute in ten, and asks then about the roads of its own trip.

    Half are frozen with no warning. The others are told to stop, and start anew.
    """
    city, rng, phones = draft.city, draft.rng, draft.city.phones
    cycle_s = min(POCKET_CYCLE_S, draft.seconds)
    awake_s = cycle_s * AWAKE_SHARE
    first_s = rng.uniform(-awake_s, cycle_s - awake_s, len(phones))
    wakes_s = first_s[:, None] + cycle_s * np.arange(math.ceil(draft.seconds / cycle_s) + 1)
    for phone, times_s in zip(phones.tolist(), wakes_s.tolist(), strict=True):
        freezes = phone % 2
        if times_s[0] > 0:  # it has been in the network before, as a real rider's phone has
            draft.happen(0.001, "pause" if freezes else "leave", [phone])
        for at_s in times_s:
            if 0 < at_s < draft.seconds:
                draft.happen(at_s, "resume" if freezes else "start", [phone])
            if at_s + awake_s < draft.seconds:
                draft.happen(at_s + awake_s, "pause" if freezes else "leave", [phone])

    # A rider opens the app to ask. One that starts anew asks when it has had time to.
    rider = np.repeat(np.arange(len(phones)), wakes_s.shape[1])
    from_s = wakes_s.ravel() + np.where(phones[rider] % 2, 0.05, min(STARTING_S, awake_s / 2))
    from_s, to_s = from_s.clip(min=0), (wakes_s.ravel() + awake_s - 0.5).clip(max=draft.seconds)
    spells = np.flatnonzero(from_s < to_s)
    lengths_s = (to_s - from_s)[spells]
    more = max(len(draft.asked_s) - len(spells), 0) if len(spells) else 0
    spell = np.append(
        spells, rng.choice(spells, more, p=lengths_s / lengths_s.sum()) if more else []
    )
    spell = spell.astype(np.int64)
    share = np.append(np.zeros(len(spells)), rng.random(more))
    asked_s = (from_s[spell] + share * (to_s - from_s)[spell]).round(5)
    order = np.argsort(asked_s, kind="stable")
    draft.asked_s, rider = asked_s[order], rider[spell][order]
    draft.askers = phones[rider].astype(np.int32)

    routes = city.commutes.route[rider]
    legs = (routes != NO_ROAD).sum(axis=1)
    road = routes[np.arange(len(rider)), (rng.random(len(rider)) * legs).astype(np.int64)]
    road = np.where(legs > 0, road, rng.integers(len(city.roads), size=len(rider)))
    draft.topics = Topics(road, np.full(len(rider), START_MINUTE // 60), np.full(len(rider), CLEAR))

    live = Observations.join(draft.live)
    since_s = (live.at_s - np.pad(first_s, (len(city.boxes), 0))[live.device]) % cycle_s
    draft.live = [live[(since_s < awake_s) | (live.device < len(city.boxes))]]


def _fog_loss(draft: Draft) -> None:
    boxes = _require_fog(draft)
    _, closest = KDTree(draft.city.xy[boxes]).query(draft.city.roads.xy)
    questions = np.bincount(np.asarray(closest)[draft.topics.road], minlength=len(boxes))
    draft.happen(draft.seconds / 2, "kill", [boxes[questions.argmax()]])


def _tenth_lost(draft: Draft) -> None:
    boxes = _require_fog(draft)
    dead = draft.rng.choice(boxes, math.ceil(len(boxes) / 10), replace=False)
    draft.happen(draft.seconds / 2, "kill", dead)


def _weak_hubs(draft: Draft) -> None:
    boxes = _require_fog(draft)
    capacity = max(1, int(draft.rate * FOG_QUERIES_PER_QUESTION / 2 / len(boxes)))
    for box in boxes:
        draft.devices[box] = draft.devices[box]._replace(capacity=capacity)


def _churn(draft: Draft, from_s: float = 0.0) -> None:
    """A tenth of the phones start absent. Whoever has been away longest is the next to join."""
    rng = draft.rng
    phones = rng.permutation(draft.city.phones).tolist()
    spare = len(phones) // 10 + 1
    away, present = deque(phones[:spare]), phones[spare:]
    draft.happen(0, "absent", away)
    joined_s: dict[int, float] = {}
    for at_s in draft.arrivals(CHURN_A_MINUTE * len(present) / 60, from_s, draft.seconds):
        seat = rng.integers(len(present))
        leaver, joiner = present[seat], away[0]
        if at_s - joined_s.get(leaver, -np.inf) > STARTING_S:
            draft.happen(at_s, "leave" if rng.random() < GOODBYE_SHARE else "kill", [leaver])
            draft.happen(at_s, "start", [joiner])
            present[seat], joined_s[joiner] = away.popleft(), at_s
            away.append(leaver)


def _storm(draft: Draft, from_s: float = 0.0) -> None:
    """A front crosses from west to east. Behind it, riders ask about rain and observe it."""
    city, rng = draft.city, draft.rng
    x = city.roads.xy[:, 0]
    wet_s = from_s + (draft.seconds - from_s) * (0.1 + 0.6 * (x - x.min()) / (np.ptp(x) + 1))
    turned = (draft.asked_s > wet_s[draft.topics.road]) & (rng.random(len(draft.asked_s)) < 0.9)
    draft.topics.weather[turned] = RAIN

    # Commuters drive their usual way in the rain.
    count = min(len(city.phones), len(city.roads) // 8 // city.parts) // 2
    drivers = rng.permutation(len(city.phones))[:count]
    routes = city.commutes.route[drivers]
    driver = drivers[np.nonzero(routes != NO_ROAD)[0]]
    road = routes[routes != NO_ROAD].astype(np.int64)
    hour = city.commutes.minute[driver].astype(np.int64) // 60
    topics = Topics(road, hour, np.full(len(road), RAIN))
    _challenge(draft, city.phones[driver], topics, from_s, wet_s)

    # Others take to roads near home that they did not know, before the front and behind it.
    asked = np.unique(draft.topics.keys())
    asked = asked[draft.demand.most_seen(Topics.from_keys(asked)) >= STEP]
    detours = Topics.from_keys(asked[rng.random(len(asked)) < _DETOUR_SHARE / city.parts])
    near_xy = city.roads.xy + rng.normal(0, 300, city.roads.xy.shape)
    _, neighbour = KDTree(city.xy[city.phones]).query(near_xy)
    _challenge(draft, city.phones[np.take(neighbour, detours.road)], detours, from_s, wet_s)
    _churn(draft, from_s)


def _storm_after_calm(draft: Draft) -> None:
    _storm(draft, from_s=draft.seconds / 4)


def _challenge(draft: Draft, phones: Ints, topics: Topics, from_s: float, wet_s: Floats) -> None:
    """Each phone reports at once somewhat more trips than its topic's expert has made.

    Months of trips so arrive in minutes, and experts change in a city of any size.
    """
    rng, count = draft.rng, len(phones)
    trips = np.clip(draft.demand.most_seen(topics) * rng.lognormal(0.6, 0.4, count), STEP + 1, 130)
    share, front_s = rng.random(count), wet_s[topics.road]
    behind_s = front_s + share * 0.25 * (draft.seconds - from_s)
    at_s = np.where(topics.weather == RAIN, behind_s, from_s + share * (front_s - from_s))
    row = np.repeat(np.arange(count), trips.astype(np.int64))
    draft.live.append(
        draft.city.drive(
            phones[row],
            topics.road[row, None].astype(np.int32),
            rng.choice(PAST_WEEKDAYS, len(row)),
            topics.hour[row] * 60 + rng.uniform(0, 60, len(row)),
            rng,
            weather=topics.weather[row],
            at_s=at_s[row],
        )
    )


def _crowd(draft: Draft, experts: int) -> Ints:
    """Sends half of the questions to five back streets. Returns the phones that know them well."""
    city, rng = draft.city, draft.rng
    everywhere = np.arange(len(city.roads))
    seen = draft.demand.most_seen(Topics(everywhere, 0 * everywhere + 8, 0 * everywhere + CLEAR))
    gate = city.roads.xy[rng.integers(len(city.roads))]
    distance_m = np.linalg.norm(city.roads.xy - gate, axis=1)
    roads = np.lexsort((distance_m, np.maximum(seen, 4)))[:STADIUM_ROADS]

    # A few visitors know the streets poorly, so that an answer remains when the experts are gone.
    phones = rng.permutation(city.phones)[: experts + 3]
    trips = np.where(np.arange(len(phones)) < experts, 120.0, 10.0)
    drawn = slice(experts - 1, None)
    city.traffic.noise[phones] = np.where(np.arange(len(phones)) < experts, 1.0, 1.8)
    route = np.tile(roads.astype(np.int32), (len(phones), 1))
    history = city.history(Habits.of(phones[drawn], route[drawn], 505, trips[drawn]), rng)
    draft.history.append(history)
    # The experts share their trips, or their confidences would differ by over 10% by chance.
    shared = history[history.device == phones[experts - 1]]
    draft.history += [
        replace(shared, device=np.full_like(shared.device, phone))
        for phone in phones[: experts - 1]
    ]
    for phone in phones[:experts]:
        draft.devices[phone] = draft.devices[phone]._replace(capacity=200)

    crowd = np.flatnonzero(rng.random(len(draft.asked_s)) < 0.5)
    draft.topics.road[crowd] = rng.choice(roads, len(crowd))
    draft.topics.hour[crowd], draft.topics.weather[crowd] = 8, CLEAR
    return phones[:experts]


def _stadium(draft: Draft) -> None:
    expert = _crowd(draft, experts=1)
    draft.happen(draft.seconds * 0.3, "pause", expert)
    draft.happen(draft.seconds * 0.4, "resume", expert)
    draft.happen(draft.seconds * 0.7, "kill", expert)


def _stadium_shared(draft: Draft) -> None:
    _crowd(draft, experts=5)


def _overload(draft: Draft) -> None:
    extra = (OVERLOAD_FACTOR - 1) * draft.rate
    surge = draft.arrivals(extra, draft.seconds * 3 / 8, draft.seconds * 5 / 8)
    draft.asked_s = np.sort(np.append(draft.asked_s, surge))
    draft.topics = draft.demand.draw(len(draft.asked_s), draft.rng)


def _usual_segments(devices: int) -> int:
    """12,000 for 1,000 devices and 50,000 for 100,000: a larger city is also a denser one."""
    return round(12_000 * math.pow(devices / 1000, 0.55 if devices < 1000 else 0.31))


@dataclass(frozen=True)
class Scenario:
    summary: str
    rate: float
    """Questions a second, for 1,000 devices or more. A smaller city asks in proportion."""
    seconds: float
    alter: Callable[[Draft], object] | None = None
    fog: Callable[[int], int] = lambda devices: max(2, round(0.02 * devices))
    segments: Callable[[int], int] = _usual_segments

    def extent(
        self, devices: int, rate: float | None, seconds: float | None
    ) -> tuple[float, float]:
        """The rate and the length, with the scenario's own in place of None."""
        rate = self.rate * min(1, devices / 1000) if rate is None else rate
        seconds = self.seconds if seconds is None else seconds
        if not (rate >= 0 and 0 < seconds <= 12 * 3600):
            raise ValueError(
                "the rate must be 0 or more, and the length above 0 s and at most 12 hours"
            )
        if rate * seconds > MAX_QUESTIONS:
            raise ValueError(f"a world holds at most {MAX_QUESTIONS:,} questions")
        return rate, seconds


SCENARIOS: Final = {
    "rush-hour": Scenario("An ordinary morning", 5000, 60),
    "blackout": Scenario("60% of the fog boxes die; wipes, pauses, cuts", 10_000, 180, _blackout),
    "blackout-60": Scenario(
        "The same with 60 fog boxes, which all return over 30 s, while phones crash",
        20_000,
        180,
        _blackout_60,
        fog=lambda devices: max(2, round(0.06 * devices)),
    ),
    **{
        f"lose-{percent}": Scenario(
            f"{percent}% of 60 fog boxes die at once",
            20_000,
            30,
            partial(losses.lose, percent / 100),
            fog=lambda devices: max(2, round(0.06 * devices)),
        )
        for percent in (10, 30, 60)
    },
    "fog-loss": Scenario("The fog box nearest most questions dies", 20_000, 60, _fog_loss),
    "tenth-lost": Scenario(
        "One device in six is a fog box, and a tenth of those die",
        2000,
        120,
        _tenth_lost,
        fog=lambda devices: max(2, round(devices / 6)),
    ),
    "weak-hubs": Scenario("Fog boxes can carry half of their usual load", 20_000, 90, _weak_hubs),
    "no-fog": Scenario("Phones alone", 2000, 60, fog=lambda _: 0),
    "two-fog": Scenario(
        "2 fog boxes to 998 phones", 2000, 60, fog=lambda devices: max(1, round(devices / 500))
    ),
    "storm": Scenario("Rain crosses the city while phones come and go", 20_000, 300, _storm),
    "storm-after-calm": Scenario("The storm, after a calm quarter", 20_000, 360, _storm_after_calm),
    "stadium": Scenario("A crowd asks one phone, which pauses and dies", 20_000, 90, _stadium),
    "stadium-shared": Scenario("A crowd asks five equal phones", 20_000, 60, _stadium_shared),
    "overload": Scenario("Six times the rate for a quarter of the run", 2000, 40, _overload),
    "ninefold": Scenario("Nine times as many phones wake and ask", 10, 180, surges.ninefold),
    "churn": Scenario("Half an hour of phones coming and going", 1000, 1800, _churn),
    "pockets": Scenario("Phones are awake for one minute in ten", 10, 1200, _pockets),
    "asleep": Scenario("95% of phones are frozen; a fifth wake cold", 250, 600, sleep.asleep),
    "asleep-routes": Scenario("The same, and riders ask in routes", 250, 600, sleep.in_routes),
    "asleep-news": Scenario("The same, and news contradicts sleepers", 250, 600, sleep.with_news),
    "bad-day": Scenario(
        "Phones sleep; a tenth of the boxes are out, and others flap, stall or return wiped",
        250,
        900,
        failures.bad_day,
        fog=lambda devices: max(2, round(0.1 * devices)),
    ),
    "metropolis": Scenario(
        "The bad day with 500 phones to a box, routes, and a ninefold surge",
        20,
        900,
        metropolis,
        fog=lambda devices: max(2, round(devices / 501)),
        segments=lambda devices: max(200, devices // 10),
    ),
    "metropolis-no-surge": Scenario(
        "The same, for boxes that share processors and so could not bear the surge together",
        20,
        900,
        partial(metropolis, surges_too=False),
        fog=lambda devices: max(2, round(devices / 501)),
        segments=lambda devices: max(200, devices // 10),
    ),
    "dense": Scenario(
        "Hundreds of phones know each busy context, and come and go",
        2000,
        600,
        _churn,
        segments=lambda devices: max(200, devices // 20),
    ),
}
