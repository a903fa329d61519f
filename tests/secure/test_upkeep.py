"""What a real node must not drop: a changed file, a failed write, a signal or a revocation."""

import asyncio
import errno
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import pytest
from typer.testing import CliRunner

from hivewise.api.errors import Unavailable
from hivewise.api.lag import Lag
from hivewise.cli.app import app
from hivewise.links.authority import Authority
from hivewise.node.config import ConfigError, load_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import driver, kept
from hivewise.node.runtime.assembly import serve
from hivewise.node.store.archive import Archive
from hivewise.pki.certs import DAY_S, CertificateError, Credentials, stamp_files
from hivewise.routing.greetings import Revoked
from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually
from tests.secure.harness import Device

# ruff: noqa: F811


def stolen_phone(town):
    """Its serial number, and the file that revokes it."""
    serial = Device(town.authority, "stolen", role="phone").credentials().identity.serial
    return serial, town.authority.revoke("stolen")


async def holds(check):
    async def checked():
        return check()

    await eventually(checked, within_s=20)


@pytest.mark.parametrize("settings", [{}, {"relay": True, "advertise": "127.0.0.1:0"}])
async def test_a_box_that_is_configured_as_a_phone_does_not_start(town, settings):
    town.configure("box")
    with pytest.raises(ConfigError, match='set kind = "fog"'):
        await town.start("box", kind="phone", **settings)


async def test_a_file_that_comes_during_the_start_is_loaded(town, monkeypatch):
    config, load = town.configure("box"), Archive.load
    serial, revoked = stolen_phone(town)

    async def slow_load(*given):
        (config.parent / "credentials/revoked.pem").write_bytes(revoked)
        return await load(*given)

    monkeypatch.setattr(Archive, "load", slow_load)
    async with serve(load_config(config)) as box:
        await box.device.peering.keep_up()
        assert serial in box.device.peering.wire.revocations


async def test_a_reload_that_failed_is_shown_and_tried_again(town, monkeypatch):
    box, _ = await town.start("box")
    serial, revoked = stolen_phone(town)
    (town.folder / "box/credentials/revoked.pem").write_bytes(revoked)

    def fail(_):
        raise CertificateError("cannot read it")

    with monkeypatch.context() as failing:
        failing.setattr(Credentials, "load", fail)
        await box.device.peering.keep_up()
        assert any("cannot read it" in each for each in box.device.status().warnings)
    await box.device.peering.keep_up()
    assert serial in box.device.peering.wire.revocations and not box.device.status().warnings


async def test_an_expired_certificate_replaces_no_valid_one_and_delays_no_revocation(town):
    box, _ = await town.start("box")
    serial, revoked = stolen_phone(town)
    earlier = Authority(town.authority.folder, lambda: time.time() - 400 * DAY_S)
    (town.folder / "box/credentials/device.pem").write_bytes(earlier.renew("box"))
    (town.folder / "box/credentials/revoked.pem").write_bytes(revoked)
    with pytest.raises(CertificateError, match="expired, so the old one stays"):
        await box.device.peering.reload_credentials()
    assert box.device.peering.admitted and serial in box.device.peering.wire.revocations


@pytest.mark.parametrize("then", ["runs on", "stops"])
@pytest.mark.long
async def test_a_revocation_that_met_a_full_disk_is_saved_later(town, monkeypatch, then):
    monkeypatch.setattr(kept, "RETRY_S", 0.01 if then == "runs on" else 1000, raising=False)
    config, refused = load_config(town.configure("box")), []
    serial, revoked = stolen_phone(town)

    def refuse(path, *_, **__):
        refused.append(path.name)
        raise OSError(errno.ENOSPC, "No space left on device")

    def is_saved():
        lists = kept.read_bulletin(config.data, town.authority.roots).lists
        return any(serial in each.serials for each in lists)

    async with serve(config) as box:
        await box.device.peering.notify("will_sleep")
        with monkeypatch.context() as full:
            full.setattr(kept, "write_over", refuse)
            (config.credentials / "revoked.pem").write_bytes(revoked)
            await box.device.peering.reload_credentials()
            await holds(lambda: "revocations" in refused)
        if then == "runs on":
            await holds(is_saved)
    assert is_saved()


async def test_a_relay_hears_of_revoked_phones_before_it_is_a_hub(town):
    box, at_box = await town.start("box")
    town.authority.provision("relay", town.folder / "relay/credentials", role="relay")
    relay, _ = await town.start("relay", seeds=(box.peer,), advertise="127.0.0.1:0")
    serial, revoked = stolen_phone(town)
    (town.folder / "box/credentials/revoked.pem").write_bytes(revoked)
    await at_box.reload()
    await holds(lambda: serial in relay.device.peering.wire.revocations)
    assert relay.device.status().role == "leaf"


async def test_a_box_that_is_no_hub_takes_no_init_and_ends_no_wait(town, monkeypatch):
    resolve = socket.getaddrinfo

    def getaddrinfo(host, *given, **named):
        if host == "box.test":
            raise socket.gaierror(socket.EAI_NONAME, "unknown")
        return resolve(host, *given, **named)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    box, _ = await town.start("box", advertise="box.test:7400")
    line = ["wait", "--seconds", "0", "--config", str(town.folder / "box/node.toml")]
    waited = await asyncio.to_thread(CliRunner().invoke, app, line)
    assert waited.exit_code == 1 and "is no hub; cannot resolve" in waited.output
    with pytest.raises(Unavailable, match="cannot resolve"):
        box.device.init()


async def test_look_ups_that_hang_hold_up_no_write(town, monkeypatch):
    dns_is_back = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: dns_is_back.wait(60) and [])
    seeds = tuple(f"seed-{number}.test:7400" for number in range(40))
    async with serve(load_config(town.configure("phone", seeds=seeds))) as phone:
        try:
            await asyncio.wait_for(phone.device.peering.reload_credentials(), 20)
        finally:
            dns_is_back.set()


async def test_a_hang_up_during_the_start_kills_nothing_and_is_acted_on(town):
    """One comes while it waits for its config, which is a pipe, and one as it opens its store."""
    config, log = town.configure("box"), town.folder / "log"
    settings = config.read_bytes()
    config.unlink()
    os.mkfifo(config)
    program = (
        "import os, signal; from hivewise.node.store.archive import Archive as A; load = A.load\n"
        "A.load = lambda *given: os.kill(os.getpid(), signal.SIGHUP) or load(*given)\n"
        "from hivewise.cli import main; main()"
    )
    with log.open("w") as errors:
        node = subprocess.Popen(
            [sys.executable, "-c", program, "node", f"--config={config}"], stderr=errors
        )
    try:
        with await asyncio.to_thread(config.open, "wb") as reading:
            node.send_signal(signal.SIGHUP)
            reading.write(settings)
        await holds(lambda: "reloaded" in log.read_text() or node.poll() is not None)
        assert node.poll() is None, log.read_text()
    finally:
        node.kill()
        node.wait()


@pytest.mark.real_clock
def test_a_reader_of_the_log_who_stalls_stops_nothing():
    program = (
        "import logging; from hivewise.node.runtime.logs import log_to_stderr; log_to_stderr()\n"
        "logging.error('x' * 2_000_000); logging.error('more'); print('went on')"
    )
    with subprocess.Popen(
        [sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as node:
        try:
            assert node.wait(20) == 0 and node.stdout.read() == b"went on\n"
        finally:
            node.kill()
    read = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True)
    assert read.stderr.endswith(b" ERROR more\n") and len(read.stderr) > 2_000_000


@pytest.mark.long
async def test_a_small_mtu_is_named_on_a_link_that_is_open_already(town, monkeypatch):
    """Once they have met the clock is the test's, since a phone that lags may skip the check."""
    box, _ = await town.start("box")
    narrow, hooks = [], Hooks()
    hooks.wrap = lambda send, receive, _: (
        lambda data, to: (narrow and len(data) > 1100) or send(data, to),
        receive,
    )
    config = load_config(town.configure("phone", seeds=(box.peer,)))
    async with serve(config, hooks=hooks) as phone:
        await holds(lambda: phone.device.status().settled)
        now, drivers = [driver.clock()], (box.device.driver, phone.device.driver)
        monkeypatch.setattr(driver, "clock", lambda: now[0])
        monkeypatch.setattr(driver, "_wall_clock", lambda: 0.0)  # so that no packet has waited
        for each in drivers:
            each.lag = Lag()
        narrow.append(True)
        with phone.device.driver:
            phone.device.desk.router.parts.links.all["box"].send(Revoked([bytes(2000)]))
        ends = now[0] + 20
        while not any("large packets" in w for w in phone.device.status().warnings):
            assert now[0] < ends
            now[0] += 0.001
            for each in drivers:
                with each:
                    each.agenda.run(now[0])
            await asyncio.sleep(0)


@pytest.mark.parametrize("link", ["web.key", "web.pem"])
def test_a_link_to_nowhere_hides_no_change_to_the_credentials(tmp_path, link):
    (tmp_path / link).symlink_to("nowhere")
    (tmp_path / "revoked.pem").write_text("old")
    before = stamp_files(tmp_path)
    (tmp_path / "revoked.pem").write_text("newer")
    assert stamp_files(tmp_path) != before


@pytest.mark.real_clock
@pytest.mark.parametrize("closed", ["2>&-", "<&- >&- 2>&-"])
def test_no_file_takes_the_place_of_a_closed_standard_stream(tmp_path, closed):
    program = (
        "import os, sys, hivewise.cli as cli; path = sys.argv.pop()\n"
        "cli._start_node = lambda _: os.write(file := os.open(path, os.O_WRONLY), b'%d' % file)\n"
        "cli.main()"
    )
    (number := tmp_path / "number").touch()
    command = [sys.executable, "-c", program, "node", "--config=unread", number]
    subprocess.run(["sh", "-c", f'exec "$@" {closed}', "sh", *command], check=True)
    assert int(number.read_text()) > 2
