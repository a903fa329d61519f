"""Made-up street maps, and the changes that mappers make to them."""

from math import hypot
from random import Random

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.comparing import compare, witnesses

SIDE = 14


def streets(side: int = 12, seed: int = 1, uneven_m: float = 30) -> list[Segment]:
    """A grid of two-way streets, about 150 m to a block."""
    random = Random(seed)
    at = {
        row * side + column: (
            150 * column + random.uniform(-uneven_m, uneven_m),
            150 * row + random.uniform(-uneven_m, uneven_m),
        )
        for row in range(side)
        for column in range(side)
    }
    pairs = [(a, b) for a in at for b in (a + 1, a + side) if b in at and (b % side or b > a + 1)]
    roads = []
    for a, b in (way for pair in pairs for way in (pair, pair[::-1])):
        (ax, ay), (bx, by) = at[a], at[b]
        length_m = round(hypot(ax - bx, ay - by), 1)
        x, y = round((ax + bx) / 2, 1), round((ay + by) / 2, 1)
        roads.append(Segment(len(roads), a, b, x, y, length_m, round(length_m / 12, 1)))
    return roads


def followed(old, new, ids, *, in_part=False, same=None):
    """What those roads are kept as. A store knows only a part: its roads and their witnesses."""
    old, new = (city if isinstance(city, CityMap) else CityMap(city) for city in (old, new))
    own = [old.segments[id] for id in ids]
    known = dict.fromkeys([*own, *(other for road in own for other in witnesses(old, road))])
    roads = known if in_part else old.segments.values()
    return list(map(compare(roads, new, geographic=old.geographic, same=same).kept.get, ids))


class Grid:
    """Streets are 200 m apart, and avenues 90 to 300. A road is known by its two crossings."""

    KINDS = (
        *("lose a junction", "lose an edge", "reopen", "turn an avenue", "new junction ids"),
        *("nudge", "move a block", "new origin", "survey"),
    )
    in_degrees = False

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


class Town:
    """Uneven streets, some one-way, and some with a service road or a second carriageway."""

    KINDS = (
        *("shuffle ids", "row numbers", "shift junctions", "shuffle junctions", "survey"),
        *("redraw some", "close some", "turn some", "new origin", "degrees"),
    )

    def __init__(self, random):
        self.random, self.roads = random, {}
        for road in streets(8, random.random()):
            beside = replace(road, x=road.x + 9, y=road.y + 9, length_m=road.length_m + 1.5)
            apart = replace(beside, from_node=road.from_node + 100, to_node=road.to_node + 100)
            kinds = [], [road], [road, beside], [road, apart]
            for each in random.choices(kinds, [3, 12, 1, 1])[0]:
                self.roads[len(self.roads)] = each
        self.ids, self.junctions = dict(enumerate(self.roads)), list(range(200))
        self.closed, self.off, self.origin, self.in_degrees = set(), {}, 0, False

    def change(self, kind):
        random, places = self.random, sorted({(r.x, r.y) for r in self.roads.values()})
        match kind:
            case "shuffle ids":
                self.ids = dict(enumerate(random.sample(range(len(self.ids)), len(self.ids))))
            case "row numbers":
                rows = sorted(self.roads, key=self.closed.__contains__)
                self.ids = {key: row for row, key in enumerate(rows)}
            case "shift junctions":
                by = random.choice([1, 8, 100, -100])
                self.junctions = [junction + by for junction in self.junctions]
            case "shuffle junctions":
                random.shuffle(self.junctions)
            case "survey" | "redraw some":
                for at in places if kind == "survey" else random.sample(places, 8):
                    self.off[at] = random.gauss(0, 3), random.gauss(0, 3), random.gauss(0, 1)
            case "close some":
                self.closed |= set(random.sample(sorted(self.roads), 10))
            case "turn some":
                ways = {(r.from_node, r.to_node) for r in self.roads.values()}
                for key in random.sample(sorted(self.roads.keys() - self.closed), 20):
                    road, back = self.roads[key], len(self.roads)
                    # Nothing shows the direction of a road that meets no other.
                    if (road.to_node, road.from_node) not in ways and road.to_node < 100:
                        ends = {"from_node": road.to_node, "to_node": road.from_node}
                        self.roads[back], self.ids[back] = replace(road, **ends), self.ids[key]
                        self.closed.add(key)
            case "new origin":
                self.origin += random.choice([30, 150, -4000])
            case "degrees":
                self.in_degrees = not self.in_degrees

    def export(self):
        roads = {}
        for key in sorted(self.roads.keys() - self.closed):
            road = self.roads[key]
            east, north, longer = self.off.get((road.x, road.y), (0, 0, 0))
            x, y = round(road.x + self.origin + east, 1), round(road.y + north, 1)
            x, y = project(10 + x / 62_180, 56 + y / 111_195) if self.in_degrees else (x, y)
            ends = self.junctions[road.from_node], self.junctions[road.to_node]
            roads[key] = Segment(self.ids[key], *ends, x, y, round(road.length_m + longer, 1), 12)
        return roads


def exports(town, count):
    """Each map with the next, and the truth: what each road became, or None."""
    last = town.export()
    old = CityMap(last.values())
    for _ in range(count):
        kinds = town.random.sample(town.KINDS, town.random.randint(1, 2))
        # With new ids too, a grid that moved by a block is the same file as one that stayed.
        for kind in ["move a block"] if "move a block" in kinds else kinds:
            town.change(kind)
        roads = town.export()
        new = CityMap(roads.values(), geographic=town.in_degrees)
        yield (
            old,
            new,
            {r.segment: roads[k].segment if k in roads else None for k, r in last.items()},
            kinds,
        )
        old, last = new, roads
