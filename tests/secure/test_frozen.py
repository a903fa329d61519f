"""Phones in the field send and expect these very bytes. Never change a sample: only add more."""

import hashlib
import secrets

import msgspec
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from OpenSSL import SSL

from hivewise.links import answering, dialling, handshake
from hivewise.links.handshake import MAGIC, VERSION, Kind
from hivewise.links.tickets import Grant, Tickets
from hivewise.links.wire import Early
from tests.secure.harness import ONE_WAY_S

SAMPLES = {
    "asking": (
        "4857050a0001020304050607000102030405060708090a0b0c0d0e0f01c115112a708772e713eaf4e7a2170a"
        "cbac2df61a03d608cdfc952073aa39f962cf427ff12bea237a555545d6a3d442194fc81f0354a36417fed8e9"
        "4915c569d5fab7a86becd47f0ece9396ca184725d7dcf72414e028f69a480f060a1f509cfe4a760304697f8d"
        "e08754c05cac46d7f331b223029bd582a1614b62e7ee6e1103b6ce2fc3e996566373413689195246cba679d9"
        "525165864c7013110c20c939cd1a2243b3ad71377d072f5d88184c21d9689141c9173f3d2d00a64c6d25502b"
        "1f456f65ed331fc8233fa23bf32a184e8e8a0a20aa3bed2e3da5790fb6fe70ce41bd32274913520b76cd48db"
        "fdeab5637fe619272b23b54c25d14dc3b125489437d372ac623c63e22764091b695b38bdb802c26e3bbd0c34"
        "ad639385a165a4beece15ed53db40607a008b5d180907d967fe1c4c90ec397ba7d39e961cb7053e23c56e0f7"
        "4c6057dcefe3cade2f9acc10c7746f18ca25f110645c8f240364996335822fff39b1a82742693b16aff2bdf5"
        "bc6f56cf428cb808ee624a1a532c875de35b8106f26fc4cc4c42604f75d463e9ba6f4d2eb8e057ade6c30471"
        "afaf469a2900ad3493227c7ead95e36eb17abc2d9e0524edbb2b330d7b9fcc1ad6bbd4cda340897469636b65"
        "74"
    ),
    "resumed": (
        "4857050b0001020304050607000102030405060708090a0b0c0d0e0fe297f89d7d6f40b876f0c10114956b7f"
        "1df87b394ee7fed2fdbe2a4b3f876e355f245442d52e2ad1a5af86b5ada361ff14"
    ),
    "data": "b7786a7600000001a38a770e3923458dcb050d711c64ad1766d5908f",
    "gone": "4857051000000000b7786a76",
    "knock": "48570101000000000000000005000000000000000000000000000000",
    "marked_knock": "48570101000000000000000005010000000000000000000000000000",
    "cookie": "485705020000000000000000",
    "resume": (
        "4857050a0001020304050607000102030405060708090a0b0c0d0e0f0055e346fa1e555764159b54c56cdf78"
        "5d53a2bb7ab70235c0872dec6ac17716dc169f31cb698f123f3bce53e7851c8e9a4132307013f189a9193232"
        "faadb14cc8a9b397740a071b54ee2b0c522cf1f07a5f86efcf66b46e657874207469636b6574"
    ),
    "no_ticket": "4857050c0001020304050607",
}
SAMPLE = {name: bytes.fromhex(text) for name, text in SAMPLES.items()}


@pytest.fixture
def fixed(monkeypatch, network, phone, fog):
    """Nothing is random, and a ticket, which only its own hub reads, is a word."""
    monkeypatch.setattr(secrets, "token_bytes", lambda size: bytes(range(size)))
    monkeypatch.setattr(secrets, "randbits", lambda bits: 7)
    phone.wire.run, phone.wire._knock_id = b"a run's name", bytes(8)
    tickets = phone.wire.tickets
    for node in (phone, fog):
        grant = Grant(b"secret" * 2, b"ticket", (7, 0))
        tickets.hold(node.address, node.wire.credentials.identity, grant, None)
    fog.wire.tickets.read = {b"ticket": tickets.held_for(phone.address)}.get
    fog.wire.tickets.issue = lambda *_: Grant(b"next secret", b"next ticket")
    fog.asked = lambda session, question: session.send(question.upper())
    fog.wire.disowns = True


def sent(network):
    packets = [packet for packet, _, _ in network.sent]
    network.sent.clear()
    return packets


def test_these_are_the_bytes_of_this_version(network, phone, fog, fixed):
    phone.answered = phone.disowned = lambda _: None
    phone.wire.ask(fog.address, b"question " * 40)
    network.run(4)
    assert phone.sessions[0].early is Early.TAKEN
    assert phone.inboxes[0].payloads == [b"QUESTION " * 40]
    fog.sessions[0].close()
    phone.sessions[0].send(b"data")
    network.run(1)
    phone.wire.knock(fog.address)
    network.run(1)
    phone.wire.dial(fog.address)
    network.run(1.5 * ONE_WAY_S)
    names = "asking resumed reply data gone marked_knock cookie resume no_ticket"
    packets = dict(zip(names.split(), sent(network), strict=True))
    del packets["reply"]
    packets["cookie"] = packets["cookie"][:-16]  # only its own hub reads the rest
    assert packets | {"knock": SAMPLE["knock"]} == SAMPLE
    fog.wire.receive(SAMPLE["knock"], phone.address)  # as releases up to 0.8.0 send it
    assert [reply[:-16] for reply in sent(network)] == [SAMPLE["cookie"]]


def test_the_full_handshake_has_this_layout(network, phone, fog, fixed, monkeypatch):
    """OpenSSL draws its own numbers, so there can be no sample."""
    exported, export = {}, SSL.Connection.export_keying_material
    monkeypatch.setattr(
        SSL.Connection,
        "export_keying_material",
        lambda tls, *what: exported.setdefault(what, export(tls, *what)),
    )
    network.shake_hands(phone, fog)
    hello, welcome, finish, done = packets = sent(network)
    cipher = AESGCM(exported[b"EXPORTER-hivewise-link", 36][20:])
    assert [each[:12] for each in packets] == [b"HW\5%c\0\1\2\3\4\5\6\7" % k for k in (3, 4, 5, 6)]
    assert (len(hello), hello[12:28], hello[30], welcome[12]) == (1200, bytes(16), 0x16, 0x16)
    assert not any(hello[30 + int.from_bytes(hello[28:30]) :])
    assert finish[12:20] == hashlib.sha256(welcome[12:]).digest()[:8]
    note = cipher.decrypt((5).to_bytes(12), finish[22 : 22 + int.from_bytes(finish[20:22])], None)
    grant = cipher.decrypt((6).to_bytes(12), done[12:], None)
    assert msgspec.msgpack.decode(note)[:5] == [b"a run's name", 0, None, b"", b""]
    assert msgspec.msgpack.decode(grant)[:4] == [
        b"next secret",
        b"next ticket",
        [7, 89],
        [False, 0],
    ]


@pytest.mark.parametrize("later", [dialling, answering])
def test_what_a_later_release_adds_is_ignored(network, phone, fog, monkeypatch, later):
    def with_more_fields(key, kind, fields):
        longer = [*msgspec.structs.astuple(fields), {"new": [1, 2]}, "more"]
        return handshake.seal(key, kind, msgspec.msgpack.encode(longer))

    def with_more_packets(packet, source, destination):
        if packet.startswith(MAGIC):
            carry(packet[:2] + bytes([VERSION, 99]) + packet[4:], source, destination)
            packet += b"more" * (packet[3] in (Kind.KNOCK, Kind.COOKIE))
        carry(packet, source, destination)

    monkeypatch.setattr(later, "seal_fields", with_more_fields)
    carry, network.carry = network.carry, with_more_packets
    fog.asked = lambda session, question: session.send(b"reply")
    phone.wire.dial(fog.address, brief=True)
    network.run(6 * ONE_WAY_S + 0.001)
    assert phone.wire.ask(fog.address, b"question")
    network.run(2 * ONE_WAY_S + 0.001)
    phone.wire.dial(fog.address)
    network.run(2 * ONE_WAY_S + 0.001)
    assert [inbox.payloads for inbox in phone.inboxes] == [[], [b"reply"], []]


def test_a_frame_of_a_later_kind_is_skipped(rig):
    rig.phone.link.session.send(b"\x09\0\3new" + b"\0\0\4\x91\x92\1\7")
    rig.run(1)
    assert (rig.delivered, rig.hub.endpoint.malformed) == ([7], 0)


@pytest.mark.parametrize("version", [VERSION - 1, VERSION + 1])
def test_a_phone_learns_in_one_round_trip_that_it_is_outdated(network, phone, fog, fixed, version):
    def as_other(packet):
        return packet[:2] + bytes([version]) + packet[3:]

    phone.wire.ask(fog.address, b"question")
    fog.wire.receive(as_other(*sent(network)), phone.address)
    phone.wire.receive(as_other(*sent(network)), fog.address)
    assert phone.failed == [fog.address]
    assert phone.wire.is_outdated(fog.address) == (version > VERSION)


def test_tickets_that_were_saved_with_no_clock_still_resume(network, phone, fog):
    network.link(phone, fog)
    owner, keys, held = msgspec.msgpack.decode(phone.wire.tickets.save())
    saved = msgspec.msgpack.encode([owner, keys, [[to, ticket[:4]] for to, ticket in held]])
    phone.wire.tickets = Tickets(phone.wire.credentials.identity, lambda: phone.unix_s, saved)
    assert phone.wire.ask(fog.address, b"question") is None
    network.link(phone, fog)
    assert network.kinds()[-1] == Kind.RESUMED and phone.wire.ask(fog.address, b"question")
