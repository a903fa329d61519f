"""When a table's history began, which tells whether two tables share one.

A table that becomes whole with no sound fellow presumes that nothing older is still out. Boxes that
have forgotten their past may be wrong about that, and cannot know. What they forgot may be an
erase, so **no figures pass from a table that is not whole to one with another origin,** and the two
do not add up. A table takes a whole fellow's origin only by cutting its own deposits down. It keeps
one if that origin has the device's figures from no later, since a forgotten erase is older still.

If the presumption was true, the whole table has all that had a receipt, so none of that is lost.
journal/origins.md has the reasons.
"""

from typing import Final, NamedTuple

_SAME_S: Final = 10
"""Keepers that begin a zone together do so within this time."""


class Origin(NamedTuple):
    at: int = 0
    """By the hubs' common clock, or 0 until that is known. It is copied, and never dated anew."""
    is_fixed: bool = False
    """Whether a whole table has had it. Until then it goes back to that of any that is merged."""


def are_apart(one: Origin, other: Origin) -> bool:
    earlier, later = min(one, other), max(one, other)
    return later.is_fixed and 0 < earlier.at < later.at - _SAME_S


def joined(one: Origin, other: Origin) -> Origin:
    return Origin(min(one.at or other.at, other.at or one.at), one.is_fixed or other.is_fixed)
