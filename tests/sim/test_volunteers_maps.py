"""The operator can update the boxes but not riders' phones, so volunteers follow the boxes' map."""

import pytest

from hivewise.routing.params import GRACE_S, UNAIDED_S
from tests.sim.town import any_seed, larger_city, named, road, town

pytestmark = any_seed


@pytest.mark.parametrize("first", ["f", "p"], ids=["boxes first", "phones first"])
def test_phones_with_another_map_than_the_boxes_do_not_keep_answers_labelled(seed, first):
    story, larger = town(fog=2, phones=4, seed=seed), larger_city()
    phones = named(story, "p")

    def volunteers():
        return [name for name in phones if story.status(name).role == "volunteer"]

    assert len(volunteers()) == 3
    for name in named(story, first):
        story.remap(name, larger)
    story.run(UNAIDED_S + 2 * GRACE_S)
    assert all(one.vouched for one in story.load(phones, [road(name) for name in phones], 20, 2))
    assert not volunteers()

    for name in named(story, "p" if first == "f" else "f"):
        story.remap(name, larger)
    story.run_until(lambda: len(volunteers()) == 3, within_s=60)


def test_relays_take_over_though_the_last_box_had_another_map(seed):
    story = town(fog=1, phones=4, seed=seed)
    phones = named(story, "p")
    for name in phones:
        story.devices[name].settings.seeds[:] = [d.address for d in story.devices.values()]
    story.remap("f0", larger_city())
    story.run(6 * GRACE_S)
    assert all(story.status(name).role != "volunteer" for name in phones)
    story.kill("f0")
    story.load(phones, [road("p1")], 3, 5 * GRACE_S)
    assert [story.ask(name, road("p1")).node for name in phones] == ["p1"] * 4
