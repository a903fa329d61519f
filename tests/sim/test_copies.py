"""Full hubs lend copies, which keep every promise of a keeper and end when the rush does."""

from collections import Counter
from itertools import cycle

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import context_of
from hivewise.routing.copies.messages import OF_COPIES, Appoint, Copy
from hivewise.routing.greetings import Heartbeat
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.messages import Reply
from hivewise.routing.params import ACTIVE_S, ENOUGH_HUBS, GRACE_S, LEASE_S, PRESENT_S
from hivewise.routing.peer import Peer
from hivewise.routing.saved import OWN
from tests.known.issues import known_issue, should
from tests.sim.town import any_seed, both_ways, entry_of, keepers, listen, named, vouched_for

pytestmark = [any_seed, pytest.mark.long]

ROAD = [Story.context(7, hour, weather) for hour in range(24) for weather in ("clear", "rain")]
"""So many contexts that repeating replies is not enough. One lease covers them all."""
HOT = ROAD[0]
UNKNOWN = Story.context(7, weather="snow")
CAPACITY = 15
RUSH = 200
"""Questions a second: over three times what the road's four keepers can take."""


def city(seed, deposit_s=LONGEST_LEASE_S, **strong):
    """So many boxes that no phone is wanted as a hub. Only the `s` phones are willing."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes([f"f{n}" for n in range(ENOUGH_HUBS)], capacity=CAPACITY)
    story.phone("expert", dict.fromkeys(ROAD, 0.6), relay=False)
    story.phone("rival", relay=False)
    for n in range(8):
        story.phone(f"p{n}", relay=False)
    for n in range(16):
        story.phone(f"s{n}", capacity=300, **strong)
    story.settle()
    return story


def rush(story, seconds, askers=None):
    return story.load(askers or named(story, "p") + named(story, "s"), ROAD, RUSH, seconds)


def volunteers(story):
    """Each with its hub."""
    running = [name for name in named(story, "s") if story.devices[name].state == "running"]
    on_duty = [name for name in running if story.status(name).gauges["zones_copied"]]
    return {name: story.devices[name].router.role.copies.volunteer.hub.name for name in on_duty}


def in_a_rush(seed, deposit_s):
    """Returns the story, the volunteer that vouches most, and its hub."""
    story = city(seed, deposit_s)
    rush(story, 8)
    vouchers = [story.resolve(one.outcome.vouched_by, HOT) for one in rush(story, 1) if one.vouched]
    volunteer = max(volunteers(story), key=vouchers.count)
    assert vouchers.count(volunteer) > 10
    return story, volunteer, volunteers(story)[volunteer]


def share(asked):
    return sum(one.vouched for one in asked) / len(asked)


def served_by(asked, volunteer):
    found = [one for one in asked if one.path[1:2] == [volunteer] and one.node is not None]
    assert found
    return found


def test_a_keeper_asks_a_large_live_expert_only_for_pages_of_what_it_lends(seed):
    story, sizes = city(seed, 0), []
    story.publish("expert", {context_of(road, n): 0.6 for road in (6, 7) for n in range(384)})
    story.run(5)
    story.on_sent = lambda _, __, one: isinstance(one, Reply) and sizes.append(len(one.items))
    rush(story, 6)
    assert 0 < max(sizes) < 64
    sizes.clear()
    assert {one.node for one in rush(story, 1)} == {"expert"} and not any(sizes)


def disputed_city(seed, deposit_s):
    story = city(seed, deposit_s)
    for name in "p0", "p1", "p2":
        story.models[name].seconds = 600.0
        story.publish(name, dict.fromkeys(ROAD, 0.5))
    return story


@both_ways
def test_volunteers_carry_a_rush_and_retire_after_it(seed, deposit_s):
    story = city(seed, deposit_s)
    rush(story, 8)
    story.run(LEASE_S)
    asked = rush(story, 3)
    assert share(asked) > 0.95
    assert vouched_for(asked) == {"expert"}
    assert not {one.outcome.vouched_by for one in asked} & {*named(story, "s")}  # only aliases
    story.served.clear()
    pairs = [[volunteer, hub] for volunteer, hub in volunteers(story).items()]
    passed_on = Counter(
        one.path[2]
        for one in story.load(named(story, "p"), [UNKNOWN], 5, 1)
        if one.path[1:3] in pairs and one.outcome.vouched_by == one.path[2]
    )
    assert passed_on
    assert passed_on <= story.served  # each is load at its hub
    story.run_until(lambda: not volunteers(story), 3 * GRACE_S, step_s=1)
    assert story.ask("p0", HOT).vouched


def test_askers_leave_dismissed_volunteers_and_lose_no_question(seed):
    story, _, _ = in_a_rush(seed, LONGEST_LEASE_S)
    for _ in range(3 * int(GRACE_S)):
        if volunteers(story):
            story.load(named(story, "p"), ROAD, 3, 1)
    story.run(0.5)
    asked = story.load(named(story, "p"), ROAD, 3, 5)
    assert {one.node for one in asked} == {"expert"}
    assert {one.visits[1][0] for one in asked[-6:]} == {"f"}


def hot_zone(seed, deposit_s):
    """Its four keepers can take 240 questions a second, and no phone is willing."""
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes([f"f{n}" for n in range(ENOUGH_HUBS)], capacity=60)
    story.phone("expert", dict.fromkeys(ROAD, 0.6), relay=False)
    for n in range(60):
        story.phone(f"p{n}", relay=False)
    story.settle()
    story.run(15)  # until they have left their seeds, so that each asker has a box to itself
    return story, list({entry_of(story, name): name for name in named(story, "p")}.values())


@known_issue("1083, askers stay with a full keeper")
def test_every_asker_of_a_hot_zone_finds_an_entry_with_room(seed):
    """Most towns have an asker that does not, so several are tried."""
    for town_seed in range(seed, seed + 8):
        story, askers = hot_zone(town_seed, LONGEST_LEASE_S)
        asked, full = story.load(askers, ROAD, 275, 6)[-550:], keepers(story, HOT)
        for asker in askers:
            own = [one for one in asked if one.path[0] == asker]
            refused = [one for one in own if not one.vouched and one.path[-1] in full]
            should(len(refused) < 0.05 * len(own), f"keepers refused {asker} {len(refused)} times")


@both_ways
@pytest.mark.parametrize("rate", [275, 350])
def test_entries_with_room_carry_a_hot_zone_and_keep_off_erased_answers(seed, deposit_s, rate):
    story, askers = hot_zone(seed, deposit_s)
    asked = story.load(askers, ROAD, rate, 6)[-2 * rate :]
    assert share(asked) > 240 / rate
    lenders = keepers(story, HOT)
    assert {one.outcome.vouched_by for one in asked} - {None, *lenders}
    story.publish("expert", dict.fromkeys(ROAD, 0))
    assert not any(one.node for one in story.load(askers, ROAD, rate, 3)[-rate:])
    should(share(asked) > min(0.95, 280 / rate), f"{share(asked):.1%} were vouched for")
    if share(asked) <= 0.95:
        pytest.xfail("known issue: 1083, askers that move can fill one entry")


def test_nothing_is_said_of_copies_while_no_hub_is_full(seed):
    story = city(seed)
    said = listen(story)
    assert share(story.load(named(story, "s"), ROAD, CAPACITY / 5, 5)) > 0.9
    assert not [one for *_, one in said if isinstance(one, OF_COPIES)]


def test_a_phone_without_the_role_of_relay_is_never_appointed(seed):
    story = city(seed, start=False)
    for name in named(story, "s"):
        story.devices[name].role = "phone"
        story.start(name)
    story.settle()
    said = listen(story)
    assert {one.outcome.reason for one in rush(story, 4)[-RUSH:]} >= {"busy"}
    assert not [to for _, to, one in said if isinstance(one, Appoint | Copy) and to[0] != "f"]


def test_a_hub_that_is_short_of_processor_time_appoints_nobody(seed):
    story = city(seed)
    for box, speed in zip(named(story, "f"), cycle([0.003, 0.006, 0.012])):
        story.set_speed(box, speed=speed)
    appointed, full = [], []

    def watch(sender, _, message):
        agenda = story.devices[sender].agenda
        if isinstance(message, Appoint) and message.on_duty:
            appointed.append(agenda.behind)
        elif isinstance(message, Heartbeat) and message.load > 110:
            full.append(agenda.behind)

    story.on_sent = watch
    rush(story, 6)
    assert any(full)
    assert not any(appointed)


def test_a_lease_at_a_volunteer_runs_from_the_ask_of_the_expert(seed):
    story, _, _ = in_a_rush(seed, 0)
    rush(story, 0.5)
    story.kill("expert")
    killed_s = story.now
    answers = [one for one in rush(story, 2) if one.node == "expert"]
    assert answers
    for one in answers:
        assert one.outcome.age_ms <= 1000 * LEASE_S
        assert one.asked_s <= killed_s + one.outcome.age_ms / 1000


@both_ways
def test_a_better_offer_reaches_the_copies_and_so_does_its_erase(seed, deposit_s):
    story, volunteer, _ = in_a_rush(seed, deposit_s)
    for confidence, best in (0.9, "rival"), (0, "expert"):
        story.publish("rival", dict.fromkeys(ROAD, confidence))
        rush(story, 2)
        assert {one.node for one in served_by(rush(story, 0.5), volunteer)} == {best}
    assert list(story.devices[volunteer].shelf) == [OWN], "it has only its own ledger's head"


def test_the_copies_remember_a_better_expert_that_has_died(seed):
    story, _, _ = in_a_rush(seed, 0)
    story.publish("rival", dict.fromkeys(ROAD, 0.9))
    rush(story, 2)
    story.kill("rival")
    rush(story, LEASE_S)
    asked = rush(story, 2)
    assert any(one.node == "expert" and one.path[-1] in volunteers(story) for one in asked)
    assert not vouched_for(asked)


def test_a_copy_takes_in_the_turns_that_riders_ask_about(seed, request):
    if seed == 1:
        request.applymarker(known_issue("2760, a phone leaves volunteers that passed a turn on"))
    story, _, _ = in_a_rush(seed, LONGEST_LEASE_S)
    first = story.ask("p0", HOT, exit=8)
    rush(story, 1)
    again = story.ask("p0", HOT, exit=8)
    assert again.vouched and again.outcome.consensus == first.outcome.consensus
    asked, repeats = [first, again], [again] * (again.path[1] == first.path[1])
    while len(asked) < 10 or len(repeats) <= 5:
        story.run(0.5)
        one = story.ask("p0", HOT, exit=8)
        if one.path[1] in [earlier.path[1] for earlier in asked]:  # each way must be asked once
            repeats.append(one)
        asked.append(one)
    on_duty = volunteers(story)
    assert first.path[-1][0] == "f"
    assert all(one.vouched and one.outcome.consensus == first.outcome.consensus for one in asked)
    assert any(story.ask(p, HOT, exit=8).path[-1] in volunteers(story) for p in named(story, "p"))
    should(all(one.path[-1] in on_duty for one in repeats), "a keeper served the repeats")


@both_ways
def test_a_volunteer_passes_on_that_an_answer_is_disputed(seed, deposit_s):
    story = disputed_city(seed, deposit_s)
    rush(story, 8)
    on_duty = volunteers(story)
    asked = [one for one in rush(story, 2) if one.path[-1] in on_duty and one.node]
    assert asked
    assert {one.outcome.reason for one in asked} == {"disputed"}


@both_ways
def test_the_rush_is_carried_on_after_a_volunteer_or_its_hub_is_killed(seed, deposit_s):
    story, volunteer, hub = in_a_rush(seed, deposit_s)
    other = next(box for box in volunteers(story).values() if box != hub)
    story.kill(volunteer, other)
    askers = [name for name in named(story, "p") + named(story, "s") if name != volunteer]
    rush(story, 8, askers)
    assert other not in volunteers(story).values()
    assert share(rush(story, 2, askers)) > 0.9


@both_ways
def test_a_copy_that_is_cut_off_from_its_hub_soon_vouches_for_nothing(seed, deposit_s):
    story, volunteer, hub = in_a_rush(seed, deposit_s)
    story.publish(volunteer, dict.fromkeys(ROAD, 0.7))
    rush(story, 2)
    story.sever([volunteer], [hub])
    story.run(LEASE_S)
    through = [one for one in rush(story, 0.5) if volunteer in one.visits[1:2]]
    assert through and not vouched_for(through)
    assert not deposit_s or served_by(through, volunteer)
    rush(story, 3)
    assert volunteers(story).get(volunteer) != hub


@both_ways
def test_a_volunteer_vouches_for_nothing_when_its_hub_has_lost_the_quorum(seed, deposit_s):
    story, volunteer, hub = in_a_rush(seed, deposit_s)
    story.publish(volunteer, dict.fromkeys(ROAD, 0.7))
    rush(story, 2)
    askers = sorted({one.path[0] for one in served_by(rush(story, 1), volunteer)})
    story.partition(hub, volunteer, *askers)
    rush(story, PRESENT_S + 1, askers)
    asked = rush(story, 1, askers)
    assert any(one.node for one in asked) and not vouched_for(asked)
    # Its askers would label them anyway, since they hear the hub too.
    assert not story.status(volunteer).gauges["zones_copied"]


@both_ways
def test_a_phone_that_was_idle_cannot_tell_where_it_has_been_and_so_labels(seed, deposit_s):
    """The `s` phones spent a grace with a better expert, which no hub or asker has heard of."""
    story = city(seed, deposit_s)
    story.run(ACTIVE_S)
    heal = story.partition("rival", *named(story, "s"))
    story.publish("rival", dict.fromkeys(ROAD, 0.9))
    story.run(GRACE_S + 1)
    story.sever(["rival"], [name for name in story.devices if name != "rival"])
    heal()
    # One that asked while their side's hub still served would have it for a witness, and so label.
    story.run_until(lambda: {story.status(s).role for s in named(story, "s")} == {"leaf"}, GRACE_S)
    rush(story, 8)
    on_duty = {*volunteers(story)}
    asked = [one for one in rush(story, 2) if one.node and set(one.path[1:]) & on_duty]
    assert asked
    assert not vouched_for(asked)


def test_a_hub_keeps_an_idle_phone_that_labels_and_does_not_try_them_all(seed):
    story = city(seed)
    for n in range(16, 100):
        story.phone(f"s{n}", capacity=300)
    story.run(ACTIVE_S + GRACE_S)
    said = listen(story)
    rush(story, 6)
    dismissed = Counter(by for by, _, one in said if one == Appoint(False))
    assert volunteers(story) and max(dismissed.values(), default=0) <= 6


@both_ways
def test_a_volunteer_whose_copies_are_often_lost_never_vouches_past_a_dispute(seed, deposit_s):
    story = disputed_city(seed, deposit_s)
    said = listen(story)

    def has_changes(*_):
        copies = [one for *_, one in said if isinstance(one, Copy)]
        said.clear()
        return any(zone.changes for one in copies for zone in one.zones)

    story.network.drops = has_changes
    asked = [one for one in rush(story, 10) if one.node and one.path[-1][0] == "s"]
    # A lost packet may also hold a reply. A live asker then falls back on its own answer.
    own = [one for one in asked if one.node == one.path[0] and one.outcome.reason == "timeout"]
    assert {one.outcome.reason for one in asked if one not in own} == {"disputed"}
    assert len(own) <= (0 if deposit_s else 0.05 * len(asked))
