"""An operator's steps, for a `Town`."""

import asyncio
import shutil

from typer.testing import CliRunner

from hivewise.cli.app import app
from tests.client.town import FREE_FLOW_S, eventually

HEADER = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
ROADS = {n: (n, n + 1, n * 100, 0, 100, FREE_FLOW_S) for n in range(1, 101)}
SPLIT = {n: road for n, road in ROADS.items() if n != 7} | {
    171: (7, 999, 670, 0, 40, 12),
    172: (999, 8, 720, 0, 60, 18),
    173: (999, 1000, 690, 50, 100, 30),
}
"""A new side street cuts road 7 in two."""
JOINED = {n: road for n, road in ROADS.items() if n not in (7, 8)} | {178: (7, 9, 750, 0, 200, 60)}
RENUMBERED = {101 - n: road for n, road in ROADS.items()}


def write_map(town, name, roads):
    rows = (",".join(map(str, (id, *road))) + "\n" for id, road in roads.items())
    (town.folder / name).write_text(HEADER + "".join(rows))
    return town.folder / name


async def hivewise(*words):
    done = await asyncio.to_thread(CliRunner().invoke, app, list(map(str, words)))
    assert done.exit_code == 0, done.output
    return done.output


async def publish(town, roads=None, calendar=None):
    """Returns the edition's file."""
    authority, options = town.authority.folder, []
    if roads is not None:
        built, last = town.folder / "city.map", town.folder / "last.map"
        if not built.exists():
            await hivewise("map", "build", town.folder / "segments.csv", "--out", built)
        built.rename(last)
        source = write_map(town, "published.csv", roads)
        await hivewise("map", "build", source, "--out", built, "--after", last)
        options += ["--map", built]
    if calendar is not None:
        (town.folder / "calendar.toml").write_text(f'time_zone = "Europe/Copenhagen"\n{calendar}')
        options += ["--calendar", town.folder / "calendar.toml"]
    await hivewise("ca", "publish", authority, *options)
    return authority / "edition"


async def hand_to(town, name, client):
    """Returns the edition's number."""
    shutil.copy(town.authority.folder / "edition", town.folder / name / "credentials")
    return (await client.reload()).edition


async def all_hold(number, *clients):
    async def check():
        return {(await client.status()).edition for client in clients} == {number}

    await eventually(check)


async def all_follow(box, *clients):
    async def check():
        return len({(await client.status()).network_map for client in (box, *clients)}) == 1

    await eventually(check)


async def vouched(client, segment, within_s=30, **more):
    async def check():
        reply = await ask(client, segment, **more)
        return reply.reason is None and reply

    return await eventually(check, within_s)


async def ask(client, segment, **more):
    return await client.ask(segment, "08:10", "rain", deadline_ms=5000, **more)
