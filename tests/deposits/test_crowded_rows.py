"""A keeper ranks few of a busy road's riders at a time, but forgets none."""

from random import Random

import pytest

from hivewise.model.context import split
from hivewise.model.estimate import Turn
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.messages import Item, Record
from hivewise.routing.rule import Standing
from tests.deposits.crowds import ROAD, crowd, figures


def test_of_thousands_it_sorts_only_the_surest_the_newest_and_each_turns_own():
    random, left, table = Random(1), (Turn(23),), Table(1, Standing(0.0, True), 4)
    many = [(figures(60, random.randint(200, 800) / 1000, 24, left), 1) for _ in range(3000)]
    rare = [
        (figures(60, 0.9, 3), 1),
        (figures(60, 0.1, 3), 2),
        (figures(60, 0.1, 3, (Turn(8),)), 1),
    ]
    for n, (estimate, day) in enumerate(rare + many):
        record = Record(1, f"~{n}", b"", 1, [Item(*split(ROAD), 1, estimate, day)])
        table.put(pack(record), 1000.0).told_at = 0.0
        assert len(table._rows[ROAD].front()) < 200
    assert {offer.node for offer in table.ranking(ROAD, 0.0)} >= {"~0", "~1", "~2"}
    confidences = sorted([round(1000 * estimate.confidence) for estimate, _ in rare + many])
    for _ in range(300):
        best = table.ranking(ROAD, 0.0)[0]
        assert best.confidence == confidences.pop()
        table.remove(best.held)
    for held in table.all_held():
        table.remove(held)
    assert not table.context_count


@pytest.mark.long
def test_when_the_best_of_a_hundred_withdraw_it_answers_for_the_rest_though_they_sleep():
    story = crowd([{"confidence": (900 - 5 * n) / 1000} for n in range(100)])
    story.pause(*[f"p{n}" for n in range(80, 100)])
    for n in range(80):
        story.publish(f"p{n}", {ROAD: 0})
    story.run(10)
    asked = story.ask("f0", ROAD)
    assert asked.vouched and asked.node == "p80"
