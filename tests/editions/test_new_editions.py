"""A signed edition is handed to one box, and reaches every node while they all keep serving."""

import asyncio
import datetime as dt
import shutil
import threading
from functools import partial
from itertools import cycle

import pytest

from hivewise import BadRequest, embed
from hivewise.links.authority import Authority
from hivewise.maps import mapfile
from hivewise.node.editions import shelf
from hivewise.pki.edition import edition_in
from tests.client.town import MONDAY, answered, eventually, rest, trips
from tests.editions.publishing import (
    JOINED,
    ROADS,
    SPLIT,
    all_follow,
    all_hold,
    ask,
    hand_to,
    hivewise,
    publish,
    vouched,
    write_map,
)
from tests.known.issues import known_issue, should

TUESDAY = MONDAY + dt.timedelta(1)
HOLIDAY = f"holidays = [{TUESDAY}]"


async def box_and_phone(town, **settings):
    node, box = await town.start("box")
    await box.init()
    _, phone = await town.start("phone", seeds=(node.peer,), made_up_trips=True, **settings)
    await phone.wait_until_ready()
    return box, phone


def full_disk(*_):
    raise OSError("No space left on device")


async def warns(client, text):
    return any(text in warning for warning in (await client.status()).warnings)


@pytest.mark.long
async def test_under_load_a_new_edition_changes_only_the_roads_that_changed(town):
    """The new export also numbers its rows anew, so that each old id is another road in it."""

    async def all_have_joined():
        boxes = [await nodes[name].status() for name in ("box", "box1", "box2")]
        return all((now.gauges["hubs"], now.gauges["hubs_missing"]) == (3, 0) for now in boxes)

    processes, nodes, join = [], {}, {}
    for name in ("box", "box1", "box2", "expert", "rider"):
        kind = {"kind": "fog"} if "box" in name else {"made_up_trips": True}
        process, nodes[name] = await town.spawn(town.configure(name, **join, **kind))
        processes.append(process)
        if not join:
            join = {"seeds": ((await nodes[name].status()).advertised,)}
    await eventually(all_have_joined)
    await nodes["box"].init()  # a box that came much later would label for two minutes
    truth = {road: 20 * 1.04 ** (road % 25) for road in range(1, 101, 2)}
    await nodes["expert"].observe([t for road, s in truth.items() for t in trips(road, s)])
    for client in nodes.values():
        for road in truth:
            await vouched(client, road)

    async def keep_asking(client):
        for road in cycle(truth):
            replies.append((road, await ask(client, road)))
            await asyncio.sleep(0.03)

    async def all_asked_again():
        return len(replies) > before + 2 * len(truth) * len(nodes)

    replies = []
    await publish(town, dict(enumerate(reversed(SPLIT.values()), 1)), HOLIDAY)
    async with asyncio.TaskGroup() as group:
        load = [group.create_task(keep_asking(client)) for client in nodes.values()]
        number = await hand_to(town, "box2", nodes["box2"])
        await all_hold(number, *nodes.values())
        before = len(replies)
        await eventually(all_asked_again)
        for task in load:
            task.cancel()

    assert number and all(process.poll() is None for process in processes)
    assert not [(road, r.reason, r.path, r.node) for road, r in replies if r.reason and road != 7]
    for road, reply in replies:
        assert reply.seconds in (None, pytest.approx(truth[road], rel=0.02))
    retired = await ask(nodes["rider"], 7)
    assert retired.reason == "retired" and not retired.worth_a_retry
    halves = [(await answered(nodes["rider"], half)).seconds for half in retired.successors]
    assert len(halves) == 2 and sum(halves) == pytest.approx(truth[7], rel=0.05)
    assert str(number) in await hivewise("status", "--config", town.folder / "rider/node.toml")
    assert not any("Traceback" in (town.folder / name / "log").read_text() for name in nodes)


@pytest.mark.long
async def test_a_phone_that_cannot_take_an_edition_keeps_asking_and_answering(town, monkeypatch):
    box, phone = await box_and_phone(town)
    await box.observe(trips(1, 40))
    await phone.observe(trips(2, 50) + trips(7))
    with monkeypatch.context() as patch:
        patch.setattr(shelf.Shelf, "add_part", full_disk)
        await publish(town, SPLIT)
        number = await hand_to(town, "box", box)
        await eventually(partial(warns, phone, "No space"))
        assert not await warns(phone, "neither ask nor answer")
        await phone.observe(trips(3, 30))
        assert (await vouched(phone, 1)).seconds == pytest.approx(40, rel=0.02)
        assert (await vouched(box, 2)).seconds == pytest.approx(50, rel=0.02)
        assert (await vouched(box, 3)).seconds == pytest.approx(30, rel=0.02)
        assert (await phone.status()).edition == 0
    await all_hold(number, phone)
    assert (await answered(box, 171)).seconds == pytest.approx(24, rel=0.05)


@pytest.mark.long
async def test_a_phone_fetches_only_the_changes_and_no_map_for_a_calendar(town):
    async def fetched_for(**edition):
        before = (await phone.status()).counters["map_bytes_fetched"]
        whole = (await publish(town, **edition)).stat().st_size
        await all_hold(await hand_to(town, "box", box), phone)
        return ((await phone.status()).counters["map_bytes_fetched"] - before) / whole

    suburb = {
        n: (n, n + 1, n % 70 * 97, 900 + n // 70 * 89, 80 + n % 41, 9) for n in range(2000, 7000)
    }
    box, phone = await box_and_phone(town)
    assert await fetched_for(roads=ROADS | suburb) > 0.9
    assert 0 < await fetched_for(roads=SPLIT | suburb) < 0.02
    assert await fetched_for(calendar=HOLIDAY) == 0


async def test_an_edition_outlasts_a_restart_and_overrules_the_config(town):
    config = town.configure("box")
    async with embed(config) as box:
        await box.observe(trips(1))
        await publish(town, SPLIT, HOLIDAY)
        number = await hand_to(town, "box", box)
    (town.folder / "box/credentials/edition").unlink()
    async with embed(config) as box:
        status = await box.status()
        assert status.edition == number
        assert [str(TUESDAY) in warning for warning in status.warnings] == [True]
        assert (await ask(box, 1, date=TUESDAY, hop_limit=0)).outcome == "refusal"
        assert (await ask(box, 7)).successors == [171, 172]


@pytest.mark.long
async def test_a_phone_whose_copy_is_damaged_starts_and_fetches_it_again(town):
    node, box = await town.start("box")
    await publish(town, SPLIT)
    number = await hand_to(town, "box", box)
    for _ in range(2):
        async with embed(town.configure("phone", seeds=(node.peer,))) as phone:
            await all_hold(number, phone)
            assert (await ask(phone, 7)).reason == "retired"
        for path in (town.folder / "phone/data").glob("map-*"):
            path.write_bytes(path.read_bytes()[:-9])


async def test_an_edition_that_an_app_ships_reaches_the_boxes(town):
    box, phone = await box_and_phone(town, map=await publish(town, SPLIT, HOLIDAY))
    await all_hold((await phone.status()).edition, box)
    assert (await ask(box, 7)).reason == "retired"


async def test_what_is_not_published_stays_the_boxes_own(town):
    async def has_the_holiday():
        return any(str(TUESDAY) in warning for warning in (await phone.status()).warnings)

    box, phone = await box_and_phone(town)
    await publish(town, SPLIT)
    await all_hold(await hand_to(town, "box", box), phone)
    town.configure("box", holidays=(TUESDAY,))
    assert not (await box.reload()).warnings
    await eventually(has_the_holiday)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("fault", ["older", "cut short", "another authority's", "a map"])
async def test_no_other_file_replaces_an_edition(town, box, fault):
    _, client = box
    given = town.folder / "box/credentials/edition"
    older = (await publish(town, ROADS)).read_bytes()
    await publish(town, SPLIT)
    number = await hand_to(town, "box", client)
    if fault == "another authority's":
        town.authority = Authority.create(town.folder / "another")
        while edition_in(await publish(town, calendar=HOLIDAY)).number <= number:
            pass
    newer = (await publish(town, SPLIT | {500: (101, 102, 10100, 0, 100, 30)})).read_bytes()
    given.write_bytes({"older": older, "cut short": newer[:-40]}.get(fault, newer))
    if fault == "a map":
        shutil.copy(town.folder / "city.map", given)
    if fault == "older":
        await client.reload()
    else:
        with pytest.raises(BadRequest, match="keeping the old edition"):
            await client.reload()
    status = await client.status()
    assert status.edition == number
    assert ["passed over" in warning for warning in status.warnings] == [fault == "older"]


@pytest.mark.long
async def test_an_edition_that_another_box_s_has_overtaken_is_no_cause_for_a_warning(town, box):
    node, client = box
    _, other = await town.start("other", seeds=(node.peer,), kind="fog")
    for name, each, roads in ("box", client, ROADS), ("other", other, SPLIT):
        await publish(town, roads)
        await all_hold(await hand_to(town, name, each), client, other)
    assert not (await client.reload()).warnings


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize(
    "roads", [SPLIT, ROADS | {1: (1, 2, 100, 0, 100, 99)}], ids=["new roads", "only a new time"]
)
async def test_a_box_that_is_given_a_new_csv_is_told_to_publish_it(town, box, roads):
    _, client = box
    await publish(town, ROADS)
    await hand_to(town, "box", client)
    write_map(town, "segments.csv", roads)
    (warning,) = (await client.reload()).warnings
    assert "not in force" in warning and "ca publish" in warning
    await publish(town, roads)
    await hand_to(town, "box", client)
    assert not (await client.status()).warnings


@pytest.mark.long
async def test_a_phone_that_cannot_fetch_its_boxes_csv_says_why_it_is_cut_off(town, monkeypatch):
    box, phone = await box_and_phone(town)
    with monkeypatch.context() as patch:
        patch.setattr(shelf.Shelf, "add_part", full_disk)
        write_map(town, "segments.csv", SPLIT)
        await box.reload()
        await eventually(partial(warns, phone, "No space"))
        assert await warns(phone, "neither ask nor answer")
    await all_follow(box, phone)
    await box.observe(trips(1))
    await answered(phone, 1)
    assert not await warns(phone, "neither ask nor answer")


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("roads", [SPLIT, JOINED], ids=["split", "joined"])
async def test_a_route_over_retired_roads_keeps_its_legs_and_its_time(town, box, roads):
    _, client = box
    await client.observe(trips(6, 40) + trips(7, 50) + trips(8, 50))
    await publish(town, roads)
    await hand_to(town, "box", client)
    await answered(client, 171 if roads is SPLIT else 178)
    trip = await client.trip([6, 7, 8], "08:30", "rain", deadline_ms=5000)
    assert [(leg.segment, leg.source) for leg in trip.legs] == [(n, "answer") for n in (6, 7, 8)]
    assert [leg.seconds for leg in trip.legs] == pytest.approx([40, 50, 50], rel=0.05)
    assert trip.seconds == pytest.approx(140, rel=0.1)
    if roads is JOINED:
        (leg,) = (await client.trip([7], "08:30", "rain", deadline_ms=5000)).legs
        assert (leg.source, leg.reply.successors) == ("free_flow", [178])


async def test_a_split_in_a_box_s_own_csv_keeps_the_road_s_trips(town, box):
    _, client = box
    await client.observe(trips(7, 60))
    write_map(town, "segments.csv", SPLIT)
    await client.reload()
    await answered(client, 171)
    trip = await client.trip([171, 172], "08:30", "rain", deadline_ms=5000)
    assert trip.seconds == pytest.approx(60, rel=0.1) and not trip.from_free_flow


@pytest.mark.long
async def test_a_resting_phone_calls_for_the_edition_when_its_app_names_a_new_road(town):
    node, box = await town.start("box")
    await box.init()
    resting, phone = await town.start("phone", seeds=(node.peer,), made_up_trips=True)
    await rest(resting)
    await publish(town, SPLIT)
    number = await hand_to(town, "box", box)
    with pytest.raises(BadRequest, match="not among"):
        await ask(phone, 173)
    await all_hold(number, phone)
    assert (await ask(phone, 173)).outcome == "refusal"


@pytest.mark.long
@pytest.mark.source
async def test_a_csv_is_read_once_and_no_node_s_loop_goes_over_a_whole_map(town, monkeypatch):
    """Either would make starts or replies late on a city's map."""

    def noted(work):
        def note(*args):
            calls.append((work.__name__, threading.current_thread() is threading.main_thread()))
            return work(*args)

        return note

    calls = []
    async with embed(town.configure("box")) as box:
        await box.observe(trips(1))
    for owner, name in ((shelf, "import_map"), (shelf, "install"), (mapfile._Rows, "open_ids")):
        monkeypatch.setattr(owner, name, noted(getattr(owner, name)))
    _, box = await town.start("box")
    assert not calls
    write_map(town, "segments.csv", SPLIT)
    await box.reload()
    await publish(town, SPLIT | {500: (101, 102, 10100, 0, 100, 30)})
    await hand_to(town, "box", box)
    await answered(box)
    assert {("import_map", False), ("install", False)} <= set(calls)
    assert not any(on_the_loop for _, on_the_loop in calls)


@pytest.mark.long
async def test_wait_gives_up_on_a_box_whose_map_differs(town, box, monkeypatch):
    async def met():
        return (await other.status()).differs_from

    monkeypatch.setattr("hivewise.cli.status.AGREE_WITHIN_S", 0.2)
    own = write_map(town, "other.csv", SPLIT)
    _, other = await town.start("other", seeds=(box[0].peer,), kind="fog", map=own)
    await eventually(met)
    with pytest.raises(AssertionError, match="error: not yet: box has another map"):
        await hivewise("wait", "--config", town.folder / "other/node.toml")


@known_issue("a replaced map on a read-only mount costs a phone its edition for a while (bug 3460)")
async def test_a_phone_keeps_its_edition_when_its_read_only_mount_is_replaced(town, monkeypatch):
    monkeypatch.setattr(shelf, "_is_read_only", lambda _: True)
    edition, own = await publish(town, ROADS), town.folder / "app.map"
    shutil.copy(town.folder / "city.map", own)
    config = town.configure("phone", seeds=("127.0.0.1:9",), map=own)
    shutil.copy(edition, given := town.folder / "phone/credentials/edition")
    async with embed(config) as phone:
        number = (await phone.status()).edition
    assert number
    given.unlink()
    await publish(town, SPLIT)
    (town.folder / "city.map").replace(own)
    async with embed(config) as phone:
        should((await phone.status()).edition == number, "it starts with none")
