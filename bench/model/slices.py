"""A design that lost: a context's trips as up to eight equal slices, each with a mean and a spread.

It is given only the trips that count, so a lone long wait is hidden. Even so a reader times the
slowest trip up to twice as often as from the shipped figures. See journal/sketch.md.
"""

# ruff: noqa

from bisect import bisect_left
from collections import defaultdict
from functools import lru_cache
from hashlib import blake2s
from itertools import accumulate
from math import e, erf, exp, floor, log, pi, sqrt
from random import Random
from statistics import NormalDist, median
from struct import iter_unpack, pack, unpack
from typing import NamedTuple

from hivewise.model.sifting import counted

# Privacy.
STEP = 3  # the fewest trips behind any published figure
GRID, WIDEST = 4.0, 0.64  # a mean's grid, in what one ordinary trip moves it by; and at most
SPREAD_GRID = log(2) / 2
# Statistics.
USUAL = 0.215  # the spread of log times, before a device knows better
BLUR = 1.75  # times variance / worth: what few trips understate the spread by
VARIANCE_PRIOR = 20  # trips' worth of the device's usual spread in `variance`
RIDER = 0.08  # the correlation of one rider's trips, so no expert is worth over 1 / RIDER trips
SAME_DAY = 0.06
SAMPLING = 1.2  # the variance of a pool's median, over that of a mean
WEEKS = 0.1  # in spreads, with `FLOOR` in log time: what no number of riders can remove
FLOOR = 0.015
CHANGE = 3.3  # standard errors of a rank test
HALF_LIFE = 1  # periods of 14 days, for an expert who has stopped driving the road
DRIFT = 0.04  # of log time in such a period
TOGETHER = 0.06  # the least correlation of two legs: no device can see its own rider's pace
DRAWS = 256
_Z = NormalDist().inv_cdf


class Trip(NamedTuple):
    context: int
    day: int
    seconds: float
    journey: int = 0  # legs of one journey share it
    mode: str = "car"
    paused: bool = False  # the rider chose to stop: a delivery, parking, a timer left running


class Sketch(NamedTuple):
    count: int
    idle: int  # periods since the last trip
    variance: float  # of log time, drawn toward the device's usual
    together: float  # the correlation with the other legs of the same journeys
    slices: tuple[tuple[float, float, int], ...]  # ln(mean seconds), spread of log times, lean

    @property
    def worth(self) -> float:
        """In trips by different riders, today. It does not depend on how the trips went."""
        return 0.5 ** (self.idle / HALF_LIFE) / (1 / self.count + RIDER)


class Answer(NamedTuple):
    seconds: float
    low_s: float
    high_s: float
    confidence: float
    entropy: float
    sketch: Sketch


# On the device.


def _moments(values):
    mean = sum(values) / len(values)
    return mean, sqrt(sum([(v - mean) ** 2 for v in values]) / len(values))


def since_change(trips):
    """The trips after the likeliest change, if a rank test of days finds one. It keeps no state."""
    by_day = defaultdict(list)
    for trip in trips:
        by_day[trip.day].append(log(trip.seconds))
    days = sorted(by_day)[-96:]
    means = [sum(by_day[day]) / len(by_day[day]) for day in days]
    ranked, n, total, best, first = sorted(means), len(days), 0.0, CHANGE, days[0]
    for late in range(1, n):
        at = bisect_left(ranked, means[-late])
        total += at + (ranked.count(means[-late]) - n) / 2
        if (z := abs(total) / sqrt(late * (n - late) * (n + 1) / 12)) > best:
            best, first = z, days[-late]
    kept = [trip for trip in trips if trip.day >= first]
    return since_change(kept) if best > CHANGE else kept


def _sliced(atoms, k):
    """Sorted (log time, weight) pairs, as k slices of equal weight."""
    size, out, part, room = sum([w for _, w in atoms]) / k, [], [], 1.0
    for x, w in atoms:
        w /= size
        while w > 1e-9:
            part.append((x, taken := min(w, room)))
            w, room = w - taken, room - taken
            if room < 1e-6:
                mid = sum([v * p for v, p in part])
                spread = sqrt(sum([(v - mid) ** 2 * p for v, p in part]))
                skew = sum([(v - mid) ** 3 * p for v, p in part]) / (spread**3 + 1e-12)
                lean = 0 if spread < 0.4 else 1 if skew < -0.35 else 3 if skew > 0.35 else 2
                out.append((log(sum([exp(v) * p for v, p in part])), spread, lean))
                part, room = [], 1.0
    return tuple(out)


def _snap(value, grid, offset):
    """Each device's grids have their own offsets, so that rounding cancels in a pool."""
    return (floor(value / grid + offset / 256) + 0.5 - offset / 256) * grid


def sketch_of(trips, today, usual=USUAL, together=0.0, secret=b""):
    """Of trips that make whole steps. None if they are too few."""
    credible = {value for _, value in counted(sorted((0, log(t.seconds)) for t in trips))}
    trips = [trip for trip in trips if log(trip.seconds) in credible]
    if (n := len(trips)) < STEP:
        return None
    days = {trip.day for trip in trips}
    worth = n / (1 + SAME_DAY * (n / len(days) - 1))
    count = STEP << min(max(int(worth / STEP).bit_length() - 1, 0), 5)
    logs, k = sorted([log(trip.seconds) for trip in trips]), min(count // STEP, 8)
    offsets = blake2s(repr(trips[0].context).encode(), key=secret).digest()
    whole = exp(_snap(log(max(_moments(logs)[1], 0.005)), SPREAD_GRID, offsets[16]))
    slices = []
    for i, (mean, spread, lean) in enumerate(_sliced([(x, 1.0) for x in logs], k)):
        spread = exp(_snap(log(max(spread, min(whole, USUAL) / 3)), SPREAD_GRID, offsets[16 + i]))
        grid = min(max(GRID * max(spread, min(whole, USUAL)) * k / count, 0.01), WIDEST)
        slices.append((_snap(mean, grid, offsets[i]), spread, lean))
    own = min(count - 1, VARIANCE_PRIOR)
    variance = VARIANCE_PRIOR * usual**2 + own * whole**2 * count / (count - 1)
    idle = today // 14 - max(days) // 14 - 1
    idle = min(1 << idle.bit_length() - 1, 16) if idle > 0 else 0
    return Sketch(count, idle, variance / (VARIANCE_PRIOR + own), together, tuple(slices))


def publish(trips, today, secret=b"", mode="car", wanted=None):
    """A device's sketches for one mode. Each mode is its own context."""
    cells = defaultdict(list)
    for trip in trips:
        if trip.mode == mode and not trip.paused:
            cells[trip.context].append(trip)
    cells = {c: since_change(own) if len(own) > 11 else own for c, own in cells.items()}
    scores, journeys, spreads, weight = {}, defaultdict(lambda: [0.0, 0]), 6 * log(USUAL), 6
    for context, own in cells.items():
        if len(own) >= STEP:
            mean, spread = _moments(logs := [log(trip.seconds) for trip in own])
            scores[context] = [(x - mean) / (spread + 1e-9) for x in logs]
            say = min(len(own) - 1, 30)
            spreads += say * (
                log(max(spread, 0.01)) + 1 / (len(own) - 1)
            )  # few trips understate it
            weight += say
            for trip, z in zip(own, scores[context]):
                journeys[trip.journey][0] += z
                journeys[trip.journey][1] += 1
    usual = USUAL * exp(_snap(spreads / weight - log(USUAL), SPREAD_GRID, 128))
    out = {}
    for context in scores.keys() if wanted is None else scores.keys() & wanted:
        pairs = [(z, *journeys[t.journey]) for t, z in zip(cells[context], scores[context])]
        products = [z * (total - z) / (legs - 1) for z, total, legs in pairs if legs > 1]
        together = min(max(round(7 * (sum(products) + 0.15) / (len(products) + 1)), 0), 7) / 7
        out[context] = sketch_of(cells[context], today, usual, together, secret)
    return out


def encode(s: Sketch) -> bytes:
    """5 bytes and 3 a slice: 8 to 29 for a device, and 53 for a pool."""

    def small(spread, steps):
        return min(max(round(log(max(spread, 1e-9) / 0.005) / 6.5 * steps), 0), steps)

    head = pack("<HBBB", s.count, s.idle, small(sqrt(s.variance), 255), round(s.together * 252))
    rest = (pack("<hB", round(m * 1000), small(sd, 63) << 2 | lean) for m, sd, lean in s.slices)
    return head + b"".join(rest)


def decode(data: bytes) -> Sketch:
    count, idle, spread, together = unpack("<HBBB", data[:5])
    rest = iter_unpack("<hB", data[5:])
    slices = tuple((m / 1000, 0.005 * exp((b >> 2) * 6.5 / 63), b & 3) for m, b in rest)
    variance = (0.005 * exp(spread * 6.5 / 255)) ** 2
    return Sketch(max(count, 1), min(idle, 16), variance, min(together / 252, 1), slices)


# On the keeper.


def _standard(values):
    mean, spread = _moments(values)
    return [(v - mean) / spread for v in values]


@lru_cache
def _shape(lean, n):
    """A bell, or two humps with a quarter, a half or three quarters of the trips in the quicker."""
    bell = [_Z((i + 0.5) / n) for i in range(n)]
    if not lean:
        return _standard([z + 0.06 * z * z for z in bell])
    return _standard([0.15 * z + (i >= n * lean / 4) for i, z in enumerate(bell)])


def unfold(sketch, n, blur=0.0):
    """About n equally likely log times, in order. Each slice keeps its mean in seconds."""
    out, each = [], n // len(sketch.slices)
    for mean, spread, lean in sketch.slices:
        spread = sqrt(spread**2 + blur)
        offs = [spread * z for z in _shape(lean, each)]
        shift = mean - log(sum(map(exp, offs)) / each)
        out += [shift + off for off in offs]
    return sorted(out)


def _voters(sketches):
    """Not those long gone, nor any with under a quarter of its trips in the majority's range."""
    least = sorted([s.worth for s in sketches])[-2:][0] / 10
    if len(sketches := [s for s in sketches if s.worth >= least]) < 3:
        return sketches
    times, fades = (
        [unfold(s, 16) for s in sketches],
        [0.5 ** (s.idle / HALF_LIFE) for s in sketches],
    )
    (low,), (high,) = (_quantiles(sorted(zip([t[i] for t in times], fades)), 0.5) for i in (0, -1))
    inside = [sum([low - USUAL < x < high + USUAL for x in own]) for own in times]
    return [s for s, n in zip(sketches, inside) if n >= 4] or sketches


def pool(sketches) -> Answer:
    """Mixes the voters' trips by their worth, after moving the extremes in at every rank.

    So one liar among three or more voters cannot take any quantile over half a spread beyond the
    honest ones'. From 12 voters, nor can two.
    """
    sketches = _voters(sketches)
    trim, idle = (len(sketches) >= 3) + (len(sketches) >= 12), min([s.idle for s in sketches])
    most = 1.5 * sorted([s.worth for s in sketches])[-1 - trim]
    worths = [min(s.worth, most) for s in sketches]
    worth = sum(worths) * 2 ** (idle / HALF_LIFE)
    variance = median([s.variance for s in sketches])
    slack = min(sqrt(variance) / 2, USUAL)
    times = [unfold(s, 32, min(variance, 2 * USUAL**2) * BLUR / worth) for s in sketches]
    ends = [(rank[trim] - slack, rank[-1 - trim] + slack) for rank in map(sorted, zip(*times))]
    atoms = [
        (low if x < low else high if x > high else x, w)
        for own, w in zip(times, worths)
        for x, (low, high) in zip(own, ends)
    ]
    atoms.sort()
    near = min(1 / sqrt(worth), 0.35)  # the variance that counts is that of trips near the median
    low, under, middle, over, high = _quantiles(atoms, 0.1, 0.5 - near, 0.5, 0.5 + near, 0.9)
    variance = ((over - under) / (2 * _Z(0.5 + near))) ** 2
    together = sum([s.together * w for s, w in zip(sketches, worths)]) / sum(worths)
    pooled = Sketch(sum([s.count for s in sketches]), idle, variance, together, _sliced(atoms, 16))
    return Answer(exp(middle), exp(low), exp(high), *confidence(variance, worth, idle), pooled)


def _quantiles(atoms, *shares):
    sums = list(accumulate([w for _, w in atoms]))
    mids, out = [s - w / 2 for s, (_, w) in zip(sums, atoms)], []
    for share in shares:
        i = min(max(bisect_left(mids, share * sums[-1]), 1), len(mids) - 1)
        part = min(max((share * sums[-1] - mids[i - 1]) / (mids[i] - mids[i - 1]), 0), 1)
        out.append(atoms[i - 1][0] + part * (atoms[i][0] - atoms[i - 1][0]))
    return out


def confidence(variance, worth, idle=0):
    """The chance that the median is within 5% of the true one, and the entropy of that belief."""
    error = variance * (SAMPLING / worth + WEEKS**2) + FLOOR**2 + DRIFT**2 * idle
    entropy = log(2 * pi * e * error) / 2
    return erf(log(1.05) * sqrt(pi * e) * exp(-entropy)), entropy


def offer(sketch, variance=None):
    """One device's confidence. A keeper can restate it with the pool's variance."""
    return confidence(variance or sketch.variance, 1 / (1 / sketch.count + RIDER), sketch.idle)[0]


# On the asker.


def times_of(sketch):
    return [exp(x) for x in unfold(sketch, DRAWS)]


def from_map(seconds):
    return [seconds * exp(0.34 * z) for z in _shape(0, DRAWS)], 0.45


def between(one, other, weight):
    """Two hours' (times, together), blended rank by rank: the result always lies between them."""
    times = [a + weight * (b - a) for a, b in zip(one[0], other[0])]
    return times, one[1] + weight * (other[1] - one[1])


@lru_cache(maxsize=512)
def _luck(leg):
    random = Random(leg)
    half = [random.choice((-1, 1)) * _Z((i + 0.5) / DRAWS) for i in range(DRAWS // 2)]
    random.shuffle(half)
    return half + [-z for z in half]


def route(legs):
    """The median and 80% interval of 256 fixed journeys, whose legs share a part of their luck."""
    totals, shared = [0.0] * DRAWS, _luck(0)
    for number, (times, together) in enumerate(legs, 1):
        spread = log((times[230] + 1e-9) / (times[25] + 1e-9)) / 2.56
        together = min(together + TOGETHER * min(USUAL / (spread + 1e-9), 1) ** 2, 1)
        a, b = sqrt(together), sqrt(1 - together)
        luck = [a * s + b * own for s, own in zip(shared, _luck(number))]
        for draw, seconds in zip(sorted(range(DRAWS), key=luck.__getitem__), times):
            totals[draw] += seconds
    totals.sort()
    return (totals[127] + totals[128]) / 2, totals[25], totals[230]
