"""Times `hivewise fleet` on a dead box, and an embedded cold start.  python -m bench.fleet

The boxes are processes on loopback, on both IPv4 and IPv6. One at a time is killed or frozen, and
the command is run on another, again and again, until it says `down`. The time is to its end.

A cold start runs from the launch of Python to a right answer through `bridge.call`, on a built map.
The phone has only IPv6. `--python` names another environment for it, such as one with `./embed`.
"""

import argparse
import asyncio
import json
import signal
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from random import Random
from statistics import median

from tests.client.town import Town, answered, eventually, trips

BOX = {"kind": "fog", "bind": "[::]:0", "advertise": "127.0.0.1:0", "advertise_ipv6": "::1"}
APP = """
import json, sys, time
from hivewise.bridge import call
assert "error" not in json.loads(said := call("start", json.dumps({"config": sys.argv[1]}))), said
question = json.dumps({"segment": 1, "time": "08:10", "weather": "rain"})
while not (seconds := json.loads(call("ask", question)).get("seconds")):
    time.sleep(0.01)
print(time.time(), seconds)
call("stop")
"""


async def output(*command):
    return await asyncio.to_thread(subprocess.check_output, command, text=True, timeout=120)


hivewise = partial(output, sys.executable, "-m", "hivewise")


def show(measure, times_s):
    spread = f"{min(times_s):.2f} to {max(times_s):.2f}, of {len(times_s)}"
    print(f"{measure}: {median(times_s):.2f} s ({spread})", flush=True)


async def is_down_alone(config, dead):
    """Whether just these boxes are down, and all the others report."""
    boxes = json.loads(await hivewise("fleet", "--json", "--config", config))["boxes"]
    down = {box["name"] for box in boxes if not box["up"]}
    return down == dead == {box["name"] for box in boxes if box["version"] is None}


async def dead_boxes(town, options):
    configs, processes, seeds = {}, {}, ()
    for name in (f"box-{n}" for n in range(options.boxes)):
        configs[name] = town.configure(name, seeds=seeds, **BOX)
        processes[name], client = await town.spawn(configs[name])
        seeds = seeds or ((await client.init()).advertised.split()[0],)
    random, dead = Random(1), set()
    for fault in signal.SIGKILL, signal.SIGSTOP:
        times_s = []
        for _ in range(options.rounds):
            victim, asker = random.sample(sorted(configs.keys() - dead), 2)
            await eventually(named := partial(is_down_alone, configs[asker], dead), 120)
            began = time.monotonic()
            processes[victim].send_signal(fault)
            dead.add(victim)
            await eventually(named, 120)
            times_s.append(time.monotonic() - began)
        show(f"fleet names a box after {fault.name}", times_s)


async def cold_starts(town, options):
    source, built = town.folder / "city.csv", town.folder / "city.map"
    rows = (
        f"{n},{n},{n + 1},{n % 500 * 100},{n // 500 * 100},100,30\n" for n in range(options.roads)
    )
    source.write_text("segment,from_node,to_node,x,y,length_m,free_flow_s\n" + "".join(rows))
    await hivewise("map", "build", source, "--out", built)
    _, box = await town.spawn(town.configure("box", map=built, **BOX))
    seeds = ((await box.init()).advertised.split()[1],)
    await box.observe(trips(1))
    right_s, first_s, later_s = (await answered(box)).seconds, [], []
    for number in range(options.rounds):
        config = town.configure(f"phone-{number}", map=built, seeds=seeds, bind="[::1]:0")
        for times_s in first_s, later_s:
            began = time.time()
            ended, seconds = map(float, (await output(options.python, "-c", APP, config)).split())
            assert abs(seconds / right_s - 1) < 1e-4
            times_s.append(ended - began)
    show("an embedded node's first start, to an answer", first_s)
    show("its next start", later_s)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=36)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--roads", type=int, default=250_000)
    parser.add_argument("--python", default=sys.executable)
    options = parser.parse_args()
    if not 0 < 2 * options.rounds < options.boxes:
        parser.error("--rounds must be at least 1, and under half of --boxes")
    for part in dead_boxes, cold_starts:
        with tempfile.TemporaryDirectory() as folder:
            town = Town(Path(folder))
            async with town.closing:
                await part(town, options)


if __name__ == "__main__":
    asyncio.run(main())
