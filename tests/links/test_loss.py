"""A node that misses most packets sends copies of its own while it waits, and at no other time."""

import pytest

from tests.links.pair import Note, Pair

EVERY_S = 0.1


def talk(pair, seconds, filler=b""):
    """Each casts ten notes a second. Returns the packets that each sent for one note."""
    sent = {name: [] for name in ("ann", "bob")}
    for name, sizes in sent.items():
        pair.devices[name].on_packet = sizes.append
    turns = round(seconds / EVERY_S)
    for number in range(turns):
        for name in sent:
            pair.use(name, lambda link, n=number: link.cast(Note(n, filler)))
        pair.run(EVERY_S)
    return [len(sizes) / turns for sizes in sent.values()]


def waiting(seed, loss):
    pair = Pair(seed)
    pair.ann.endpoint.loss.is_waiting = lambda: True
    pair.impair("ann", loss=loss)
    return pair


@pytest.mark.parametrize("seed", range(1, 6))
def test_most_casts_get_through_heavy_loss_both_ways_and_none_comes_twice(seed):
    pair = waiting(seed, 0.6)
    talk(pair, 30)
    for talker in pair.ann, pair.bob:
        numbers = [note.number for note in talker.heard]
        assert len(set(numbers)) == len(numbers) > 0.75 * 300


@pytest.mark.parametrize("seed", range(1, 6))
def test_light_loss_brings_no_copies(seed):
    assert talk(waiting(seed, 0.05), 30) == [1, 1]


def test_a_node_that_waits_for_nothing_sends_no_copies():
    pair = Pair()
    pair.impair("ann", loss=0.6)
    assert talk(pair, 30) == [1, 1]


def test_the_gap_that_an_outage_leaves_is_no_heavy_loss():
    pair = waiting(1, 0.0)
    for _ in range(5):
        heal = pair.partition("ann")
        talk(pair, 3)
        heal()
        assert talk(pair, EVERY_S * 2) == [1, 1]


def test_a_link_with_much_to_send_sends_no_copies():
    pair = waiting(1, 0.6)
    talk(pair, 5)
    assert pair.ann.endpoint.loss.is_pressing()
    sent = []
    pair.devices["ann"].on_packet = sent.append
    pair.stream("ann", [Note(0, bytes(100_000))])
    pair.run(0.01)
    assert len(sent) == pair.link("ann").window


def test_copies_have_a_budget():
    pair = waiting(1, 0.6)
    loss, spent = pair.ann.endpoint.loss, []
    for _ in range(2):
        pair.use("ann", lambda _: spent.append(sum(loss.spend(5) for _ in range(1000))))
        pair.run(1)
    assert spent == pytest.approx([600, 300], abs=1)
