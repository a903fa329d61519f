"""Keepers' disks hold packed records. That format is frozen, and loses nothing of a record."""

from math import inf

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hivewise.model.context import context_of
from hivewise.model.estimate import Estimate, Figures, Lull, Stops, Turn, Weekdays
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage import row
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.hub.storage.packing import (
    contexts_of,
    item_at,
    items_in,
    overlaid,
    pack,
    pack_items,
    place_of,
    unpack,
)
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.messages import Item, Offered, Record
from hivewise.routing.rule import Standing
from tests.deposits.town import Town

PLAIN = Estimate(15.1, 10.6, 21.4, 0.24, 3, 0.0518, -1.416)
OWN = Figures(41.3, 22.5, 82.8, 0.113, 6, 0.415, 0.352, Stops(0.457, 42.5, 12.6, 28.6, 0.265))
RICH = replace(PLAIN, turns=(Turn(9), Turn(-4, OWN)), weekdays=(Weekdays(3, OWN),), jam=True)
ITEMS = [
    Item(1071, 32, (1 << 53) - 1, PLAIN, 739_970),
    Item(1071, 900, 7, replace(PLAIN, stops=OWN.stops), 739_971),  # a tram's
    Item(-(1 << 63), 964, 8, replace(RICH, lull=Lull(1.25, True)), 0),  # a road at any hour
    Item((1 << 64) - 1, 1023, 9, replace(PLAIN, seconds=15.125), 3),  # a class of road in a zone
]
RECORD = Record(
    5, "~ann", b"seal", 77, ITEMS, [Offered(3, 4, 500)], [], 12, [(9000, ITEMS[:1])], 739_972, 6
)
PACKED = bytes.fromhex(
    "969393cd042fd38000000000000000cfffffffffffffffffc46820000000824a0b3cffffffffffff7f00ff42d242"
    "3e43b63878fa84030000834a0b3c0700000000006010ff42d2423e43b63878fac40700000000003c080000000000"
    "6010ff42d2423e43b63878faff0b00000300003c0000000000000020000000000000000000008301c4169195c402"
    "3c61c4024411c40242e6c4024386c4023ba102c47095c0929209c092fc98c4024405c4024349c40245a4c4023b09"
    "06c4023c37c4023bf895c4023c61c4024411c40242e6c4024386c4023ba1c391920398c4024405c4024349c40245"
    "a4c4023b0906c4023c37c4023bf895c4023c61c4024411c40242e6c4024386c4023ba192c4023efdc303c44f95cf"
    "ffffffffffffffffcd03ff099fcb402e400000000000cb4025333333333333cb4035666666666666cb3fceb851eb"
    "851eb803cb3faa858793dd97f6cbbff6a7ef9db22d0ec090c290c0c2c000009e00a0c4047365616c4d9091970304"
    "cd01f400000090900c90ce000b4a8406c200c29192cd23289391cd042fc41a20000000824a0b3cffffffffffff7f"
    "00ff42d2423e43b63878fa80cb4058e00000000000cd025800"
)
OF_0_8_0 = bytes.fromhex(
    "949e05a47e616e6ec4047365616c4d9295cd042f20cf001fffffffffffff9acb402e333333333333cb4025333333"
    "333333cb4035666666666666cb3fceb851eb851eb803cb3faa858793dd97f6cbbff6a7ef9db22d0ec090c2ce000b"
    "4a8295cd042fcd0384079acb402e333333333333cb4025333333333333cb4035666666666666cb3fceb851eb851e"
    "b803cb3faa858793dd97f6cbbff6a7ef9db22d0e95cb3fdd3f7ced916873cb4045400000000000cb402933333333"
    "3333cb403c99999999999acb3fd0f5c28f5c28f690c2ce000b4a8391970304cd01f400000090900c9192cd232891"
    "95cd042f20cf001fffffffffffff9acb402e333333333333cb4025333333333333cb4035666666666666cb3fceb8"
    "51eb851eb803cb3faa858793dd97f6cbbff6a7ef9db22d0ec090c2ce000b4a82ce000b4a8406c200c2cb4058e000"
    "00000000cb4082c00000000000cb0000000000000000"
)


def test_the_format_is_frozen():
    filed, is_old = read_row(PACKED)
    assert (unpack(saved.named(filed, 5, "~ann")), filed.until, filed.lease_s, is_old) == (
        RECORD,
        99.5,
        600,
        False,
    )
    assert pack(RECORD).items.entries == filed.items.entries


def test_a_row_of_0_8_0_is_read_whole():
    record = replace(RECORD, items=ITEMS[:2])
    assert read_row(OF_0_8_0) == (saved.filed(pack(record), 99.5, 600.0), True)


def test_a_usual_answer_takes_26_bytes_and_one_with_stops_about_50():
    def each(estimate):
        return len(encode(pack_items([Item(7, n, n, estimate) for n in range(100)]))) // 100

    assert (each(PLAIN), each(ITEMS[1].estimate)) == (26, 51)


numbers = st.floats(allow_nan=False) | st.floats(-1e6, 1e6).map(lambda x: float(f"{x:.3g}"))
times = numbers | st.sampled_from([0.24, 15.1, 1.0])
wholes = st.integers(-(1 << 63), (1 << 64) - 1) | st.integers(0, 3)
stops = st.none() | st.builds(Stops, numbers, numbers, numbers, numbers, numbers)
figures = times, times, times, times, wholes, numbers, numbers, stops
turns = st.lists(st.builds(Turn, wholes, st.none() | st.builds(Figures, *figures)), max_size=2)
estimates = st.builds(Estimate, *figures, turns.map(tuple)) | st.sampled_from([PLAIN, RICH])
slots, days = st.integers(0, 1030), st.integers(0, 3_652_059)


@given(st.lists(st.builds(Item, wholes, slots, wholes, estimates, days), max_size=5))
def test_any_items_come_back_as_they_were_and_each_context_is_found(items):
    answers = pack_items(items)
    assert items_in(answers) == items
    for place, context in enumerate(contexts_of(answers)):
        assert context is None or place_of(answers, context) == place


sound = st.builds(Item, st.integers(0, 3), st.integers(0, 2), wholes, estimates, days)
each_once = st.lists(sound, max_size=6, unique_by=lambda item: (item.segment, item.slot))


@given(each_once, each_once)
def test_a_midnights_answers_take_the_place_of_the_old_ones_and_keep_their_days(old, later):
    def served(answers):
        contexts = enumerate(contexts_of(answers))
        return {context: item_at(answers, n) for n, context in contexts if context is not None}

    before, new = served(pack_items(old)), served(pack_items(later))
    answers, changed = overlaid(pack_items(old), pack_items(later))
    kept = {context: item for context, item in before.items() if context not in changed}
    dated = {c: replace(item, day=before.get(c, item).day) for c, item in new.items()}
    assert changed == {context_of(item.segment, item.slot) for item in later}
    assert served(answers) == kept | dated


def test_an_unsound_answer_is_never_served_and_a_context_only_once():
    items = [Item(7, 1, n, replace(PLAIN, seconds=s)) for n, s in enumerate([inf, 9.0, 8.0])]
    answers = pack_items([*items, Item(7, 1025, 1, PLAIN)])
    assert contexts_of(answers) == [None, context_of(7, 1), None, None]
    assert item_at(answers, place_of(answers, context_of(7, 1))) == items[1]


@pytest.mark.source
def test_only_the_contexts_that_were_last_judged_have_objects(monkeypatch):
    monkeypatch.setattr(row, "MOST_RANKED", 100)
    table, contexts = Table(1, Standing(0.0, True), 4), [context_of(7, n) for n in range(50)]
    for n in range(10):
        items = [Item(7, slot, n, PLAIN) for slot in range(50)]
        table.put(pack(Record(1, f"~{n}", b"", 1, items)), 1000.0).told_at = 0.0
    assert not any(one.ranking for one in table._rows.values())
    for context in 2 * contexts:
        assert [one.answer.version for one in table.ranking(context, 0.0)] == list(range(10))
        assert sum(one.ranking is not None for one in table._rows.values()) <= 6


@pytest.mark.parametrize("converted", [0, 1, 2])
def test_a_disk_whose_conversion_was_cut_off_opens_whole_and_is_converted(converted):
    town = Town(1)
    town.run(5)
    town.kill("f0", "ann", "bob")
    shelf = town.devices["f0"].shelf
    rows = {key: read_row(data)[0] for key, data in shelf.items() if key[:1] == saved.RECORD}
    deposits = {key: one for key, one in rows.items() if one.items}
    for key, one in list(deposits.items())[converted:]:
        shelf[key] = encode(
            saved.Shelved(unpack(saved.packed_in(one, key)), one.until, one.lease_s)
        )
    town.start("f0")
    town.run(20)
    assert len(deposits) == 2 and town.says("f0")[0] == "ann"
    for key, one in deposits.items():
        now, is_old = read_row(shelf[key])
        assert (now.items, now.head, is_old) == (one.items, one.head, False)
