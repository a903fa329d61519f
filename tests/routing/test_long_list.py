"""The list has 32,768 seats, and a box in any of them is a hub like any other."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.links.authority import Authority
from hivewise.pki.certs import CertificateError, Credentials
from hivewise.routing.peer import Peer

SEATS = 32_768


def test_the_authority_fills_every_seat_and_refuses_one_more(tmp_path):
    authority = Authority.create(tmp_path / "authority")
    authority.list_hubs(f"fog-{number}" for number in range(SEATS))
    authority.provision(last := f"fog-{SEATS - 1}", tmp_path / last, role="fog")
    assert Credentials.load(tmp_path / last).hubs.seat_of[last] == SEATS - 1
    with pytest.raises(CertificateError, match="32768 seats, and all are taken"):
        authority.list_hubs(["another"])
    assert len(Authority(authority.folder).hubs().names) == SEATS


def test_boxes_seated_all_along_the_list_serve_a_sleeper_and_notice_a_death():
    story, names = Story(Peer), [f"f{number}" for number in range(8)]
    for name in names:
        story.fog(name, start=False)
    story._found()
    authority, seats = story.network.authority, [None] * SEATS
    seats[:: (SEATS - 1) // 7] = authority.current.contents.seats
    authority._issue(replace(authority.current.contents, seats=tuple(seats)))
    assert authority.current.seat_of["f7"] == SEATS - 1
    for name in names:
        story.devices[name].hubs = authority.credentials(name)
        story.start(name)
    roads = [story.context(segment) for segment in range(0, 256, 16)]
    story.phone("sleeper", dict.fromkeys(roads, 0.9), relay=False)
    story.phone("rider", relay=False)
    story.settle()
    story.pause("sleeper")
    story.kill("f7")
    story.run(10)
    assert [story.status(name).gauges["hubs_missing"] for name in names[:-1]] == [1] * 7
    replies = [story.ask("rider", road) for road in roads]
    assert all(reply.vouched and reply.node == "sleeper" for reply in replies)
