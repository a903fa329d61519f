"""A link to a hub that was met before opens in one round trip, and a replay of that is useless."""

import random

import pytest

from hivewise.links.handshake import Kind
from hivewise.links.secure import REVIEW_S
from hivewise.links.tickets import LIFETIME_S, Tickets
from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki.identity import DAY_S
from tests.secure.harness import ONE_WAY_S, Device, is_kind, signed_lists

RESUMED = [Kind.RESUME, Kind.RESUMED]
FELL_BACK = [Kind.RESUME, Kind.NO_TICKET, Kind.HELLO, Kind.WELCOME, Kind.FINISH, Kind.DONE]
STRANGER = ("127.0.0.9", 9)


def meet(network, phone, fog):
    for session in network.link(phone, fog):
        session.close()
    network.run(DIAL_TIMEOUT_S + 0.2)
    for node in (phone, fog):
        node.sessions.clear()
        node.inboxes.clear()


@pytest.fixture
def met(network, phone, fog):
    meet(network, phone, fog)


def ask(network, phone, fog, within_s=1):
    """Dial, send a question on opening, and return the kinds of the handshake's packets."""
    network.sent.clear()
    phone.greeting = b"question"
    phone.wire.dial(fog.address)
    network.run(within_s)
    return network.kinds()


@pytest.mark.parametrize("restarted", ["neither", "hub", "phone", "both"])
def test_a_question_arrives_after_one_round_trip_with_no_public_key_work(
    network, phone, fog, met, restarted
):
    assert fog.wire.held == (0, 0)
    fog = network.restart(fog) if restarted in ("hub", "both") else fog
    phone = network.restart(phone) if restarted in ("phone", "both") else phone
    phone.wire.start_tls = fog.wire.start_tls = None
    assert ask(network, phone, fog, 3 * ONE_WAY_S + 0.001)[:2] == RESUMED
    assert [inbox.payloads for inbox in fog.inboxes] == [[b"question"]]
    assert fog.sessions[0].identity == phone.wire.credentials.identity
    assert phone.sessions[0].identity == fog.wire.credentials.identity


@pytest.mark.parametrize("kind", RESUMED)
def test_a_lost_packet_costs_a_tenth_of_a_second(network, phone, fog, met, kind):
    def lose_first(packet):
        return [] if is_kind(packet, kind) and network.kinds().count(kind) == 1 else [ONE_WAY_S]

    network.delays = lose_first
    ask(network, phone, fog, 3 * ONE_WAY_S + 0.101)
    assert [inbox.payloads for inbox in fog.inboxes] == [[b"question"]]


def test_resuming_opens_once_under_loss_duplication_and_reordering(network, phone, fog, met):
    rng = random.Random(5)
    network.delays = lambda _: [rng.uniform(0, 0.3) for _ in range(rng.choice([0, 1, 1, 2, 3]))]
    for _ in range(100):
        assert set(ask(network, phone, fog, 4)) <= set(RESUMED)
    assert len(phone.sessions) + len(phone.failed) == 100
    assert len(phone.sessions) >= len(fog.sessions) > 60
    assert all(inbox.payloads == [b"question"] for inbox in fog.inboxes)


def test_a_hub_that_is_behind_still_resumes(network, phone, fog, met):
    network.agenda.waited_s = 0.155
    assert ask(network, phone, fog) == RESUMED and fog.sessions


def test_a_hub_that_is_far_behind_takes_no_caller(network, phone, fog, met):
    network.agenda.waited_s = 0.165
    assert RESUMED[-1] not in ask(network, phone, fog, 4) and not fog.sessions
    network.agenda.waited_s = 0
    assert ask(network, phone, fog) == RESUMED and fog.sessions


def test_a_hub_that_has_lost_its_disk_is_met_afresh_in_the_same_dial(network, phone, fog, met):
    fog = network.add(fog.wire.credentials, fog.address)
    assert ask(network, phone, fog) == FELL_BACK
    assert (phone.failed, fog.inboxes[0].payloads) == ([], [b"question"])
    assert ask(network, phone, fog) == RESUMED


@pytest.mark.parametrize("after_s", [0, 10])
def test_a_replay_opens_nothing_and_leaves_the_live_session_be(network, phone, fog, met, after_s):
    ask(network, phone, fog)
    recorded = [packet for packet, source, _ in network.sent if source == phone.address]
    network.run(after_s)
    for hub in (fog, network.restart(fog)):
        network.sent.clear()
        for packet in recorded * 3:
            hub.wire.receive(packet, STRANGER)
        assert [len(reply) <= len(recorded[0]) for reply, _, _ in network.sent] == [True] * 3
    assert hub.sessions == []
    assert [(each.payloads, each.losses) for each in fog.inboxes] == [([b"question"], 0)]
    assert fog.sessions[0].address == phone.address
    network.run(DIAL_TIMEOUT_S + 0.2)
    assert (fog.wire.held, hub.wire.held) == ((1, 0), (0, 0))


def test_a_copy_that_arrives_first_does_not_take_the_phones_place(network, phone, fog, met):
    ask(network, phone, fog, 0)
    fog.wire.receive(network.sent[0][0], STRANGER)
    network.run(3 * ONE_WAY_S + 0.001)
    assert [each.address for each in fog.sessions] == [phone.address]


def test_two_resumptions_look_unrelated(network, phone, fog, met):
    seen = []
    for _ in range(2):
        ask(network, phone, fog)
        seen.append(b"".join(packet[4:] for packet, _, _ in network.sent))
    assert b"phone" not in seen[0]
    assert not any(seen[0][at : at + 8] in seen[1] for at in range(len(seen[0]) - 30))


@pytest.mark.parametrize("revoked", ["phone", "fog"])
@pytest.mark.parametrize("after_s", [None, 1.5 * ONE_WAY_S])
def test_a_ticket_is_no_way_round_a_revocation(
    network, authority, phone, fog, met, revoked, after_s
):
    judge = fog if revoked == "phone" else phone
    if after_s:
        ask(network, phone, fog, after_s)
    judge.wire.revocations.accept(signed_lists(authority.revoke(revoked))[0].der)
    network.run(1)
    ask(network, phone, fog)
    assert fog.sessions == judge.sessions == [] and phone.failed


def test_a_ticket_is_no_way_round_an_expiry(network, authority, fog):
    phone = network.add(Device(authority, "phone", days=1).credentials())
    meet(network, phone, fog)
    fog.unix_s += 2 * DAY_S
    assert ask(network, phone, fog)[-1] == Kind.REFUSED and fog.sessions == []


def test_resuming_does_not_put_off_the_next_full_handshake(network, phone, fog, met):
    for _ in range(LIFETIME_S // DAY_S):
        assert ask(network, phone, fog) == RESUMED
        fog.unix_s += DAY_S
    assert ask(network, phone, fog) == FELL_BACK


def test_a_disk_stolen_later_cannot_open_old_tickets(network, phone, fog, met):
    sealed, then = phone.wire.tickets.held_for(fog.address).sealed, fog.unix_s

    def thief_reads():
        own = fog.wire.credentials.identity
        return Tickets(own, lambda: then, fog.wire.tickets.save()).read(sealed)

    assert thief_reads()
    fog.unix_s += LIFETIME_S + DAY_S
    network.run(REVIEW_S)
    assert thief_reads() is None


def test_a_link_that_lasts_always_has_a_ticket(network, phone, fog):
    network.link(phone, fog)
    for _ in range(30):
        phone.unix_s = fog.unix_s = fog.unix_s + DAY_S / 2
        network.run(REVIEW_S)
        assert phone.wire.tickets.held_for(fog.address)
    assert (phone.wire.counters["rekeyed"], phone.inboxes[0].losses) == (2, 0)


def test_a_new_role_is_seen_though_the_old_ticket_was_saved(network, authority, fog):
    device = Device(authority, "phone", role="phone")
    phone = network.add(device.credentials())
    meet(network, phone, fog)
    device.certificate = authority.renew("phone", role="relay")
    ask(network, network.restart(phone, device.credentials()), fog)
    assert fog.sessions[0].role == "relay"


def test_a_reply_that_waited_through_a_freeze_opens_no_session(network, phone, fog, met):
    """The hub has forgotten the call, so a question on that session would be lost."""
    phone.wire.dial(fog.address)
    network.run(1.5 * ONE_WAY_S)
    network.agenda.waited_s = DIAL_TIMEOUT_S
    network.run(ONE_WAY_S)
    assert network.kinds()[-2:] == RESUMED
    assert phone.sessions == []
