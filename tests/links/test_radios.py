"""A wait for an idle radio is neither a loss nor a round trip."""

import pytest

from hivewise.links.link import PAGING_S, RADIO_IDLE_S, Link
from tests.links.pair import Note, Pair


@pytest.mark.parametrize("sender", ["ann", "bob"])
def test_waking_a_radio_draws_no_suspicion_and_few_packets(sender):
    pair, sent = Pair(links="mobile"), []
    pair.use("ann", Link.probe)
    pair.use("bob", Link.probe)
    pair.run(2)
    pair.devices["bob"].radio = None  # it stands for the hub
    pair.devices[sender].on_packet = sent.append
    rtt_s = pair.link(sender).rtt_s
    for _ in range(20):
        pair.run(13.1)
        pair.use(sender, Link.probe)
    pair.run(2)
    assert pair.ann.events == pair.bob.events == ["linked"]
    assert pair.link(sender).rtt_s == rtt_s
    assert len(sent) <= (25 if sender == "ann" else 45)


def test_a_dead_phone_is_given_one_paging_turn():
    pair = Pair(links="none")
    pair.use("ann", Link.probe)
    pair.run(RADIO_IDLE_S - 1)
    link = pair.link("bob")
    pair.use("bob", lambda _: None)
    assert not link.dozing
    pair.kill("ann")
    pair.run(2)
    pair.use("bob", lambda _: None)
    assert link.dozing
    pair.use("bob", lambda _: link.cast(Note(0)))
    pair.run(PAGING_S - 0.1)
    pair.use("bob", Link.probe)
    assert "suspected" not in pair.bob.events
    pair.run_until(lambda: "suspected" in pair.bob.events, 1)
