"""Offers that rise, fall and vanish all the time, while their contexts are being asked."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.keeper import close_enough
from tests.sim.town import named, town

CONTEXTS = [Story.context(segment, hour) for segment in (7, 8, 130, 250) for hour in (8, 9)]


def confidence_for(context, random):
    """Its last digit names the context, so that an answer for another one shows."""
    return (10 * random.randrange(5, 99) + CONTEXTS.index(context)) / 1000


def thousandths(estimate):
    return round(1000 * estimate.confidence)


def best(story, context):
    estimates = (model.estimates.get(context) for model in story.models.values())
    return max((thousandths(estimate) for estimate in estimates if estimate), default=0)


@pytest.mark.parametrize("seed", range(4))
def test_answers_fit_their_questions_and_are_labelled_or_the_best_afterwards(seed):
    story = town(fog=1 + 3 * (seed % 4), phones=0, seed=seed)
    random, asked = story.random, []
    for n in range(10):
        story.phone(f"p{n}", relay=False, dialable=n % 2 == 0)
    story.settle()
    everyone = list(story.devices)
    for step in range(600):
        context = random.choice(CONTEXTS)
        crowded = CONTEXTS.index(context) < 4
        name = random.choice(everyone if crowded else named(story, "p")[:2])
        withdraws = random.random() < (0.2 if crowded else 0.6)
        asked += [(context, story.send(random.choice(everyone), context)) for _ in range(3)]
        story.run(random.random() / 20)
        story.publish(name, {context: 0 if withdraws else confidence_for(context, random)})
        story.run(25 * (step % 200 == 100))
    story.run(10)
    for context, one in asked:
        if one.outcome.answer is not None:
            assert CONTEXTS[thousandths(one.outcome.answer.estimate) % 10] == context

    for wait_s, labels_allowed in (0, True), (270, False):
        story.run(wait_s)
        for context in CONTEXTS:
            for one in [story.ask(name, context) for name in named(story, "f")]:
                answer, reason = one.outcome.answer, one.outcome.reason
                if reason in (None, "unknown"):
                    got = thousandths(answer.estimate) if answer else 0
                    assert got == best(story, context) or close_enough(got, best(story, context))
                else:
                    assert labels_allowed or reason == "timeout"
