"""The operator can update the boxes but not riders' phones, so volunteers follow the boxes' map."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.citymap import CityMap
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.deposits.operator import declare_lost
from tests.sim.town import any_seed, larger_city, named, road, town

pytestmark = any_seed


either_first = pytest.mark.parametrize("first", ["f", "p"], ids=["boxes first", "phones first"])


@either_first
def test_willing_phones_on_another_edition_cost_no_labels(seed, first):
    story = town(fog=2, phones=4, seed=seed)
    phones = named(story, "p")
    for name in named(story, first):
        story.remap(name, larger_city())
    assert all(one.vouched for one in story.load(phones, [*map(road, phones)], 2, 2 * GRACE_S))


@pytest.mark.sweep(quick_every=2)
@either_first
def test_phones_with_another_map_than_the_boxes_do_not_keep_answers_labelled(seed, first):
    story, larger = town(fog=2, phones=4, seed=seed), CityMap(larger_city().segments.values())
    phones = named(story, "p")

    def volunteers():
        return [name for name in phones if story.status(name).role == "volunteer"]

    for name in named(story, first):
        story.remap(name, larger)
    story.run(296 + GRACE_S)
    if first == "f":  # the boxes have dropped the old map's deposits
        assert story.ask("f0", road("p1")).outcome.reason == "catching_up"
        declare_lost(story, "f0")
    story.run(GRACE_S)
    story.publish("f1", {road(name): 0.5 for name in phones})
    story.run(1)
    assert all(one.vouched for one in story.load(["f0"], [*map(road, phones)], 20, 2))
    assert not volunteers()

    for name in named(story, "p" if first == "f" else "f"):
        story.remap(name, larger)
    story.run_until(lambda: story.ask("p0", road("p1")).node == "p1", within_s=60)


def test_relays_take_over_though_the_last_box_had_another_map(seed):
    story = town(fog=1, phones=4, seed=seed)
    phones = named(story, "p")
    for name in phones:
        story.devices[name].settings.seeds[:] = [d.address for d in story.devices.values()]
    story.remap("f0", CityMap(larger_city().segments.values()))
    story.run(6 * GRACE_S)
    assert all(story.status(name).role != "volunteer" for name in phones)
    story.kill("f0")
    story.load(phones, [road("p1")], 3, 5 * GRACE_S)
    assert [story.ask(name, road("p1")).node for name in phones] == ["p1"] * 4


@pytest.mark.parametrize("boxes", [1, 15])
def test_relays_that_never_had_the_boxes_map_take_over(seed, boxes):
    story, relays = Story(Peer, seed=seed), ["p0", "p1", "p2"]
    story.boxes((f"f{n}" for n in range(boxes)), city=larger_city())
    for name in relays:
        story.phone(name, {road(name): 0.8}, seeds=["f0"])
    story.settle()
    story.load(relays, [road("p1")], 3, 4 * GRACE_S)
    assert {story.status(name).role for name in relays} == {"leaf"}
    story.kill(*named(story, "f"))
    story.load(relays, [road("p1")], 3, 5 * GRACE_S)
    assert [story.ask(name, road("p1")).node for name in relays] == ["p1"] * 3
