"""What a large keeper costs, on real processes.

    python -m bench.large_keepers [--answers 1000000] [--release FOLDER]

Generated deposits are copied into two stopped boxes' files. One box is then restarted, wiped and
taken through a midnight, while its app asks 40 questions a second. `--release` is a checkout of
0.8.0 with a `.venv`, to run in place of this one.

The deposits are for 400 roads in 20 zones, about 11 to a record. A twentieth of the answers have
stops, a tenth have turns, and a fifth change at the next midnight. The longest wait is that of a
call to `/healthz`, so it is the longest turn of the box's loop, with any wait for a core.
"""

import argparse
import http.client
import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, chdir, suppress
from datetime import date, timedelta
from itertools import islice
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from threading import Event, Thread

from msgspec.structs import replace

from bench.audit.upgrade import Node, command, within
from bench.keeper_costs import item
from hivewise.files.maps import read_map
from hivewise.node.runtime import rowfile
from hivewise.node.runtime.rowfile import RowFile
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.messages import Record

ZONES, ROADS_A_ZONE, KINDS = 20, 20, 20_000
HOURS = range(6, 20)
SLOTS = [4 * hour + weather for hour in HOURS for weather in (0, 0, 0, 1, 2, 3)]
LONG_S = 1500


def records(model: Record, zone_of: dict[int, int], midnight_ms: int) -> Iterator[Record]:
    """They are signed and dated as the `model` is. A twentieth of the riders have an exact day."""
    random, period = Random(1), model.day - model.day % 14
    while True:
        first = ROADS_A_ZONE * random.randrange(ZONES)
        roads = random.sample(range(first, first + ROADS_A_ZONE), random.randint(1, 6))
        places = {(r, random.choice(SLOTS)) for r in roads for _ in range(random.randint(1, 5))}
        day = period - 14 * random.randrange(3) - (random.random() < 0.05) * random.randint(2, 12)
        items = [item(random, road, slot, day) for road, slot in sorted(places)]
        later = [item(random, i.segment, i.slot, day) for i in items if random.random() < 0.2]
        coming = [(midnight_ms, later)] if later else []
        yield replace(model, zone=zone_of[first], items=items, coming=coming)


class Box(Node):
    def __init__(self, name: str, python: Path, ports: list[int], port: int, role: str) -> None:
        self.name, self.home, self.python = name, Path(name), python
        self.config, self.log = self.home / "hivewise.toml", self.home / "log"
        command(python, "ca", "request", name, self.home)
        request = self.home / "device.csr"
        command(python, "ca", "enrol", "ca", request, self.home, "--name", name, "--role", role)
        settings = {"map": "../map.csv", "time_zone": "UTC", "credentials": ".", "data": "data"}
        settings |= {"kind": role, "bind": f"127.0.0.1:{port}", "api": f"127.0.0.1:{port}"}
        settings["seeds"] = [f"127.0.0.1:{one}" for one in ports]
        self.config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        self.port, self.file, self.process = port, self.home / "data/deposits", None

    def launch(self) -> None:
        with self.log.open("a") as log:
            arguments = self.python, "-m", "hivewise", "node", "--config", self.config
            self.process = subprocess.Popen(arguments, stderr=log)

    def gauge(self, name: str) -> float:
        return self.call("status")["gauges"].get(name, -1)

    def is_whole(self, count: int) -> bool:
        return self.gauge("records_kept") >= count and self.gauge("zones_catching_up") == 0

    def megabytes(self, field: str) -> float:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) * 1024 / 1e6

    def processor_s(self) -> float:
        return (
            sum(map(int, Path(f"/proc/{self.process.pid}/stat").read_text().split()[13:15])) / 100
        )


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def watch(name: str, box: Box, is_done: Callable[[], object], answers: int) -> None:
    began_s, sent, over = time.monotonic(), loopback_bytes(), Event()
    used_s, waits_s, replies = box.processor_s(), [0.0], []

    def repeat(step: Callable[[], None]) -> None:
        while not over.wait(0.02):
            with suppress(OSError, http.client.HTTPException):
                step()

    def probe() -> None:
        connection = http.client.HTTPConnection("127.0.0.1", box.port)
        while not over.wait(0.005):
            asked_s = time.monotonic()
            connection.request("GET", "/healthz")
            connection.getresponse().read()
            waits_s.append(time.monotonic() - asked_s)

    def ask(random: Random = Random(2)) -> None:  # noqa: B008
        road, hour = random.randrange(ZONES * ROADS_A_ZONE), random.choice(HOURS)
        reply = box.call(f"ask?segment={road}&time={hour:02}:10&date={monday()}&weather=clear")
        replies.append((time.monotonic() - began_s, reply["outcome"], len(reply["path"])))

    threads = [Thread(target=repeat, args=[step]) for step in (probe, ask)]
    for thread in threads:
        thread.start()
    try:
        assert within(LONG_S, is_done), f"{name} did not end: {box.log.read_text()[-500:]}"
        took_s, used_s = time.monotonic() - began_s, box.processor_s() - used_s
        sent = loopback_bytes() - sent
        time.sleep(3)
    finally:
        over.set()
        for thread in threads:
            thread.join()
    own_s = min([at for at, *how in replies if how == ["answer", 1]], default=float("nan"))
    refused = [at for at, outcome, _ in replies if outcome != "answer"]
    print(
        f"{name}: {took_s:.1f} s, {used_s:.1f} s of processor, first own reply at {own_s:.1f} s;"
        f" {len(refused)} of {len(replies)} refused, the last at {max(refused, default=0):.1f} s;"
        f" longest wait {1000 * max(waits_s):.0f} ms, {sum(s > 0.05 for s in waits_s)} over 50;"
        f" memory {box.megabytes('VmRSS'):.0f} MB, peak {box.megabytes('VmHWM'):.0f};"
        f" file {box.file.stat().st_size / 1e6:.0f} MB; loopback {sent / answers:.1f} B an answer",
        flush=True,
    )


def monday() -> date:
    return date.today() - timedelta(7 + date.today().weekday())


def fill(boxes: list[Box], model: saved.Filed, options: argparse.Namespace, ms: int) -> int:
    """Their midnight comes when so many `ms` are left. Returns the number of records."""
    kinds = list(islice(records(model.head, read_map(Path("map.csv")).zone_of, ms), KINDS))
    packed, random, rows, answers = [pack(one) for one in kinds], Random(3), {}, 0
    while answers < options.answers:
        kind, node = random.randrange(KINDS), f"~{random.getrandbits(56):014x}"
        own = {"node": node, "seal": random.randbytes(16) + model.head.seal[16:]}
        if options.release or options.convert:
            row = saved.Shelved(replace(kinds[kind], **own), model.until, model.lease_s)
        else:
            one = replace(packed[kind], head=replace(packed[kind].head, **own))
            row = saved.filed(one, model.until, model.lease_s)
        rows[saved.key_of(saved.RECORD, kinds[kind].zone, node)] = encode(row)
        answers += len(kinds[kind].items)
    if options.release or options.convert:
        rowfile.FRAME_ROWS = 2 * len(rows)  # 0.8.0 sorts into one frame
    for box in boxes:
        (file := RowFile(box.file)).load(lambda key: key.startswith(saved.OWN))
        file.write(rows)
        file.tidy(is_last=True)
    return len(rows)


def set_up(python: Path, stack: ExitStack) -> tuple[list[Box], saved.Filed, float]:
    """With a real phone's deposit, and the time by this machine's clock at which that ends."""
    roads = [(n, 2000 * (n // ROADS_A_ZONE) + 200 + n % 4) for n in range(ZONES * ROADS_A_ZONE)]
    lines = [f"{n},{2 * n},{2 * n + 1},{x},200,500,36\n" for n, x in roads]
    Path("map.csv").write_text(
        "segment,from_node,to_node,x,y,length_m,free_flow_s\n" + "".join(lines)
    )
    command(python, "ca", "create", "ca")
    with ExitStack() as held:
        free = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        ports = [one.getsockname()[1] for one in free]
    roles = {"fellow": "fog", "keeper": "fog", "phone": "phone"}
    nodes = [Box(n, python, ports[:2], ports[at], r) for at, (n, r) in enumerate(roles.items())]
    for node in nodes:
        shutil.copy("ca/revoked.pem", node.home)
        node.start(python)
        stack.callback(node.stop, signal.SIGKILL)
    *boxes, phone = nodes
    assert within(30, lambda: boxes[0].gauge("hubs") == 2)
    command(python, "init", "--config", boxes[0].config)
    days = [monday() - timedelta(7 * n) for n in range(6)]
    trips = [{"time": f"{d}T03:10:00", "segment": 0, "weather": "fog", "seconds": 60} for d in days]
    phone.call("observations", trips)
    question = f"ask?segment=0&time=03:10&date={monday()}&weather=fog"
    assert within(60, lambda: all(box.call(question).get("deposited") for box in boxes))
    time.sleep(8)
    for node in reversed(nodes):
        node.stop()
    rows = RowFile(boxes[0].file).load(lambda key: True)
    filed = [read_row(row)[0] for key, row in rows.items() if key[:1] == saved.RECORD]
    model, header = next(o for o in filed if o.items), saved.read(rows[saved.HEADER], saved.Header)
    return boxes, model, model.until + header.shift_s - header.ahead_s


def run(options: argparse.Namespace, stack: ExitStack) -> None:
    python = options.release / ".venv/bin/python" if options.release else Path(sys.executable)
    (fellow, keeper), model, until = set_up(python, stack)
    boxes, answers = [fellow, keeper], options.answers

    def start(name: str, group: list[Box]) -> None:
        for box in group:
            box.launch()
        watch(name, keeper, lambda: all(box.is_whole(count) for box in group), answers)

    count = fill(boxes, model, options, 1000)
    print(f"{answers} answers in {count} records, {keeper.file.stat().st_size / 1e6:.0f} MB")
    began_s = time.monotonic()
    start("both start", boxes)
    start_s = time.monotonic() - began_s
    within(180, lambda: fellow.gauge("steady"))
    keeper.stop(signal.SIGKILL)
    start("restart", [keeper])
    keeper.stop(signal.SIGKILL)
    shutil.rmtree(keeper.home / "data")
    start("wipe", [keeper])
    for box in boxes:
        box.stop(signal.SIGKILL)
    midnight = time.time() + 1.5 * start_s + 15 + answers * 8e-6
    fill(boxes, model, options, int(1000 * (until - midnight)))
    for box in boxes:
        box.launch()
    assert within(midnight - time.time(), lambda: keeper.is_whole(count)), "midnight came too soon"
    time.sleep(max(midnight - time.time() - 1, 0))

    def is_idle() -> bool:
        used_s = keeper.processor_s()
        time.sleep(2)
        return keeper.processor_s() < used_s + 1.2

    watch("midnight", keeper, lambda: time.time() > midnight and is_idle(), answers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--answers", type=int, default=1_000_000)
    parser.add_argument("--release", type=lambda text: Path(text).absolute())
    parser.add_argument("--convert", action="store_true", help="begin with 0.8.0's rows")
    options = parser.parse_args()
    with TemporaryDirectory() as folder, chdir(folder), ExitStack() as stack:
        run(options, stack)


if __name__ == "__main__":
    main()
