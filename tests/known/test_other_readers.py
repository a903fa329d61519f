"""What a box's `now` still gives away."""

from math import log
from statistics import fmean

from tests.known.issues import known_issue, should
from tests.now.test_levels import said


@known_issue("the noise in a box's `now` hides only part of a vehicle's time (959)")
def test_a_reader_who_knows_the_other_vehicles_cannot_time_the_last_of_a_batch():
    times_s = [30 * 4 ** (n / 100) for n in range(101)]
    shown = {last_s: said([60] * 7 + [last_s])[-1] for last_s in times_s}

    def share_timed(guess):
        return fmean(abs(guess(now) - log(last_s)) < 0.15 for last_s, now in shown.items())

    blind = share_timed(lambda _: log(60))
    read = share_timed(lambda now: fmean(log(s) for s in shown if shown[s] == now))
    should(read <= 2 * blind, f"{read:.0%} are timed within 15%, against {blind:.0%} without it")
