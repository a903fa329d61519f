"""With no mode, a walk and a queue are alike. An answer that depends on the guess is labelled."""

import pytest

from hivewise.model.citymap import Segment
from hivewise.model.dates import judge_on
from hivewise.model.publishing import Model
from tests.model.test_confidence import DAY, TODAY, trips

ROAD = Segment(0, 1, 2, 0, 0, 500, 36)


def rider(quick, slow, spread=0.05, told=False, a_day=1):
    """Its slow trips are at 4.5 km/h, and lie evenly among the others."""
    drives, others = trips(quick, 60, 0.05), trips(slow, 400, spread)
    both = sorted((n / len(some), s) for some in (drives, others) for n, s in enumerate(some))
    samples = [(0, DAY - n // a_day, s, told, False, None) for n, (_, s) in enumerate(both)]
    return Model.from_history(samples, TODAY, roads={0: ROAD}).estimates[0]


def is_labelled(*estimates):
    return judge_on(0, estimates, [0] * len(estimates), None, ROAD).disputed


@pytest.mark.parametrize("riders", [1, 3])
@pytest.mark.parametrize("story", [(6, 24), (12, 12), (6, 24, 0.2), (0, 25, 0.5)])
def test_a_time_that_depends_on_the_guess_is_labelled(story, riders):
    assert rider(*story).guessed and is_labelled(*[rider(*story)] * riders)
    assert not rider(*story, told=True).guessed


def test_one_that_does_not_is_not():
    assert not is_labelled(rider(24, 0))
    assert not is_labelled(rider(21, 3))
    assert not is_labelled(rider(0, 60, a_day=10))  # too many for one walker


def test_nor_is_one_that_another_rider_bears_out():
    assert not is_labelled(rider(12, 12), rider(6, 0))
