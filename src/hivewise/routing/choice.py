"""Which of a context's experts to ask, and when."""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import Final, TypeAlias

from hivewise.routing.call import Call
from hivewise.routing.keeper import close_enough
from hivewise.routing.near import Entry
from hivewise.routing.neighbour import Neighbour

SPREAD: Final = 0.95
"""Experts within this share of the best take turns."""
_SPREAD_UNDER_LOAD: Final = 0.905
FILLING: Final = 50
"""The load, in percent, from which an expert is spared."""
_GATHER_S: Final = 0.1
_DISTRUSTED: Final = 0.6
_BENEFIT_S: Final = 0.2
"""A few lost packets make a suspect too. A live one clears itself within this long."""

Candidate: TypeAlias = tuple[int, Neighbour]


def untried(
    row: Sequence[Entry],
    neighbours: Mapping[str, Neighbour],
    visited: Container[str],
    have: int,
    now: float,
) -> list[Candidate]:
    """The best who could improve on `have`, best first. The unreliable are only a last resort."""
    trusted: list[Candidate] = []
    distrusted: list[Candidate] = []
    for confidence, name in row:
        if confidence <= have or (trusted and confidence < trusted[0][0] * _SPREAD_UNDER_LOAD):
            break
        expert = neighbours.get(name)
        if expert is None or name in visited:
            continue
        if expert.suspect_since is not None:
            if now - expert.suspect_since < _BENEFIT_S:
                distrusted.append((confidence, expert))
        elif expert.fault > _DISTRUSTED and expert.blame(now) > _DISTRUSTED:
            distrusted.append((confidence, expert))
        else:
            trusted.append((confidence, expert))
    return trusted or distrusted[: not have]


def should_hedge(latest: Call, confidence: int, best: int) -> bool:
    """With an equal after one resend, and with anyone after two."""
    return latest.tries > (1 if close_enough(confidence, best) else 2)


def pick(candidates: list[Candidate], now: float, random: Callable[[], float]) -> Candidate:
    """Chance spreads the load, since every keeper sees the same loads at the same time."""
    best, expert = candidates[0]
    floor = best * (SPREAD if expert.load <= FILLING else _SPREAD_UNDER_LOAD)
    if len(candidates) == 1 or candidates[1][0] < floor:
        return candidates[0]
    equals = (candidate for candidate in candidates if candidate[0] >= floor)
    return max(equals, key=lambda candidate: candidate[1].appeal(now) * (0.5 + random()))


def gather_s(expert: Neighbour, now: float, deadline: float) -> float:
    """How long to wait before asking an expert that is filling up, so that more questions merge."""
    if now - expert.replied_at > 1.0:
        return 0.0
    pressure = min((expert.load - FILLING) / (100 - FILLING), 1.0)
    return min(pressure * _GATHER_S, deadline - now - 2.5 * expert.rtt_s)
