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

    An exit looks one road ahead, so trips that differ on the roads before one whose turns differ
    may have been in different queues. And a few riders' stops may be their own, as a van's are, if
    the map has no cause for them, or if they are on nearly every leg.
    """
    queues, is_before_turn = set[int](), False
    queued_s, own_s = dict[int, float](), dict[int, float]()
    for place, (road, pooled) in reversed(list(enumerate(legs))):
        if pooled is None:
            is_before_turn = False
            continue
        if pooled.stops is None:
            if is_before_turn := is_before_turn and pooled.divided:
                queues.add(place)
        elif road.signal or road.crossing or road.ferry:
            is_before_turn = False
        else:
            delay_s = pooled.stops.share * pooled.stops.wait_s
            queued_s |= {place: delay_s} if is_before_turn else {}
            own_s |= {place: delay_s} if pooled.divided else {}
        is_before_turn = is_before_turn or pooled.by_turn
    has_no_cause = marks_stops or len(own_s) >= max(_NEARLY_ALL * len(legs), _FEWEST)
    for delays_s in queued_s, own_s if has_no_cause else {}:
        if sum(delays_s.values()) > _MUCH * route_s:
            queues.update(delays_s)
    return queues
