"""A new CSV gives id 5 to a road ten times as long, while the expert's own map stays as it was."""

import asyncio

import pytest

from tests.client.town import trips
from tests.editions.publishing import ROADS, all_hold, ask, hand_to, publish, vouched


@pytest.mark.long
async def test_the_new_road_never_gets_the_old_one_s_time(town):
    node, box = await town.start("box")
    await box.init()
    joining = {"seeds": (node.peer,), "made_up_trips": True}
    _, van = await town.start("van", **joining)
    await van.observe(trips(5, 45) + trips(6, 45))
    await vouched(box, 5)

    await publish(town, ROADS | {5: (5, 6, 500, 0, 1000, 300)})
    number = await hand_to(town, "box", box)
    _, rider = await town.start("rider", map=town.folder / "published.csv", **joining)
    await all_hold(number, van, rider)
    assert (await vouched(rider, 6)).seconds == pytest.approx(45, rel=0.02)
    for _ in range(20):
        reply = await ask(rider, 5)
        assert reply.seconds is None and reply.nearby is None and "box" in reply.path
        await asyncio.sleep(0.1)
    assert (await ask(box, 5)).reason == "retired"
