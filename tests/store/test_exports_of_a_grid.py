"""Each export of a grid numbers roads and junctions afresh, and no road is taken for another."""

from datetime import timedelta
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.maps.building import build_after, match_roads
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.comparing import compare
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.model.revising import revise
from tests.store.trips import MORNING, shown

SIDE = 14


class Grid:
    """Streets are 200 m apart, and avenues 90 to 300. A road is known by its two crossings."""

    def __init__(self, random):
        self.random = random
        gaps = random.sample(range(90, 300, 15), SIDE)
        at = {n: complex(sum(gaps[: n // SIDE]), 200 * (n % SIDE)) for n in range(SIDE * SIDE)}
        pairs = [(n, n + 1) for n in at if (n + 1) % SIDE] + [(n, n + SIDE) for n in at]
        pairs = sorted(pair for pair in pairs if pair[1] in at)
        self.at, self.order, self.closed = at, list(at), set()
        self.ways = [way for a, b in pairs for way in [(a, b), (b, a)][: 1 + (a % 5 > 0)]]
        self.origin, self.first_junction, self.off = 0j, 0, {}
        self.ids_follow_junctions = False

    def change(self, kind):
        random = self.random
        match kind:
            case "lose a junction":
                self.closed = {random.choice([0, 1, SIDE, random.randrange(SIDE * SIDE)])}
            case "lose an edge":
                self.closed = {n for n in self.at if n % SIDE == 0}
            case "close some streets":
                inner = [way for way in self.ways if 2 * SIDE < way[0] < SIDE * (SIDE - 3)]
                self.ways = sorted(set(self.ways) - set(random.sample(inner, 60)))
            case "reopen":
                self.closed = set()
            case "turn an avenue":
                avenue = slice(first := SIDE * random.randrange(SIDE), first + SIDE)
                self.order[avenue] = self.order[avenue][::-1]
            case "new junction ids":
                self.first_junction += 1000
            case "nudge":
                self.origin += 3
            case "move a block":
                self.origin += 200j
            case "new origin":
                self.origin += 50_000 + 7000j
            case "survey":
                self.off = {n: complex(*(random.uniform(-2, 2) for _ in "xy")) for n in self.at}

    def export(self):
        left = [n for n in self.order if n not in self.closed]
        number = {n: self.first_junction + place for place, n in enumerate(left)}
        ways = [way for way in self.ways if self.closed.isdisjoint(way)]
        ways.sort(key=lambda way: (number[way[0]], number[way[1]]))
        roads = {}
        for place, (a, b) in enumerate(ways):
            start, end = (self.at[n] + self.origin + self.off.get(n, 0) for n in (a, b))
            id, middle = place if self.ids_follow_junctions else 200 * a + b, (start + end) / 2
            length_m = round(abs(end - start), 1)
            roads[a, b] = Segment(id, number[a], number[b], middle.real, middle.imag, length_m, 40)
        return roads


class Witnesses:
    """A store that has driven some roads, and a node whose apps keep the map before the last."""

    def __init__(self, start, grid):
        self.start, self.grid, self.roads = start, grid, grid.export()
        middles = [way for way in self.roads if {n % SIDE for n in way} == {6, 7}]
        driven = dict.fromkeys(middles + grid.random.sample(sorted(self.roads), 30))
        self.seconds = {way: 20 * 1.03**n for n, way in enumerate(driven)}
        self.store = start(city=CityMap(self.roads.values()))
        times = [MORNING - timedelta(7 * week) for week in range(3)]
        trips = [(self.roads[way].segment, s) for way, s in self.seconds.items()]
        self.store.add([[Observation(id, at, "rain", s) for id, s in trips for at in times]])

    def follow(self, *kinds, restart=False):
        """The shares of the open roads that the store and that node can tell. None may be wrong."""
        for kind in kinds:
            self.grid.change(kind)
        old, self.roads = self.roads, self.grid.export()
        last, city = CityMap(old.values()), CityMap(self.roads.values())
        if restart:
            self.store = self.start(city=city)
        self.store.set_map(city)
        way_of = {road.segment: way for way, road in self.roads.items()}
        stored = {way_of[split(c)[0]]: e.seconds for c, e in shown(self.store).items()}
        assert stored == pytest.approx({way: self.seconds.get(way, 0) for way in stored}, rel=0.012)
        kept = compare(last.segments.values(), city, geographic=False).kept
        asked = {way: kept.get(road.segment) for way, road in old.items()}
        told = {way: way_of[id] for way, id in asked.items() if id is not None}
        assert told == {way: way for way in told}
        driven, both = (ways.keys() & self.roads.keys() for ways in (self.seconds, old))
        return len(stored) / len(driven), len(told) / len(both)


KINDS = ["lose a junction", "lose an edge", "reopen", "turn an avenue", "new junction ids"]
KINDS += ["nudge", "move a block", "new origin", "survey"]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(40))
def test_through_any_exports_no_road_is_taken_for_another(start, seed):
    grid = Grid(random := Random(seed))
    grid.ids_follow_junctions = seed % 2 == 0
    witnesses = Witnesses(start, grid)
    for _ in range(6):
        kinds = random.sample(KINDS, random.randint(1, 2))
        if "move a block" in kinds:  # with new ids too, it is the same file as a grid that stayed
            kinds = ["move a block"]
        witnesses.follow(*kinds, restart=random.random() < 0.3)


@pytest.mark.parametrize("move", ["nudge", "new origin"])
@pytest.mark.parametrize("ids_follow_junctions", [False, True])
def test_ids_that_shift_by_a_street_give_no_road_the_next_one_s_time(
    start, move, ids_follow_junctions
):
    grid = Grid(Random(1))
    grid.ids_follow_junctions = ids_follow_junctions
    witnesses, grid.closed = Witnesses(start, grid), {0}
    witnesses.follow(move)


TOLD = [
    ["turn an avenue"],
    ["new junction ids"],
    ["new origin"],
    ["new origin", "close some streets"],
    ["new origin", "new junction ids"],
    ["survey", "new junction ids"],
]


@pytest.mark.parametrize("kinds", TOLD, ids=" and ".join)
def test_roads_that_keep_their_ids_are_all_followed(start, kinds):
    assert Witnesses(start, Grid(Random(1))).follow(*kinds) == (1, 1)


def test_a_street_keeps_its_direction_when_its_ids_and_its_junctions_are_both_traded(start):
    grid = Grid(Random(1))
    grid.ids_follow_junctions = True
    witnesses = Witnesses(start, grid)
    for _ in range(8):
        witnesses.follow("turn an avenue")


def without_an_edge(street, origin):
    grid = Grid(Random(1))
    grid.ways = sorted({*grid.ways, *(way[::-1] for way in grid.ways)})
    grid.ids_follow_junctions, grid.origin = True, origin
    grid.closed = {n for n in grid.at if n % SIDE == street}
    return grid


def test_a_grid_with_a_new_origin_is_one_file_whichever_edge_it_has_lost():
    south, north = without_an_edge(0, 50_000), without_an_edge(SIDE - 1, 50_000 + 200j)
    assert list(south.export().values()) == list(north.export().values())


def test_a_grid_that_gets_a_new_origin_and_loses_an_edge_waits_for_the_operator(start):
    witnesses = Witnesses(start, without_an_edge(None, 0))
    witnesses.grid = without_an_edge(SIDE - 1, 0)
    old = witnesses.roads
    assert witnesses.follow("new origin") == (0, 0) and "map build" in witnesses.store.warnings[0]
    told = [replace(road, segment=old[way].segment) for way, road in witnesses.roads.items()]
    witnesses.store.set_map(revise(CityMap(old.values()), told))
    left = {old[way].segment: s for way, s in witnesses.seconds.items() if way in witnesses.roads}
    found = {split(context)[0]: one.seconds for context, one in shown(witnesses.store).items()}
    assert found == pytest.approx(left, rel=0.012)


def test_a_grid_that_is_cut_a_block_further_on_is_the_same_file_as_one_that_moved():
    moved, cut = without_an_edge(SIDE - 1, 200j), without_an_edge(0, 0)
    assert list(moved.export().values()) == list(cut.export().values())
    assert all(was != now for was, now in zip(moved.export(), cut.export(), strict=True))


@pytest.mark.parametrize(("closed", "also"), [([], []), ([0], []), ([], ["close some streets"])])
def test_its_trips_are_set_aside_until_the_operator_says_that_it_moved(start, closed, also):
    witnesses = Witnesses(start, grid := Grid(Random(1)))
    store, old, grid.closed = witnesses.store, CityMap(witnesses.roads.values()), set(closed)
    before = {split(context)[0]: e.seconds for context, e in shown(store).items()}
    assert witnesses.follow("move a block", *also) == (0, 0)
    assert "set aside" in store.warnings[0]
    new = CityMap(witnesses.roads.values())
    store.set_map(build_after(old, new, match_roads(old, new, "ids", {})))
    after = {split(context)[0]: e.seconds for context, e in shown(store).items()}
    assert after == pytest.approx({id: s for id, s in before.items() if id in new.segments})
