"""Legs whose experts may be telling of another kind of trip, as only the whole route can show."""

from collections.abc import Sequence
from typing import Final

from hivewise.api.replies import Consensus
from hivewise.model.citymap import Segment

_MUCH: Final = 0.15  # of the route's time
_NEARLY_ALL: Final = 0.8  # of its legs. Luck hides a light from most riders on at most half
_FEWEST: Final = 5


def doubted(
    legs: Sequence[tuple[Segment, Consensus | None]], route_s: float, marks_stops: bool
) -> set[int]:
    """Their places. They keep their times, since nothing tells which kind the asker's trip is.

    An exit looks one road ahead, so riders who differ just before a road whose turns differ may
    have been in different queues. And a few riders' stops may be their own, as a van's are, if the
    map has no cause for them, or if they are on nearly every leg.
    """
    queues, delays_s = set[int](), dict[int, float]()
    for place, (road, pooled) in enumerate(legs):
        if pooled is None or not pooled.divided:
            continue
        if pooled.stops is None:
            if any(ahead is not None and ahead.by_turn for _, ahead in legs[place + 1 : place + 2]):
                queues.add(place)
        elif not (road.signal or road.crossing or road.ferry):
            delays_s[place] = pooled.stops.share * pooled.stops.wait_s
    has_no_cause = marks_stops or len(delays_s) >= max(_NEARLY_ALL * len(legs), _FEWEST)
    is_much = sum(delays_s.values()) > _MUCH * route_s
    return queues.union(delays_s) if has_no_cause and is_much else queues
