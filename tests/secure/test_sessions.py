"""Sessions open despite a bad network, and carry each payload at most once."""

import gc
import random

import pytest
from OpenSSL import SSL

from hivewise.links.answering import MAX_UNPROVEN
from hivewise.links.handshake import Kind
from hivewise.links.secure import MAX_PACKETS, REKEY_PACKETS, REVIEW_S
from hivewise.links.session import WINDOW
from hivewise.links.turns import BURST
from hivewise.links.wire import DIAL_TIMEOUT_S, MAX_PACKET, MAX_PAYLOAD
from hivewise.pki.certs import DAY_S
from tests.secure.harness import ONE_WAY_S, Device, is_kind

ELSEWHERE = ("127.0.0.9", 9)


def intercept(network, session, count):
    """The packets of `count` numbered payloads, none of which has been delivered."""
    network.delays = lambda packet: []
    for number in range(count):
        session.send(b"%d" % number)
    return [packet for packet, _, _ in network.sent[-count:]]


def test_both_ends_learn_the_others_name_in_two_round_trips(network, phone, fog):
    phone.wire.dial(fog.address)
    network.run(4 * ONE_WAY_S + 0.001)
    (out,), (back,) = phone.sessions, fog.sessions
    assert (out.name, out.dialled, out.address) == ("fog", True, fog.address)
    assert (back.name, back.dialled, back.address) == ("phone", False, phone.address)
    assert len(network.sent) == 4


def test_of_a_packets_copies_only_the_first_to_arrive_is_delivered(network, phone, fog):
    out, _ = network.link(phone, fog)
    fates = iter([[], [ONE_WAY_S], [ONE_WAY_S], [ONE_WAY_S]])
    network.delays = lambda _: next(fates)
    out.send_copies(b"once", 3)
    out.send(b"next")
    network.run(0.1)
    assert fog.inboxes[0].payloads == [b"once", b"next"]


def test_a_nudge_needs_no_session_and_draws_no_reply(network, phone, fog):
    fog.wire.nudge(phone.address, 2**64 - 3)
    network.run(1)
    assert phone.nudges == [(fog.address, 2**64 - 3)] and len(network.sent) == 1


def test_the_longest_names_and_payloads_fit_a_packet_and_are_hidden(network, authority):
    names, payload = ["é" * 32, "<b>/,=+\\" * 8], b"secret!!" * (MAX_PAYLOAD // 8)
    one, other = (network.add(Device(authority, name).credentials()) for name in names)
    out, back = network.link(one, other)
    out.send(payload)
    back.send(b"")
    network.run(1)
    assert [back.name, out.name] == names
    assert (other.inboxes[0].payloads, one.inboxes[0].payloads) == ([payload], [b""])
    for packet, _, _ in network.sent:
        assert len(packet) <= MAX_PACKET
        assert not any(text in packet for text in (b"secret", *map(str.encode, names)))
    with pytest.raises(ValueError, match="over 1160"):
        out.send(payload + b"!")


@pytest.mark.parametrize("kind", [Kind.HELLO, Kind.WELCOME, Kind.FINISH, Kind.DONE])
def test_losing_any_handshake_packet_costs_one_quick_resend(network, phone, fog, kind):
    lost = []

    def lose_first(packet):
        if is_kind(packet, kind) and not lost:
            lost.append(packet)
            return []
        return [ONE_WAY_S]

    network.delays = lose_first
    phone.wire.dial(fog.address)
    network.run(6 * ONE_WAY_S + 0.251)
    assert lost and len(phone.sessions) == len(fog.sessions) == 1


def test_every_dial_ends_once_under_loss_duplication_and_reordering(network, authority, fog):
    rng = random.Random(1)
    network.delays = lambda _: [rng.uniform(0, 0.4) for _ in range(rng.choice([0, 1, 1, 2]))]
    credentials = Device(authority, "phone").credentials()
    phones = [network.add(credentials) for _ in range(100)]
    fog.greeting = b"hello"
    for phone in phones:
        phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert all(len(phone.sessions) + len(phone.failed) == 1 for phone in phones)
    assert sum(len(phone.sessions) for phone in phones) > 80
    network.run(3 * DIAL_TIMEOUT_S)
    assert len({session.address for session in fog.sessions}) == len(fog.sessions)
    assert all(phone.wire.held == (len(phone.sessions), 0) for phone in phones)
    assert fog.wire.held == (len(fog.sessions), 0)


def test_a_payload_that_overtakes_the_end_of_the_handshake_is_delivered(network, phone, fog):
    network.delays = lambda packet: [1.0 if is_kind(packet, Kind.DONE) else ONE_WAY_S]
    fog.greeting = b"hello"
    network.link(phone, fog)
    network.run(2)
    assert [inbox.payloads for inbox in phone.inboxes] == [[b"hello"]]
    assert phone.wire.tickets.held_for(fog.address)


@pytest.mark.parametrize("done_s", [ONE_WAY_S, 1.0])
def test_a_dial_opens_under_the_address_dialled_whichever_one_answers(network, phone, fog, done_s):
    network.delays = lambda packet: [done_s if is_kind(packet, Kind.DONE) else ONE_WAY_S]
    network.nodes[ELSEWHERE], fog.greeting, seen = fog, b"hello", []
    phone.opened = lambda session: seen.append(session.address)
    phone.wire.dial(ELSEWHERE)
    network.run(2)
    assert seen == [ELSEWHERE]


def test_a_dial_to_nobody_fails_on_time_and_a_second_one_joins_it(network, phone):
    phone.wire.dial(ELSEWHERE)
    network.run(1)
    phone.wire.dial(ELSEWHERE)
    network.run(DIAL_TIMEOUT_S - 1.01)
    assert phone.failed == []
    network.run(0.02)
    assert phone.failed == [ELSEWHERE]
    network.run(10)
    assert (phone.failed, phone.wire.held) == ([ELSEWHERE], (0, 0))


def test_two_nodes_may_dial_each_other_at_once(network, phone, fog):
    phone.greeting, fog.greeting = b"from phone", b"from fog"
    phone.wire.dial(fog.address)
    fog.wire.dial(phone.address)
    network.run(1)
    assert [inbox.payloads for inbox in phone.inboxes] == [[b"from fog"]] * 2
    assert [inbox.payloads for inbox in fog.inboxes] == [[b"from phone"]] * 2


def test_a_node_that_dials_itself_meets_its_own_name(network, fog):
    fog.wire.dial(fog.address)
    network.run(1)
    assert [(each.name, each.dialled) for each in fog.sessions] == [("fog", False), ("fog", True)]


def test_a_restarted_peer_redials_from_the_same_address(network, phone, fog):
    _, old = network.link(phone, fog)
    reborn = network.add(phone.wire.credentials, phone.address)
    _, new = network.link(reborn, fog)
    old.send(b"for the dead")
    new.send(b"for the living")
    network.run(1)
    assert reborn.inboxes[0].payloads == [b"for the living"]
    assert reborn.wire.counters["unknown_session"] == 1


def test_a_session_follows_a_change_of_address(network, phone, fog):
    out, back = network.link(phone, fog)
    network.move(phone, ELSEWHERE)
    out.send(b"moved")
    network.run(1)
    back.send(b"found you")
    network.run(1)
    assert phone.inboxes[0].payloads == [b"found you"]


def test_only_the_newest_authentic_packet_moves_a_session(network, phone, fog):
    out, back = network.link(phone, fog)
    late, newest, next_one = intercept(network, out, 3)
    fog.wire.receive(newest, phone.address)
    for packet in (late, newest, next_one[:-1]):
        fog.wire.receive(packet, ELSEWHERE)
    assert back.address == phone.address
    assert fog.inboxes[0].payloads == [b"1", b"0"]


@pytest.mark.parametrize("spread", [0, 3, WINDOW // 2])
def test_reordered_and_repeated_packets_are_delivered_exactly_once(network, phone, fog, spread):
    rng = random.Random(spread)
    packets = intercept(network, network.link(phone, fog)[0], 3 * WINDOW)
    copies = [n for n in range(len(packets)) for _ in range(rng.choice([0, 1, 1, 1, 2]))]
    for number in sorted(copies, key=lambda n: n + rng.uniform(0, spread)) + copies:
        fog.wire.receive(packets[number], phone.address)
    assert sorted(map(int, fog.inboxes[0].payloads)) == sorted(set(copies))


def test_a_packet_from_before_the_window_is_dropped(network, phone, fog):
    packets = intercept(network, network.link(phone, fog)[0], WINDOW + 1)
    for number in (WINDOW, 0, 1):
        fog.wire.receive(packets[number], phone.address)
    assert list(map(int, fog.inboxes[0].payloads)) == [WINDOW, 1]


def test_a_closed_session_neither_sends_nor_receives(network, phone, fog):
    out, back = network.link(phone, fog)
    back.close()
    back.close()
    out.send(b"in")
    back.send(b"out")
    network.run(1)
    assert fog.inboxes[0].payloads == phone.inboxes[0].payloads == []
    assert (fog.wire.held[0], fog.inboxes[0].losses) == (0, 0)


@pytest.mark.parametrize("busy_end", [0, 1])
@pytest.mark.parametrize("seed", range(3))
def test_a_worn_key_is_replaced_and_no_payload_is_lost(network, phone, fog, busy_end, seed):
    ends, rng = network.link(phone, fog), random.Random(seed)
    ends[busy_end].sent = REKEY_PACKETS
    ends[busy_end].send(b"0")
    ends[1 - busy_end].send(b"0")
    network.run(REVIEW_S - 0.5)
    network.delays = lambda _: [rng.uniform(0.01, 0.2)]
    for number in range(1, 200):
        for end in ends:
            end.send(b"%d" % number)
        network.run(0.01)
    network.run(3 * DIAL_TIMEOUT_S)
    for node, end in zip((phone, fog), ends, strict=True):
        (inbox,) = node.inboxes
        assert (sorted(map(int, inbox.payloads)), inbox.losses) == (list(range(200)), 0)
        assert (node.wire.counters["rekeyed"], node.wire.held) == (1, (1, 0))
        assert 0 < end.sent < 200


def test_a_key_that_cannot_be_replaced_ends_its_session_within_the_limit(network, phone, fog):
    out, _ = network.link(phone, fog)
    fog.wire.answering = False
    out.sent = REKEY_PACKETS
    network.run(REVIEW_S + DIAL_TIMEOUT_S)
    assert (phone.inboxes[0].losses, phone.failed) == (0, [])
    out.sent = MAX_PACKETS
    network.run(REVIEW_S)
    assert phone.inboxes[0].losses == fog.inboxes[0].losses == 1
    assert 2 * MAX_PACKETS <= 2**28


def test_a_link_outlives_the_certificate_that_it_began_with(network, authority, fog):
    device = Device(authority, "phone", days=1)
    phone = network.add(device.credentials())
    out, _ = network.link(phone, fog)
    device.certificate = authority.renew("phone")
    phone.wire.reload(device.credentials())
    network.run(1)
    fog.unix_s += 2 * DAY_S
    network.run(REVIEW_S)
    out.send(b"still here")
    network.run(1)
    assert [(each.losses, each.payloads) for each in fog.inboxes] == [(0, [b"still here"])]


def test_a_peer_cannot_rekey_the_session_of_another(network, authority, phone, fog):
    out, _ = network.link(phone, fog)
    thief = network.add(Device(authority, "thief").credentials())
    thief.wire._start_rekeying(out)
    network.run(1)
    fog.sessions[0].send(b"for the phone")
    network.run(1)
    assert (phone.inboxes[0].payloads, fog.wire.held[0]) == ([b"for the phone"], 1)


def test_openssl_objects_are_freed_as_the_session_opens(network, phone, fog):
    def alive():
        return sum(isinstance(each, SSL.Connection) for each in gc.get_objects())

    gc.collect()
    before = alive()
    phone.wire.dial(fog.address)
    network.run(1.5 * ONE_WAY_S)
    assert alive() == before + 2
    network.run(3 * ONE_WAY_S)
    assert alive() == before


def test_a_crowd_over_the_handshake_limit_gets_in_by_resending(network, authority):
    fog = network.add(Device(authority, "fog").credentials(), max_answering=10)
    credentials = Device(authority, "phone").credentials()
    phones = [network.add(credentials) for _ in range(50)]
    for phone in phones:
        phone.wire.dial(fog.address)
    network.run(1.5 * ONE_WAY_S)
    assert (fog.wire.held, fog.wire.counters["cookie_demanded"]) == ((0, 10), 40)
    network.delays = lambda packet: [] if is_kind(packet, Kind.FINISH) else [ONE_WAY_S]
    network.run(2 * ONE_WAY_S)
    assert (fog.wire.held[1], fog.wire.counters["handshakes_full"]) == (10, 40)
    network.delays = lambda packet: [ONE_WAY_S]
    network.run(DIAL_TIMEOUT_S)
    assert all(phone.sessions for phone in phones)


def test_a_crowd_is_let_in_a_burst_at_a_time_while_links_go_on(network, authority, phone, fog):
    out, _ = network.link(phone, fog)
    credentials = Device(authority, "crowd").credentials()
    crowd = [network.add(credentials) for _ in range(3 * BURST)]
    for each in crowd:
        each.wire.dial(fog.address)
    network.run(2 * ONE_WAY_S)
    out.send(b"a query")
    network.run(1.5 * ONE_WAY_S)
    assert fog.inboxes[0].payloads == [b"a query"]
    assert fog.wire.counters["handshake_put_off"] == 2 * BURST
    assert fog.wire.held == (1 + MAX_UNPROVEN, 1 + BURST)
    network.run(0.4)
    assert all(each.sessions for each in crowd)
    assert fog.wire.counters["handshake_put_off"] == 2 * BURST  # each was given its turn
