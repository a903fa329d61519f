"""A phone waits for more of a log's last trip, unless it is told that the log is closed."""

import asyncio
import datetime as dt

import pytest
from typer.testing import CliRunner

from hivewise.model import holdback
from tests.client.test_rider_controls import app, eventually, rider

__all__ = ["rider"]


@pytest.mark.long
async def test_a_second_import_with_closed_ends_the_wait(town, rider, tmp_path, monkeypatch):
    now, log = dt.datetime.now(dt.UTC).isoformat(), tmp_path / "log.csv"
    log.write_text("segment,time,weather,seconds\n" + f"20,{now},rain,60\n" * 3)
    for wait in "SOONEST_S", "TRIP_WAIT_S", "ZONE_WAIT_S":
        monkeypatch.setattr(holdback, wait, 0)

    async def observe(*more):
        words = ["observe", str(log), *more, "--config", str(town.folder / "ann/node.toml")]
        assert (await asyncio.to_thread(CliRunner().invoke, app, words)).exit_code == 0

    async def is_out():
        return not (await rider.status()).held_back

    await observe()
    await asyncio.sleep(2 * holdback.NEXT_PIECE_S)
    assert not await is_out()
    await observe("--closed")
    await eventually(is_out)
