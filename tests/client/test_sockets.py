"""Addresses are never guessed, and a socket's passing errors stop nothing."""

import errno
import logging
import socket
import time

import pytest
import uvloop

from hivewise.node.config import ConfigError, load_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import assembly as runtime
from hivewise.node.runtime import loop
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import BATCH, Driver
from hivewise.node.runtime.logs import BURST, PERIOD_S, Bounded
from hivewise.node.runtime.reactor import clock
from tests.client.town import Town, answered, eventually, http, trips

MINIMAL = 'map = "m.csv"\ntime_zone = "UTC"\nseeds = []\ncredentials = "c"\ndata = "d"\n'


def config_with(tmp_path, text):
    (tmp_path / "node.toml").write_text(text)
    return load_config(tmp_path / "node.toml")


@pytest.mark.parametrize(
    ("settings", "advertised"),
    [
        ("", None),
        ('bind = "127.0.0.1:7400"', None),
        ('kind = "fog"\nbind = "127.0.0.1:7400"', "127.0.0.1:7400"),
        ('kind = "fog"\nbind = "0.0.0.0:7400"\nadvertise = "box.test:17400"', "box.test:17400"),
        ('kind = "fog"\nbind = "0.0.0.0:7400"', ConfigError),
        ('kind = "fog"\nbind = "[::]:7400"', ConfigError),
        ("relay = true", ConfigError),
        ('advertise = "0.0.0.0:7400"', ConfigError),
        ('advertise = "[::]:7400"', ConfigError),
    ],
)
def test_a_node_advertises_what_it_was_told_or_names_the_setting(tmp_path, settings, advertised):
    if advertised is ConfigError:
        with pytest.raises(ConfigError, match="advertise"):
            config_with(tmp_path, MINIMAL + settings)
    else:
        assert config_with(tmp_path, MINIMAL + settings).advertised() == advertised


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (MINIMAL + "sedes = []", "sedes"),
        (MINIMAL.replace("seeds = []", ""), "seeds"),
        (MINIMAL.replace("[]", '["box.test"]'), "seeds: 'box.test' is not HOST:PORT"),
        (MINIMAL.replace("[]", '["192.0.2.1 :7400"]'), "is not HOST:PORT"),
        (MINIMAL.replace("UTC", "Mars/Olympus"), "time_zone"),
        (MINIMAL.replace('"d"', "4"), "data"),
        (MINIMAL + 'api = "0.0.0.0:7401"', "loopback"),
        (MINIMAL + "capacity = 0", "capacity"),
        (MINIMAL + "lease_ms = 5000", "lease_ms"),
        (MINIMAL + "made_up_trips = true", "must also set today"),
        (MINIMAL + "kind = fog", "line 6"),
    ],
)
def test_a_wrong_setting_is_named(tmp_path, text, cause):
    with pytest.raises(ConfigError, match=cause):
        config_with(tmp_path, text)


@pytest.mark.long
async def test_a_seed_whose_name_does_not_resolve_yet_is_waited_for(town, box, monkeypatch):
    port, names = int(box[0].peer.split(":")[1]), {}

    def getaddrinfo(host, port, *_, **__):
        if host not in names:
            raise socket.gaierror(socket.EAI_AGAIN, "no name server")
        return [(socket.AF_INET, socket.SOCK_DGRAM, 0, "", (names[host], port))]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    node, phone = await town.start("phone", seeds=(f"seed.test:{port}",))
    assert (await http(f"{node.api}/readyz"))[0] == 503  # and it has not founded a network
    assert (await http(f"{node.api}/healthz"))[0] == 200
    names["seed.test"] = "127.0.0.1"
    assert (await answered(phone)).node == "box"


async def test_a_port_in_use_is_named(town, box):
    with pytest.raises(ConfigError, match=r"bind: cannot use .* in use"):
        await town.start("other", bind=box[0].peer)


class Faulty(socket.socket):
    def sendto(self, data, address):
        if self.send_errors:
            raise OSError(self.send_errors.pop(), "injected")
        return super().sendto(data, address)

    def recvmsg(self, *sizes):
        if self.receive_errors:
            raise OSError(self.receive_errors.pop(), "injected")
        return super().recvmsg(*sizes)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.real_clock
@pytest.mark.parametrize("run", [loop.run, uvloop.run], ids=["own", "uvloop"])
def test_send_errors_are_counted_and_the_next_query_succeeds(run, tmp_path, monkeypatch):
    sockets = []

    def faulty(address, *_):
        sockets.append(sock := Faulty(fileno=open_socket(address).detach()))
        sock.setblocking(False)
        sock.send_errors, sock.receive_errors = [], []
        return sock

    async def story():
        town = Town(tmp_path)
        async with town.closing:
            node, box = await town.start("box")
            await box.observe(trips(1))
            _, phone = await town.start("phone", seeds=(node.peer,))
            await answered(phone)

            with open_socket(("127.0.0.1", 0)) as departed:
                address = departed.getsockname()
            node.device.driver.send(b"a reply to a port that has closed", address)
            sockets[0].send_errors = [errno.ENETUNREACH, errno.ENOBUFS, errno.EINVAL]
            sockets[0].receive_errors = [errno.ECONNREFUSED]
            await answered(phone)
            counters = (await box.status()).counters
            assert (counters["send_errors"], counters["receive_errors"]) == (3, 1)

    monkeypatch.setattr(runtime, "open_socket", faulty)
    run(story())


class Spy:
    """Notes what a driver tells its router, and how long it says that the input has waited."""

    def __init__(self, agenda):
        self.calls, self.agenda = [], agenda

    def __getattr__(self, name):
        return lambda *_: self.calls.append((name, self.agenda.waited_s))


async def test_waiting_packets_are_taken_in_bounded_batches_and_their_lag_is_told():
    sock = open_socket(("127.0.0.1", 0))
    driver = Driver(sock, Hooks())
    spy = Spy(driver.agenda)
    driver.attach(spy, driver.agenda, spy.packet)
    time.sleep(0.05)  # the kernel takes a moment to start stamping packets
    with open_socket(("127.0.0.1", 0)) as sender:
        for _ in range(BATCH + 1):
            sender.sendto(b"x", sock.getsockname())
    driver.agenda.at(clock(), spy.timer)
    time.sleep(0.05)

    async def finished():
        names = [name for name, _ in spy.calls]
        return "timer" in names and names.count("packet") > BATCH

    await eventually(finished)
    driver.close()
    names, waits_s = zip(*spy.calls[: BATCH + 3], strict=True)
    assert names == ("cork", *["packet"] * BATCH, "uncork", "cork")
    assert min(waits_s[1:-2]) >= 0.05
    assert waits_s[-2:] == (0, 0)


def test_a_flood_of_one_message_writes_a_few_lines_and_then_its_count():
    def record(created):
        return logging.makeLogRecord({"msg": "bad", "created": created})

    bounded = Bounded()
    assert sum(bounded.filter(record(n / 1000)) for n in range(10_000)) == BURST
    assert bounded.filter(later := record(PERIOD_S))
    assert f"{10_000 - BURST} more" in later.getMessage()
