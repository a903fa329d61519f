"""A box's `now` reaches every reply about its road, and ends by itself."""

from dataclasses import replace

import pytest

from hivewise.model.context import context_of, slot_of
from hivewise.model.now import LASTS_S, Now
from hivewise.routing.hub.messages import AskNow, HasNow, NowIs, Post
from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.test_copies import city, rush, volunteers

JAM_S = 201.0


def times_a_jam(story, name, seconds=JAM_S, age_s=0.0):
    since = story.now - age_s
    host = story.devices[name].router.parts.host
    host.timed = lambda: [(7, 0, Now(seconds, 5, int(1000 * (story.now - since))))]


def erases(story, name):
    story.devices[name].router.parts.host.timed = list


def now_for(story, asker="cat", context=ROAD):
    return story.ask(asker, context).outcome.now


@pytest.mark.parametrize("settings", [{}, {"live": True}, {"lease_s": 0}])
@pytest.mark.parametrize("among", [Town.keepers, Town.others])
def test_it_stands_beside_a_phones_answer_whoever_asks(among, settings):
    town = Town(**settings)
    times_a_jam(town, box := among(town)[0])
    town.run(1)
    for asker in "cat", "bob", *town.all_boxes:
        asked = town.ask(asker, ROAD)
        assert (asked.node, asked.vouched, asked.outcome.answer.estimate.seconds) == (
            "ann", True, 60,
        )  # fmt: skip
        assert (asked.outcome.now.seconds, asked.outcome.now.node) == (JAM_S, box)


def test_a_sleepers_answer_takes_the_same_way_and_time_with_it():
    town = Town(links="none")
    town.pause("ann", "bob")
    town.said_for(2)
    before = town.ask("cat", ROAD)
    times_a_jam(town, next(box for box in town.others() if box not in before.visits))
    town.run(2)
    after = town.ask("cat", ROAD)
    assert (after.visits, after.outcome.answer) == (before.visits, before.outcome.answer)
    assert after.wait_s == pytest.approx(before.wait_s)
    assert before.outcome.now is None and 2000 <= after.outcome.now.age_ms + 2 < 2100


def test_it_is_of_one_road_and_mode_in_any_weather():
    town = Town()
    times_a_jam(town, "f0")
    town.run(1)
    assert now_for(town, context=town.context(7, weather="snow")).seconds == JAM_S
    for other in SPARE, town.context(6), context_of(7, slot_of("weekday", 8, "clear", "bike")):
        assert now_for(town, context=other) is None


def test_of_two_boxes_the_one_with_the_later_vehicles_speaks():
    town = Town()
    times_a_jam(town, "f0", age_s=300)
    times_a_jam(town, "f1", seconds=55.0)
    town.run(1)
    assert now_for(town).seconds == 55.0


@pytest.mark.parametrize("fault", [erases, Town.kill, Town.pause, Town.partition, Town.start])
def test_it_ends_with_its_box_whatever_the_clocks_say(fault):
    town = Town()
    for hours, device in enumerate(town.devices.values()):
        device.wall_ahead_s = 3600.0 * (hours - 4)
    times_a_jam(town, box := town.others()[0])
    town.run(5)
    assert all(now_for(town, keeper) for keeper in town.keepers())
    keepers = town.keepers()
    fault(town, box)
    town.run(1 if fault is erases else GRACE_S - 2)
    assert not any(now_for(town, keeper) for keeper in keepers)


def test_it_ends_when_the_road_falls_quiet():
    town = Town()
    times_a_jam(town, "f0", age_s=LASTS_S - 3)
    town.run(1)
    assert now_for(town)
    town.run(2)
    assert now_for(town) is None


def test_a_paused_keeper_does_not_revive_what_was_erased_meanwhile():
    town = Town()
    box, keeper = town.others()[0], town.keepers()[0]
    times_a_jam(town, box)
    town.run(1)
    town.pause(keeper)
    erases(town, box)
    town.run(GRACE_S)
    town.resume(keeper)
    assert not any(one.outcome.now for one in town.load([keeper], [ROAD], 20, 2))


def test_no_phone_gives_one_even_as_a_hub():
    town = Town(boxes=0)
    for name in town.devices:
        times_a_jam(town, name)
    town.run(5)
    asked = town.ask("cat", ROAD)
    assert asked.node == "ann" and asked.outcome.now is None


def with_a_unit(town, vehicle=True):
    van = town.rider("van", live=True, start=False)
    van.settings = replace(van.settings, vehicle=vehicle)
    town.start("van")
    town.settle()
    times_a_jam(town, "van")
    town.run(2)


@pytest.mark.parametrize("vehicle", [False, True])
def test_a_vehicles_unit_gives_one_under_its_alias_though_it_only_dials_out(vehicle):
    town = Town()
    with_a_unit(town, vehicle)
    said = {one.outcome.now for one in town.load(["cat", *town.all_boxes], [ROAD], 5, 90)}
    if not vehicle:
        assert said == {None}
        return
    ((seconds, node),) = {(now.seconds, now.node) for now in said}
    assert node != "van" and (seconds, town.resolve(node, ROAD)) == (JAM_S, "van")


@pytest.mark.parametrize("fault", [erases, Town.kill, Town.pause, Town.partition])
def test_a_units_ends_with_it_even_at_homes_that_were_paused(fault):
    town = Town()
    with_a_unit(town)
    homes = [home.link.name for home in town.devices["van"].router.role.homes.usable()]
    assert now_for(town)
    town.pause(homes[0])
    town.run(1)
    fault(town, "van")
    town.run(GRACE_S)
    town.resume(homes[0])
    assert not any(one.outcome.now for one in town.load(town.all_boxes, [ROAD], 20, 5))


def test_a_units_outlasts_its_home():
    town = Town()
    with_a_unit(town)
    town.kill(town.devices["van"].router.role.homes.usable()[0].link.name)
    town.run(GRACE_S)
    assert all(one.outcome.now for one in town.load(town.keepers(), [ROAD], 5, 10))


def test_nothing_is_sent_for_it_while_no_box_has_one():
    town, letters = Town(), []

    def count_for(seconds):
        letters.clear()
        town.said_for(seconds)
        return sum(isinstance(one, HasNow | AskNow | NowIs) for one in letters)

    town.on_sent = lambda by, to, one: isinstance(one, Post) and letters.append(one.body)
    assert count_for(5) == 0
    times_a_jam(town, "f0")
    assert 0 < count_for(10) <= 60
    erases(town, "f0")
    town.run(1)
    assert count_for(5) == 0


@pytest.mark.long
def test_it_crosses_a_long_list_of_hubs():
    town = Town(boxes=70)
    times_a_jam(town, town.others()[-1])
    town.run(1)
    assert all(one.outcome.now for one in town.load(town.keepers(), [ROAD], 5, 10))


@pytest.mark.long
@pytest.mark.parametrize("fault", [erases, Town.kill])
def test_copies_of_a_hot_zone_carry_it_and_drop_it(fault):
    story = city(1)
    times_a_jam(story, "f3")
    rush(story, 8)
    answered = [one for one in rush(story, 1) if one.node]
    assert any(one.path[-1] in volunteers(story) for one in answered)
    assert all(one.outcome.now.seconds == JAM_S for one in answered)
    fault(story, "f3")
    rush(story, GRACE_S - 2)
    answered = [one for one in rush(story, 1) if one.node]
    assert answered and not any(one.outcome.now for one in answered)
