"""A ride's doubted legs label their road, and never make up a step for the legs that count."""

from datetime import timedelta

import pytest

from hivewise.model.observation import Observation
from hivewise.node.store.rows.ride_legs import leg_id
from tests.store.trips import MORNING, erase, settled, shown


def ridden(store, *seconds, first=0):
    """One ride a week. Those of over a minute are doubted."""
    for week, took_s in enumerate(seconds, first):
        time, journey = MORNING - timedelta(weeks=20 - week), f"ride-{week}"
        id, is_doubted = leg_id(journey, "0" * 16, 0), took_s > 60
        leg = Observation(
            1, time, "rain", took_s, id, mode="car", journey=journey, paused=is_doubted
        )
        store.add([[leg]])


def said(store):
    (estimate,) = shown(settled(store)).values()
    return estimate.seconds, estimate.guessed


@pytest.mark.parametrize("rides", [6, 19])
def test_the_label_outlasts_a_restart(start, rides):
    ridden(store := start(), *[90 if week % 2 else 20 + week / 9 for week in range(rides)])
    before = said(store)
    assert before[1] and said(start()) == before


def test_an_apps_paused_legs_label_nothing(start):
    ridden(store := start(), 20, 21, 22)
    before = said(store)
    store.add([[Observation(1, MORNING, "rain", 90 + n, paused=True) for n in range(6)]])
    assert said(store) == before and not before[1]


@pytest.mark.parametrize("week", [5, 6, 7])
def test_waiting_legs_go_on_waiting_when_a_doubted_one_is_erased(start, week):
    ridden(store := start(), 20, 21, 22, 25, 26, 90, 91, 92)
    seconds, is_labelled = said(store)
    erase(store, journeys=[f"ride-{week}"])
    assert is_labelled and said(store) == (seconds, False)
    ridden(store, 27, first=8)
    assert said(store)[0] > seconds
