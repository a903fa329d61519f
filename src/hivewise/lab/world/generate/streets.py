"""An invented road map: a warped grid with a ragged edge, a river, gaps and one-way streets."""

from typing import Final

import numpy as np
from numpy.random import Generator

from hivewise.lab.world import Floats, Ints
from hivewise.lab.world.generate.roads import LANDMARK, largest_component
from hivewise.model.citymap import Segment

_BLOCK_M: Final = 150.0
_AVENUE_M_S: Final = 14.0
_STREET_M_S: Final = 8.0


def invent_map(count: int, rng: Generator) -> list[Segment]:
    """At least `count` segments, each reachable from every other, with ids in no order."""
    side = int(count**0.5) + 8
    grid = np.indices((side, side), np.float64).reshape(2, -1).T - side / 2
    tail, head, avenue = _lay_streets(grid, side, rng)
    kept = _grow_outward(grid, tail, head, count, rng)
    tail, head, avenue = tail[kept], head[kept], avenue[kept]

    junctions = _warp(grid, side, rng)
    middle = (junctions[tail] + junctions[head]) / 2
    length_m = np.linalg.norm(junctions[tail] - junctions[head], axis=1)
    length_m = 10 + length_m * rng.uniform(1.0, 1.1, len(tail))
    speed_m_s = np.where(avenue, _AVENUE_M_S, _STREET_M_S) * rng.uniform(0.85, 1.15, len(tail))

    ids = rng.permutation(np.setdiff1d(np.arange(max(len(tail) + 1, 10_000)), [LANDMARK]))
    ids = ids[: len(tail)]
    ids[np.argsort(np.linalg.norm(middle, axis=1))[len(tail) // 4]] = LANDMARK
    x, y = (middle - middle.min(axis=0)).round(1).T
    columns = (ids, tail, head, x, y, length_m.round(1), (length_m / speed_m_s).round(2))
    return [Segment(*row) for row in zip(*(column.tolist() for column in columns), strict=True)]


def _lay_streets(grid: Floats, side: int, rng: Generator) -> tuple[Ints, Ints, Ints]:
    """Each directed street's two junctions, and whether it is part of an avenue."""
    at = np.arange(side * side).reshape(side, side)
    lines = np.zeros((2, side), np.int64)
    for axis in lines:
        offsets = np.cumsum(rng.integers(4, 10, side)) - 3
        axis[offsets[offsets < side]] = 1
    one = np.concatenate([at[:-1].ravel(), at[:, :-1].ravel(), at[:-1, :-1].ravel()])
    other = np.concatenate([at[1:].ravel(), at[:, 1:].ravel(), at[1:, 1:].ravel()])
    square = 2 * side * (side - 1)
    avenue = np.zeros(len(one), np.int64)
    avenue[:square] = np.append(np.tile(lines[0], side - 1), np.repeat(lines[1], side - 1))

    across, along = grid.T / side
    river = along - 0.08 * np.sin(9 * across + rng.uniform(0, 6)) - 0.2 * across - 0.07
    built = rng.random(len(one)) < np.where(np.arange(len(one)) < square, 0.8, 0.05)
    built = (built & (river[one] * river[other] > 0)) | (avenue == 1)  # only avenues have bridges
    one_way = np.where(avenue, 0, rng.choice([0, 1, 2], len(one), p=[0.9, 0.05, 0.05]))
    forth, back = built & (one_way != 1), built & (one_way != 2)
    return (
        np.append(one[forth], other[back]),
        np.append(other[forth], one[back]),
        np.append(avenue[forth], avenue[back]),
    )


def _grow_outward(grid: Floats, tail: Ints, head: Ints, count: int, rng: Generator) -> Ints:
    """The streets of the smallest lobed outline that holds `count` connected ones."""
    angle = np.arctan2(*grid.T)
    lobes = sum(0.3 / k * np.sin(k * angle + rng.uniform(0, 6)) for k in (2, 3, 5, 8))
    remoteness = np.linalg.norm(grid, axis=1) / (1 + lobes)
    order = np.argsort(np.maximum(remoteness[tail], remoteness[head]), kind="stable")
    for size in range(count, len(order), count // 100 + 1):
        inside = order[:size]
        connected = largest_component(tail[inside], head[inside], len(grid))
        kept = inside[connected[tail[inside]] & connected[head[inside]]]
        if len(kept) >= count:
            break
    return kept


def _warp(grid: Floats, side: int, rng: Generator) -> Floats:
    """Junctions in metres: blocks bend, and grow toward the suburbs."""
    points = grid + rng.normal(0, 0.13, grid.shape)
    for wavelength in (side / 1.5, side / 3, 14.0, 9.0):
        heading, push = rng.normal(size=(2, 2))
        phase = grid @ heading / np.linalg.norm(heading) * 2 * np.pi / wavelength
        points += np.outer(np.sin(phase), push / np.linalg.norm(push)) * wavelength / 25
    sprawl = 0.85 + np.linalg.norm(grid, axis=1, keepdims=True) / side
    return np.asarray(points * sprawl * _BLOCK_M)
