"""Repair has a budget, backs off, and costs only what has changed."""

from collections import Counter
from itertools import pairwise

import pytest

from hivewise.lab.sim.story import Story
from hivewise.lab.sim.wire import SimWire
from hivewise.routing.hub.membership.pinging import PINGS_A_SECOND
from hivewise.routing.hub.messages import Store, Stored
from hivewise.routing.messages import Deposit
from hivewise.routing.params import (
    ALL_LINKED,
    GRACE_S,
    PING_S,
)
from hivewise.routing.peer import Peer
from hivewise.routing.rosters import roster_of
from hivewise.routing.rule import SETTLE_S
from tests.sim.poor_answers import ROAD, ROADS, hubs, town
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    listen,
    lose,
    mesh_of,
    named,
    shares,
)

pytestmark = [any_seed, both_ways, pytest.mark.sweep(quick_every=3)]


def sent(said, kind, by=None, to=None):
    bodies = [getattr(m, "body", m) for a, b, m in said if by in (None, a) and to in (None, b)]
    return [body for body in bodies if isinstance(body, kind)]


def pings_of(story, name, monkeypatch):
    """Returns a list that fills with the time of each."""
    times, knock = [], SimWire.knock

    def counted(wire, address):
        times.extend([story.now] * (wire.station.name == name))
        knock(wire, address)

    monkeypatch.setattr(SimWire, "knock", counted)
    return times


def remote_expert(seed, deposit_s):
    """`best` has an agent that keeps none of the roads. Returns that, and the keepers."""
    story = town(seed, deposit_s=deposit_s, boxes=12)
    kept_by, (agent, *others) = hubs(story)
    story.phone("best", {ROADS[1]: 0.9}, dialable=False, seeds=[agent])
    story.sever(["best"], [*kept_by, *others])
    story.run(2 * GRACE_S)
    story.ask("best", ROAD)
    assert entry_of(story, "best") == agent
    return story, agent, kept_by


def knows_best(story, keeper, road=ROAD):
    return story.resolve(story.devices[keeper].router.entries().get(road, ""), road) == "best"


# A hub's links


def test_a_hub_pings_no_faster_for_having_more_to_ping(seed, deposit_s, monkeypatch):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(ALL_LINKED))
    story.settle()
    story.kill(*named(story, "f")[1:])
    story.run(GRACE_S + PING_S)
    pings = pings_of(story, "f0", monkeypatch)
    story.run(10)
    assert 5 * PINGS_A_SECOND < len(pings) <= 10 * PINGS_A_SECOND


def test_a_hub_dials_a_few_at_a_time(seed, deposit_s):
    story, most = Story(Peer, seed=seed, deposit_s=deposit_s), 0
    story.boxes(f"f{n}" for n in range(20))
    story.settle()
    story.start("f9")
    while len(story.status("f9").neighbours) < 19:
        story.run(0.002)
        most = max(most, len(story.devices["f9"].router.parts.links.endpoint.dialling))
    assert 1 < most <= 4


# Deliveries


def test_a_silent_keeper_is_sent_a_few_batches_and_nothing_once_it_is_absent(seed, deposit_s):
    story, agent, (keeper, *_) = remote_expert(seed, deposit_s)
    story.pause(keeper)
    said = listen(story)
    story.publish("best", {ROAD: 0.9})
    story.run(5)

    def batches():
        """By any way. They go round by another hub once the link is in doubt."""
        seat = mesh_of(story, keeper).seat
        return sent([one for one in said if getattr(one[2], "to", None) == seat], Store, agent)

    assert 0 < len(batches()) <= 4
    said.clear()
    story.run(3)
    assert not batches()
    story.resume(keeper)
    story.run_until(lambda: knows_best(story, keeper), within_s=3)


def test_a_batch_that_is_lost_is_sent_again(seed, deposit_s):
    story, agent, kept_by = remote_expert(seed, deposit_s)
    lose(story, Store, senders=[agent])
    story.publish("best", {ROAD: 0.9})
    story.run(0.3)
    story.network.drops = None
    assert not any(knows_best(story, keeper) for keeper in kept_by)
    story.run_until(lambda: all(knows_best(story, keeper) for keeper in kept_by), within_s=2)


def test_an_offer_is_not_called_delivered_while_a_keeper_that_is_heard_lacks_it(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=4)
    lose(story, Store, senders=named(story, "f"))
    story.publish("ann", {ROAD: 0.9})
    story.run(2 * GRACE_S)
    known = {story.devices[box].router.entries()[ROAD] for box in named(story, "f")}
    assert not story.status("ann").settled or {story.resolve(n, ROAD) for n in known} == {"ann"}
    story.network.drops = None
    story.run_until(lambda: story.status("ann").settled, within_s=5)


def test_a_new_keeper_leaves_questions_to_its_fellows_while_its_offers_are_on_their_way(
    seed, deposit_s
):
    story, roads = (
        town(seed, deposit_s=deposit_s, boxes=4),
        [Story.context(segment) for segment in range(256)],
    )
    story.publish("f0", dict.fromkeys(roads, 0.8))
    story.add_box("new")
    story.settle()
    lose(story, Store, senders=["f0"])
    story.start("new")
    story.run_until(lambda: story.status("new").gauges["hub_links"] == 4, within_s=2, step_s=0.01)
    story.run(0.1)
    assert shares(story.load(["new"], roads, 100, 1))["f0"] >= 0.98


def test_a_slow_keeper_is_waited_for_as_long_as_it_has_lately_taken(seed, deposit_s):
    story, agent, kept_by = remote_expert(seed, deposit_s)
    story.impair(agent, delay_s=0.55)
    said = listen(story)
    for turn in range(12):
        said.clear()
        story.publish("best", {ROAD: 0.8 + turn / 100})
        story.run(3)
    assert len(kept_by) <= len(sent(said, Stored, to=agent))
    assert len(sent(said, Store, agent)) == len(sent(said, Stored, to=agent))
    (number,) = {record.number for record, _ in sent(said, Deposit, "best")[-1].records}
    numbers = [one.head.number for store in sent(said, Store, agent) for one, _ in store.records]
    assert numbers.count(number) == len(kept_by), "no keeper is sent it twice"


def test_keepers_that_restart_together_have_every_offer_once_they_have_met(seed, deposit_s):
    """Till then a disk may lack an erase, so it is not served."""
    story, _, kept_by = remote_expert(seed, deposit_s)
    for keeper in kept_by:
        story.start(keeper)
    within_s = 2 + SETTLE_S * bool(deposit_s)  # no disk counts until its keeper has been heard
    story.run_until(lambda: all(knows_best(story, k, ROADS[1]) for k in kept_by), within_s)


# A phone's agent


def expert_everywhere(seed, deposit_s, boxes):
    story = town(seed, deposit_s=deposit_s, boxes=boxes)
    story.publish("ann", dict.fromkeys(map(story.context, range(0, 256, 8)), 0.9))
    story.run(GRACE_S)
    return story, entry_of(story, "ann")


def zones_sent(said):
    return sum(len(deposit.records) for deposit in sent(said, Deposit, "ann"))


def test_a_phone_that_comes_back_sends_only_what_has_changed(seed, deposit_s):
    story, _ = expert_everywhere(seed, deposit_s, boxes=1)
    heal = story.partition("ann")
    story.run(60)
    story.publish("ann", {ROAD: 0.9})
    story.run(20)
    said = listen(story)
    heal()
    story.run(GRACE_S)
    assert zones_sent(said) == (1 if deposit_s else 17)  # live offers are due for renewal
    assert shares(story.load(["f0"], [ROAD, story.context(8)], 10, 2))["ann"] == 1


def test_a_phone_sends_it_all_if_its_agent_has_forgotten(seed, deposit_s):
    story, agent = expert_everywhere(seed, deposit_s, boxes=1)
    story.start(agent)
    story.run(40)
    assert shares(story.load(["f0"], [story.context(8)], 10, 2))["ann"] == 1


@pytest.mark.parametrize(("news", "within_s"), [(True, 2), (False, 9)])
def test_a_silent_entry_is_left_and_not_every_record_is_resent(seed, deposit_s, news, within_s):
    story, _ = expert_everywhere(seed, deposit_s, boxes=8)
    story.load(["ann"], [ROAD], 2, 3)
    story.sever(["ann"], [agent := entry_of(story, "ann")])
    homes, said = story.devices["ann"].router.role.homes, listen(story)
    story.publish("ann", {ROAD: 0.9} if news else {})
    story.run_until(lambda: homes.usable() and entry_of(story, "ann") != agent, within_s)
    story.run(GRACE_S)
    assert story.status("ann").shared_s is None and (zones_sent(said) <= 3 or not deposit_s)


def test_an_expert_s_news_is_found_within_the_grace_though_its_homes_are_cut_off(seed, deposit_s):
    story, _ = expert_everywhere(seed, deposit_s, boxes=8)
    story.run(GRACE_S)
    advised = [to for _, to in story.devices["ann"].router.role.homes.advised]
    story.partition(*(homes := [n for n, d in story.devices.items() if d.address in advised]))
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S - 0.4)
    assert len(homes) > 1 and story.ask(min({*named(story, "f")} - {*homes}), ROAD).node == "ann"


# A phone's search


def test_a_phone_pings_a_long_roster_a_part_at_a_time(seed, deposit_s, monkeypatch):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(60))
    story.phone("ann", {ROAD: 0.9}, dialable=False)
    story.settle()
    story.kill(*named(story, "f"))
    story.publish("ann", {ROAD: 0.95})  # with no change to deliver, it would mostly be silent
    story.run(40)
    pings = pings_of(story, "ann", monkeypatch)
    story.run(5 * 4)
    assert len(pings) >= 5 * 60 and max(Counter(pings).values()) <= 34


def test_a_phone_s_calls_to_a_seed_that_is_down_back_off(seed, deposit_s):
    story, calls = Story(Peer, seed=seed, deposit_s=deposit_s), []
    for n in range(30):
        story.fog(f"f{n}", start=False)
    ann = story.phone("ann", dialable=False, seeds=named(story, "f"))
    before = set()
    for _ in range(600):
        story.run(0.1)
        dialling = set(ann.router.parts.links.endpoint.dialling)
        calls += [story.now] * len(dialling - before)
        before = dialling
    assert calls and all(later - earlier > 1.5 for earlier, later in pairwise(calls[8:]))
    story.start("f17")
    story.run_until(lambda: story.status("ann").neighbours == ["f17"], within_s=5)


def test_an_island_s_roster_does_not_replace_the_whole_one(seed, deposit_s):
    """The one hub in reach was wiped, and knows no other. The phone's seed is gone."""
    story = town(seed, deposit_s=deposit_s, boxes=8)
    story.phone("best", {ROAD: 0.9}, dialable=False, seeds=["f7"])
    story.run(GRACE_S)
    heal = story.partition("f7", "best")
    story.wipe("f7")
    story.load(["best"], [ROAD], 1, 60)
    story.kill("f7")
    story.start("best")
    heal()
    story.run(GRACE_S)
    assert shares(story.load(["f0"], [ROAD], 4, 2))["best"] == 1


@pytest.mark.parametrize("lost", [0, 1], ids=["no loss", "first ping lost"])
@pytest.mark.long
def test_a_phone_that_has_long_been_alone_dials_a_hub_before_any_standby(seed, deposit_s, lost):
    story = town(seed, deposit_s=deposit_s, phones=40, links="none")
    story.run(25)
    standbys = roster_of(story.devices["bob"].router.role.homes.search.roster).standbys
    idle = [name for name in named(story, "p") if story.status(name).role == "leaf"]
    assert sum(story.devices[name].address in standbys for name in idle) > 3
    heal = story.partition("bob", *idle)
    story.load(["bob"], [ROAD], 1, 20)
    hub = next(name for name in named(story, "p")[3:] if story.status(name).role == "volunteer")
    story.impair(hub, delay_s=0.05)  # so that it is the last to answer
    story.partition("bob", hub, *idle)
    heal()
    to_hub = []

    def drops(sender, receiver, *_):
        if (sender.name, receiver.name) == ("bob", hub):
            to_hub.append(story.now)
            return len(to_hub) <= lost
        return False

    story.network.drops = drops
    within_s = (1 + lost) * (PING_S + 3 / 2) + 0.3  # long rounds, and the handshake

    def reaches_the_hub():
        """Or has a home that does: a standby that it called may have stepped up."""
        homes = [
            name for name in story.status("bob").neighbours if story.status(name).role != "leaf"
        ]
        return any(hub in (home, *story.status(home).neighbours) for home in homes)

    story.run_until(reaches_the_hub, within_s=within_s)


def test_no_phone_steps_up_while_a_busy_hub_answers_its_pings(seed, deposit_s):
    story = town(seed, deposit_s=deposit_s, boxes=15)
    story.phone("spare", {ROAD: 0.9})
    story.run(GRACE_S)
    story.kill("spare")
    story.devices["spare"].wire_disk.tickets.clear()
    for name in named(story, "f"):
        story.devices[name].agenda.waited_s = 0.2
    story.start("spare")
    for _ in range(30):
        story.run(1)
        assert story.status("spare").role == "leaf" and not story.status("spare").neighbours
