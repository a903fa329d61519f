"""Which days of the week differ among a context's trips. See journal/weekdays.md.

Each date counts once, by its median, so one bad Wednesday proves nothing however many saw it.
"""

from bisect import bisect_left
from collections import Counter
from math import comb, inf, log
from typing import Final

from hivewise.model.estimate import EVERY_DAY, MOST_ODD_DAYS
from hivewise.model.history import Trip
from hivewise.model.posterior import STEP
from hivewise.model.sifting import by_day, is_odd, median, rank_sum

_LEAST_GAP: Final = log(1.2)
_RANKS: Final = (2.6, 3.2)
"""In deviations of the rank sum: between just two days, and for the best of several splits."""
# A few dates cannot reach that. They must lie wholly apart, and seldom do so by luck at a light.
_WIDE_GAP: Final = log(1.4)
_WIDE_DISTANCES: Final = 6.0  # times the dates' mean distance from their own day's median
_LUCK: Final = 0.03
_RECENT_DAYS: Final = (56, 28)
_LATELY: Final = 10  # dates, which decide whose figures are the usual ones


def bit_of(day: int) -> int:
    """Of a date's ordinal: its bit in a mask of the days of the week."""
    return 1 << (day - 1) % 7


def made_on(mask: int, trips: list[Trip]) -> list[Trip]:
    return trips if mask == EVERY_DAY else [trip for trip in trips if bit_of(trip[0]) & mask]


def only_day(trips: list[Trip]) -> int:
    """The bit of the day of the week that has nearly all of the dates, or 0.

    Any other pattern is kept back, since it would be the same under each of a rider's aliases.
    """
    dates = {day for day, _ in trips}
    bits = [bit_of(day) for day in dates]
    if len(set(bits)) > STEP:
        return 0
    bit, most = Counter(bits).most_common(1)[0]
    others = len(dates) - most
    return bit if most >= STEP * (others + 1) and others < STEP else 0


def known_days(trips: list[Trip]) -> int:
    """The mask of the days with a step's worth of dates, or 0 if the rest have as many together."""
    counts = Counter([bit_of(day) for day in {day for day, _ in trips}])
    rare = sum([count for count in counts.values() if count < STEP])
    return 0 if rare >= STEP else sum([bit for bit, count in counts.items() if count >= STEP])


def unlike_days(every: list[Trip], current: list[Trip]) -> list[int]:
    """Masks that part the week, with the usual days first, or none if the days are alike.

    A change of the road may hide a difference among `every` trip, and the `current` may be few.
    A day that has only begun to differ shows in the latest weeks alone.
    """
    odd = _odd_days(every, []) or (_odd_days(current, []) if len(current) < len(every) else [])
    for days in _RECENT_DAYS:
        usual = made_on(EVERY_DAY - sum(odd), every)
        first = bisect_left(usual, (every[-1][0] - days + 1, -inf))
        if first >= 2 * STEP:
            recent = usual[first:]
            odd += [m for m in _odd_days(recent, odd) if _is_new(made_on(m, recent), usual[:first])]
    return [EVERY_DAY - sum(odd), *odd] if odd else []


def _is_new(trips: list[Trip], earlier: list[Trip]) -> bool:
    """On a road that has had such times all along, a few on one day are luck at its lights."""
    return is_odd(median(sorted(by_day(trips)[1])), by_day(earlier)[1])


def _odd_days(trips: list[Trip], known: list[int]) -> list[int]:
    """Masks of further groups of days, beside the `known` ones, of which it is given no trips."""
    if len(trips) < 2 * STEP:
        return []
    starts, levels = by_day(trips)
    bits = [bit_of(trips[start][0]) for start in starts]
    units: dict[int, list[float]] = {}
    for place, bit in enumerate(bits):
        units.setdefault(bit, []).append(levels[place])
    # Rare days go together, as holidays do. The side that one fell on alone would show its trip.
    rare = [level for own in units.values() if len(own) < STEP for level in own]
    units = {bit: own for bit, own in units.items() if len(own) >= STEP}
    if len(rare) >= STEP:
        units[EVERY_DAY - sum(known) - sum(units)] = rare
    odd: list[int] = []
    while len(known) + len(odd) < MOST_ODD_DAYS and (side := _plainest_side(units)):
        other = sum(units) - side
        lately = sum([bool(bit & side) - bool(bit & other) for bit in bits[-_LATELY:]])
        in_all = sum([bool(bit & side) - bool(bit & other) for bit in bits])
        odd.append(other if (lately or in_all) > 0 else side)
        units = {mask: own for mask, own in units.items() if not mask & odd[-1]}
    return odd


def _plainest_side(units: dict[int, list[float]]) -> int:
    """The mask of the quicker days, or 0 if no split is plain."""
    ranked = sorted([(median(sorted(own)), mask) for mask, own in units.items()])
    if len(ranked) < 2 or ranked[-1][0] - ranked[0][0] < _LEAST_GAP:
        return 0
    distances = [abs(level - middle) for middle, mask in ranked for level in units[mask]]
    side, best, scatter = 0, 0.0, sum(distances) / len(distances)
    for cut in range(1, len(ranked)):
        quick = sorted([level for _, mask in ranked[:cut] for level in units[mask]])
        slow = sorted([level for _, mask in ranked[cut:] for level in units[mask]])
        ranks, ways = rank_sum(quick, slow), comb(len(ranked), cut)
        is_plain = ranks >= _RANKS[len(ranked) > 2] or _are_wholly_apart(quick, slow, ways, scatter)
        if is_plain and ranks > best and median(slow) - median(quick) >= _LEAST_GAP:
            side, best = sum([mask for _, mask in ranked[:cut]]), ranks
    return side


def _are_wholly_apart(quick: list[float], slow: list[float], ways: int, scatter: float) -> bool:
    is_rare = quick[-1] < slow[0] and ways <= _LUCK * comb(len(quick) + len(slow), len(slow))
    return is_rare and median(slow) - median(quick) > max(_WIDE_GAP, _WIDE_DISTANCES * scatter)
