"""A phone that goes idle while it awaits a home finds the break only at its next question."""

import pytest

from hivewise.routing.labels import AskerTrust
from hivewise.routing.params import ASKER_BREAK_S


@pytest.mark.parametrize(("later_s", "is_over"), [(5, False), (100, False), (145, True)])
def test_a_break_counts_from_the_end_of_the_wait(later_s, is_over):
    trust = AskerTrust(0.0, False, 0)
    assert trust.back_from_cut(0.0, ASKER_BREAK_S)
    now = ASKER_BREAK_S + later_s
    assert not trust.awaits_home(now)
    assert trust.anchor.no_recent_break(now, trust.born_at) == is_over
