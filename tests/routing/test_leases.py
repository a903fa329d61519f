"""An answer is repeated for a second at most, with its true age, however it got there."""

from hivewise.lab.sim.story import Story
from hivewise.routing.joining import FEW_HUBS
from hivewise.routing.messages import Reply
from hivewise.routing.peer import Peer
from tests.sim.town import named, town

ROAD = Story.context(7)


def one_keeper(lease_s=1.0):
    story = Story(Peer, links="none")
    story.fog("keeper", lease_s=lease_s)
    for name, knows in ("ann", {ROAD: 0.8}), ("bob", {ROAD: 0.4}), ("asker", {}):
        story.phone(name, knows, relay=False, dialable=False, lease_s=lease_s)
    story.settle()
    return story


def test_no_chain_of_relays_stretches_an_answer_s_age():
    """Each of the expert's answers has its own version, which tells when it was made."""
    story, made_s = town(fog=FEW_HUBS + 16, phones=30, relay=False), {}
    story.phone("ann", {ROAD: 0.8}, relay=False)
    story.settle()

    def note_answer(sender, _, message):
        if sender == "ann" and isinstance(message, Reply):
            made_s[message.answer.version] = story.now
            story.models["ann"].version += 1

    story.on_sent = note_answer
    asked = story.load(named(story, "p"), [ROAD], rate=60, seconds=10)
    answered = [one for one in asked if one.outcome.answer]
    for one in answered:
        true_age_ms = 1000 * (one.asked_s - made_s[one.outcome.answer.version])
        assert true_age_ms - 3 <= one.outcome.age_ms <= 1000  # each relay may round down
    assert sum(one.outcome.age_ms > 0 for one in answered) > len(asked) / 2
    assert any(len(one.visits) > 2 and one.outcome.age_ms for one in answered)


def test_a_pause_between_asking_and_hearing_does_not_stretch_a_lease():
    story = one_keeper()
    story.impair("ann", delay_s=0.01)
    story.send("keeper", ROAD)
    story.run(0.005)
    story.pause("keeper")
    story.run(1.1)
    story.resume("keeper")
    assert story.ask("keeper", ROAD).visits == ["keeper", "ann"]


def test_a_degraded_answer_keeps_its_label_and_is_repeated_for_a_quarter_as_long():
    story = one_keeper()
    story.kill("ann")
    story.run(40)
    first = story.ask("asker", ROAD)
    story.run(0.2)
    second = story.ask("asker", ROAD)
    story.run(0.06)
    third = story.ask("asker", ROAD)
    assert {one.outcome.reason for one in (first, second, third)} == {"expert_lost"}
    assert ["bob" in one.visits for one in (first, second, third)] == [True, False, True]


def test_a_better_offer_ends_the_keeper_s_lease():
    story = one_keeper()
    assert story.ask("keeper", ROAD).node == "ann"
    story.publish("bob", {ROAD: 0.99})
    story.run(0.1)
    assert story.ask("keeper", ROAD).node == "bob"


def test_with_no_lease_every_question_reaches_the_expert():
    story = one_keeper(lease_s=0)
    assert all("ann" in story.ask("asker", ROAD).visits for _ in range(3))


def test_a_hop_limit_of_0_repeats_nobody_else_s_answer():
    story = one_keeper()
    assert story.ask("bob", ROAD).node == "ann"
    assert story.ask("bob", ROAD, hop_limit=0).node == "bob"
