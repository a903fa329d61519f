"""Relays that join the boxes and retire at once look like hubs that come and go."""

import pytest

from tests.known.issues import known_issue, should
from tests.sim.test_standbys import vouched_after_cuts_of_relays_with_two_other_maps as vouched


@pytest.mark.long
@known_issue("several relays with another map can cause labels after a long cut")
def test_relays_with_other_maps_cost_no_labels_after_long_cuts():
    for seed in range(1, 21):
        should(all(vouched(seed, cut_s=50)), f"seed {seed}: a good answer is labelled")
