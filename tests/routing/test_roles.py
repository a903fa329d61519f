"""What riders learn of each other, who may be a hub, and how a network begins."""

from collections import defaultdict
from itertools import pairwise

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.routing import greetings as m
from hivewise.routing.params import ENOUGH_HUBS, KEEP_ALIVE_S, TRUST_S, UNAIDED_S
from hivewise.routing.peer import Peer
from tests.sim.town import (
    SPARE,
    any_seed,
    larger_city,
    listen,
    named,
    road,
    shares,
    survey,
    tell,
    town,
    vouched_for,
)

ONE_A_ZONE = [Story.context(32 * row + 2 * column) for row in range(8) for column in range(8)]


@pytest.mark.parametrize("fog", [0, 2])
@any_seed
def test_no_name_for_a_phone_is_seen_in_two_zones(seed, fog):
    story = town(fog, phones=16, seed=seed)
    for name in "p1", "p2":
        story.publish(name, dict.fromkeys(ONE_A_ZONE[int(name[1]) :: 2], 0.9))
    story.phone("asker", dialable=False)
    story.run(30)
    zones_of, fields_of = defaultdict(set), defaultdict(set)
    for context in ONE_A_ZONE[1:]:
        outcome = story.ask("asker", context, explain=True).outcome
        fields = {
            "node": [outcome.answer.node] if outcome.answer else [],
            "path": outcome.path,
            "steps": [name for step in outcome.steps for name in (step.node, step.chose)],
            "vouched_by": [outcome.vouched_by],
        }
        for field, names in fields.items():
            for name in set(names) - {None, "", "asker", *named(story, "f")}:
                zones_of[name].add(context)
                fields_of[story.resolve(name, context)].add(field)
    assert {len(zones) for zones in zones_of.values()} == {1}
    assert not zones_of.keys() & story.devices.keys() and fields_of.keys() <= story.devices.keys()
    assert {"node", "path", "steps"} <= fields_of["p2"]
    assert any(fields >= {"path", "steps", "vouched_by"} for fields in fields_of.values())


@pytest.mark.parametrize("claims", ["fog", "phone"])
@any_seed
def test_a_device_certified_as_a_phone_gets_nothing_of_a_hub_s_whatever_it_claims(seed, claims):
    story = town(fog=2, phones=6, seed=seed)
    fake = story.add("fake", claims, capacity=100_000, start=False)
    fake.role, said = "phone", listen(story)
    story.start("fake")  # as a fog box, it even has a seat on the list
    story.run(1)
    if claims == "phone":
        story.network.call(fake, lambda router: router._be_hub(14, [], []))
    story.run(5)
    own, zones = fake.router.links.member, story.network.city.zones
    for hub in [name for name in story.devices if name != "fake"]:
        address, member = story.devices[hub].address, story.devices[hub].router.links.member
        if hub not in fake.router.links.all:
            story.network.call(fake, lambda router, to=address: router.links.dial(to))
            story.run(0.5)
        if hub not in fake.router.links.all:
            continue  # it is behind a NAT
        ask = m.Ask(1, road("p1") >> SLOT_BITS, road("p1") & SLOT_MASK, first=True)
        tell(story, "fake", hub, m.Members([own]), m.Sync(0, b"", [0] * 128), ask)
        tell(story, "fake", hub, m.Recruit(1, b"", [own]), m.Advise([], [], [], 0))
        for body in m.CatchUp([(zone, 10_000, 10_000) for zone in zones]), m.Check(1, []), ask:
            tell(story, "fake", hub, m.Routed(member.seat if member else 0, own.seat, 1, body))
    story.run(15)
    assert survey(story) >= 0.98
    heard = [message for _, to, message in said if to == "fake"]
    harmless = m.Hello | m.Goodbye | m.View | m.NetworkAge | m.Advise | m.Advice | m.SummaryAck
    assert heard and [message for message in heard if not isinstance(message, harmless)] == []
    for sender, _, message in [sent for sent in said if sent[1] == "fake"]:
        others = set(named(story, "p")) - {sender}  # a hub's own key is in its certificate
        assert not any(story.devices[name].alias_key in m.encode(message) for name in others)


@any_seed
def test_a_revoked_hub_is_dropped_by_hubs_and_phones_within_30_s(seed):
    story = town(fog=6, phones=12, seed=seed, relay=False)
    story.load(named(story, "p")[:6], [road("p7")], 10, 3)
    source = story.devices["f5"]
    story.network.call(source, lambda _: source.wire.revocations.revoke("f0", hub=True))
    story.run(30)
    said = listen(story)
    assert all("f0" in story.devices[name].wire_disk.revoked for name in named(story, "p"))
    assert survey(story) >= 0.98
    assert not [message for _, to, message in said if to == "f0"]


@any_seed
def test_a_revoked_phone_gives_no_more_answers(seed):
    story = town(fog=6, phones=4, seed=seed, relay=False)
    source = story.devices["f5"]
    story.network.call(source, lambda _: source.wire.revocations.revoke("p1", hub=False))
    story.run(30)
    assert shares(story.load(["p0", *named(story, "f")], [road("p1")], 20, 2))[None] == 1
    assert story.ask("p1", road("p0")).node is None


@pytest.mark.parametrize("foreign", [False, True])
def test_a_foreign_map_is_flagged_at_both_ends_and_another_edition_is_served(foreign):
    story = town(fog=1, phones=2, relay=False)
    assert not any(story.status(name).gauges["other_maps"] for name in story.devices)
    knows = dict.fromkeys([SPARE, Story.context(1), Story.context(16 * 17)], 0.8)
    story.phone("ann", knows, relay=False, city=grid_city(17) if foreign else larger_city())
    story.run(5)
    assert [story.status(name).gauges["other_maps"] for name in ("ann", "f0")] == [foreign] * 2
    assert story.ask("p0", Story.context(1)).node == (None if foreign else "ann")


def three_nodes(seed, first):
    story = Story(Peer, seed=seed, links="none")
    story.add("first", first)
    story.phone("ann", {SPARE: 0.8}, dialable=False)
    story.phone("bob", dialable=False)
    story.run_until(lambda: all(story.status(name).ready for name in story.devices), within_s=5)
    return story


@pytest.mark.parametrize("first", ["fog", "phone"])
@pytest.mark.parametrize("wait_s", [0, 20, 100])
@any_seed
def test_a_new_network_vouches_as_soon_as_it_is_told_that_it_is_new(seed, wait_s, first):
    story = three_nodes(seed, first)
    story.run(wait_s)
    story.ask("bob", SPARE)  # from a phone with no link, a reply might overtake the news
    story.init()
    story.run(1)
    asked = story.load(["bob", "first", "ann"], [SPARE], 10, 2)
    assert all(one.vouched for one in asked) and vouched_for(asked) == {"ann"}


@pytest.mark.parametrize("first", ["fog", "phone"])
@any_seed
def test_a_new_network_that_is_not_told_answers_with_labels_and_later_without(seed, first):
    story = three_nodes(seed, first)
    asked = story.load(["bob"], [SPARE], 1, TRUST_S - 10)
    assert {(one.node, one.outcome.reason) for one in asked} == {("ann", "catching_up")}
    story.run(UNAIDED_S - TRUST_S + 10)
    assert all(one.vouched for one in story.load(["bob"], [SPARE], 5, 1))


@pytest.mark.parametrize("fog", [0, 1, 2, 5])
@any_seed
@pytest.mark.sweep(quick_every=4)
def test_no_hub_keeps_over_30_percent_of_the_ring_while_a_willing_phone_could_help(seed, fog):
    story = Story(Peer, seed=seed, city=grid_city(32))
    for n in range(fog):
        story.fog(f"f{n}")
    for n in range(ENOUGH_HUBS + 4):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8})
    story.settle()
    story.run(30)
    kept = [story.status(name).gauges.get("zones_kept", 0) for name in story.devices]
    assert 0 < max(kept) <= 0.3 * len(story.network.city.zones)


@any_seed
@pytest.mark.long
def test_hubs_that_return_take_phones_back_gradually_and_cost_no_answers(seed):
    story = town(fog=10, phones=60, seed=seed, relay=False)
    phones, away = named(story, "p"), named(story, "f")[4:]
    roads = [road(phone) for phone in phones]
    story.kill(*away)
    story.load(phones, roads, 20, KEEP_ALIVE_S + 10)
    for name in away:
        story.start(name)
    asked, links = [], [0]
    for _ in range(90):
        asked += story.load(phones, roads, 20, 1.6)
        homes = [
            home
            for phone in phones
            for home, _ in story.devices[phone].router.homes.placement.advised
        ]
        links.append(sum(home in away for home in homes))
    assert links[-1] >= len(phones) / 2
    assert max(after - before for before, after in pairwise(links)) <= links[-1] / 2
    assert shares(asked)[None] <= 0.01


def test_a_willing_phone_is_recruited_by_whichever_hub_it_has():
    story = town(fog=4, phones=0)
    story.phone("ann", {SPARE: 0.8}, seeds=["f3"])
    story.sever(["ann"], ["f0", "f1"])
    story.run_until(lambda: story.status("ann").role == "volunteer", within_s=30)
