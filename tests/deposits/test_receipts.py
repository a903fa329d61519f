"""A receipt comes within 10 s wherever a phone reaches two thirds of the hubs, and nowhere else."""

import pytest

from hivewise.routing.hub.messages import Fetched, Store, Stored
from hivewise.routing.messages import Question
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.town import any_seed, entry_of, listen, lose

pytestmark = any_seed


def has_no_receipt(town, name):
    town.publish(name, {ROAD: 0.95})
    town.run(45)
    return town.status(name).shared_s is not None


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("lease_s", [86_400, 0])
@pytest.mark.parametrize(("boxes", "sides", "dead"), [(2, 2, 0), (3, 3, 0), (6, 2, 1), (12, 3, 2)])
def test_a_phone_gathers_it_from_sides_that_cannot_reach_each_other(
    seed, lease_s, boxes, sides, dead
):
    town = Town(boxes, lease_s, seed)
    town.run(10)
    town.kill(*town.keepers()[:dead])
    for first in range(sides):
        side = town.all_boxes[first::sides]
        town.sever(side, [box for box in town.all_boxes if box not in side])
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    town.kill("ann")
    town.run(10)
    assert "ann" not in {town.ask(box, ROAD).node for box in town.keepers()}


def test_two_sides_that_are_under_two_thirds_together_give_none(seed):
    town = Town(4, seed=seed)
    town.run(10)
    town.partition("f2", "f3")
    town.sever(["f0"], ["f1"])
    assert has_no_receipt(town, "bob")


def test_a_keeper_that_is_heard_but_takes_nothing_in_holds_up_no_receipt_and_labels(seed):
    town = Town(seed=seed)
    town.run(10)
    deaf = town.keepers()[0]
    town.sever(["bob"], [deaf])
    lose(town, (Store, Fetched), senders=town.all_boxes)
    drops = town.network.drops
    town.network.drops = lambda by, to, *more: drops(by, to, *more) and to.name == deaf
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")
    assert town.says(deaf) != ("ann", None)
    town.run(10)
    assert town.status(deaf).gauges["zones_catching_up"]
    assert town.says(deaf) != ("ann", None)
    town.network.drops = None
    town.run_until(lambda: not town.status(deaf).gauges["zones_catching_up"], 10)


@pytest.mark.parametrize("retired", [2, 3])
def test_retiring_most_boxes_does_not_stop_them_even_after_a_restart(seed, retired):
    town = Town(4, seed=seed)
    town.run(10)
    for box in town.all_boxes[-retired:]:
        town.retire(box, via="f0")
    town.run(5)
    town.kill(*town.all_boxes)
    for box in town.all_boxes[:-retired]:
        town.start(box)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")


def test_a_network_that_has_grown_gives_them_without_its_first_boxes(seed):
    town = Town(2, seed=seed)
    for n in range(2, 8):
        town.all_boxes.append(town.add_box(f"f{n}").name)
    town.said_for(10, "bob")
    town.kill("f0", "f1")
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")


def test_a_box_that_was_enrolled_but_never_ran_holds_up_no_later_list(seed):
    town = Town(1, seed=seed)
    town.kill(town.add_box("never").name)
    town.add_box("f1")
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob")
    town.run(10)
    town.publish("bob", {ROAD: 0.9})
    town.until_receipt("bob")


@pytest.mark.parametrize(
    ("change", "boxes"),
    [("retired", 4), ("outnumbered", 4), pytest.param("retired", 12, marks=pytest.mark.long)],
)
def test_none_is_given_while_boxes_that_have_not_heard_of_a_new_list_can_vouch(seed, change, boxes):
    town = Town(boxes, seed=seed)
    town.run(10)
    town.said_for(2, "bob")
    unaware = town.all_boxes[boxes // 2 :]
    heal = town.partition(*unaware, "cat")
    for box in unaware if change == "retired" else ():
        town.retire(box, via="f0")
    for n in range(4, 10) if change == "outnumbered" else ():
        town.add_box(f"f{n}")
    town.publish("f0", {SPARE: 0.5})
    assert has_no_receipt(town, "bob") and town.status("f0").shared_s is not None
    assert town.says(unaware[-1]) == ("ann", None)
    heal()
    town.until_receipt("bob")


def test_a_keeper_dies_and_then_the_entry_that_was_waiting_for_it(seed):
    town = Town(12, seed=seed)
    town.said_for(10, "bob")
    entry = entry_of(town, "bob")
    assert entry in town.keepers()
    town.kill(next(box for box in town.keepers() if box != entry))
    town.publish("bob", {ROAD: 0.95})
    town.run(5)
    town.kill(entry)
    assert town.status("bob").shared_s is not None
    town.until_receipt("bob", within_s=5)


def test_one_counts_from_a_spare_that_the_phone_only_carried_its_records_to(seed):
    town = Town(3, seed=seed)
    town.said_for(10, "bob")
    entry = entry_of(town, "bob")
    said = listen(town)

    def drops(by, to, *_):
        kinds = {type(getattr(one, "body", one)) for _, _, one in said}
        said.clear()
        return to.name == entry and bool(kinds & {Stored, Question})

    town.network.drops = drops
    town.publish("bob", {ROAD: 0.95})
    town.ask("bob", ROAD)  # its second try opens links to spares
    town.until_receipt("bob", within_s=2)


@pytest.mark.long
def test_the_first_deposits_of_a_crowd_cross_the_link_between_two_boxes_once_and_in_time(seed):
    town, fetched = Town(2, seed=seed), []
    town.run(10)
    town.on_sent = lambda by, to, one: (
        isinstance(body := getattr(one, "body", None), Fetched) and fetched.extend(body.records)
    )
    knows = {Town.context(road, hour): 0.4 for road in range(100) for hour in range(6, 12)}
    crowd = [town.rider(f"p{n}", knows).name for n in range(200)]
    town.run(4)  # records cross packed, so even a narrow window would take them within the grace
    assert [name for name in crowd if town.status(name).shared_s is not None] == []
    town.run(6)
    assert (
        sum(len(one.items.segments) for one, _ in fetched if one.items)
        < len(crowd) * len(knows) / 20
    )
