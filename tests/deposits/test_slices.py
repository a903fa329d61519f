"""No turn of a keeper's loop grows with its tables. Work is counted in answers handled."""

import gc
from collections import Counter
from functools import partialmethod

import pytest

from hivewise.lab.sim.story import GivenModel
from hivewise.model.context import context_of
from hivewise.pki.identity import key_mark
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.ring import Seating, seating_of
from tests.deposits.operator import roll_out_lease
from tests.deposits.test_pacing import city
from tests.deposits.test_pasts import revoke
from tests.deposits.town import Town

pytestmark = [pytest.mark.source, pytest.mark.long]
VANS = [f"van{n}" for n in range(30)]
KNOWN = [context_of(7, slot) for slot in range(400)]
MIDNIGHT_S = 200


@pytest.fixture
def town():
    """One zone has 12,000 deposited answers, all of which change at a midnight."""
    town = Town(5, links="none")
    for name in VANS:
        model, later = town.rider(name, dict.fromkeys(KNOWN, 0.9), start=False).model, GivenModel()
        later.publish(dict.fromkeys(KNOWN, 0.85))
        model.day, model.coming = 3, [(1_800_000_000 + MIDNIGHT_S, later)]
        town.start(name)
        town.run(1)
    town.settle()
    town.kill(*VANS)
    town.impair(*town.all_boxes, delay_s=0.002)
    return town


@pytest.fixture
def work(town, monkeypatch):
    """For each table and instant."""
    counts = Counter()

    def counted(table, method, held, *more):
        counts[table, town.now, method] += len(held.record.items) + len(held.record.offers)
        return method(table, held, *more)

    for name in "_index", "_unindex", "for_disk", "pass_midnight":
        monkeypatch.setattr(Table, name, partialmethod(counted, getattr(Table, name)))
    return counts


def restart(town):
    town.start(town.keepers()[0])


def refill(town):
    town.wipe(town.keepers()[0])


def a_minute_and_a_midnight(town):
    town.run(MIDNIGHT_S - town.now)


def handover(town):
    town.retire(town.keepers()[0], "f0")


def revocations(town):
    revoke(town, "f0", [key_mark(town.devices[name].alias_key) for name in VANS])


def shorter_lease(town):
    roll_out_lease(town, 60, town.keepers()[:1])


def clock_jump(town):
    town.network.step_clock(town.devices[town.others()[0]], 2.0)


@pytest.mark.parametrize(
    "event",
    [restart, refill, a_minute_and_a_midnight, handover, revocations, shorter_lease, clock_jump],
)
def test_no_turn_handles_a_whole_table(town, work, event):
    event(town)
    town.run(30)
    assert max(work.values(), default=0) <= 3000
    assert sum(work.values()) >= 12_000 or event is clock_jump


def test_a_question_just_after_midnight_has_the_new_figures_before_the_records_do(town):
    box = town.keepers()[0]
    (table,) = [t for t in town.devices[box].router.role.tables.all.values() if t.context_count]
    town.run(MIDNIGHT_S - town.now - 1)
    town.pause(box)
    town.run(2)
    town.resume(box)
    asked = town.send(box, KNOWN[-1])
    assert sum(bool(held.record.coming) for held in table.all_held()) > 20
    assert {offer.confidence for offer in table._rows[KNOWN[-1]].ranking.offers} == {850}
    town.run(0.1)
    assert asked.outcome.answer.estimate.confidence == 0.85


def test_the_garbage_collector_walks_no_deposits_answers(town):
    tables = town.devices[town.keepers()[0]].router.role.tables.all.values()
    helds = [held for table in tables for held in table.all_held() if held.has_figures]
    assert helds and not any(map(gc.is_tracked, helds))


def test_the_garbage_collector_visits_nothing_for_each_deposited_answer():
    town = Town(1)
    town.publish("ann", {context_of(n, slot): 0.5 for n in range(40) for slot in range(50)})
    town.until_receipt("ann", 20)
    tables = town.devices["f0"].router.role.tables.all.values()
    rows = [row for table in tables for row in table._rows.values()]
    parts = [part for row in rows for part in (row, row.deposits)]
    assert len(rows) >= 2000 and not any(map(gc.is_tracked, parts))


def test_many_lists_at_once_take_no_placing_for_each_list_and_zone(monkeypatch):
    story, placings, keepers = city(100, boxes=4), [], Seating.keepers
    authority, tables = story.network.authority, story.devices["f0"].router.role.tables
    for n in range(40):
        authority.sectors[f"box{n}"] = f"s{n % 8}"
        authority.add(f"box{n}")
    monkeypatch.setattr(Seating, "keepers", lambda *given: placings.append(1) or keepers(*given))
    story.hand_list("f0")
    assert len(placings) < 5 * len(tables.all)
    seating = seating_of(authority.current)
    for zone, table in list(tables.all.items())[::7]:
        place, own = story.network.city.place_of[zone], seating.seat_of["f0"]
        lost_at = [
            at for at, hubs in seating.history(1) if own not in keepers(seating, place, hubs, at)
        ]
        assert table.standing.sound_until == min(lost_at, default=0)
