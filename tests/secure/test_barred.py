"""Routing must tell a hub that is too busy for a call from one that nobody may use."""

from hivewise.links.wire import DIAL_TIMEOUT_S
from hivewise.pki.certs import DAY_S


def test_a_dial_is_barred_by_a_lapsed_certificate_and_not_by_silence(network, phone, fog):
    def is_barred(address):
        phone.wire.dial(address)
        network.run(DIAL_TIMEOUT_S + 1)
        return phone.wire.is_barred(address)

    assert not is_barred(("127.0.0.9", 9))
    phone.unix_s += 366 * DAY_S
    assert is_barred(fog.address)
    phone.unix_s -= 366 * DAY_S
    assert not is_barred(fog.address)
