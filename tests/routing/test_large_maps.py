"""Meeting another map is work for a hub's loop, so no step of it may grow with the maps."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import SLOT_BITS
from hivewise.model.same_road import Place
from hivewise.routing.hub.home import registration
from hivewise.routing.messages import pack, unpack
from hivewise.routing.other_maps import OtherMap, OtherMaps, describe
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer

ROADS = [Segment(n, n, n + 1, n // 100 * 100, n % 100 * 100, 100, 9) for n in range(10_000)]
ANYWHERE = Random(1).sample(ROADS, len(ROADS))
OTHERS = {
    "a road fewer": lambda: ROADS[:-1],
    "a new origin": lambda: [replace(r, x=r.x + 50_000) for r in ROADS],
    "in doubt": lambda: [replace(r, x=r.x + 200) for r in ROADS[:-100]],
    "no fit": lambda: [replace(r, x=at.x, y=at.y) for r, at in zip(ROADS, ANYWHERE, strict=True)],
}


class NotToBeWalked(dict):
    def values(self):
        raise AssertionError("a pass over the whole map")

    __iter__ = items = keys = values


@pytest.mark.parametrize("kind", OTHERS)
def test_another_map_is_met_without_a_pass_over_this_one(kind, monkeypatch):
    own, theirs = CityMap(ROADS).indexed(), CityMap(OTHERS[kind]())
    own.segments, compared, resembles = NotToBeWalked(own.segments), [], Place.resembles
    monkeypatch.setattr(Place, "resembles", lambda *two: compared.append(1) or resembles(*two))
    other = OtherMaps(own).with_landmarks(OtherMaps(theirs).landmarks())
    other.translated([(0, 1, pack([(5050 << SLOT_BITS, 500)]))], [describe(theirs, 5050)])
    assert 0 < len(compared) < len(ROADS)


def test_a_hub_looks_for_a_phone_s_roads_a_few_at_a_time(monkeypatch):
    sought, translated = [], OtherMap.translated
    monkeypatch.setattr(
        OtherMap, "translated", lambda *args: sought.append(len(args[2])) or translated(*args)
    )
    story = Story(Peer, seed=1, city=CityMap(ROADS[:3000]))
    story.fog("f0")
    first, later = (dict.fromkeys(map(Story.context, range(n, 3000, 2)), 0.5) for n in (0, 1))
    story.phone("van", first, relay=False, city=CityMap(ROADS[:3001]))
    story.settle()
    assert story.status("f0").gauges["contexts_kept"] == 1500
    story.publish("van", later)
    story.run(GRACE_S)
    assert story.status("f0").gauges["contexts_kept"] == 3000 and max(sought) < 200


def test_each_part_of_a_summary_is_placed_without_reading_all_the_earlier_ones(monkeypatch):
    city, van, read = CityMap(ROADS), registration.Registration("van", b"", 1), []
    monkeypatch.setattr(registration, "unpack", lambda some: read.append(some) or unpack(some))
    for road in ROADS[::10]:
        van.place(
            [(city.zone_of[road.segment], 1, pack([(road.segment << SLOT_BITS, 500)]))], city, False
        )
    assert max(len(unpack(some)) for some in read) <= 2


def test_a_year_of_weekly_editions_are_each_matched_once():
    maps = OtherMaps(CityMap(ROADS[:100]))
    editions = [OtherMaps(CityMap(ROADS[: 101 + week])).landmarks() for week in range(52)]
    assert list(map(maps.with_landmarks, editions)) == list(map(maps.with_landmarks, editions))
