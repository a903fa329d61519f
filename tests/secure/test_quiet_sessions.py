"""A link with no heartbeats costs nothing at rest, and is soon mended. `rig` is either wire."""

import pytest

from hivewise.links import secure, tickets
from hivewise.links.handshake import Kind
from hivewise.pki.identity import DAY_S
from tests.secure.rigs import ONE_WAY_S, ROUND_TRIP_S, Question, Reply


def test_a_link_is_silent_for_days_and_then_works_from_a_new_port(rig):
    rig.sent.clear()
    rig.run(3 * DAY_S)
    assert rig.sent == []
    rig.addresses["phone"] = "127.0.0.1", 999
    rig.phone.link.cast(Question(1))
    rig.run(ROUND_TRIP_S + 0.001)
    assert rig.phone.heard == [1]


def test_a_link_to_a_hub_that_has_restarted_is_doubted_at_once_and_soon_ends(rig):
    rig.restart("hub")
    rig.sent.clear()
    link = rig.phone.link
    link.keep_alive()
    rig.run(ROUND_TRIP_S + 0.001)
    assert link.suspect_since is not None
    assert rig.sent[1].kind == Kind.GONE and rig.sent[1].size < rig.sent[0].size
    rig.run(4.5 * ROUND_TRIP_S)
    assert rig.phone.link is None and len(rig.phone.unlinked_at) == 1


def test_a_forged_gone_costs_one_probe(rig):
    hub = rig.hub
    rig.restart("hub")  # only to make the packet
    rig.phone.link.keep_alive()
    rig.run(ONE_WAY_S + 0.001)
    gone, rig.peers["hub"] = rig.sent[-1], hub
    assert gone.kind == Kind.GONE
    rig.sent.clear()
    for _ in range(100):
        rig.deliver(gone)
    rig.run(20)
    assert (rig.phone.unlinked_at, rig.phone.link.suspect_since, len(rig.sent)) == ([], None, 2)


@pytest.mark.parametrize("restarted", ["phone", "hub"])
def test_only_a_hub_that_was_told_to_disowns_a_session(rig, restarted):
    link = rig.hub.link if restarted == "phone" else rig.phone.link
    rig.restart(restarted)
    rig.hub.wire.disowns = False
    rig.sent.clear()
    link.cast(Reply(1))
    rig.run(1)
    assert len(rig.sent) == 1


def test_many_sessions_rest_and_then_change_keys_a_few_at_a_time(network, phone, fog, monkeypatch):
    monkeypatch.setattr(secure, "MAX_REKEYS", 16)
    for port in range(tickets.MAX_SAVED + 20):
        network.nodes["127.0.0.2", port] = fog
        phone.wire.dial(("127.0.0.2", port))
        network.run(0.2)
    network.sent.clear()
    network.run(5 * secure.REVIEW_S)
    assert network.sent == []
    phone.unix_s = fog.unix_s = fog.unix_s + tickets.LIFETIME_S - DAY_S / 2
    network.run(2 * secure.REVIEW_S)
    assert phone.wire.counters["rekeyed"] == 2 * 16
