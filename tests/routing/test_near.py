"""The near table holds the best few offers, and allows for every better one that it has lost."""

from random import Random

import pytest

from hivewise.links.agenda import Agenda
from hivewise.model.context import context_of, slot_of
from hivewise.routing.near import BAR_S, DOUBT_S, EXPERTS, UNHEARD_S, NearTable

ROAD = context_of(7, slot_of("weekday", 8, "clear"))
ZONE_OF = {7: 70, 8: 80}


@pytest.fixture
def agenda():
    return Agenda(1000.0)


@pytest.fixture
def near(agenda):
    return NearTable(agenda)


@pytest.mark.parametrize("seed", range(10))
def test_no_standing_offer_beats_both_the_table_and_its_doubts(seed, near):
    random, contexts = Random(seed), [ROAD, ROAD + 4, ROAD + 256]
    standing = {context: {} for context in contexts}
    for _ in range(500):
        name, context = f"p{random.randrange(9)}", random.choice(contexts)
        if random.random() < 0.2:
            cleanly = random.random() < 0.5
            near.part(name, cleanly)
            for offers in standing.values() if cleanly else ():
                offers.pop(name, None)
        else:
            standing[context][name] = random.choice([0, 1, 1, 1]) * random.randrange(1, 1001)
            near.offer(name, context, standing[context][name])
        for context, offers in standing.items():
            row = near.rows.get(context, [])
            assert row == sorted(row, reverse=True) and len(row) <= EXPERTS
            assert all(offers[whose] == confidence for confidence, whose in row)
            allowed_for = max(near.doubted(context), row[0][0] if row else 0)
            assert allowed_for >= max(offers.values(), default=0)
        in_rows = {(whose, context) for context, row in near.rows.items() for _, whose in row}
        assert in_rows == {(whose, c) for whose, held in near.held.items() for c in held}


def test_the_weakest_of_five_is_told_and_the_fourth_sets_the_bar(near):
    losers = [near.offer(name, ROAD, 100 * n) for n, name in enumerate("abcde", start=1)]
    assert losers == [None, None, None, None, "a"] and near.bar(ROAD) == 200
    assert near.offer("f", ROAD, 150) == "f"


def test_a_vanished_expert_is_doubted_for_two_minutes_and_then_forgotten(near, agenda):
    near.offer("ann", ROAD, 800)
    near.part("ann", cleanly=False)
    agenda.now += 120
    assert near.doubted(ROAD) == 800
    agenda.now += DOUBT_S - 120
    near.expire()
    assert near.doubted(ROAD) == near.doubt_count == 0


def test_a_goodbye_or_a_new_offer_leaves_no_doubt(near):
    for name in "ann", "bob":
        near.offer(name, ROAD, 800)
        near.part(name, cleanly=name == "ann")
    near.offer("bob", ROAD, 300)
    near.doubt("bob", ROAD, 900, DOUBT_S)
    assert near.doubted(ROAD) == 0


def test_a_fallen_bar_is_doubted_for_as_long_as_runners_up_believe_it(near, agenda):
    for name in "abcd":
        near.offer(name, ROAD, 500)
    for name in "abcd":
        near.part(name, cleanly=True)
    agenda.now += BAR_S
    assert near.doubted(ROAD) == 500 and near.emptied == {ROAD}


def test_a_reply_does_not_undo_a_newer_offer(near):
    near.offer("ann", ROAD, 900)
    near.lower("ann", ROAD, promised=800, delivered=100)
    assert near.rows[ROAD] == [(900, "ann")]
    near.lower("ann", ROAD, promised=900, delivered=100)
    assert near.rows[ROAD] == [(100, "ann")]


def test_the_nearest_known_context_is_on_the_same_road(near):
    for context in ROAD + 4, ROAD + 12, ROAD + 256:
        near.offer("ann", context, 500)
    assert near.nearest_known(ROAD) == ROAD + 4
    near.offer("ann", ROAD + 4, 0)
    assert near.nearest_known(ROAD) == ROAD + 12
    near.offer("ann", ROAD + 12, 0)
    assert near.nearest_known(ROAD) is None


def test_a_zone_is_handed_over_whole_and_dropped_whole(near, agenda):
    for name, context in ("ann", ROAD), ("bob", ROAD), ("ann", ROAD + 256):
        near.offer(name, context, 500)
    near.part("bob", cleanly=False)
    agenda.now += 100
    claims = near.claims(ZONE_OF, [70])[70]
    assert list(claims.values()) == [[(ROAD, 500)]] * 2
    assert dict(claims.keys()) == pytest.approx({"ann": UNHEARD_S, "bob": DOUBT_S - 100}, abs=1)
    near.drop(ZONE_OF, {70})
    assert near.held == {"ann": {ROAD + 256}} and not near.doubt_count
    assert near.nearest_known(ROAD) is None
