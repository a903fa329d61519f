"""Puts a device's legs together into journeys.

A journey ends where the app says that it does, or where the rider may have stood for 5 minutes. A
stop shows as a gap in time, or as a `paused` leg that lasted so long. A gap in its legs is no end,
as long as the rider seems to have been on the way throughout.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, groupby, pairwise
from typing import Final
from zlib import crc32

from hivewise.model.citymap import junctions
from hivewise.model.exits import SEAMLESS_S
from hivewise.model.holdback import FEWEST_LEGS, STOP_S
from hivewise.model.loose_legs import FASTEST_M_S, Streets, between_m
from hivewise.model.pieces import LONGEST_LEG_S, MINUTE_S, MOST_AT_ONCE, Driven, Piece, find_pieces

UNNAMED: Final = 0
_CRAWL_M_S: Final = 1.0
"""The app says that a named journey went on, so its gaps may have been crossed this slowly."""
_WIDEST_HOLE_M: Final = 1500.0
"""The most that is hidden round a stop. A wider gap in a route cannot point to one within it."""
_LINK_M: Final = 60.0
"""An app may leave out roads as short as this, such as those across a junction."""
_FEWEST_LINKS: Final = ((MOST_AT_ONCE, 4), (1, 2))
"""Among so many runs of legs at once, so many such links in a row make a journey. Scattered rows
have fewer by chance."""
_JUNCTION_S: Final = 15.0
"""An app may leave out so much time between two legs of one drive."""


def journey_of(source: str | None, journey: str | None, is_ride: bool = False) -> int:
    """A number for the journey that the app named, which is the same at every start.

    A ride's is negative. It is known to be a whole journey, so it has ends however short it is.
    """
    number = UNNAMED if journey is None else 1 + crc32(repr((source, journey)).encode())
    return -number if is_ride else number


def find_journeys(legs: Iterable[Driven], city: Streets) -> list[Piece]:
    """From stop to stop. Every leg is in one of these."""
    by_name: defaultdict[int, list[Driven]] = defaultdict(list)
    for leg in legs:
        by_name[leg[3]].append(leg)
    found, unnamed = [], by_name.pop(UNNAMED, [])
    for named in by_name.values():
        parts = _across_gaps(find_pieces(named, city.segments), city, _kept_moving)
        full = [part for part in parts if len({leg[1] for leg in part.legs}) >= FEWEST_LEGS]
        for part in parts:
            part.is_part = any(_is_across_a_stop(part, other) for other in full)
            if part.is_part or part in full:
                found.append(part)
            else:  # a log that gives each leg a name of its own must still have its ends hidden
                unnamed += part.legs
    linked = find_pieces(unnamed, city.segments)
    for at_once, links in _FEWEST_LINKS:
        linked = _across_gaps(linked, city, _skipped_a_link, fewest_gaps=links, at_once=at_once)
    found += _across_gaps(linked, city, _had_no_time_to_stop, fewest_legs=2)
    return [part for journey in found for part in _between_pauses(journey, city)]


def met_a_change_of_weather(journey: Piece) -> bool:
    """Scattered rows may join by chance, but then they leave gaps, or their weather flickers."""
    pairs = list(pairwise(journey.legs))
    if not (changes := sum(leg[4] != later[4] for leg, later in pairs)) or not journey.is_timed:
        return False
    if journey.legs[0][3] == journey.legs[-1][3] != UNNAMED:
        return True
    unbroken = sum(abs(_gap_s(*pair)) < max(_doubt_s(*pair), _JUNCTION_S) for pair in pairs)
    return 2 * unbroken > len(pairs) >= FEWEST_LEGS * changes


def gaps_in(legs: Sequence[Driven], city: Streets) -> Iterator[int]:
    """The place of each leg of a journey that comes after more than a link was left out."""
    for place, (leg, later) in enumerate(pairwise(legs), 1):
        (a, b), onward = junctions(city.segments[leg[1]]), junctions(city.segments[later[1]])
        if not (a in onward or b in onward) and between_m(city, leg, later) > _LINK_M:
            yield place


def in_loops(legs: Sequence[Driven], city: Streets, longest_m: float) -> set[Driven]:
    """Those by which a journey soon came back to a junction that it had passed."""
    found, touches = set[Driven](), defaultdict[int, list[int]](list)
    driven_m = list(accumulate(city.segments[leg[1]].length_m for leg in legs))
    for place, leg in enumerate(legs):
        for junction in set(junctions(city.segments[leg[1]])):
            earlier = touches[junction]
            if len(earlier) > 1 and driven_m[place] - driven_m[earlier[-1]] <= longest_m:
                found.update(legs[earlier[-1] : place + 1])
            earlier.append(place)
    return found


def _is_across_a_stop(one: Piece, other: Piece) -> bool:
    last, first = min(one.legs[-1], other.legs[-1]), max(one.legs[0], other.legs[0])
    return last[2] + STOP_S <= first[0] - last[0] < LONGEST_LEG_S


def _between_pauses(journey: Piece, city: Streets) -> Iterator[Piece]:
    """The stop may be anywhere on its road, so the journey ends at both of its junctions."""
    legs = journey.legs
    # A ride's paused leg is only a doubted one. Its stops show as changes of its source.
    stops = [n for n, leg in enumerate(legs) if leg[5] and leg[2] >= STOP_S and leg[3] >= UNNAMED]
    if not stops or len(legs) < FEWEST_LEGS:
        yield journey
        return

    def junction(leg: Driven, towards: Driven, otherwise: int) -> int:
        own = junctions(city.segments[leg[1]])
        return min(set(own) & set(junctions(city.segments[towards[1]])), default=own[otherwise])

    for first, end in pairwise(sorted({0, *stops, *(n + 1 for n in stops), len(legs)})):
        part = Piece(
            junction(legs[first], legs[first - 1], 0) if first else journey.origin,
            junction(legs[end - 1], legs[end], 1) if end < len(legs) else journey.destination,
        )
        part.legs, part.is_part = legs[first:end], True
        yield part


def _across_gaps(
    pieces: list[Piece],
    city: Streets,
    went_on: Callable[[Driven, Driven, Streets], bool],
    fewest_legs: int = 1,
    fewest_gaps: int = 1,
    at_once: int = MOST_AT_ONCE,
) -> list[Piece]:
    """Joins those that have enough legs, and whose times tell which way they went."""
    apart, timed, rows = list[Piece](), list[Piece](), list[list[Piece]]()
    for piece in sorted(pieces, key=lambda piece: piece.legs[0]):
        may_join = len(piece.legs) >= fewest_legs and (piece.is_timed or len(piece.legs) == 1)
        (timed if may_join else apart).append(piece)
    for _, group in groupby(timed, lambda piece: piece.legs[0][0]):
        together = list(group)
        if rows and 1 < len(together) <= MOST_AT_ONCE:  # in one minute, the nearest came first
            together.sort(key=lambda piece: between_m(city, rows[-1][-1].legs[-1], piece.legs[0]))
        for piece in together:
            for row in rows[-at_once:]:
                leg, later = row[-1].legs[-1], piece.legs[0]
                is_next = row[0].legs[0][0] < later[0] >= leg[0]
                if is_next and went_on(leg, later, city) and _can_follow(leg, later, city):
                    row.append(piece)
                    break
            else:
                rows.append([piece])
    return apart + [one for row in rows for one in ([_whole(row)] if row[fewest_gaps:] else row)]


def _whole(row: list[Piece]) -> Piece:
    whole = Piece(row[0].origin, row[-1].destination)
    whole.legs = [leg for piece in row for leg in piece.legs]
    return whole


def _pace_m_s(leg: Driven, later: Driven, city: Streets) -> float:
    road, next_road = city.segments[leg[1]], city.segments[later[1]]
    return max(min(road.length_m / leg[2], next_road.length_m / later[2]), _CRAWL_M_S)


def _gap_s(leg: Driven, later: Driven) -> float:
    return later[0] - leg[0] - leg[2]


def _doubt_s(leg: Driven, later: Driven) -> float:
    return SEAMLESS_S if leg[0] % MINUTE_S or later[0] % MINUTE_S else MINUTE_S


def _can_follow(leg: Driven, later: Driven, city: Streets) -> bool:
    if (apart_s := later[0] - leg[0]) >= LONGEST_LEG_S or _gap_s(leg, later) < -MINUTE_S:
        return False
    return between_m(city, leg, later) <= FASTEST_M_S * (apart_s or _doubt_s(leg, later))


def _had_no_time_to_stop(leg: Driven, later: Driven, _: Streets) -> bool:
    return _gap_s(leg, later) < STOP_S


def _skipped_a_link(leg: Driven, later: Driven, city: Streets) -> bool:
    return (
        -(doubt_s := _doubt_s(leg, later)) <= (gap_s := _gap_s(leg, later))
        and gap_s <= doubt_s + _LINK_M / _pace_m_s(leg, later, city)
        and city.segments[leg[1]].segment != city.segments[later[1]].segment
        and between_m(city, leg, later) <= _LINK_M
    )


def _kept_moving(leg: Driven, later: Driven, city: Streets) -> bool:
    """An app may leave out the road of a stop, so a narrow gap is judged by the rider's pace."""
    gap_m = max(between_m(city, leg, later), 0)
    pace_m_s = _pace_m_s(leg, later, city) if gap_m <= _WIDEST_HOLE_M else _CRAWL_M_S
    return _gap_s(leg, later) - gap_m / pace_m_s < STOP_S
