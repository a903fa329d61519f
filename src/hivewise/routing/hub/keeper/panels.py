"""When the four most confident experts are not enough to hear, and whom else to put against them.

Confidence rewards steadiness and fades slowly. So riders who left before the road changed, or a few
steady cyclists, may fill those four places against everyone else.
"""

from typing import Final

from hivewise.model.confidence import idle_of
from hivewise.model.estimate import Consensus
from hivewise.routing.interface import Answer

_OLD: Final = 2
"""Idle periods, from which `weigh` may find an estimate outdated by newer ones."""


def _least_idle(panel: list[Answer]) -> int:
    return min([idle_of(one.estimate) for one in panel])


def is_old(panel: list[Answer]) -> bool:
    return _least_idle(panel) >= _OLD


def is_in_doubt(panel: list[Answer], pooled: Consensus) -> bool:
    """Whether one of them was outvoted, or none has driven the road lately."""
    return pooled.experts < len(panel) or is_old(panel)


def is_belied(panel: list[Answer], pooled: Consensus, other: Answer) -> bool:
    """Whether a device that drove the road later than all of them gives quite another time."""
    is_apart = not pooled.low_s <= other.estimate.seconds <= pooled.high_s
    return is_apart and idle_of(other.estimate) < _least_idle(panel)


def challengers(panel: list[Answer], pooled: Consensus, heard: list[Answer]) -> list[int]:
    """Of all who were heard, the places of those to weigh against the first, if any.

    They are those who drove the road later than the whole panel, or else those who disagree with it
    if they are no minority, or are at all newer.
    """
    idle, places = _least_idle(panel), range(1, len(heard))
    newer = [n for n in places if idle >= _OLD and idle_of(heard[n].estimate) + _OLD <= idle]
    against = [n for n in places if not pooled.low_s <= heard[n].estimate.seconds <= pooled.high_s]
    if newer or 2 * len(against) >= len(heard):
        return newer or against
    return [n for n in against if is_belied(panel, pooled, heard[n])]
