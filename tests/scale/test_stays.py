"""What it costs a hub when thousands of others come and go, as they seem to while all are slow."""

import tracemalloc
from random import Random

from hivewise.routing.rule import Hearing

HUBS = 500


def held_after(seconds):
    random, hearing = Random(1), Hearing(0.0)
    tracemalloc.start()
    for second in range(seconds):
        hearing.see(second, random.getrandbits(HUBS) | 1, second, second, False)
    held = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    return held, hearing


def test_two_minutes_of_that_leave_no_more_behind_than_one():
    (one, _), (two, hearing) = held_after(60), held_after(120)
    assert two < 1.25 * one
    stayed = [seat for seat in range(HUBS) if hearing.was_with(seat, 0, 119, 119)]
    assert stayed == [0]
