"""The boxes' vote on the city's settings: on its clock, and on each day of the week and date."""

from collections import Counter
from collections.abc import Callable, Hashable
from functools import partial

from hivewise.model.calendar import Dating


def elect(
    present: list[Dating], away: list[Dating], clock_of: Callable[[str], Hashable]
) -> set[Dating]:
    """One winner, or several that differ just where the vote is tied. In a tie, those that are
    `present` count first. The first of them gives its zone's name, if its clock wins."""
    tallies = Counter(present + away), Counter(present)
    voters = tallies[0]
    if len(voters) == 1:
        return set(voters)

    def support(holds: Callable[[Dating], bool]) -> list[int]:
        return [sum(count for one, count in tally.items() if holds(one)) for tally in tallies]

    def passes(holds: Callable[[Dating, int], bool], on_a_tie: bool, day: int) -> bool:
        yes, no = support(lambda one: holds(one, day)), support(lambda one: not holds(one, day))
        return yes > no or (on_a_tie and yes == no)

    def keeping(zone: str) -> list[int]:
        return support(lambda one: clock_of(one.zone) == clock_of(zone))

    names = {clock_of(one.zone): one.zone for one in reversed(voters)}.values()
    most = max(map(keeping, names))
    dates = sorted({day for one in voters for day in one.holidays})
    return {
        Dating(
            zone,
            tuple(filter(partial(passes, lambda one, day: day in one.weekend, on_a_tie), range(7))),
            tuple(filter(partial(passes, Dating.is_free, on_a_tie), dates)),
        )
        for zone in names
        if keeping(zone) == most
        for on_a_tie in (False, True)
    }
