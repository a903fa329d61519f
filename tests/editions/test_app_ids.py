"""Apps keep the ids of their node's `map`, whatever map the network has."""

import asyncio
import gc
import weakref
from itertools import pairwise

import pytest
from msgspec.structs import replace

from hivewise import BadRequest
from hivewise.model.areas import Area
from hivewise.model.context import is_coarse
from hivewise.routing.depositor import records as depositing
from tests.client.town import answered, trips
from tests.editions.publishing import (
    RENUMBERED,
    ROADS,
    SPLIT,
    all_follow,
    ask,
    hand_to,
    hivewise,
    publish,
    vouched,
    write_map,
)

ELSEWHERE = {id: (a, b, x + 3010, y, *rest) for id, (a, b, x, y, *rest) in ROADS.items()}
"""Not by whole roads, or it might be the same even street, cut further along."""


async def two_maps(town, phones, published=False):
    """A box with the town's map, and a phone with another."""
    node, box = await town.start("box")
    await box.init()
    if published:
        await publish(town, phones)
        await hand_to(town, "box", box)
    own = write_map(town, "phone.csv", phones)
    _, phone = await town.start("phone", seeds=(node.peer,), made_up_trips=True, map=own)
    await all_follow(box, phone)
    return box, phone


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("published", [False, True])
async def test_each_call_is_in_the_ids_of_the_node_s_own_map(town, published):
    box, phone = await two_maps(town, RENUMBERED, published)
    await box.observe(trips(1, 40) + trips(2, 30))
    await phone.observe(trips(1, 50) + trips(2, 60))
    assert (await vouched(phone, 100)).seconds == pytest.approx(40, rel=0.02)
    reply = await vouched(box, 100)
    assert reply.seconds == pytest.approx(50, rel=0.02)
    assert [(row.segment, row.alias) for row in await phone.shared() if row.seconds < 55] == [
        (1, reply.node)
    ]
    trip = await phone.trip([100, 99, 777], "08:30", "rain", deadline_ms=5000)
    assert [leg.segment for leg in trip.legs] == [100, 99, 777] and trip.off_map == [777]
    assert [leg.seconds for leg in trip.legs[:2]] == pytest.approx([40, 30], rel=0.05)
    assert await phone.erase(segments=[1]) == 6
    await phone.control(share=False)
    assert [road.segment for road in await phone.withheld()] == [2]


async def test_an_exit_is_translated_too(town):
    box, phone = await two_maps(town, RENUMBERED | {500: (2, 900, 150, 50, 100, 30)})
    turning = [replace(t, next_segment=99) for t in trips(100, count=12)]
    await phone.observe(turning)
    await vouched(box, 1)
    trip = await box.trip([1, 2], "08:30", "rain", deadline_ms=5000)
    assert not trip.legs[0].reply.consensus.other_turn


@pytest.mark.long
async def test_a_road_that_the_network_lacks_is_no_other_road_and_counts_once_it_has_it(town):
    newer = {id + 1: road for id, road in ROADS.items()} | {1: (0, 1, 0, 0, 100, 30)}
    box, phone = await two_maps(town, newer)
    assert (await phone.observe(trips(1, 50) + trips(3, 40))).stored == 12
    assert (await vouched(box, 2)).seconds == pytest.approx(40, rel=0.02)
    assert (await ask(box, 1)).reason == "unknown"
    assert (await ask(phone, 1)).reason == "no_route"
    assert any("1 of the 101 roads" in warning for warning in (await phone.status()).warnings)
    await publish(town, newer)
    await hand_to(town, "box", box)
    assert (await answered(phone, 1)).seconds == pytest.approx(50, rel=0.02)
    assert (await ask(box, 1)).outcome == "refusal" and not (await phone.status()).warnings


@pytest.mark.long
async def test_an_id_that_the_boxes_give_to_a_longer_road_gets_none_of_a_phone_s_trips(town):
    box, phone = await two_maps(town, ROADS)
    await phone.observe(trips(5, 20) + trips(9))
    await answered(box, 5)
    write_map(town, "segments.csv", ROADS | {5: (5, 6, 500, 0, 1000, 300)})
    await box.reload()
    await answered(box, 9)
    assert (await ask(box, 5)).outcome == "refusal"


@pytest.mark.long
async def test_an_app_on_the_map_from_before_a_split_in_the_boxes_csv(town):
    write_map(town, "segments.csv", SPLIT)
    box, phone = await two_maps(town, ROADS)
    await phone.observe(trips(7, 60))
    assert (await answered(box, 172)).seconds == pytest.approx(36, rel=0.05)
    assert {(row.segment, row.off_map) for row in await phone.shared()} == {
        (171, True),
        (172, True),
    }
    reply = await ask(phone, 7)
    assert reply.reason == "no_route" and "older or newer" in reply.detail
    trip = await phone.trip([7], "08:30", "rain", deadline_ms=5000)
    assert trip.seconds == pytest.approx(60, rel=0.1) and not trip.from_free_flow
    with pytest.raises(BadRequest, match="segment 171 is not among"):
        await ask(phone, 171)
    assert await phone.erase(segments=[7]) == 6 and not await phone.shared()


async def test_a_log_may_be_in_the_ids_of_a_csv_that_is_newer_than_the_config_s(town, box):
    """One half of the split road keeps its id there."""
    _, client = box
    await publish(town, {7 if id == 171 else id: road for id, road in SPLIT.items()})
    await hand_to(town, "box", client)
    rows = [f"{t.segment},{t.time},rain,{t.seconds}\n" for t in trips(7, 20) + trips(172, 90)]
    (log := town.folder / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(rows))
    options = "--map", town.folder / "published.csv", "--config", town.folder / "box/node.toml"
    for counts in ("12 stored, 0 already", "0 stored, 12 already"):
        assert counts in await hivewise("observe", log, *options)
    halves = [(await answered(client, id)).seconds for id in (await ask(client, 7)).successors]
    assert halves == pytest.approx([20, 90], rel=0.05)


async def test_a_phone_with_another_origin_answers_under_an_alias_that_it_lists(town):
    box, phone = await two_maps(town, ELSEWHERE)
    await phone.observe(trips(10) + trips(40))
    names = {road: (await answered(box, road)).node for road in (10, 40)}
    assert {row.segment: row.alias for row in await phone.shared()} == names


@pytest.mark.long
async def test_an_area_lies_where_the_app_s_own_map_has_it(town):
    _, phone = await two_maps(town, ELSEWHERE)
    await phone.observe(trips(10) + trips(40))
    round_10 = Area(x=4010, y=0, radius_m=20)
    await phone.set_private_areas([round_10])
    assert [row.segment for row in await phone.shared()] == [40]
    assert await phone.erase(area=round_10) == 6
    assert [row.segment for row in await phone.shared()] == [40]


async def test_an_even_street_that_is_cut_one_road_further_on_gives_no_neighbour_s_time(town):
    further = {id: (a, b, x + 100, *rest) for id, (a, b, x, *rest) in ROADS.items()}
    _, phone = await two_maps(town, further)
    await phone.observe(trips(7))
    status = await phone.status()
    assert (status.observations, status.contexts) == (6, 0)
    assert any("100 of the 100 roads" in text and "--same" in text for text in status.warnings)


async def test_a_map_with_nothing_in_common_offers_nothing_and_loses_nothing(town):
    """A short piece of the town's even street, which would fit anywhere along it."""
    piece = {900 + n: (500 + n, 501 + n, 70_000 + 100 * n, 9000, 100, 30) for n in range(5)}
    _, phone = await two_maps(town, piece)
    await phone.observe(trips(900))
    status = await phone.status()
    assert (status.observations, status.contexts) == (6, 0)
    assert any("5 of the 5 roads" in warning for warning in status.warnings)
    assert (await ask(phone, 900, hop_limit=0)).reason == "no_route"


async def test_the_config_s_mode_is_for_observations_that_name_none(town):
    _, client = await town.start("box", mode="bike")
    await client.observe(trips(1) + [replace(t, mode="bus") for t in trips(2)])
    assert [(row.segment, row.mode) for row in await client.shared()] == [(1, "bike"), (2, "bus")]
    assert (await ask(client, 1)).nearby is None


@pytest.mark.long
async def test_a_new_map_frees_the_old_without_a_walk_over_every_object(town, box):
    node, client = box
    old = weakref.ref(node.device.city)
    write_map(town, "segments.csv", SPLIT)
    gc.disable()
    try:
        before = gc.get_stats()[-1]["collections"]
        await client.reload()
        assert old() is None and gc.get_stats()[-1]["collections"] == before
    finally:
        gc.enable()


@pytest.mark.long
@pytest.mark.source
async def test_the_loop_turns_while_a_new_map_s_offers_are_made(town, monkeypatch):
    monkeypatch.setattr(depositing, "CONTEXTS_A_TURN", 10)
    node, client = await town.start("box")
    await client.observe([trip for segment in range(1, 91) for trip in trips(segment)])
    write_map(town, "segments.csv", {id: ROADS[id] for id in range(1, 100)})
    desk, made = node.device.desk, [0]
    old, reload = desk.router, asyncio.create_task(node.device.reload())
    while not (reload.done() and node.device.status().ready):
        await asyncio.sleep(0)
        if desk.router not in (old, None):
            zones = desk.router.parts.depositing.zones.values()
            offers = (one for own in zones if own.digest != -1 for one in own.contexts)
            made.append(sum(not is_coarse(one) for one in offers))
    await reload
    assert made[-1] == 90 and max(b - a for a, b in pairwise(made)) < 20
