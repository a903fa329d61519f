"""Mixes the figures of experts who have passed the vote. journal/pool.md has the measurements.

No device shows a lone stop. The pool adds back those that are likely to be hidden, going by the
stops that other experts show and by what the map marks.
"""

from math import e, exp, fsum, hypot, inf, log, pi, sqrt
from typing import Final

from msgspec.structs import astuple

from hivewise.model.choosing import count_of, fade_of
from hivewise.model.citymap import Segment
from hivewise.model.confidence import DRIFT, NORMAL_90, idle_of, significant
from hivewise.model.estimate import Consensus, Figures, Stops
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.rounding import COUNTS
from hivewise.model.stops import expected_on, hidden_share, is_sound, mixed, times_with, unseen_part

_LEAST_ERROR: Final = 0.02  # a claimed standard error is held between these two
_MOST_ERROR: Final = 0.3
LEAST_DOUBT: Final = _LEAST_ERROR**2
FEW_POOLED: Final = 6
"""A router that brings no more experts may have picked the most confident, who are steadiest."""
_NARROWER: Final = 0.98  # than one expert's interval, which allows for the error of its own time
_OWN_ERROR: Final = 0.16  # the further part of a moving spread that pooling removes
_SURELY_APART: Final = 2.5  # standard errors of the deviation between experts
_TWO_KINDS: Final = 0.2  # a deviation between riders that is more than their own pace
_HELD: Final = log(1.6)
_TO_JUDGE_TRIPS: Final = 24  # the others need this many to hold one expert's stops down,
_TO_JUDGE_STOPS: Final = 4.5  # or to expect this many. Two or more then happen 19 times in 20
_LONE_DELAY_S: Final = 30.0  # the most that stops add to an average trip, on one expert's word
_NEARLY_NONE: Final = 0.25  # of the way between the two groups, within which a time is of one
_NEARLY_ALL: Final = 0.95  # a share of stops beyond which the wait is just the road's time
_PRIOR_TRIPS: Final = 4  # what the map's mark is worth
_MOST_LONGER: Final = 3.0  # times its wait, on the word of riders who show no stops
_ABOVE_MEDIAN: Final = 1.5  # the median of three trips holds the shorter of two waits
_ROUNDS: Final = 3  # in which the share of stops and the hidden ones that it implies settle


class Opinion:
    """One expert's figures in log time. A peer may send any finite numbers."""

    def __init__(self, figures: Figures, place: int, jam: bool) -> None:
        low, time, high = sorted([_log(figures.low_s), _log(figures.seconds), _log(figures.high_s)])
        error = max(exp(min(figures.entropy, 1e2)) / sqrt(2 * pi * e), _LEAST_ERROR)
        self.figures: Figures = figures
        self.place: int = place
        """Among all the context's experts, by confidence."""
        self.jam: bool = jam
        self.time: float = time
        self.low: float = low
        self.high: float = high
        self.doubt: float = min(error, _MOST_ERROR) ** 2
        """The variance of the error in `time`."""
        self.own_doubt: float = error**2
        """With no cap: doubt does not excuse an expert, but it does weaken its word on others."""
        self.idle: int = idle_of(figures)
        self.fade: float = fade_of(self.idle)
        self.count: int = count_of(figures)
        stops = figures.stops
        self.stops: Stops | None = stops if stops is not None and is_sound(stops) else None
        # The time of the trips that met no stop, and their interval's reach each way.
        self.moving: float = time
        self.below: float = time - low
        self.above: float = high - time
        if self.stops is not None:
            self.moving = log(self.stops.moving_s)
            self.below = self.above = NORMAL_90 * self.stops.moving_spread
        # For the vote.
        self.alike: int = 1
        """The riders of few trips who say much the same, itself included."""
        self.lucky_by: int = 0
        """A bit for each witness among whose trips its few may lie by luck."""


def _log(seconds: float) -> float:
    return log(min(max(seconds, MIN_SECONDS), float(MAX_SECONDS)))


def pooled(opinions: list[Opinion], road: Segment | None) -> Consensus:
    quickest = min(opinions, key=lambda one: one.moving)
    prior = expected_on(road, exp(quickest.moving), 0.0)
    if len(opinions) == 1 and (prior is None or quickest.stops is not None):
        only = quickest.figures
        times_s = only.seconds, only.low_s, only.high_s
        return Consensus(*times_s, 1, only.stops, False, quickest.count, quickest.jam)
    if (seen := stops_seen(opinions) or (prior and _as_met(prior, opinions))) is None:
        return _plain(opinions)
    moving = [o for o in opinions if o.stops is not None or stopped_share(o, seen) < _NEARLY_NONE]
    # The vote was on whole times, so the moving ones have yet to be held near each other.
    usual = sorted([o.moving for o in moving])[len(moving) // 2] if moving[2:] else moving[0].moving
    times = [(min(max(o.moving, usual - _HELD), usual + _HELD), *_reaches(o, seen)) for o in moving]
    time, below, above = _middle(moving, times)
    showing = sum([o.stops is not None for o in moving]) / len(moving)
    narrower = 1 - _OWN_ERROR * (1 - 1 / len(moving)) * min(2 * showing, 1.0)
    # A time from fewer trips may hold a stop.
    sure = [n for n, o in enumerate(moving) if o.count >= COUNTS[2]] or [0]
    pace = _pace_spread([moving[n] for n in sure], [times[n][0] for n in sure], time)
    spread = min(hypot(narrower * (below + above) / (2 * NORMAL_90), pace), 1.0)
    if (stops := _stops(opinions, seen, prior, exp(time), spread)) is None:
        return _plain(opinions)
    stops = Stops(*[significant(figure) for figure in astuple(stops)])
    median, low, high = [log(time_s) for time_s in times_with(stops)]
    # Where about half of all trips stop, a mixture's median can lie far from each expert's.
    median = min(max(median, min([o.time for o in opinions])), max([o.time for o in opinions]))
    return consensus_of(opinions, median, min(low, median), max(high, median), stops, pace)


def consensus_of(
    opinions: list[Opinion], time: float, low: float, high: float, stops: Stops | None,
    pace: float = 0.0,
) -> Consensus:  # fmt: skip
    # One that three others come near, in trips or in certainty, has won partly by luck.
    first = opinions[0]
    near = [o for o in opinions[1:] if 2 * o.count >= first.count or o.doubt <= 2 * first.doubt]
    alike = [o for o in opinions if (o.stops is None) == (stops is None)]
    jammed = sum([o.count if o.jam else -o.count for o in alike])
    return Consensus(
        significant(exp(time)),
        significant(exp(low)),
        significant(exp(high)),
        len(opinions),
        stops,
        len(near) >= 3,
        sum([o.count for o in opinions]),
        jammed > 0,
        pace_spread=round(pace, 3),
        divided=pace > _TWO_KINDS or (stops is not None and _are_of_a_few(stops, opinions)),
    )


def _are_of_a_few(stops: Stops, opinions: list[Opinion]) -> bool:
    met = [o for o in opinions if o.stops is not None or stopped_share(o, stops) > _NEARLY_NONE]
    matter = stops.share * stops.wait_s > _NEARLY_NONE * stops.moving_s
    return matter and 0 < 2 * sum([o.count for o in met]) < sum([o.count for o in opinions])


def stopped_share(one: Opinion, seen: Stops) -> float:
    """How far its time lies from the quick group that others see toward their slow one."""
    quick, slow = log(seen.moving_s), log(seen.moving_s + seen.wait_s)
    return min(max((one.time - quick) / max(slow - quick, 1e-9), 0.0), 1.0)


def _plain(opinions: list[Opinion]) -> Consensus:
    times = [(o.time, o.time - o.low, o.high - o.time) for o in opinions]
    time, below, above = _middle(opinions, times)
    pace = _pace_spread(opinions, [o.time for o in opinions], time)
    below, above = hypot(below, NORMAL_90 * pace), hypot(above, NORMAL_90 * pace)
    return consensus_of(opinions, time, time - below, time + above, None, pace)


def _pace_spread(opinions: list[Opinion], times: list[float], middle: float) -> float:
    """How far their log times differ by more than chance, and than their intervals allow for."""
    if len(opinions) == 1:
        return 0.0
    weights = _weights(opinions)
    squares = _mean(weights, [(time - middle) ** 2 for time in times], 0.0, _HELD**2)
    # A few trips that hold stops have a wider interval than their claimed doubt implies.
    doubts = [max(o.own_doubt, (o.above / NORMAL_90) ** 2 / o.count) for o in opinions]
    chance = _mean(weights, doubts, 0.0, inf)
    freedom = len(opinions) - 1
    surely = (1 + _SURELY_APART / sqrt(2 * freedom)) ** 2
    seen = squares * len(opinions) / freedom
    return sqrt(seen - surely**2 * chance**2 / seen) if seen > surely * chance else 0.0


def _weights(opinions: list[Opinion]) -> list[float]:
    """By certainty and by age. The surest counts as the next does."""
    least = sorted([o.doubt - DRIFT**2 * o.idle for o in opinions])[1]
    return [o.fade / max(o.doubt, least + DRIFT**2 * o.idle) for o in opinions]


def _middle(
    opinions: list[Opinion], times: list[tuple[float, float, float]]
) -> tuple[float, float, float]:
    """Of their times and reaches."""
    if len(opinions) == 1:
        return times[0]
    weights = _weights(opinions)
    time = _mean(weights, [one[0] for one in times], -inf, inf)
    below, above = [one[1] for one in times], [one[2] for one in times]
    narrower = _NARROWER
    if len(opinions) > FEW_POOLED:  # each has also allowed for how few its own trips are
        narrower /= sqrt(1 + len(opinions) / sum([2 * o.count for o in opinions]))
    return time, narrower * _reach(weights, below), narrower * _reach(weights, above)


def _reach(weights: list[float], reaches: list[float]) -> float:
    """One expert cannot make the interval useless."""
    return _mean(weights, reaches, 0.0, 2 * sorted(reaches)[-2])


def _mean(weights: list[float], values: list[float], least: float, most: float) -> float:
    total = 0.0
    for place, value in enumerate(values):
        total += weights[place] * (least if value < least else most if value > most else value)
    return total / fsum(weights)


def stops_seen(opinions: list[Opinion]) -> Stops | None:
    """The stops of those who show any, by their numbers of trips."""
    if not (shown := [(o.count, o.stops) for o in opinions if o.stops is not None]):
        return None
    trips = sum([count for count, _ in shown])
    moving = fsum([count * log(stops.moving_s) for count, stops in shown]) / trips
    spread = fsum([count * stops.moving_spread for count, stops in shown]) / trips
    return mixed([(count / trips, stops) for count, stops in shown], exp(moving), spread)


def _as_met(prior: Stops, opinions: list[Opinion]) -> Stops:
    """The map cannot know how long the wait is. Riders most of whose few trips waited show it."""
    slow = [o for o in opinions if stopped_share(o, prior) > 1 - _NEARLY_NONE]
    waits_s = [prior.wait_s, *[_ABOVE_MEDIAN * (exp(o.time) - prior.moving_s) for o in slow]]
    longer = min(max(fsum(waits_s) / len(waits_s) / prior.wait_s, 1.0), _MOST_LONGER)
    wait_s, deviation_s = longer * prior.wait_s, longer * prior.wait_deviation_s
    return Stops(prior.share, wait_s, deviation_s, prior.moving_s, prior.moving_spread)


def _reaches(one: Opinion, seen: Stops) -> tuple[float, float]:
    """Of its moving trips. An interval with no stops may hold one that could not be set apart."""
    if one.stops is not None or not seen.moving_spread:
        return one.below, one.above
    lone = hidden_share(seen.share, one.count) * log(1 + seen.wait_s / seen.moving_s) ** 2
    own = (one.below + one.above) / (2 * NORMAL_90)
    reach = NORMAL_90 * sqrt(
        max(own**2 - unseen_part(seen) * lone, min(own, seen.moving_spread) ** 2)
    )
    return reach, reach


def _stops(
    opinions: list[Opinion], seen: Stops, prior: Stops | None, moving_s: float, spread: float
) -> Stops | None:
    """By the number of trips. An expert that shows no stops may have met none, some or all."""
    views = [o.stops or _implied(o, seen, moving_s, None) for o in opinions]
    delays_s = [view.share * view.wait_s for view in views]
    most_s, most_trips = inf, COUNTS[-1]
    longest = delays_s.index(max(delays_s))
    others = sum([o.count for n, o in enumerate(opinions) if n != longest and o.count > COUNTS[0]])
    if others >= _TO_JUDGE_TRIPS or others * views[longest].share >= _TO_JUDGE_STOPS:
        most_s = max(2 * sorted(delays_s)[-2], _LONE_DELAY_S)
        most_trips = sorted([o.count for o in opinions])[-2]
    weights = [o.fade * min(o.count, most_trips) for o in opinions]
    trips, share = fsum(weights), _mean(weights, [view.share for view in views], 0.0, 1.0)
    if share > _NEARLY_ALL:
        return None
    for _ in range(_ROUNDS if delays_s[longest] <= most_s else 0):
        if prior is not None:
            share = (trips * share + _PRIOR_TRIPS * prior.share) / (trips + _PRIOR_TRIPS)
        views = [o.stops or _implied(o, seen, moving_s, share) for o in opinions]
        share = _mean(weights, [view.share for view in views], 0.0, 1.0)
    if delays_s[longest] > most_s:
        weights[longest] *= most_s / delays_s[longest]
    return mixed([(weights[n] / trips, view) for n, view in enumerate(views)], moving_s, spread)


def _implied(one: Opinion, seen: Stops, moving_s: float, usual: float | None) -> Stops:
    """The stops behind a time that is published without any.

    Given the road's `usual` share of them, it allows for a lone trip of the other group.
    """
    share = stopped_share(one, seen)
    unseen = unseen_part(seen)
    if share < _NEARLY_NONE:
        share = 0.0 if usual is None else unseen * hidden_share(usual, one.count)
    elif share > 1 - _NEARLY_NONE:
        share = 1.0 if usual is None else 1 - unseen * hidden_share(1 - usual, one.count)
        seconds, spread = exp(one.time), min((one.below + one.above) / (2 * NORMAL_90), 1.0)
        return Stops(share, max(seconds - moving_s, MIN_SECONDS), seconds * spread, moving_s, 0.0)
    return Stops(share, seen.wait_s, seen.wait_deviation_s, moving_s, 0.0)
