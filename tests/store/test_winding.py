"""Whatever maps and calls have come, a store is like a fresh one that is given its rows."""

import pytest

from tests.store.winding import play


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", range(3))
def test_a_short_life(tmp_path, seed):
    play(tmp_path, seed, steps=20)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(100, 112))
def test_a_long_life(tmp_path, seed):
    play(tmp_path, seed, steps=80)


@pytest.mark.long
def test_a_life_in_which_a_long_road_is_joined_to_a_short_one(tmp_path):
    play(tmp_path, 711038, steps=80)
