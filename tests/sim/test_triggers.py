"""No passing trigger leaves the network down. `python -m bench.triggers` plays them all."""

import pytest

from bench.triggers import play_small


@pytest.mark.long
def test_the_network_comes_back_from_an_outage_with_busy_hubs():
    result = play_small("outage", busy=0.5)
    assert result.wrong == [] and result.busy > 0.3
