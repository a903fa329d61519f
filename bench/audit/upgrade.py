"""Set a small network up with the previous release, and move it to this one by the changelog.

Unpack that release into a folder, and install it in a `.venv` there.
"""

import argparse
import json
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, chdir, suppress
from datetime import date, timedelta
from pathlib import Path

from bench.audit.record import Verdicts

BOXES = ["fog-a", "fog-b", "fog-c", "fog-d"]
PHONES = ["relay", "plain", "private", "silent", "suspended", "erased", "crashed", "stolen"]
NAMES = BOXES + PHONES
TRIPS = 14
CONTESTED = {"plain": len(NAMES), "crashed": len(NAMES) + 1}
"""The road that each of these knows well, and the other poorly. Only the first moves early."""
HALF_WAY_S = 330
"""Longer than either release labels for a mere restart or a lost expert."""
LABELLED_S = 180
"""The changelog promises labels for under three minutes after the last box."""
BACKEND = """
from pathlib import Path
from hivewise.links.authority import Authority, make_request, new_key
authority = Authority(Path("ca"))
assert authority.enrol(make_request(new_key(), "new"), name="d-81f3")
assert authority.certificate and authority.revocations()
"""
_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run(python: Path, *arguments: object) -> subprocess.CompletedProcess:
    return subprocess.run([python, *map(str, arguments)], capture_output=True, text=True)


def command(python: Path, *arguments: object) -> None:
    if (done := run(python, "-m", "hivewise", *arguments)).returncode:
        raise SystemExit(f"{arguments}: {done.stderr}")


def within(seconds: float, holds: Callable[[], object]) -> bool:
    end_s = time.monotonic() + seconds
    while time.monotonic() < end_s:
        with suppress(OSError):
            if holds():
                return True
        time.sleep(0.2)
    return False


class Node:
    """Each knows one road, and is spoken to over plain HTTP, which both releases serve."""

    def __init__(self, name: str, old: Path, ports: dict[str, int]) -> None:
        self.name, self.home, self.road = name, Path(name), NAMES.index(name)
        self.config, self.log = self.home / "hivewise.toml", self.home / "log"
        command(old, "ca", "request", name, self.home)
        role = "fog" if name in BOXES else "relay" if name == "relay" else "phone"
        request = self.home / "device.csr"
        command(old, "ca", "enrol", "ca", request, self.home, "--name", name, "--role", role)
        settings = {
            "map": "../segments.csv",
            "time_zone": "UTC",
            "credentials": ".",
            "data": "data",
        }
        settings["seeds"] = [f"127.0.0.1:{ports[box]}" for box in (BOXES[0], BOXES[-1])]
        settings |= {
            "bind": f"127.0.0.1:{ports[name]}",
            "kind": "fog" if name in BOXES else "phone",
        }
        if name == "relay":
            settings["advertise"] = settings["bind"]
        self.config.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        days = (date.today() - timedelta(n) for n in range(2, 2 + TRIPS))
        self.trips = [
            {"id": str(day), "segment": self.road, "time": f"{day}T08:10:00"}
            | {"weather": "rain", "seconds": 60 + day.day % 4}
            for day in days
        ]
        for expert, road in CONTESTED.items() if name in CONTESTED else ():
            for n, trip in enumerate(self.trips[:TRIPS]):
                seconds = trip["seconds"] if expert == name else 40 + 25 * (n % 3)
                self.trips.append(trip | {"id": f"{road}-{n}", "segment": road, "seconds": seconds})

    def start(self, python: Path) -> None:
        with self.log.open("a") as log:
            arguments = python, "-m", "hivewise", "node", "--config", self.config
            self.process = subprocess.Popen(arguments, stderr=log)
        if not within(30, lambda: self.call("status")):
            raise SystemExit(f"{self.name} did not start: {self.log.read_text()[-500:]}")

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def call(self, path: str, body: object = None, method: str | None = None) -> dict | list:
        url, token = (
            (self.home / "data" / name).read_text().strip() for name in ("api-url", "token")
        )
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{url}/v1/{path}", data, headers, method=method)
        with _direct.open(request, timeout=10) as response:
            return json.load(response)

    def ask(self, other: "Node | int") -> dict:
        road = other if isinstance(other, int) else other.road
        return self.call(f"ask?segment={road}&time=08:10&weather=rain")

    def hears(self, other: "Node") -> bool:
        return self.ask(other)["outcome"] == "answer"

    def state(self) -> tuple:
        status = self.call("status")
        shared = sorted((one["segment"], one["days"]) for one in self.call("shared"))
        controls = [status["controls"][name] for name in ("share", "relay", "suspended")]
        return status["observations"], controls, self.call("private-areas"), shared


def set_up(old: Path, stack: ExitStack) -> dict[str, Node]:
    roads = (f"{n},{n},{n + 1},{2000 * n},0,500,36\n" for n in range(len(NAMES) + len(CONTESTED)))
    header = "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
    Path("segments.csv").write_text(header + "".join(roads))
    command(old, "ca", "create", "ca")
    with ExitStack() as held:
        sockets = [held.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in NAMES]
        for free in sockets:
            free.bind(("127.0.0.1", 0))
        ports = {name: free.getsockname()[1] for name, free in zip(NAMES, sockets, strict=True)}
    nodes = {name: Node(name, old, ports) for name in NAMES}
    command(old, "ca", "revoke", "ca", "stolen")
    for node in nodes.values():
        if node.name != "stolen":
            shutil.copy("ca/revoked.pem", node.home)
        stack.callback(lambda node=node: node.stop(signal.SIGKILL))
        node.start(old)
        node.call("observations", node.trips)
    area = {"x": 2000 * nodes["private"].road, "y": 0, "radius_m": 100}
    nodes["private"].call("private-areas", [area], "PUT")
    nodes["relay"].call("controls", {"relay": True}, "PATCH")
    nodes["silent"].call("controls", {"share": False}, "PATCH")
    nodes["suspended"].call("controls", {"suspended": True}, "PATCH")
    nodes["erased"].call("erase", {"ids": [trip["id"] for trip in nodes["erased"].trips]})
    nodes["erased"].trips = []
    return nodes


def half_way(nodes: dict[str, Node], verdicts: Verdicts) -> None:
    """Each side is asked about the road whose best expert is on the other."""
    askers = {"crashed": ("plain", "fog-a"), "plain": ("crashed", "fog-d")}
    end_s, answers = time.monotonic() + HALF_WAY_S, 0
    while time.monotonic() < end_s:
        for expert, road in CONTESTED.items():
            best = nodes[expert].ask(road).get("confidence", 1.0)
            for name in askers[expert]:
                reply = nodes[name].ask(road)
                answers += reply["outcome"] == "answer"
                is_poor = reply.get("confidence", 0.0) < 0.9 * best
                is_labelled = reply.get("reason") not in (None, "unknown")
                verdicts.expect("poor answers are labelled", is_poor and is_labelled, (name, reply))
        time.sleep(1)
    verdicts.expect("poor answers are still given", answers > 0, answers)


def upgrade(nodes: dict[str, Node], verdicts: Verdicts) -> None:
    new, expect = Path(sys.executable), verdicts.expect

    def move(*names: str) -> None:
        for node in map(nodes.get, names):
            before = node.state()
            node.stop(signal.SIGKILL if node.name == "crashed" else signal.SIGTERM)
            node.start(new)
            expect("trips, controls and offers are as before", node.state() == before, node.name)
            if node.trips:
                again = node.call("observations", node.trips)
                expect("each trip is known by its id", again["stored"] == 0, again)

    def hear(check: str, *pairs: tuple[str, str]) -> None:
        for asker, expert in pairs:
            held = within(30, lambda a=nodes[asker], e=nodes[expert]: a.hears(e))
            expect(check, held, (asker, expert, nodes[asker].ask(nodes[expert])))

    hear("the old network answers", ("plain", "crashed"), ("fog-a", "plain"))
    command(new, "ca", "publish", "ca")
    listed = run(new, "-m", "hivewise", "ca", "hubs", "ca").stdout
    expect("the first list has the boxes", all(box in listed for box in BOXES), listed)
    for name in BOXES:
        shutil.copy("ca/revoked.pem", nodes[name].home)
    move(*BOXES[:-1], "plain")
    hear("both networks answer meanwhile", ("plain", "fog-b"), ("crashed", "fog-d"))
    half_way(nodes, verdicts)
    for name in "fog-a", "fog-d":
        said = within(30, lambda log=nodes[name].log: "it speaks" in log.read_text())
        expect("a node names the other version in its log", said, name)
    move(*(name for name in PHONES if name != "plain"), "fog-d")
    open_to_all = [*BOXES, "relay", "crashed"]
    hear("the new network answers", *(("plain", name) for name in open_to_all))
    asker, expert = nodes["plain"], nodes["crashed"]
    for name in "private", "silent", "suspended", "erased", "stolen":
        expect("what was withheld stays so", not asker.hears(nodes[name]), name)
    expect("a revoked device stays out", not nodes["stolen"].hears(asker), "stolen")
    from_s = time.monotonic()
    vouched = within(LABELLED_S, lambda: asker.ask(expert).get("degraded") is False)
    expect("labels end with no init", vouched, asker.ask(expert))
    print(f"labels lasted {time.monotonic() - from_s:.0f} s after the last restart")
    expert.stop()
    expect("keepers answer for a phone that is off", asker.ask(expert).get("deposited"), "crashed")


def old_programs(release: Path, nodes: dict[str, Node], verdicts: Verdicts) -> None:
    new, examples, plain = Path(sys.executable), release / "examples", nodes["plain"]

    def runs(name: str, *arguments: object) -> None:
        done = run(*arguments)
        verdicts.expect("old programs run", not done.returncode, (name, done.stderr[-400:]))
        print(f"{name}:\n{done.stdout[:600]}")

    runs("ask.py", new, examples / "ask.py", plain.config, 0, 1)
    runs("ask.py, old library", release / ".venv/bin/python", examples / "ask.py", plain.config, 0)
    runs("curl.sh", "sh", examples / "curl.sh", plain.home / "data", plain.road)
    runs("the backend", new, "-c", BACKEND)
    plain.stop()
    runs("embed.py", new, examples / "embed.py", plain.config, plain.road)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.upgrade", description=__doc__)
    parser.add_argument("release", type=Path, help="its source, installed in its .venv")
    parser.add_argument("--keep", type=Path, help="a new folder for the nodes")
    options, verdicts = parser.parse_args(), Verdicts()
    release = options.release.absolute()
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        (folder := options.keep or Path(scratch)).mkdir(exist_ok=True)
        stack.enter_context(chdir(folder))
        nodes = set_up(release / ".venv/bin/python", stack)
        upgrade(nodes, verdicts)
        old_programs(release, nodes, verdicts)
    print(verdicts)
    sys.exit(bool(verdicts.failures))


if __name__ == "__main__":
    main()
