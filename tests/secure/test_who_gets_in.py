"""Only a valid certificate earns a session. Anything else moves a counter and no more."""

import random
import time
from dataclasses import replace

import pytest
from cryptography import x509
from hypothesis import given, settings
from hypothesis import strategies as st
from OpenSSL import SSL

from hivewise.links.answering import MAX_UNPROVEN
from hivewise.links.authority import Authority
from hivewise.links.handshake import HEADER_BYTES, VERSION, Kind, packet
from hivewise.links.secure import REVIEW_S, SecureWire
from hivewise.links.tls import Tls, make_context
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET
from hivewise.pki.certs import DAY_S, CertificateError, Credentials, load_key
from hivewise.pki.identity import Identity
from tests.secure.harness import Device, Network, is_kind, signed_lists

STRANGER = ("127.0.0.9", 9)


def assert_no_link_either_way(network, honest, other):
    other.wire.dial(honest.address)
    honest.wire.dial(other.address)
    network.run(DIAL_TIMEOUT_S)
    assert honest.sessions == other.sessions == []
    assert (honest.failed, other.failed) == ([other.address], [honest.address])
    assert honest.wire.held[0] == other.wire.held[0] == 0


def test_a_device_of_another_authority_gets_no_link(network, authority, fog, tmp_path):
    foreign = Authority.create(tmp_path / "foreign")
    outsider = network.add(Device(foreign, "phone").credentials(foreign, authority))
    assert_no_link_either_way(network, fog, outsider)
    assert fog.wire.counters["untrusted"] == 2


def test_an_authority_that_copies_the_real_ones_name_is_not_believed(
    network, authority, fog, tmp_path, monkeypatch
):
    monkeypatch.setattr("secrets.token_hex", lambda _: authority.identity.name.split("-")[1])
    twin = Authority.create(tmp_path / "twin")
    assert twin.identity.name == authority.identity.name
    forged = replace(
        Device(twin, "phone").credentials(), authorities=fog.wire.credentials.authorities
    )
    assert_no_link_either_way(network, fog, network.add(forged))
    assert fog.wire.counters["untrusted"] == 2


def test_a_device_cannot_sign_certificates_for_others(
    network, authority, fog, tmp_path, monkeypatch
):
    insider = Device(authority, "insider")
    rogue = Authority.create(tmp_path / "rogue").folder
    (rogue / "authority.key").write_bytes(insider.key)
    (rogue / "authority.pem").write_bytes(insider.certificate)
    forged = Device(Authority(rogue), "phone")
    outsider = network.add(
        replace(
            insider.credentials(),
            key=load_key(forged.key),
            certificate=x509.load_pem_x509_certificate(forged.certificate),
        )
    )
    chained = make_context(outsider.wire.credentials)
    chained.add_extra_chain_cert(x509.load_pem_x509_certificate(insider.certificate))
    monkeypatch.setattr(outsider.wire, "start_tls", lambda dialler: Tls(chained, dialler=dialler))
    assert_no_link_either_way(network, fog, outsider)
    # As an answerer it gets less far: its flight with the chain is larger than a packet.
    assert outsider.wire.counters["refused_by_peer"] == fog.wire.counters["untrusted"] == 1


def test_a_dialler_with_no_certificate_gets_no_link(network, authority, phone, fog, monkeypatch):
    anonymous = SSL.Context(SSL.TLS_METHOD)
    anonymous.set_tmp_ecdh(phone.wire.credentials.key.curve)
    monkeypatch.setattr(phone.wire, "start_tls", lambda dialler: Tls(anonymous, dialler=dialler))
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert (fog.sessions, phone.failed) == ([], [fog.address])
    assert fog.wire.counters["untrusted"] == 1


def test_a_revoked_device_gets_no_link_and_is_told_why(network, authority, phone, caplog):
    fog = network.add(Device(authority, "fog").credentials(revoked=authority.revoke("phone")))
    assert_no_link_either_way(network, fog, phone)
    assert fog.wire.counters["revoked"] == 2
    assert "refused this node's certificate" in caplog.text and "it is revoked" in caplog.text


def test_revoking_ends_that_devices_sessions_and_no_others(network, authority, phone):
    box = Device(authority, "fog")
    fog, bystander = (
        network.add(box.credentials()),
        network.add(Device(authority, "b").credentials()),
    )
    sessions = [network.link(node, fog)[0] for node in (phone, bystander)]
    fog.wire.reload(box.credentials(revoked=authority.revoke("phone")))
    for session in sessions:
        session.send(b"still here")
    network.run(1)
    assert [(each.losses, each.payloads) for each in fog.inboxes] == [(1, []), (0, [b"still here"])]
    assert [node.inboxes[0].losses for node in (phone, bystander)] == [1, 0]


@pytest.mark.parametrize("after_s", [0.04, 0.08, 0.1])
@pytest.mark.parametrize("revoker_dials", [False, True])
def test_revoking_in_mid_handshake_leaves_no_session(
    network, authority, phone, after_s, revoker_dials
):
    box = Device(authority, "fog")
    fog = network.add(box.credentials())
    dialler, answerer = (fog, phone) if revoker_dials else (phone, fog)
    dialler.wire.dial(answerer.address)
    network.run(after_s)
    fog.wire.reload(box.credentials(revoked=authority.revoke("phone")))
    network.run(DIAL_TIMEOUT_S)
    assert fog.wire.held[0] == 0
    assert len(dialler.sessions) + len(dialler.failed) == 1


def test_a_revocation_hashes_no_bystanders_certificate_again(network, authority, monkeypatch):
    box, hashed, marks = Device(authority, "fog"), [], Identity.marks.fget
    fog = network.add(box.credentials())
    for number in range(20):
        network.link(network.add(Device(authority, f"b{number}").credentials()), fog)
    for name in "one", "two":
        Device(authority, name)
    first, second = [signed_lists(authority.revoke(name)) for name in ("one", "two")]
    assert True in [fog.wire.revocations.accept(one.der) for one in first]
    counted = property(lambda own: (hashed.append(own.name), marks(own))[1])
    monkeypatch.setattr(Identity, "marks", counted)
    assert True in [fog.wire.revocations.accept(one.der) for one in second]
    assert not [name for name in hashed if name.startswith("b")]


def test_an_older_revocation_list_pardons_nobody(network, authority, phone):
    box, older = Device(authority, "fog"), authority.revocations()
    fog = network.add(box.credentials(revoked=authority.revoke("phone")))
    fog.wire.reload(box.credentials(revoked=older))
    assert_no_link_either_way(network, fog, phone)


def test_a_running_node_cannot_take_another_name(authority, fog):
    with pytest.raises(CertificateError, match="for other, not fog"):
        fog.wire.reload(Device(authority, "other").credentials())


@pytest.mark.parametrize(("days", "counter"), [(366, "expired"), (-2, "not_yet_valid")])
def test_expired_and_not_yet_valid_are_told_apart(network, phone, fog, days, counter):
    fog.unix_s += days * DAY_S
    assert_no_link_either_way(network, fog, phone)
    assert {event for event, count in fog.wire.counters.items() if count} == {
        counter,
        "dial_failed",
    }


def test_clocks_hours_apart_still_link(network, phone, fog):
    phone.unix_s -= 12 * 3600
    fog.unix_s += 12 * 3600
    assert network.link(phone, fog)[0].name == "fog"


def test_a_session_ends_with_its_certificate_but_survives_a_clock_reset(network, authority, fog):
    network.link(network.add(Device(authority, "phone", days=1).credentials()), fog)
    fog.unix_s = 0
    network.run(REVIEW_S)
    assert fog.inboxes[0].losses == 0
    fog.unix_s = time.time() + 2 * DAY_S
    network.run(REVIEW_S)
    assert fog.inboxes[0].losses == 1


def test_a_session_ends_with_its_authority_though_its_certificate_runs_on(network, tmp_path):
    authority = Authority.create(tmp_path / "ca", days=40)
    authority.identity = authority.identity._replace(expires_at=time.time() + 999 * DAY_S)
    phone, fog = (network.add(Device(authority, name).credentials()) for name in ("p", "fog"))
    _, at_fog = network.link(phone, fog)
    fog.unix_s += 41 * DAY_S
    assert at_fog.identity.expires_at > fog.unix_s
    network.run(REVIEW_S)
    assert fog.inboxes[0].losses == 1


def test_a_node_that_boots_before_its_certificate_says_so_and_waits(network, phone, fog, caplog):
    phone.unix_s = 0
    phone.wire.dial(fog.address)
    network.run(REVIEW_S)
    assert "certificate of phone is not yet valid" in caplog.text and "1970" in caplog.text
    assert "expired" not in caplog.text and phone.sessions == []
    phone.unix_s = time.time()
    assert network.link(phone, fog)[0].name == "fog"


@pytest.mark.parametrize("lapsing", ["device", "authority"])
def test_a_node_warns_a_month_before_it_would_be_shut_out(network, tmp_path, caplog, lapsing):
    authority = Authority.create(tmp_path / "ca", days=40 if lapsing == "authority" else 999)
    node = network.add(
        Device(authority, "p", days=40 if lapsing == "device" else 365).credentials()
    )
    assert caplog.text == ""
    assert node.wire.credentials.expires_at == pytest.approx(time.time() + 40 * DAY_S, abs=600)
    node.unix_s += 11 * DAY_S
    network.run(REVIEW_S)
    assert "certificate of p expires" in caplog.text


def test_replacing_the_authority_loses_no_payload(network, authority, tmp_path):
    new = Authority.create(tmp_path / "new")
    devices = [Device(authority, name) for name in ("phone", "fog")]
    phone, fog = nodes = [network.add(device.credentials()) for device in devices]
    sessions = [network.link(phone, fog)[0]]
    for trusted, enrolled in (([authority, new], False), ([authority, new], True), ([new], True)):
        for node, device in zip(nodes, devices, strict=True):
            if enrolled:
                device.certificate = new.enrol(device.request, role="relay")
            lists = b"".join(each.revocations() for each in trusted)
            node.wire.reload(device.credentials(*trusted, revoked=lists))
            sessions[-1].send(b"query")
            sessions.append(network.shake_hands(phone, fog)[0])
    assert [inbox.payloads for inbox in fog.inboxes] == [[b"query"]] * 6 + [[]]
    # Only sessions in which one end showed its old certificate have ended.
    assert [inbox.losses for inbox in fog.inboxes] == [1, 1, 1, 1, 0, 0, 0]


def conversation(network, phone, fog):
    """A packet of each kind that a good link has, with its source and destination."""
    for _ in ("in full", "resumed"):
        out, back = network.link(phone, fog)
        out.send(b"question")
        back.send(b"answer")
        network.run(0.1)
        phone.greeting = b"hello"
    return list(network.sent)


def feed(network, node, data, source):
    """Deliver one bad packet, and check all that it may not cause."""

    def seen():
        return [
            (each.address, each.receiver, len(each.receiver.payloads)) for each in node.sessions
        ]

    network.sent.clear()
    before, held, counted = seen(), node.wire.held, sum(node.wire.counters.values())
    timers = len(network.agenda)
    node.wire.receive(data, source)
    assert seen() == before
    if not (is_kind(data, Kind.HELLO) or is_kind(data, Kind.RESUME)):
        assert (node.wire.held, len(network.agenda)) == (held, timers)
    assert sum(len(reply) for reply, _, _ in network.sent) <= len(data)
    assert network.sent or sum(node.wire.counters.values()) == counted + 1


@pytest.mark.parametrize("wait_s", [0, DIAL_TIMEOUT_S, 3 * DIAL_TIMEOUT_S])
def test_replayed_and_reflected_packets_open_move_and_deliver_nothing(network, phone, fog, wait_s):
    packets = conversation(network, phone, fog)
    network.run(wait_s)
    network.delays = lambda _: []
    for data, source, _ in packets:
        for node in (phone, fog):
            for claimed in (source, STRANGER):
                feed(network, node, data, claimed)
    network.run(DIAL_TIMEOUT_S + 0.2)
    assert phone.wire.held == fog.wire.held == (2, 0)


def test_truncated_altered_and_random_packets_write_a_bounded_log(network, phone, fog, caplog):
    packets, rng = conversation(network, phone, fog), random.Random(1)
    network.delays = lambda _: []
    fed = 0
    for data, source, destination in packets:
        bad = [data[:length] for length in range(len(data))]
        bad += [data[:i] + bytes([data[i] ^ 1]) + data[i + 1 :] for i in range(len(data))]
        bad += [rng.randbytes(rng.randrange(2 * MAX_PACKET)) for _ in range(400)]
        bad += [data[:2] + bytes([VERSION + 1]) + data[3:]] * 100
        for each in bad:
            feed(network, network.nodes[destination], each, source)
        fed += len(bad)
    assert fed > 10_000 and fog.wire.counters["other_version"] >= 300
    assert ["version" in line for line in caplog.messages] == [True, True]  # one from each node
    network.run(DIAL_TIMEOUT_S + 0.2)
    assert phone.wire.held == fog.wire.held == (2, 0)


def test_an_expired_device_that_keeps_dialling_writes_a_bounded_log(network, authority, caplog):
    fog = network.add(Device(authority, "fog").credentials())
    phone = network.add(Device(authority, "phone", days=100).credentials())
    fog.unix_s += 101 * DAY_S
    for _ in range(200):
        phone.wire.dial(fog.address)
        network.run(1)
    assert fog.wire.counters["expired"] == 200
    assert len(caplog.records) == 2


@pytest.mark.parametrize("name", ["phone-of-ann", "fog-2"])
def test_a_box_logs_no_name_of_a_phone_that_is_out_of_date(network, authority, caplog, name):
    role = name.split("-")[0]
    fog = network.add(Device(authority, "fog").credentials())
    caller = network.add(Device(authority, name, days=100, role=role).credentials())
    fog.unix_s += 101 * DAY_S
    caller.wire.dial(fog.address)
    network.run(1)
    assert "has expired" in caplog.text and (name in caplog.text) == (role == "fog")


def forge_hellos(network, phone, fog, count):
    """From an address that never hears the replies."""
    network.delays, delays = lambda _: [], network.delays
    phone.wire.dial(STRANGER)
    body = network.sent[-1][0][HEADER_BYTES:]
    for number in range(count):
        fog.wire.receive(packet(Kind.HELLO, number.to_bytes(8), body), STRANGER)
    network.delays = delays


def test_forged_addresses_cost_a_few_handshakes_and_keep_nobody_out(network, phone, fog):
    forge_hellos(network, phone, fog, 1000)
    assert fog.wire.held == (0, MAX_UNPROVEN)
    assert network.link(phone, fog)[0].name == "fog"


def test_a_cookie_is_good_only_for_its_own_address_and_dial(network, phone, fog):
    forge_hellos(network, phone, fog, MAX_UNPROVEN)
    network.delays = lambda data: [] if len(data) == MAX_PACKET and any(data[12:28]) else [0.01]
    phone.wire.dial(fog.address)
    network.run(0.1)
    hello = network.sent[-1][0]
    fog.wire.receive(hello, STRANGER)
    fog.wire.receive(hello, (phone.address[0], 999))
    fog.wire.receive(packet(Kind.HELLO, b"other id", hello[HEADER_BYTES:]), phone.address)
    assert (fog.wire.held, fog.wire.counters["bad_cookie"]) == ((0, MAX_UNPROVEN), 3)
    fog.wire.receive(hello, phone.address)
    assert fog.wire.held == (0, MAX_UNPROVEN + 1)


def test_a_forged_confirmation_opens_nothing(network, phone, fog):
    network.delays = lambda data: [] if data[3] == Kind.FINISH else [0.01]
    phone.wire.dial(fog.address)
    network.run(0.1)
    phone.wire.receive(packet(Kind.DONE, network.sent[0][0][4:12], bytes(16)), fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert (phone.sessions, phone.failed) == ([], [fog.address])


def mutations():
    edit = st.tuples(st.integers(0, 999), st.integers(0, 40), st.binary(max_size=40))
    return st.lists(edit, min_size=1, max_size=3)


def mutate(data, edits):
    for at, length, insert in edits:
        at %= len(data) + 1
        data = data[:at] + insert + data[at + length :]
    return data


@pytest.mark.long
def test_fuzzed_handshakes_end_cleanly_and_open_only_true_sessions(authority):
    credentials = [Device(authority, name).credentials() for name in ("phone", "fog")]

    @settings(max_examples=600, deadline=None, derandomize=True, database=None)
    @given(st.integers(0, 3), mutations(), st.booleans(), st.booleans())
    def fuzz(which, edits, same_length, resumed):
        network = Network()
        phone, fog = map(network.add, credentials)
        phone.greeting, fog.greeting = b"from phone", b"from fog"
        carry = network.carry
        if resumed:
            which %= 2
            for session in network.link(phone, fog):
                session.close()
            for each in (network.sent, phone.sessions, fog.sessions, fog.inboxes):
                each.clear()

        def tamper(data, source, destination):
            if len(network.sent) == which:
                altered = mutate(data, edits)
                data = altered.ljust(len(data))[: len(data)] if same_length else altered
            carry(data, source, destination)

        network.carry = tamper
        phone.wire.dial(fog.address)
        network.run(4 * DIAL_TIMEOUT_S)
        assert len(phone.sessions) + len(phone.failed) == 1
        if phone.sessions:
            assert [inbox.payloads for inbox in fog.inboxes] == [[b"from phone"]]
        assert phone.wire.held == (len(phone.sessions), 0)
        assert fog.wire.held == (len(fog.sessions), 0)

    fuzz()


@pytest.mark.long
def test_fuzzed_credentials_load_or_give_a_certificate_error(authority):
    device = Device(authority, "phone")
    Device(authority, "lost")
    files = [device.key, device.certificate, authority.certificate, authority.revoke("lost")]

    @settings(max_examples=1500, deadline=None, derandomize=True, database=None)
    @given(st.integers(0, 4), st.integers(30, 600), st.sampled_from(b"ABCQgw019+/=-\n"))
    def fuzz(which, at, letter):
        parts = [*files, device.request]
        parts[which] = mutate(parts[which], [(at, 1, bytes([letter]))])
        try:
            if which == 4:
                parts[1] = authority.enrol(parts[4])
            credentials = Credentials.from_pem(*parts[:4])
            SecureWire(credentials, Network().agenda, print).start_tls(dialler=True)
        except CertificateError:
            return
        assert (credentials.name, len(credentials.revoked)) == ("phone", 2)  # serial and key

    fuzz()
