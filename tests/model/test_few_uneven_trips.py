"""A rider whom another bears out did not just meet green lights."""

import pytest
from msgspec.structs import replace

from hivewise.model.consensus import weigh
from tests.model.test_confidence import commuted
from tests.model.test_consensus import expert


@pytest.mark.parametrize(
    "count", [8, pytest.param(5, marks=pytest.mark.xfail(strict=True, reason="known issue 472"))]
)
def test_two_uneven_riders_do_not_outweigh_two_of_few_trips_who_agree(count):
    steady = replace(expert(40.0, 3), low_s=38.0, high_s=42.0, confidence=0.99)
    box = commuted([38.0 + n % 5 for n in range(count)])
    vans = [commuted([factor * s for s in (45, 140, 330)]) for factor in (1, 0.93)]
    pooled, _, disputed = weigh([steady, box, *vans])
    assert disputed or pooled.seconds < 60
