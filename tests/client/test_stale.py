"""No app is given a `stale` answer before the last quarter of its deadline."""

import time

import pytest

from hivewise.api.outcomes import last_quarter, unless_early
from hivewise.api.replies import Reply
from hivewise.node.http.deadline import Deadline

STALE = Reply(1, "answer", ["a"], "stale", seconds=60.0, degraded=True, age_ms=9000)
TIMEOUT = Reply(1, "refusal", ["a"], "timeout")


@pytest.mark.parametrize(("now", "expected"), [(10.299, TIMEOUT), (10.301, STALE)])
def test_one_that_lag_has_made_early_is_a_timeout(now, expected):
    assert unless_early(STALE, now, last_quarter(10.0, 400)) == expected
    assert STALE.worth_a_retry


async def test_over_http_one_that_is_just_early_waits_for_the_quarter():
    arrived = time.monotonic() - 0.29
    assert await Deadline(None, arrived, 400).release(STALE) == STALE
    assert time.monotonic() >= arrived + 0.3
    assert await Deadline(None, time.monotonic(), 5000).release(STALE) == TIMEOUT
