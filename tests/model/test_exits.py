"""A journey's legs get the same exits in whatever order a log lists them."""

from datetime import datetime, timedelta
from itertools import pairwise
from random import Random

import pytest

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.exits import with_exits
from hivewise.model.observation import Observation


@pytest.mark.parametrize("against", [0, 0.5, 1])
@pytest.mark.parametrize("order", ["oldest first", "newest first", "shuffled"])
def test_with_times_in_whole_minutes(order, against):
    """A map may give a street once, so some roads are driven `against` their direction."""
    for random in map(Random, range(50)):
        ids, at, legs, roads = random.sample(range(99), 14), datetime(2027, 1, 4, 8), [], []
        for n, id in enumerate(ids):
            ends = (n + 1, n) if random.random() < against else (n, n + 1)
            roads.append(Segment(id, *ends, 400 * n, 0, 400, 20))
            seconds = random.choice([15, 25, 35, 90])
            legs.append(Observation(id, at.replace(second=0), "clear", seconds, journey="one"))
            at += timedelta(seconds=seconds)
        if order != "oldest first":
            legs = legs[::-1] if order == "newest first" else random.sample(legs, len(legs))
        exits = {leg.segment: leg.next_segment for leg in with_exits(legs, CityMap(roads))}
        assert exits == dict(pairwise([*ids, None]))
        if order == "oldest first" or not against:
            legs = [leg for leg in legs if leg.segment != ids[4]]
            exits = {leg.segment: leg.next_segment for leg in with_exits(legs, CityMap(roads))}
            assert exits == dict([*pairwise([*ids[:4], None]), *pairwise([*ids[5:], None])])
