"""A reload takes each file that is usable, and reports the one that is not."""

import asyncio
import datetime as dt
import socket

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from hivewise import HivewiseError
from hivewise.cli.app import app
from tests.client.town import MONDAY, answered, trips


@pytest.mark.long
async def test_unusable_credentials_keep_no_good_map_out(town):
    _, client = await town.start("box")
    before = (await client.status()).map_digest
    with (town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,30\n")
    (town.folder / "box/credentials/device.pem").write_text("cut short")
    with pytest.raises(HivewiseError, match="certificate"):
        await client.reload()
    assert (await client.status()).map_digest != before


async def reload(config):
    """The command's exit code and output."""
    done = await asyncio.to_thread(CliRunner().invoke, app, ["reload", "--config", str(config)])
    return done.exit_code, done.output


async def test_a_new_holiday_is_in_force_once_the_reload_returns(town):
    _, client = await town.start("box")
    on_sunday = [replace(t, time=t.time - dt.timedelta(1), id=None) for t in trips(1, 40)]
    await client.observe(trips(1, 60) + on_sunday)
    tuesday = MONDAY + dt.timedelta(1)
    for holidays, seconds in (((tuesday,), 40), ((), 60)):
        code, text = await reload(town.configure("box", holidays=holidays))
        assert code == 0 and text.startswith("Reloaded.") and "warning" not in text
        reply = await client.ask(1, "08:10", "rain", date=tuesday, hop_limit=0, deadline_ms=5000)
        assert reply.seconds == pytest.approx(seconds, rel=0.1)


async def test_a_reload_names_each_setting_that_needs_a_restart_and_applies_the_rest(town):
    _, client = await town.start("box")
    code, text = await reload(town.configure("box", capacity=7, lease_ms=9, time_zone="UTC"))
    assert code == 1 and "Reloaded" not in text
    assert "capacity needs a restart" in text and "lease_ms needs a restart" in text
    assert (await client.status()).time_zone == "UTC"
    town.configure("box")
    assert not (await client.reload()).warnings


@pytest.mark.long
async def test_a_reload_says_when_the_network_overrules_a_setting(town, box):
    _, phone = await town.start("phone", seeds=(box[0].peer,))
    await answered(phone)
    code, text = await reload(town.configure("phone", seeds=(box[0].peer,), holidays=(MONDAY,)))
    assert code == 0 and "Reloaded" not in text and "holidays is overruled" in text
    await answered(phone)


@pytest.mark.long
async def test_a_reload_takes_new_seeds(town, box):
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", 0))
        _, phone = await town.start("phone", seeds=(f"127.0.0.1:{silent.getsockname()[1]}",))
        town.configure("phone", seeds=(box[0].peer,))
        assert not (await phone.reload()).needs_restart
        await answered(phone)


async def test_an_unusable_config_changes_nothing(town, box):
    (town.folder / "box/node.toml").write_text("holidays = [")
    with pytest.raises(HivewiseError, match=r"keeping the old.*node\.toml"):
        await box[1].reload()
    await answered(box[1])
