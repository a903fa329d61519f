"""Runs docs/tutorial.md in a shell. Only the box's address is changed."""

import datetime as dt
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from zoneinfo import ZoneInfo

import osmium
import pytest

from tests.rides.grid import drive, gpx, junction, place, segment, streets

PAGE = (Path(__file__).parents[2] / "docs/tutorial.md").read_text(encoding="utf-8")
COMMUTE = [(0.5, 0), *((x, 0) for x in range(1, 16)), *((x, 1) for x in range(15, 30)), (29.5, 1)]
BLOCK_S = 45
BERLIN = ZoneInfo("Europe/Berlin")


def write_extract(path):
    ways = list(streets(31, 3))
    with osmium.SimpleWriter(path) as writer:
        for corner in sorted({corner for way in ways for corner in way}):
            at, tags = place(corner), {"highway": "traffic_signals"} if corner == (1, 0) else {}
            writer.add_node(osmium.osm.mutable.Node(id=junction(corner), location=at, tags=tags))
        for way in sorted(ways):
            nodes, tags = list(map(junction, way)), {"highway": "residential"}
            writer.add_way(osmium.osm.mutable.Way(id=segment(*way), nodes=nodes, tags=tags))


def free_address():
    """On Linux it is an address of its own, so no other test can take the port meanwhile."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.7.4" if sys.platform == "linux" else "127.0.0.1", 0))
        return "{}:{}".format(*probe.getsockname())


@pytest.mark.real_clock
@pytest.mark.long
@pytest.mark.skipif(not shutil.which("bash"), reason="the tutorial is for a shell")
def test_the_tutorial_leads_from_an_extract_and_gpx_files_to_an_answer(tmp_path):
    write_extract(tmp_path / "city.osm.pbf")
    (tmp_path / "rides").mkdir()
    today = dt.datetime.now(dt.UTC).replace(hour=8, minute=18, second=0, tzinfo=None)
    for day in range(3):
        start = (today - dt.timedelta(today.weekday() + 7 - day)).replace(tzinfo=BERLIN)
        fixes = drive(COMMUTE, BLOCK_S + day - 1, every_s=3, error_m=4, start=start)
        (tmp_path / f"rides/{start:%F}.gpx").write_text(gpx(fixes))

    *before, ask, stop = re.findall(r"```sh\n(.*?)```", PAGE, flags=re.S)
    # A loaded machine may miss a deadline, so the question is asked until the phone's times show.
    asking = f"until {{ {ask} }} > answer && (( $(grep -c ' ~' answer) >= 15 )); do sleep 1; done\n"
    script = "".join([*before, asking, stop]).replace("127.0.0.1:7400", free_address())
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"PATH": path, "XDG_STATE_HOME": str(tmp_path / "state")}
    shell = subprocess.Popen(
        ["bash", "-euxc", script], cwd=tmp_path, env=environment, process_group=0
    )
    try:
        assert shell.wait(220) == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)

    answer = (tmp_path / "answer").read_text()
    legs = re.findall(r"segment \d+ +([\d.]+) s  (.)", answer)
    assert len(legs) == len(COMMUTE) - 1 and "~" not in (legs[1][1], legs[-2][1])
    known = [float(seconds) for seconds, origin in legs if origin == "~"]
    assert known == pytest.approx([BLOCK_S] * len(known), rel=0.15)
    assert re.search(r"Leave at 08:(1\d|2[0-7]) on 2027-01-11 to be on time 9 days in 10", answer)
