"""A question crosses the network as an hour and a kind of day, which all must read alike."""

import asyncio
import datetime as dt
from contextlib import AsyncExitStack
from functools import partial
from importlib.resources import files
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise import Observation, embed
from hivewise.maps.publishing import publish
from hivewise.model.calendar import Calendar
from hivewise.node.config import Config, load_config
from hivewise.node.editions.notices import Notices
from hivewise.node.runtime import planning
from hivewise.node.runtime.assembly import serve
from hivewise.node.runtime.desk import Batch, Desk
from hivewise.node.store.learn import cache
from hivewise.routing import rule
from hivewise.routing.params import GRACE_S
from hivewise.routing.rpc.calls import Calls
from hivewise.routing.rpc.neighbours import Links
from tests.client.town import MONDAY, answered, confirmed, eventually, rest, trips
from tests.editions.publishing import all_hold, hand_to

FRIDAY = MONDAY - dt.timedelta(3)
SUNDAY = MONDAY - dt.timedelta(1)
TUESDAY = MONDAY + dt.timedelta(1)
OTHERS = {
    "time_zone": {"time_zone": "UTC"},
    "weekend": {"weekend": ("fri", "sat")},
    "holidays": {"holidays": (FRIDAY,)},
}


def rush(day, hour, seconds=150, count=6):
    at = dt.datetime.combine(day, dt.time(hour), ZoneInfo("Europe/Copenhagen"))
    return [Observation(1, at + dt.timedelta(minutes=n), "rain", seconds + n) for n in range(count)]


async def boxes(town, count=2, init=True):
    """The first knows segment 2. Returns it, and the settings with which others join."""
    node, first = await town.start("box")
    await first.observe(trips(2))
    for n in range(1, count):
        await town.start(f"box{n}", seeds=(node.peer,), kind="fog")
    if init:  # last, since a box that starts much later labels for two minutes
        await first.init()
    return first, {"seeds": (node.peer,), "made_up_trips": True}


async def warned(client, word):
    async def check():
        return any(word in warning for warning in (await client.status()).warnings)

    await eventually(check)


async def refuses(client, count=1):
    return (await client.status()).gauges["other_maps"] == count


async def ask(client, segment, date, hour=8, **more):
    return await client.ask(segment, f"{hour:02}:10", "rain", date=date, deadline_ms=2000, **more)


async def reply_that(holds, client, segment, date, hour=8):
    async def check():
        reply = await ask(client, segment, date, hour)
        return holds(reply) and reply

    return await eventually(check)


def is_vouched(reply):
    return reply.reason is None


def learn(desk, holiday):
    desk.follow(desk.ids, replace(desk.calendar, holidays=frozenset([holiday])))


MISFILED = pytest.mark.parametrize(
    ("setting", "hour", "asked_on"),
    [("time_zone", 9, MONDAY), ("weekend", 8, SUNDAY), ("holidays", 8, SUNDAY)],
)


@MISFILED
@pytest.mark.long
async def test_a_phone_s_trips_answer_for_the_hour_and_day_that_the_boxes_say(
    town, setting, hour, asked_on
):
    box, join = await boxes(town)
    _, expert = await town.start("expert", **join, **OTHERS[setting])
    await expert.observe(rush(FRIDAY, hour))
    await warned(expert, setting)

    async def filed():
        return (await box.ask(1, f"{hour}:10", "rain", date=MONDAY)).outcome == "answer"

    await eventually(filed)
    for _ in range(10):
        assert (await ask(box, 1, asked_on)).outcome == "refusal"
        await asyncio.sleep(0.1)
    assert (await reply_that(is_vouched, box, 2, MONDAY)).node == "box"
    assert not (await box.status()).warnings


@MISFILED
@pytest.mark.long
async def test_boxes_that_differ_refuse_each_other_and_give_no_other_hour_or_day(
    town, setting, hour, asked_on
):
    box, join = await boxes(town, init=False)
    _, rider = await town.start("rider", **join)
    _, expert = await town.start("expert", kind="fog", **join, **OTHERS[setting])
    await box.init()
    await expert.observe(rush(FRIDAY, hour))
    await warned(expert, setting)
    await warned(box, setting)
    await eventually(partial(refuses, box))
    await reply_that(lambda reply: reply.outcome == "answer", expert, 1, FRIDAY)
    await asyncio.sleep(GRACE_S)
    for asker in (box, rider, expert) * 5:
        assert (await ask(asker, 1, asked_on)).reason not in (None, "unknown")
        await asyncio.sleep(0.1)

    town.configure("expert", kind="fog", **join)
    assert not (await expert.reload()).warnings
    await eventually(partial(refuses, box, count=0))
    for asker in (box, rider, expert):
        await reply_that(lambda reply: reply.node == "expert", asker, 1, MONDAY, hour)


@pytest.mark.long
async def test_boxes_that_differ_in_a_holiday_work_together_once_one_is_published(town):
    box, join = await boxes(town, 1, init=False)
    _, other = await town.start("other", **join, kind="fog", holidays=(TUESDAY,))
    await warned(box, str(TUESDAY))
    for each in (box, other):
        await eventually(partial(refuses, each))
    publish(town.authority, calendar=Calendar.of(zone="Europe/Copenhagen", holidays=[TUESDAY]))
    await all_hold(await hand_to(town, "box", box), other)
    for each in (box, other):
        await eventually(partial(refuses, each, count=0))
    await reply_that(lambda reply: reply.node == "box", other, 2, MONDAY)


@pytest.mark.parametrize("setting", OTHERS)
@pytest.mark.sweep(quick_every=3)
async def test_a_question_is_dated_as_the_boxes_date_it(town, setting):
    """Segment 2 is known on weekdays only, and the rider's own settings make Friday none."""
    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join, **OTHERS[setting], today=FRIDAY)
    await warned(rider, setting)
    await answered(rider, 2)
    assert (await ask(rider, 2, FRIDAY)).node == "box"
    assert (await ask(rider, 2, SUNDAY)).outcome == "refusal"
    trip = await rider.trip([2], "08:30", "rain", date=FRIDAY, deadline_ms=5000)
    assert trip.legs[0].reply.node == "box"


@pytest.mark.long
async def test_boxes_that_are_away_have_no_say(town):
    """A box that is rolled back to a release that cannot link looks just like a stopped one."""

    async def alone():
        return not (await last.status()).warnings

    async with AsyncExitStack() as others:
        mistaken = {"holidays": (MONDAY,)}
        config = town.configure("box", **mistaken)
        first = await others.enter_async_context(serve(load_config(config)))
        join = {"seeds": (first.peer,), "kind": "fog"}
        await others.enter_async_context(embed(town.configure("box1", **join, **mistaken)))
        _, last = await town.start("last", **join)
        await last.observe(trips(2))
        await warned(last, "holidays")
    await eventually(alone)
    assert (await answered(last, 2)).node == "last"


async def test_a_relay_goes_by_its_own_calendar_once_the_last_box_is_retired(town):
    async def leads():
        return not any("holidays" in warning for warning in (await relay.status()).warnings)

    async with serve(load_config(town.configure("box"))) as box:
        relaying = {"seeds": (box.peer,), "advertise": "127.0.0.1:0", "relay": True}
        _, relay = await town.start("relay", **relaying, holidays=(TUESDAY,))
        await warned(relay, "holidays")
    assert not await leads()
    town.authority.retire("box", switched_off=True)
    (town.folder / "relay/credentials/revoked.pem").write_bytes(town.authority.revocations())
    await relay.reload()
    await eventually(leads)


async def test_a_phone_keeps_the_boxes_calendar_when_it_restarts_alone(town):
    async with serve(load_config(town.configure("box", holidays=(FRIDAY,)))) as box:
        config = town.configure("phone", seeds=(box.peer,), made_up_trips=True)
        async with embed(config) as phone:
            await phone.observe(rush(FRIDAY, 8))
            await warned(phone, "holidays")
    async with embed(config) as phone:
        assert [row.days for row in await phone.shared()] == ["weekend"]


@pytest.mark.parametrize(
    "other",
    [{"time_zone": "Europe/Berlin"}, {"holidays": (TUESDAY,)}, {"holidays": (FRIDAY,)}],
    ids=["another name", "a holiday to come", "a holiday with no trip"],
)
@pytest.mark.sweep(quick_every=3)
async def test_a_difference_that_changes_no_answer_costs_none(town, other):
    box, join = await boxes(town, 1)
    _, expert = await town.start("expert", **join, **other)
    await expert.observe(trips(1))
    await reply_that(is_vouched, box, 1, MONDAY)
    await reply_that(is_vouched, expert, 2, TUESDAY)
    assert bool((await expert.status()).warnings) == ("holidays" in other)


@pytest.mark.long
@pytest.mark.parametrize(
    ("zone", "outdated", "stored_first"),
    [
        ("Asia/Almaty", "phone", False),
        ("Asia/Almaty", "phone", True),
        ("Asia/Renamed", "phone", False),
        ("Asia/Almaty", "box", False),
    ],
)
async def test_old_time_zone_rules_give_no_other_hour_s_time(
    town, monkeypatch, zone, outdated, stored_first
):
    """They predate Almaty's move from UTC+6 to UTC+5, or lack the name that the box has."""

    async def spawn(config, name):
        path = config.parent / "zones" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        rules = "Asia/Bishkek" if config.parent.name == outdated else "Asia/Almaty"
        path.write_bytes(files("tzdata.zoneinfo").joinpath(rules).read_bytes())
        monkeypatch.setenv("PYTHONTZPATH", str(config.parent / "zones"))
        return (await town.spawn(config))[1]

    def is_right(reply):
        right = reply.seconds == pytest.approx(110, rel=0.1)
        assert right or reply.reason is not None
        return right

    config = town.configure("box", time_zone="Asia/Almaty")
    box = await spawn(config, zone)
    config.write_text(config.read_text().replace("Asia/Almaty", zone))
    assert (await box.reload()).time_zone == zone
    join = {"seeds": ((await box.init()).advertised,), "made_up_trips": True}
    await box.control(suspended=stored_first)
    phone = await spawn(town.configure("phone", **join, time_zone="Asia/Almaty"), "Asia/Almaty")
    for utc_hour, seconds in ((2, 50), (3, 110)):
        some = trips(1, seconds, utc_hour)
        await phone.observe(
            replace(t, time=t.time.replace(tzinfo=dt.UTC), mode="car") for t in some
        )
    await box.control(suspended=False)
    await warned(phone, "time_zone")
    await confirmed(phone)  # it may have deposited before it took the box's rules
    first = await reply_that(lambda reply: reply.outcome == "answer", box, 1, MONDAY)
    assert is_right(first) == (outdated == "phone")
    if zone == "Asia/Almaty":
        await warned(box, "time-zone files")

    publish(town.authority, calendar=Calendar.of(zone="Asia/Almaty"))
    await all_hold(await hand_to(town, "box", box), phone)
    await reply_that(lambda r: is_right(r) and (stored_first or is_vouched(r)), box, 1, MONDAY)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.source
@pytest.mark.parametrize("whole_trip", [False, True])
async def test_today_turns_out_to_be_another_day_while_a_question_waits(
    town, monkeypatch, whole_trip
):
    def ask_and_learn(desk, *args, **named):
        send(desk, *args, **named)
        desk.follow(desk.ids, Calendar.of(zone="Etc/GMT+12"))

    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    way = "ask_many" if whole_trip else "ask"
    send = getattr(Desk, way)
    monkeypatch.setattr(Config, "today_by", lambda _, c: SUNDAY if "+12" in c.zone else MONDAY)
    monkeypatch.setattr(Desk, way, ask_and_learn)
    if whole_trip:
        reply = (await rider.trip([2], "08:30", "rain", deadline_ms=5000)).legs[0].reply
    else:
        reply = await ask(rider, 2, None)
    assert reply.outcome == "refusal", "the box knows that road on weekdays only"


@pytest.mark.sweep(quick_every=2)
@pytest.mark.source
@pytest.mark.parametrize(("holiday", "outcome"), [(MONDAY, "refusal"), (FRIDAY, "answer")])
async def test_a_holiday_is_learned_before_a_trip_s_legs_are_asked(
    town, monkeypatch, holiday, outcome
):
    async def learn_and_ask(desk, *args):
        learn(desk, holiday)
        return await ask_all(desk, *args)

    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    ask_all = planning._ask_all
    monkeypatch.setattr(planning, "_ask_all", learn_and_ask)
    trip = await rider.trip([2], "08:30", "rain", date=MONDAY, deadline_ms=5000)
    assert trip.legs[0].reply.outcome == outcome, "the box knows that road on weekdays only"


@pytest.mark.source
@pytest.mark.parametrize("restarts", [pytest.param(False, marks=pytest.mark.long), True])
async def test_a_reply_that_overtakes_the_news_of_a_holiday_is_not_vouched_for(
    town, monkeypatch, restarts
):
    """As when an idle phone calls a box that has since been given a holiday."""

    def held_back(handle):
        def hold(owner, link, message):
            if link.name == "box" and not replies:
                held.append(lambda: handle(owner, link, message))
            else:
                handle(owner, link, message)

        return hold

    def on_reply(calls, link, reply):
        replies.append(reply)
        take(calls, link, reply)
        while held:
            held.pop(0)()

    monkeypatch.setattr(rule, "ACTIVE_S", 0.0)  # so that it is idle as soon as it has asked
    held, replies, take = [], [None], Calls.on_reply
    monkeypatch.setattr(Links, "on_hello", held_back(Links.on_hello))
    monkeypatch.setattr(Notices, "on_notice", held_back(Notices.on_notice))
    monkeypatch.setattr(Calls, "on_reply", on_reply)
    box, join = await boxes(town, 1)
    config = load_config(town.configure("rider", **join))
    async with AsyncExitStack() as running:
        node = await running.enter_async_context(serve(config))
        await reply_that(is_vouched, await town.client(node.api, node.token), 2, TUESDAY)
        if restarts:
            await running.aclose()
        else:
            await rest(node)
        town.configure("box", holidays=(TUESDAY,))
        await box.reload()
        replies.clear()
        node = await running.enter_async_context(serve(config)) if restarts else node
        reply = await ask(await town.client(node.api, node.token), 2, TUESDAY)
        assert replies and reply.reason in ("catching_up", "no_route")


@pytest.mark.sweep(quick_every=2)
@pytest.mark.source
@pytest.mark.parametrize(("time", "rounds"), [("08:30", 1), ("23:50", 2)])
async def test_a_trip_that_learns_of_the_next_day_s_holiday_asks_nothing_twice(
    town, monkeypatch, time, rounds
):
    async def learn_and_ask(desk, *args):
        learn(desk, TUESDAY)
        asked.append(set(args[-1]))
        return await ask_all(desk, *args)

    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    asked, ask_all = [], planning._ask_all
    monkeypatch.setattr(planning, "_ask_all", learn_and_ask)
    await rider.trip([2], time, "rain", date=MONDAY, deadline_ms=5000)
    assert len(asked) == rounds
    assert sum(map(len, asked)) == len(set().union(*asked))


@pytest.mark.source
async def test_a_second_plan_asks_again_for_what_the_old_calendar_lost(town, monkeypatch):
    def ask_and_learn(batch, *args):
        send(batch, *args)
        learn(batch._desk, TUESDAY)

    async def known():
        return (await box.ask(1, "00:30", "rain", date=MONDAY, deadline_ms=2000)).reason is None

    box, join = await boxes(town, 1)
    await box.observe(rush(MONDAY, 0))
    _, rider = await town.start("rider", **join)
    await eventually(known)
    await answered(rider, 2)
    send = Batch.ask
    monkeypatch.setattr(Batch, "ask", ask_and_learn)
    trip = await rider.trip(
        [1] * 12, "00:30", "rain", date=TUESDAY, also_at=["23:59"], deadline_ms=5000
    )
    assert trip.also[0].legs[-1].reply.node == "box", "that leg is on Wednesday"


@MISFILED
@pytest.mark.long
async def test_an_odd_box_of_four_casts_doubt_only_on_its_own_offers(town, setting, hour, asked_on):
    box, join = await boxes(town, 3, init=False)
    _, odd = await town.start("odd", kind="fog", **join, **OTHERS[setting])
    await warned(box, "the two refuse each other")
    await box.init()
    assert (await reply_that(is_vouched, box, 2, MONDAY)).node == "box"
    assert not is_vouched(await ask(odd, 2, MONDAY))
    await odd.observe(rush(FRIDAY, hour))
    await reply_that(lambda reply: reply.outcome == "answer", odd, 1, FRIDAY)
    await reply_that(lambda reply: reply.reason != "unknown", box, 1, asked_on)
    for _ in range(5):
        assert (await ask(box, 1, asked_on)).outcome == "refusal"
        for asker, date in (box, asked_on), (odd, asked_on), (odd, FRIDAY):
            assert (await ask(asker, 1, date)).reason not in (None, "unknown")


@pytest.mark.long
@pytest.mark.source
@pytest.mark.parametrize(("kind", "restarts"), [("phone", False), ("phone", True), ("fog", False)])
async def test_figures_are_labelled_until_a_new_calendar_has_sorted_them(
    town, monkeypatch, kind, restarts
):
    async def answers(date, reason):
        await reply_that(lambda r: r.outcome == "answer" and r.reason == reason, box, 1, date)

    box, join = await boxes(town, 1, init=False)
    config = town.configure("expert", **join, kind=kind)
    async with AsyncExitStack() as running:
        expert = await running.enter_async_context(embed(config))
        await expert.wait_until_ready()
        await box.init()
        await expert.observe(rush(FRIDAY, 8))
        await answers(MONDAY, None)
        monkeypatch.setattr(cache, "SLICE", 0)  # as if it had many roads to learn before this one
        publish(town.authority, calendar=Calendar.of(zone="Europe/Copenhagen", holidays=[FRIDAY]))
        await all_hold(await hand_to(town, "box", box), expert)
        if restarts:
            await running.aclose()
            expert = await running.enter_async_context(embed(config))
            await expert.wait_until_ready()
        await confirmed(expert)
        await answers(MONDAY, "catching_up")
        assert (await ask(expert, 1, MONDAY)).reason == "catching_up"
        monkeypatch.undo()
        await answers(SUNDAY, None)
