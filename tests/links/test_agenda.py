"""No timer can hold the node in one moment."""

import pytest

from hivewise.links.agenda import Agenda, cancel
from tests.links.pair import Note, Pair


@pytest.mark.parametrize("wait_s", [0.0, -1.0])
def test_a_timer_that_sets_itself_for_now_lets_time_and_other_timers_go_on(wait_s):
    agenda, rings, others = Agenda(10.0), [], []

    def again():
        assert len(rings) < 1000, "the agenda never returns"
        rings.append(agenda.at(agenda.now + wait_s, again))

    agenda.at(10.0, again)
    agenda.at(10.0, lambda: others.append(agenda.now))
    agenda.run(10.0)
    assert others == [10.0]
    assert 10.0 < agenda.due() < 10.01
    before = len(rings)
    agenda.run(agenda.due())
    assert len(rings) > before, "it is put off, and not lost"
    cancel(rings[-1])
    assert agenda.due() == float("inf")


def test_what_many_timers_set_for_now_is_done_in_the_same_run():
    agenda, done = Agenda(0.0), []
    for _ in range(100):
        agenda.at(1.0, lambda: agenda.at(agenda.now, lambda: done.append(agenda.now)))
    agenda.run(1.0)
    assert done == [1.0] * 100


def test_a_round_trip_is_never_nothing():
    pair = Pair(links="none")
    for number in range(3):
        pair.use("ann", lambda link: link.probe())
        pair.run(1)
        assert pair.link("ann").rtt_s >= 0.001
        pair.stream("ann", [Note(number)])
        pair.run(1)
    for _ in range(100):
        pair.link("ann").measured(0.0)
    assert pair.link("ann").rtt_s >= 0.001
