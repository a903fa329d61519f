"""What a device's trips, or a file's bytes, cannot settle."""

import os
import re
import subprocess
import sys
from math import log
from pathlib import Path
from random import Random

import pytest

from bench.model.trip import TRIPS, Oracle, driven_in, real
from bench.model.worlds import offers_at
from hivewise.api.trips import ask_trip
from hivewise.lab.world.generate import generate, make_city
from hivewise.model.confidence import TOLERANCE
from hivewise.model.consensus import weigh
from hivewise.model.news import judge
from hivewise.model.publishing import Model
from tests.known.issues import known_issue, should
from tests.model.test_confidence import DAY, TODAY, commuted, trips
from tests.model.test_inputs import published
from tests.model.test_turns import AHEAD, LEFT, ROAD, ROADS, rider, samples


@known_issue("a few steady trips may be luck, until the device knows its other roads")
def test_confidence_on_a_first_day_is_not_too_low_where_all_roads_are_steady():
    random, model = Random(1), Model(TODAY)
    times = [(n, DAY - ago, random.lognormvariate(4, 0.06)) for n in range(300) for ago in range(3)]
    model.apply(model.learn(times, 1))
    said = model.estimates.values()
    claimed = sum(one.confidence for one in said) / len(said)
    right = sum(abs(log(one.seconds) - 4) < TOLERANCE for one in said) / len(said)
    should(claimed > right - 0.2, f"it claims {claimed:.2f}, and {right:.2f} are right")


@pytest.mark.long
@pytest.mark.skipif("HIVEWISE_AARHUS" not in os.environ, reason="needs the data's folder")
@known_issue("one road's jam, which 0.5.0 took for walks, did not come again")
async def test_routes_of_ten_legs_in_aarhus_err_no_more_than_in_0_5_0():
    folder = Path(os.environ["HIVEWISE_AARHUS"])
    errors = await real(folder / "observations.csv.gz", folder / "segments.csv")
    assert errors[2] < 0.15127 and errors[5] < 0.12166
    should(errors[10] < 0.11513, errors)


@known_issue("four trips show no stops, so red and green look like two different roads")
def test_riders_who_met_a_light_by_turns_are_not_disputed():
    green, red = published([44, 45, 46, 47]), published([130, 134, 138, 142])
    should(not weigh([red, green, green, green])[2], "it is disputed")


@known_issue("a rider who walks the road twice gives the same trips")
def test_a_ferry_whose_waits_are_at_walking_pace_shows():
    said = published([118, 1100, 122, 120, 1400, 125], 1680, 120)
    should(said.stops, "its waits are taken for walks")


@known_issue("a rider who walks the road twice gives the same trips (381)")
def test_two_jams_in_four_trips_count_as_they_did_in_0_5_0():
    said = published([44, 330, 46, 390])
    should(said and said.high_s > 200, "they are taken for walks")


@pytest.mark.long
@known_issue("legs of few trips allow for stops that these roads do not have (384)")
async def test_a_long_route_in_rain_has_an_interval_that_covers_at_most_84_percent():
    world, city = generate("rush-hour", rate=1, seed=4), make_city("rush-hour", seed=4)
    oracle = Oracle({context: [*by.values()] for context, by in offers_at(world, 0).items()})
    inside = 0
    for route, departs, seconds in driven_in(world, city.true_trips(TRIPS, 60, 4, "rain")):
        trip = await ask_trip(route, departs, "rain", oracle.ask_all)
        inside += trip.low_s <= seconds <= trip.high_s
    assert inside / TRIPS >= 0.77
    should(inside / TRIPS <= 0.84, f"it covers {inside / TRIPS:.1%}")


@known_issue("three trips are rounded by nearly half of such a change (929)")
def test_three_newer_riders_always_show_a_road_that_takes_half_as_long_again():
    def is_disputed(seconds):
        said = [commuted(trips(24, seconds))] * 6 + [commuted(trips(3, 1.5 * seconds))] * 3
        return judge(said, [1] * 6 + [5] * 3, None, None).disputed

    missed = [seconds for seconds in range(40, 70) if not is_disputed(seconds)]
    assert len(missed) < 10
    should(not missed, missed)


@known_issue("a device cannot know that it will be picked from a crowd (944)")
def test_the_best_of_a_hundred_experts_claims_no_more_than_it_achieves():
    random, best = Random(1), []
    for _ in range(60):
        paces = [random.gauss(4, 0.08) for _ in range(100)]
        said = [commuted([random.lognormvariate(pace, 0.2) for _ in range(24)]) for pace in paces]
        best.append(max(said, key=lambda one: one.confidence))
    claimed = sum(one.confidence for one in best) / len(best)
    right = sum(abs(log(one.seconds) - 4) < TOLERANCE for one in best) / len(best)
    should(claimed < right + 0.1, f"it claims {claimed:.2f}, and {right:.2f} are right")


@pytest.mark.long
@pytest.mark.skipif("HIVEWISE_PORTO" not in os.environ, reason="needs the data's folder")
def test_arrive_by_is_on_time_for_nine_in_ten_of_portos_trips():
    files = [
        Path(os.environ["HIVEWISE_PORTO"], n) for n in ("porto-2022-11.osm.pbf", "trips.csv.gz")
    ]
    said = subprocess.check_output([sys.executable, "-m", "bench.rides.predicting", *files])
    whole, on_the_road = map(float, re.findall(rb"on time ([\d.]+)%", said))
    assert min(whole, on_the_road) >= 90


@known_issue("an exit looks one road ahead (940)")
def test_a_queue_that_reaches_back_two_roads_does_not_slow_those_who_pass_it():
    queueing, passing = rider({AHEAD: trips(24, 70)}), rider({AHEAD: trips(24, 40)})
    pooled, _, disputed = weigh([queueing] * 3 + [passing] * 2, AHEAD)
    should(disputed or pooled.seconds < 45, f"it takes {pooled.seconds} s for 40")


@known_issue("an answer may not say which exit it withholds (1267)")
def test_a_route_into_a_withheld_road_has_the_time_of_those_who_queued_for_it():
    model = Model.from_history(
        samples({LEFT: trips(24, 200)}), TODAY, roads=ROADS, private=LEFT.__eq__
    )
    pooled = weigh([*model.estimates.values()] * 3 + [commuted(trips(3, 40))], LEFT, ROADS[ROAD])[0]
    assert pooled.other_turn
    should(pooled.seconds > 150, f"it takes {pooled.seconds} s for 200")
