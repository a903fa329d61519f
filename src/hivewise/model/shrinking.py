"""From many devices' coarse answers to one road's time: pooled at a keeper, shrunk at the asker."""

from collections.abc import Sequence
from math import log, sqrt
from statistics import fmean, median
from typing import Final

from hivewise.model.coarse import PER
from hivewise.model.estimate import Estimate, Paces
from hivewise.model.paces import MOST_BUSY
from hivewise.model.rhythm import HOURS, LEVEL, UNKNOWN, hour_of

_MOST_SAY: Final = 24  # trips' worth that one device has
_MOST_TRIPS: Final = 99  # more would change no time, and would take a second byte
_FURTHEST: Final = 0.7  # in log time from the others, so that one false answer moves little
_SLOWEST: Final = 3.0
# How many trips a coarser pace is worth beside a finer one. journal/coarse.md says why.
_CLASS_WORTH: Final = 2
_ROUTE_WORTH: Final = 5


def pooled_paces(
    road: Sequence[Estimate], kind: Sequence[Estimate], slot: int, nearby_slot: int
) -> Paces:
    """Of the answers for a road at any hour, and for its class in its zone."""
    curves = [said.hours for said in kind if said.hours and len(said.hours) == HOURS]
    hours = _hour(curves, slot), _hour(curves, nearby_slot)
    spreads, busy = (_spread(road), _spread(kind)), (_busy(road), _busy(kind))
    return Paces(*_pooled(road), *_pooled(kind), *hours, *spreads, *busy)


def _weights(answers: Sequence[Estimate]) -> list[int]:
    return [min(max(said.count, 1), _MOST_SAY) for said in answers]


def _spread(answers: Sequence[Estimate]) -> int | None:
    variances = [min(said.variance, 1.0) if said.variance > 0 else 0.0 for said in answers]
    return round(100 * sqrt(fmean(variances, _weights(answers)))) if answers else None


def _busy(answers: Sequence[Estimate]) -> int:
    levels = [min(max(said.busy, 0), MOST_BUSY) for said in answers]
    return round(fmean(levels, _weights(answers))) if answers else 0


def _hour(curves: list[bytes], slot: int) -> int | None:
    told = [curve[hour_of(slot)] - LEVEL for curve in curves if curve[hour_of(slot)] != UNKNOWN]
    return round(fmean(told)) if told else None


def _pooled(answers: Sequence[Estimate]) -> tuple[int, int]:
    if not answers:
        return 0, 0
    paces = [min(max(log(said.seconds) - log(PER), -_SLOWEST), _SLOWEST) for said in answers]
    weights, middle = _weights(answers), median(paces)
    held = [min(max(pace, middle - _FURTHEST), middle + _FURTHEST) for pace in paces]
    return round(100 * fmean(held, weights)), min(sum(weights), _MOST_TRIPS)


def shrunk(road: float, road_trips: int, kind: float, kind_trips: int, route: float) -> float:
    """A log pace. Each level counts by its trips, and the coarser ones make up for few."""
    kind = (kind_trips * kind + _ROUTE_WORTH * route) / (kind_trips + _ROUTE_WORTH)
    return (road_trips * road + _CLASS_WORTH * kind) / (road_trips + _CLASS_WORTH)
