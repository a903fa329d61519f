"""The most confident experts do not silence the others."""

from math import e, exp, log, pi

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.model.confidence import DRIFT, entropy_of, idle_of
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways

pytestmark = [any_seed, both_ways]
ROAD = Story.context(7)


def replies(seed, deposit_s, *groups):
    """Each is its number of devices, their time and their idle periods, the most confident first.

    A group of no devices is the box itself.
    """
    story = Story(Peer, seed=seed, deposit_s=deposit_s, links="none")
    story.fog("box", start=False)
    for place, (count, seconds, idle) in enumerate(groups):
        names = [
            story.phone(f"p{place}{n}", dialable=False, start=False).name for n in range(count)
        ]
        for name in names or ["box"]:
            model = story.models[name]
            model.seconds, model.day = seconds, 740_000 - 15 * idle
            model.publish({ROAD: 0.8 - place / 4})
            doubt = exp(2 * entropy_of(0.01, 24)) + 2 * pi * e * DRIFT**2 * idle
            one = replace(model.estimates[ROAD], variance=0.01, count=24, entropy=log(doubt) / 2)
            model.estimates[ROAD] = one
            assert idle_of(one) == idle
    for name in story.devices:
        story.start(name)
    story.settle()
    story.run(150)
    outcomes = [one.outcome for one in story.load(["box"], [ROAD], 4, 2)]
    return {(one.reason, round(one.consensus.seconds, -1)) for one in outcomes}


@pytest.mark.parametrize(("left", "daily"), [(4, 3), (6, 3), (40, 3), (6, 0)])
def test_those_who_left_a_road_before_it_changed_are_disputed(seed, deposit_s, left, daily):
    assert replies(seed, deposit_s, (left, 60, 3), (daily, 150, 0)) == {("disputed", 150)}


@pytest.mark.parametrize(("own_s", "reason"), [(150, "disputed"), (75, None)])
def test_a_keeper_does_not_vouch_against_its_own_answer_that_is_just_weeks_newer(
    seed, deposit_s, own_s, reason
):
    assert {said for said, _ in replies(seed, deposit_s, (6, 60, 1), (0, own_s, 0))} == {reason}


def test_those_who_left_a_road_that_has_not_changed_are_vouched_for(seed, deposit_s):
    assert replies(seed, deposit_s, (4, 60, 3), (3, 62, 0)) == {(None, 60)}


def test_three_cyclists_are_disputed_by_ten_cars(seed, deposit_s):
    assert replies(seed, deposit_s, (3, 130, 0), (10, 60, 0)) == {("disputed", 60)}


def test_two_cyclists_do_not_outvote_four_cars(seed, deposit_s):
    assert replies(seed, deposit_s, (3, 60, 0), (2, 130, 0), (1, 60, 0)) == {(None, 60)}


def test_four_cyclists_are_disputed_by_ten_cars(seed, deposit_s):
    assert replies(seed, deposit_s, (4, 130, 0), (10, 60, 0)) == {("disputed", 60)}
