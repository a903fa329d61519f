"""Trips that count though they should not, or for a road that is not theirs."""

from hivewise.maps.osm import read_extract
from tests.known.issues import known_issue, should, unless_spared
from tests.maps.extracts import way, write_extract
from tests.maps.test_overlaying import NODES, WAYS, ends, updated
from tests.store.conftest import data, start, stop
from tests.store.test_logs_and_new_ids import REFUSED, SIXTH, city, observe, raised

__all__ = ["city", "data", "observe", "start", "stop"]


@unless_spared("roads of two extracts are matched by their nearest lines (949)")
def test_a_short_road_that_slid_along_itself_keeps_its_trips(tmp_path, monkeypatch, struck):
    def town(by_m):
        junctions = {n: (420 + 12 * n + by_m, 400) for n in (1, 2, 3)}
        beyond = {10 + n: (x, 400 + 80 * (-1) ** n) for n, (x, _) in junctions.items()}
        sides = {50 + n: way(n, 10 + n) for n in junctions}
        return NODES | junctions | beyond, WAYS | sides | {2: way(201, 202, 1, 2, 3, 203, 204)}

    monkeypatch.chdir(tmp_path)
    old, new, _ = updated(town(0), town(12 if struck else 1))
    (id,) = [road.segment for road in old.segments.values() if ends(road) == (1, 2)]
    now = [id] if id in new.segments else [heir.segment for heir in new.successors(id)]
    heirs = {ends(new.segments[heir]) for heir in now}
    assert heirs
    should((1, 2) in heirs, f"they go to the road between {heirs}")


@unless_spared("a log does not say whose ids it has (950)")
def test_an_old_log_that_was_never_imported_goes_to_no_other_road(start, city, observe, struck):
    assert observe(start(), SIXTH) == (30, 0)
    old_log = [(road, minute + (60 if struck else -60), s) for road, minute, s in SIXTH]
    should(observe(start(city=raised(city, 1)), old_log) == REFUSED, "the fifth road has it")


@known_issue("barriers, turn restrictions and conditional tags are not read, as the manual says")
def test_a_map_lets_no_car_past_a_bollard(tmp_path):
    nodes = {1: (0, 0), 2: (500, 0, {"barrier": "bollard"}), 3: (1000, 0)}
    built = read_extract(write_extract(tmp_path / "town.osm", nodes, {7: way(1, 2, 3)}))
    roads = built.segments.values()
    assert roads
    should(not any(ends(road) == (1, 3) and "car" in road.modes for road in roads), "cars pass")
