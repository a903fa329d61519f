"""A word that is sealed by a ticket needs no session, and only that hub can read it."""

from tests.secure.test_resumption import meet

WORD = b"the marks of some zones"


def test_it_arrives_in_one_packet_that_shows_nothing_though_the_hub_has_restarted(
    network, phone, fog
):
    meet(network, phone, fog)
    fog = network.restart(fog)
    network.sent.clear()
    phone.wire.tell(fog.address, 7, phone.wire.seal(fog.address, WORD))
    network.run(1)
    ((token, sealed),), ((packet, *_),) = fog.words, network.sent
    name = phone.wire.credentials.name
    assert (token, fog.wire.unseal(sealed)) == (7, (name, WORD))
    assert WORD not in packet and name.encode() not in packet


def test_nothing_is_sealed_without_a_ticket(phone, fog):
    assert phone.wire.seal(fog.address, WORD) == b""


def test_one_that_is_changed_or_cut_short_or_for_another_is_not_read(network, phone, fog):
    meet(network, phone, fog)
    sealed = phone.wire.seal(fog.address, WORD)
    assert phone.wire.unseal(sealed) is None
    for at, byte in enumerate(sealed):
        assert fog.wire.unseal(sealed[:at] + bytes([byte ^ 1]) + sealed[at + 1 :]) is None
        assert fog.wire.unseal(sealed[:at]) is None
