"""Keepers compare digests, so one that returns is told only of what differs, zone by zone."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hivewise.model.context import context_of
from hivewise.model.estimate import Estimate, Turn
from hivewise.routing.hub.messages import Changes, Fetched
from hivewise.routing.hub.storage import change_log, sliced_work
from hivewise.routing.hub.storage.buckets import Buckets
from hivewise.routing.hub.storage.packing import is_well_formed, pack, unpack
from hivewise.routing.hub.storage.table import Held, Table
from hivewise.routing.messages import Item, Record
from hivewise.routing.records import seal_of
from hivewise.routing.rule import Standing
from tests.deposits.town import Town
from tests.sim.town import listen

SAID = Estimate(60.0, 45.0, 80.0, 0.5, 12, 0.05, -1.0)
ZONES, EACH = 3, 400


def deposit(town, box, riders, number=1):
    """Straight into that keeper's tables, one record in each zone."""
    city, tables = town.network.city, town.devices[box].router.role.tables

    def take(_):
        for zone in city.zones[-ZONES:]:
            road = next(iter(city.in_zone(zone))).segment
            for n in riders:
                items = [Item(road, 5, number, SAID)]
                record = Record(zone, f"~{n:014x}", seal_of(1, zone) * 3, number, items)
                tables.take(tables.kept(zone), record, 9000.0, tables.checked_by)

    town.network.call(town.devices[box], take)


def numbers(town, box):
    tables = town.devices[box].router.role.tables.all.values()
    return {(one.zone, one.node): one.number for table in tables for one in table.all_held()}


def letters(said, kind, by):
    bodies = [getattr(one, "body", None) for sender, _, one in said if sender == by]
    return [one for one in bodies if isinstance(one, kind)]


@pytest.fixture
def town():
    town = Town(2, links="none")
    deposit(town, "f0", range(EACH))
    town.run(10)
    assert len(numbers(town, "f1")) >= ZONES * EACH
    return town


def test_a_keeper_that_returns_is_told_only_of_the_buckets_that_differ(town):
    town.kill("f1")
    deposit(town, "f0", [7], number=2)
    said = listen(town)
    town.start("f1")
    town.run(10)
    assert numbers(town, "f1") == numbers(town, "f0")
    for box in "f0", "f1":
        # Its first pull is for the clock too, without which it cannot read its disk.
        pages = [len(one.heads) for one in letters(said, Changes, box) if one.heads]
        assert sum(pages[box == "f0" :]) < ZONES * EACH / 8
    fetched = [packed.head for one in letters(said, Fetched, "f0") for packed, _ in one.records]
    assert [head.number for head in fetched if head.node == f"~{7:014x}"] == [2] * ZONES
    assert len(fetched) < 10


@pytest.mark.source
def test_it_vouches_in_one_zone_while_it_has_yet_to_read_another(town, monkeypatch):
    monkeypatch.setattr(sliced_work, "SLICE", 4)
    monkeypatch.setattr(sliced_work, "SOONEST_S", 0.02)
    town.start("f1")
    tables, city = town.devices["f1"].router.role.tables, town.network.city
    first, *_, last = city.zones[-ZONES:]
    town.run_until(
        lambda: tables.kept(first) and tables.kept(first).standing.is_whole(town.now), 20
    )
    assert tables.kept(first).record_count == EACH > tables.kept(last).record_count
    assert not tables.kept(last).standing.is_whole(town.now)
    for zone, path in (first, ["f1"]), (last, ["f1", "f0"]):
        asked = town.ask("f1", context_of(next(iter(city.in_zone(zone))).segment, 5))
        assert asked.outcome.answer and asked.path == path


@pytest.mark.source
def test_a_fellow_that_is_further_behind_than_the_log_reaches_misses_nothing(monkeypatch):
    monkeypatch.setattr(change_log, "LENGTH", 16)
    town = Town(2, links="none")
    for number in 1, 2:
        deposit(town, "f0", range(100), number)
        town.run(6)
        assert numbers(town, "f1") == numbers(town, "f0")


def test_changes_that_come_while_a_wiped_keeper_fills_reach_it_before_it_is_whole(town):
    town.impair("f0", "f1", delay_s=0.05)
    town.wipe("f1")
    tables, zone = town.devices["f1"].router.role.tables, town.network.city.zones[-1]
    town.run_until(lambda: tables.kept(zone) and tables.kept(zone).record_count, 20, 0.01)
    assert tables.kept(zone).record_count < EACH
    deposit(town, "f0", range(EACH), number=2)
    town.run_until(lambda: tables.kept(zone).standing.is_whole(town.now), 20, 0.01)
    assert [one.number for one in tables.kept(zone).all_held() if one.has_figures] == [2] * EACH


riders = st.dictionaries(st.integers(0, 300), st.integers(1, 2), max_size=200)


@given(riders, riders, st.integers(0, 1 << 22))
def test_every_record_that_a_fellow_lacks_is_in_a_bucket_that_differs(mine, theirs, first_spot):
    def buckets_of(numbers):
        buckets = Buckets()
        for n, number in numbers.items():
            buckets.add(Held(pack(Record(1, f"~{n}", b"", number)), 1.0))
        return buckets

    own, mine = buckets_of(theirs | mine), theirs | mine
    told = list(own.differing(buckets_of(theirs).digests(), first_spot))
    lacked = [own.find(f"~{n}") for n in mine if mine[n] != theirs.get(n)]
    assert {one for one in lacked if one.spot >= first_spot} <= set(told)
    assert [one.spot for one in told] == sorted(one.spot for one in told)
    assert not list(own.differing(own.digests(), 0))


@given(st.lists(st.tuples(st.integers(0, 77), st.integers(0, 255)), max_size=3), st.integers(0, 78))
def test_a_damaged_packed_record_is_refused_or_does_no_harm(flips, length):
    odd = replace(SAID, turns=(Turn(3),)), replace(SAID, seconds=60.125)
    items = [Item(7, slot, 1, said) for slot, said in enumerate([SAID, *odd])]
    packed = pack(Record(1, "~ann", b"", 1, items))
    assert is_well_formed(packed)
    entries = bytearray(packed.items.entries)
    for at, byte in flips:
        entries[at] = byte
    for cut in entries, entries[:length]:
        damaged = replace(packed, items=replace(packed.items, entries=bytes(cut)))
        if is_well_formed(damaged):
            table = Table(1, Standing(0.0, True), 4)
            (held := table.put(damaged, 1000.0)).told_at = 0.0
            for context in table.contexts():
                (offer,) = table.ranking(context, 0.0)
                assert offer.answer.estimate.seconds > 0 and 0 <= offer.confidence <= 1000
            assert len(unpack(table.for_disk(held)).items) == len(cut) // 26
            table.remove(held)
