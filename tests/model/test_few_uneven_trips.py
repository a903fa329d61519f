"""Three to five trips show no stops, so a red light looks like a van that stops."""

from math import e, exp, log, pi

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import Segment
from hivewise.model.confidence import DRIFT, confidence_of, entropy_of
from hivewise.model.consensus import weigh
from hivewise.model.estimate import Estimate
from hivewise.model.stops import mean_s
from tests.model.test_confidence import commuted
from tests.model.test_consensus import expert

SIGNAL = Segment(0, 0, 1, 0, 0, 56, 4, signal=True)
STEADY = replace(expert(40.0, 3), low_s=38.0, high_s=42.0, confidence=0.99)


def vans():
    return [commuted([factor * s for s in (45, 140, 330)]) for factor in (1, 0.93)]


def rider(seconds, deviation=1.0):
    """Of three trips. A deviation of 1 is that of a rider whose roads all have lights."""
    entropy, reach = entropy_of(deviation**2, 3), 4.7**deviation
    times = seconds, seconds / reach, seconds * reach
    return Estimate(*times, confidence_of(entropy), 3, deviation**2, entropy)


@pytest.mark.parametrize("count", [3, 5, 8])
def test_two_uneven_riders_do_not_outweigh_two_of_few_trips_who_agree(count):
    box = commuted([38.0 + n % 5 for n in range(count)])
    pooled, reply, disputed = weigh([STEADY, box, *vans()])
    assert reply == 0 and (disputed or pooled.seconds < 60)


def test_two_uneven_riders_do_not_outweigh_two_whose_other_roads_have_lights():
    pooled, _, disputed = weigh([rider(seconds, 0.5) for seconds in (40, 40, 120, 120)])
    assert disputed or pooled.seconds < 60


def test_two_uneven_riders_who_hardly_move_the_consensus_cause_no_dispute():
    pooled, _, disputed = weigh([rider(40, 0.3), rider(41, 0.3), *vans()])
    assert pooled.seconds < 50 and not disputed


def test_riders_of_few_trips_who_are_under_60_percent_apart_cause_no_dispute():
    assert not weigh([rider(seconds, 0.1) for seconds in (40, 40, 60, 60)])[2]


def test_a_rider_who_is_outvoted_does_not_keep_the_most_confident_out():
    pooled, _, disputed = weigh([STEADY, STEADY, rider(100, 0.5), rider(2000, 0.5)])
    assert pooled.seconds < 45 and not disputed


@pytest.mark.parametrize("seconds", [(4, 4, 40, 40), (4, 40, 4, 40), (40, 40, 4, 4)])
def test_unsure_riders_who_met_only_green_do_not_hide_the_light_in_any_order(seconds):
    riders = [rider(one, 1.3) for one in seconds]
    pooled, _, disputed = weigh(riders)
    assert disputed and pooled.low_s < 4 and pooled.high_s > 40
    pooled, _, disputed = weigh(riders, road=SIGNAL)
    assert mean_s(pooled.stops) == pytest.approx(22, rel=0.1) and not disputed


def test_an_unsure_rider_who_is_far_too_slow_cannot_remove_those_who_outvote_it():
    assert weigh([rider(4), rider(5000), rider(4), rider(14)])[0].seconds < 14


@pytest.mark.parametrize("periods", [8, 16])
def test_old_riders_do_not_put_unsure_new_ones_out(periods):
    new, old = rider(40, 1.3), rider(160, 1.3)
    entropy = log(exp(2 * old.entropy) + 2 * pi * e * DRIFT**2 * periods) / 2
    old = replace(old, entropy=entropy)
    pooled, _, _ = weigh([new, new, old, old])
    assert pooled.seconds < 60 and pooled.experts == 4


def test_an_unsure_rider_who_also_met_green_at_a_long_light_causes_no_dispute():
    """With no mark their pooled time is one that nobody drove, so it has a label."""
    riders = [rider(20, 0.3), rider(21), rider(120), rider(125)]
    assert not weigh(riders, road=SIGNAL)[2] and weigh(riders)[2]


def test_two_unsure_riders_who_agree_against_two_others_cause_a_dispute():
    pooled, _, disputed = weigh([rider(seconds) for seconds in (20, 21, 110, 115)])
    assert disputed and pooled.low_s < 20 and pooled.high_s > 115


@pytest.mark.parametrize("periods", [5, 8, 16])
def test_an_old_rider_of_more_trips_bears_a_new_one_out_against_two_vans(periods):
    old = rider(40, 0.15)
    entropy = log(exp(2 * old.entropy) + 2 * pi * e * DRIFT**2 * periods) / 2
    old = replace(old, entropy=entropy, count=6)
    pooled, _, disputed = weigh([rider(40, 0.1), old, rider(160, 0.9), rider(170, 0.9)])
    assert pooled.seconds < 60 and not disputed


UNMARKED = pytest.mark.xfail(
    strict=True, reason="a limit (579): two vans give nearly these answers"
)


@pytest.mark.parametrize("road", [SIGNAL, pytest.param(None, marks=UNMARKED)])
def test_a_rider_from_before_a_new_light_bears_out_nobody_who_met_green(road):
    old = commuted([38, 39, 40, 40, 41, 42, 43])
    old = replace(old, entropy=log(exp(2 * old.entropy) + 2 * pi * e * DRIFT**2 * 10) / 2)
    green, red = commuted([38, 40, 41, 43]), commuted([40, 105, 130, 200])
    pooled, _, disputed = weigh([old, green, red, commuted([41, 110, 170, 250])], road=road)
    # Half of the twelve recent trips stopped, so their median may be either. Their mean is 101 s.
    assert disputed or (pooled.stops and mean_s(pooled.stops) > 75 and pooled.high_s > 130), pooled
