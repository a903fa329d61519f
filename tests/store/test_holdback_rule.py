"""The moments at which a phone's steps come out say little about the trip behind them."""

from math import inf
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.holdback import HeldTrip, HoldBack, Leg

NOON = 1_799_000_000.0


def commute(random, legs=30, starts_at=NOON):
    trip = []
    for key in range(legs):
        trip.append(Leg(key, key // 3, starts_at, starts_at := starts_at + random.uniform(20, 120)))
    return trip


def play(held, arrivals):
    """When each key comes out, given the legs that arrive at each moment."""
    out, now = {}, 0
    for arrives, legs in [*arrivals, (inf, [])]:
        while (due := held.next_at(now)) < arrives:
            out |= dict.fromkeys(held.release(now := due).free, due)
        if legs:
            held.add(legs, now := arrives, now)
    return out


def leg_by_leg(trip):
    return [(leg.ends_at, [leg]) for leg in trip]


def at_the_end(trip):
    return [(trip[-1].ends_at, trip)]


@pytest.mark.parametrize("sent", [leg_by_leg, at_the_end])
def test_every_leg_comes_out_5_to_20_minutes_after_the_whole_trip_has_ended(sent):
    random, middles = Random(1), []
    for _ in range(150):
        trip = commute(random)
        out = play(HoldBack(random.randbytes(32)), sent(trip))
        waits = [out[leg.key] - trip[-1].ends_at for leg in trip]
        assert min(waits) >= 300 and max(waits) < 1200
        assert len(set(waits)) == 10  # one moment for each zone
        middles.append(sum(waits) / len(waits))
    assert max(middles) - min(middles) > 600  # averaging the zones does not find the end


def test_the_moments_do_not_depend_on_the_time_of_any_leg():
    trip = commute(Random(1))
    even = (trip[-1].ends_at - NOON) / len(trip)
    other = [Leg(n, n // 3, NOON + n * even, NOON + (n + 1) * even) for n in range(len(trip))]
    first, second = (play(HoldBack(b"s"), leg_by_leg(legs)) for legs in (trip, other))
    assert first == pytest.approx(second, abs=1e-3, rel=0)


@pytest.mark.parametrize("past_s", [30, 400, 3200, 3570])
def test_a_step_and_its_context_s_hour_together_leave_over_ten_minutes_for_the_end(past_s):
    for secret in range(100):
        leg = Leg(0, 0, NOON + past_s - 20, NOON + past_s, hour_at=NOON)
        (step_at,) = play(HoldBack(bytes([secret])), at_the_end([leg])).values()
        assert 300 <= step_at - leg.ends_at < 1200
        assert min(step_at - 300, NOON + 3600) - max(step_at - 1200, NOON) > 600


@pytest.mark.parametrize("shift_s", [-590, 200])
def test_so_they_do_where_the_shift_has_moved_that_hour(shift_s):
    for secret in range(100):
        ends_at = NOON - shift_s + 30
        legs = [Leg(n, 0, ends_at - 20, ends_at, NOON, shift_s) for n in range(3)]
        step_at = play(HoldBack(bytes([secret])), at_the_end(legs))[0]
        assert step_at - 300 - (NOON - shift_s) > 600


def test_an_older_trip_does_not_wait_for_a_fresh_one():
    old, fresh = Leg(1, 0, NOON - 1300, NOON - 1200), Leg(2, 0, NOON - 60, NOON)
    out = play(HoldBack(b"s"), [(NOON, [fresh, old])])
    assert out[1] < NOON + 2 and out[2] >= NOON + 300


def test_a_vehicle_that_never_stops_still_publishes():
    shift = commute(Random(1), legs=300)
    out = play(HoldBack(b"s"), leg_by_leg(shift))
    assert all(300 <= out[leg.key] - leg.ends_at < 7200 + 1200 for leg in shift)


def test_a_wrong_clock_neither_shows_a_fresh_trip_nor_keeps_one_for_ever():
    last_week, fresh = Leg(1, 0, NOON - 600_000, NOON - 599_900), Leg(2, 0, NOON - 60, NOON)
    behind = HoldBack(b"s")
    behind.add([last_week, fresh], 50_000, app_now=100.0)
    assert behind.release(50_000).free == [1]
    assert 50_300 <= behind.next_at(50_000) < 51_200


def test_a_wait_starts_again_with_the_machine():
    held = HoldBack(b"s")
    held.add([Leg(2, 0, NOON - 60, NOON)], 50_000, NOON)
    assert held.release(100.0).free == held.release(399.0).free == []
    assert held.release(1300.0).free == [2]


@pytest.mark.parametrize("by_a_new_leg", [False, True])
def test_a_journey_that_was_stored_as_ongoing_with_no_name_can_be_ended(by_a_new_leg):
    last = [1, 0, NOON - 60, NOON, None, 0, False, True]
    stored = msgpack.encode([[{0: [1]}, 1, NOON - 60, last, 500.0, 501.25, False]])
    held = HoldBack(b"s", msgpack.decode(stored, type=list[HeldTrip]))
    if by_a_new_leg:
        held.add([Leg(2, 0, NOON, NOON + 60, journey=7)], 560, NOON + 60)
    else:
        held.end({7: NOON - 60}, 560)
    assert not held.release(560 + 299).free and 1 in held.release(560 + 1200).free


def test_what_is_stored_of_a_held_leg_is_its_key():
    """All of it is written in every commit, so more would make a long import quadratic."""
    held = HoldBack(b"s")
    held.add((Leg(n, n % 9, NOON + n / 100, NOON + n / 100 + 5) for n in range(20_000)), 0)
    assert len(msgpack.encode(held.trips)) < 3.1 * 20_000


def marked(trip, mark):
    return [*(replace(leg, **{mark: True}) for leg in trip[:-1]), trip[-1]]


@pytest.mark.parametrize("apart_s", [0.1, 1, 10])
def test_an_old_trip_that_is_uploaded_in_pieces_is_not_taken_for_one(apart_s):
    trip = marked(commute(Random(1)), "ongoing")
    arrivals = [(NOON + 7200 + leg.key * apart_s, [leg]) for leg in trip]
    assert max(play(HoldBack(b"secret"), arrivals).values()) < arrivals[-1][0] + 2
