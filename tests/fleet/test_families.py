"""Hubs on both IPv4 and IPv6. A socket that is bound to ::1 has no route for IPv4."""

import asyncio
import socket
from random import Random

import msgspec
import pytest

from hivewise.node.config import ConfigError, load_config, split_address
from hivewise.node.runtime.addresses import Names
from hivewise.node.runtime.datagrams import Datagrams, open_socket
from hivewise.node.runtime.families import Families
from hivewise.node.runtime.nat64 import KNOWN_NAME, Gateway
from hivewise.routing.greetings import Dialable
from tests.client.town import answered, confirmed, eventually, http, trips

BOTH = {"kind": "fog", "bind": "[::]:0", "advertise": "127.0.0.1:0", "advertise_ipv6": "::1"}


@pytest.fixture(autouse=True)
def dns(monkeypatch):
    """The only resolver: the hosts of each name."""
    hosts = {}

    def getaddrinfo(name, port, *_, **__):
        if name not in hosts:
            raise socket.gaierror(socket.EAI_NONAME, "no such name")
        return [(0, 0, 0, "", (host, port)) for host in hosts[name]]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    return hosts


async def phone(town, name, host, seed):
    _, client = await town.start(name, bind=f"{host}:0", seeds=(seed,), made_up_trips=True)
    return client


@pytest.mark.long
@pytest.mark.parametrize("live", [False, True])
async def test_an_ipv6_only_phone_and_an_ipv4_only_phone_answer_each_other(town, live):
    first, owner = await town.start("a", **BOTH)
    await owner.init()
    port = split_address(first.peer)[1]
    others = [(await town.start(n, seeds=(f"127.0.0.1:{port}",), **BOTH))[0] for n in "bc"]
    six = await phone(town, "six", "[::1]", f"[::1]:{port}")
    far_port = split_address(others[0].peer)[1]
    four = await phone(town, "four", "127.0.0.1", f"127.0.0.1:{far_port}")
    for client, road, seconds in (six, 1, 60), (four, 2, 90):
        await client.control(live=live)
        await client.observe(trips(road, seconds))
    assert (await answered(four, 1)).seconds == pytest.approx(60, rel=0.15)
    assert (await answered(six, 2)).seconds == pytest.approx(90, rel=0.15)
    await confirmed(six)
    _, fleet = await http(f"{first.api}/v1/fleet", token=first.token)
    assert fleet["boxes"][0]["address"] == f"127.0.0.1:{port} [::1]:{port}"


@pytest.mark.long
async def test_an_ipv6_only_phone_goes_on_with_hubs_that_are_not_its_seeds(town):
    first, owner = await town.start("a", **BOTH)
    await owner.init()
    await owner.observe(trips(1))
    seeds = (f"127.0.0.1:{split_address(first.peer)[1]}",)
    process, seed = await town.spawn(town.configure("b", seeds=seeds, **BOTH))
    await answered(seed)
    six = await phone(town, "six", "[::1]", (await seed.status()).advertised.split()[1])
    await answered(six)
    process.kill()
    await owner.observe(trips(2))
    assert (await answered(six, 2)).node == "a"


async def test_a_hub_knows_a_seed_by_either_of_its_hosts(town):
    """Or it would call the one and the other in turn for ever, each link replacing the last."""
    _, owner = await town.start("a", **BOTH)
    await owner.init()
    seeds = tuple((await owner.status()).advertised.split())
    second, _ = await town.start("b", seeds=seeds, **BOTH)

    async def has_met_both():
        members = second.device.peering.census.members()
        mesh = members and members._mesh
        return mesh and not mesh.linking._pinging._unmet_seeds(mesh.present, False)

    assert len(seeds) == 2 and await eventually(has_met_both)


async def test_an_ipv6_only_phone_reaches_an_ipv4_only_box_through_nat64(
    town, box, dns, monkeypatch
):
    """Loopback has one IPv6 address, so the gateway is at ::1, which stands for 0.0.0.1."""

    class Side(asyncio.DatagramProtocol):
        def datagram_received(self, data, sender):
            self.peer = sender
            out, other = (outer, to_box) if self is to_phone else (inner, to_phone)
            out.sendto(data, other.peer)

    listen = asyncio.get_running_loop().create_datagram_endpoint
    inner, to_phone = await listen(Side, local_addr=("::1", 0))
    outer, to_box = await listen(Side, local_addr=("127.0.0.1", 0))
    town.closing.callback(inner.close)
    town.closing.callback(outer.close)
    to_box.peer, dns[KNOWN_NAME] = split_address(box[0].peer), ["::c000:aa"]
    six = await phone(town, "six", "[::1]", f"0.0.0.1:{inner.get_extra_info('sockname')[1]}")
    assert (await answered(six)).node == "box"


@pytest.mark.parametrize(
    ("known", "written"),
    [
        ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
        ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
        ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
        ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
        ("2001:db8:122:344:c0:0:ab00:0", "2001:db8:122:344:c0:2:2100:0"),
        ("64:ff9b::c000:aa", "64:ff9b::c000:221"),
    ],
)
async def test_a_gateway_is_found_for_each_length_of_prefix_and_anew_after_a_move(
    dns, known, written
):
    async def found():
        return gateway.host_for("192.0.2.33")

    gateway, dns[KNOWN_NAME] = Gateway(), ["2001:db8::1", known]
    assert await eventually(found) == written
    gateway.forget()
    dns[KNOWN_NAME] = ["2001:db8:9::c000:aa"]
    assert await eventually(found) == "2001:db8:9::c000:221"


def test_a_sender_is_known_by_the_name_that_it_was_last_sent_to():
    pair, plain = ("192.0.2.1+2001:db8::1", 7), ("192.0.2.1", 7)
    for families in Families(False), Families(True):
        assert families.for_router(families.for_socket(pair)) == pair
        assert families.for_router(families.for_socket(plain)) == plain
    assert families.other_way(families.for_socket(pair)) == ("2001:db8::1", 7)
    assert families.for_router(("2001:db8::1", 7)) == pair
    assert families.other_way(("2001:db8::1", 7)) == ("::ffff:192.0.2.1", 7)
    assert families.other_way(("2001:db8::2", 7)) is None


@pytest.mark.parametrize("seed", range(20))
def test_whichever_family_is_dropped_three_calls_find_the_other_and_the_link_stays_on_it(seed):
    pair, families, random = ("192.0.2.1+2001:db8::1", 7), Families(True), Random(seed)

    def call():
        families.note_call(pair)
        return families.for_socket(pair)

    for _ in range(10):
        for _ in range(random.randrange(8)):  # while the hub is down
            call()
        works = random.choice(["::ffff:192.0.2.1", "2001:db8::1"]), 7
        assert works in [call() for _ in range(3)]
        assert families.for_router(works) == pair
        assert families.for_socket(pair) == call() == works
        families.for_router(works)


@pytest.mark.long
@pytest.mark.source
async def test_a_phone_whose_ipv4_is_dropped_in_silence_reaches_a_hub_that_is_no_seed(
    town, monkeypatch
):
    first, owner = await town.start("a", **BOTH)
    await owner.init()
    await owner.observe(trips(1))
    seeds = (f"127.0.0.1:{split_address(first.peer)[1]}",)
    process, seed = await town.spawn(town.configure("b", seeds=seeds, **BOTH))
    await answered(seed)
    seeds = ((await seed.status()).advertised.split()[1],)
    node, client = await town.start("both", bind="[::]:0", seeds=seeds)
    port, receive = split_address(node.peer)[1], Datagrams.receive
    over_ipv4 = "127.0.0.1", port
    monkeypatch.setattr(
        Datagrams, "receive", lambda *args: [one for one in receive(*args) if one[1] != over_ipv4]
    )
    await answered(client)
    process.kill()
    await owner.observe(trips(2))
    assert (await answered(client, 2)).node == "a"


async def test_a_name_with_both_kinds_of_address_is_advertised_as_a_pair(town, dns):
    dns["box.test"] = ["2001:db8::1", "192.0.2.1", "192.0.2.2"]
    settings = {"kind": "fog", "advertise": "box.test:7", "seeds": ("192.0.2.1:7", "[::1]:8")}
    config = load_config(town.configure("box", **settings))
    with open_socket(("::", 0)) as both, open_socket(("127.0.0.1", 0)) as four:
        names, of_four = Names(config, both), Names(config, four)
    for _ in range(2):
        await eventually(lambda: looked_up(names))
        assert names.own == ("192.0.2.1+2001:db8::1", 7)
        dns["box.test"].reverse()
    assert names.seeds == [names.own, ("::1", 8)], "a box that is its own seed may found a network"
    await of_four.look_up()
    assert 'set bind = "[::]:PORT"' in of_four.warnings()[0]


async def looked_up(names):
    await names.look_up()
    return names.own


@pytest.mark.parametrize(
    "wrong",
    [
        *({"advertise_ipv6": host} for host in ("[::1]:7", "::", "192.0.2.1", "fe80::1", "a.test")),
        {"bind": "0.0.0.0:7"},
        {"advertise": "[::1]:7"},
    ],
)
def test_an_ipv6_host_that_cannot_work_is_refused(town, wrong):
    with pytest.raises(ConfigError, match="advertise_ipv6"):
        town.configure("box", **BOTH | wrong)


@pytest.mark.parametrize(
    "host", ["a.test+::1", "192.0.2.1+a.test", "192.0.2.1+", "::1+192.0.2.1", "192.0.2.1+::1+::2"]
)
def test_a_peer_cannot_name_a_malformed_pair(host):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert((host, 7), Dialable)
