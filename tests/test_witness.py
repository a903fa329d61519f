"""What a stall excuses in a test on real processes."""

import time
from unittest.mock import Mock

import pytest

from tests.cluster.launch import frozen


def report_of(zero, *good):
    extra = {"zero_unix_s": zero, "stalls_s": [(0.0, float(len(good)))]}
    return {"run": {"extra": extra}, "per_second": {"answerable": [10] * len(good), "good": good}}


def stall(witness):
    with frozen([witness.pid]):
        time.sleep(0.5)


def test_a_stall_that_only_the_run_met_excuses_nothing(witness):
    assert witness.excused(report_of(time.time() - 100, 0, 0, 0)) == 0


def test_a_stall_of_the_machine_excuses_the_misses_near_it_up_to_a_fifth(witness):
    zero = time.time() - 8.45
    stall(witness)
    with pytest.warns(match="excused"):
        assert witness.excused(report_of(zero, 0, *[10] * 7, 0, 10)) == 0.1
    with pytest.raises(AssertionError, match="missed while the machine stalled"):
        witness.excused(report_of(zero, 0, *[10] * 7, 0, 10), slice(6, None))


def test_a_question_is_asked_again_only_after_a_stall_and_only_once(witness):
    def stalled():
        stall(witness)
        raise AssertionError

    with pytest.warns(match="asked again"), pytest.raises(AssertionError):
        witness.once_more_if_stalled(attempt := Mock(side_effect=stalled))
    assert attempt.call_count == 2
    witness.stalls = lambda from_s: []
    with pytest.raises(AssertionError):
        witness.once_more_if_stalled(attempt := Mock(side_effect=AssertionError))
    assert attempt.call_count == 1
