"""One link for each peer, the same at both ends, and ended only when the peer is gone."""

from hivewise.links.link import Link
from tests.links.pair import Note, Pair


def agree(pair):
    """Whether both ends hold the two ends of one session."""
    pair.impair("ann", "bob")
    pair.stream("ann", [Note(0)])
    pair.stream("bob", [Note(1)])
    pair.run(2)
    return (pair.bob.heard, pair.ann.heard) == ([Note(0)], [Note(1)])


def test_crossed_dials_leave_both_ends_on_one_session():
    for seed in range(200):
        pair = Pair(seed, linked=False)
        pair.impair("ann", "bob", loss=0.1, reordering=0.5)
        first, second = pair.random.sample(["ann", "bob"], 2)
        pair.dial(first, second)
        pair.run(0.1 * pair.random.random())
        pair.dial(second, first)
        pair.run(4)
        assert agree(pair), seed
        assert len(pair.devices["ann"].wire.sessions) == len(pair.devices["bob"].wire.sessions) == 1


def test_crossed_dials_agree_when_one_ends_as_late_as_it_can():
    pair = Pair(linked=False, links="none")
    pair.dial("ann", "bob")
    pair.dial("bob", "ann")
    bob = pair.devices["bob"]
    opened, late = pair.bob.endpoint.opened, []
    pair.bob.endpoint.opened = lambda s: late.append(s) if s.dialled else opened(s)
    pair.run(2.9)  # the last flight of its own dial keeps getting lost
    pair.network.call(bob, lambda _: opened(*late))
    assert agree(pair)


def test_a_restarted_peer_replaces_its_old_link():
    pair = Pair()
    pair.run(1)
    pair.start("bob")
    pair.bob = pair.devices["bob"].router
    pair.dial("bob", "ann")
    pair.run(1)
    assert pair.ann.events == ["linked", "unlinked", "linked"] and agree(pair)


def test_a_node_never_links_to_itself():
    pair = Pair(linked=False)
    pair.dial("ann", "ann")
    pair.run(4)
    assert not pair.ann.events and not pair.ann.endpoint.dialling


def test_an_idle_link_is_silent_and_lasts_until_a_probe_finds_its_peer_dead():
    pair, packets = Pair(), []
    pair.devices["ann"].on_packet = pair.devices["bob"].on_packet = packets.append
    pair.run(300)
    assert not packets and pair.ann.events == pair.bob.events == ["linked"]
    pair.kill("ann")
    pair.use("bob", Link.probe)
    pair.run(12)
    assert pair.bob.events[-2:] == ["suspected", "unlinked"]


def test_a_keep_alive_is_heard_and_draws_no_reply():
    pair, packets = Pair(links="none"), []
    pair.devices["bob"].on_packet = packets.append
    pair.use("ann", Link.keep_alive)
    pair.run(1)
    assert pair.bob.endpoint.agenda.now - pair.link("bob").heard_at < 1
    assert not packets and not pair.bob.endpoint.malformed


def test_a_short_cut_raises_a_suspicion_and_loses_nothing():
    pair = Pair()
    heal = pair.partition("bob")
    pair.stream("ann", [Note(0)])
    pair.run(5)
    heal()
    pair.run(2)
    assert pair.ann.events == ["linked", "suspected", "recovered"] and pair.bob.heard == [Note(0)]


def test_a_node_s_own_pause_condemns_nobody():
    pair = Pair()
    mend = pair.cut(["ann"], ["bob"])
    pair.stream("ann", [Note(0)])
    pair.run(0.01)
    pair.pause("ann")
    mend()
    pair.run(15)
    pair.resume("ann")
    pair.run(1)
    assert pair.ann.events == ["linked"] and pair.bob.heard == [Note(0)]


def test_a_peer_that_is_heard_but_never_hears_is_given_up():
    pair = Pair()
    pair.cut(["ann"], ["bob"])
    pair.stream("ann", [Note(0)])
    for number in range(400):
        if pair.bob.endpoint.links:
            pair.use("bob", lambda link, number=number: link.cast(Note(number)))
        pair.run(0.1)
    assert pair.ann.events[-1] == "unlinked"


def test_a_peer_that_is_heard_but_acknowledges_nothing_is_suspect_until_it_does():
    pair = Pair(links="none")
    mend = pair.cut(["ann"], ["bob"])
    pair.stream("ann", [Note(0)])
    for _ in range(400):
        pair.use("bob", lambda link: link.cast(Note(1)))
        pair.run(0.01)
    assert pair.ann.events == ["linked", "suspected"]
    mend()
    pair.run(3)
    assert pair.ann.events[2:] == ["recovered"] and pair.bob.heard == [Note(0)]


def test_the_link_of_a_caller_who_has_vanished_ends_once_it_is_probed():
    pair = Pair()

    def probe(silent_s):
        pair.network.call(pair.devices["bob"], lambda bob: bob.endpoint.probe_callers(silent_s))
        pair.run(30)
        return list(pair.bob.endpoint.links)

    pair.run(60)
    assert probe(30) == ["ann"]
    pair.kill("ann")
    assert (probe(600), probe(30)) == (["ann"], [])
