"""How long a road takes at present, from the vehicles that a fog box has just timed.

Each vehicle joins one batch, with others that took its exit, and a batch gives one rounded *level*.
All that is published comes from the levels, so comparing any two values shows no more than those.
A bus may join a second batch, if it is among three slow ones in a row.
A level has secret noise, or a reader who knew the batch's other vehicles could time the last.
journal/now.md has the measurements behind the constants.
"""

from collections import Counter
from functools import reduce
from math import exp, log
from random import Random
from typing import Annotated, Final

import msgspec

from hivewise.model.context import MODES, TRANSIT
from hivewise.model.estimate import Consensus, Estimate
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.posterior import STEP
from hivewise.model.stops import log_mean_s

LASTS_S: Final = 900.0
"""A vehicle that left the road longer ago starts nothing, and a road this quiet has no `now`."""
BUS_LASTS_S: Final = 2100.0
"""The same for buses, which are few: half an hour, and some minutes for their times to come in."""
AHEAD_S: Final = 1800.0
"""It says nothing of a leg that begins later than this."""
STALE_S: Final = 150.0
"""An exit's level that is this much older than another's may have missed a jam's start or end."""
FIRST_BATCH: Final = 5
_GRID: Final = 0.1  # in log time, as are the next five
_LONE: Final = 0.2
"""A batch's slowest counts as at most this far behind the next, so that one long wait is hidden."""
_NOISE: Final = 0.2
"""The most, either way, for a batch of three. Vehicles that agree need none."""
_LEAP: Final = 0.55
"""A level this far from the earlier ones replaces them: a jam has begun, or has cleared."""
_STEADY: Final = 0.25
"""A batch that spans no more shows which way a mixed one was going, and replaces it."""
_USUAL: Final = 0.1
"""Even a steady road strays by this much with no lasting cause."""
_TOGETHER: Final = 2.0
"""Vehicles that follow each other share their luck, so it takes this many to be worth one."""
_FADE_S: Final = 900.0
_MOST_VEHICLES: Final = 24
"""All earlier levels weigh at most as much as these, so a busy road follows a change too."""

Passing = tuple[float, float, int | None]
"""When a vehicle left the road, the seconds that it took, and any number for its exit."""


class Now(msgspec.Struct, frozen=True, array_like=True, gc=False):
    seconds: Annotated[float, msgspec.Meta(ge=MIN_SECONDS / 2, le=2 * MAX_SECONDS)]
    vehicles: Annotated[int, msgspec.Meta(ge=1, le=1 << 20)]
    """How many it is worth. Earlier ones count for less."""
    age_ms: Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]
    """Since its last batch."""
    node: str = ""
    exit: int | None = None
    """The road that all these vehicles turned into. With none, it is of all the road's."""


class Level(msgspec.Struct, frozen=True, gc=False):
    """The batches so far. Times are by any clock that nobody can set."""

    log_s: float
    vehicles: float
    at: float
    is_mixed: bool = False
    """It is of one batch, whose vehicles differ as those before and in a jam do."""
    lasts_s: float = LASTS_S

    def as_of(self, at: float) -> Now | None:
        if at >= self.at + self.lasts_s:
            return None
        seconds = float(f"{exp(self.log_s):.3g}")
        return Now(seconds, round(self.vehicles), int(1000 * max(at - self.at, 0.0)))


Levels = dict[int | None, Level]
"""One road's, by exit."""


def lasts_s_of(mode: int) -> float:
    return BUS_LASTS_S if MODES[mode] in TRANSIT else LASTS_S


def with_vehicles(
    levels: Levels, waiting: list[Passing], at: float, random: Random, lasts_s: float = LASTS_S
) -> tuple[Levels, list[Passing]]:
    """The levels once these are in batches, and those of them that are too few for one."""
    waiting = sorted([one for one in waiting if at < one[0] + lasts_s], key=lambda one: one[0])
    levels = {exit: level for exit, level in levels.items() if at < level.at + lasts_s}
    first = FIRST_BATCH if lasts_s == LASTS_S else STEP
    if len(waiting) < (STEP if levels else first):
        return levels, waiting
    exits = [exit for exit, count in Counter([one[2] for one in waiting]).items() if count >= STEP]
    if not exits and len(waiting) >= first:
        exits, waiting = [None], [(left_at, seconds, None) for left_at, seconds, _ in waiting]
    for exit in exits:
        start, own = 0, [one for one in waiting if one[2] == exit]
        for end in range(STEP + len(own) % STEP, len(own) + 1, STEP):
            new, start = _with_batch(levels.get(exit), own[start:end], at, random), end
            levels[exit] = msgspec.structs.replace(new, lasts_s=lasts_s)
    return levels, [one for one in waiting if one[2] not in exits]


def with_buses(
    levels: Levels, waiting: list[Passing], last: list[Passing], at: float, random: Random
) -> tuple[Levels, list[Passing]]:
    """The same, but a jam need not wait for a batch of its own, which may be half an hour away.

    The `last` three make one at once if each is far slower than the level. So no one bus decides.
    """
    levels, waiting = with_vehicles(levels, waiting, at, random, BUS_LASTS_S)
    if len(last) == STEP and at < last[0][0] + BUS_LASTS_S and levels:
        level = levels.get(last[-1][2]) or max(levels.values(), key=lambda one: one.at)
        if log(min([one[1] for one in last])) > level.log_s + _LEAP * (not level.is_mixed):
            jam, waiting = with_vehicles({}, last, at, random, BUS_LASTS_S)
            levels |= jam
    return levels, waiting


def of_all(levels: Levels, at: float) -> Now | None:
    """Whichever way the vehicles went."""
    lasting = [level for level in levels.values() if at < level.at + level.lasts_s]
    if not lasting:
        return None
    last = max(lasting, key=lambda level: level.at)
    current = [o for o in lasting if o.at > last.at - STALE_S or abs(o.log_s - last.log_s) <= _LEAP]
    return reduce(_joined, current).as_of(at)


def as_percent(now: Now, usual: Estimate | None) -> Now | None:
    """Of a box's usual time. Riders may know better than it how a split road's pieces differ."""
    if usual is None or any(days.own for days in usual.weekdays):
        return None
    return _at(now, 100 * now.seconds / log_mean_s(usual.seconds, usual.stops))


def from_percent(now: Now, pooled: Consensus | None) -> Now | None:
    usual_s = 0.0 if pooled is None else log_mean_s(pooled.seconds, pooled.stops)
    return _at(now, now.seconds / 100 * usual_s)


def for_its_turn(now: Now, pooled: Consensus | None) -> Now | None:
    """A time of all exits tells of one turn only by as much as no mix of turns could explain."""
    if now.exit is not None or pooled is None or pooled.turns_s is None:
        return now
    usual_s = min(max(now.seconds, pooled.turns_s[0]), pooled.turns_s[1])
    if usual_s == now.seconds or not usual_s > 0:
        return None
    return _at(now, log_mean_s(pooled.seconds, pooled.stops) * now.seconds / usual_s)


def _at(now: Now, seconds: float) -> Now | None:
    seconds = float(f"{seconds:.3g}")
    is_possible = MIN_SECONDS <= seconds <= MAX_SECONDS
    return msgspec.structs.replace(now, seconds=seconds) if is_possible else None


def _with_batch(before: Level | None, batch: list[Passing], at: float, random: Random) -> Level:
    logs = sorted([log(seconds) for _, seconds, _ in batch])
    logs[-1] = min(logs[-1], logs[-2] + _LONE)
    span = logs[-1] - logs[0]
    noise = random.uniform(-1, 1) * min(max(2 * (span - _GRID), 0.0), _NOISE)
    mean = (sum(logs) + STEP * noise) / len(logs)
    # Whole minutes, or its age would say when the last vehicle left.
    left_at = at - max(at - batch[-1][0], 0.0) // 60 * 60
    new = Level(round(mean / _GRID) * _GRID, len(logs), left_at, span > _LEAP)
    if before is None:
        return new
    has_changed = abs(new.log_s - before.log_s) > _LEAP or (before.is_mixed and span <= _STEADY)
    return new if has_changed and left_at > before.at - 60 else _joined(before, new)


def _joined(before: Level, new: Level) -> Level:
    latest = max(new.at, before.at)
    old, added = (one.vehicles * exp((one.at - latest) / _FADE_S) for one in (before, new))
    log_s = (old * before.log_s + added * new.log_s) / (old + added)
    return Level(log_s, min(old + added, _MOST_VEHICLES), latest, lasts_s=new.lasts_s)


def factor_over(ratio: float, spread: float, vehicles: int, age_s: float, ahead_s: float) -> float:
    """What to multiply a typical time by, for a leg that begins `ahead_s` after the present.

    `ratio` is `now` over that time, and `spread` the deviation of the road's log times.
    A difference that chance could explain counts for nothing, and a large one nearly in full.
    """
    delay, chance = log(ratio), _USUAL**2 + spread**2 * _TOGETHER / vehicles
    if delay * delay <= chance or not -LASTS_S < ahead_s < AHEAD_S:
        return 1.0
    left = exp(-age_s / _FADE_S) * (1 - max(ahead_s, 0.0) / AHEAD_S)
    return exp((delay - chance / delay) * left)
