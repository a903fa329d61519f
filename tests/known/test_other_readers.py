"""What keepers' disks, withdrawals and a box's `now` still give away."""

from datetime import UTC, timedelta
from math import log
from statistics import fmean

from hivewise.node.store.learn.freshness import Freshness
from tests.known.issues import known_issue, should
from tests.now.test_levels import said
from tests.store.commutes import STREET, drive, roads_of
from tests.store.conftest import city, data, start, stop
from tests.store.test_trip_ends import COMMUTES, MORNING

__all__ = ["city", "data", "start", "stop"]


@known_issue("roads that were on offer are withdrawn when a trip first ends there (958)")
def test_withdrawals_do_not_point_to_a_first_stop_on_a_daily_route(start):
    store = start(city=STREET, freshness=Freshness(UTC))
    store.add([COMMUTES])
    before = roads_of(store)
    assert 25 in before
    store.add([drive(range(10, 26), MORNING + timedelta(1))])
    gone = before - roads_of(store)
    should(not gone or abs(max(gone) - 25) > 5, f"roads {sorted(gone)} go, for a stop on 25")


@known_issue("the noise in a box's `now` hides only part of a vehicle's time (959)")
def test_a_reader_who_knows_the_other_vehicles_cannot_time_the_last_of_a_batch():
    times_s = [30 * 4 ** (n / 100) for n in range(101)]
    shown = {last_s: said([60] * 7 + [last_s])[-1] for last_s in times_s}

    def share_timed(guess):
        return fmean(abs(guess(now) - log(last_s)) < 0.15 for last_s, now in shown.items())

    blind = share_timed(lambda _: log(60))
    read = share_timed(lambda now: fmean(log(s) for s in shown if shown[s] == now))
    should(read <= 2 * blind, f"{read:.0%} are timed within 15%, against {blind:.0%} without it")
