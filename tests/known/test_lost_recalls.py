"""An agent that is cut off for long misses the word that a road's experts have left."""

import pytest

from tests.known.issues import should, unless_spared
from tests.sim.test_later_losses import answers_after_its_agent_s_cut


@pytest.mark.long
@unless_spared("a fallen cut-off is told again only for 10 s (485)")
def test_a_resting_phone_is_recalled_after_its_agent_s_long_cut(struck):
    should(answers_after_its_agent_s_cut(1, 14 if struck else 8), "it rests on")
