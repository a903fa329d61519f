"""Made-up street maps, and the changes that mappers make to them."""

from math import hypot
from random import Random

from hivewise.model.citymap import Segment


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
