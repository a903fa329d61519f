"""Faults that an operator must mend are named, and ordinary bad luck is not mistaken for them."""

import random

import pytest

from hivewise.links.handshake import Kind
from hivewise.links.wire import DIAL_TIMEOUT_S
from tests.secure.harness import ONE_WAY_S, Device

OLD_NODE = ("127.0.0.9", 9)


def warned(node, words):
    return any(words in line for line in node.wire.events.warnings())


@pytest.mark.parametrize("largest", [1199, 600])
@pytest.mark.parametrize("resumed", [False, True])
def test_a_path_that_drops_large_packets_is_named(network, phone, fog, caplog, largest, resumed):
    if resumed:
        network.link(phone, fog)[0].close()
    network.delays = lambda packet: [ONE_WAY_S] * (len(packet) <= largest)
    phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    phone.wire.check_paths()
    network.run(DIAL_TIMEOUT_S)
    assert warned(phone, "drops large packets") and "MTU" in caplog.text


def test_loss_and_crowds_are_not_blamed_on_packet_size(network, authority):
    rng, credentials = random.Random(2), Device(authority, "phone").credentials()
    fog = network.add(Device(authority, "fog").credentials(), max_answering=1)
    network.delays = lambda _: [ONE_WAY_S] * (rng.random() > 0.05)
    phones = [network.add(credentials) for _ in range(100)]
    for phone in phones:
        phone.wire.dial(fog.address)
    network.run(DIAL_TIMEOUT_S)
    assert sum(len(phone.failed) for phone in phones) > 50
    assert not any(warned(phone, "large") for phone in phones)


def test_two_devices_with_one_key_are_named_by_the_hub_and_the_first(network, phone, fog):
    network.link(phone, fog)
    network.link(network.add(phone.wire.credentials), fog)
    assert fog.wire.counters["cloned_key"] == phone.wire.counters["cloned_key"] == 1
    assert warned(fog, "same key and name") and warned(fog, ": phone;")


def test_a_hub_that_is_called_by_its_twin_says_so(network, fog):
    network.link(fog, fog)
    assert not warned(fog, "same key")
    network.link(network.add(fog.wire.credentials), fog)
    assert warned(fog, "same key")


def test_restarts_and_moves_are_not_taken_for_a_twin(network, phone, fog):
    for port in range(100, 106):
        phone.greeting = b"hello"
        network.link(phone, fog)
        if port % 3:
            phone = network.restart(phone)
        if port % 2:
            network.move(phone, ("127.0.0.9", port))
    network.run(1)
    assert len(fog.sessions) == 6 and Kind.CLONE_CHECK in network.kinds()
    assert fog.wire.counters["cloned_key"] == 0


def test_a_caller_of_version_1_is_named_and_shown_this_version(network, fog):
    its_knock = b"HW\x01\x01" + bytes(8 + 16)
    fog.wire.receive(its_knock, OLD_NODE)
    ((reply, _, _),) = network.sent
    assert reply[:3] == b"HW\x05" and len(reply) <= len(its_knock)
    assert warned(fog, "it speaks 1, and this node 5")


def test_a_hub_of_version_1_is_named(network, phone):
    phone.wire.dial(OLD_NODE)
    network.run(0.4)
    (hello, _, _), (knock, _, _) = network.sent
    assert hello[:3] == b"HW\x05" and (knock[:4], len(knock)) == (b"HW\x01\x01", 28)
    phone.wire.receive(b"HW\x01\x02" + knock[4:12] + bytes(16), OLD_NODE)
    assert phone.failed == [OLD_NODE] and warned(phone, "it speaks 1")
    network.run(601)
    assert not warned(phone, "speaks")


def test_a_phone_that_answers_anyway_never_sees_who_called(network, authority, phone):
    rogue = network.add(Device(authority, "rogue", role="phone").credentials())
    rogue.wire.answering = True
    phone.wire.dial(rogue.address)
    network.run(DIAL_TIMEOUT_S)
    assert phone.failed and Kind.FINISH not in network.kinds() and warned(phone, "no such role")


def test_a_plain_phone_answers_nothing_at_all(network, authority, fog):
    phone = network.add(Device(authority, "phone", role="phone").credentials())
    fog.wire.dial(phone.address)
    phone.wire.receive(b"HW\x01\x01" + bytes(8 + 16), OLD_NODE)
    network.run(DIAL_TIMEOUT_S)
    assert fog.failed and all(source == fog.address for _, source, _ in network.sent)
    assert warned(phone, "not a hub")
