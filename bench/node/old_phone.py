"""Launch an app on a phone with years of commutes, and on a new one.

    python -m bench.node.old_phone [--years N] [--launches N]

Each launch is a new Python on the uncompiled source, as an app has it. It starts the node, asks a
real box for the commute's route, and then stores one more commute. Linux only.
"""

import argparse
import asyncio
import datetime as dt
import json
import os
import subprocess
import sys
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory

from hivewise import Observation, embed
from hivewise.api.encoding import encode
from hivewise.links.authority import Authority
from hivewise.maps.mapfile import write_map
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.config import Config, load_config, write_config
from hivewise.node.runtime.assembly import serve

ROADS, ROUTE, DAYS_A_YEAR = 133_000, range(1000, 1123), 230
APP = """
import json, re, sys, time
from hivewise.bridge import call

def checked(name, argument):
    assert "error" not in (reply := json.loads(call(name, json.dumps(argument)))), reply
    return reply

config, route, commute = json.load(sys.stdin)
checked("start", {"config": config})
checked("trip", {"segments": route, "time": "08:15", "weather": "clear", "deadline_ms": 5000})
answered_s = time.process_time()
assert checked("observe", commute)["stored"] == len(commute)
stored_s = time.process_time() - answered_s
peak_kib = re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]
print(json.dumps([answered_s, stored_s, int(peak_kib) / 1024]))
call("stop")
"""


def commute(days_ago, hour):
    random, day = Random(days_ago * 24 + hour), dt.date.today() - dt.timedelta(days_ago)
    time, legs = dt.datetime.combine(day, dt.time(hour, random.randrange(25))), []
    for road in ROUTE if hour < 12 else reversed(ROUTE):
        seconds, name = round(12 * random.lognormvariate(0, 0.2), 2), f"{day}-{hour}"
        legs.append(Observation(road, time, "clear", seconds, f"{name}-{road}", journey=name))
        time += dt.timedelta(seconds=seconds)
    return legs


def configure(folder, authority, name, **settings):
    home, kind = folder / name, "phone" if settings["seeds"] else "fog"
    authority.provision(name, home / "credentials", role=kind)
    config = Config(
        map=folder / "city.map", time_zone="Europe/Berlin", credentials=home / "credentials",
        data=home / "data", kind=kind, bind="127.0.0.1:0", **settings,
    )  # fmt: skip
    write_config(config, home / "node.toml")
    return home / "node.toml"


def launch(config, number):
    told = encode([str(config), [*ROUTE], commute(2 + number, 13)])
    source = os.environ | {"HIVEWISE_BUILD": "source"}
    return json.loads(subprocess.check_output([sys.executable, "-c", APP], input=told, env=source))


async def measure(folder, years, launches):
    roads = (Segment(n, n, n + 1, n % 400 * 80.0, n // 400 * 80.0, 80.0, 8.0) for n in range(ROADS))
    write_map(CityMap(roads), folder / "city.map").path.chmod(0o444)
    authority = Authority.create(folder / "authority")
    async with serve(load_config(configure(folder, authority, "box", seeds=()))) as box:
        phones = {n: configure(folder, authority, n, seeds=(box.peer,)) for n in ("new", "old")}
        weekdays = [n for n in range(2, 400 * years) if (dt.date.today().weekday() - n) % 7 < 5]
        days = weekdays[: DAYS_A_YEAR * years][::-1]
        async with embed(phones["old"], http=False) as phone:
            for first in range(0, len(days), 20):
                some = [commute(day, hour) for day in days[first : first + 20] for hour in (8, 17)]
                await phone.observe([leg for legs in some for leg in legs])
        runs = {name: [] for name in phones}
        for number in range(1 + launches):
            for name, config in phones.items():
                runs[name].append(await asyncio.to_thread(launch, config, number))
    print("medians   processor s to the route   to store a commute   peak MiB")
    for name, some in runs.items():
        route_s, commute_s, peak = map(median, zip(*some[1:], strict=True))
        print(f"{name:7} {route_s:26.2f} {commute_s:20.2f} {peak:10.0f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--years", type=int, default=3)
    parser.add_argument("--launches", type=int, default=9)
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        asyncio.run(measure(Path(folder), options.years, options.launches))
