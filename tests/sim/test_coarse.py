"""A keeper pools coarse answers beside a refusal, at little cost."""

from collections import Counter

from hivewise.lab.sim.story import Story
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import ANY_HOUR, context_of
from hivewise.routing.peer import Peer

ROADS = range(1, 13)


def town(*seconds, **more):
    """One zone, and a phone for each pace that knows all its roads at any hour."""
    city = CityMap(Segment(n, n, n + 1, 10.0 * n, 0, 200, 20) for n in ROADS)
    story = Story(Peer, seed=1, city=city)
    story.fog("box")
    for n, each in enumerate(seconds):
        knows = {context_of(road, ANY_HOUR): 0.3 for road in ROADS}
        story.phone(f"p{n}", knows, seconds=each, dialable=False, **more)
    story.phone("rider", dialable=False)
    story.settle()
    story.run(15)
    return story


def test_one_false_pace_moves_the_pool_little_and_the_reply_names_no_rider():
    story = town(100, 100, 100, 1e9, deposit_s=3600)
    outcome = story.ask("rider", Story.context(1)).outcome
    assert (outcome.reason, outcome.paces.road_trips) == ("unknown", 48)
    assert 0 <= outcome.paces.road < 20 and "~" not in repr(outcome)


def test_a_route_asks_a_live_expert_once_for_a_zone():
    story, sent = town(150, live=True), Counter()
    story.on_sent = lambda by, to, message: sent.update([type(message).__name__])
    legs = story.send_route("rider", [Story.context(road) for road in ROADS])
    story.run(1)
    assert [leg.outcome.paces.road for leg in legs] == [41] * len(ROADS) and sent["Ask"] == 1
