"""The simulator plays the authority: who holds which list of hubs, and what a disk keeps."""

import pytest

from hivewise.lab.sim.city import City
from hivewise.lab.sim.network import Network
from hivewise.lab.sim.shards import Shard
from hivewise.lab.sim.story import Story, grid_city
from hivewise.lab.world import Event
from hivewise.lab.world.generate import generate
from hivewise.pki.seating import LISTED_RELAYS
from hivewise.routing.interface import Status
from hivewise.routing.peer import Peer


class Idle:
    def __init__(self, host):
        self.host, self.changes = host, 0
        host.hubs.on_change = lambda: setattr(self, "changes", self.changes + 1)

    def memory(self):
        return b"at the end"

    def status(self):
        return Status(True, True, "fog", [])

    def init(self):
        pass

    def leave(self):
        pass


def host(story, name):
    return story.devices[name].router.host


def listed(story, name):
    return list(host(story, name).hubs.current.seat_of)


@pytest.fixture
def story():
    story = Story(Idle)
    story.fog("a")
    story.phone("p")
    story.fog("b")
    story.settle()
    return story


def test_the_first_boxes_share_one_list_with_no_past_and_a_phone_holds_none(story):
    first = host(story, "a").hubs.current
    assert host(story, "b").hubs.current is first and list(first.seat_of) == ["a", "b"]
    assert first.contents.oldest == first.number and len(first.in_use) == 1
    assert listed(story, "p") == []


def test_a_later_box_alone_holds_its_list_until_it_is_passed_on(story):
    story.add_box("c")
    assert listed(story, "c") == ["a", "b", "c"] and listed(story, "a") == ["a", "b"]
    signed = host(story, "c").hubs.current.signed
    assert not host(story, "a").hubs.accept(signed[:-1])
    assert host(story, "a").hubs.accept(signed)
    story.start("a")
    story.start("b")
    assert listed(story, "a") == ["a", "b", "c"] and listed(story, "b") == ["a", "b"]
    story.wipe("b")
    assert listed(story, "b") == ["a", "b", "c"]


@pytest.mark.parametrize("switched_off", [False, True])
def test_a_retirement_is_handed_to_one_box(story, switched_off):
    changes = story.devices["a"].router.changes
    story.retire("b", via="a", switched_off=switched_off)
    assert listed(story, "a") == ["a"] and listed(story, "b") == ["a", "b"]
    assert story.devices["a"].router.changes == changes + 1
    assert len(host(story, "a").hubs.current.in_use) == (1 if switched_off else 2)


def test_with_no_box_the_first_phones_that_may_relay_are_listed():
    story = Story(Idle)
    for n in range(40):
        story.phone(f"p{n}", dialable=n % 2 == 0)
    assert listed(story, "p0") == [f"p{2 * n}" for n in range(LISTED_RELAYS)]
    assert listed(story, "p1") == listed(story, "p38") == []


def test_restored_files_bring_back_their_list_and_their_memory(story):
    host(story, "a").remember(b"old")
    backup = story.backup("a")
    story.run(20)
    story.retire("b", via="a")
    host(story, "a").remember(b"new")
    story.run(5)
    story.start("a")
    assert host(story, "a").memory == b"new"
    story.restore("a", backup)
    assert host(story, "a").memory == b"old"
    assert listed(story, "a") == ["a", "b"] and host(story, "a").settings.restored
    story.start("a")
    assert not host(story, "a").settings.restored


def test_a_node_reloads_with_another_map_and_its_memory(story):
    other = grid_city(17)
    story.remap("p", other)
    story.run(1)  # it says goodbye first
    assert host(story, "p").city is other and host(story, "p").memory == b"at the end"


def test_a_world_s_absent_box_is_enrolled_when_it_first_starts():
    world = generate("rush-hour", devices=12, rate=1, seconds=1, fog=3, segments=50)
    first, late, last = (device.name for device in world.devices if device.kind == "fog")
    world.events.append(Event(0, "absent", (late,)))
    city = City(world, Network(world.city, Idle), 1.0)
    city.adopt(Shard())
    for name in (first, late, late):
        city.apply("start", (name,))
        city.apply("kill", (name,))
    assert list(city.devices[first].hubs.current.seat_of) == [first, last]
    assert list(city.devices[late].hubs.current.seat_of) == [first, last, late]
    assert city.network.authority.current.number == 2


@pytest.mark.source
@pytest.mark.parametrize("init", [False, True])
def test_a_hub_says_when_it_vouches_for_phones_and_when_nobody_remembers_init(init):
    story, noted = Story(Peer), set()
    story.fog("a")
    hubs = story.devices["a"].hubs
    hubs.note_use = lambda: noted.add("use")
    hubs.note_unknown_past = lambda: noted.add("past")
    story.phone("p", relay=False)
    story.run(5)
    assert not noted
    if init:
        story.init()
    story.run_until(lambda: story.status("a").gauges["steady"], 400)
    story.ask("p", Story.context(1))
    story.run(1)
    assert noted == ({"use"} if init else {"use", "past"})
