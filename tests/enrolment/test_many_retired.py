"""What 100,000 retired keys cost a box. Work is counted, and not timed."""

import random
import time
import tracemalloc
from types import SimpleNamespace

import msgspec
import pytest

from hivewise.enrolment.orders import Orders
from hivewise.pki.bulletin import LIST_ENTRIES
from hivewise.pki.identity import DAY_S, key_mark
from hivewise.pki.keys import new_key
from hivewise.pki.revocations import KnownRevocations
from hivewise.routing.hub.storage import revoked as seals
from hivewise.routing.hub.storage.held import Held
from tests.enrolment.machine import Install


def saved_lists(known):
    return len(msgspec.msgpack.decode(known.save())) - 1  # less the closing one


def retire(city, marks, days=90):
    entries = [(mark, city.now) for mark in marks]
    until = (city.now // DAY_S + days) * DAY_S
    for signed in Orders(city.service).signer.series(False, until, entries):
        city.known.accept(signed)


async def test_reinstalls_share_lists_even_if_a_box_hears_of_each_alone(city):
    for _ in range(2 * LIST_ENTRIES + 1):
        assert await city.enrol(Install("van", new_key()))
        await city.box_visits()
    assert (len(city.known), saved_lists(city.known)) == (2 * LIST_ENTRIES, 2)


async def test_a_shared_list_replaces_those_that_0_7_0_signed_for_each_key(city):
    for mark in range(1, 11):
        retire(city, [mark])
    retire(city, range(1, 11))
    assert (len(city.known), saved_lists(city.known)) == (10, 1)


@pytest.mark.parametrize("clocks", ["the box's", "the service's", "both"])
async def test_retired_keys_are_forgotten_once_two_clocks_say_so(city, clocks):
    retire(city, [1])
    city.now += 100 * DAY_S
    if clocks != "the box's":
        retire(city, [2])
    city.now -= 100 * DAY_S * (clocks == "the service's")
    known = KnownRevocations(city.credentials(), time.time, city.known.save())
    assert (1 not in known.marks()) == (clocks == "both")


@pytest.mark.long
@pytest.mark.source
async def test_a_keeper_matches_100_000_keys_in_bounded_memory_and_slices(city, monkeypatch):
    phones, keeper, zones = [Install(n, new_key()) for n in ("out", "in")], city.keeper, range(200)
    for phone in phones:
        await city.enrol(phone)
    revoked, rightful = (phone.identity for phone in phones)
    others = [random.Random(number).getrandbits(128) for number in range(99_999)]
    retire(city, [key_mark(revoked.alias_key), *others])
    keeper.catch_up()
    encrypted, turns = seals._encrypted, [0]

    def counted(blocks, zone):
        turns[-1] += len(blocks) // 16
        return encrypted(blocks, zone)

    monkeypatch.setattr(seals, "_encrypted", counted)
    tracemalloc.start()
    for zone in range(2000):
        for device in (revoked, rightful):
            turns.append(0)
            keeper.deposit(device, zone)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 20e6 and keeper.seals.checked_by != keeper.seals.checksum
    for zone in keeper.tables.keys() - zones:
        del keeper.tables[zone]
    keeper.seals.follow()
    while len(keeper.agenda):
        turns.append(0)
        keeper.agenda.run(keeper.agenda.due())
    assert max(turns) < 2 * seals.SLICE and keeper.seals.checked_by == keeper.seals.checksum
    assert all(keeper.serves(rightful, z) and not keeper.serves(revoked, z) for z in zones)


async def test_one_more_retired_key_unpacks_only_its_own_record(city, monkeypatch):
    phones, keeper = [Install(f"van-{n}", new_key()) for n in range(20)], city.keeper
    for phone in phones:
        await city.enrol(phone)
        assert keeper.deposit(phone.identity)
    unpacked, packed = set(), Held.packed
    noting = property(lambda held: unpacked.add(held.node) or packed.fget(held))
    monkeypatch.setattr(Held, "packed", noting)
    retire(city, [key_mark(phones[0].identity.alias_key)])
    keeper.catch_up()
    assert len(unpacked) == 1
    assert [keeper.serves(phone.identity) for phone in phones] == [False] + [True] * 19


@pytest.mark.source
def test_one_more_retired_key_hands_a_keeper_one_mark_and_the_disk_one_list(city, monkeypatch):
    retire(city, range(1 << 60, (1 << 60) + 200))
    known, handed, added = city.known, [], []
    host = SimpleNamespace(
        wire=SimpleNamespace(revocations=known),
        agenda=None,
        settings=SimpleNamespace(alias_key=b""),
    )
    keeper, marks = seals.Seals(host), known.marks
    monkeypatch.setattr(
        known, "marks", lambda *since: handed.extend(marks(*since)) or marks(*since)
    )
    known.on_added, known.on_unsaved = added.append, lambda: added.append(known.save())
    retire(city, [1 << 61])
    keeper.follow()
    assert handed == [1 << 61] and keeper.marks == set(marks())
    assert [len(item) < 1200 for item in added] == [True]
