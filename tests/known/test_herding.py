"""One road draws half of all questions, among 60 boxes that are each over half full."""

import pytest

from bench.ablations import Run, measure
from tests.known.issues import known_issue, should

pytestmark = pytest.mark.long


@known_issue("2480, volunteers never get a copy of the hot road")
def test_a_hot_road_that_five_phones_know_equally_well_is_served():
    good = measure(Run("hot-road-shared", 1000, 12, "shipped", boxes=60), 1)["good"]
    should(good >= 0.99, f"{good:.1%} are good")


@known_issue("2481, an entry that begins full refuses questions until its phones have moved")
def test_a_hot_road_is_served_from_its_first_second():
    good = measure(Run("hot-road", 1000, 4, "shipped", boxes=60), 1)["good"]
    should(good >= 0.99, f"{good:.1%} are good")
