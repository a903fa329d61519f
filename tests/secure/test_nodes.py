"""Roles, first runs, kept files and host names, on real nodes."""

import asyncio
import shutil
import socket
import threading
import time
from dataclasses import replace

import pytest

from hivewise.api.errors import BadRequest
from hivewise.links.authority import Authority
from hivewise.links.tickets import Tickets
from hivewise.node.config import ConfigError, load_config, split_address
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import kept
from hivewise.node.runtime.assembly import serve
from hivewise.pki.certs import DAY_S, Credentials
from hivewise.routing.interface import Observer
from hivewise.routing.peer import Peer
from tests.client.conftest import town  # noqa: F401
from tests.client.town import OWN_HOST, answered, eventually, trips

# ruff: noqa: F811
WOULD_RELAY = {"relay": True, "advertise": "127.0.0.1:0"}


def enrol_as_phone(town, name):
    town.authority.provision(name, town.folder / name / "credentials")


async def host_of_a_run(config):
    hosts = []
    async with serve(load_config(config), router=lambda h: hosts.append(h) or Peer(h)):
        pass
    return hosts[0]


@pytest.fixture(autouse=True)
def quick_goodbyes(monkeypatch):
    monkeypatch.setattr("hivewise.node.runtime.peering.GOODBYE_S", 0.02)


async def test_a_fog_box_without_the_role_is_told_how_to_get_it(town):
    enrol_as_phone(town, "box")
    with pytest.raises(ConfigError, match=r"ca renew .* --role fog"):
        await town.start("box")


async def test_a_relay_without_the_role_runs_as_a_plain_phone(town, caplog):
    box, _ = await town.start("box")
    enrol_as_phone(town, "phone")
    _, phone = await town.start("phone", seeds=(box.peer,), **WOULD_RELAY)
    assert "running as a plain phone" in caplog.text
    assert not (await phone.status()).controls.relay
    with pytest.raises(BadRequest, match="--role relay"):
        await phone.control(relay=True)


@pytest.mark.parametrize("claim", ["fog", "relay"])
@pytest.mark.long
async def test_a_phone_that_claims_to_be_a_hub_gets_no_questions(town, monkeypatch, claim):
    """As a fog box it asks to be let in. As a relay it founds a network, and offers to merge."""
    box, at_box = await town.start("box")
    await at_box.observe([trip for segment in range(1, 101, 5) for trip in trips(segment)])
    enrol_as_phone(town, "rogue")
    visits, hooks = [], Hooks()
    hooks.observer = Observer()
    hooks.observer.visited = lambda query_id, served: visits.append(query_id)
    with monkeypatch.context() as altered:  # as its owner could alter the program

        def claim_the_role(folder, load=Credentials.load):
            real = load(folder)
            return replace(real, identity=real.identity._replace(role=claim))

        altered.setattr(Credentials, "load", claim_the_role)
        settings = {"kind": "fog", "seeds": (box.peer,)}
        if claim == "relay":
            settings = {"kind": "phone", **WOULD_RELAY}
        config = load_config(town.configure("rogue", **settings))
        rogue = await town.closing.enter_async_context(serve(config, hooks=hooks))

    async def has_called_the_box():
        """A box that is behind turns a call away, and only this test would make another."""
        wire = rogue.device.peering.wire
        if not wire.counters["opened"] and not wire.held[1]:
            with rogue.device.driver:
                wire.dial(split_address(box.peer))
        return wire.counters["opened"]

    if claim == "relay":
        await eventually(has_called_the_box)
    _, phone = await town.start("phone", seeds=(rogue.peer, box.peer))

    async def box_has_met_it():
        return box.device.peering.wire.counters["opened"] >= 2

    await eventually(box_has_met_it)
    for _ in range(3):
        for segment in range(1, 101, 5):
            assert (await answered(phone, segment)).node == "box"
        await asyncio.sleep(0.5)
    assert visits == [] and (await phone.status()).neighbours == ["box"]
    assert (await at_box.status()).gauges["hub_links"] == 0


async def test_a_revocation_spreads_from_one_hub_to_the_others_and_to_phones(town):
    first, at_first = await town.start("first")
    nodes = {
        name: (await town.start(name, kind=kind, seeds=(first.peer,)))[0].device
        for name, kind in [("second", "fog"), ("stolen", "fog"), ("phone", "phone")]
    }
    serial = nodes["stolen"].peering.credentials.identity.serial

    async def joined():
        return all(device.status().ready for device in nodes.values())

    async def known_to_all():
        return all(serial in device.peering.wire.revocations for device in nodes.values())

    await eventually(joined)
    (town.folder / "first/credentials/revoked.pem").write_bytes(town.authority.revoke("stolen"))
    await at_first.reload()
    await eventually(known_to_all, within_s=30)
    assert not any("stolen" in device.status().neighbours for device in nodes.values())
    assert not nodes["stolen"].status().ready


async def test_a_revoked_node_is_not_ready_even_after_a_restart(town):
    box, at_box = await town.start("box")
    config = town.configure("phone", seeds=(box.peer,))
    async with serve(load_config(config)) as phone:

        async def ready():
            return phone.device.status().ready

        async def not_ready():
            return not await ready()

        await eventually(ready)
        (town.folder / "box/credentials/revoked.pem").write_bytes(town.authority.revoke("phone"))
        await at_box.reload()
        await eventually(not_ready)
    async with serve(load_config(config)) as phone:
        assert not phone.device.peering.admitted
        assert "is revoked" in phone.device.peering.warnings()[0]


async def test_a_link_is_resumed_after_both_nodes_have_restarted(town):
    address = f"{OWN_HOST}:0"
    for resumed in (0, 1):
        async with serve(load_config(town.configure("box", bind=address))) as box:
            address = box.peer
            async with serve(load_config(town.configure("phone", seeds=(address,)))):
                wire = box.device.peering.wire

                async def linked(wire=wire):
                    return wire.counters["opened"]

                await eventually(linked)
                await asyncio.sleep(0.05)
                assert wire.counters["resumed"] == resumed


async def test_only_the_very_first_run_of_a_name_is_a_newcomer(town):
    config, home = town.configure("box"), town.folder / "box"
    assert (await host_of_a_run(config)).settings.newcomer
    assert not (await host_of_a_run(config)).settings.newcomer
    shutil.rmtree(home / "data")
    assert not (await host_of_a_run(config)).settings.newcomer
    shutil.rmtree(home)
    town.authority.revoke("box")
    assert not (await host_of_a_run(town.configure("box"))).settings.newcomer


async def test_credentials_that_may_be_an_old_copy_make_no_newcomer(town):
    town.authority = Authority(town.authority.folder, lambda: time.time() - 1.1 * DAY_S)
    assert not (await host_of_a_run(town.configure("box"))).settings.newcomer


async def test_memory_from_a_backup_counts_as_restored_for_one_run(town):
    config, data = town.configure("box"), town.folder / "box/data"
    await host_of_a_run(config)
    backup = shutil.copytree(data, data.with_name("backup"))
    shutil.rmtree(data)
    backup.rename(data)
    restored = await host_of_a_run(config)
    assert restored.memory and restored.settings.restored
    again = await host_of_a_run(config)
    assert not again.settings.restored


async def test_a_hubs_data_folder_holds_no_key_that_would_forge_a_ticket(town):
    async with serve(load_config(town.configure("box"))) as box:
        own, tickets = box.device.peering.credentials.identity, box.device.peering.wire.tickets
        tickets.issue(own, None)
        (key,) = (each.key for each in tickets._keys.values())
    files = [path for path in (town.folder / "box/data").iterdir() if path.is_file()]
    assert "tickets" in {path.name for path in files}
    assert not any(key in path.read_bytes() for path in files)
    thief = Tickets(own, time.time, kept.KeptFile(town.folder / "box/data/tickets").load())
    assert tickets.read(thief.issue(own._replace(name="anyone"), None).sealed) is None


async def test_a_box_keeps_the_newest_list_that_its_credentials_ever_held(town):
    config, file = town.configure("box"), town.folder / "box/credentials/revoked.pem"
    first, hosts = file.read_bytes(), []
    town.configure("second")
    async with serve(load_config(config), router=lambda h: hosts.append(h) or Peer(h)) as box:
        assert list(hosts[0].hubs.current.seat_of) == ["box"]
        file.write_bytes(town.authority.revocations())
        await box.device.peering.keep_up()
        assert list(hosts[0].hubs.current.seat_of) == ["box", "second"]
    file.write_bytes(first)
    assert (await host_of_a_run(config)).hubs.current is hosts[0].hubs.current
    phone = await host_of_a_run(town.configure("phone", seeds=(box.peer,)))
    assert not phone.hubs.current.names


async def test_a_kept_file_holds_the_latest_content_or_nothing(tmp_path, monkeypatch):
    path, writes, write = tmp_path / "file", [], kept.write_over
    monkeypatch.setattr(kept, "WRITE_EVERY_S", 0.01)
    monkeypatch.setattr(kept, "write_over", lambda *a, **k: writes.append(write(*a, **k)))
    file = kept.KeptFile(path)
    for number in range(100):
        file.save(lambda number=number: b"%d" % number)
    await file.flush()
    assert (kept.KeptFile(path).load(), len(writes)) == (b"99", 1)
    path.write_bytes(path.read_bytes()[:-1])
    assert kept.KeptFile(path).load() == b""
    (tmp_path / "file.new").mkdir()  # so that the next write fails
    file.save(lambda: b"newer")
    await file.flush()
    assert not path.exists()


@pytest.mark.long
async def test_a_node_starts_while_its_resolver_hangs_and_uses_a_late_reply(town, monkeypatch):
    box, at_box = await town.start("box")
    await at_box.observe(trips(2))
    dns_is_back = threading.Event()

    def getaddrinfo(host, port, *_, **__):
        if host == "seed.test":
            dns_is_back.wait(60)
        return [(socket.AF_INET, socket.SOCK_DGRAM, 0, "", ("127.0.0.1", port))]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr("hivewise.node.runtime.addresses.PATIENCE_S", 0.01)
    _, phone = await town.start("phone", seeds=(box.peer.replace("127.0.0.1", "seed.test"),))
    await phone.observe(trips(1))
    assert (await answered(phone, 1)).outcome == "answer"
    assert (await phone.status()).neighbours == []
    dns_is_back.set()
    assert (await answered(phone, 2)).node == "box"
