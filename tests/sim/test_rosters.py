"""A phone that could have been told of a new or moved box finds it when no other is in reach."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Roster, encode
from hivewise.routing.messages import View
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rosters import better_roster, edition_of, roster_of
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import any_seed, listen, named, vouched_for

CHECK_IN_S = 60
"""An idle phone that deposits hears nothing for this long."""


def knows_of(story, phone, box):
    hubs = roster_of(story.devices[phone].router.role.memory().roster).hubs
    return story.devices[box].address in [address for _, address in hubs]


def assert_answers(story, expert, at):
    asked = ask_for(story, at, 10)
    assert sum(one.node == expert for one in asked) >= 0.9 * len(asked)


@any_seed
def test_a_phone_that_is_back_from_a_cut_learns_of_the_boxes_that_were_added(seed):
    story = town(seed, boxes=2)
    story.publish("ann", {ROAD: 0.9})
    story.load(["ann"], [ROAD], 1, 5)
    heal = story.partition("ann")
    story.add_box("new0")
    story.add_box("new1")
    story.load(["ann"], [ROAD], 1, 20)
    heal()
    story.run_until(lambda: story.ask("ann", ROAD).path[1:], 10)
    story.run(7)
    story.partition("f0", "f1")
    story.run(60)
    assert_answers(story, "ann", at="new0")


@pytest.mark.long
@any_seed
def test_an_idle_phone_learns_that_a_box_has_moved(seed):
    story = town(seed, boxes=8)
    story.run(600)
    homes = story.status("ann").neighbours
    moved = next(box for box in named(story, "f")[::-1] if box not in homes)
    story.move(moved)
    story.start(moved)
    story.run(CHECK_IN_S + GRACE_S)
    story.sever(["ann"], [box for box in named(story, "f") if box != moved])
    story.publish("ann", {ROAD: 0.9})
    story.run(GRACE_S)
    assert_answers(story, "ann", at="bob")


@any_seed
def test_a_phone_learns_of_a_box_though_most_of_the_new_ones_are_not_yet_running(seed):
    story = town(seed, boxes=2)
    for name in "later0", "later1":
        story.add_box(name)
        story.kill(name)
    story.add_box("new")
    story.run(CHECK_IN_S + GRACE_S)
    assert knows_of(story, "ann", "new")


@any_seed
def test_a_box_with_an_older_list_makes_no_phone_forget_the_new_ones(seed):
    story = town(seed, boxes=8)
    story.sever(["f7"], named(story, "f")[:7])
    heal = story.partition("f7")
    story.add_box("new")
    story.load(["ann"], [ROAD], 1, GRACE_S)
    assert knows_of(story, "ann", "new")
    story.partition("f7", "ann")
    heal()
    story.load(["ann"], [ROAD], 1, 3 * GRACE_S)
    assert "f7" in story.status("ann").neighbours and knows_of(story, "ann", "new")


@any_seed
def test_a_phone_that_only_checks_in_learns_of_a_box(seed):
    story = Story(Peer, seed=seed)
    story.boxes(["f0", "f1"])
    for n in range(6):
        story.phone(f"van{n}", {ROAD: 0.95}, dialable=False)
    story.phone("rider", {ROAD: 0.3}, dialable=False)
    story.settle()
    story.run(260)
    story.add_box("new")
    story.run(130 + GRACE_S)
    assert knows_of(story, "rider", "new")


@any_seed
def test_a_new_roster_is_sent_to_each_phone_once(seed):
    story = town(seed, boxes=4)
    story.load(["ann"], [ROAD], 1, GRACE_S)
    said = listen(story)
    story.add_box("new")
    story.load(["ann"], [ROAD], 1, 6 * GRACE_S)
    rosters = [one.roster for _, to, one in said if to == "ann" and isinstance(one, View)]
    assert 0 < len([one for one in rosters if one]) == len(set(rosters) - {b""})


@any_seed
@pytest.mark.parametrize("boxes", [20, pytest.param(104, marks=pytest.mark.long)])
def test_a_phone_finds_a_former_home_that_has_moved_and_is_cut_off_from_the_others(seed, boxes):
    story = town(seed, boxes=boxes)
    ask_for(story, "bob", GRACE_S)
    home = next(box for box in story.status("bob").neighbours if box not in ("f0", "f1", "f2"))
    heal = story.sever(["bob"], [home])
    story.move(home)
    story.start(home)
    ask_for(story, "bob", 3 * GRACE_S)
    assert knows_of(story, "bob", home) and home not in story.status("bob").neighbours
    story.sever([home], [name for name in story.devices if name not in (home, "bob")])
    heal()
    story.publish(home, {ROAD: 0.9})
    ask_for(story, "bob", GRACE_S)
    assert home in story.status("bob").neighbours
    assert "low" not in vouched_for(ask_for(story, "bob", 5))


def test_an_address_is_forgotten_only_on_the_word_of_a_hub_that_hears_that_box():
    def roster(host):
        return encode(Roster([(FIRST_LISTED, (host, 1))], [], True, edition_of(1, 1), True))

    stale, moved = roster("10.0.0.1"), roster("10.0.0.2")
    both = better_roster(stale, moved, unheard=1 << FIRST_LISTED)
    assert {host for _, (host, _) in roster_of(both).hubs} == {"10.0.0.1", "10.0.0.2"}
    assert better_roster(moved, both) == moved
