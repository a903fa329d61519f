"""What a reader can still work out from answers. `bench.privacy` measures each at length."""

from random import Random
from statistics import fmean

import polars as pl
import pytest

from bench.privacy import homes, linking, recovery
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate, make_city
from tests.known.issues import known_issue, should


def riders_of(seed, folder):
    """What a reader who has joined each rider's offers knows of the junctions near its home."""
    write_world(generate("rush-hour", 300, 10, 1, seed), folder / "world")
    simulate(folder / "world", folder / "run", seed=seed, hold_back=True)
    offers = pl.read_csv(folder / "run" / "offers.csv").filter(pl.col("confidence") > 0)
    city = make_city("rush-hour", 300, seed)
    return homes.cases(city, homes.Streets(city), offers)


@pytest.mark.long
@known_issue("routes can be followed back to where they begin")
def test_a_reader_names_homes_at_no_more_than_twice_chance(tmp_path):
    known, unknown = (riders_of(seed, tmp_path / str(seed)) for seed in (211, 212))
    weights = homes.train(known)
    named = fmean(case.off_m[(case.clues @ weights).argmax()] == 0 for case in unknown)
    chance = fmean(1 / len(case.off_m) for case in unknown)
    should(named <= 2 * chance, f"{named:.1%} of homes are named, and {chance:.1%} by chance")


@pytest.mark.long
@known_issue("a rider's figures are alike in every zone")
def test_a_reader_joins_no_rider_s_aliases_from_home_to_work():
    random = Random(51)
    known, unknown = (
        linking.pairs_of(
            linking.sweep(linking.commuters(200, random, alike=False), random), linking.every_field
        )
        for _ in range(2)
    )
    (linked,) = linking.most_linked([known], [unknown])
    should(not linked, f"{linked} of 200 riders are linked")


@pytest.mark.long
@pytest.mark.source
@known_issue("two answers that are one trip apart tell something of that trip")
def test_a_second_answer_times_the_trip_between_them_no_better_than_the_first_alone():
    random, count = Random(1), recovery.KNOWN + recovery.GUESSED
    roads = [[60 * random.lognormvariate(0, 0.2) for _ in range(4)] for _ in range(count)]
    before, after = (recovery.SHIPPED.publish([trips[:n] for trips in roads]) for n in (3, 4))
    secrets = [trips[3] for trips in roads]
    alone, both = (recovery.read(before, second, secrets, 3) for second in (before, after))
    # A fifth more is over three standard errors.
    should(both <= 1.2 * alone, f"{both:.1%} are timed from both, and {alone:.1%} from one")
