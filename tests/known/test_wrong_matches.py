"""Legs that get the wrong road or time."""

from datetime import timedelta

from msgspec.structs import replace

from tests.known.issues import known_issue, should, unless_spared
from tests.rides.grid import drive, segment
from tests.rides.test_matching import (
    CITY,
    EAST,
    is_a_poor_stop_found,
    legs_of,
    marked,
    matched,
    paused_at_lights,
    with_a_ferry,
)
from tests.rides.test_misleading import ROUND, along, in_bursts, pulling_in, twins
from tests.store.conftest import data, start, stop
from tests.store.test_logs_and_new_ids import city, observe

__all__ = ["city", "data", "observe", "start", "stop"]


@known_issue("a few fixes that are far out may happen not to double back (1061)")
def test_a_stop_whose_few_fixes_are_far_out_is_always_found():
    missed = [seed for seed in range(60) if not is_a_poor_stop_found(30, seed)]
    assert len(missed) < 6
    should(not missed, missed)


@unless_spared("a car parked at the quay has the fixes of one in the queue (1063)")
def test_parking_at_a_quay_is_no_part_of_the_ferrys_time(struck):
    at = (3.5 if struck else 2.5, 1)
    fixes = drive(sorted([*EAST, at]), every_s=5, waits={at: 2700})
    seconds = matched(fixes, with_a_ferry())[1][4]
    should(seconds < 25, f"the ferry takes {seconds} s")


@unless_spared("and one parked at a level crossing those of one that waits for a train (1063)")
def test_nor_is_a_short_stop_by_a_crossing_a_wait(struck):
    fixes = drive(sorted([*EAST, (4.5, 1)]), waits={(4.5, 1): 600 if struck else 1500})
    seconds = matched(fixes, marked(CITY, [segment((4, 1), (5, 1))], crossing=True))[1][4]
    should(seconds is None, f"the road takes {seconds} s")


@unless_spared("a pause at unmarked lights has the fixes of a jam in a short tunnel (1060)")
def test_a_recorder_that_writes_every_15_s_and_pauses_keeps_a_wait(struck):
    should(paused_at_lights(15, not struck), "the leg with the wait is not timed")


@unless_spared("a drive on the street below has the fixes of a jam on the viaduct (1702)")
def test_a_detour_along_the_street_below_is_no_jam(tmp_path, struck):
    city = twins(tmp_path, {"maxspeed": 100}, {"maxspeed": 40}, 8 if struck else 30)
    seen_m = -2 if struck else -24  # its fixes drift by 6 m
    corners = [(-500, 0), (0, 0), (100, seen_m), (2900, seen_m), (3000, 0), (3500, 0)]
    timed = [leg.road.segment for leg in legs_of(along(corners), city) if leg.seconds]
    should([1] not in [city.lines[road].ways() for road in timed], "the viaduct has its time")


@unless_spared("a few batches cannot show that one was late, and no wait (1764)")
def test_a_late_batch_in_a_short_ride_gives_no_wrong_time(struck):
    fixes = list(in_bursts(drive(ROUND[:8], 23), [30], 0.002, 0))
    late = timedelta(seconds=15 * struck)
    fixes[90:120] = [replace(fix, time=fix.time + late) for fix in fixes[90:120]]
    timed = list(filter(None, matched(fixes)[1]))
    assert timed
    should(max(timed) < 26, timed)


@unless_spared("a few fixes that are pushed aside are those of a stop off the road (1765)")
def test_a_wait_between_tall_buildings_is_timed_from_few_fixes(struck):
    aside = 1 + struck / 10
    corners = [*EAST[:4], (3.7, 1), (3.9, aside), *EAST[4:]]
    seconds = matched(drive(corners, every_s=15, waits={(3.9, aside): 60}))[1][3]
    should(seconds is not None, "the leg with the wait is not timed")


@unless_spared("a minute at the kerb has the fixes of a minute in a queue (1766)")
def test_a_short_stop_at_the_kerb_is_not_its_roads_time(struck):
    seconds = matched(pulling_in(0, 60 if struck else 200))[1][3]
    should(seconds is None, f"the road takes {seconds} s")


@unless_spared("guesses that end short of the tunnel's mouth pass for true fixes (3441)")
def test_a_jam_is_not_timed_by_guesses_that_never_get_ahead(struck):
    true = drive(sorted([*EAST, (2.5, 1)]), waits={(2.5, 1): 100})
    fixes = drive(EAST)[: 70 if struck else 42] + true[178:]
    seconds = matched(fixes)[1][2]
    should(seconds is None or seconds > 100, seconds)
