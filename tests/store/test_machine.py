"""Whatever befalls it, the store has what a plain list has."""

import pytest

from tests.store.machine import play


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(6))
def test_a_short_life(tmp_path, seed):
    play(tmp_path, seed, steps=30)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(100, 124))
def test_a_long_life(tmp_path, seed):
    play(tmp_path, seed, steps=200)
