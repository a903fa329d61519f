"""A question crosses the network as an hour and a kind of day, which all must read alike."""

import asyncio
import datetime as dt
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise import Observation, embed
from hivewise.node.config import load_config
from hivewise.node.runtime import planning
from hivewise.node.runtime.assembly import serve
from hivewise.node.runtime.calendars import Calendars
from hivewise.node.runtime.desk import Batch, Desk
from hivewise.routing import other_calendars
from hivewise.routing.neighbours import Links
from hivewise.routing.peer import Peer
from tests.client.town import MONDAY, answered, eventually, trips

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


async def boxes(town, count=2):
    """The first knows segment 2. Returns it, and the settings with which others join."""
    node, first = await town.start("box")
    await first.init()
    await first.observe(trips(2))
    for n in range(1, count):
        await town.start(f"box{n}", seeds=(node.peer,), kind="fog")
    return first, {"seeds": (node.peer,), "made_up_trips": True}


async def warned(client, word):
    async def check():
        return any(word in warning for warning in (await client.status()).warnings)

    await eventually(check)


async def ask(client, segment, date, **more):
    return await client.ask(segment, "08:10", "rain", date=date, deadline_ms=2000, **more)


@pytest.mark.parametrize("kind", ["fog", "phone"])
@pytest.mark.parametrize(
    ("setting", "hour", "asked_on"),
    [("time_zone", 9, MONDAY), ("weekend", 8, SUNDAY), ("holidays", 8, SUNDAY)],
)
@pytest.mark.long
async def test_trips_answer_for_no_other_hour_or_day(town, kind, setting, hour, asked_on):
    box, join = await boxes(town)
    _, expert = await town.start("expert", kind=kind, **join, **OTHERS[setting])
    await expert.observe(rush(FRIDAY, hour))
    await warned(expert, setting)
    for _ in range(10):
        reply = await ask(box, 1, asked_on)
        assert reply.outcome == "refusal" and reply.nearby is None, reply
        await asyncio.sleep(0.1)
    assert (await answered(box, 2)).node == "box" and not (await box.status()).warnings


async def test_offers_follow_the_calendar_of_the_boxes_that_come(town):
    node, first = await town.start("box", holidays=(FRIDAY,))
    await first.init()
    join = {"seeds": (node.peer,), "made_up_trips": True}
    _, expert = await town.start("expert", **join, holidays=(FRIDAY,))
    await expert.observe(rush(FRIDAY, 8))

    async def offers():
        return (await ask(expert, 1, SUNDAY, hop_limit=0)).outcome == "answer"

    async def withholds():
        return not await offers() and (await ask(first, 1, SUNDAY)).outcome == "refusal"

    await eventually(offers)
    await town.start("without", **join, kind="fog")
    await eventually(withholds)
    await town.start("with", **join, kind="fog", holidays=(FRIDAY,))
    await eventually(offers)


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
    trip = await rider.trip([2], "08:30", "rain", date=FRIDAY)
    assert trip.legs[0].reply.node == "box"


@pytest.mark.parametrize("setting", OTHERS)
@pytest.mark.sweep(quick_every=3)
async def test_a_date_on_which_two_boxes_differ_is_refused(town, setting):
    box, join = await boxes(town, 1)
    _, other = await town.start("other", **join, **OTHERS[setting], kind="fog")
    await warned(other, setting)
    await warned(box, setting)
    reply = await ask(other, 2, FRIDAY)
    assert (reply.outcome, reply.nearby) == ("refusal", None)
    if setting != "time_zone":
        assert (await answered(other, 2)).node == "box"
        assert (await ask(other, 2, FRIDAY)).reason == "no_route"


@pytest.mark.long
async def test_a_box_that_is_away_still_breaks_a_tie(town):
    box, join = await boxes(town, 1)
    _, wrong = await town.start("wrong", **join, kind="fog", time_zone="UTC")
    await warned(box, "time_zone")

    async def outvoted():
        return not (await box.status()).warnings

    async def listed():
        return (await box.status()).gauges["hubs"] == 3

    async def gone():
        return "away" not in (await box.status()).neighbours

    async with serve(load_config(town.configure("away", **join, kind="fog"))):
        await eventually(listed)
        await eventually(outvoted)
    await eventually(gone)
    assert await outvoted() and (await wrong.status()).warnings
    assert (await answered(box, 2)).node == "box"
    with (town.folder / "segments.csv").open("a") as roads:
        roads.write("101,101,102,10100,0,100,9\n")
    await box.reload()

    async def linked():
        return (await box.status()).gauges["other_maps"] == 1

    await eventually(linked)
    assert await outvoted(), "a new map must not forget it"


async def outvoted(box):
    return any("holidays" in warning for warning in (await box.status()).warnings)


@asynccontextmanager
async def last_of_three(town, **settings):
    """It has met two boxes with no holiday, which have then stopped. It knows segment 2."""

    async def linked(count):
        return len((await last.status()).neighbours) == count

    async with AsyncExitStack() as others:
        first = await others.enter_async_context(serve(load_config(town.configure("box"))))
        join = {"seeds": (first.peer,), "kind": "fog"}
        await others.enter_async_context(serve(load_config(town.configure("box1", **join))))
        async with embed(town.configure("last", **join, **settings)) as last:
            await last.observe(trips(2))
            await eventually(partial(linked, 2))
            await answered(last, 2)
            if settings:
                await eventually(partial(outvoted, last))
            await others.aclose()
            await eventually(partial(linked, 0))
            yield last


@pytest.mark.long
async def test_a_box_is_outvoted_by_those_that_are_away_until_they_are_retired(town):
    async def leads():
        return not await outvoted(last)

    async with last_of_three(town, holidays=(FRIDAY,)) as last:
        assert await outvoted(last)
        assert (await ask(last, 2, FRIDAY)).node == "last"
        town.authority.retire("box", "box1", switched_off=True)
        (town.folder / "last/credentials/revoked.pem").write_bytes(town.authority.revocations())
        await last.reload()
        await eventually(leads)
        assert (await ask(last, 2, FRIDAY)).outcome == "refusal"


@pytest.mark.long
async def test_votes_from_before_a_restart_put_a_date_in_doubt(town):
    async with last_of_three(town, holidays=(FRIDAY,)):
        pass
    async with embed(town.folder / "last/node.toml") as last:
        await eventually(partial(outvoted, last))
        await answered(last, 2)
        assert (await ask(last, 2, FRIDAY)).outcome == "refusal"


@pytest.mark.long
async def test_votes_from_before_a_box_got_new_settings_count_for_nothing(town):
    async with last_of_three(town):
        pass
    async with embed(town.configure("last", holidays=(FRIDAY,))) as last:
        await answered(last, 2)
        assert not await outvoted(last)


@pytest.mark.long
async def test_boxes_vote_date_by_date_and_by_the_clock_of_their_zones(town):
    node, box = await town.start("box", holidays=(FRIDAY,))
    await box.init()
    await box.observe(trips(2))
    join = {"seeds": (node.peer,), "kind": "fog"}
    await town.start("alias", **join, holidays=(FRIDAY,), time_zone="Europe/Berlin")
    await town.start("longer", **join, holidays=(FRIDAY, TUESDAY))
    for name in ("lacks", "lacks1"):
        _, lacks = await town.start(name, **join)

    async def all_have_voted():
        status = await lacks.status()
        return len(status.neighbours) == 4 and [str(FRIDAY) in w for w in status.warnings] == [True]

    await eventually(all_have_voted)
    assert (await ask(lacks, 2, FRIDAY)).outcome == "refusal"


async def test_no_answer_waits_for_a_large_model_to_be_gone_over(town, monkeypatch):
    monkeypatch.setattr(other_calendars, "_A_TURN", 0)  # so that it never gets there
    _, expert = await town.start("expert", time_zone="UTC")
    await expert.observe(rush(FRIDAY, 9))
    await answered(expert)
    await town.start("box", seeds=((await expert.status()).advertised,), kind="fog")
    await warned(expert, "time_zone")
    assert (await ask(expert, 1, MONDAY, hop_limit=0)).outcome == "refusal"


@pytest.mark.source
async def test_a_large_publication_is_gone_over_in_turns(town, monkeypatch):
    def misleads(self, context):
        if not turns or turns[-1] is None:
            turns.append(0)
            asyncio.get_running_loop().call_soon(turns.append, None)
        turns[-1] += 1
        return judge(self, context)

    async def all_judged():
        return sum(filter(None, turns)) >= 40

    turns, judge = [], Calendars.misleads
    monkeypatch.setattr(other_calendars, "_A_TURN", 4)
    box, join = await boxes(town, 1)
    _, expert = await town.start("expert", **join, holidays=(FRIDAY,))
    await warned(expert, "holidays")
    monkeypatch.setattr(Calendars, "misleads", misleads)
    await expert.observe([replace(t, segment=s) for s in range(3, 43) for t in rush(FRIDAY, 8)])
    await eventually(all_judged)
    assert max(filter(None, turns)) <= 8
    for segment in (3, 42):
        assert (await ask(box, segment, SUNDAY)).outcome == "refusal"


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
    await answered(box, 1)
    await answered(expert, 2)
    assert bool((await expert.status()).warnings) == ("holidays" in other)


@pytest.mark.source
@pytest.mark.parametrize(("zone", "is_alias"), [("Europe/Berlin", True), ("Europe/Lisbon", False)])
async def test_a_phone_knows_its_own_clock_under_a_new_name(town, monkeypatch, zone, is_alias):
    def renamed(self, hello):
        tell(self, hello)
        hello.dating = replace(hello.dating, zone="Europe/Renamed")

    tell = other_calendars.OtherCalendars.tell
    monkeypatch.setattr(other_calendars.OtherCalendars, "tell", renamed)
    box, join = await boxes(town, 1)
    _, expert = await town.start("expert", **join, time_zone=zone)
    await expert.observe(trips(1))
    if is_alias:
        await answered(expert, 2)
        await answered(box, 1)
    else:
        await warned(expert, "time_zone")


async def test_one_ordinary_trip_on_a_holiday_that_a_phone_lacks_costs_no_answer(town):
    node, box = await town.start("box", holidays=(FRIDAY,))
    await box.init()
    _, expert = await town.start("expert", seeds=(node.peer,), made_up_trips=True)
    await warned(expert, "holidays")
    await expert.observe([*rush(MONDAY, 8, count=20), *rush(FRIDAY, 8, 160, count=1)])
    await answered(box, 1)


@pytest.mark.source
@pytest.mark.parametrize("whole_trip", [False, True])
async def test_today_turns_out_to_be_another_day_while_a_question_waits(
    town, monkeypatch, whole_trip
):
    def today(self, zone=None):
        return SUNDAY if (zone or self.zone).key == "Etc/GMT+12" else MONDAY

    def ask_and_learn(desk, *args, **named):
        send(desk, *args, **named)
        desk.calendars.follow((replace(desk.calendars.own, zone="Etc/GMT+12"),))

    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    send = Desk.ask
    monkeypatch.setattr(Calendars, "today", today)
    monkeypatch.setattr(Desk, "ask", ask_and_learn)
    if whole_trip:
        reply = (await rider.trip([2], "08:30", "rain", deadline_ms=5000)).legs[0].reply
    else:
        reply = await ask(rider, 2, None)
    assert reply.outcome == "refusal", "the box knows that road on weekdays only"


@pytest.mark.source
@pytest.mark.parametrize(("holiday", "outcome"), [(MONDAY, "refusal"), (FRIDAY, "answer")])
async def test_a_holiday_is_learned_before_a_trip_s_legs_are_asked(
    town, monkeypatch, holiday, outcome
):
    async def learn_and_ask(desk, *args):
        if not desk.calendars.others:
            desk.calendars.follow((replace(desk.calendars.own, holidays=(holiday.toordinal(),)),))
        return await ask_all(desk, *args)

    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    ask_all = planning._ask_all
    monkeypatch.setattr(planning, "_ask_all", learn_and_ask)
    trip = await rider.trip([2], "08:30", "rain", date=MONDAY, deadline_ms=5000)
    assert trip.legs[0].reply.outcome == outcome, "the box knows that road on weekdays only"


@pytest.mark.source
async def test_a_reply_that_overtakes_a_later_link_s_greeting_waits_for_it(town, monkeypatch):
    """As when an idle phone calls a box that has since been given a holiday."""

    def on_reply(peer, link, reply):
        if link not in greeted:
            greeted.append(link)
            hello, link.hello = link.hello, None
            take(peer, link, reply)
            dating = replace(hello.dating, holidays=(MONDAY.toordinal(),))
            peer.links.on_hello(link, replace(hello, dating=dating))
        else:
            take(peer, link, reply)

    def handle(peer, link, reply):
        (on_reply if changed else take)(peer, link, reply)

    greeted, changed, take = [], False, Peer._on_reply
    monkeypatch.setattr(Peer, "_on_reply", handle)
    _, join = await boxes(town, 1)
    _, rider = await town.start("rider", **join)
    await answered(rider, 2)
    changed = True
    reply = await ask(rider, 2, MONDAY)
    assert greeted and (reply.outcome, reply.reason) == ("refusal", "no_route")


@pytest.mark.source
async def test_a_reply_that_overtakes_the_first_greeting_waits_for_it(town, monkeypatch):
    def on_hello(links, link, hello):
        if link.name == "box" and not replies:
            held.append(partial(greet, links, link, hello))
        else:
            greet(links, link, hello)

    def on_reply(peer, link, reply):
        replies.append(reply)
        take(peer, link, reply)
        while held:
            held.pop(0)()

    held, replies, greet, take = [], [], Links.on_hello, Peer._on_reply
    monkeypatch.setattr(Links, "on_hello", on_hello)
    monkeypatch.setattr(Peer, "_on_reply", on_reply)
    _, join = await boxes(town, 1)
    config = town.configure("rider", **join, weekend=("fri", "sat"))
    replies.append(None)
    async with embed(config) as rider:
        await answered(rider, 2)
    replies.clear()
    async with serve(load_config(config)) as node:
        reply = await ask(await town.client(node.api, node.token), 2, SUNDAY)
        assert replies and (reply.outcome, reply.reason) == ("refusal", "no_route")


@pytest.mark.source
@pytest.mark.parametrize(("time", "rounds"), [("08:30", 1), ("23:50", 2)])
async def test_a_trip_that_learns_of_the_next_day_s_holiday_asks_nothing_twice(
    town, monkeypatch, time, rounds
):
    async def learn_and_ask(desk, *args):
        if not desk.calendars.others:
            desk.calendars.follow((replace(desk.calendars.own, holidays=(TUESDAY.toordinal(),)),))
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
async def test_a_listed_relay_counts_the_votes_though_no_hub_greets_it(town, monkeypatch):
    def counted(calendars, dates):
        counts.append(dates)
        return vote(calendars, dates)

    counts, vote = [], other_calendars.OtherCalendars._vote
    config = town.configure("relay", kind="phone", advertise="127.0.0.1:0", relay=True)
    async with serve(load_config(config)) as node:
        await (await town.client(node.api, node.token)).init()
    monkeypatch.setattr(other_calendars.OtherCalendars, "_vote", counted)
    async with serve(load_config(config)):
        assert counts


@pytest.mark.source
async def test_a_second_plan_asks_again_for_what_the_old_calendar_lost(town, monkeypatch):
    def ask_and_learn(batch, *args):
        send(batch, *args)
        if not (calendars := batch._desk.calendars).others:
            calendars.follow((replace(calendars.own, holidays=(TUESDAY.toordinal(),)),))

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
