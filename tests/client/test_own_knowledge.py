"""A reply's context, exit, answer, consensus and label belong together, whoever asks."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from hivewise import Area
from tests.client.town import confirmed, eventually, trips

JUNCTIONS = range(10, 250, 10)
"""Road n leads into n + 1 and n + 2, and the latter leads back to its start."""


def draw_junctions(town):
    """Every other junction lies in the rider's private area."""
    rows = [
        f"{n + k},{n + a},{n + b},{n + k},{n % 20 * 300},100,15\n"
        for n in JUNCTIONS
        for k, a, b in ((0, 0, 1), (1, 1, 2), (2, 1, 0))
    ]
    header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
    (town.folder / "segments.csv").write_text(header + "".join(rows))


def true_s(way, hour):
    return {1: 20, 2: 120}[way] * (3 if hour == 8 else 1)


def passing(road, way, hour, count, pace=1):
    rows = trips(road, pace * true_s(way, hour), hour, count=count)
    return [replace(one, id=None, mode="car", next_segment=road + way) for one in rows]


async def vouched(client, road, time):
    async def check():
        return (await client.ask(road, time, "rain", deadline_ms=3000)).vouched_by

    await eventually(check)


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", range(3))
async def test_an_asker_with_knowledge_of_its_own_agrees_with_a_bare_one_or_labels(town, seed):
    draw_junctions(town)
    random, (node, box) = Random(seed), await town.start("box")
    await box.init()
    _, rider = await town.start("rider", seeds=(node.peer,), made_up_trips=True, live=True)
    _, bare = await town.start("bare", seeds=(node.peer,))
    await rider.set_private_areas([Area(x=120, y=0, radius_m=500)])
    theirs, own, odd = [], [], random.sample(JUNCTIONS[1::2], 3)
    for road in JUNCTIONS:
        for way in (1, 2) if road in odd else random.choice([[1], [2], [1, 2]]):
            theirs += passing(road, way, 8, 6)
        hour, pace = (8, 2) if road in odd else (random.choice([3, 8]), 1)
        own += passing(road, random.choice([1, 2]), hour, 24, pace)
    for client, rows in (box, theirs), (rider, own):
        await client.observe(rows)
        await eventually(client.shared)
        await confirmed(client)
    for client in rider, bare:
        for road in JUNCTIONS[:2]:
            await vouched(client, road + 1, "08:30")
    compared = 0
    for road, way, time in product(JUNCTIONS, (1, 2), ("08:30", "04:30")):
        mine, others = [
            (await client.trip([road, road + way], time, "rain", deadline_ms=3000)).legs[0]
            for client in (rider, bare)
        ]
        said, case = mine.reply.nearby or mine.reply, (road, way, time)
        if mine.reply.degraded or (said.consensus and said.consensus.other_turn):
            continue
        if said is mine.reply and not others.reply.consensus.other_turn:
            assert mine.seconds == pytest.approx(others.seconds, rel=0.1), case
            compared += 1
        if road not in odd:
            hour = 8 if said is mine.reply else said.hour
            assert said.consensus.seconds == pytest.approx(true_s(way, hour), rel=0.1), case
    assert compared >= len(JUNCTIONS) - len(odd)


async def test_a_road_that_is_driven_again_has_the_time_of_each_turn(town):
    draw_junctions(town)
    _, box = await town.start("box")
    await box.init()
    rows = passing(10, 1, 3, 12) + passing(10, 2, 3, 6) + passing(20, 2, 3, 6)
    await box.observe(rows + [one for road in (11, 12, 21, 22) for one in trips(road, 20, 3)])
    await eventually(box.shared)
    await vouched(box, 12, "03:30")
    await vouched(box, 22, "03:30")
    trip = await box.trip([10, 12, 10, 11], "03:30", "rain", deadline_ms=3000)
    assert [leg.segment for leg in trip.legs] == [10, 12, 10, 11] and not trip.degraded
    assert [leg.seconds for leg in trip.legs] == pytest.approx([120, 20, 20, 20], rel=0.05)
    ending = await box.trip([10, 12, 10], "03:30", "rain", deadline_ms=3000)
    assert ending.legs[2].seconds < 25
    assert (await box.trip([20, 22, 20, 21], "03:30", "rain", deadline_ms=3000)).degraded
