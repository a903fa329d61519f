"""A volunteer that some hubs cannot reach is still asked, and never twice."""

import pytest
from hivewise.routing.hub.keeper.reaching import Reaching
from msgspec.structs import replace

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.context import SLOT_MASK
from hivewise.model.revising import revise
from hivewise.routing.greetings import Ask, AskReply, Query, Routed
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, listen, tell

pytestmark = any_seed

ROAD = Story.context(7)
SHIFTED = revise(grid_city(), [replace(r, x=r.x + 100_000) for r in grid_city().segments.values()])


def with_a_volunteer(seed, *boxes):
    story = Story(Peer, seed=seed, links="none")
    story.boxes(boxes)
    story.phone("ann", {ROAD: 0.8})
    story.settle()
    assert story.status("ann").role == "volunteer"
    return story


@pytest.mark.parametrize("city", [None, SHIFTED], ids=["same", "another"])
def test_an_asker_on_any_edition_tries_a_second_side_and_visits_no_volunteer_twice(seed, city):
    story = with_a_volunteer(seed, "box")
    story.phone("bob", dialable=False, city=city)
    story.load(["bob"], [ROAD], 2, GRACE_S)
    story.sever(["box"], ["ann"])
    homes = story.devices["bob"].router.homes
    for _ in range(4 * round(GRACE_S)):  # whatever it is advised, it keeps both
        homes.placement.advised = [(name, story.devices[name].address) for name in ("box", "ann")]
        story.load(["bob"], [ROAD], 10, 0.1)
    assert homes.split
    for first in ("box", "ann"):
        for name, link in story.devices["bob"].router.links.all.items():
            link.fault = 0.0 if name == first else 0.1
        said = listen(story)
        story.ask("bob", ROAD)
        tried = [to for by, to, one in said if by == "bob" and isinstance(one, Query)]
        assert tried[0] == first and len({*tried}) == 2


def test_a_volunteer_that_was_cut_off_is_asked_by_way_of_a_third_hub(seed):
    story = with_a_volunteer(seed, "f0", "f1")
    heal = story.partition("ann")
    story.run(GRACE_S)
    story.sever(["f0"], ["ann"])
    heal()
    story.run(2 * GRACE_S)
    assert story.ask("f0", ROAD).node == "ann"


def test_an_ask_for_a_volunteer_is_not_passed_to_a_rival_in_its_seat(seed):
    story = with_a_volunteer(seed, "f0", "f1")
    seats = [story.devices[name].router.hub.mesh.seat for name in ("ann", "f0")]
    asked, said = story.ask("f0", Story.context(100), hop_limit=0), listen(story)
    asked.hop_limit = 8
    (query,) = story.asked
    ask = Ask(1, 7, ROAD & SLOT_MASK, query, keeper=seats[1], expert="eve", for_home=True)
    tell(story, "f0", "f1", Routed(*seats, 1, ask))
    story.run(1)
    assert asked.visits == ["f0", "f1"]
    bodies = [getattr(message, "body", None) for _, _, message in said]
    assert [body.refusal for body in bodies if isinstance(body, AskReply)] == ["absent"]


def test_an_ask_that_is_sent_again_is_still_for_no_rival_once_the_seat_is_lost(seed, monkeypatch):
    story = with_a_volunteer(seed, "f0", "f1")
    story.sever(["f0"], ["ann"])
    story.run(2 * GRACE_S)
    story.sever(["f1"], ["ann"])
    send, flags = Reaching.send, []

    def send_and_lose_the_seat(reaching, ask, expert, route):
        rtt_s = send(reaching, ask, expert, route)
        if ask.query is not None and route.home >= 0:
            flags.append(ask.for_home)
            monkeypatch.setattr(Mesh, "seat_of", lambda m, n: -1 if n == "ann" else seat_of(m, n))
        return rtt_s

    seat_of = Mesh.seat_of
    monkeypatch.setattr(Reaching, "send", send_and_lose_the_seat)
    story.ask("f0", ROAD)
    assert len(flags) > 1 and all(flags)


def test_volunteers_that_reach_only_the_box_are_asked_by_it(seed):
    story, relays = Story(Peer, seed=seed), [f"p{n}" for n in range(10)]
    roads = [Story.context(segment) for segment in range(0, 256, 5)]
    story.fog("box")
    for n, name in enumerate(relays):
        story.phone(name, dict.fromkeys(roads[n::10], 0.9))
    story.phone("poor", dict.fromkeys(roads, 0.3), dialable=False)
    story.phone("bob", dialable=False)
    story.settle()
    story.sever(phones := [*relays, "poor", "bob"], phones)
    story.run(2 * GRACE_S)
    nodes = [story.load(["bob"], [road], 1, 1)[0].node for road in roads]
    assert sum(node in relays for node in nodes) >= 0.9 * len(roads)
