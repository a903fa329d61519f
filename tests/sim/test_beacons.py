"""A phone that has asked is told that its home is there, and need not keep asking."""

from collections import Counter

from hivewise.routing.greetings import View
from hivewise.routing.params import ACTIVE_S, BEACON_S, GRACE_S, PROBE_S
from tests.sim.town import any_seed, listen, named, road, town


def resting_phone(seed):
    story = town(fog=16, phones=4, seed=seed, links="none")
    story.phone("rare", dialable=False)
    story.run_until(lambda: story.status("rare").neighbours, 10)
    story.run_until(lambda: not story.status("rare").neighbours, 60)
    return story


@any_seed
def test_a_rare_asker_hears_its_home_without_probing_and_is_trusted_afterwards(seed):
    story = resting_phone(seed)
    assert story.ask("rare", road("p0")).vouched
    story.run(2 * PROBE_S)
    packets = Counter()
    story.network.on_send = lambda by, to, _: packets.update([(by.name, to.name)])
    story.run(watched_s := ACTIVE_S - 3 * PROBE_S)
    (home,) = story.status("rare").neighbours
    assert packets["rare", home] <= 2  # it may ask for advice
    assert watched_s / BEACON_S - 1 < packets[home, "rare"] <= watched_s / BEACON_S + 3
    story.run(20)
    assert story.ask("rare", road("p1")).vouched


@any_seed
def test_a_watching_phone_is_told_of_a_lost_box_though_it_sends_nothing(seed):
    story = resting_phone(seed)
    story.ask("rare", road("p0"))
    story.run(2 * PROBE_S)
    (home,) = story.status("rare").neighbours
    said = listen(story)
    story.kill("f0" if home != "f0" else "f1")
    story.run(8)
    assert any(to == "rare" and isinstance(sent, View) for _, to, sent in said)


@any_seed
def test_beacons_do_not_keep_a_phone_at_a_home_that_cannot_hear_it(seed):
    story = resting_phone(seed)
    story.ask("rare", road("p0"))
    story.run(2 * PROBE_S)
    (home,) = story.status("rare").neighbours
    link = story.devices["rare"].router.links.all[home]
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
    advised = story.devices["rare"].router.homes.placement.names()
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
    story.run(BEACON_S)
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


@any_seed
def test_idle_phones_hear_at_once_that_a_home_is_lost_and_the_others_are_not_woken(seed):
    story = town(fog=16, phones=24, seed=seed, links="none", relay=False)
    story.run(3 * ACTIVE_S)
    homes = {phone: story.status(phone).neighbours for phone in named(story, "p")}
    lost = Counter(home for each in homes.values() for home in each).most_common(1)[0][0]
    woken, sent_at = set(), {}

    def note(by, to, _):
        if to.name in homes and story.now > sent_at.get(to.name, 0) + 1:
            woken.add(to.name)
        sent_at[by.name] = story.now

    story.network.on_send = note
    story.kill(lost)
    story.run(6)
    bereft = {phone for phone in homes if lost in homes[phone]}
    links = [story.devices[phone].router.links.all.get(lost) for phone in bereft]
    assert len(bereft) > 3 and not any(link and link.usable for link in links)
    assert len(woken - bereft) <= 3  # a trial of its NAT wakes a phone too
