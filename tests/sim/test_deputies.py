"""Full hubs appoint deputies, which keep every promise of a hub and retire when the rush ends."""

from collections import Counter
from itertools import cycle

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing import greetings as m
from hivewise.routing.params import ACTIVE_S, ENOUGH_HUBS, GRACE_S, LEASE_S, PRESENT_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, listen, named, vouched_for

ROAD = [Story.context(7, hour, weather) for hour in range(24) for weather in ("clear", "rain")]
"""So many contexts that repeating replies is not enough. One lease covers them all."""
HOT = ROAD[0]
CAPACITY = 15
RUSH = 200
"""Questions a second: over three times what the road's four keepers can take."""


def city(seed, **strong):
    """So many boxes that no phone is wanted as a volunteer. Only the `s` phones are willing."""
    story = Story(Peer, seed=seed)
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


def deputies(story):
    """Each with its hub."""
    running = [name for name, device in story.devices.items() if device.state == "running"]
    on_duty = [name for name in running if story.status(name).gauges.get("deputy")]
    return {name: story.devices[name].router.deputy.hub.name for name in on_duty}


def in_a_rush(seed):
    """Returns the story, the deputy that vouches most, and its hub."""
    story = city(seed)
    rush(story, 8)
    vouchers = [story.resolve(one.outcome.vouched_by, HOT) for one in rush(story, 1) if one.vouched]
    deputy = max(deputies(story), key=vouchers.count)
    assert vouchers.count(deputy) > 10
    return story, deputy, deputies(story)[deputy]


def share(asked):
    return sum(one.vouched for one in asked) / len(asked)


def served_by(asked, deputy):
    found = [one for one in asked if one.path[1:2] == [deputy] and one.node is not None]
    assert found
    return found


@any_seed
def test_deputies_carry_a_rush_and_retire_after_it(seed):
    story = city(seed)
    rush(story, 8)
    story.run(LEASE_S)  # so that the next queries must be passed on
    story.served.clear()
    asked = rush(story, 3)
    assert share(asked) > 0.95
    assert vouched_for(asked) == {"expert"}
    assert not {one.outcome.vouched_by for one in asked} & {*named(story, "s")}  # only aliases
    pairs = [[deputy, hub] for deputy, hub in deputies(story).items()]
    passed_on = Counter(
        one.path[2]
        for one in asked
        if one.path[1:3] in pairs and one.outcome.vouched_by == one.path[2]
    )
    assert passed_on
    assert passed_on <= story.served  # each is load at its hub
    story.run_until(lambda: not deputies(story), 3 * GRACE_S, step_s=1)
    assert story.ask("p0", HOT).vouched


@any_seed
def test_nothing_is_said_of_deputies_while_no_hub_is_full(seed):
    story = city(seed)
    said = listen(story)
    assert share(story.load(named(story, "s"), ROAD, CAPACITY / 5, 5)) > 0.9
    assert not [one for *_, one in said if isinstance(one, m.Appoint | m.Duty | m.Loan | m.Refer)]


@any_seed
def test_a_phone_without_the_role_of_relay_is_never_appointed(seed):
    story = city(seed, start=False)
    for name in named(story, "s"):
        story.devices[name].role = "phone"
        story.start(name)
    story.settle()
    assert share(rush(story, 4)) < 0.5
    assert not deputies(story)


@any_seed
def test_a_hub_that_is_short_of_processor_time_appoints_nobody(seed):
    story = city(seed)
    for box, speed in zip(named(story, "f"), cycle([0.003, 0.006, 0.012])):
        story.set_speed(box, speed=speed)
    appointed, full = [], []

    def watch(sender, _, message):
        agenda = story.devices[sender].router.links.endpoint.agenda
        if isinstance(message, m.Appoint) and message.on_duty:
            appointed.append(agenda.behind)
        elif isinstance(message, m.Heartbeat) and message.load > 110:
            full.append(agenda.behind)

    story.on_sent = watch
    rush(story, 6)
    assert any(full)
    assert not any(appointed)


@any_seed
def test_a_lease_at_a_deputy_runs_from_the_ask_of_the_expert(seed):
    story, _, _ = in_a_rush(seed)
    rush(story, 0.5)
    story.kill("expert")
    killed_s = story.now
    answers = [one for one in rush(story, 2) if one.node == "expert"]
    assert answers
    for one in answers:
        assert one.outcome.age_ms <= 1000 * LEASE_S
        assert one.asked_s <= killed_s + one.outcome.age_ms / 1000


@any_seed
def test_a_better_offer_reaches_the_copies(seed):
    story, _, _ = in_a_rush(seed)
    story.publish("rival", dict.fromkeys(ROAD, 0.9))
    rush(story, 2)
    story.kill("rival")  # the copies must remember it, with no answer of its to show
    rush(story, LEASE_S)
    asked = rush(story, 2)
    assert any(one.node == "expert" and one.path[-1] in deputies(story) for one in asked)
    assert not vouched_for(asked)


@any_seed
def test_a_deputy_passes_on_that_an_answer_is_disputed(seed):
    story = city(seed)
    for name in "p0", "p1", "p2":
        story.models[name].seconds = 600.0
        story.publish(name, dict.fromkeys(ROAD, 0.5))
    rush(story, 8)
    asked = [one for one in rush(story, 2) if one.path[-1] in deputies(story) and one.node]
    assert asked
    assert {one.outcome.reason for one in asked} == {"disputed"}


@any_seed
@pytest.mark.long
def test_the_rush_is_carried_on_after_a_deputy_or_its_hub_is_killed(seed):
    story, deputy, hub = in_a_rush(seed)
    other = next(box for box in deputies(story).values() if box != hub)
    story.kill(deputy, other)
    askers = [name for name in named(story, "p") + named(story, "s") if name != deputy]
    rush(story, 8, askers)
    assert other not in deputies(story).values()
    assert share(rush(story, 2, askers)) > 0.9


@any_seed
def test_a_copy_that_is_cut_off_from_its_hub_soon_vouches_for_nothing(seed):
    story, deputy, hub = in_a_rush(seed)
    story.publish(deputy, dict.fromkeys(ROAD, 0.7))  # it needs no lease to give its own answer
    rush(story, 2)
    story.sever([deputy], [hub])
    story.run(LEASE_S)
    assert not vouched_for(served_by(rush(story, 0.5), deputy))
    rush(story, 3)
    assert deputies(story).get(deputy) != hub


@any_seed
def test_a_deputy_labels_when_its_hub_has_lost_the_quorum(seed):
    story, deputy, hub = in_a_rush(seed)
    story.publish(deputy, dict.fromkeys(ROAD, 0.7))
    rush(story, 2)
    askers = sorted({one.path[0] for one in served_by(rush(story, 1), deputy)})
    story.partition(hub, deputy, *askers)
    rush(story, PRESENT_S + 1, askers)
    said = listen(story)
    assert not vouched_for(served_by(rush(story, 1, askers), deputy))
    # Its askers would label them anyway, since they hear the hub too.
    assert all(one.reason for by, _, one in said if by == deputy and isinstance(one, m.Reply))


@any_seed
def test_a_phone_that_was_idle_cannot_tell_where_it_has_been_and_so_labels(seed):
    """The `s` phones spent a grace with a better expert, which no hub or asker has heard of."""
    story = city(seed)
    story.run(ACTIVE_S)
    heal = story.partition("rival", *named(story, "s"))
    story.publish("rival", dict.fromkeys(ROAD, 0.9))
    story.run(GRACE_S + 1)
    story.sever(["rival"], [name for name in story.devices if name != "rival"])
    heal()
    rush(story, 8)
    asked = [one for one in rush(story, 2) if one.node and set(one.path[1:]) & {*deputies(story)}]
    assert asked
    assert not vouched_for(asked)


@any_seed
def test_a_hub_tries_only_a_few_idle_phones_before_it_keeps_one_that_labels(seed):
    story = city(seed)
    for n in range(16, 100):
        story.phone(f"s{n}", capacity=300)
    story.run(ACTIVE_S + GRACE_S)
    said = listen(story)
    rush(story, 6)
    dismissed = Counter(by for by, _, one in said if one == m.Appoint(False) and by[0] == "f")
    assert deputies(story) and max(dismissed.values()) <= 6


@any_seed
def test_a_deputy_whose_loans_are_lost_does_not_vouch_past_a_dispute_that_it_has_heard_of(seed):
    story = city(seed)
    for name in "p0", "p1", "p2":
        story.models[name].seconds = 600.0
        story.publish(name, dict.fromkeys(ROAD, 0.5))
    said, slots, last, passed_on, replies = listen(story), {}, {}, set(), []

    def lends_an_opinion(*_):
        for sender, _, message in said:
            if isinstance(message, m.Query):
                slots[message.id] = message.slot
            elif isinstance(message, m.Reply) and message.answer is not None:
                place = sender, slots[message.id]
                if sender.startswith("f"):  # a full hub may itself have had no opinions
                    passed_on.add(message.id)
                    continue
                if last.get(place) == "disputed" and message.id not in passed_on:
                    replies.append(message.reason)
                last[place] = message.reason
        loans = [message for _, _, message in said if isinstance(message, m.Loan)]
        said.clear()
        return any(story.resolve(loan.name, HOT) != "expert" for loan in loans)

    story.network.drops = lends_an_opinion
    rush(story, 10)
    assert set(replies) == {"disputed"}
