"""Phones that are frozen, forgotten by their NATs, or moved. `bench.phones` has the long form."""

from statistics import mean

import pytest

from bench import phones
from bench.network.idle import listen
from bench.phones import BUSY_ROAD, back_after_s, city, first_answers, named, notify, reached_share
from hivewise.lab.citylinks import Nat
from hivewise.routing.interface import LONGEST_LEASE_S
from tests.sim.town import any_seed, both_ways


def forget_after(story, nat_s):
    for name in named(story, "e"):
        story.devices[name].nat = Nat(nat_s)


@pytest.mark.sweep(quick_every=5)
@any_seed
@pytest.mark.parametrize("nat_s", [15, 16, 20, 26, 60])
def test_an_idle_live_expert_is_reached_however_soon_its_nat_forgets(seed, nat_s):
    story = city(6, 0, "city", seed, hubs=3, nat_s=nat_s)
    assert reached_share(story, rounds=7) >= 0.95


@any_seed
@pytest.mark.long
def test_paging_does_not_make_a_depositing_phone_talk(seed):
    story = city(6, 0, "mobile", seed, hubs=3, nat_s=60, deposit_s=LONGEST_LEASE_S)
    radios = [radio for name, radio in listen(story, 900).items() if name[0] == "e"]
    assert mean(radio.megabytes_a_day for radio in radios) <= 1
    assert mean(gap_s for radio in radios for gap_s in radio.silences_s) > 55


@any_seed
@pytest.mark.parametrize("after_s", [24, 26.5])
def test_a_live_expert_is_reached_after_a_short_freeze(seed, after_s):
    story = city(1, 0, "city", seed, hubs=3, nat_s=60)
    notify(story, "e0", "network_changed")
    story.run(after_s)
    story.pause("e0")
    story.run(6)
    story.resume("e0")
    assert reached_share(story, rounds=3) == 1


@any_seed
def test_it_is_reached_on_a_network_that_forgets_sooner_though_it_is_not_told(seed):
    story = city(3, 0, "city", seed, hubs=2, nat_s=60)
    forget_after(story, 20)
    story.run(10)
    assert reached_share(story, rounds=15) == 1


@any_seed
@pytest.mark.parametrize("frozen_s", [20, 200])
@pytest.mark.long
@both_ways
def test_the_first_answer_after_a_freeze_is_in_time_and_seldom_labelled(seed, frozen_s, deposit_s):
    story = city(80, 20, "city", seed, hubs=4, deposit_s=deposit_s)
    asked = [one for each in first_answers(story, frozen_s).values() for one in each]
    assert sum(one.node == "busy" for one in asked) >= 99
    assert sum(one.degraded for one in asked) <= 8


@pytest.mark.sweep(quick_every=5)
@any_seed
@pytest.mark.parametrize("event", ["woke", "network_changed"])
@pytest.mark.parametrize("hubs", [1, 3])
def test_an_expert_that_is_told_is_reachable_at_once(seed, event, hubs):
    """After the longer absences, a home has dropped its link or the phone has stopped dialling."""
    story = city(6, 0, "city", seed, hubs=hubs)
    for name, away_s in zip(named(story, "e"), [1.1, 5, 11, 13, 15, 60], strict=True):
        assert back_after_s(story, name, event, away_s) < 0.4


@any_seed
def test_an_expert_that_says_that_it_will_sleep_keeps_its_links_for_half_a_minute(seed):
    story = city(8, 0, "city", seed, hubs=3)
    experts = named(story, "e")
    for name in experts:
        notify(story, name, "will_sleep")
    story.run(0.5)
    story.pause(*experts)
    story.run(38)
    assert all(set(experts) <= set(story.status(hub).neighbours) for hub in named(story, "f"))


@any_seed
def test_a_phone_that_was_frozen_while_it_dialled_dials_again(seed):
    story = city(0, 60, "city", seed, hubs=3)
    for name in named(story, "r"):
        story.send(name, BUSY_ROAD)
        story.pause(name)
    story.run(6)
    story.resume(*named(story, "r"))
    asked = [story.send(name, BUSY_ROAD) for name in named(story, "r")]
    story.run(1)
    assert sum(one.node == "busy" for one in asked) >= 59


@pytest.mark.parametrize("nat_s", [30, 30.2, 31, 32])
@pytest.mark.long
def test_it_is_still_reached_after_an_hour(nat_s):
    story = city(1, 0, "city", 1, hubs=1, nat_s=nat_s)
    story.kill("busy")
    story.run(4500)
    assert reached_share(story, rounds=20) == 1


@pytest.mark.sweep(quick_every=2)
@any_seed
@pytest.mark.parametrize("nat_s", [15, 60])
def test_an_expert_misses_few_asks_as_they_grow_rarer(seed, nat_s):
    story, asked = city(6, 0, "city", seed, hubs=1, nat_s=nat_s), []
    for name in named(story, "e"):
        notify(story, name, "network_changed")
    for gap_s in [8] * 10 + [17, 19, 21, 23] * 15:
        asked += [(name, story.send("f0", phones.road(name))) for name in named(story, "e")]
        story.run(gap_s)
    assert sum(one.node == name and not one.degraded for name, one in asked) >= 0.9 * len(asked)
