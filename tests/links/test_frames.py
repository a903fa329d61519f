"""Acknowledgements, casts and the stream share packets, and a held ACK misleads nobody."""

import pytest

from hivewise.links.frames import PART
from hivewise.links.link import Link
from hivewise.links.stream import ACK_DELAY_S
from tests.links.pair import Note, Pair


@pytest.fixture
def pair():
    """Bob holds his ACKs, as a fog box does. The round trip is 10 ms."""
    pair = Pair(links="none")
    pair.impair("ann", delay_s=0.005)
    pair.bob.endpoint.delays_acks = True
    for name in ("ann", "bob"):
        pair.use(name, Link.probe)
    pair.run(1)
    return pair


def packets_of(pair):
    sent = {"ann": [], "bob": []}
    for name, sizes in sent.items():
        pair.devices[name].on_packet = sizes.append
    return sent.values()


@pytest.mark.parametrize("after_s", [0, 0.008])
@pytest.mark.parametrize(("reply", "packets"), [(Link.send, (2, 1)), (Link.cast, (1, 1))])
def test_an_ack_leaves_with_the_reply(pair, reply, packets, after_s):
    agenda = pair.bob.endpoint.agenda
    pair.bob.endpoint.handle(
        {Note: lambda link, note: agenda.at(agenda.now + after_s, lambda: reply(link, note))}
    )
    anns, bobs = packets_of(pair)
    pair.stream("ann", [Note(7)])
    pair.run(1)
    assert pair.ann.heard == [Note(7)] and (len(anns), len(bobs)) == packets
    assert pair.link("ann").drained and pair.link("bob").drained


def test_a_cast_and_a_probe_of_one_turn_are_one_packet(pair):
    def turn(link):
        pair.ann.endpoint.cork()
        link.cast(Note(0))
        link.probe()
        pair.ann.endpoint.uncork()

    anns, bobs = packets_of(pair)
    pair.use("ann", turn)
    pair.run(1)
    assert pair.bob.heard == [Note(0)] and (len(anns), len(bobs)) == (1, 1)


def test_a_held_ack_draws_no_resend_and_is_no_part_of_the_round_trip(pair):
    anns, bobs = packets_of(pair)
    for number in range(50):
        pair.stream("ann", [Note(number)])
        pair.run(0.107)
    assert len(anns) == len(bobs) == 50
    assert pair.link("ann").rtt_s < 0.012


def test_a_probe_and_a_full_window_are_acknowledged_at_once(pair):
    pair.use("ann", Link.probe)
    pair.run(0.011)
    assert pair.link("ann").drained
    pair.link("ann").window = 3
    pair.stream("ann", [Note(0, bytes(30_000))])
    pair.run(9 * 0.011 + ACK_DELAY_S)
    assert len(pair.bob.heard) == 1 and pair.link("ann").drained


def test_only_the_chunk_that_was_lost_is_sent_again(pair):
    mend = pair.cut(["ann"], ["bob"])
    pair.stream("ann", [Note(0)])
    pair.run(0.006)
    mend()
    anns, _ = packets_of(pair)
    pair.stream("ann", [Note(1, bytes(3000))])
    pair.run(1)
    assert [note.number for note in pair.bob.heard] == [0, 1] and len(anns) == 3 + 1


def test_a_link_that_ends_on_a_message_still_acknowledges_it(pair):
    pair.bob.endpoint.handle({Note: lambda link, _: pair.bob.endpoint.drop(link)})
    anns, bobs = packets_of(pair)
    pair.stream("ann", [Note(0)])
    pair.run(1)
    assert (len(anns), len(bobs)) == (1, 1) and pair.link("ann").drained


def test_a_large_cast_that_must_not_be_late_arrives_whole_or_never(pair):
    notes = [Note(number, bytes([number]) * 3000) for number in range(40)]
    pair.impair("ann", loss=0.1, reordering=0.3, straggle_s=0.02)
    for note in notes:
        pair.use("ann", lambda link, note=note: link.cast_now(note))
        pair.run(0.1)
    heard = list(pair.bob.heard)
    pair.run(5)
    assert 20 < len(heard) < 40 and all(note == notes[note.number] for note in heard)
    assert pair.bob.heard == heard and not pair.bob.endpoint.malformed


@pytest.mark.parametrize(("place", "parts"), [(0, 0), (3, 3), (0, 200)])
def test_a_part_that_belongs_to_no_cast_is_malformed(pair, place, parts):
    pair.use("bob", lambda link: link.receive(bytes([PART, 0, 7, 0, 0, 0, 1, place, parts, 0])))
    assert pair.bob.endpoint.malformed == 1
