"""What it costs a hub when thousands of others come and go, as they seem to while all are slow."""

import tracemalloc
from math import inf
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


def test_it_makes_no_object_for_each_hub_that_comes_or_goes():
    """The garbage collector would visit them all, which kept 2,000 slow boxes slow."""
    random, hearing = Random(2), held_after(60)[1]
    tracemalloc.start()
    for second in range(60, 70):
        hearing.see(second, random.getrandbits(HUBS), second, second, False)
    made = [trace for trace in tracemalloc.take_snapshot().traces if trace.size < 100]
    tracemalloc.stop()
    assert len(made) < HUBS / 5


def test_each_hubs_last_eight_stays_are_its_own():
    random, hearing = Random(3), Hearing(0.0)
    turns = {seat: [] for seat in range(HUBS)}
    for second in range(40):
        present = random.getrandbits(HUBS) if second else (1 << HUBS) - 1
        hearing.see(second, present, second, second, False)
        for seat, its in turns.items():
            its += [second] * (len(its) % 2 != present >> seat & 1)
            assert hearing.stays(seat) == [*its, *[inf] * (len(its) % 2)][-16:]
