"""A keeper's work as records, riders and routes grow. It is counted in answers read."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.context import context_of, split
from hivewise.routing.hub.answer import cache
from hivewise.routing.hub.storage import held, packing
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.messages import Ask, Item, Offered, Record, Reply
from hivewise.routing.params import TRUST_S
from hivewise.routing.rule import Standing
from tests.deposits.crowds import figures
from tests.deposits.town import ROAD, Town
from tests.sim.town import tell

pytestmark = pytest.mark.source
DAY = 740_003


def counting(monkeypatch, owner, name, count):
    real = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: count(*given) or real(*given))


def table_of(town, box="f0"):
    return town.devices[box].router.role.tables.kept(town.network.city.zone_of[7])


@pytest.mark.parametrize("roads", [3, 30])
def test_a_change_to_a_large_deposit_decodes_none_again_and_moves_only_its_own_row(
    roads, monkeypatch
):
    table, work = Table(1, Standing(0.0, True), 4), Counter()
    items = [Item(road, n, 1, figures(), DAY) for road in range(roads) for n in range(100)]
    counting(monkeypatch, held, "_read_items", lambda _: work.update(["decoded"]))
    for node in "~ann", "~bob":
        table.for_disk(table.put(pack(Record(1, node, b"", 1, items)), 1000.0))
    counting(monkeypatch, Table, "_row", lambda *_: work.update(["rows"]))
    items[150] = Item(1, 50, 2, figures(90), DAY)
    table.for_disk(table.put(pack(Record(1, "~ann", b"", 2, items)), 1000.0))
    assert work == {"rows": 1}
    assert table.offer_by("~ann", context_of(1, 50)).answer.version == 2


def test_a_rider_who_has_just_driven_a_popular_road_changes_with_no_look_at_the_rest(monkeypatch):
    table, looks = Table(1, Standing(0.0, True), 4), []

    def deposit(rider, seconds, day):
        item = Item(7, 1, day, figures(seconds, 0.9 - rider / 1000), day)
        table.for_disk(table.put(pack(Record(1, f"~{rider}", b"", day, [item])), 1000.0))

    for rider in range(300):
        deposit(rider, 55 + rider % 11, DAY)
    deposit(200, 60, DAY + 1)
    counting(monkeypatch, packing, "times_at", lambda *_: looks.append(1))
    deposit(200, 61, DAY + 2)
    assert len(looks) == 1


@pytest.mark.parametrize("seed", range(10))
def test_a_table_that_was_changed_in_place_ranks_as_a_new_one_would(seed):
    """Records come in any order of their answers, and some are large."""
    random, table, last = Random(seed), Table(1, Standing(0.0, True), 4), {}
    slots = random.choice([5, 400])
    for number in range(1, 12):
        node, some = f"~{random.randrange(3)}", random.sample(range(slots), slots * 4 // 5)
        said = [figures(confidence=random.choice([0.5] * 5 + [0.7])) for _ in some]
        items = [Item(7, slot, 1, one, DAY) for slot, one in zip(some, said, strict=True)]
        last[node] = pack(Record(1, node, b"", number, items))
        table.put(last[node], 1000.0).told_at = 0.0
        table.ranking(context_of(7, random.randrange(slots)), 0.0)
    fresh = Table(1, Standing(0.0, True), 4)
    for packed in last.values():
        fresh.put(packed, 1000.0).told_at = 0.0
    assert set(table.contexts()) == set(fresh.contexts())
    for context in fresh.contexts():
        old, new = ([o.answer for o in one.ranking(context, 0.0)] for one in (table, fresh))
        assert old == new != []


@pytest.mark.parametrize("offers", [100, 800])
def test_a_reply_of_a_live_expert_costs_the_same_whatever_else_it_offers(offers, monkeypatch):
    town, known = Town(2, links="none"), [context_of(7, slot) for slot in range(offers)]
    town.publish("f1", dict.fromkeys(known, 0.9))
    town.run(5)
    looked_up = []
    counting(monkeypatch, Table, "offer_by", lambda *_: looked_up.append(1))
    legs = town.send_route("f0", known[:20])
    town.run(0.4)
    assert {leg.node for leg in legs} == {"f1"} and len(looked_up) <= len(legs)


def with_riders(riders, legs, midnight_s=None):
    """The surest rider of each leg is another. All lose some confidence at the midnight."""
    town, random = Town(1, links="none"), Random(riders)
    tables, best = town.devices["f0"].router.role.tables, [0.0] * len(legs)
    for n in range(riders):
        sure = [random.randint(300, 900) / 1000 for _ in legs]
        best = list(map(max, best, sure))
        items, later = (
            [Item(7, slot, 1, figures(60, round(one - fall, 3))) for slot, one in enumerate(sure)]
            for fall in (0, 0.05)
        )
        coming = [] if midnight_s is None else [(1000 * (9000 - midnight_s), later)]
        record = Record(table_of(town).zone, f"~{n}", bytes(8), 1, items, coming=coming)
        tables.filing.take(table_of(town), record, 9000.0, tables.checked_by)
    return town, best


def read_in_each_turn(town, monkeypatch):
    work = Counter()
    counting(
        monkeypatch, packing, "item_at", lambda *_: work.update([town.devices["f0"].agenda.now])
    )
    return work


def confidences(town, legs):
    asked = town.send_route("cat", legs)
    town.run(0.4)
    return [one.outcome.answer.estimate.confidence for one in asked]


@pytest.mark.parametrize("riders", [120, pytest.param(1200, marks=pytest.mark.long)])
@pytest.mark.parametrize("calm_s", [0, 3], ids=["just filed", "later"])
def test_no_turn_reads_all_the_riders_of_a_route(riders, calm_s, monkeypatch):
    legs = [context_of(7, slot) for slot in range(20)]
    town, best = with_riders(riders, legs)
    work = read_in_each_turn(town, monkeypatch)
    town.run(calm_s)
    before = work.total()
    assert confidences(town, legs) == best
    assert max(work.values()) <= 1500
    assert not calm_s or work.total() - before <= 150 * len(legs)


@pytest.mark.parametrize("riders", [300, pytest.param(3000, marks=pytest.mark.long)])
def test_a_question_at_midnight_reads_only_the_front(riders, monkeypatch):
    legs = [context_of(7, slot) for slot in range(4)]
    town, best = with_riders(riders, legs, midnight_s=5)
    town.run(4)
    table, work = table_of(town), read_in_each_turn(town, monkeypatch)
    after = [round(1000 * one) - 50 for one in best]
    midnight = town.devices["f0"].agenda.now + 1.5
    assert [table.ranking(one, midnight)[0].confidence for one in legs] == after
    assert work.total() <= 2 * 150 * len(legs)
    town.run(5)
    assert [round(1000 * one) for one in confidences(town, legs)] == after
    assert max(work.values()) <= 1500


def test_stopped_live_experts_take_nobodys_place():
    town = Town(1, links="none", live=True)
    table, tables = table_of(town), town.devices["f0"].router.role.tables
    like = table.held(town.ask("cat", ROAD).outcome.answer.node).record
    town.publish("ann", {ROAD: 0.3})
    town.publish("bob", {ROAD: 0})
    town.models["ann"].estimates[ROAD] = figures(confidence=0.3, count=3)
    town.start("ann")
    town.run(3)
    for n in range(60):
        offers = [Offered(*split(ROAD), 900, 24, 0, DAY)]
        record = replace(like, node=f"~gone{n}", offers=offers)
        tables.filing.take(table, record, 200.0, tables.checked_by)
    town.said_for(10)
    assert town.said_for(3) == {("ann", "expert_lost")}


def test_all_of_a_boxs_zones_share_one_budget_of_replies(monkeypatch):
    monkeypatch.setattr(cache, "MOST_KEPT", 50, raising=False)
    town = Town(1, links="none")
    for segment in range(8, 208, 20):
        town.send_route("cat", [context_of(segment + n, 1) for n in range(20)])
        town.run(0.4)
    tables = town.devices["f0"].router.role.tables.all.values()
    assert sum(len(table.replies) for table in tables) == 50


def test_an_asker_remembers_no_refusal_and_forgets_answers_a_few_at_a_time():
    town, legs = Town(1, links="none"), [context_of(8, slot) for slot in range(40)]
    town.publish("ann", dict.fromkeys(legs[:30], 0.8))
    town.run(2)
    town.send_route("cat", legs)
    town.run(TRUST_S + 1)
    given = lambda: len(town.devices["cat"].router._asking._given)  # noqa: E731
    assert given() == 30
    town.ask("cat", legs[-1])
    assert 20 < given() < 30
    town.send_route("cat", legs[30:])
    town.run(0.4)
    assert given() == 0


def test_a_resent_ask_does_not_queue_a_large_reply_again():
    town, known = Town(2, links="none"), [context_of(8, slot) for slot in range(60)]
    town.publish("f1", dict.fromkeys(known, 0.9))
    town.run(5)
    replies = []
    town.devices["f0"].router.parts.links.endpoint.handlers[Reply] = lambda _, r: replies.append(r)
    for _ in range(3):
        tell(town, "f0", "f1", Ask(5, 400, 8, 0, digest=0))
        town.run(0.1)
    assert [len(one.items) for one in replies] == [60]
