"""An entry repeats what keepers have told it, for no longer and no more boldly than they would."""

import sys

import pytest
from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import encode
from hivewise.routing.interface import Observer
from hivewise.routing.messages import read
from hivewise.routing.params import LEASE_S, PRESENT_S
from tests.deposits.test_routes import ROUTE, ask, said, town_with_route
from tests.deposits.town import ROAD, Town
from tests.sim.town import entry_of, listen


def town_with_entry(**more):
    """Cat's entry does not keep the road, and cat can reach no other box."""
    town = Town(12, links="none", **more)
    town.run(15)
    entry = entry_of(town, "cat")
    road = next(c for c in map(Town.context, range(256)) if entry not in town.keepers(c))
    town.publish("ann", {road: 0.8})
    town.sever(["cat"], [box for box in town.all_boxes if box != entry])
    town.run(6)
    assert town.ask("cat", road).visits[:2] == ["cat", entry]
    town.run(PRESENT_S)
    return town, entry, road


def cache_of(town, box):
    return town.devices[box].router.role.cache


def fill(town, boxes):
    for box in boxes:
        town.devices[box].router.parts.visits.load.admit = lambda reserve, cost: False


def test_an_entry_repeats_a_reply_for_a_second_and_each_repeat_is_a_visit():
    town, entry, road = town_with_entry()
    first, again = town.ask("cat", road), town.ask("cat", road)
    assert again.visits == again.path == ["cat", entry] and len(first.visits) == 3
    assert again.outcome.vouched_by == entry and again.outcome.answer == first.outcome.answer
    town.run(first.asked_s + LEASE_S - town.now)
    assert len(town.ask("cat", road).visits) == 3


def test_a_routes_legs_and_single_questions_share_the_repeats():
    town = town_with_route(12, links="none")
    entry = entry_of(town, "cat")
    road = next(leg for leg in ROUTE if entry not in town.keepers(leg))
    legs = [leg for leg in ROUTE if leg >> SLOT_BITS == road >> SLOT_BITS]
    assert {len(leg.visits) for leg in ask(town, route=legs)} == {3}
    assert town.ask("cat", road).visits == ["cat", entry]
    again = ask(town, route=legs)
    assert said(again) == {("ann", None): 2} and {len(leg.visits) for leg in again} == {2}


def test_an_erase_reaches_the_repeats_in_a_second_and_leaves_the_entrys_memory():
    town, entry, road = town_with_entry()
    assert town.says("cat", road) == ("ann", None)
    town.publish("ann", {road: 0})
    town.run(LEASE_S)
    assert town.says("cat", road) == (None, "unknown")
    town.run(PRESENT_S + 1)
    assert not cache_of(town, entry)._passed_back


@pytest.mark.source
def test_while_no_keeper_takes_a_question_a_deposit_is_repeated_with_a_label_for_three_seconds():
    town, _, road = town_with_entry()
    first = town.ask("cat", road)
    fill(town, town.keepers(road))
    town.run(LEASE_S)
    assert town.says("cat", road) == ("ann", "catching_up")
    town.run(first.asked_s + PRESENT_S - town.now)
    assert town.ask("cat", road).node is None


@pytest.mark.source
def test_a_live_answer_ages_at_the_entry_and_ends_with_its_lease():
    town, entry, road = town_with_entry(live=True)
    first = town.ask("cat", road)
    fill(town, town.keepers(road))
    town.run(0.5)
    again = town.ask("cat", road)
    assert again.visits == ["cat", entry] and again.vouched
    assert again.outcome.age_ms >= 1000 * (again.asked_s - first.asked_s) - 20
    town.run(0.5)
    assert town.ask("cat", road).node is None


def test_an_entry_judges_each_askers_witnesses():
    town, entry, road = town_with_entry()
    away, other = [box for box in town.others(road) if box != entry][:2]
    heal = town.partition(away)
    town.run(12)
    heal()
    town.run(5)
    seat_of = town.devices[entry].router.role.mesh.directory.seating.seat_of
    vouches = cache_of(town, entry).vouches
    assert vouches(None, [], [(seat_of[other], 20_000, 5_000)])
    assert not vouches(None, [], [(seat_of[away], 20_000, 5_000)])
    assert town.says("cat", road) == ("ann", None)

    def add_witness(sender, _, message):
        if sender == "cat" and hasattr(message, "witnesses"):
            message.witnesses = [(seat_of[away], 20_000, 5_000)]

    town.on_sent = add_witness
    assert town.says("cat", road) == ("ann", "catching_up")


def test_an_entrys_own_new_answer_ends_its_repeat():
    town, entry, road = town_with_entry()
    assert town.says("cat", road) == ("ann", None)
    town.models[entry].publish({road: 0.95})  # the router is yet to be told
    assert town.says("cat", road) == (entry, None)


def test_an_entry_that_has_just_started_repeats_nothing_labelled():
    town, entry, road = town_with_entry()
    town.kill(entry)
    town.run(5)
    town.start(entry)
    town.run(15)
    for _ in range(2):
        assert town.says(entry, road) == ("ann", "catching_up")
    assert not any(cache_of(town, entry)._passed_back.values())


@pytest.mark.sweep(quick_every=2)
@pytest.mark.source
@pytest.mark.parametrize("at_keeper", [False, True])
def test_a_repeat_takes_its_hub_few_calls(at_keeper, monkeypatch):
    town, entry, road = town_with_entry()
    if at_keeper:
        road = next(c for c in map(Town.context, range(256)) if entry in town.keepers(c))
        town.publish("ann", {road: 0.8})
        town.run(6)
    town.load(["cat"], [road], 20, 1.1)
    device, calls, counts = town.devices[entry], [], []
    device.router.parts.double_checks, receive = False, type(device.wire).receive

    def counted(wire, *packet):
        cache = cache_of(town, entry)
        hits, calls[:] = cache.hits + cache.entry_hits, []
        sys.setprofile(lambda frame, event, _: event == "call" and calls.append(frame.f_code))
        receive(wire, *packet)
        sys.setprofile(None)
        if cache.hits + cache.entry_hits > hits:
            counts.append(len(calls))

    monkeypatch.setattr(type(device.wire), "receive", counted)
    town.load(["cat"], [road], 50, 0.4)
    assert len(counts) > 10 and sorted(counts)[len(counts) // 2] <= 100


class Holdings(Observer):
    def __init__(self):
        self.zones = {}

    def holds(self, zone, contexts):
        self.zones[zone] = contexts


@pytest.mark.source
def test_repeats_are_counted_as_held_and_stay_few_beside_what_the_entry_keeps():
    town = town_with_route(20, links="none")
    entry = entry_of(town, "cat")
    assert said(ask(town)) == {("ann", None): len(ROUTE)}
    cache, kept = cache_of(town, entry), town.status(entry).gauges["contexts_kept"]
    cache._observer = held = Holdings()
    cache.report_holdings()
    sizes = sorted(held.zones.values())
    assert 0 < sum(sizes) <= kept / 16 < (len(ROUTE) - kept) / 2


@pytest.mark.parametrize("gap_ms", [0, 250])
@pytest.mark.parametrize("long", [False, True])
def test_a_reply_that_goes_out_as_bytes_is_the_one_that_would_have_been_encoded(long, gap_ms):
    town = Town(1, links="none")
    town.load(["cat"], [ROAD], 20, 1)  # so that it no longer sends each question twice
    router = town.devices["f0"].router
    table, visits = router.role.tables.kept(town.network.city.zone_of[7]), router.parts.visits
    router.parts.double_checks = False
    if gap_ms:  # as in a crowd, until the next review
        visits.spacing._gap_s = gap_ms / 1000
        visits.spacing._last_at = visits.spacing._reviewed_at = visits.agenda.now
    (cached,) = table.replies.values()
    reply = replace(read(cached.body), repeated_from="f9" * long)
    cached.body, sent = encode(reply), listen(town)
    assert town.ask("cat", ROAD).vouched
    question, given = [one for *_, one in sent if hasattr(one, "id")]
    wanted = replace(reply, id=question.id, load=given.load, gap_ms=gap_ms)
    assert given == wanted and visits._recent.get(question.id).sent == encode(wanted)
