"""A keeper holds the figures of few of a busy road's riders, and knows what it has dropped."""

from random import Random

import pytest

from hivewise.model.context import split
from hivewise.model.estimate import Turn
from hivewise.routing.hub.table import Table
from hivewise.routing.messages import Item, Record
from hivewise.routing.rule import Standing
from tests.deposits.crowds import ROAD, crowd, figures


def filled(estimates):
    table = Table(1, Standing(0.0, True), 4)
    for n, (estimate, day) in enumerate(estimates):
        table.put(Record(1, f"~{n}", b"", 1, [Item(*split(ROAD), 1, estimate, day)]), 1000.0)
        table.lapsed(0.0)
    return table


def test_of_thousands_it_holds_the_surest_the_newest_and_each_turns_own():
    random, left = Random(1), (Turn(23),)
    many = [(figures(60, random.randint(200, 800) / 1000, 24, left), 1) for _ in range(3000)]
    rare = [
        (figures(60, 0.9, 3), 1),
        (figures(60, 0.1, 3), 2),
        (figures(60, 0.1, 3, (Turn(8),)), 1),
    ]
    table = filled(rare + many)
    row = table.rows[ROAD]
    assert row.offers.keys() >= {"~0", "~1", "~2"}
    assert len(row.offers) == sum(len(held.record.items) for held in table.held.values()) < 150
    dropped = [one.confidence for held in table.resifted() for one in held.record.offers]
    assert (len(dropped), max(dropped)) == (3003 - len(row.offers), table.best_sifted(ROAD))
    for held in list(table.held.values()):
        table.remove(held)
    assert not table.rows


@pytest.mark.long
def test_when_all_that_it_kept_are_withdrawn_it_labels_until_the_dropped_are_renewed():
    story = crowd([{"confidence": (900 - n) / 1000} for n in range(100)], deposit_s=1000)
    story.run(70)
    (row,) = [t.rows[ROAD] for t in story.devices["f0"].router.role.tables.all.values() if t.rows]
    story.publish("asker", {ROAD: 0.1})
    for node in list(row.offers):
        story.publish(story.resolve(node, ROAD), {ROAD: 0})
    story.run(5)
    asked = story.ask("f0", ROAD)
    assert (asked.node, asked.outcome.reason) == ("asker", "expert_lost")
    story.run(400)
    later = story.ask("f0", ROAD)
    assert later.vouched
    assert later.outcome.answer.estimate.confidence == asked.outcome.best_confidence
