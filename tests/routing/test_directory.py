"""Hubs come to hold the same records, in whatever order they hear of them."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hivewise.links.agenda import Agenda
from hivewise.pki.hublist import Contents, HubList, KnownList
from hivewise.routing import greetings as m
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.ring import FIRST_LISTED
from tests.sim.town import any_seed, mesh_of, named, town

pytestmark = pytest.mark.source  # compiled code refuses stand-ins for its classes


def record(n, version=0, port=7000):
    return m.Member(
        FIRST_LISTED + n, 0, f"f{n}", version, (f"10.0.{n >> 8}.{n & 255}", port), 1, b""
    )


def directory(boxes, own=0, others=()):
    hubs = KnownList(HubList(Contents(oldest=1).adding([f"f{n}" for n in range(boxes)], 1)))
    host, links = SimpleNamespace(agenda=Agenda(0.0), hubs=hubs), SimpleNamespace(all={})
    return Directory(host, links, record(own), list(others))


def any_records(boxes, random, count):
    """Of boxes but the first and second, some at one version with two addresses, and volunteers."""
    records = [
        record(random.randrange(2, boxes), random.randrange(3), random.choice([7000, 7001]))
        for _ in range(count)
    ]
    return records + [
        replace(one, seat=random.randrange(3), term=random.randrange(2)) for one in records[:8]
    ]


def fetch(asker, giver):
    """One exchange, as a heartbeat starts it. Returns how many records it moved."""
    sent = []
    session = SimpleNamespace(role="fog")
    link = SimpleNamespace(drained=True, send=sent.append, member=asker.own, session=session)
    asker._agenda.now += 10
    asker.compare(link, giver.digest, giver.seating.number)
    if not sent:
        return 0
    giver.on_sync(link, sent.pop())
    asker.on_members(link, sent[0])
    return len(sent[0].members)


@any_seed
def test_the_order_of_records_does_not_matter(seed):
    random = Random(seed)
    records = any_records(40, random, 200)
    first, *others = (directory(40, 0, random.sample(records, len(records))) for _ in range(10))
    assert all((one.members, one.digest) == (first.members, first.digest) for one in others)
    assert first.known == sum(1 << seat for seat in first.members)


@pytest.mark.parametrize("boxes", [5, 130, 4000])
@any_seed
def test_two_directories_converge_and_then_exchange_nothing(seed, boxes):
    random = Random(seed)
    one, other = (directory(boxes, own, any_records(boxes, random, boxes)) for own in (0, 1))
    whole = directory(boxes, 0, [*one.members.values(), *other.members.values()])
    for _ in range(3 + boxes // 200):
        fetch(one, other), fetch(other, one)
    assert one.members == other.members == whole.members
    assert one.digest == other.digest and fetch(one, other) == 0


def test_one_change_among_4000_costs_a_row_of_records():
    records = [record(n) for n in range(4000)]
    one, other = directory(4000, 0, records[1:]), directory(4000, 1, records[:1] + records[2:])
    other.learn([record(2500, version=1, port=7001)])
    assert fetch(one, other) <= 64 and one.members == other.members


def test_directories_differ_when_two_records_have_changed_alike():
    """Or a hub would never learn that two others have moved."""
    moved = [[record(n, version) for n in (1, 2)] for version in range(1, 10)]
    assert len({directory(3, 0, records).digest for records in moved}) == 9


def test_a_record_counts_only_in_the_seat_that_the_list_gives_its_name():
    lies = [replace(record(1), seat=seat) for seat in (20, FIRST_LISTED + 2, FIRST_LISTED + 3)]
    assert directory(3, 0, [*lies, replace(record(1), term=1)]).members.keys() == {FIRST_LISTED}


@any_seed
def test_every_hub_learns_where_a_box_has_moved_to_while_it_was_down(seed):
    story = town(fog=8, phones=0, seed=seed)
    story.kill("f5")
    story.move("f5")
    story.start("f5")
    story.run(10)
    directories = [mesh_of(story, name).directory for name in named(story, "f")]
    assert {one.members[FIRST_LISTED + 5].address for one in directories} == {
        story.devices["f5"].address
    }
    assert len({one.digest for one in directories}) == 1


def test_hubs_tell_each_other_which_earlier_lists_were_lately_in_use():
    records = [record(n) for n in range(3)]
    one, other, heard = directory(3, 0, records), directory(3, 1, records), []
    other.learn([one.own])
    one.learn([other.own])
    one._hubs.hear = heard.append
    fetch(one, other)
    assert not heard
    other._hubs.served, other._hubs.served_digest = ((20_000, 1),), 7
    fetch(one, other)
    assert heard == [((20_000, 1),)]


@pytest.mark.parametrize(("known", "requests"), [(5, 4), (20, 1)])
def test_a_hub_that_knows_too_few_for_a_roster_soon_repeats_an_unanswered_request(known, requests):
    asker, sent = directory(40, others=map(record, range(1, known))), []
    for second in range(4):
        asker._agenda.now = 1.1 * second
        asker.compare(SimpleNamespace(drained=True, send=sent.append), 0, asker.seating.number)
    assert len(sent) == requests
