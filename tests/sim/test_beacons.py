"""A phone that has asked stays in touch for half a minute, so that it knows which side it is on."""

import pytest

from hivewise.routing.messages import View
from hivewise.routing.params import ACTIVE_S, GRACE_S
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    links_of,
    listen,
    mesh_of,
    named,
    road,
    survey,
    town,
)


def resting_phone(seed):
    story = town(fog=16, phones=4, seed=seed, links="none")
    story.phone("rare", dialable=False)
    story.run_until(lambda: story.status("rare").neighbours, 10)
    story.run(ACTIVE_S)
    return story


@any_seed
def test_a_rare_asker_falls_silent_and_is_trusted_afterwards(seed):
    story, packets = resting_phone(seed), []
    assert story.ask("rare", road("p0")).vouched
    story.run(ACTIVE_S + 1)
    story.devices["rare"].on_packet = packets.append
    story.run(16)
    assert not packets
    assert story.ask("rare", road("p1")).vouched and packets


@any_seed
def test_a_watching_phone_is_told_of_a_lost_box(seed):
    story = resting_phone(seed)
    story.ask("rare", road("p0"))
    story.run(6)
    home = entry_of(story, "rare")
    said = listen(story)
    seat = mesh_of(story, lost := "f0" if home != "f0" else "f1").seat
    story.kill(lost)
    story.run(8)
    assert any(seat in one.absent for _, to, one in said if to == "rare" and type(one) is View)


@any_seed
def test_a_phone_leaves_a_home_that_cannot_hear_it(seed):
    story = resting_phone(seed)
    story.ask("rare", road("p0"))
    story.run(6)
    home = entry_of(story, "rare")
    link = links_of(story, "rare")[home]
    story.cut(["rare"], [home])
    story.ask("rare", road("p1"))
    story.run_until(lambda: not link.usable, 1)
    for _ in range(100):
        story.run(0.1)
        assert not link.usable
    assert story.ask("rare", road("p1")).node == "p1"


@any_seed
def test_a_rare_asker_looks_for_a_missing_box_that_was_never_its_home(seed):
    story = resting_phone(seed)
    advised = [
        name for name in named(story, "f") if name in story.devices["rare"].wire_disk.names.values()
    ]
    seeds = ("f0", "f1", "f2", "f3")
    lone = next(box for box in named(story, "f") if box not in (*advised, *seeds))
    story.sever([lone], [name for name in story.devices if name not in (lone, "rare")])
    story.publish(lone, {road("p0"): 0.99})
    story.run(GRACE_S)
    story.ask("rare", road("p0"))
    story.run(GRACE_S)
    assert story.ask("rare", road("p0")).node == lone


@any_seed
def test_what_a_phone_heard_just_before_a_freeze_shortens_the_silence_that_follows(seed):
    story = resting_phone(seed)
    story.ask("rare", road("p0"))
    story.run(2.65)
    story.ask("rare", road("p0"))
    story.pause("rare")
    heal = story.partition("rare")
    story.run(20)
    story.resume("rare")
    story.run(4.2)
    heal()
    story.network.call(story.devices["rare"], lambda router: router.notify("network_changed"))
    story.run(GRACE_S)
    assert story.ask("rare", road("p1")).vouched


@pytest.mark.sweep(quick_every=2)
@any_seed
@both_ways
def test_the_loss_of_a_home_wakes_no_idle_phone_and_hides_none(seed, deposit_s):
    story = town(fog=16, phones=24, seed=seed, links="none", relay=False, deposit_s=deposit_s)
    homes = [home for phone in named(story, "p") for home in story.status(phone).neighbours]
    story.run(3 * ACTIVE_S)
    lost, woken, sent_at = max(homes, key=homes.count), set(), {}

    def note(by, to, _):
        """One whose renewal falls due is not idle until it has its receipt."""
        if to.kind == "phone" and story.now > sent_at.get(to.name, began) + 1:
            owns = to.router.parts.depositing.zones.values()
            woken.update([to.name] * all(own.turn.safe for own in owns))
        sent_at[by.name] = story.now

    story.network.on_send, began = note, story.now
    story.kill(lost)
    story.run(6)
    assert homes.count(lost) > 1 and not woken
    assert survey(story, askers=[box for box in named(story, "f") if box != lost]) == 1
