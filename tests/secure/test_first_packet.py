"""A question in a dial's first packet takes one round trip, and is never delivered twice.

Each test that uses `rig` runs on the real wire and on the simulator's.
"""

import random
import select
import socket
import time

import pytest

from hivewise.links import early
from hivewise.links.agenda import Agenda
from hivewise.links.handshake import Kind
from hivewise.links.secure import SecureWire
from hivewise.links.tickets import Tickets
from hivewise.links.wire import MAX_EARLY, MAX_PACKET, Early
from hivewise.pki.identity import DAY_S
from tests.secure.harness import Device
from tests.secure.rigs import DATA, ONE_WAY_S, STRANGER, Erase, Peer, Question, Reply

HOUR_S = 3600


@pytest.mark.parametrize("cold", [False, True])
def test_the_reply_comes_in_one_round_trip(rig, cold):
    for _ in range(3):
        if cold:
            rig.restart("phone")
        assert rig.ask() == 1
        rig.run(DAY_S)
    assert rig.delivered == [1, 2, 3]


def test_a_reply_that_overtakes_the_keys_is_kept(rig):
    rig.delays = lambda sent: [ONE_WAY_S / 2 if sent.kind == DATA else ONE_WAY_S]
    assert rig.ask() == 1


@pytest.mark.parametrize("lost", [Kind.RESUME, Kind.RESUMED])
def test_a_lost_packet_costs_a_resend(rig, lost):
    def delays(sent):
        first = [each.kind for each in rig.sent].count(lost) == 1
        return [] if sent.kind == lost and first else [ONE_WAY_S]

    rig.delays = delays
    assert (rig.ask(), rig.delivered, rig.phone.fates[-1]) == (3.5, [1], Early.TAKEN)


@pytest.mark.parametrize(("wiped", "round_trips"), [(False, 2), (True, 4)])
def test_a_hubs_restart_costs_a_phone_one_slower_question(rig, wiped, round_trips):
    rig.restart("hub", wiped)
    rig.run(1)
    assert (rig.ask(), rig.phone.fates[-1]) == (round_trips, Early.DECLINED)
    rig.restart("phone")
    assert (rig.ask(), rig.delivered) == (1, [1, 2])


@pytest.mark.parametrize("step_s", [-5 * HOUR_S, 5 * HOUR_S])
def test_a_wrong_clock_costs_one_round_trip_when_it_is_set(rig, step_s):
    rig.run(6 * HOUR_S)  # or the certificates would seem to be from the future
    rig.wall_ahead_s["hub"] -= step_s
    assert rig.ask() == 1
    rig.wall_ahead_s["phone"] += step_s
    assert rig.ask() == 2
    rig.restart("phone")
    assert (rig.ask(), rig.delivered) == (1, [1, 2, 3])


@pytest.mark.parametrize("step_s", [0, -9, 9, -40, 40])
@pytest.mark.parametrize("restarted", [False, True])
def test_a_replay_is_never_delivered(rig, step_s, restarted):
    """A stamp from a clock that is ahead is declined at first, and later looks fresh."""
    rig.wall_ahead_s["phone"] += step_s
    assert rig.ask() == (1 if abs(step_s) < early.FRESH_S else 2)
    first = rig.sent[0]
    if restarted:
        rig.wall_ahead_s["hub"] -= 35  # so both of its clocks pass the stamp's time again
        rig.restart("hub")
    for _ in range(200):
        rig.deliver(first)
        rig.run(0.5)
    assert rig.delivered == [1]
    assert not any(sent.kind == DATA for sent in rig.sent if sent.to == STRANGER)


@pytest.mark.parametrize("wiped", [False, True])
def test_a_hub_that_restarts_during_the_dial_does_not_say_that_it_never_had_it(rig, wiped):
    rig.begin()
    rig.delays = lambda sent: []
    rig.run(1.5 * ONE_WAY_S)
    rig.restart("hub", wiped)
    rig.delays = lambda sent: [ONE_WAY_S]
    rig.run(4)
    assert (rig.delivered, rig.phone.fates[-1]) == ([1], Early.UNKNOWN)


def test_a_question_that_is_held_back_until_after_a_forged_refusal_is_not_taken(rig):
    rig.delays = lambda sent: [] if sent.kind == Kind.RESUME else [ONE_WAY_S]
    first, hub = rig.begin(), rig.hub
    rig.restart("hub", wiped=True)  # only to make the refusal
    rig.deliver(first, rig.addresses["phone"])
    rig.peers["hub"] = hub
    for _ in range(12):
        rig.run(1)
        rig.deliver(first)
    assert (rig.delivered, rig.phone.heard, rig.phone.fates[-1]) == ([1], [1], Early.DECLINED)


def test_a_full_memory_falls_back_and_still_refuses_replays(rig, monkeypatch):
    monkeypatch.setattr(early, "MAX_TAKEN", 2)
    monkeypatch.setattr(early, "MAX_BARRED", 3)
    firsts, waits = [], []
    for _ in range(20):
        waits.append(rig.ask())
        firsts.append(rig.sent[0])
        rig.run(0.1)
        for first in firsts:
            rig.deliver(first)
    assert waits[:6] == [1, 1, 2, 2, 2, 1] and set(waits[10:]) == {1, 2}
    assert rig.delivered == list(range(1, 21))


def test_a_declined_question_stays_barred_when_there_is_no_room_to_remember_it(rig, monkeypatch):
    monkeypatch.setattr(early, "MAX_BARRED", 0)
    rig.wall_ahead_s["phone"] += 40
    assert rig.ask() == 2
    rig.run(36)
    rig.deliver(rig.sent[0])
    assert (rig.ask(), rig.delivered) == (1, [1, 2])


def test_the_memory_is_bounded_whatever_the_stamps(monkeypatch):
    monkeypatch.setattr(early, "MAX_TAKEN", 10)
    monkeypatch.setattr(early, "MAX_BARRED", 10)
    guard = early.Guard(Agenda(0.0), epoch=1, started_at=0.0)
    for nonce in range(1000):
        guard.judge((guard.reading()[0], nonce % 2 * 2**62, nonce), has_question=True)
        assert len(guard) <= 20


@pytest.mark.parametrize("seed", range(3))
def test_no_mix_of_faults_delivers_a_question_twice(rig, seed):
    rng, firsts = random.Random(seed), []
    rig.delays = lambda _: [rng.expovariate(20) for _ in range(rng.choice([0, 1, 1, 1, 2]))]
    for _ in range(120):
        if not rig.phone.ask(rig.addresses["hub"], Question(len(firsts))):
            rig.meet()
            continue
        firsts.append(rig.sent[-1])
        for wait_s in (0.05, 0.1, 0.3, 3):
            rig.run(wait_s)
            rig.deliver(rng.choice(firsts[-8:]))
            if rng.random() < 0.06:
                rig.restart("hub", wiped=rng.random() < 0.2 and "hub" in rig.disks)
            if rng.random() < 0.06:
                rig.wall_ahead_s[rng.choice(["hub", "phone"])] = rng.uniform(-20, 20)
    assert len(set(rig.delivered)) == len(rig.delivered) > 60
    assert set(rig.phone.fates) == set(Early)


def test_only_a_question_is_taken_from_a_first_packet(rig):
    rig.begin(Erase)
    rig.run(1)
    assert (rig.delivered, rig.hub.endpoint.malformed) == ([], 1)
    rig.phone.link.cast(Erase(7))
    rig.run(1)
    assert rig.delivered == [7]


def test_a_revoked_phone_gets_nothing(rig):
    rig.revoke_phone()
    assert (rig.ask(), rig.delivered, rig.phone.link) == (None, [], None)
    assert not {DATA, Kind.RESUMED, Kind.DONE} & {sent.kind for sent in rig.sent}


def test_an_unproven_address_is_sent_three_times_its_packet_at_most(rig):
    rig.hub.reply_sizes = [1100] + [100] * 50
    rig.delays = lambda sent: []
    first = rig.begin()
    rig.deliver(first)
    rig.hub.link.send(Reply(0, bytes(5000)))
    rig.run(60)
    sizes = [sent.size for sent in rig.sent if sent.to == STRANGER]
    assert max(sizes) > 1100 and 2.5 * first.size < sum(sizes) <= 3 * first.size


def test_the_cap_ends_with_the_phones_next_packet(rig):
    rig.ask()
    rig.hub.link.send(Reply(9, bytes(50_000)))
    rig.run(5)
    assert rig.phone.heard == [1, 9]


def test_what_cannot_go_in_a_first_packet_is_not_sent(rig):
    wire, hub = rig.phone.wire, rig.addresses["hub"]
    rig.sent.clear()
    assert wire.ask(STRANGER, b"no ticket") is wire.ask(hub, bytes(MAX_EARLY + 1)) is None
    assert rig.sent == []
    assert [wire.ask(hub, bytes(MAX_EARLY)) for _ in range(2)] == ["hub", None]
    assert len(rig.sent) == 1


def test_the_largest_question_fits_a_packet_with_the_longest_name(network, authority, fog):
    phone = network.add(Device(authority, "p" * 64).credentials())
    network.link(phone, fog)
    assert phone.wire.ask(fog.address, bytes(MAX_EARLY))
    assert MAX_EARLY < len(network.sent[-1][0]) <= MAX_PACKET


def test_another_hub_at_the_address_cannot_speak_for_the_first(network, authority, phone, fog):
    network.link(phone, fog)
    network.add(Device(authority, "other").credentials(), fog.address)
    network.run(30)
    phone.wire.ask(fog.address, b"question")
    network.run(1)
    assert (phone.sessions[-1].name, phone.sessions[-1].early) == ("other", Early.UNKNOWN)


@pytest.mark.real_clock
def test_over_real_sockets(authority):
    """Each start of the phone has a new port, and only the tickets that the last had saved."""
    credentials = {
        name: Device(authority, name, role=name).credentials() for name in ("phone", "fog")
    }
    agenda, saved, peers, sockets = Agenda(0.0), {}, {}, []

    def start(name, sock=None):
        if sock is None:
            sockets.append(sock := socket.socket(type=socket.SOCK_DGRAM))
            sock.bind(("127.0.0.1", 0))
        tickets = Tickets(credentials[name].identity, time.time, saved.get(name, b""))
        tickets.on_unsaved = lambda: saved.update({name: tickets.save()})
        wire = SecureWire(credentials[name], agenda, sock.sendto, tickets=tickets)
        peers[sock] = Peer(name, agenda, wire)
        return peers[sock]

    def flights_until(done):
        """A flight is all that the nodes send before either reads again."""
        flights = 0
        while not done():
            assert select.select(sockets, [], [], 10)[0]
            came = []
            while ready := select.select(sockets, [], [], 0.01)[0]:
                came += [(sock, sock.recvfrom(2000)) for sock in ready]
            for sock, datagram in came:
                peers[sock].wire.receive(*datagram)
            flights += 1
        return flights

    def ask_cold(number):
        phone = start("phone")
        assert phone.ask(address, Question(number))
        return flights_until(lambda: phone.heard == [number])

    try:
        hub, first = start("fog"), start("phone")
        first.endpoint.dial(address := sockets[0].getsockname())
        flights_until(lambda: first.link)
        assert [ask_cold(1), ask_cold(2)] == [2, 2]
        reborn = start("fog", sockets[0])
        agenda.run(1.0)
        assert [ask_cold(3), ask_cold(4)] == [4, 2]
        assert (hub.heard, reborn.heard) == ([1, 2], [3, 4])
        start("fog", sockets[0])
        link = peers[sockets[-1]].link
        link.cast(Question(5))
        flights_until(lambda: link.suspect_since)
        agenda.run(1.2)
        assert not link.open
    finally:
        for sock in sockets:
            sock.close()
