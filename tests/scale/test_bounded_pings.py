"""The search for missing boxes costs no more on a longer list."""

from collections import Counter

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Member
from hivewise.routing.hub.membership import pinging
from hivewise.routing.peer import Peer


def pings_a_second(boxes):
    """Of a box that knows where all the others were, and hears none."""
    story, sent = Story(Peer, links="none"), []
    devices = [story.fog(f"f{n}", start=False) for n in range(boxes)]
    story.start("f0")
    directory = devices[0].router.role.mesh.directory
    seats = directory.seating.seat_of
    directory.learn([Member(seats[d.name], 0, d.name, 1, d.address, 1, b"") for d in devices[1:]])
    story.run(15)
    devices[0].on_packet = lambda *packet: sent.append(packet)
    story.run(10)
    assert sent
    return len(sent) / 10


def test_twice_the_boxes_cost_a_box_that_has_lost_them_at_most_a_quarter_more():
    few, many = pings_a_second(512), pings_a_second(1024)
    assert many <= 1.25 * few


def pings_to_the_absent(boxes, monkeypatch):
    """A second, to a seed and to another box, from all the rest. Each is a dial once it is back."""
    monkeypatch.setattr(pinging, "SWEPT_SEATS", 4)
    story, pinged = Story(Peer, links="none"), Counter()
    for n in range(boxes):
        story.fog(f"f{n}")
    story.settle()
    story.kill("f0", "f9")
    story.run(12)
    story.network.on_send = lambda sender, receiver, size: pinged.update([receiver.name])
    story.run(10)
    return pinged["f0"] / 10, pinged["f9"] / 10


@pytest.mark.long
def test_an_absent_box_is_looked_for_by_no_more_boxes_on_a_longer_list(monkeypatch):
    few, many = pings_to_the_absent(48, monkeypatch), pings_to_the_absent(96, monkeypatch)
    assert min(many) > 0 and all(b <= 1.3 * a for a, b in zip(few, many, strict=True))


def test_the_directory_is_searched_for_seeds_only_when_a_seeds_record_changes():
    story = Story(Peer, links="none")
    _, seed, other = [story.fog(f"f{n}", start=False) for n in range(3)]
    story.start("f0")
    directory = story.devices["f0"].router.role.mesh.directory
    seats, seeds = directory.seating.seat_of, {seed.address}

    def found_after(box, version, address):
        directory.learn([Member(seats[box.name], 0, box.name, version, address, 1, b"")])
        return directory.seats_at(seeds)

    assert directory.seats_at(seeds) == {}
    assert (found := found_after(seed, 1, seed.address)) == {seed.address: seats["f1"]}
    assert found_after(other, 1, other.address) is found
    assert found_after(seed, 2, ("10.9.9.9", 7400)) == {}
