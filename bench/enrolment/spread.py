"""How long a revocation and a holiday take from the enrolment service's folder to the boxes.

    python -m bench.enrolment.spread [--boxes 32] [--rounds 5]

Each box is a process on loopback. A box counts once it has saved the news, by that file's date.
"""

import argparse
import asyncio
import math
from pathlib import Path
from tempfile import TemporaryDirectory

from hivewise.node.editions.following import held_edition
from hivewise.node.runtime.kept import read_bulletin
from hivewise.pki.edition import edition_in
from tests.client.town import eventually
from tests.enrolment.served import ServedTown

STARTS_AT_ONCE = 24


async def report(town, given, saved, has_it):
    began, times = (town.services[0] / given).stat().st_mtime, {}

    async def all_have_it():
        for name in town.boxes.keys() - times.keys():
            data = town.folder / name / "data"
            if (data / saved).stat().st_mtime > began and has_it(data):
                times[name] = (data / saved).stat().st_mtime - began
        return len(times) == len(town.boxes)

    await eventually(all_have_it, 120)
    took = sorted(times.values())
    most_s = took[math.ceil(0.99 * len(took)) - 1]
    print(f"{saved}: first box {took[0]:.1f} s, 99% {most_s:.1f} s, all {took[-1]:.1f} s")


async def measure(town, count, rounds):
    await town.set_up(*(names := [f"box-{n}" for n in range(count)]))
    await town.serve()
    boxes, calendar = {}, town.folder / "calendar.toml"
    for n in range(0, count, STARTS_AT_ONCE):
        batch = names[n : n + STARTS_AT_ONCE]
        started = await asyncio.gather(*(town.spawn(town.settings(name)) for name in batch))
        boxes |= {name: client for name, (_, client) in zip(batch, started, strict=True)}
    for client in boxes.values():
        await client.wait_until_ready(120)

    def revoked(source):
        lists = read_bulletin(source, town.authority.roots).lists
        return {mark for each in lists for mark in each.serials}

    def has_revocation(data):
        return revoked(town.authority.folder / "revoked.pem") <= revoked(data)

    def has_edition(data):
        held, _ = held_edition(data, town.authority.roots)
        return held.number == edition_in(town.services[0] / "edition").number

    for n in range(1, rounds + 1):
        await asyncio.sleep(5)
        await town.order("revoke", f"phone-{n}")
        await report(town, "delegation", "revocations", has_revocation)
        await asyncio.sleep(5)
        calendar.write_text(f'time_zone = "Europe/Copenhagen"\nholidays = [{2030 + n}-12-24]')
        await town.order("publish", "--calendar", calendar)
        await report(town, "edition", "edition-held", has_edition)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        town = ServedTown(Path(folder), life_s=86_400)
        async with town.closing:
            await measure(town, options.boxes, options.rounds)


if __name__ == "__main__":
    asyncio.run(main())
