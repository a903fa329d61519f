"""An erase takes effect at once, is carried out in slices, and keeps to its roads on any map."""

from datetime import UTC, timedelta

import pytest
from msgspec import json
from msgspec.structs import replace

from hivewise.api.device import Erased, Erasure
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, Successor
from hivewise.model.context import split
from hivewise.model.revising import revise
from hivewise.node.store.erase import by_road as erased_roads
from hivewise.node.store.erase import run as erasing
from hivewise.node.store.learn import cache
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.rider.settings import Pinned
from hivewise.node.store.sqlite.database import FILE_NAME, stored_ids
from tests.store.commutes import STREET, drive
from tests.store.trips import (
    MORNING,
    add,
    erase,
    files_of,
    full_disk,
    replace_store,
    settled,
    sharing,
    shown,
    trip,
)


def offered(store):
    return {split(context)[0] for context in shown(store)}


@pytest.fixture
def store(start, monkeypatch):
    """An erase of segment 1, or of the last week's Monday, takes it four slices."""
    monkeypatch.setattr(erasing, "SLICE", 10)
    add(store := start(), *range(50, 85), time=MORNING - timedelta(7))
    add(store, 55, 60, 65, segment=2)
    return store


LARGE = pytest.mark.parametrize(
    "erasure",
    [Erasure(segments=[1]), Erasure(until=MORNING - timedelta(6))],
    ids=["road", "period"],
)


@LARGE
@pytest.mark.parametrize("restarts", [False, True])
def test_trips_are_stored_during_a_large_erase_and_outlast_it(
    store, start, data, erasure, restarts
):
    reply = store.begin_erase(erasure)
    assert offered(store) == {2} and store.count == 28
    store.add([[trip(s, time=MORNING - timedelta(7), id=f"new-{s}") for s in (25, 26, 27)]])
    assert offered(store) == {2} and store.count == 31
    store = settled(start() if restarts else store)
    assert restarts or reply() == Erased(35)
    assert (store.count, offered(store), store.warnings) == (6, {1, 2}, [])
    assert min(e.seconds for e in shown(store).values()) < 30 and b"trip-1" not in files_of(data)


def test_a_trip_that_is_sent_again_after_its_erase_was_confirmed_stays(store, data):
    with full_disk():
        assert erase(store, segments=[1]).erased == 35
    again = replace(trip(84, time=MORNING - timedelta(7)), if_erased="store")
    assert store.add([[again]])[0][0].stored == 1
    assert settled(store).count == 4 and "trip-1-84" in stored_ids(data)


def test_a_source_or_a_journey_is_erased_by_its_name(start):
    names = [("van", "a"), ("van", "b"), ('o\'clock "bus"', "a"), (None, None)]
    rows = [replace(trip(50 + n), source=s, journey=j) for n, (s, j) in enumerate(names)]
    (store := start()).add([rows])
    assert erase(store, sources=[]) == erase(store, journeys=["c"]) == Erased(0)
    assert erase(store, sources=["van"], journeys=["a"]) == Erased(1)
    assert erase(store, sources=[names[2][0], "van"]) == Erased(2) and store.count == 1


def cut_in_two(city, id):
    road, ids = city.segments[id], (10 * id + 1, 10 * id + 2)
    quarter_m, half_m = road.length_m / 4, road.length_m / 2
    halves = [
        replace(road, segment=ids[0], to_node=ids[0], x=road.x - quarter_m, length_m=half_m),
        replace(road, segment=ids[1], from_node=ids[0], x=road.x + quarter_m, length_m=half_m),
    ]
    others = [other for other in city.segments.values() if other != road]
    return revise(city, others + halves, {id: [Successor(half, 0.5) for half in ids]})


def test_an_erase_by_a_retired_id_reaches_later_rides_over_that_road(start, city):
    add(start(), 60, 61, 62)
    store = start(city=cut_in_two(cut_in_two(city, 1), 12))
    for segment in 11, 121, 122, 2:
        add(store, 30, 31, 32, segment=segment)
    assert erase(store, segments=[1]).erased == 12
    assert offered(store) == {2}


@pytest.mark.parametrize(
    "filters", [{"segments": [1]}, {"segments": [12]}, {"area": Area(920, 0, 5)}], ids=str
)
def test_an_erase_reaches_what_was_carried_over_to_successors(store, city, data, filters):
    store.set_map(cut_in_two(city, 1))
    assert offered(store) == {11, 12, 2}
    assert erase(store, **filters) == Erased(35)
    assert offered(store) == {2} and b"trip-1" not in files_of(data)


@pytest.mark.parametrize("is_built", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_private_road_stays_private_when_it_is_cut_in_two(store, start, city, is_built, restarts):
    store.set_private_areas([Area(920, 0, 5)])
    new = cut_in_two(city, 1) if is_built else CityMap(cut_in_two(city, 1).segments.values())
    store.publish_to((published := []).append)
    store = start(city=new) if restarts else store
    store.set_map(new)
    assert offered(store) == {2}
    assert not any(e and split(c)[0] != 2 for p in published for c, e in p.estimates.items())
    store.set_private_areas([])
    assert offered(store) == {11, 12, 2}


@pytest.fixture
def returns(start, stop, data):
    """The store is away while an erase is given on one map, and comes back under another."""

    def returns(given_on, back_on, **filters):
        stop()
        copy = (data / FILE_NAME).read_bytes()
        replace_store(data)
        erase(start(city=given_on), **filters)
        stop()
        replace_store(data, copy)
        return sharing(settled(start(city=back_on)))

    return returns


@pytest.mark.parametrize("redrawn_m", [0.0, 0.01])
def test_a_missed_erase_of_many_roads_outlasts_new_ids(start, returns, redrawn_m):
    def numbered_from(first):
        length_m = 200.0 + redrawn_m * first
        return CityMap(
            Segment(first + n, n, n + 1, 1000.0 * n, 0.0, length_m, 20.0) for n in range(20)
        )

    add(store := start(city=numbered_from(1)), 55, 60, 65)
    add(store, 55, 60, 65, segment=20)
    assert offered(
        returns(numbered_from(100), numbered_from(200), segments=[*range(100, 119)])
    ) == {219}


def test_a_missed_erase_of_a_successor_outlasts_that_road(store, city, returns):
    once = cut_in_two(city, 1)
    assert returns(once, cut_in_two(once, 12), segments=[12]).count == 3


def test_a_missed_erase_spares_a_road_that_was_joined_to_its_own_later(store, city, returns):
    _, _, *others = city.segments.values()
    heirs = {id: [Successor(12, 1.0, 0.5)] for id in (1, 2)}
    joined = revise(city, [Segment(12, 1, 3, 1500.0, 0.0, 1200.0, 40.0), *others], heirs)
    assert returns(city, joined, area=Area(1000, 0, 10)).count == 3


def test_a_missed_erase_of_a_road_that_a_plain_csv_rebuilt_shares_nothing(
    store, start, stop, city, data
):
    first, *others = city.segments.values()
    stop()
    copy = (data / FILE_NAME).read_bytes()
    replace_store(data)
    erase(start(city=CityMap([replace(first, length_m=400.0), *others])), segments=[1])
    stop()
    replace_store(data, copy)
    assert not shown(store := start()) and "erasures; make those again" in store.warnings[0]


@pytest.mark.parametrize("by_area", [False, True])
@pytest.mark.parametrize("raised", [0, 100])
def test_an_erase_that_release_0_6_sealed_is_carried_out(
    store, city, returns, monkeypatch, by_area, raised
):
    area, roads = Area(1000.0, 0.0, 10.0), list(city.segments.values())
    sealed = {"map_digest": city.digest, "zone": "UTC", "roads_digest": 3476671566}
    if by_area:
        sealed |= {"area": area, "landmarks": [area, roads[:5]]}
    else:
        place = [False, roads[0], 0.0, [None, [1000, 0]], True, []]
        sealed |= {"segments": [1], "places": [place]}
    sealed = json.decode(json.encode(sealed), type=Pinned)
    monkeypatch.setattr(erased_roads, "for_any_store", lambda *_: sealed)
    renumbered = CityMap(replace(road, segment=road.segment + raised) for road in roads)
    assert offered(returns(city, renumbered, ids=[])) == {2 + raised}


def test_an_erase_spares_a_later_road_of_the_same_shape(store, city):
    first, *others = city.segments.values()
    store.set_map(rebuilt := revise(city, [replace(first, segment=100), *others]))
    add(store, 55, 60, 65, segment=100)
    store.set_map(revise(rebuilt, others))
    assert erase(store, segments=[1]) == Erased(35)


def test_an_erase_that_a_kill_kept_from_the_controls_is_not_kept_sealed(
    store, start, stop, data, monkeypatch
):
    stop()
    replace_store(data)
    store = start()
    with monkeypatch.context() as killed, pytest.raises(ZeroDivisionError):
        killed.setattr(store._controls, "change", lambda _: 1 / 0)
        erase(store, segments=[1])
    [sealed] = data.glob("erasure.*")
    start()
    assert not sealed.exists()


def test_the_legs_round_a_hole_that_an_earlier_format_erased_stay_withheld(start):
    def phone():
        return start(city=STREET, freshness=Freshness(UTC))

    mornings = (MORNING - timedelta(weeks=52 + week) for week in range(6))
    (store := phone()).add([[leg for morning in mornings for leg in drive(range(10, 40), morning)]])
    erase(store, segments=[25])
    before, stored = offered(store), store._stored
    stored.state = replace(stored.state, cut_loose=(), has_old_holes=True)  # as it is converted
    stored.save()
    assert offered(phone()) == offered(phone()) == before and not before & {24, 26}


@pytest.mark.parametrize("restarts", [False, True])
def test_contexts_that_lose_no_trip_go_on_answering_and_learning(
    start, monkeypatch, tmp_path, restarts
):
    def filled(store, *first):
        for segment in range(1, 10):
            add(store, *first, 55, 60, 65, segment=segment)
            add(store, 75, 80, 85, segment=segment, time=MORNING + timedelta(hours=3))
        return store

    def more(store):
        for segment in range(1, 10):
            add(store, 56, 57, 58, segment=segment)
            add(store, 95, 96, 97, segment=segment, time=MORNING + timedelta(hours=3))
        return store

    expected = shown(more(filled(start(tmp_path / "never had them"))))
    store = filled(start(), 40)
    later = {context: e for context, e in shown(store).items() if e.seconds > 70}
    monkeypatch.setattr(cache, "SLICE", 1)
    store.begin_erase(Erasure(ids=[trip(40, segment).id for segment in range(1, 10)]))
    store = start() if restarts else store
    assert store.is_busy and len(later) == 9 and later.items() <= shown(store).items()
    assert shown(settled(more(store))) == shown(start()) == expected
