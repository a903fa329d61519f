"""`now` on real nodes: in Python, over HTTP, on the command line and in a trip."""

import datetime as dt
import json

import pytest

from hivewise import Observation, embed
from hivewise.node.config import ConfigError
from tests.client.conftest import town  # noqa: F401
from tests.client.town import eventually, http
from tests.editions.publishing import hivewise

pytestmark = pytest.mark.long


class Street:
    """Ann's phone, which is switched off, says that roads 1 and 3 take 50 s at every hour."""

    def __init__(self, town):  # noqa: F811
        self.town, self.present = town, dt.datetime.now(dt.UTC).replace(tzinfo=None)

    async def open(self):
        settings = {"today": self.present.date(), "time_zone": "UTC"}
        node, self.box = await self.town.start("box", **settings)
        await self.box.wait_until_ready()
        await self.box.init()
        joining = settings | {"seeds": (node.peer,), "made_up_trips": True}
        times = [self.present - dt.timedelta(hours=hours) for hours in range(24, 22 * 24)]
        async with embed(self.town.configure("ann", **joining)) as ann:
            await ann.observe([Observation(id, t, "clear", 50.0) for id in (1, 3) for t in times])
            for road in 1, 3:
                await self.until(self.box, lambda reply: reply.deposited, road)
        self.node, self.cat = await self.town.start("cat", **joining)

    def jam(self, road=1, vehicles=60):
        times = [self.present - dt.timedelta(seconds=200 + n) for n in range(vehicles)]
        return [Observation(road, t, "rain", 200.0, f"{road}-{n}") for n, t in enumerate(times)]

    async def ask(self, client, road=1, days=0):
        then = self.present + dt.timedelta(days)
        return await client.ask(road, f"{then:%H:%M}", "clear", date=then.date(), deadline_ms=5000)

    async def until(self, client, holds, road=1):
        async def check():
            reply = await self.ask(client, road)
            return reply.outcome == "answer" and holds(reply) and reply

        return await eventually(check)

    async def command(self, name, words):
        return await hivewise(*words.split(), "--config", self.town.folder / name / "node.toml")


@pytest.fixture
async def street(town):  # noqa: F811
    await (street := Street(town)).open()
    await street.box.observe(street.jam())
    await street.until(street.cat, lambda reply: reply.now)
    return street


async def test_a_jam_shows_beside_a_sleepers_answer_in_every_client(street):
    reply = await street.until(street.cat, lambda reply: reply.now)
    assert reply.deposited and reply.seconds == pytest.approx(50, rel=0.05)
    assert reply.now.node == "box" and reply.now.seconds == pytest.approx(200, rel=0.05)
    assert (await street.ask(street.cat, days=1)).now is None

    date, time, node = street.present.date(), f"{street.present:%H:%M}", street.node
    url = f"{node.api}/v1/ask?segment=1&time={time}&date={date}&weather=clear&deadline_ms=5000"
    _, body = await http(url, token=node.token)
    _, described = await http(f"{node.api}/openapi.json")
    assert body["now"].keys() == described["components"]["schemas"]["Now"]["properties"].keys()
    words = f"ask 1 {time} clear --date {date} --deadline-ms 5000"
    assert "now: 200 s, timed by box" in await street.command("cat", words)


async def test_a_trip_that_leaves_now_meets_the_jam_and_tomorrows_does_not(street):
    async def trip(days, more="--json"):
        then = street.present + dt.timedelta(days)
        words = f"trip 1,2,3 {then:%Y-%m-%dT%H:%M} clear --deadline-ms 5000 {more}"
        return await street.command("cat", words)

    today, tomorrow = json.loads(await trip(0)), json.loads(await trip(1))
    assert today["legs"][0]["seconds"] > 150 and today["seconds"] > tomorrow["seconds"] + 100
    for leg in today["legs"][2], tomorrow["legs"][0]:
        assert (leg["seconds"], leg["now_factor"]) == (pytest.approx(50, rel=0.05), 1)
    assert "times the typical time" in await trip(0, "")


async def test_a_unit_that_only_dials_out_shows_three_slow_buses_and_a_rider_does_not(street):
    settings = {"today": street.present.date(), "time_zone": "UTC", "live": True}
    settings |= {"seeds": (street.node.device.peering.seeds[0],), "hide_ends": False}
    with pytest.raises(ConfigError, match="vehicle"):
        street.town.configure("van", vehicle=True, **settings | {"hide_ends": True})
    times = [street.present - dt.timedelta(minutes=minutes) for minutes in (32, 18, 4)]
    for road, name in (5, "rider"), (7, "van"):
        _, phone = await street.town.start(name, vehicle=name == "van", **settings)
        await phone.observe([Observation(road, t, "clear", 200.0, mode="bus") for t in times])

    async def now_on(road):
        time, date = f"{street.present:%H:%M}", street.present.date()
        return (await street.cat.ask(road, time, "clear", mode="bus", date=date)).now

    now = await eventually(lambda: now_on(7))
    assert (now.seconds, now.vehicles, now.node[0]) == (200, 3, "~") and not await now_on(5)


@pytest.mark.parametrize("words", ["erase --id 1-7", "erase --everything", "control --no-share"])
async def test_the_boxs_controls_take_it_back(street, words):
    await street.command("box", words)
    await street.until(street.cat, lambda reply: reply.now is None)
