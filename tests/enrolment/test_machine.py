"""No revoked key is admitted or served, and no rightful device stays locked out."""

import os

import pytest

from tests.enrolment.machine import Life

LIVES = int(os.environ.get("HIVEWISE_LIVES", 16))


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
@pytest.mark.parametrize("seed", range(LIVES))
async def test_whoever_is_revoked_stays_out_and_nobody_else(city, seed):
    await Life(city, seed).live(50)
