"""A node that is behind turns callers away, and calls that cross end in one session."""

import pytest

from hivewise.links.calls import WINDOW
from hivewise.links.handshake import Kind, knock
from hivewise.links.wire import BRIEF_DIAL_S, DIAL_TIMEOUT_S
from tests.secure.harness import ONE_WAY_S, Device, is_kind
from tests.secure.slow import Stampede


def test_a_node_that_is_behind_spends_one_small_packet_on_a_caller(network, phone, fog):
    network.agenda.waited_s = 0.2
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S / 10)
    (hello, _, _), (busy, _, _) = network.sent
    assert busy[3] == Kind.BUSY and len(busy) <= len(hello)
    assert phone.failed == [fog.address]
    assert (fog.wire.held, fog.wire.counters["turned_away"]) == ((0, 0), 1)


def test_a_lost_busy_costs_one_resend(network, phone, fog):
    network.agenda.waited_s = 0.2
    network.delays = lambda _: [] if len(network.sent) == 2 else [ONE_WAY_S]
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S / 6)
    assert phone.failed == [fog.address] and fog.wire.counters["turned_away"] == 2


def test_a_handshake_that_was_let_in_is_finished_however_far_behind(network, phone, fog):
    phone.wire.dial(fog.address)
    network.run(1.5 * ONE_WAY_S)
    network.agenda.waited_s = 1.0
    network.run(5 * ONE_WAY_S)
    assert len(phone.sessions) == len(fog.sessions) == 1


def test_a_dial_that_draws_nothing_sends_ever_fewer_and_smaller_packets(network, phone):
    phone.wire.dial(("127.0.0.9", 9))
    network.run(DIAL_TIMEOUT_S)
    assert phone.failed and network.kinds() == [Kind.HELLO] + [Kind.KNOCK] * 6
    network.sent.clear()
    phone.wire.dial(("127.0.0.9", 9))
    network.run(DIAL_TIMEOUT_S)
    assert network.kinds() == [Kind.KNOCK] * 7


@pytest.mark.parametrize("met_before", [False, True])
def test_brief_dials_cost_a_few_knocks_until_the_peer_is_back(network, phone, fog, met_before):
    if met_before:
        network.link(phone, fog)
    network.delays = lambda _: []
    for tries in (1, 2):
        network.sent.clear()
        phone.wire.dial(fog.address, brief=True)
        network.run(BRIEF_DIAL_S + 0.001)
        assert len(phone.failed) == tries
    assert network.kinds() in ([Kind.KNOCK] * 2, [Kind.KNOCK] * 3)
    network.delays = lambda _: [0.25]
    phone.wire.dial(fog.address, brief=True)
    network.run(DIAL_TIMEOUT_S)
    assert (len(phone.sessions), phone.wire.counters["resumed"]) == (1 + met_before, met_before)


def test_a_slow_call_gives_way_to_one_from_the_other_end(network, phone, fog):
    network.delays = lambda _: []
    phone.wire.dial(fog.address)
    network.delays = lambda _: [ONE_WAY_S]
    fog.wire.dial(phone.address)
    network.run(DIAL_TIMEOUT_S)
    assert len(phone.sessions) == len(fog.sessions) == 1
    assert phone.failed == [fog.address]


def test_a_finish_for_a_welcome_that_the_hub_forgot_is_not_called_untrusted(network, phone, fog):
    """A second HELLO and the FINISH both lie in the hub's queue until it has forgotten the dial."""
    network.delays = lambda packet: [] if is_kind(packet, Kind.FINISH) else [ONE_WAY_S]
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S + 0.5)
    for kind in (Kind.HELLO, Kind.FINISH):
        packet = next(packet for packet, _, _ in network.sent if is_kind(packet, kind))
        fog.wire.receive(packet, phone.address)
    assert network.kinds()[-1] == Kind.WELCOME
    assert (fog.wire.counters["untrusted"], fog.wire.counters["stale"], fog.sessions) == (0, 1, [])


def test_a_dialler_does_no_work_on_a_welcome_that_leaves_no_time(network, phone, fog):
    network.agenda.waited_s = 0.2
    phone.wire.dial(fog.address)
    network.run(1)
    network.agenda.waited_s = 0.0
    network.delays = lambda packet: [2.0 if is_kind(packet, Kind.WELCOME) else ONE_WAY_S]
    phone.wire.dial(fog.address)
    network.run(2 * DIAL_TIMEOUT_S)
    assert Kind.WELCOME in network.kinds() and Kind.FINISH not in network.kinds()
    assert (phone.failed, fog.sessions) == ([fog.address] * 2, [])


def test_lost_packets_are_not_taken_for_a_long_queue(network, phone, fog):
    network.delays = lambda _: []
    phone.wire.dial(fog.address, brief=True)
    network.run(1)
    phone.wire.dial(fog.address)
    network.run(1.1)
    network.delays = lambda _: [ONE_WAY_S]
    network.run(DIAL_TIMEOUT_S)
    assert len(phone.sessions) == 1


@pytest.mark.parametrize("late_s", [0, DIAL_TIMEOUT_S])
def test_a_caller_keeps_quiet_until_its_turn_and_routing_knows_until_then(
    network, phone, fog, late_s
):
    network.agenda.waited_s = 0.2
    for port in range(14_000):
        fog.wire.receive(knock(bytes(8)), ("127.0.0.9", port))
    network.delays = lambda packet: [ONE_WAY_S + late_s * is_kind(packet, Kind.BUSY)]
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S + 0.1)
    network.agenda.waited_s = 0.0
    network.sent.clear()
    for _ in range(3):
        before = fog.wire.turned_away
        phone.wire.dial(fog.address)
        network.run(DIAL_TIMEOUT_S)
        assert network.sent == [] and fog.wire.turned_away > before
    for _ in range(4):
        if not phone.sessions:
            phone.wire.dial(fog.address)
        network.run(DIAL_TIMEOUT_S)
    before = fog.wire.turned_away
    network.run(10)
    assert len(phone.sessions) == 1 and fog.wire.turned_away == before


def test_dials_to_the_dead_do_not_keep_a_node_from_the_living(network, phone, fog):
    for port in range(200):
        phone.wire.dial(("127.0.0.9", port))
    phone.wire.dial(fog.address)
    network.run(0.6)
    assert len(phone.sessions) == 1 and network.kinds().count(Kind.HELLO) == WINDOW + 1


@pytest.mark.parametrize(
    ("boxes", "seeds", "slowdown", "within_s"), [(401, 1, 100, 100), (33, 0, 100, 15)]
)
@pytest.mark.long
def test_slow_boxes_that_all_dial_at_once_link_and_waste_little(
    authority, boxes, seeds, slowdown, within_s
):
    run = Stampede(Device(authority, "box").credentials(), boxes, seeds, slowdown, seed=1)
    run.until_linked(within_s)
    assert len(run.linked) == run.wanted and run.key_steps < 6 * run.wanted
    assert not any(box.wire.counters["untrusted"] for box in run.boxes)


def test_a_knock_of_0_8_0_is_told_from_a_later_one(network, phone, fog):
    fog.wire.receive(knock(bytes(8)), phone.address)
    assert network.kinds() == [Kind.COOKIE] and not fog.wire.old_knocks
    fog.wire.receive(b"HW\1\1" + bytes(8) + b"\5" + bytes(15), phone.address)
    assert list(fog.wire.old_knocks) == [phone.address]
