"""A hub whose processor is full of questions has phones keep the surplus to themselves."""

from collections import Counter

from hivewise.routing.messages import Question, Reply
from tests.sim.town import SPARE, any_seed, listen, named, shares, town

pytestmark = any_seed


def one_box(seed, **settings):
    story = town(fog=1, phones=8, seed=seed, relay=False, **settings)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    story.settle()
    return story


def test_a_box_that_is_asked_too_much_goes_on_answering_and_then_serves_all(seed):
    """It can serve about 170 questions a second, and is asked 600."""
    story = one_box(seed, capacity=200)
    story.set_speed("f0", speed=0.01)
    asked = story.load(named(story, "p"), [SPARE], 600, 16)[-600 * 4 :]
    sent = [one for one in asked if one.outcome.reason != "busy" or len(one.visits) > 1]
    assert 4 * 130 < sum(one.node == "ann" for one in asked) > 0.9 * len(sent)
    story.load(named(story, "p"), [SPARE], 20, 8)
    assert shares(story.load(named(story, "p"), [SPARE], 20, 2))["ann"] == 1


def test_a_box_that_is_slow_for_another_reason_gives_out_no_shares(seed):
    story = one_box(seed)
    story.devices["f0"].agenda.waited_s = 0.09
    said = listen(story)
    assert shares(story.load(["p0"], [SPARE], 100, 3))["ann"] > 0.97
    assert not any(one.gap_ms for _, _, one in said if isinstance(one, Reply))


def test_a_phone_that_held_back_asks_freely_soon_after_it_meets_a_hub_with_room(seed):
    story = one_box(seed)
    story.devices["f0"].agenda.waited_s = 0.6
    story.load(["p0"], [SPARE], 200, 4)
    story.devices["f0"].agenda.waited_s = 0
    asked = story.load(["p0"], [SPARE], 200, 8)
    first = next(n for n, one in enumerate(asked) if one.node)
    assert shares(asked[first + 4 * 200 :])["ann"] > 0.97


def test_of_many_questions_to_a_silent_hub_only_the_first_few_are_resent(seed):
    story = one_box(seed)
    story.ask("p0", SPARE)
    story.run(0.5)  # a hub whose last packet is still on its way is not yet silent
    story.pause("f0")
    said = listen(story)
    for _ in range(20):
        story.send("p0", SPARE)
    story.run(0.4)
    tries = Counter(one.id for _, _, one in said if isinstance(one, Question))
    assert len(tries) == 20 and 1 <= sum(count > 1 for count in tries.values()) <= 3


def test_a_phone_that_holds_back_still_answers_from_its_own_model_when_told_to(seed):
    story = one_box(seed)
    story.devices["f0"].agenda.waited_s = 0.6
    story.load(["ann"], [story.context(1)], 50, 6)
    assert story.ask("ann", SPARE, hop_limit=0).node == "ann"


def test_shares_that_one_stall_began_end_though_the_box_stays_over_half_full(seed):
    story = one_box(seed, capacity=600)
    said = listen(story)

    def ask(seconds):
        said.clear()
        for _ in range(400 * seconds):
            story.send(story.random.choice(named(story, "p")), SPARE)
            story.run(story.random.expovariate(400))
        return any(one.gap_ms for _, _, one in said if isinstance(one, Reply))

    story.devices["f0"].agenda.waited_s = 0.09
    assert not ask(1)  # a wait alone is no surplus
    story.set_speed("f0", speed=0.005)
    assert ask(1)
    story.set_speed("f0", speed=1)
    ask(13)
    assert not ask(1)
