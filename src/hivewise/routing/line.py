"""Arithmetic on the line: who keeps what, and which hubs are worth a link."""

from collections.abc import Iterable
from typing import Final, NamedTuple, TypeVar

from hivewise.model.citymap import LINE, ZONES, CityMap, between
from hivewise.routing.messages import Card, Span

T = TypeVar("T")

KEEPERS: Final = 3
WIDEST: Final = 3 * LINE // 10
"""A hub that keeps more of the line than this looks for volunteers."""
_SHORT_LINE: Final = LINE // 16
"""A hub that keeps more than this is one of a few dozen."""
NEAR_LINKS: Final = 4
NOTHING: Final[Span] = (0, 0)


class Reach(NamedTuple):
    """How far a hub's stretch goes to either side of its place."""

    before: int
    after: int

    @property
    def width(self) -> int:
        return self.before + self.after

    def union(self, other: "Reach") -> "Reach":
        return Reach(max(self.before, other.before), max(self.after, other.after))

    def within(self, other: "Reach") -> "Reach":
        return Reach(min(self.before, other.before), min(self.after, other.after))

    def span(self, place: int, city: CityMap) -> Span:
        first, end = city.zone_from(place - self.before), city.zone_from(place + self.after)
        holds_first = (city.place_of[first] - place + self.before) % LINE < self.width
        if (first == end and holds_first) or self.width >= LINE:
            return 0, ZONES
        return NOTHING if first == end else (first, end)


NOWHERE: Final = Reach(0, 0)
EVERYWHERE: Final = Reach(LINE, LINE)


def holds(span: Span, zone: int) -> bool:
    first, end = span
    return first <= zone < end if first <= end else zone >= first or zone < end


def by_zone(zones: list[int], spans: Iterable[tuple[Span, T]]) -> dict[int, list[T]]:
    """For each of some sorted zones, the items whose spans hold it."""
    found: dict[int, list[T]] = {zone: [] for zone in zones}
    for span, item in spans:
        for zone in between(zones, *span):
            found[zone].append(item)
    return found


def width(span: Span, city: CityMap) -> int:
    if span == NOTHING:
        return 0
    first, end = (city.place_of.get(zone, 0) for zone in span)
    return (end - first) % LINE or LINE


def overlap(one: Span, other: Span) -> bool:
    return NOTHING not in (one, other) and (holds(one, other[0]) or holds(other, one[0]))


def distance(one: int, other: int) -> int:
    ahead = (other - one) % LINE
    return min(ahead, LINE - ahead)


def _ahead(place: int, others: Iterable[int]) -> list[int]:
    return sorted((other - place) % LINE for other in others)


def reach_among(place: int, others: Iterable[int]) -> Reach:
    """From the hub before to the second hub after, which gives every zone `KEEPERS` keepers."""
    ahead = _ahead(place, others)
    if len(ahead) < KEEPERS:
        return EVERYWHERE
    behind = KEEPERS // 2
    return Reach(LINE - [*ahead, LINE][-1 - behind], ahead[KEEPERS - behind - 1])


def fair_reach(me: Card, hubs: list[Card]) -> Reach:
    """A volunteer displaces a fog box only from the part of its stretch that is too much."""
    mixed = reach_among(me.place, (hub.place for hub in hubs if hub.role != "helper"))
    if me.role != "fog" or mixed.width >= WIDEST:
        return mixed
    alone = reach_among(me.place, (hub.place for hub in hubs if hub.role == "fog"))
    if alone.width <= WIDEST:
        return alone
    share = (WIDEST - mixed.width) / (alone.width - mixed.width)
    return Reach(*(int(m + (a - m) * share) for m, a in zip(mixed, alone, strict=True)))


def with_spare(reach: Reach) -> Reach:
    """What a fog box holds offers for. On a short line, zones get up to two spare keepers.

    There a few deaths could take every keeper of half the city, and phones link to all hubs anyway.
    """
    spare = min(reach.width // KEEPERS, (LINE // 4 - reach.width) // 2)
    if reach.width <= _SHORT_LINE or spare <= 0:
        return reach
    return Reach(reach.before + spare, reach.after + spare)


def _gaps(place: int, others: Iterable[int]) -> list[int]:
    """The gaps between hubs going round the line, starting with the one after `place`."""
    marks = [0, *_ahead(place, others), LINE]
    return [marks[i + 1] - marks[i] for i in range(len(marks) - 1)]


def place_to_fill(place: int, others: Iterable[int], widest: int = WIDEST) -> int | None:
    """The middle of the gap after `place`, if that is the largest in a stretch that is too wide."""
    gaps = _gaps(place, others)
    for start in range(1 - KEEPERS, 1):
        stretch = [gaps[i % len(gaps)] for i in range(start, start + KEEPERS)]
        if sum(stretch) > widest and gaps[0] == max(stretch):
            return (place + gaps[0] // 2) % LINE
    return None


def widest_around(place: int, others: list[int]) -> int:
    """The widest stretch that would hold `place` if only the others were hubs."""
    if len(others) <= KEEPERS:
        return LINE
    previous = max(others, key=lambda other: (other - place) % LINE)
    gaps = _gaps(previous, (other for other in others if other != previous))
    return max(
        sum(gaps[i % len(gaps)] for i in range(start, start + KEEPERS))
        for start in range(1 - KEEPERS, 1)
    )


def emptiest_place(places: list[int]) -> int:
    marks = sorted(places)
    gap, start = max(zip(_gaps(marks[0], marks[1:]), marks, strict=True))
    return (start + gap // 2) % LINE


def nearest(place: int, hubs: Iterable[Card], each_side: int) -> list[Card]:
    ordered = sorted(hubs, key=lambda hub: (hub.place - place) % LINE)
    if len(ordered) <= 2 * each_side:
        return ordered
    return ordered[:each_side] + ordered[-each_side:]


def close_hubs(me: Card, hubs: list[Card]) -> dict[str, Card]:
    """Those that decide this hub's stretch or share part of it."""
    close = nearest(me.place, (hub for hub in hubs if hub.role != "helper"), NEAR_LINKS)
    close += nearest(me.place, (hub for hub in hubs if hub.role == "fog"), KEEPERS)
    close += (hub for hub in hubs if overlap(hub.span, me.span))
    return {hub.name: hub for hub in close}


def far_hubs(me: Card, hubs: list[Card], per_octave: int) -> dict[str, Card]:
    """The first few at each doubling of distance on each side: a count that grows as log(hubs)."""
    chosen: dict[str, Card] = {}
    taken: dict[tuple[bool, int], int] = {}
    for hub in hubs:
        ahead = (hub.place - me.place) % LINE
        octave = ahead < LINE // 2, min(ahead, LINE - ahead).bit_length()
        if taken.get(octave, 0) < per_octave:
            taken[octave] = taken.get(octave, 0) + 1
            chosen[hub.name] = hub
    return chosen
