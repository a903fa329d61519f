"""A store takes a new edition by its ids, and a split or joined road's history carries over."""

from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, Successor
from hivewise.model.context import split
from hivewise.model.revising import revise
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.rows import new_map as placing
from tests.store.commutes import STREET, drive, roads_of
from tests.store.trips import MORNING, add, erase, files_of, shown, trip

ROADS = [Segment(n, n, n + 1, 500.0 * n + 250, 0.0, 500.0, 36.0) for n in range(20)]
PIECES = Segment(71, 7, 99, 3600, 0, 200, 14.4), Segment(72, 99, 8, 3850, 0, 300, 21.6)
JOINED = Segment(78, 7, 9, 4000, 0, 1000, 72)


@pytest.fixture
def city():
    return CityMap(ROADS)


@pytest.fixture(params=["edition", "csv"])
def cut(request, city):
    roads = [*(road for road in ROADS if road.segment != 7), *PIECES]
    heirs = {7: [Successor(71, 0.4), Successor(72, 0.6)]}
    return CityMap(roads) if request.param == "csv" else revise(city, roads, heirs, edition=1)


def log(segment, seconds=100):
    days = (MORNING - timedelta(7 * (n // 3)) for n in range(30))
    return [
        replace(trip(seconds + n % 3 - 1, segment, day), id=None, repeat=1)
        for n, day in enumerate(days)
    ]


@pytest.fixture
def store(start):
    (store := start()).add([log(7), log(3)])
    return store


def times(store):
    return {split(context)[0]: estimate.seconds for context, estimate in shown(store).items()}


def test_a_split_road_counts_for_its_pieces_as_weaker_evidence(store, start, cut, city):
    before = shown(store)
    store.set_map(cut)
    assert times(store) == pytest.approx({3: 100, 71: 40, 72: 60}, rel=0.03)
    confidences = {split(context)[0]: one.confidence for context, one in shown(store).items()}
    assert confidences[71] < confidences[3] and not any("aside" in w for w in store.warnings)
    assert shown(store) == shown(start(city=cut))
    assert shown(start(city=city)) == before


def test_joined_roads_count_for_the_whole(store, city):
    roads = [*(road for road in ROADS if road.segment not in (7, 8)), JOINED]
    store.set_map(revise(city, roads, {n: [Successor(78, 1, 0.5)] for n in (7, 8)}, edition=1))
    assert times(store) == pytest.approx({3: 100, 78: 200}, rel=0.03)


def test_a_split_publishes_no_observation_that_was_waiting(store, start, cut, tmp_path):
    add(store, 140, segment=7)
    store.set_map(cut)
    after = shown(store)
    start(tmp_path / "other").add([log(7), log(3)])
    assert shown(start(tmp_path / "other", city=cut)) == after


def test_a_split_road_s_log_stores_nothing_when_it_is_imported_again(store, cut):
    store.set_map(cut)
    assert store.add([log(7)])[0][0].duplicates == 30


@pytest.mark.parametrize(
    "filters", [{"segments": [71]}, {"segments": [7]}, {"area": Area(3850, 0, 10)}], ids=str
)
def test_an_erase_follows_a_split(store, cut, filters):
    store.set_map(cut)
    assert erase(store, **filters).erased == 30 and times(store).keys() == {3}


def test_a_private_area_covers_all_that_its_road_has_become(store, cut):
    store.set_private_areas([Area(3510, 0, 5)])  # the second piece lies beyond its reach
    store.set_map(cut)
    assert times(store).keys() == {3}


def test_a_hidden_end_stays_hidden_when_it_is_split(start):
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([drive(range(60), datetime(2026, 1, day, 8, 15)) for day in (5, 6, 7)])
    before = roads_of(store)
    pieces = Segment(100, 0, 99, 50, 0, 100, 15), Segment(101, 99, 1, 150, 0, 100, 15)
    roads = [*pieces, *list(STREET.segments.values())[1:]]
    store.set_map(revise(STREET, roads, {0: [Successor(100, 0.5), Successor(101, 0.5)]}))
    assert roads_of(store) == before and {100, 101} <= {w.segment for w in store.withheld()}


def test_an_edition_compares_and_reads_only_the_roads_that_changed(store, city, monkeypatch, reads):
    compared, compare = [], placing.compare
    monkeypatch.setattr(placing, "compare", lambda *a, **k: compared.append(a) or compare(*a, **k))
    store.set_map(second := revise(city, [*ROADS, JOINED], edition=1))
    assert not reads and not compared
    store.set_map(revise(second, [*ROADS[:7], *ROADS[8:], JOINED], {7: [Successor(78, 1, 0.5)]}))
    assert reads == [{(7, 0)}]


def test_the_operator_s_word_settles_a_road_that_was_set_aside(store, city):
    far = [
        replace(r, segment=r.segment + 500, y=9000.0 * r.segment**2, length_m=700.0) for r in ROADS
    ]
    store.set_map(source := CityMap(far))
    assert not times(store) and "map build" in store.warnings[0]
    told = {road.segment: road.segment - 500 for road in far}
    roads = [replace(road, segment=told[road.segment]) for road in far]
    store.set_map(revise(city, roads, source=source, permanent=told))
    assert times(store).keys() == {3, 7} and not store.warnings


@pytest.mark.parametrize("erased", ["the exit", "the turn"])
def test_an_erase_leaves_no_trace_of_an_exit(start, data, erased):
    far = Segment(0x1234567890AB, 500, 501, 4000.0, 300.0, 500.0, 36.0)
    city = CityMap(
        [*ROADS, *(replace(far, segment=n, from_node=9, to_node=9) for n in range(50, 90)), far]
    )
    store = start(city=city)
    turn = replace(trip(105, 3), next_segment=far.segment)
    store.add([log(3), [turn], log(far.segment) * (erased == "the exit")])
    assert far.segment.to_bytes(6) in files_of(data)
    erase(store, **{"segments": [far.segment]} if erased == "the exit" else {"ids": [turn.id]})
    assert far.segment.to_bytes(6) not in files_of(data) and times(store).keys() == {3}
