"""One machine's whole share of a world in parts: it plays, swaps slices, scores, and reports.

    python -m bench.network.machines WORLD PLAN --machine N --records FOLDER --results FOLDER

Start it on every machine of the plan. After a crash or a loss of power, start it again. Machine 0
ends with `report.json` and `report.txt` among its results. journal/large-run.md has the steps.

The records are too large to bring together, so each machine serves its own as plain files, by TCP
on the plan's first port plus its own number. Nothing is written or run at another's request.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import IO, Final
from urllib.request import ProxyHandler, build_opener

from hivewise import _build
from hivewise.lab.run.plan import Plan, read_plan

_BUFFER_BYTES: Final = 4 << 20
_FILES: Final = "files.json"
"""Names each slice's files. It is written once they are whole."""
_DONE: Final = "done"
"""Machine 0 writes it once it has every score, and the others then end."""
_AT_ONCE: Final = 4
_RETRY_S: Final = 1.0
_BEGAN: Final = time.monotonic()


def say(text: str) -> None:
    print(f"[{time.monotonic() - _BEGAN:.0f} s] {text}", flush=True)


def lab(*arguments: object, out: IO[bytes] | None = None) -> int:
    """Runs a command, says what it cost, and returns its status."""
    command = [sys.executable, "-m", "hivewise", "lab", *map(str, arguments)]
    # If nothing referred to it, another thread's `Popen` could reap it first.
    process = subprocess.Popen(command, stdout=out)
    _, status, used = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    say(
        f"lab {arguments[0]} took {used.ru_utime + used.ru_stime:.0f} core-seconds, and its "
        f"largest process {used.ru_maxrss / 2**20:.1f} GiB"
    )
    return process.returncode


def publish(path: Path, content: bytes) -> None:
    """So that nobody fetches half of it."""
    (unfinished := path.with_suffix(".unfinished")).write_bytes(content)
    unfinished.replace(path)


class _Files(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *arguments: object) -> None:
        """Each wait for a file would be a line a second."""


class Machine:
    def __init__(self, plan: Plan, options: argparse.Namespace) -> None:
        self._plan, self._options, self._number = plan, options, options.machine
        self._served = options.records / "served"
        self._fetched, self._scores = options.records / "fetched", options.records / "scores"
        self._open = build_opener(ProxyHandler({})).open

    def _address(self, machine: int) -> tuple[str, int]:
        return self._plan.hosts[machine], self._plan.ports[machine]

    def run(self) -> int:
        self.play()
        files = partial(_Files, directory=str(self._served))
        with ThreadingHTTPServer(self._address(self._number), files) as server:
            Thread(target=server.serve_forever, daemon=True).start()
            self.score()
            status = self.report()
            server.shutdown()
        return status

    def play(self) -> None:
        """The authority writes to the plan's folder, so each machine has a copy."""
        options, served = self._options, self._served
        if not (plan := options.records / "plan").exists():
            shutil.copytree(options.plan, plan)
        if (served / _FILES).exists():
            return
        where = "--plan", plan, "--machine", self._number, "--out", served
        if lab("part", options.world, *where, "--settle", options.settle):
            sys.exit("lab part failed. If it had begun to play, run this again to score that")
        files = {its.name: sorted(os.listdir(its)) for its in served.glob("slice-*")}
        publish(served / _FILES, json.dumps(files).encode())

    def fetch(self, machine: int, name: str, to: Path) -> int:
        """Waits until that machine has the file. Returns its size."""
        (host, port), until = self._address(machine), time.monotonic() + self._options.wait
        to.parent.mkdir(parents=True, exist_ok=True)
        while time.monotonic() < until:
            try:
                with self._open(f"http://{host}:{port}/{name}", timeout=60) as reply:
                    with to.open("wb") as file:
                        shutil.copyfileobj(reply, file, 1 << 20)
                    if to.stat().st_size == int(reply.headers["Content-Length"]):
                        return to.stat().st_size
            except OSError:
                time.sleep(_RETRY_S)
        sys.exit(f"machine {machine} at {host} has not served {name} in {self._options.wait} s")

    def _fetch_slice(self, machine: int) -> int:
        folder, own = self._fetched / str(machine), f"slice-{self._number}"
        self.fetch(machine, _FILES, folder / _FILES)
        names = json.loads((folder / _FILES).read_bytes())[own]
        return sum(self.fetch(machine, f"{own}/{name}", folder / own / name) for name in names)

    def score(self) -> None:
        options, number, count = self._options, self._number, self._plan.machines
        if (self._served / (score := f"score-{number}.json")).exists():
            return
        with ThreadPoolExecutor(_AT_ONCE) as pool:  # each begins at its own, to spread the load
            size = sum(pool.map(self._fetch_slice, [(number + n) % count for n in range(count)]))
        say(f"fetched {size / 1e6:.0f} MB")
        shutil.rmtree(self._scores, ignore_errors=True)
        where = "--plan", options.plan, "--slice", number, "--out", self._scores
        if lab("merge", options.world, self._fetched, *where):
            sys.exit("lab merge failed")
        publish(self._served / score, (self._scores / score).read_bytes())

    def report(self) -> int:
        """Returns the status of `lab check`, which is 1 if a promise broke."""
        results = self._options.results
        if self._number:
            self.fetch(0, _DONE, self._fetched / _DONE)
            return 0
        for machine in range(1, self._plan.machines):
            self.fetch(machine, name := f"score-{machine}.json", self._scores / name)
        publish(self._served / _DONE, b"")
        results.mkdir(parents=True, exist_ok=True)
        with (results / "report.txt").open("wb") as text:
            status = lab("check", self._scores, out=text)
        shutil.copy(self._scores / "report.json", results)
        time.sleep(3 * _RETRY_S)  # for the others to see that it is done
        return status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("world", type=Path)
    parser.add_argument("plan", type=Path)
    parser.add_argument("--machine", type=int, required=True, help="its place among the hosts")
    parser.add_argument("--records", type=Path, required=True, help="must outlast a loss of power")
    parser.add_argument("--results", type=Path, required=True, help="for the report alone")
    parser.add_argument("--settle", type=float, default=300, help="seconds, for each stage")
    parser.add_argument("--wait", type=float, default=1800, help="seconds, for another's files")
    options = parser.parse_args()
    if not _build.compiled:
        parser.error("the compiled build is missing or stale here: run `make compiled`")
    if int(Path("/proc/sys/net/core/rmem_max").read_text()) < _BUFFER_BYTES:
        parser.error(f"packets would be lost: run `sysctl net.core.rmem_max={_BUFFER_BYTES}`")
    status = Machine(read_plan(options.plan, options.world), options).run()
    say("done")
    sys.exit(status)


if __name__ == "__main__":
    main()
