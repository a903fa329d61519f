"""A box that has lost the others pings no more of them on a longer list."""

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Member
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
