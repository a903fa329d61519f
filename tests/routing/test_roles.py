"""What riders learn of each other, who may be a hub, and how a network begins."""

from collections import defaultdict
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.routing import greetings as g
from hivewise.routing import messages as m
from hivewise.routing.hub import messages as h
from hivewise.routing.params import ENOUGH_HUBS, TRUST_S
from hivewise.routing.peer import Peer
from tests.deposits.samples import sample
from tests.sim.town import (
    SPARE,
    any_seed,
    both_ways,
    larger_city,
    listen,
    named,
    revoke,
    road,
    shares,
    survey,
    tell,
    town,
    vouched_for,
)

ONE_A_ZONE = [Story.context(32 * row + 2 * column) for row in range(8) for column in range(8)]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("fog", [0, 2])
@any_seed
@both_ways
def test_no_name_for_a_phone_is_seen_in_two_zones(seed, fog, deposit_s):
    story = town(fog, phones=16, seed=seed, deposit_s=deposit_s)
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
    assert fields_of["p2"] >= ({"node"} if fog and deposit_s else {"node", "path", "steps"})
    assert fog or any(fields >= {"path", "steps", "vouched_by"} for fields in fields_of.values())


@pytest.mark.parametrize("claims", ["fog", "phone"])
@any_seed
def test_a_device_certified_as_a_phone_gets_nothing_of_a_hub_s_whatever_it_claims(seed, claims):
    story = town(fog=2, phones=6, seed=seed)
    fake = story.add("fake", claims, capacity=100_000, start=False)
    fake.role, said = "phone", listen(story)
    story.start("fake")  # as a fog box, it even has a seat on the list
    story.run(1)
    if claims == "phone":
        story.network.call(fake, lambda router: router._be_hub(14, []))
    story.run(5)
    own, zones = fake.router.parts.links.member, story.network.city.zones
    for hub in [name for name in story.devices if name != "fake"]:
        address, member = story.devices[hub].address, story.devices[hub].router.parts.links.member
        if hub not in fake.router.parts.links.all:
            story.network.call(fake, lambda router, to=address: router.parts.links.dial(to))
            story.run(0.5)
        if hub not in fake.router.parts.links.all:
            continue  # it is behind a NAT
        ask = m.Ask(1, 300, road("p1") >> SLOT_BITS, road("p1") & SLOT_MASK, digest=0)
        tell(story, "fake", hub, h.Speaks(h.PROTOCOL), g.Members([own]), g.Sync(0, b"", [0] * 128))
        tell(story, "fake", hub, ask, h.Carried(2, 300, hub, ask))
        for body in replace(sample(h.Pull), cursor=0, unsure=zones), h.Fetch(0, [(zones[0], "f0")]):
            tell(story, "fake", hub, h.Post(member.seat if member else 0, [own.seat], body))
    story.run(15)
    assert survey(story) >= 0.98
    heard = [message for _, to, message in said if to == "fake"]
    harmless = g.Hello | g.Goodbye | m.View | m.Elsewhere | m.Receipts
    assert heard and [message for message in heard if not isinstance(message, harmless)] == []
    for sender, _, message in [sent for sent in said if sent[1] == "fake"]:
        others = set(named(story, "p")) - {sender}  # a hub's own key is in its certificate
        assert not any(story.devices[name].alias_key in g.encode(message) for name in others)


@pytest.mark.sweep(quick_every=2)
@any_seed
@both_ways
def test_a_revoked_hub_is_dropped_by_hubs_and_phones_within_30_s(seed, deposit_s):
    story = town(fog=6, phones=12, seed=seed, relay=False, deposit_s=deposit_s)
    story.load(named(story, "p")[:6], [road("p7")], 10, 3)
    source = story.devices["f5"]
    story.network.call(source, lambda _: source.wire.revocations.revoke("f0", hub=True))
    story.run(30)
    in_touch = named(story, "p")[: 6 if deposit_s else None]
    assert all("f0" in story.devices[name].wire_disk.revoked for name in in_touch)
    story.run(40 if deposit_s else 0)  # an idle phone hears at its next check-in
    assert all("f0" in story.devices[name].wire_disk.revoked for name in named(story, "p"))
    said = listen(story)
    assert survey(story) >= 0.98
    assert not [message for _, to, message in said if to == "f0"]


@any_seed
@both_ways
def test_a_revoked_phone_gives_no_more_answers(seed, deposit_s):
    story = town(fog=6, phones=4, seed=seed, relay=False, deposit_s=deposit_s)
    revoke(story, "p1", at="f5")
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


def three_nodes(seed, first, deposit_s):
    story = Story(Peer, seed=seed, links="none", deposit_s=deposit_s)
    story.add("first", first)
    story.phone("ann", {SPARE: 0.8}, dialable=False)
    story.phone("bob", dialable=False)
    story.run_until(lambda: all(story.status(name).ready for name in story.devices), within_s=5)
    return story


@pytest.mark.parametrize("first", ["fog", "phone"])
@pytest.mark.parametrize("wait_s", [0, 20, 100])
@any_seed
@both_ways
def test_a_new_network_vouches_as_soon_as_it_is_told_that_it_is_new(seed, wait_s, first, deposit_s):
    story = three_nodes(seed, first, deposit_s)
    story.run(wait_s)
    story.ask("bob", SPARE)  # from a phone with no link, a reply might overtake the news
    story.init()
    story.run(1)
    asked = story.load(["bob", "first", "ann"], [SPARE], 10, 2)
    assert all(one.vouched for one in asked) and vouched_for(asked) == {"ann"}


@pytest.mark.parametrize("first", ["fog", "phone"])
@any_seed
@both_ways
def test_a_new_network_that_is_not_told_answers_with_labels_until_it_is_or_has_no_box(
    seed, first, deposit_s
):
    story = three_nodes(seed, first, deposit_s)
    asked = story.load(["bob"], [SPARE], 1, TRUST_S - 10)
    assert {(one.node, one.outcome.reason) for one in asked} == {("ann", "catching_up")}
    story.run(296 - TRUST_S + 10)
    if first == "fog":
        assert all(one.degraded for one in story.load(["bob"], [SPARE], 5, 1))
        story.init()
        story.run(2)
    assert all(one.vouched for one in story.load(["bob"], [SPARE], 5, 1))


@pytest.mark.parametrize("fog", [0, ENOUGH_HUBS])
@any_seed
@pytest.mark.long
def test_no_hub_keeps_over_30_percent_of_the_ring_once_fifteen_are_listed(seed, fog):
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
@both_ways
def test_hubs_that_return_take_phones_back_gradually_and_cost_no_answers(seed, deposit_s):
    story = town(fog=10, phones=60, seed=seed, relay=False, deposit_s=deposit_s)
    phones, away = named(story, "p"), named(story, "f")[4:]
    roads = [road(phone) for phone in phones]
    story.kill(*away)
    story.load(phones, roads, 20, 33 + 10)
    for name in away:
        story.start(name)
    asked, links = [], [0]
    for _ in range(90):
        asked += story.load(phones, roads, 20, 1.6)
        homes = [to for phone in phones for _, to in story.devices[phone].router.role.homes.advised]
        links.append(sum(homes.count(story.devices[box].address) for box in away))
    assert links[-1] >= len(phones) / (6 if deposit_s else 2)  # a depositor has one home, not three
    assert max(after - before for before, after in pairwise(links)) <= links[-1] / 2
    assert shares(asked)[None] <= 0.01


@pytest.mark.parametrize(
    ("boxes", "gap_s", "restarts"),
    [
        (1, 0, False),
        (2, 0, False),
        (3, 0.2, False),
        (3, 30, True),
        pytest.param(20, 0.2, False, marks=pytest.mark.long),
        pytest.param(20, 8, True, marks=pytest.mark.long),
    ],
)
@any_seed
def test_init_may_be_called_on_the_first_box_before_any_other_is_up(seed, boxes, gap_s, restarts):
    story = Story(Peer, seed=seed)
    first, *others = [story.fog(f"f{n}", start=False).name for n in range(boxes)]
    story.start(first)
    story.init()
    if restarts:
        story.run(1)
        story.start(first)
    for name in others:
        story.run(gap_s)
        story.start(name)
    story.phone("ann", dict.fromkeys(ONE_A_ZONE, 0.8), dialable=False)
    story.settle()
    story.pause("ann")
    story.run(
        TRUST_S if boxes > 3 else 0
    )  # the later boxes are young, and some zones have no other
    assert all(story.ask(first, road).vouched for road in ONE_A_ZONE)
