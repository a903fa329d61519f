"""A notice reaches every reply about its road, outlives any box, and ends by itself."""

import random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.model.context import MODES, context_of, slot_of
from hivewise.model.notices import LONGEST_NOTICE_S, PATIENCE_S, RoadNotice
from hivewise.routing.interface import NOTICE_ROWS
from hivewise.routing.messages import Deposit
from hivewise.routing.params import GRACE_S, TRUST_S
from hivewise.routing.peer import Peer
from hivewise.routing.saved import STANDING, Kept, read
from tests.deposits.town import REPEAT_S, ROAD, Town
from tests.sim.test_copies import city, rush, volunteers

CLOSED, CLEAR, HOUR_S = 0.0, None, 3600.0
EVERY_MODE = (1 << len(MODES)) - 1
UNTIMED = Town.context(6)


def give(story, box, factor=CLOSED, lasts_s=HOUR_S, roads=(7,), modes=EVERY_MODE):
    """Returns the roads that have yet to have their receipts."""
    terms, given = None if factor is CLEAR else RoadNotice(0, factor, modes, 1, box), []
    story.network.call(
        story.devices[box],
        lambda router: given.append(router.role.board.noticing.give(roads, terms, lasts_s).waiting),
    )
    return given[0]


def gives(story, box, *terms, **more):
    """Until entries repeat no earlier reply. Returns how long the receipts took."""
    waiting = give(story, box, *terms, **more)
    waited_s = story.run_until(lambda: not waiting, GRACE_S)
    story.run(REPEAT_S)
    return waited_s


def factor_in(asked):
    return CLEAR if asked.outcome.notice is None else asked.outcome.notice.factor


def told(town, askers=("cat",), context=ROAD, seconds=3):
    """By every reply that a keeper made."""
    every = town.load(list(askers), [context], 10, seconds)
    return {factor_in(one) for one in every if one.outcome.reason not in ("timeout", "no_route")}


def holders(town):
    def has_one(box):
        return any(key[:1] == NOTICE_ROWS != key for key in town.devices[box].shelf)

    return [box for box in town.all_boxes if has_one(box)]


def set_clocks_wrong(town):
    for hours, name in enumerate(town.all_boxes[::3]):
        town.devices[name].wall_ahead_s = HOUR_S * (3 - 7 * hours)


@pytest.mark.parametrize("settings", [{}, {"live": True}, {"lease_s": 0}])
@pytest.mark.parametrize("among", [Town.keepers, Town.others])
def test_it_is_in_every_reply_a_second_after_its_receipt(among, settings):
    town = Town(**settings)
    assert town.says() == ("ann", None)
    gives(town, box := among(town)[0], roads=(6, 7))
    for asker in "cat", "bob", *town.all_boxes:
        timed, untimed = town.ask(asker, ROAD), town.ask(asker, UNTIMED)
        assert (timed.node, timed.outcome.reason, timed.vouched) == ("ann", "notice", False)
        assert (timed.outcome.notice.segment, timed.outcome.notice.node) == (7, box)
        assert (untimed.outcome.reason, untimed.outcome.notice.segment) == ("unknown", 6)
    gives(town, town.others()[-1], CLEAR)
    assert town.said_for(3) == {("ann", None)} and told(town) == {CLEAR}
    assert told(town, context=UNTIMED) == {CLOSED}


def test_it_reaches_a_routes_legs_and_leaves_other_roads_their_ready_replies():
    town = Town()
    contexts = [UNTIMED, ROAD, town.context(8)]

    def hits():
        return sum(town.status(box).counters["ready_replies"] for box in town.all_boxes)

    def route():
        legs = town.send_route("cat", contexts)
        town.run(0.5 + REPEAT_S)
        return [factor_in(leg) for leg in legs]

    assert route() == [CLEAR] * 3
    gives(town, "f0", 2.5)
    assert route() == [CLEAR, 2.5, CLEAR]
    before = hits()
    assert route() == [CLEAR, 2.5, CLEAR] and hits() == before + 3


def test_it_is_only_for_its_modes_at_any_hour():
    town = Town()
    gives(town, "f0", modes=1 << MODES.index("bus"))
    assert told(town, context=context_of(7, slot_of("weekend", 23, "snow", "bus"))) == {CLOSED}
    assert town.says() == ("ann", None) and told(town) == {CLEAR}


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("fault", [Town.kill, Town.wipe, Town.pause, Town.partition])
@pytest.mark.parametrize("among", [Town.keepers, Town.others])
def test_it_outlives_its_box_and_ends_on_time_whatever_the_clocks_say(among, fault):
    town = Town()
    set_clocks_wrong(town)
    ends_at = town.now + 40
    gives(town, box := among(town)[0], lasts_s=40)
    fault(town, box)
    rest = [name for name in town.all_boxes if name != box]
    town.run(ends_at - 5 - town.now)
    assert told(town, ["cat", *rest]) == {CLOSED}
    town.run(ends_at + 0.5 - town.now)
    assert told(town, ["cat", *rest]) == {CLEAR}


def test_it_outlives_a_power_cut_of_all_boxes_which_counts_toward_its_time():
    town = Town()
    town.devices[town.keepers()[0]].wall_ahead_s = -5 * HOUR_S
    ends_at = town.now + 150
    gives(town, "f0", lasts_s=150)
    town.kill(*town.all_boxes)
    town.run(90)
    for box in town.all_boxes:
        town.start(box)
    town.run(GRACE_S)
    assert told(town, town.all_boxes) == {CLOSED}
    town.run(ends_at - 5 - town.now)
    assert told(town, town.all_boxes) == {CLOSED}
    town.run(ends_at + 2 - town.now)
    assert told(town, town.all_boxes) == {CLEAR}


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("gap_s", [0.2, 0.4, 4.0])
def test_a_new_box_that_says_it_has_caught_up_counts_as_a_disk(gap_s):
    """`init` comes before the last box has dated its disk, or after."""
    story, boxes = Story(Peer), ["f0", "f1", "f2", "f3"]
    for box in boxes:
        story.fog(box, start=False)
    for box in boxes:
        story.start(box)
        story.run(gap_s)
    story.init()

    def has_caught_up(box):
        status, shelf = story.status(box), story.devices[box].shelf
        if not status.settled or status.gauges["zones_catching_up"]:
            return False
        sound = [read(row, Kept).sound for key, row in shelf.items() if key[:1] == STANDING]
        assert sum(sound) == status.gauges["zones_kept"]
        return True

    story.run_until(lambda: all([*map(has_caught_up, boxes)]), GRACE_S, step_s=0.001)
    story.kill("f3")
    gives(story, "f1")
    story.kill(*boxes)
    story.wipe("f1")
    for box in "f0", "f2", "f3":
        story.start(box)
    story.run(GRACE_S)
    assert told(story, boxes) == {CLOSED}


def test_it_outlasts_the_lease_and_leaves_nothing_behind():
    town = Town()
    gives(town, "f0", lasts_s=20 * 86_400)

    def after_days_off(days):
        town.kill(*town.devices)
        town.run(days * 86_400)
        for box in town.all_boxes:
            town.start(box)
        town.run(GRACE_S)
        return told(town, town.all_boxes)

    assert after_days_off(19) == {CLOSED}
    assert after_days_off(2) == {CLEAR} and holders(town) == town.all_boxes
    assert after_days_off(LONGEST_NOTICE_S / 86_400 - 20) == {CLEAR}
    assert not holders(town)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("later", [CLEAR, 2.0])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_an_old_disk_brings_back_none_that_was_cleared_or_replaced(is_cut_off, later):
    town = Town()
    gives(town, "f0")
    sleeper, *others = town.keepers()
    town.kill(sleeper)
    town.run(GRACE_S)
    gives(town, others[0], later, lasts_s=5)
    town.run(60)
    heal = town.partition(sleeper) if is_cut_off else None
    town.start(sleeper)
    assert CLOSED not in told(town, [sleeper], seconds=15)
    if heal:
        heal()
    assert told(town, town.all_boxes, seconds=15) == {CLEAR}


@pytest.mark.parametrize("seed", range(4))
def test_boxes_that_give_at_once_agree_and_a_later_one_wins(seed):
    town = Town(seed=seed)
    waiting = [give(town, box, 2.0 + n) for n, box in enumerate(town.all_boxes)]
    town.run_until(lambda: not any(waiting), GRACE_S)
    assert len(told(town, town.all_boxes) - {CLEAR}) == len(told(town, town.all_boxes)) == 1
    town.devices["f1"].router.role.board.noticing._stamp += 10**9  # as if its clock were days ahead
    for box, factor in ("f1", 9.0), ("f0", 10.0):
        gives(town, box, factor)
        assert told(town, town.all_boxes, seconds=1) == {factor}


def test_a_box_that_is_cut_off_has_no_receipt_and_undoes_no_later_notice():
    town = Town()
    heal = town.partition(box := town.keepers()[0])
    town.run(GRACE_S)
    waiting = give(town, box)
    town.run(PATIENCE_S + 1)
    gives(town, town.others()[0], 3.0)
    heal()
    town.run(GRACE_S)
    assert waiting == {7} and told(town, town.all_boxes) == {3.0}


@pytest.mark.long
def test_it_moves_to_the_keepers_that_replace_its_own():
    town, new = Town(), []
    gives(town, "f0")
    for n, box in enumerate(town.keepers()):
        new.append(town.add_box(f"new{n}").name)
        town.run(GRACE_S)
        town.retire(box, "new0")
        town.run(3 * GRACE_S)
        town.kill(box)
    assert told(town, new) == {CLOSED}


@pytest.mark.parametrize("under_the_roads_name", [False, True])
def test_a_phone_can_neither_give_nor_clear_one(under_the_roads_name):
    town, forged = Town(), []
    gives(town, "f0", 2.0)

    def forge(by, to, message):
        if by == "bob" and isinstance(message, Deposit):
            for place, (record, left_ms) in enumerate(message.records):
                node = "notice 7" if under_the_roads_name else record.node
                notice = RoadNotice(7, CLOSED, EVERY_MODE, 1, "f0")
                message.records[place] = replace(record, node=node, notice=notice), left_ms
                forged.append(record)

    town.on_sent = forge
    town.publish("bob", {ROAD: 0.6})
    assert told(town, seconds=5) == {2.0} and forged
    town.on_sent = None
    town.publish("bob", {ROAD: 0.0})
    assert told(town, seconds=5) == {2.0}


@pytest.mark.long
def test_among_many_boxes_each_holds_it():
    town = Town(boxes=70)
    box = town.others()[-1]
    assert gives(town, box, roads=(6, 7)) < 2
    assert told(town, town.all_boxes) == told(town, context=UNTIMED) == {CLOSED}
    assert holders(town) == town.all_boxes
    assert town.status(box).settled


@pytest.mark.long
def test_copies_of_a_hot_zone_carry_it_and_drop_it():
    story = city(1)
    rush(story, 8)
    for factor in CLOSED, CLEAR:
        waiting = give(story, "f3", factor)
        rush(story, 5)
        answered = [one for one in rush(story, 1) if one.node]
        assert not waiting and any(one.path[-1] in volunteers(story) for one in answered)
        assert {factor_in(one) for one in answered} == {factor}


def play(seed, boxes):
    """Boxes fail while notices come and go. Returns how many replies were about a notice with a
    receipt, how many of those lacked it, and those that were wrong and yet bore no other label.
    """
    town, draw = Town(boxes=boxes, seed=seed), random.Random(seed)
    set_clocks_wrong(town)
    backups, possible, counts, wrong = {}, {CLEAR}, [0, 0], []
    for turn in range(8):
        out, fault = draw.sample(town.all_boxes, boxes // 4), draw.randrange(4)
        heal = town.partition(*out) if fault == 0 else None
        if fault:
            (town.pause if fault == 1 else town.kill)(*out)
        factor = draw.choice([CLEAR, 2.0 + turn, 2.0 + turn])
        waiting = give(town, draw.choice(sorted({*town.all_boxes} - {*out})), factor)
        town.run(PATIENCE_S)
        possible = possible | {factor} if waiting else {factor}
        for box in out if fault else ():
            if fault == 1:
                town.resume(box)
            elif fault == 3 and box == out[0]:
                town.restore(box, backups[box]) if box in backups else town.wipe(box)
            else:
                town.start(box)
        if heal:
            heal()
        for one in town.load(["cat", "bob", *town.all_boxes], [ROAD, town.context(7, 3)], 20, 15):
            is_right = factor_in(one) in possible
            if one.outcome.reason not in ("timeout", "no_route", "busy", "unavailable"):
                counts = [counts[0] + 1, counts[1] + (not is_right)]
            if not is_right and one.outcome.reason in (None, "notice", "unknown"):
                wrong.append((turn, one))
        box = draw.choice(town.all_boxes)
        backups[box] = town.backup(box)
        town.run(draw.choice([0, TRUST_S]))
    return *counts, wrong


@pytest.mark.long
@pytest.mark.parametrize(("seed", "boxes"), [(1, 8)])
def test_no_fault_makes_a_keeper_vouch_for_the_wrong_one(seed, boxes):
    replies, _, wrong = play(seed, boxes)
    assert replies > 2000 and not wrong
