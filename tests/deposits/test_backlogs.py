"""A long backlog is labelled until it has come, or for two minutes if it may never."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import context_of
from hivewise.routing.hub.messages import Store
from hivewise.routing.messages import Deposit
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, entry_of, listen

pytestmark = any_seed

ROAD, ELSEWHERE = Story.context(199), Story.context(255)
"""The van's import has the first one's zone, and not the second's."""
IMPORT = {context_of(n, slot): 0.9 for n in range(200) for slot in range(50, 100)}


def ready_to_import(seed, boxes):
    story = Story(Peer, seed=seed)
    story.fog("f0", {ROAD: 0.8, ELSEWHERE: 0.8})
    story.boxes([f"f{n}" for n in range(1, boxes)])
    story.phone("van", relay=False)
    story.settle()
    story.run(GRACE_S)
    return story


def importing(seed, boxes):
    story = ready_to_import(seed, boxes)
    story.impair("van", delay_s=0.2)
    story.publish("van", IMPORT)
    story.run(GRACE_S - 1)
    assert story.status("van").shared_s is not None and not story.ask("f0", ROAD).vouched
    return story


@pytest.mark.parametrize("boxes", [1, 4])
def test_keepers_vouch_again_once_a_long_import_has_its_receipts(seed, boxes):
    story = importing(seed, boxes)
    story.run_until(lambda: story.status("van").shared_s is None, 60)
    story.run(GRACE_S)
    assert story.ask("f0", ROAD).vouched


@pytest.mark.parametrize("entry", ["runs", "kill", "start"])
def test_they_go_on_labelling_if_its_device_is_cut_off_before_the_end(seed, entry):
    story = importing(seed, 4)
    box = entry_of(story, "van")
    story.partition("van")
    if entry != "runs":
        getattr(story, entry)(box)
    asker = next(name for name in ("f1", "f2") if name != box)
    assert not any(one.vouched for one in story.load([asker], [ROAD], 1, 40))


def test_a_backlog_is_labelled_in_its_own_zones_alone(seed):
    story = importing(seed, 4)
    assert story.ask("f0", ELSEWHERE).vouched
    story.partition("van")
    assert all(one.vouched for one in story.load(["f1"], [ELSEWHERE], 1, 30))


def test_a_phone_that_freezes_after_its_first_batch_costs_no_label(seed):
    story = ready_to_import(seed, 4)
    said = listen(story)
    story.publish("van", IMPORT)
    story.run_until(
        lambda: any(isinstance(getattr(m, "body", 0), Store) for *_, m in said), 2, 0.01
    )
    story.pause("van")
    assert [one for *_, one in said if isinstance(one, Deposit)][-1].backlog
    assert all(one.vouched for one in story.load(["f1"], [ROAD, ELSEWHERE], 2, 30))


def test_a_new_entry_counts_the_time_that_a_backlog_spent_at_the_last(seed):
    story = ready_to_import(seed, 4)
    box = entry_of(story, "van")
    story.impair("van", delay_s=0.2)
    story.publish("van", IMPORT)
    story.run(1.5)
    story.sever(["van"], [box])
    story.run(GRACE_S - 2.5)
    assert story.status("van").shared_s is not None and not story.ask("f0", ROAD).vouched


@pytest.mark.parametrize("fault", ["kill", "start"])
def test_a_backlog_is_not_lost_with_a_box_that_is_not_its_entry(seed, fault):
    story = importing(seed, 6)
    other = next(f"f{n}" for n in (5, 4) if f"f{n}" != entry_of(story, "van"))
    story.run(8)  # every box has heard its pleas, and answers for those till then
    assert story.status("van").shared_s is not None
    getattr(story, fault)(other)
    story.run_until(lambda: story.status("van").shared_s is None, 60)
    story.run(GRACE_S)
    hubs = [story.devices[f"f{n}"].router.role for n in range(6) if f"f{n}" != other]
    assert not any("missed" in hub.tables.doubts() for hub in hubs)


@pytest.mark.long
def test_a_backlog_of_many_zones_that_never_comes_labels_no_others(seed):
    city = grid_city(80)
    story = Story(Peer, seed=seed, city=city)
    roads = list({zone: road for road, zone in city.zone_of.items()}.values())
    story.random.shuffle(roads)
    own, others = roads[:500], [Story.context(road) for road in roads[500:600]]
    story.fog("f0", dict.fromkeys(others, 0.8))
    story.phone("van", relay=False)
    story.settle()
    story.run(GRACE_S)
    story.impair("van", delay_s=0.3)
    story.publish("van", {context_of(n, slot): 0.9 for n in own for slot in range(50, 100)})
    story.run(GRACE_S)
    story.pause("van")
    story.run(20)
    assert "missed" in story.devices["f0"].router.role.tables.doubts()
    assert len(others) == 100 and all(story.ask("f0", one).vouched for one in others)


def test_an_entry_that_a_backlog_has_left_does_not_go_on_awaiting_it(seed):
    story = Story(Peer, seed=seed, city=grid_city(40))
    story.boxes(["f0", "f1", "f2"])
    story.phone("van", {ROAD: 0.5}, live=True, dialable=False)
    story.settle()
    story.run(GRACE_S)
    roads = {zone: road for road, zone in story.network.city.zone_of.items()}.values()
    said = listen(story)
    story.publish("van", {Story.context(road): 0.8 for road in roads})
    story.run_until(lambda: any(isinstance(one, Deposit) for *_, one in said), 1, 0.001)
    [(first, batch)] = [(to, one) for _, to, one in said if isinstance(one, Deposit)]
    assert batch.backlog
    story.network.call(story.devices["van"], lambda own: own.parts.links.all[first].doubt())
    story.run(2 * GRACE_S)
    assert {to for _, to, one in said if isinstance(one, Deposit)} > {first}
    assert not any(story.devices[f"f{n}"].router.role.tables.doubts() for n in range(3))
