"""Seeded stories of a log, a map with new ids and further imports, whose new rows are known."""

import sqlite3
from collections import Counter
from contextlib import closing
from datetime import date, datetime, timedelta
from random import Random
from typing import NamedTuple

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import Store

ROADS, CALL = 120, 200
"""A call holds one or two rows of each road, as one of `hivewise observe` does in a whole city."""
SHAPES = ("road", "roads", "feed", "staggered", "snapshot", "van")
TRAFFIC = ("steady", "noisy", "late jam", "rush")
UNITS_S = (0.1, 1, 10, 30, 60)
NAMING = ("none", "ids", "source", "source later")
CHANGES = ("swap", "shift", "handover")
"""The last gives every id to a road that has no trips."""
IN_PRESENT_IDS = ("other", "longer", "corrected")
IN_FORMER_IDS = ("old", "old goes on", "old, 1% corrected", "old, 10% corrected")
_START = datetime(2026, 12, 14, 6)


class Story(NamedTuple):
    second: str
    shape: str
    traffic: str
    unit_s: float
    naming: str
    change: str
    seed: int

    def new_id(self, road):
        ids = {"swap": road ^ 1, "shift": road + 1, "handover": road + ROADS}
        return ids[self.change] % (2 * ROADS)


def _city(id_of):
    return CityMap(
        Segment(id_of(n), n, n + 1, 1000.0 * n, 0.0, 200.0 + n, 20.0) for n in range(2 * ROADS)
    )


def _places(shape, draw):
    """Roads and minutes, in time order."""
    if shape == "van":
        return [(n, at) for at, n in enumerate(draw.sample(range(ROADS), draw.randint(10, 80)))]
    if shape == "staggered":
        return [(at % ROADS, at) for at in range(4 * ROADS)]
    sizes = {"road": (1, 150), "roads": (8, 30), "feed": (ROADS, 4), "snapshot": (ROADS, 1)}
    roads, times = sizes[shape]
    return [(n, at) for at in range(times) for n in range(roads)]


def _logs(story):
    """Those before the new map, and the one after. A row is a key, segment, minute and seconds."""
    draw, unit_s = Random(str(story)), story.unit_s
    spread_s = draw.choice((0, 60, 270))
    usual = [30 + draw.random() * spread_s for _ in range(ROADS)]

    def log(name, places):
        """A road that takes an id is as long as the one that had it, which is the hard case."""
        rows = []
        for n, at in places:
            is_late = len(rows) > len(places) / 2
            factor, slower = {
                "steady": (1, draw.random() < 1 / 15),
                "noisy": (draw.lognormvariate(0, 0.15), False),
                "late jam": (1 + is_late * draw.random(), draw.random() < 1 / 15),
                "rush": (1 + at % 2, draw.random() < 1 / 15),
            }[story.traffic]
            units = max(1, round(usual[n] * factor / unit_s)) + slower
            rows.append((f"{name}-{len(rows)}", n, at, round(float(units * unit_s), 1)))
        return rows

    def renamed(rows):
        return [(key, story.new_id(n), at, s) for key, n, at, s in rows]

    def corrected(rows, share):
        wrong = set(draw.sample(rows, max(1, round(share * len(rows)))))
        return [
            (f"{row[0]}c", *row[1:3], row[3] + draw.choice((unit_s, 60, 120)))
            if row in wrong
            else row
            for row in rows
        ]

    first = log("first", places := _places(story.shape, draw))
    later = [(n, at + 1440) for n, at in _places(story.shape, draw)]
    before = [("first", first), ("detectors", log("detectors", later))]
    if story.second == "other":
        return before[: draw.randint(1, 2)], ("other", log("other", places))
    if story.second == "old goes on":
        return before, ("first", first + log("more", later))
    second = {
        "longer": renamed(first + log("more", later)),
        "corrected": renamed(corrected(first, 0.1)),
        "old": first,
        "old, 1% corrected": corrected(first, 0.01),
        "old, 10% corrected": corrected(first, 0.1),
    }[story.second]
    return before[: draw.randint(1, 2)], ("first", second)


def _observations(rows, has_ids, source, map_told):
    for key, segment, at, seconds in rows:
        trip = segment, _START + timedelta(minutes=at), "clear", seconds
        yield Observation(
            *trip, *(key, 0) if has_ids else (None, 1), source=source, map_told=map_told
        )


def play(story, folder):
    """How many rows were lost, and how many doubled or put on another road.

    The last log is imported twice. If it is refused, its user does as the refusal says, and gives
    the map of its ids, so that the command translates them.
    """
    before, (name, rows) = _logs(story)

    def observe(rows, source, map_told=False):
        sent = list(_observations(rows, story.naming == "ids", source, map_told))
        calls = (sent[first : first + CALL] for first in range(0, len(sent), CALL))
        return not any(store.add([call])[0][0].ambiguous for call in calls)

    def on_its_road(key, segment, *rest):
        is_former = story.second in IN_FORMER_IDS and not key.startswith("more")
        return key, story.new_id(segment) if is_former else segment, *rest

    true = [on_its_road(*row) for row in rows]
    with closing(Store(folder, _city(int), date(2027, 1, 4))) as store:
        for source, log in before:
            assert observe(log, source if story.naming == "source" else None)
        store.set_map(_city(story.new_id))
        for source in [name if "source" in story.naming else None] * 2:
            assert observe(rows, source) or observe(true, source, map_told=True)
    old = {key for _, log in before for key, *_ in log}
    with closing(sqlite3.connect(folder / FILE_NAME)) as database:
        added = database.execute("SELECT * FROM trips WHERE number > ?", [len(old)]).fetchall()
    start = (_START - datetime.min) // timedelta(minutes=1)
    stored = Counter((row[1], row[2] // 60_000_000 - start, row[4]) for row in added)
    new = Counter(row[1:] for row in true if row[0] not in old)
    due = new.copy()
    if story.naming in ("none", "source later"):  # equal rows of one road count once
        due -= Counter((story.new_id(n), at, s) for _, log in before for _, n, at, s in log)
    return (due - stored).total(), (stored - new).total()
