"""The short form of `bench.network.churn`: 24 minutes, at five times the churn."""

import pytest

from bench.network.churn import GROWTH_ALLOWED, bytes_held, growth, sizes
from tests.sim.town import town


@pytest.mark.long
@pytest.mark.parametrize("deposit_s", [0, 240])
def test_a_node_s_state_levels_off_under_churn(deposit_s):
    ratios = growth(
        list(sizes(minutes=24, phones=12, share_a_minute=0.25, willing=0.25, deposit_s=deposit_s))
    )
    assert max(ratios.values()) <= GROWTH_ALLOWED


def test_the_measure_sees_a_leak_in_a_timer():
    device = town(fog=1, phones=2).devices["f0"]
    before, hoard = bytes_held(device.router), bytes(100_000)
    device.agenda.at(device.agenda.now + 1e6, lambda: hoard)
    assert 100_000 < bytes_held(device.router) - before < 101_000
