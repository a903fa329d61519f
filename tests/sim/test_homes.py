"""A phone has as few homes as it needs, near its roads, and is advised only for a cause."""

from collections import Counter
from statistics import median

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import Advise, Hello, Summary, View
from hivewise.routing.params import (
    ACTIVE_S,
    BEACON_S,
    EPOCH_S,
    GRACE_S,
    HOMES,
    KEEPERS,
    PRESENT_S,
    PROBE_S,
    REFRESH_S,
    REST_S,
)
from hivewise.routing.peer import Peer
from tests.sim.town import agent_of, any_seed, keepers, listen, named, road, town

MAIN_ROAD = Story.context(120)


def sent_to(said, phone, kind):
    return [to for by, to, message in said if by == phone and isinstance(message, kind)]


def well_known_town(seed, fog=6):
    """Whoever knows the main road less than these do is no expert. No packet is lost."""
    story = town(fog, phones=0, seed=seed, links="none")
    for n in range(7):
        story.phone(f"p{n}", {MAIN_ROAD: 0.9}, relay=False)
    story.run(3 * REFRESH_S)  # only an offer that was reported again holds others back
    return story


@any_seed
def test_a_phone_that_is_no_expert_has_one_home_until_it_asks_often(seed):
    story = well_known_town(seed)
    said = listen(story)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False, seeds=["f0"])
    story.run(2)
    agent = agent_of(story, "ann")
    assert all(one.vouched for one in story.load(["ann"], [MAIN_ROAD], 1, 3))
    assert set(sent_to(said, "ann", Hello)) <= {"f0", agent}
    story.load(["ann"], [MAIN_ROAD], 1, 3)
    assert len(story.status("ann").neighbours) == HOMES
    story.run(ACTIVE_S + 1)
    said.clear()
    story.run(REST_S)
    assert sent_to(said, "ann", Hello) == [agent]


@any_seed
def test_a_check_in_waits_for_a_slow_agent_and_calls_no_other_home(seed):
    story = well_known_town(seed)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False)
    story.run(2)
    agent = agent_of(story, "ann")
    story.run(ACTIVE_S)
    story.impair("ann", delay_s=0.1)
    called = set()
    story.network.on_send = lambda by, to, _: by.name == "ann" and called.add(to.name)
    story.run(REST_S)
    assert called == {agent}


@any_seed
def test_a_resting_phone_whose_home_has_died_resumes_with_its_seed(seed):
    story = well_known_town(seed, fog=12)
    first = next(box for box in named(story, "f") if box not in keepers(story, MAIN_ROAD))
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False, seeds=[first])
    story.run(2)
    agent = agent_of(story, "ann")
    story.run(ACTIVE_S)
    story.kill(agent)
    story.run(GRACE_S)
    story.impair("ann", delay_s=0.025)
    called = set()
    story.network.on_send = lambda by, to, _: by.name == "ann" and called.add(to.name)
    asked = story.ask("ann", MAIN_ROAD)
    assert asked.vouched and asked.wait_s < 0.2 and called == {agent, first}


@any_seed
def test_an_asker_that_leaves_the_hub_it_last_heard_still_watches_another(seed):
    story = town(fog=8, phones=1, seed=seed, links="none", relay=False)
    story.phone("ann", relay=False)
    story.run(2 * ACTIVE_S)
    advised = story.devices["ann"].router.homes.placement.names()
    stranger = story.devices[next(box for box in named(story, "f") if box not in advised)]
    story.ask("ann", road("p0"))
    story.network.call(story.devices["ann"], lambda router: router.links.dial(stranger.address))
    story.run(GRACE_S)
    assert story.ask("ann", road("p0")).vouched


@any_seed
def test_advice_that_no_trouble_shaped_is_not_asked_for_again(seed):
    story = well_known_town(seed)
    said = listen(story)
    story.phone("ann", {MAIN_ROAD: 0.2}, relay=False)
    story.run(1)
    story.phone("bob", {road("p1"): 0.8}, relay=False)
    story.load(["ann", "bob"], [MAIN_ROAD], 0.2, 60)
    assert len(sent_to(said, "ann", Advise)) == 1
    assert len(sent_to(said, "bob", Advise)) == 2  # the second time as an expert
    assert len(story.status("bob").neighbours) == HOMES


@any_seed
def test_a_new_expert_reports_its_further_homes_together(seed):
    story = town(fog=6, phones=0, seed=seed, links="none")
    for n, name in enumerate(named(story, "f")):
        story.impair(name, delay_s=0.005 * n)
    said = listen(story)
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False)
    story.run(GRACE_S)
    homes = [one.homes for by, _, one in said if by == "ann" and isinstance(one, Summary)]
    assert [len(names) for names in homes] == [1, HOMES]


@any_seed
def test_an_idle_expert_that_cannot_reach_its_advised_homes_soon_has_others_and_names_them(seed):
    story = town(fog=12, phones=0, seed=seed, links="none")
    blocked = keepers(story, MAIN_ROAD)
    seeds = [box for box in named(story, "f") if box not in blocked]
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False, seeds=seeds)
    story.sever(["ann"], blocked)
    story.run(ACTIVE_S)
    router, amiss_s = story.devices["ann"].router, Counter()
    for _ in range(150):  # it tries the keepers again whenever it has forgotten their silence
        story.run(1)
        homes = router.homes.placement
        amiss_s["few"] = (amiss_s["few"] + 1) * (len(homes.advised) < HOMES)
        unnamed = set(homes.names()) & set(router.links.all) - set(router.summary.homes)
        amiss_s["unnamed"] = (amiss_s["unnamed"] + 1) * bool(unnamed)
        assert max(amiss_s.values()) <= PROBE_S + 1


@any_seed
def test_after_an_outage_a_phone_goes_back_to_its_latest_agent_and_not_its_nearest(seed):
    story = town(fog=3, phones=1, seed=seed, links="none", relay=False)
    first = agent_of(story, "p0")
    mend = story.sever(["p0"], [first])
    story.publish("p0", {MAIN_ROAD: 0.8})
    story.run_until(lambda: agent_of(story, "p0") != first, within_s=2)
    mend()
    story.load(["p0"], [MAIN_ROAD], 1, GRACE_S)
    latest = agent_of(story, "p0")
    story.impair(latest, delay_s=0.02)
    heal = story.partition("p0")
    story.load(["p0"], [MAIN_ROAD], 1, 15)
    heal()
    story.load(["p0"], [MAIN_ROAD], 1, 2 * GRACE_S)
    assert agent_of(story, "p0") == latest != first


@any_seed
def test_a_new_phone_s_summary_waits_for_an_advised_home_that_is_slow(seed):
    story = town(fog=16, phones=0, seed=seed, links="none")
    kept_by = keepers(story, MAIN_ROAD)
    story.impair(*kept_by, delay_s=0.1)
    story.run(3)
    said = listen(story)
    far = next(name for name in named(story, "f") if name not in kept_by)
    story.phone("ann", {MAIN_ROAD: 0.8}, relay=False, seeds=[far])
    story.impair("ann", delay_s=0.08)
    story.run(5)
    assert len(set(sent_to(said, "ann", Summary))) == 1 and agent_of(story, "ann") in kept_by


@any_seed
@pytest.mark.parametrize("troubled", [False, True])
def test_phones_that_start_before_most_hubs_still_gather_at_their_keepers(seed, troubled):
    story = Story(Peer, seed=seed)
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
def test_among_far_keepers_agents_are_near_their_phones_roads_but_not_all_in_the_centre(city):
    for n in range(24):
        city.phone(f"p{n}", {MAIN_ROAD: 0.5, road(f"p{n}"): 0.2}, dialable=False, seeds=["f199"])
        city.run(0.25)
    city.run(2)
    agents = {phone: agent_of(city, phone) for phone in named(city, "p")}
    central = keepers(city, MAIN_ROAD)
    assert all(agent in central + keepers(city, road(p)) for p, agent in agents.items())
    assert Counter(agent in central for agent in agents.values())[True] <= KEEPERS


@pytest.mark.long
def test_among_far_keepers_an_expert_keeps_its_agent_and_adds_the_homes_that_it_earns(city):
    def knows(segments, confidence):
        return {Story.context(s, hour): confidence for s in segments for hour in range(24)}

    said = listen(city)
    city.phone("ann", {Story.context(3): 0.3, Story.context(250): 0.9}, seeds=["f198"])
    city.phone("bob", knows([8, 70, 140, 200, 254], 0.9) | knows([33], 0.01), seeds=["f198"])
    city.run(4)
    ann, bob = (set(city.status(name).neighbours) for name in ("ann", "bob"))
    assert len(ann) == HOMES and ann & set(keepers(city, Story.context(250)))
    assert all(bob & set(keepers(city, Story.context(s))) for s in (8, 70, 140, 200, 254))
    assert [len(set(sent_to(said, name, Summary))) for name in ("ann", "bob")] == [1, 1]
    # Even an agent that keeps none of its zones stays, though two keepers would be far better.
    roads, zone_of = [Story.context(3), Story.context(250)], city.network.city.zone_of
    kept_by = {box for one in roads for box in keepers(city, one)}
    agent = next(box for box in named(city, "f") if box not in kept_by)
    advise = Advise([], [agent], [], 0, expert=True)
    adviser = city.devices[agent].router.hub.adviser
    weights = {zone_of[one >> SLOT_BITS]: 900 for one in roads}
    for budget in (HOMES, 2):  # with two, the agent takes a keeper's place
        homes, _ = adviser.choose(weights, advise, budget, "cy")
        assert [home.name in kept_by for home in homes] == [False, True, True][:budget]
        assert homes[0].name == agent


@pytest.mark.long
def test_among_many_hubs_an_asker_looks_at_once_for_a_lost_box_that_was_its_home(city):
    """A view that concerns none of its homes, past or present, costs it no tick."""
    city.phone("cat", {road("p50"): 0.01}, seeds=["f197"])
    city.run(GRACE_S)
    assert "f197" not in city.status("cat").neighbours
    city.ask("cat", MAIN_ROAD)
    city.run(3 * PROBE_S)  # by now it only hears beacons
    called = set()
    city.network.on_send = lambda by, to, _: by.name == "cat" and called.add(to.name)
    city.kill("f197")
    city.run_until(lambda: "f197" in called, within_s=PRESENT_S + 2 * EPOCH_S + BEACON_S)


@pytest.mark.long
def test_among_many_hubs_a_phone_hears_of_a_lost_box_only_once_that_concerns_it(city):
    city.phone("dan", {road("p60"): 0.9}, seeds=["f196"])
    city.run(GRACE_S)
    city.ask("dan", MAIN_ROAD)
    city.run(2 * PROBE_S)
    homes, said = city.devices["dan"].router.homes.all, listen(city)
    lost, other = [f"f{n}" for n in range(9) if f"f{n}" not in city.status("dan").neighbours][:2]
    seat = city.devices[lost].router.hub.mesh.seat
    city.kill(lost)
    city.run(GRACE_S)
    assert not any(to == "dan" and isinstance(message, View) for _, to, message in said)
    first, address = list(homes), city.devices[other].address
    city.network.call(city.devices["dan"], lambda router: router.links.dial(address))
    city.run(0.5)
    assert all(home.absent >> seat & 1 for home in first if home.others is not None)
    assert any(home.others is not None for home in first)


@pytest.mark.long
def test_among_many_hubs_a_phone_hears_that_its_home_is_steady_again_only_if_it_knew(city):
    """A hub labels its own replies. But a phone that links meanwhile would label for good."""
    city.phone("eve", {road("p70"): 0.9}, seeds=["f195"])
    city.run(GRACE_S)
    city.ask("eve", MAIN_ROAD)
    city.run(2 * PROBE_S)
    home, said = agent_of(city, "eve"), listen(city)
    trust = city.devices[home].router.hub.mesh.trust
    mended_at, trust.prompt.mended_at = trust.prompt.mended_at, city.devices[home].agenda.now
    city.run(2 * EPOCH_S)
    city.phone("fay", {road("p70"): 0.8}, seeds=[home])
    city.sever(["fay"], [box for box in named(city, "f") if box not in (home, "fay")])
    city.run(3 * PROBE_S)
    assert city.ask("fay", road("p70")).degraded
    trust.prompt.mended_at = mended_at
    city.run(2 * PROBE_S)
    views = [(to, one.steady) for by, to, one in said if by == home and isinstance(one, View)]
    assert [view for view in views if view[0] in ("eve", "fay")] == [("fay", False), ("fay", True)]


@pytest.mark.long
def test_after_many_boxes_die_phones_that_have_a_home_left_replace_the_others_in_turn(city):
    phones = [f"q{n}" for n in range(60)]
    for phone in phones:
        city.phone(phone, {road(phone): 0.95}, dialable=False, seeds=["f194"])
        city.run(0.1)
    city.run(ACTIVE_S + GRACE_S)
    lost = {agent_of(city, phone) for phone in phones[:45]} - {"f194"}
    advised = {p: set(city.devices[p].router.homes.placement.names()) for p in phones}
    said, left_at, waits_s = listen(city), {}, {}
    city.kill(*lost)
    for _ in range(200):
        city.run(0.1)
        for phone in phones:
            if advised[phone] - set(city.devices[phone].router.homes.placement.names()):
                left_at.setdefault(phone, city.now)
        for by, _, message in said:
            if by in left_at and isinstance(message, Advise):
                waits_s.setdefault(by, city.now - left_at[by])
        said.clear()
    assert len(lost) > 30 and len(waits_s) > 20
    assert 1 < median(waits_s.values()) < len(lost) / 8
