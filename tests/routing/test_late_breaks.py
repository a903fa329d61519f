"""A phone that goes idle while it awaits a home finds the break only at its next question."""

import pytest

from hivewise.routing.params import ACTIVE_S
from hivewise.routing.rule import Whereabouts


@pytest.mark.parametrize(("later_s", "is_over"), [(5, False), (100, False), (145, True)])
def test_a_break_counts_from_the_end_of_the_wait(later_s, is_over):
    where = Whereabouts(0.0, False)
    where.asked(0.0)
    where.asked(now := ACTIVE_S + later_s)
    assert where.is_lost(now) != is_over
