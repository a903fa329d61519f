"""A live answer is repeated for a second at most, with its true age, however it got there."""

from bisect import bisect_right

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, keepers, listen, named, tell, town

ROAD = Story.context(7)
ROADS = [Story.context(7, hour) for hour in range(8, 24)]


def one_keeper(lease_s=1.0, seed=1, links="none"):
    story = Story(Peer, deposit_s=0, seed=seed, links=links)
    story.fog("keeper", lease_s=lease_s)
    for name, knows in ("ann", {ROAD: 0.8}), ("bob", {ROAD: 0.4}), ("asker", {}):
        story.phone(name, knows, relay=False, dialable=False, lease_s=lease_s)
    story.settle()
    return story


@any_seed
@pytest.mark.long
def test_no_chain_of_relays_stretches_an_answer_s_age(seed):
    """Each version is published at a known time, after which no request can renew the last."""
    story, replaced_s = town(deposit_s=0, fog=24, phones=30, relay=False, seed=seed), {}
    story.phone("ann", dict.fromkeys(ROADS, 0.8), relay=False)
    story.settle()
    asked = []
    for _ in range(5):
        asked += story.load(named(story, "p"), ROADS[:2], rate=100, seconds=1.7)
        asked += [story.send(name, ROAD) for name in named(story, "p")]
        replaced_s[story.models["ann"].version] = story.now
        story.publish("ann", {ROADS[-1]: 0.8})
    answered = [one for one in asked if one.outcome.answer]
    for one in answered:
        since_ms = 1000 * (one.asked_s - replaced_s.get(one.outcome.answer.version, story.now))
        assert since_ms - 3 <= one.outcome.age_ms <= 1000  # each relay may round down
    assert sum(one.outcome.age_ms > 0 for one in answered) > len(asked) / 2
    assert any(len(one.visits) > 2 and one.outcome.age_ms for one in answered)


@any_seed
def test_one_ask_renews_all_of_an_expert_s_answers_and_ages_count_from_it(seed):
    story, asked_s, ids = one_keeper(seed=seed, links="city"), [], set()
    story.publish("ann", dict.fromkeys(ROADS, 0.8))
    story.run(2)
    for context in ROADS:
        story.ask("keeper", context)

    def note(_, to, message):
        if to == "ann" and isinstance(message, Ask) and message.id not in ids:  # not a resend
            asked_s.append(story.now)
            ids.add(message.id)

    story.run(2)
    story.on_sent = note
    asked = story.load(["keeper"], ROADS, rate=200, seconds=10)
    assert {one.node for one in asked} == {"ann"}
    # Until the first reply has come, each road needs an ask of its own.
    first = bisect_right(asked_s, min(one.asked_s + one.wait_s for one in asked))
    assert first <= len(ROADS) and len(asked_s) - first <= 16
    for one in asked:
        replied_s = one.asked_s + one.wait_s
        latest_s = asked_s[bisect_right(asked_s, replied_s) - 1]
        assert one.outcome.age_ms <= 1000
        assert "ann" in one.visits or one.outcome.age_ms >= 1000 * (replied_s - latest_s) - 1.1


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("fault", [Story.kill, Story.pause, Story.partition])
@any_seed
def test_no_answer_is_served_over_a_second_after_its_expert_was_last_heard(seed, fault):
    story = town(deposit_s=0, fog=12, phones=8, relay=False, seed=seed)
    story.phone("ann", dict.fromkeys(ROADS, 0.8), relay=False)
    story.settle()
    story.load(named(story, "p"), ROADS, rate=200, seconds=2)
    asked = [story.send(name, context) for name in named(story, "p") for context in ROADS]
    story.run(0.2)
    fault(story, "ann")
    lost_s = story.now
    asked += story.load(named(story, "p"), ROADS, rate=200, seconds=2)
    assert 0 < max(one.asked_s - lost_s for one in asked if one.node == "ann") <= 1


def test_a_cached_reply_ends_with_its_lease_while_a_renewal_goes_unanswered():
    story = one_keeper()
    assert [story.ask("asker", ROAD).node for _ in range(2)] == ["ann", "ann"]
    story.pause("ann")
    story.run(0.8)
    assert story.ask("asker", ROAD).node == "ann"  # and no other renewal is due for 0.7 s
    story.run(0.25)
    assert story.ask("asker", ROAD).node == "bob"


def test_a_renewal_does_not_extend_an_answer_that_has_been_replaced():
    story = one_keeper()
    story.publish("ann", dict.fromkeys(ROADS, 0.8))
    story.run(1)
    story.load(["keeper"], ROADS, rate=100, seconds=1)
    story.models["ann"].seconds = 70.0
    (own,) = story.devices["ann"].router.parts.depositing.zones.values()
    own.turn.holds += 1  # its disk hangs, so no record is sent and only renewals tell
    story.publish("ann", {ROAD: 0.8})
    story.load(["keeper"], ROADS[1:], rate=100, seconds=1)
    assert story.ask("keeper", ROAD).outcome.answer.estimate.seconds == 70.0


def test_a_pause_between_asking_and_hearing_does_not_stretch_a_lease():
    story = one_keeper()
    story.impair("ann", delay_s=0.01)
    story.send("keeper", ROAD)
    story.run(0.005)
    story.pause("keeper")
    story.run(1.1)
    said = listen(story)
    story.resume("keeper")
    asked = story.ask("keeper", ROAD)
    assert ("keeper", "ann", Ask) in [(by, to, type(message)) for by, to, message in said]
    assert asked.node == "ann" and asked.outcome.age_ms < 100


def test_a_repeated_answer_has_its_label_judged_anew():
    story = one_keeper()
    story.kill("ann")
    story.run(40)
    first = story.ask("asker", ROAD)
    story.run(0.2)
    second = story.ask("asker", ROAD)
    assert [(one.node, one.degraded) for one in (first, second)] == [("bob", True)] * 2
    assert second.outcome.reason == "expert_lost"
    assert ["bob" in one.visits for one in (first, second)] == [True, False]


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "vouched for"])
def test_a_label_is_kept_on_the_way_through_another_hub(labelled):
    story = town(deposit_s=0, fog=8, phones=0, links="none")
    story.phone("ann", {ROAD: 0.8}, relay=False)
    story.phone("bob", {ROAD: 0.4}, relay=False)
    story.settle()
    if labelled:
        story.kill("ann")
    story.run(40)
    home = min(set(named(story, "f")) - set(keepers(story, ROAD)))
    asked = [story.ask(home, ROAD)]
    for wait_s in 0.22, 0.04:
        story.run(wait_s)
        asked.append(story.ask(home, ROAD))
    expected = ("bob", True) if labelled else ("ann", False)
    assert {(one.node, one.degraded) for one in asked} == {expected}


def test_an_expert_that_delivers_less_than_it_offers_is_passed_over_for_a_lease():
    story = one_keeper()
    story.models["ann"].publish({ROAD: 0.2})  # no keeper hears, so its offer stays at 0.8
    said = listen(story)
    asked = story.load(["asker"], [ROAD], rate=50, seconds=5)
    assert {(one.node, one.outcome.reason) for one in asked} == {("bob", None)}
    assert 1 <= sum(to == "ann" and isinstance(message, Ask) for _, to, message in said) <= 6


def test_a_better_offer_ends_the_keeper_s_lease():
    story = one_keeper()
    assert story.ask("keeper", ROAD).node == "ann"
    story.publish("bob", {ROAD: 0.99})
    story.run(0.1)
    assert story.ask("keeper", ROAD).node == "bob"


def test_with_no_lease_every_question_reaches_the_expert():
    story = one_keeper(lease_s=0)
    assert all("ann" in story.ask("asker", ROAD).visits for _ in range(3))


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("lease_ms", [0, 1, 80])
def test_a_lease_under_an_ask_s_round_trip_is_kept(seed, lease_ms):
    story = Story(Peer, deposit_s=0, seed=seed, links="city")
    story.boxes(["f0"], lease_s=lease_ms / 1000)
    story.phone("ann", {ROAD: 0.9}, dialable=False, capacity=1000)
    story.settle()
    asked = story.load(["f0"], [ROAD], 200, 2)
    assert all(one.vouched for one in asked)
    assert max(one.outcome.age_ms for one in asked) <= lease_ms


def test_a_reply_that_a_newer_one_has_overtaken_is_not_held():
    story, other = one_keeper(), Story.context(7, hour=20)
    story.publish("bob", {other: 0.4})
    story.run(1)
    said, held_up = listen(story), []

    def drops(*_):
        replies = [one for by, _, one in said if by == "bob" and isinstance(one, Reply)]
        said.clear()
        held_up.extend(replies[:1] * (not held_up))
        return any(reply.id == held_up[0].id for reply in replies)

    story.network.drops = drops
    story.send("keeper", ROAD)  # bob is asked for his opinion
    story.run_until(lambda: held_up, 1, step_s=0.001)
    story.models["bob"].seconds = 65.0
    story.publish("bob", {ROAD: 0.4})
    story.send("keeper", other)
    story.run(0.05)
    story.network.drops = None
    tell(story, "bob", "keeper", held_up[0])
    story.run(20)
    assert story.ask("keeper", ROAD).outcome.consensus.seconds > 60.01


def test_a_hop_limit_of_0_repeats_nobody_else_s_answer():
    story = one_keeper()
    assert story.ask("bob", ROAD).node == "ann"
    assert story.ask("bob", ROAD, hop_limit=0).node == "bob"


def test_a_keeper_asked_with_no_hops_repeats_nobody_s_answer():
    story, context = town(deposit_s=0, fog=1, phones=0, seed=1), Story.context(7)
    story.phone("ann", {context: 0.8}, relay=False)
    story.settle()
    assert story.ask("f0", context).node == "ann"
    assert story.ask("f0", context, hop_limit=0).node is None


@pytest.mark.parametrize("lease_ms", [100, 0])
def test_an_answer_to_an_ask_that_has_since_gone_by_a_home_is_no_repeat(lease_ms):
    roads = [Story.context(20 * n) for n in range(12)]
    story = Story(Peer, deposit_s=0, links="none")
    story.boxes((f"f{n}" for n in range(4)), lease_s=lease_ms / 1000)
    story.phone("ann", dict.fromkeys(roads, 0.9), dialable=False)
    story.impair("ann", delay_s=0.02, reordering=0.5, straggle_s=0.02)
    story.settle()
    story.impair("ann", delay_s=0.02, reordering=0.5, straggle_s=0.02, loss=0.1)
    asked = story.load(["f0", "f1", "f2", "f3"], roads, 50, 20)
    vouched = [one.outcome for one in asked if one.vouched]
    assert len(vouched) > 0.8 * len(asked)
    assert max(outcome.age_ms for outcome in vouched) <= lease_ms
    assert all(one.answer.node in one.path for one in vouched if not one.age_ms)
