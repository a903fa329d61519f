"""A phone has as few homes as it needs, near its roads, and is advised only for a cause."""

from collections import Counter

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Hello
from hivewise.routing.messages import CheckIn, Deposit
from hivewise.routing.params import ACTIVE_S, EPOCH_S, GRACE_S, HOMES, PRESENT_S, TRUST_S
from hivewise.routing.peer import Peer
from hivewise.routing.phone.spares import SPARES
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    keepers,
    listen,
    members_of,
    mesh_of,
    named,
    road,
    survey,
    town,
)

MAIN_ROAD = Story.context(120)


def sent_to(said, phone, kind):
    return [to for by, to, message in said if by == phone and isinstance(message, kind)]


def well_known_town(seed, fog=6):
    """Seven riders know the main road well. No packet is lost."""
    story = town(fog, phones=0, seed=seed, links="none")
    for n in range(7):
        story.phone(f"p{n}", {MAIN_ROAD: 0.9}, relay=False)
    story.run(90)
    return story


@any_seed
def test_a_depositing_phone_at_rest_calls_only_its_entry(seed):
    story = well_known_town(seed)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False, seeds=["f0"])
    story.run(2)
    entry = entry_of(story, "ann")
    assert all(one.vouched for one in story.load(["ann"], [MAIN_ROAD], 1, 6))
    story.run(ACTIVE_S + 1)
    said = listen(story)
    story.run(TRUST_S)
    assert set(sent_to(said, "ann", Hello | CheckIn)) == {entry}


@any_seed
def test_a_check_in_waits_for_a_slow_entry_and_calls_no_other_home(seed):
    story = well_known_town(seed)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False)
    story.run(2)
    entry = entry_of(story, "ann")
    story.run(ACTIVE_S)
    story.impair("ann", delay_s=0.1)
    called = set()
    story.network.on_send = lambda by, to, _: by.name == "ann" and called.add(to.name)
    story.run(TRUST_S)
    assert called == {entry}


@any_seed
def test_a_resting_phone_whose_home_has_died_is_answered_by_a_spare(seed):
    story = well_known_town(seed, fog=12)
    first = next(box for box in named(story, "f") if box not in keepers(story, MAIN_ROAD))
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False, seeds=[first])
    story.run(2)
    entry = entry_of(story, "ann")
    story.run(ACTIVE_S)
    story.kill(entry)
    story.run(GRACE_S)
    story.impair("ann", delay_s=0.025)
    called = set()
    story.network.on_send = lambda by, to, _: by.name == "ann" and called.add(to.name)
    asked = story.ask("ann", MAIN_ROAD)
    assert asked.vouched and asked.wait_s < 0.2 and entry in called and len(called) <= 1 + SPARES
    assert len(asked.visits) <= 3
    story.run(GRACE_S)
    called.clear()
    assert story.ask("ann", MAIN_ROAD).vouched and len(called) <= 1 + HOMES


@any_seed
def test_an_asker_that_leaves_the_hub_it_last_heard_still_watches_another(seed):
    story = town(fog=8, phones=1, seed=seed, links="none", relay=False)
    story.phone("ann", relay=False)
    story.run(2 * ACTIVE_S)
    advised = story.status("ann").neighbours
    stranger = story.devices[next(box for box in named(story, "f") if box not in advised)]
    story.ask("ann", road("p0"))
    story.network.call(
        story.devices["ann"], lambda router: router.parts.links.dial(stranger.address)
    )
    story.run(GRACE_S)
    assert story.ask("ann", road("p0")).vouched


@any_seed
def test_advice_that_no_trouble_shaped_is_not_asked_for_again(seed):
    story = well_known_town(seed)
    said = listen(story)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False)
    story.run(1)
    story.phone("bob", {road("p1"): 0.8}, relay=False, live=True)
    story.load(["ann", "bob"], [MAIN_ROAD], 0.2, 60)
    askers = [by for by, _, one in said if isinstance(one, CheckIn) and one.advise]
    assert (askers.count("ann"), askers.count("bob")) == (1, 1)
    assert len(story.status("bob").neighbours) == HOMES


@any_seed
def test_a_new_live_expert_reports_its_homes_together(seed):
    story = town(fog=6, phones=0, seed=seed, links="none", deposit_s=0)
    for n, name in enumerate(named(story, "f")):
        story.impair(name, delay_s=0.005 * n)
    said = listen(story)
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False)
    story.run(GRACE_S)
    records = [one.records[0][0] for by, _, one in said if by == "ann" and isinstance(one, Deposit)]
    assert [len(record.homes) for record in records] == [HOMES]


@pytest.mark.long
@any_seed
def test_an_idle_expert_that_cannot_reach_its_advised_homes_is_asked_through_others(seed):
    story = town(fog=12, phones=0, seed=seed, links="none", deposit_s=0)
    blocked = keepers(story, MAIN_ROAD)
    seeds = [box for box in named(story, "f") if box not in blocked]
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False, seeds=seeds)
    story.sever(["ann"], blocked)
    story.run(ACTIVE_S)
    for second in range(150):  # it goes on trying the keepers
        story.run(1)
        assert story.ask(f"f{second % 12}", MAIN_ROAD).node == "ann"


@any_seed
@both_ways
def test_a_phone_that_changed_homes_before_an_outage_is_heard_after_it(seed, deposit_s):
    story = town(fog=3, phones=1, seed=seed, links="none", relay=False, deposit_s=deposit_s)
    first = entry_of(story, "p0")
    mend = story.sever(["p0"], [first])
    story.publish("p0", {MAIN_ROAD: 0.8})
    story.run(2)
    assert story.ask(first, MAIN_ROAD).node == "p0"
    mend()
    story.load(["p0"], [MAIN_ROAD], 1, GRACE_S)
    story.impair(entry_of(story, "p0"), delay_s=0.02)
    heal = story.partition("p0")
    story.load(["p0"], [MAIN_ROAD], 1, 15)
    heal()
    story.load(["p0"], [MAIN_ROAD], 1, 2 * GRACE_S)
    assert {story.ask(box, MAIN_ROAD).node for box in named(story, "f")} == {"p0"}


@any_seed
def test_a_new_phone_s_deposit_waits_for_an_advised_home_that_is_slow(seed):
    story = town(fog=16, phones=0, seed=seed, links="none")
    kept_by = keepers(story, MAIN_ROAD)
    story.impair(*kept_by, delay_s=0.1)
    story.run(3)
    said = listen(story)
    far = next(name for name in named(story, "f") if name not in kept_by)
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False, seeds=[far])
    story.impair("ann", delay_s=0.08)
    story.run(5)
    assert len(set(sent_to(said, "ann", Deposit))) == 1 and entry_of(story, "ann") in kept_by


@pytest.mark.sweep(quick_every=2)
@any_seed
@pytest.mark.parametrize("troubled", [False, True])
def test_phones_that_start_before_most_hubs_still_gather_at_their_keepers(seed, troubled):
    story = Story(Peer, seed=seed, deposit_s=0)
    boxes = [story.fog(f"f{n}", start=False).name for n in range(16)]
    for name in boxes[:5]:
        story.start(name)
    for n in range(24):
        story.phone(f"p{n}", {road(f"p{n}"): 0.8}, relay=False)
    story.run(3)
    if troubled:  # it keeps a caller out, and every hub hears of that
        story.devices["f0"].agenda.waited_s = 0.2
        story.phone("late", seeds=["f0"], relay=False)
        story.run(GRACE_S)
        story.devices["f0"].agenda.waited_s = 0
    for name in boxes[5:]:
        story.start(name)
    story.run(2 * GRACE_S)
    near = [
        len(set(story.status(phone).neighbours) & set(keepers(story, road(phone))))
        for phone in named(story, "p")
    ]
    assert sum(near) / len(near) >= 2.2


@pytest.fixture(scope="module")
def city():
    """With so many hubs, most keepers are two links from an adviser."""
    story = Story(Peer, links="none")
    story.boxes(f"f{n}" for n in range(200))
    story.settle()
    return story


@pytest.mark.long
def test_among_far_keepers_entries_are_near_their_phones_roads_but_not_all_in_the_centre(city):
    for n in range(24):
        city.phone(f"p{n}", {MAIN_ROAD: 0.5, road(f"p{n}"): 0.2}, dialable=False, seeds=["f199"])
        city.run(0.25)
    city.run(2)
    entries = {phone: entry_of(city, phone) for phone in named(city, "p")}
    central = keepers(city, MAIN_ROAD)
    assert all(entry in central + keepers(city, road(p)) for p, entry in entries.items())
    assert max(Counter(entries.values()).values()) <= 4


@pytest.mark.long
def test_among_far_keepers_a_live_expert_s_homes_keep_its_roads(city):
    def knows(segments, confidence):
        return {Story.context(s, hour): confidence for s in segments for hour in range(24)}

    said = listen(city)
    city.phone("ann", {Story.context(3): 0.3, Story.context(250): 0.9}, seeds=["f198"], live=True)
    city.phone(
        "bob", knows([8, 70, 140, 200, 254], 0.9) | knows([33], 0.01), seeds=["f198"], live=True
    )
    city.run(GRACE_S)  # by then it has left its seed
    ann, bob = (set(city.status(name).neighbours) for name in ("ann", "bob"))
    assert len(ann) == HOMES and ann & set(keepers(city, Story.context(250)))
    assert (
        sum(bool(bob & set(keepers(city, Story.context(s)))) for s in (8, 33, 70, 140, 200, 254))
        >= HOMES
    )
    assert [len(set(sent_to(said, name, Deposit))) for name in ("ann", "bob")] == [1, 1]


@pytest.mark.long
def test_among_many_hubs_an_asker_looks_at_once_for_a_lost_box_that_was_its_home(city):
    city.phone("cat", {road("p50"): 0.01}, seeds=["f197"])
    city.run(GRACE_S)
    assert "f197" not in city.status("cat").neighbours
    city.ask("cat", MAIN_ROAD)
    city.run(9)
    called = set()
    city.network.on_send = lambda by, to, _: by.name == "cat" and called.add(to.name)
    city.kill("f197")
    city.run_until(lambda: "f197" in called, within_s=PRESENT_S + 2 * EPOCH_S + 2.65)


@pytest.mark.long
def test_a_phone_that_links_while_its_home_labels_does_not_label_for_good(city):
    city.phone("eve", {road("p70"): 0.9}, seeds=["f195"])
    city.run(GRACE_S)
    home = entry_of(city, "eve")
    spell = mesh_of(city, home).hearing.spell
    began_at, spell.began_at = spell.began_at, city.devices[home].agenda.now
    city.run(2 * EPOCH_S)
    city.phone("fay", {road("p70"): 0.8}, seeds=[home])
    city.sever(["fay"], [box for box in named(city, "f") if box not in (home, "fay")])
    city.run(9)
    assert city.ask("fay", road("p70")).node == "eve"
    spell.began_at = began_at
    city.run(6)
    assert city.ask("fay", road("p70")).vouched


@pytest.mark.long
def test_after_many_boxes_die_live_phones_replace_their_homes(city):
    phones = [f"q{n}" for n in range(60)]
    for phone in phones:
        city.phone(phone, {road(phone): 0.95}, dialable=False, seeds=["f194"], live=True)
        city.run(0.1)
    city.run(ACTIVE_S + GRACE_S)
    lost = {entry_of(city, phone) for phone in phones[:45]} - {"f194"}
    city.kill(*lost)
    city.run(20)
    assert len(lost) > 30 and survey(city, ["f194"], phones) == 1
    assert min(len(set(city.status(phone).neighbours) - lost) for phone in phones) >= 2


def crowd_of(story, count, knows, seeds):
    for n in range(count):
        story.phone(f"p{n}", knows(n), dialable=False, seeds=seeds)
        story.run(0.02)
    story.run(2 * GRACE_S)
    return [entry_of(story, phone) for phone in named(story, "p")]


@pytest.mark.long
def test_a_box_s_share_of_the_phones_follows_its_capacity():
    story = Story(Peer, links="none")
    for n in range(8):
        story.fog(f"f{n}", capacity=500 if n % 2 else 5000)
    story.settle()
    crowd_of(story, 240, lambda n: {road(f"p{n}"): 0.8}, None)
    story.load(named(story, "p"), [MAIN_ROAD], 60, 40)
    entries = [entry_of(story, phone) for phone in named(story, "p")]
    assert sum(int(entry[1:]) % 2 for entry in entries) < 0.15 * len(entries)


@pytest.mark.long
def test_riders_of_one_route_share_a_home_though_each_knows_another_zone_best():
    story = Story(Peer, links="none")
    story.boxes(f"f{n}" for n in range(64))
    story.settle()
    route = [Story.context(segment) for segment in (0, 2, 32, 34, 4, 36)]

    def knows(n):
        best = {Story.context(37 * n % 256, hour): 0.8 for hour in range(3)}
        return dict.fromkeys(route, 0.8) | best

    entries = crowd_of(story, 12, knows, None)
    assert all(sum(entry in keepers(story, one) for one in route) >= 3 for entry in entries)


@pytest.mark.long
def test_phones_that_know_nothing_and_rest_at_once_are_called_to_leave_the_seed():
    story = Story(Peer, links="city")
    story.boxes(f"f{n}" for n in range(20))
    for n in range(100):
        story.phone(f"p{n}", relay=False, seeds=["f0"])
    story.settle()
    story.run(GRACE_S)
    assert max(Counter(entry_of(story, phone) for phone in named(story, "p")).values()) <= 25


@pytest.mark.long
def test_before_init_a_box_that_its_adviser_has_no_link_to_seems_no_better():
    story = Story(Peer, links="none")
    story.boxes(f"f{n}" for n in range(44))
    story.run(8)
    advice, members = story.devices["f1"].router.role._riders._advice, members_of(story, "f1")
    seats = [advice.homes(f"p{zone}", [zone])[0][0] for zone in story.network.city.zones]
    assert sum(members.link_to(seat) is not None for seat in seats) > len(seats) / 5


@pytest.mark.long
def test_phones_that_joined_before_the_other_boxes_leave_the_seed():
    """On a long list a phone is not told of all that are absent, so it cannot know to ask again."""
    story = Story(Peer, links="none")
    boxes = [story.fog(f"f{n}", start=False).name for n in range(130)]
    story.start("f0")
    story.init()
    crowd_of(story, 150, lambda n: {road(f"p{n}"): 0.8}, ["f0"])
    for name in boxes[1:]:
        story.start(name)
    story.run(3 * GRACE_S)
    assert max(Counter(entry_of(story, phone) for phone in named(story, "p")).values()) <= 20


@any_seed
@pytest.mark.long
@pytest.mark.parametrize(("rate", "is_crowded"), [(60, True), (8, False)])
def test_phones_leave_young_boxes_only_if_the_steady_have_room_for_all(seed, rate, is_crowded):
    story = Story(Peer, seed=seed, links="none")
    boxes = [f"f{n}" for n in range(4)]
    story.boxes(boxes, capacity=40)
    story.settle()
    crowd_of(story, 60, lambda n: {road(f"p{n}"): 0.8}, None)
    phones = named(story, "p")
    roads = [road(phone) for phone in phones]
    story.load(phones, roads, rate, GRACE_S)
    for box in boxes[1:]:  # as after a door that stayed shut
        mesh_of(story, box).hearing.spell.began_at = story.devices[box].agenda.now
    story.load(phones, roads, rate, 30)
    asked = story.load(phones, roads, rate, 5)
    share = [entry_of(story, phone) for phone in phones].count("f0") / len(phones)
    assert share < 0.5 if is_crowded else share > 0.8
    assert sum(one.node is not None for one in asked) > 0.95 * len(asked)
