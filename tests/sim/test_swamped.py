"""Hubs whose input waits for the processor: nobody adds to it, and no label goes missing."""

from collections import Counter

import pytest

from hivewise.links.link import Link
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.messages import Question, Reply
from hivewise.routing.params import GRACE_S, TRUST_S
from tests.links.pair import Note, Pair
from tests.sim.town import SPARE, both_ways, listen, named, shares, town, vouched_for

RESUME_BYTES = 220


def swamp(story, *names, waited_s=0.2):
    for name in names:
        story.devices[name].agenda.waited_s = waited_s


@pytest.fixture(params=[LONGEST_LEASE_S, 0], ids=["deposits", "live"])
def story(request):
    story = town(fog=1, phones=3, relay=False, lease_s=0, deposit_s=request.param)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    story.settle()
    return story


def test_an_expert_that_is_kept_out_is_not_ready_and_is_found_once_it_gets_in(story):
    """Answers are labelled for as long as one that is still kept out would count."""
    swamp(story, "f0")
    story.phone("bob", {SPARE: 0.9}, relay=False, seeds=["f0"])
    story.run(GRACE_S)
    asked = story.load(["f0"], [SPARE], 5, 30 - GRACE_S)
    assert not story.status("bob").ready
    assert shares(asked)["ann"] and not vouched_for(asked)
    swamp(story, "f0", waited_s=0)
    story.run_until(lambda: story.status("bob").ready, within_s=10)
    story.run(2)
    assert shares(story.load(["f0"], [SPARE], 5, 2))["bob"] == 1
    story.run(TRUST_S)
    assert vouched_for(story.load(["f0"], [SPARE], 5, 2)) == {"bob"}


behind_or_full = pytest.mark.parametrize(
    ("waited_s", "vouched"), [(0.05, {"bob"}), (0.2, set())], ids=["behind", "full"]
)
"""A hub that is behind still takes the callers that it has met. One that is full labels."""


def assert_bob_is_found_once_there_is_room(story):
    swamp(story, "f0", waited_s=0)
    story.run(GRACE_S)
    assert shares(story.load(["f0"], [SPARE], 5, 2))["bob"] == 1


@behind_or_full
def test_an_expert_that_a_busy_keeper_has_met_is_let_in_or_allowed_for(story, waited_s, vouched):
    story.phone("bob", relay=False, seeds=["f0"])
    story.settle()
    story.kill("bob")
    swamp(story, "f0", waited_s=waited_s)
    story.publish("bob", {SPARE: 0.9})
    story.start("bob")
    story.run(10)
    asked = story.load(["f0"], [SPARE], 5, 20)
    assert vouched_for(asked) == vouched and all(one.node for one in asked)
    assert_bob_is_found_once_there_is_room(story)


def test_turning_a_caller_away_once_costs_no_label(story):
    swamp(story, "f0")
    story.phone("bob", relay=False, seeds=["f0"])
    story.run(0.3)
    swamp(story, "f0", waited_s=0)
    assert not any(one.degraded for one in story.load(["f0"], [SPARE], 5, 12))
    assert story.status("bob").ready


def test_phones_that_are_turned_away_wait_and_found_no_line_of_their_own():
    story = town(fog=1, phones=2, relay=False)
    swamp(story, "f0")
    for n in range(20):
        story.phone(f"q{n}", seeds=["f0", "p0"])
    story.run(30)
    assert {story.status(name).role for name in named(story, "q")} == {"leaf"}
    swamp(story, "f0", waited_s=0)
    story.run_until(lambda: all(story.status(name).ready for name in named(story, "q")), 10)


def test_a_question_whose_asker_has_given_up_costs_no_reply(story):
    swamp(story, "f0", waited_s=0.6)
    said = listen(story)
    assert story.ask("p0", SPARE).outcome.reason == "timeout"
    assert not any(isinstance(message, Reply) for _, _, message in said)


def test_a_phone_sends_few_questions_while_they_fail_and_all_once_they_are_served(story):
    swamp(story, "f0", waited_s=0.6)
    story.load(["p0"], [SPARE], 50, 6)
    said = listen(story)
    asked = story.load(["p0"], [SPARE], 50, 4)
    sent = {message.id for _, _, message in said if isinstance(message, Question)}
    assert 0 < len(sent) < len(asked) / 4
    swamp(story, "f0", waited_s=0)
    story.load(["p0"], [SPARE], 50, 8)
    assert shares(story.load(["p0"], [SPARE], 50, 2))["ann"] == 1


def count_sends(monkeypatch):
    sends, transmit = Counter(), Link._transmit

    def counted(link, number, chunk, urgent):
        sends[link.name] += 1
        transmit(link, number, chunk, urgent)

    monkeypatch.setattr(Link, "_transmit", counted)
    return sends


def test_a_node_does_not_resend_what_may_be_acknowledged_in_its_own_queue(monkeypatch):
    pair = Pair(links="none")
    sends = count_sends(monkeypatch)
    pair.impair("ann", delay_s=0.25)
    swamp(pair, "ann", waited_s=0.5)
    pair.stream("ann", [Note(0)])
    pair.run(2)
    assert (pair.bob.heard, sends["bob"]) == ([Note(0)], 1)


def test_a_peer_that_acknowledges_late_is_probed_once_and_its_death_is_still_seen(monkeypatch):
    pair = Pair(links="none")
    pair.impair("bob", delay_s=0.25)
    pair.use("ann", Link.probe)
    pair.run(1.5)
    sends = count_sends(monkeypatch)
    pair.use("ann", Link.probe)
    pair.run(1)
    assert sends["bob"] == 1
    pair.kill("bob")
    pair.use("ann", Link.probe)
    pair.run_until(lambda: "suspected" in pair.ann.events, 6)


@both_ways
@behind_or_full
def test_an_expert_that_ends_its_link_but_stays_is_still_allowed_for(waited_s, vouched, deposit_s):
    story = town(fog=1, phones=3, relay=False, lease_s=0, deposit_s=deposit_s)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    bob = story.phone("bob", {SPARE: 0.9}, relay=False)
    story.settle()
    swamp(story, "f0", waited_s=waited_s)
    story.network.call(bob, lambda peer: peer.parts.links.close(peer.parts.links.all["f0"]))
    asked = story.load(["f0"], [SPARE], 10, 3)
    assert vouched_for(asked) == ({"bob"} if deposit_s else vouched)  # its deposit needs no link
    assert all(one.node for one in asked)
    assert_bob_is_found_once_there_is_room(story)


def test_a_long_wait_in_the_queue_does_not_put_off_a_resend_once_it_is_over():
    pair = Pair(links="none")
    heal = pair.partition("bob")
    swamp(pair, "ann", waited_s=60)
    pair.stream("ann", [Note(0)])
    pair.run(0.2)
    heal()
    swamp(pair, "ann", waited_s=0)
    pair.run(1)
    assert pair.bob.heard == [Note(0)]


def test_a_node_that_would_drop_the_acknowledgement_resends_nothing(monkeypatch):
    pair, sends = Pair(), count_sends(monkeypatch)
    swamp(pair, "ann", waited_s=1.5)
    pair.stream("ann", [Note(1)])
    pair.run(6)
    assert sends == {"bob": 1} and pair.bob.heard == [Note(1)]
    swamp(pair, "ann", waited_s=0.0)
    pair.run(2)
    assert pair.link("ann").drained


def test_a_hub_that_has_answered_a_ping_as_busy_is_not_pressed_to_resume(story):
    hub, links = story.devices["f0"], story.devices["ann"].router.parts.links
    swamp(story, "f0", waited_s=0.5)
    story.network.call(story.devices["ann"], lambda _: links.ping(hub.address))
    story.run(0.5)
    sizes = Counter()
    story.network.on_send = lambda by, _, size: sizes.update([(by.name, size)])
    story.network.call(story.devices["ann"], lambda _: story.devices["ann"].wire.dial(hub.address))
    story.run(3)
    assert 1 <= sizes["ann", RESUME_BYTES] <= 2
