"""A hub that goes on leaving a new offer out of its consensus is found."""

import pytest

from tests.check.test_news import pooled


def ask_after_a_new_offer(run, times_s, pooled_at_s=None, better=0, **new):
    best = run.offer("b", 0.8)
    others = [run.offer(name, 0.75, seconds=61 + n) for n, name in enumerate("def"[:better])]
    run.observe("c", 3, at_s=20)
    newest = run.publish("c", **{"confidence": 0.7, "seconds": 66} | new, at_s=20)
    for at_s in times_s:
        panel = [best, *others, *[newest] * (at_s == pooled_at_s)]
        run.ask(at_s, best, **pooled(*panel))


def unpooled(run, times_s, **story):
    ask_after_a_new_offer(run, times_s, **story)
    return run.check()["warnings"]["unpooled_offer"]["count"]


@pytest.mark.parametrize(
    ("story", "count"),
    [
        ({"times_s": [31.1, 32.1, 33.1]}, 3),
        ({"times_s": [31.1, 32.1, 33.1], "better": 2}, 3),
        ({"times_s": [31.1, 32.1, 33.1], "better": 3}, 0),
        ({"times_s": [31.1, 32.1, 33.1], "pooled_at_s": 32.1}, 0),
        ({"times_s": [30.9, 32.1, 33.1]}, 0),
        ({"times_s": [31.1, 31.2, 31.3]}, 0),
    ],
    ids=["second best", "fourth", "fifth", "pooled once", "within 10 s", "while it is fetched"],
)
def test_a_new_offer_among_the_best_four_must_join_the_consensus(run, story, count):
    assert unpooled(run, **story) == count


def test_one_that_is_heard_and_outvoted_need_not(run):
    assert not unpooled(run, [31.1, 32.1, 33.1], pooled_at_s=31.1, better=2, seconds=600)


def test_nor_need_one_that_is_cut_off(run):
    run.event(1, "partition", "c")
    assert not unpooled(run, [31.1, 32.1, 33.1])


def test_rare_questions_after_a_cut_are_judged_too(run):
    run.event(1, "partition", "c")
    run.event(2, "heal", "c")
    assert unpooled(run, [32, 42, 52]) == 3
