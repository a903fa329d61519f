"""Has an earlier release write a phone's data folder:  python make_former.py HIVEWISE OUT.tar.gz

`former_1.tar.gz` is from release 0.3.0 (62e2e14), `former_2.tar.gz` from 0.4.0 (1b72971),
`former_3.tar.gz` from 0.5.0 (43d7d4b), and `former_4.tar.gz` from 0.6.0 (8358577). The node is
killed, as phones' apps are, so the latest commits of the first three are in the -wal file.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

MAP = "segment,from_node,to_node,x,y,length_m,free_flow_s\n" + "".join(
    f"{n},{n},{n + 1},{1000 * n},0,200,200\n" for n in range(1, 10)
)
CONFIG = """map = "map.csv"
time_zone = "UTC"
today = "2027-01-04"
credentials = "keys"
data = "data"
bind = "127.0.0.1:0"
seeds = []
"""


def trips(segment, named):
    """Six weekday mornings, at about a minute for each unit of the segment's id."""
    return [
        {"segment": segment, "weather": "rain", "seconds": 60 * segment + n - 2.5}
        | {"time": (datetime(2027, 1, 4, 8, 10) - timedelta(back)).isoformat()}
        | ({"id": f"{segment}-{n}"} if named else {})
        for n, back in enumerate((7, 6, 5, 4, 3, 0))
    ]


def log(segment, named):
    rows = trips(segment, named)
    return "".join(f"{','.join(map(str, cells))}\n" for cells in (rows[0], *map(dict.values, rows)))


def main(hivewise, out, home):
    def run(words):
        return subprocess.check_output([hivewise, *words.split()], cwd=home, text=True)

    def call(path, body=None):
        url, token = ((home / "data" / name).read_text().strip() for name in ("api-url", "token"))
        data = body and json.dumps(body).encode()
        request = Request(f"{url}/v1/{path}", data, {"Authorization": f"Bearer {token}"})
        return json.load(build_opener(ProxyHandler({})).open(request))

    (home / "map.csv").write_text(MAP)
    (home / "hivewise.toml").write_text(
        CONFIG + "hide_ends = false" * ("0.6.0" in run("--version"))
    )
    for words in ("ca create ca", "ca request phone keys", "ca enrol ca keys/device.csr keys"):
        run(words)
    node = subprocess.Popen([hivewise, "node", "--config", "hivewise.toml"], cwd=home)
    try:
        while not (home / "data/api-url").exists():
            time.sleep(0.1)
        call("observations", trips(1, True) + trips(2, False) + trips(5, True) + trips(6, True))
        run("erase --segment 6")
        run("private --add 5000 0 10")
        for segment, named in ((3, True), (4, False)):
            (home / "log.csv").write_text(log(segment, named))
            run("observe log.csv")
        if "0.3.0" not in run("--version"):
            fresh = {"time": datetime.now(UTC).isoformat()}
            call("observations", [trips(7, True)[0] | fresh, *trips(77, True)])
        report = {"status": call("status"), "shared": call("shared")}
        report["status"] = {k: report["status"].get(k) for k in ("observations", "held_back")}
        (home / "report.json").write_text(json.dumps(report))
    finally:
        node.kill()
        node.wait()
    with tarfile.open(out, "w:gz") as archive:
        for path in [*home.glob("data/*"), *home.glob("keys/controls-stamp"), home / "report.json"]:
            if "token" not in path.name:
                archive.add(path, path.relative_to(home))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(*sys.argv[1:], Path(folder))
