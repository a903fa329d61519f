"""A town of square blocks, and rides through it whose true times are known."""

import datetime as dt
import math
from itertools import pairwise
from random import Random

from hivewise import Fix
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import ROAD_MODES
from hivewise.model.lines import DEGREE_M, STEPS, Line

BLOCK_M = 200
HOME = (12.3, 51.3)
START = dt.datetime(2027, 1, 4, 7, 20, tzinfo=dt.UTC)
"""A Monday, 08:20 in Copenhagen."""
ZIGZAG = [(0, 0), (1, 0), (2, 0), (2, 1), (3, 1), (4, 1), (5, 1), (6, 1), (6, 2), (6, 3), (7, 3)]


def place(corner, home=HOME):
    """Longitude and latitude, from blocks east and north."""
    east = corner[0] * BLOCK_M / DEGREE_M / math.cos(math.radians(home[1]))
    return math.remainder(home[0] + east, 360), home[1] + corner[1] * BLOCK_M / DEGREE_M


def junction(corner):
    return 1 + 100 * corner[0] + corner[1]


def segment(start, end):
    return 10_000 * junction(start) + junction(end)


def segments(corners):
    return [segment(*pair) for pair in pairwise(corners)]


def streets(columns, rows):
    for x in range(columns):
        for y in range(rows):
            yield from [((x, y), (x + 1, y))] * (x + 1 < columns)
            yield from [((x, y), (x, y + 1))] * (y + 1 < rows)


def grid(columns=8, rows=5, home=HOME, without=(), on_foot=()):
    """Each block takes 15 s when empty. `without` and `on_foot` list segments."""
    roads, lines = [], {}
    for a, b in streets(columns, rows):
        lons, lats = zip(*[[round(d * STEPS) for d in place(c, home)] for c in (a, b)], strict=True)
        line = Line.of(lons, lats, [segment(a, b)], [junction(a), junction(b)])
        x, y = project(*place(((a[0] + b[0]) / 2, (a[1] + b[1]) / 2), home))
        for start, end in ((a, b), (b, a)):
            if (id := segment(start, end)) not in without:
                ends, modes = (
                    (junction(start), junction(end)),
                    ("walk",) if id in on_foot else ROAD_MODES,
                )
                roads.append(Segment(id, *ends, x, y, BLOCK_M, 15, modes=modes))
                lines[id] = Line(line.packed, start == b)
    return CityMap(roads, geographic=True, lines=lines)


def drive(corners, block_s=20.0, every_s=1, error_m=0.0, waits=None, start=START, home=HOME):
    """`waits` has the seconds that are spent at some corners, which need not be junctions."""
    random, fixes, now_s, due_s = Random(1), [], 0.0, 0.0
    for a, b in pairwise(corners):
        for to, lasts_s in ((a, (waits or {}).get(a, 0)), (b, block_s * math.dist(a, b))):
            while lasts_s and due_s <= now_s + lasts_s:
                part = (due_s - now_s) / lasts_s
                at = [p + part * (q - p) for p, q in zip(a, to, strict=True)]
                lon, lat = place([c + random.gauss(0, error_m / BLOCK_M) for c in at], home)
                fixes.append(Fix(start + dt.timedelta(seconds=due_s), lat, lon))
                due_s += every_s
            now_s += lasts_s
    return fixes


def gpx(fixes):
    points = (
        f'<trkpt lat="{f.lat}" lon="{f.lon}"><time>{f.time.isoformat()}</time></trkpt>\n'
        for f in fixes
    )
    return (
        '<?xml version="1.0"?>\n<gpx version="1.1" xmlns="http://www.topografix.com/GPX/1/1">'
        f"<trk><trkseg>\n{''.join(points)}</trkseg></trk></gpx>\n"
    )


def csv(fixes):
    return "time,lat,lon\n" + "".join(f"{f.time.isoformat()},{f.lat},{f.lon}\n" for f in fixes)
