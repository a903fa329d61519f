"""Plays editions, batchings, kills and erases on a store, which must stay like a fresh one.

    python -m tests.store.winding FIRST_SEED SEEDS [STEPS]

The town is one winding road, and the list knows each leg by its stretch of that. Editions are built
as `map build` does. The apps use permanent ids, or a CSV with ids and an origin of its own.
"""

import sys
from cmath import rect
from collections import Counter
from datetime import UTC, datetime, timedelta
from itertools import accumulate, count, pairwise
from random import Random

from msgspec.structs import replace

from hivewise.api.device import Erasure
from hivewise.maps.building import build_after, match_roads
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import split
from hivewise.model.history import CARRIED, extended, trips_of
from hivewise.model.lines import DEGREE_M, STEPS, Line
from hivewise.model.observation import Observation
from hivewise.node.ids import AppIds
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.sqlite.database import stored_ids
from hivewise.node.store.store import Store
from tests.store.machine import WEEKDAYS, main, name_of
from tests.store.trips import roads_in

STEP_M = 100
"""Places along the road are counted in these."""
CORNERS = list(accumulate((rect(STEP_M, (-1) ** (n // 3)) for n in range(400)), initial=0j))


def in_degrees(point):
    return 10 + point.real / DEGREE_M, point.imag / DEGREE_M


def corner(place):
    return CORNERS[int(place)] + place % 1 * (CORNERS[int(place) + 1] - CORNERS[int(place)])


def source_id(stretch):
    return 1000 * stretch[0] + stretch[1]


def drawn(stretches, has_lines, moved=0j, first_id=0):
    roads, lines = [], {}
    for a, b in sorted(stretches):
        id, middle = first_id + source_id((a, b)), corner((a + b) / 2) + moved
        at = project(*in_degrees(middle)) if has_lines else (middle.real, middle.imag)
        roads.append(Segment(id, a, b, *at, STEP_M * (b - a), 8.0 * (b - a)))
        points = [[round(STEPS * d) for d in in_degrees(c + moved)] for c in CORNERS[a : b + 1]]
        lines[id] = Line.of(*zip(*points, strict=True), [1], range(a, b + 1))
    return CityMap(roads, geographic=has_lines, lines=lines if has_lines else None)


def overlap(one, other):
    return min(one[1], other[1]) > max(one[0], other[0])


class Life:
    def __init__(self, home, seed):
        self.home, self.random, self.serials = home, Random(seed), count()
        self.has_lines, self.has_own_ids = seed % 3 == 0, seed % 3 == 1
        self.is_phone = seed % 4 == 2
        self.open = set(pairwise(accumulate([4, 7, 3, 9, 5, 8, 2, 6, 11, 4, 10, 3] * 2, initial=0)))
        self.first, self.closed, self.surveyed = sorted(self.open), [], 0j
        self.city = self.own = drawn(self.open, self.has_lines)
        self.origin = (1800 + 300j) * self.has_own_ids
        if self.has_own_ids:
            self.own = drawn(self.open, False, self.origin, 10**6)
        self.rows, self.areas, self.story, self.stretches = [], {}, [], {}
        self.store = self.started("data")

    def started(self, folder):
        ids, freshness = AppIds(self.own, self.city), Freshness(UTC, hide_ends=False)
        return Store(
            self.home / folder,
            self.city,
            WEEKDAYS[-1],
            ids=ids,
            freshness=freshness if self.is_phone else None,
        )

    def step(self):
        acts = {self.drive: 6, self.publish: 4, self.erase: 2, self.kill: 1, self.hide: 1}
        [act] = self.random.choices(list(acts), list(acts.values()))
        self.story.append(act.__name__)
        act()
        self.check()

    def open_ids(self):
        return {(s.from_node, s.to_node): s.segment for s in self.city.segments.values()}

    def first_ids(self):
        return {(s.from_node, s.to_node): s.segment for s in self.own.segments.values()}

    def drive(self):
        random = self.random
        ids = self.first_ids() if self.has_own_ids or random.random() < 0.6 else self.open_ids()
        self.stretches |= {id: stretch for stretch, id in ids.items()}
        route, legs = sorted(ids)[(first := random.randrange(6)) : first + 5], []
        for _ in range(random.choice([1, 1, 3, 5])):
            n, source = next(self.serials), random.choice([None, "van", "bus"])
            time = datetime.combine(random.choice(WEEKDAYS), datetime.min.time())
            time += timedelta(hours=8, minutes=15, seconds=1 + n)  # beyond a phone's shift
            for stretch, onward in pairwise(route):
                seconds = (stretch[1] - stretch[0]) * (9 + 4 * (stretch[0] % 3) + random.random())
                id, labels = f"{n}-{stretch[0]}", {"source": source, "journey": f"j{n}"}
                leg = Observation(ids[stretch], time, "clear", seconds, id, mode="car", **labels)
                legs.append((stretch, replace(leg, next_segment=ids[onward])))
                time += timedelta(seconds=seconds)
        self.send(legs)

    def send(self, legs):
        self.rows += legs
        size = self.random.choice([1, 2, 3, len(legs)])
        for start in range(0, len(legs), size):
            [receipt], _ = self.store.add([[leg for _, leg in legs[start : start + size]]])
            assert receipt.stored == len(legs[start : start + size])

    def publish(self):
        random = self.random
        kind = random.choice(["split", "join", "join", "move", "survey", "close", "extend"])
        (a, b), (c, d) = random.choice(list(pairwise(sorted(self.open)[:8])))
        self.story.append(f"  {kind} {a} {b} {c} {d}")
        if kind == "split" and b - a > 1:
            self.open ^= {(a, b), (a, cut := random.randrange(a + 1, b)), (cut, b)}
        elif kind == "join" and b == c and len(self.open) > 16:
            self.open ^= {(a, b), (c, d), (a, d)}
        elif kind == "move" and b == c and 1 < b - a < 15 and d - c < 15:  # or it is in doubt
            self.open ^= {(a, b), (c, d), (a, b - 1), (b - 1, d)}
        elif kind == "survey":
            self.surveyed = complex(random.uniform(-1, 1), random.uniform(-1, 1))
        elif kind == "close" and self.closed:
            self.open.add(self.closed.pop())
        elif kind == "close":
            self.open.remove((a, b))
            self.closed.append((a, b))
        elif kind == "extend" and not self.has_own_ids:
            self.open.add(new := (end := max(self.open)[1], end + 3))
            times = (datetime(day.year, day.month, day.day, 8, 30) for day in WEEKDAYS[:4])
            legs = [Observation(source_id(new), t, "clear", 40, f"{end} {t.day}") for t in times]
            self.send([(new, leg) for leg in legs])  # before the edition that has their road
        source = drawn(self.open, self.has_lines, self.surveyed)
        self.city = build_after(self.city, source, match_roads(self.city, source, None, {}))
        if random.random() < 0.6:
            self.store.set_map(self.city, AppIds(self.own, self.city))
        else:
            self.kill()

    def kill(self):
        self.store._database.close()
        self.store = self.started("data")

    def some_area(self):
        """With a test of whether it has a stretch."""
        a, b = self.random.choice([*sorted(self.open)[:8], max(self.open)])
        centre = corner(place := self.random.randrange(a, b) + 0.5)
        if self.has_lines:
            lon, lat = in_degrees(centre)
            # A wider one would come within a survey's 25 m of the next road.
            return Area(lon=lon, lat=lat, radius_m=15), lambda road: road[0] < place < road[1]

        def beyond_m(road):
            return abs(corner(sum(road) / 2) - centre) - 20 - STEP_M * (road[1] - road[0]) / 2

        if any(abs(beyond_m(road)) < 4 for road in self.open.union(dict(self.rows))):
            return self.some_area()  # a survey may put such a road on either side
        centre += self.origin
        area, centre = Area(centre.real, centre.imag, 20), centre - self.origin
        return area, lambda road: beyond_m(road) < 0

    def erase(self):
        if not self.rows:
            return
        stretch, leg = self.random.choice(self.rows)
        kind = self.random.choice(["id", "journey", "segment", "area"])
        known, place = {*self.stretches.values(), *dict(self.rows)}, set()
        if kind == "id":
            erasure = Erasure(ids=[leg.id], sources=leg.source and [leg.source])
            gone = [(stretch, leg)]
        elif kind == "journey" and leg.journey:
            erasure = Erasure(journeys=[leg.journey])
            gone = [row for row in self.rows if row[1].journey == leg.journey]
        elif kind == "segment":
            ids = self.first_ids() if self.has_own_ids else self.open_ids()
            named = self.random.choice(sorted(ids)[:8])
            erasure = Erasure(segments=[ids[named]])
            place = {at for at in known if overlap(at, named)}
            gone = [row for row in self.rows if row[0] in place]
        else:
            area, has = self.some_area()
            erasure = Erasure(area=area)
            inside = [] if self.has_lines else list(filter(has, self.open))
            place = {at for at in known if has(at) or any(overlap(at, s) for s in inside)}
            gone = [row for row in self.rows if row[0] in place]
        self.story.append(f"  {erasure}")
        self.rows = [row for row in self.rows if row not in gone]
        # No row may show that it turned into that place, or a road whose last trip is erased.
        emptied = {leg.segment for _, leg in gone} - {leg.segment for _, leg in self.rows}
        emptied |= {id for id, at in self.stretches.items() if at in place}
        self.rows = [
            (at, replace(leg, next_segment=None) if leg.next_segment in emptied else leg)
            for at, leg in self.rows
        ]
        assert self.store.erase(erasure).erased == len(gone)

    def hide(self):
        self.areas = dict([self.some_area()])
        self.store.set_private_areas(list(self.areas))

    def check(self):
        assert stored_ids(self.home / "data") == {name_of(leg) for _, leg in self.rows}
        fresh = self.started(f"fresh-{next(self.serials)}")
        try:
            fresh.add([[leg for _, leg in self.rows]])
            own, theirs = learned(self.store), learned(fresh)
            for context in self.store._stored._cache._guarded:
                if is_short_of_a_step(
                    *(s._stored.model.cells[context] for s in (self.store, fresh))
                ):
                    for one in [one for one in own | theirs if one[:2] == split(context)]:
                        del own[one], theirs[one]
        finally:
            fresh.close()
        assert own == theirs, f"extra: {own - theirs}; missing: {theirs - own}"
        shown = roads_in(self.store.snapshot().estimates)
        for stretch, id in self.open_ids().items():
            on_it = {leg.journey or leg.id for at, leg in self.rows if overlap(at, stretch)}
            if len(on_it) < 3 or any(has(stretch) for has in self.areas.values()):
                assert id not in shown, f"{stretch} is shown, with {len(on_it)} journeys"
            elif not self.areas and sum(at == stretch for at, _ in self.rows) >= 8:
                assert id in shown, f"{stretch} is missing"


def learned(store):
    """The times that each context would keep if none still waited for a step."""
    while store.is_busy:
        store.work()
    cells = store._stored.model.cells.items()
    return Counter(
        (*split(c), *trip)
        for c, cell in cells
        for trip in trips_of(extended(cell.history + cell.waiting_history, []))
    )


def is_short_of_a_step(kept, fresh):
    """A leg that turns out to go on from a learned one moves nothing until three trips differ.

    Two more may have come since, and be waiting. Carried ones do not count beside a road's own.
    """
    mask = 0 if kept.carried or fresh.carried else CARRIED
    was, now = (
        Counter(trips_of(extended(cell.history + cell.waiting_history, []), mask))
        for cell in (kept, fresh)
    )
    gone, came = (was - now).total(), (now - was).total()
    return gone + came - min(max(came - gone, 0), 2) < 3


def play(home, seed, steps):
    life = Life(home, seed)
    try:
        for _ in range(steps):
            life.step()
    except Exception as error:
        error.add_note("\n".join([f"seed {seed}:", *life.story]))
        raise
    finally:
        life.store.close()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]), play=play)
