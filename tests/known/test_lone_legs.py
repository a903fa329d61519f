"""A phone withholds a lone leg that a lost signal may have parted from a trip, however far off."""

import numpy as np

from tests.check.test_trip_ends import WEEK_S, on_the_street, play  # noqa: F401
from tests.known.issues import should, unless_spared


@unless_spared("2323, a lone leg far from its trip")
def test_a_road_far_from_the_ends_of_every_trip_is_offered(play, struck):  # noqa: F811
    starts_s = np.append(np.arange(8) * 30, 810 if struck else 1210)
    weeks = np.c_[np.arange(6) * WEEK_S]
    world = on_the_street(np.ones(54), (weeks + starts_s).ravel(), np.full(54, 30))
    world.observations.segment[:-1] = np.tile([*range(26, 34), 59], 6)
    should(not (found := play(world)), f"the checker found {found}")
