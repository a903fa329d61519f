"""Sorts out a context's trips: which are out of date, which absurd, and which met a stop."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Sequence
from itertools import accumulate
from math import ceil, exp, inf, log, sqrt
from typing import Final

from hivewise.model.estimate import Lull
from hivewise.model.history import Trip
from hivewise.model.posterior import STEP

# Page's cumulative sum finds a lasting change. These three are in deviations.
_ALLOWANCE: Final = 0.6  # that a day may differ by without adding to the sum
_MOST_A_DAY: Final = 2.2  # so that no three days, however bad, are enough
_ALARM: Final = 5.0
_LEAST_DEVIATION: Final = 0.04  # so that on a very steady road a shift of 2% is no change
_CLEAR_RANKS: Final = 3.2  # in deviations of the rank sum, which must confirm an alarm
# A change that the sum has placed wrongly is looked for on every day, so it must be plainer.
_PLAIN_RANKS: Final = 3.5
_PLAIN_CHANGE: Final = log(1.25)
_FEWEST_DAYS: Final = 4  # that can raise the alarm
_FIRST_DAYS: Final = 6  # that set the scale before any day is judged
_LONGEST_SPELL: Final = 12  # days. The end of a longer one is found like any other change
_DAYS_BACK: Final = 6  # that end a spell. Fewer may be a pause in it
_RANKS_BACK: Final = 2.5  # for a return to the earlier level. Four days against six can reach it
_ODD: Final = 0.05  # the share of other days that may lie beyond a spell's median
_LEAP: Final = log(1.4)
_LEAP_DISTANCES: Final = 6.0  # times the earlier days' median distance, or four deviations
_BEFORE_A_LEAP: Final = 5  # days. Among twice as many, one may have been as far off
# A lull is a drop that may be a quiet period, such as school holidays. See journal/lulls.md.
_LONGEST_LULL_DAYS: Final = 105  # a summer of 14 weeks, and a week in which to see its end
_NEW_LULL_DAYS: Final = 21  # most holidays are over by then
_LEAST_LULL: Final = log(1.2)
_LULL_GRID: Final = 0.1  # in log time. No one trip shows on it
_USUAL_DAYS: Final = 25  # before the drop, that say what the road usually takes
_BACK: Final = 4.5  # in log likelihood, for a lull to be over
_MOST_A_DAY_BACK: Final = 2.5  # so that one bad day is not enough

FAR: Final = log(5)  # from the median. Such a trip counts only if others are like it
ORDINARY_WAIT_S: Final = 600  # at a light or a barrier. Longer ones must recur more often
_A_LIGHT_S: Final = 125  # three trips no further apart may differ by one wait
_LONE_RANGES: Final = 3.0  # times the range of the others, beyond the least delay of a stop
_TWO_WILL_DO: Final = range(5, 13)  # trips, among which two are likelier a ferry than faults

_LEAST_IN_A_GROUP: Final = 2  # as one trip alone would be published as it is
_LEAST_MOVING_SHARE: Final = 0.12  # fewer quick trips are taken for outliers
_LEAST_DELAY: Final = log(1.6)  # between the two groups' means
_CLEAR_GAIN: Final = 2.5  # in log likelihood, of two groups over one
_GAIN_IF_FEW: Final = 1 / 40  # times the square of their number, as a few trips can gain no more
# Slow trips as rare as this may be a road's ordinary incidents, so each trip must gain more.
_RARE: Final = 0.2
_GAIN_IF_RARE: Final = 0.3
_GROUP_SQUARES: Final = 0.05  # added to each group's, so that a few close times prove nothing


def counted(trips: list[Trip]) -> list[Trip]:
    """Of sorted trips, those that are neither out of date nor absurd."""
    return _credible(_since_change(trips))


def _credible(trips: list[Trip]) -> list[Trip]:
    low, high = _credible_range(values := sorted([value for _, value in trips]))
    if len(trips) == STEP and exp(values[-1]) - exp(values[0]) <= _A_LIGHT_S:
        return trips  # or else only riders who were lucky at a short road's light would publish
    return [trip for trip in trips if low <= trip[1] <= high]


def lone(values: Sequence[float]) -> float | None:
    """Of a few sorted log times, one that lies far from all the others.

    A quick one must be further off. It is more often the road's own time, and the others' bad luck.
    """
    if STEP <= len(values) < 2 * STEP:
        below, above = values[1] - values[0], values[-1] - values[-2]
        if below > max(above, FAR):
            return values[0]
        if above > min(_LEAST_DELAY + _LONE_RANGES * (values[-2] - values[0]), FAR):
            return values[-1]
    return None


def counted_apart(by_exit: list[list[Trip]]) -> list[list[Trip]]:
    """As `counted`, for each. A turn's queue may look absurd or out of date among all trips.

    A lesser turn may have too few trips to show that the road has changed. So it takes the word of
    the others, unless its later trips are like its earlier ones.
    """
    every = sorted([trip for trips in by_exit for trip in trips])
    current = [_since_change(trips) for trips in by_exit]
    changes = [now[0][0] for n, now in enumerate(current) if len(now) < len(by_exit[n])]
    whole, found = _since_change(every), []
    for trips in current:
        # All trips together also change when the rider only takes to another turn.
        for day in sorted({*changes, whole[0][0]}):
            before, later = [t for t in trips if t[0] < day], [t for t in trips if t[0] >= day]
            if before and (_is_unlike(before, later) if later else day in changes):
                trips = later
        found.append(_credible(trips) if trips else trips)
    return found


def _is_unlike(one: list[Trip], other: list[Trip]) -> bool:
    was, now = [median(sorted([value for _, value in trips])) for trips in (one, other)]
    return abs(now - was) > _PLAIN_CHANGE


def _since_change(trips: list[Trip]) -> list[Trip]:
    """Of sorted trips, those since the road last changed for good.

    Each day counts once, by its median, so one bad day is no change however many saw it. A day is
    scored by its rank among the earlier ones, so a run of red lights is no likelier to raise the
    alarm than a run of ordinary slow days.
    """
    if len(trips) < _BEFORE_A_LEAP + _FEWEST_DAYS:
        return trips
    starts, days = by_day(trips)
    earlier = first = 0
    while change := _first_change(days[first:]) or _change_back(days[earlier:first], days[first:]):
        earlier, first = first, first + change
    # The way back from a short spell is no leap, so the days before that are looked at too.
    recent = min(first, max(len(days) - _LONGEST_SPELL - _DAYS_BACK - _FEWEST_DAYS, 0))
    if leap := _leap(days[recent:]):
        # A backlog's last step may bring three of the earlier days. Three others must then go too.
        first = max(first, recent + leap, 2 * STEP)
    is_recent = trips[-1][0] - trips[starts[first]][0] <= _LONGEST_LULL_DAYS
    if first and is_recent and (back := _end_of_lull(days[:first][-_USUAL_DAYS:], days[first:])):
        return _since_change(trips[: starts[first]] + trips[starts[first + back] :])
    return trips[starts[first] :]


def by_day(trips: list[Trip]) -> tuple[list[int], list[float]]:
    """Of sorted trips: the place of each day's first, and each day's median."""
    starts = [n for n, (day, _) in enumerate(trips) if not n or day != trips[n - 1][0]]
    return starts, [
        (trips[(start + end) // 2][1] + trips[(start + end - 1) // 2][1]) / 2
        for start, end in zip(starts, [*starts[1:], len(trips)], strict=True)
    ]


def lull_of(every: list[Trip], now: list[Trip]) -> Lull | None:
    """If the road has lately dropped to the level of the trips that count `now`.

    It goes back through each change, since a summer may empty the road in stages.
    """
    today, level = now[-1][0], median(sorted(by_day(now)[1]))
    most, is_new = 0.0, False
    while (lasted := today - now[0][0]) <= _LONGEST_LULL_DAYS:
        earlier = every[: bisect_left(every, (now[0][0], -inf))]
        if len(earlier) < _BEFORE_A_LEAP:
            break
        now = _since_change(earlier)
        # A short spell of roadworks is not the usual time, and nor is the lull's own beginning.
        usual = min([median(sorted(by_day(one)[1][-_USUAL_DAYS:])) for one in (earlier, now)])
        if usual - level >= _LEAST_LULL:
            # Long roadworks end at the time that most days have had. That needs no label.
            is_unusual = median(sorted(by_day(earlier)[1])) - level >= _LEAST_LULL
            most = max(most, usual - level)
            is_new = is_new or (is_unusual and lasted < _NEW_LULL_DAYS)
    factor = round(exp(ceil(most / _LULL_GRID + 0.5) * _LULL_GRID), 2)
    return Lull(factor, is_new) if most else None


def _end_of_lull(earlier: Sequence[float], days: Sequence[float]) -> int:
    """Of the days since a drop, the first of the latest ones that are back as before, or 0.

    That level is known already, so two clear days are enough. Each day adds its log likelihood.
    """
    usual, first, best = median(sorted(earlier)), 0, _BACK
    for start in range(max(_FEWEST_DAYS - 1, len(days) - _LONGEST_SPELL), len(days) - 1):
        level = median(sorted(days[:start]))
        if (gap := usual - level) < _LEAST_LULL:
            continue
        squares = sum([(day - level) ** 2 for day in days[:start]]) + _GROUP_SQUARES
        says = [(day - level - gap / 2) * gap * start / squares for day in days[start:]]
        gain = sum([max(min(say, _MOST_A_DAY_BACK), -_MOST_A_DAY_BACK) for say in says])
        if gain > best:
            first, best = start, gain
    return first


def _leap(days: Sequence[float]) -> int:
    """The first of the latest days, if those lie far beyond the earlier ones, or else 0.

    Ranks among a few weeks' days cannot prove that, however far it is. A run of red lights that
    is taken for a leap ends with the next green ones.
    """
    for start in range(
        max(_BEFORE_A_LEAP, len(days) - _LONGEST_SPELL), len(days) - _FEWEST_DAYS + 1
    ):
        if abs(days[start] - days[start - 1]) < _LEAP / 2:
            continue
        before, since = days[:start], days[start:]
        usual = median(sorted(before))
        gap = median(sorted(since)) - usual
        if abs(gap) > max(
            _LEAP, _LEAP_DISTANCES * median(sorted([abs(d - usual) for d in before]))
        ):
            far = [(day - usual) / gap > 0.5 for day in days]
            lasts = all(far[start : start + _FEWEST_DAYS]) and sum(far[start:]) >= len(since) - 1
            if lasts and far[-1] and sum(far[:start]) <= (start >= 2 * _BEFORE_A_LEAP):
                return start
    return 0


def _first_change(days: Sequence[float]) -> int:
    """The first day of a run that raises the alarm, or 0."""
    usual = sorted(days[:_FIRST_DAYS])
    rise = fall = 0.0
    rose = fell = _FIRST_DAYS
    alarmed = 0  # where the latest run to raise the alarm began
    for end, value in enumerate(days[_FIRST_DAYS:], _FIRST_DAYS + 1):
        rank = (bisect_left(usual, value) + bisect_right(usual, value) + 1) / (2 * len(usual) + 2)
        most = min(abs(value - usual[len(usual) // 2]) / _LEAST_DEVIATION, _MOST_A_DAY)
        off = 4.91 * (rank**0.14 - (1 - rank) ** 0.14)  # Tukey's form of the normal quantile
        off = most if off > most else -most if off < -most else off
        if (rise := rise + off - _ALLOWANCE) <= 0:
            rise, rose = 0.0, end
        if (fall := fall - off - _ALLOWANCE) <= 0:
            fall, fell = 0.0, end
        if rise >= _ALARM or fall >= _ALARM:
            start = rose if rise > fall else fell
            if abs(rank_sum(days[:start], days[start:end])) >= _CLEAR_RANKS:
                return max(start, _placed(days, start))
            alarmed = start
        # Days join the scale only once they are in no run, or a run would excuse itself.
        for settled in days[len(usual) : min(rose, fell)]:
            insort(usual, settled)
    return _placed(days, alarmed) if alarmed else 0


def _placed(days: Sequence[float], start: int) -> int:
    """The first day of the change behind a run that began at `start`, or 0 if none is plain.

    A run that opened by chance may still be open when the road changes. The change then falls
    within that run, and not at its start. If it has ended since, the later days would blur it.
    """
    if lasting := _plainest_change(days, _PLAIN_RANKS):
        return lasting
    usual = median(sorted(days[:start]))
    sums = accumulate([value - usual for value in days[start:]])
    gains = [total * total / count for count, total in enumerate(sums, 1)]
    return _plainest_change(days[: start + gains.index(max(gains)) + 1], _CLEAR_RANKS)


def _plainest_change(days: Sequence[float], least_ranks: float) -> int:
    """The day that best parts them into two levels, or 0 if those are not plainly apart."""
    ordered, count = sorted(days), len(days)
    least, most = ordered[_FEWEST_DAYS - 1], ordered[-_FEWEST_DAYS]
    sums = list(accumulate([min(max(value, least), most) for value in days]))
    first, best = 0, 0.0
    for start in range(_FIRST_DAYS, count - _FEWEST_DAYS + 1):
        off = sums[start - 1] - sums[-1] * start / count
        if (gain := off * off / (start * (count - start))) > best:
            first, best = start, gain
    before, since = sorted(days[:first]), sorted(days[first:])
    if not first or abs(median(since) - median(before)) < _PLAIN_CHANGE:
        return 0
    return first if abs(rank_sum(before, since)) >= least_ranks else 0


def _change_back(earlier: Sequence[float], days: Sequence[float]) -> int:
    """Of the days since a change, the first that is back at the earlier level, or 0.

    A short spell has too few days to set a scale of its own, so the earlier level stands in.
    """
    if not earlier:
        return 0
    usual, first, best = median(sorted(earlier)), 0, _RANKS_BACK
    for start in range(_FEWEST_DAYS, min(_LONGEST_SPELL, len(days) - _DAYS_BACK) + 1):
        spell, since = sorted(days[:start]), sorted(days[start:])
        level, now = median(spell), median(since)
        is_back = abs(now - level) >= max(_PLAIN_CHANGE, 2 * abs(now - usual))
        lasts = sum([abs(day - now) < abs(day - level) for day in since]) >= _DAYS_BACK
        if is_back and lasts and is_odd(level, earlier) and is_odd(level, since):
            ranks = abs(rank_sum(spell, since))
            if ranks > best:
                first, best = start, ranks
    return first


def is_odd(level: float, days: Sequence[float]) -> bool:
    """Whether nearly all of the days lie to one side of it. A run of red lights is not odd."""
    above = sum([value > level for value in days])
    return min(above, len(days) - above) <= _ODD * len(days)


def rank_sum(before: Sequence[float], since: Sequence[float]) -> float:
    """Mann and Whitney's statistic, in deviations."""
    usual, pairs = sorted(before), len(before) * len(since)
    above = sum([bisect_left(usual, value) + bisect_right(usual, value) for value in since]) / 2
    return (above - pairs / 2) / sqrt(pairs * (len(before) + len(since) + 1) / 12)


def _credible_range(values: Sequence[float]) -> tuple[float, float]:
    """Of sorted log times, the least and greatest that count.

    One trip far from the rest is a fault, such as a timer left running. Several are the road.
    """
    middle = median(values)
    low, high = middle - FAR, middle + FAR
    if low <= values[0] and values[-1] <= high:
        return low, high
    least_if_long = 2 if len(values) in _TWO_WILL_DO else max(3, len(values) / 20)
    for value in values:
        if middle - FAR <= value <= middle + FAR:
            continue
        alike = bisect_right(values, value + FAR / 2) - bisect_left(values, value - FAR / 2)
        long = exp(value) - exp(middle) > ORDINARY_WAIT_S
        if alike >= (least_if_long if long else 2):
            low, high = min(low, value - FAR / 2), max(high, value + FAR / 2)
    return low, high


def slowest_moving(values: Sequence[float], fewest: int) -> float:
    """Of sorted log times, the greatest that met no stop.

    That is the last of all, unless there are the `fewest` or more, and they fit a quick and a slow
    group far better than one.
    """
    count, last = len(values), values[-1]
    if count < fewest or values[-_LEAST_IN_A_GROUP] - values[0] < _LEAST_DELAY:
        return last
    sums = list(accumulate(values))
    squares = list(accumulate([value * value for value in values]))

    def fit(size: int, total: float, square: float) -> float:
        variance = (square - total * total / size + _GROUP_SQUARES) / size
        return size * log(size * size / variance) / 2

    best = fit(count, sums[-1], squares[-1]) + min(_CLEAR_GAIN, _GAIN_IF_FEW * count**2)
    for quick in range(
        max(_LEAST_IN_A_GROUP, round(_LEAST_MOVING_SHARE * count)), count - _LEAST_IN_A_GROUP + 1
    ):
        slow, total, square = count - quick, sums[quick - 1], squares[quick - 1]
        if (sums[-1] - total) / slow - total / quick >= _LEAST_DELAY:
            both = fit(quick, total, square) + fit(slow, sums[-1] - total, squares[-1] - square)
            both -= _GAIN_IF_RARE * count if slow < _RARE * count else 0
            if both > best and values[quick] > values[quick - 1]:
                best, last = both, values[quick - 1]
    return last


def median(ordered: Sequence[float]) -> float:
    # The statistics module would cost every node its imports: decimal and fractions.
    return (ordered[len(ordered) // 2] + ordered[(len(ordered) - 1) // 2]) / 2
