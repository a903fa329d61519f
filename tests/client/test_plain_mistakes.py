"""An app's slip gets an error that names it, and spoils nothing else."""

import asyncio
import os
import time

import numpy as np
import pytest

from hivewise import BadRequest, Client, NotAllowed, embed
from hivewise.api.speeds import Speed
from hivewise.cli import export
from hivewise.files.table import FileError
from hivewise.files.traces import read_fixes
from tests.client.town import answered, http
from tests.sim.town import named, road
from tests.sim.town import town as simulated_town

POINTS = "".join(
    f'<trkpt lat="51.{n}" lon="12.3"><time>2027-01-04T08:00:0{n}Z</time></trkpt>' for n in range(3)
)
TRACK = f"<trk><trkseg>{POINTS}</trkseg></trk>"
SPACE = 'xmlns="http://www.topografix.com/GPX/1/1"'
PLAIN = f"<gpx {SPACE}>{TRACK}{TRACK}</gpx>"
DEEP = f"<extensions>{'<a>' * 300_000}{'</a>' * 300_000}</extensions>"
GPX_FORMS = {
    "declared again": f"<gpx {SPACE}>{TRACK}{TRACK.replace('<trk>', f'<trk {SPACE}>')}</gpx>",
    "prefixed": PLAIN.replace("xmlns", "xmlns:g").replace("<", "<g:").replace("<g:/", "</g:"),
    "indented": PLAIN.replace("<time>", "<time>\n  ").replace("</time>", "\n</time>"),
    "nested": PLAIN.replace("<trk>", f"{DEEP}<trk>", 1),
    "other times": PLAIN.replace("</trkpt>", "<extensions><time>7</time></extensions></trkpt>"),
}


@pytest.mark.parametrize("form", GPX_FORMS)
def test_gpx_gives_the_same_fixes_however_its_xml_is_written(tmp_path, form):
    (plain := tmp_path / "plain.gpx").write_text(PLAIN)
    (other := tmp_path / "other.gpx").write_text(GPX_FORMS[form])
    assert read_fixes(other) == read_fixes(plain) and len(read_fixes(plain)) == 6


def test_a_time_in_gpx_that_cannot_be_read_is_named(tmp_path):
    (path := tmp_path / "ride.gpx").write_text(PLAIN.replace("2027-01-04T08:00:01Z", "soon"))
    with pytest.raises(FileError, match="track point 2: time 'soon'"):
        read_fixes(path)


async def test_an_unknown_field_or_parameter_is_refused(box):
    node, client = box
    row = {"segment": 2, "time": "2027-01-04T08:10", "weather": "rain", "seconds": 110}
    url = f"{node.api}/v1/observations"
    status, body = await http(url, "POST", node.token, json=[row, row | {"travel_mode": "bike"}])
    assert status == 400 and "travel_mode" in body["error"]
    assert (await client.status()).observations == 6
    status, body = await http(f"{node.api}/v1/shared?segment=2", token=node.token)
    assert status == 400 and "segment" in body["error"]


async def test_a_stream_that_is_forbidden_is_not_worth_a_retry():
    async def forbid(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(forbid, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Client(url, "token") as client:
            with pytest.raises(NotAllowed):
                await client.ask(1, "08:10", "rain", deadline_ms=5000)


async def test_a_numpy_float_is_a_float(box):
    await answered(box[1])
    reply, due = asyncio.get_running_loop().create_future(), np.float64(time.monotonic())
    box[1].submit(1, "08:10", "rain", reply.set_result, due=due, deadline_ms=5000)
    assert (await reply).seconds


def test_a_file_to_trust_that_is_no_pem_is_named(tmp_path):
    (path := tmp_path / "notes.txt").write_text("no certificate")
    with pytest.raises(BadRequest, match=r"notes\.txt"):
        Client("https://127.0.0.1:1", "token", trust=path)


async def test_a_forked_child_is_told_that_it_cannot_reach_a_node_with_no_http(town, monkeypatch):
    async with embed(town.configure("box"), http=False) as client:
        with monkeypatch.context() as child, pytest.raises(NotAllowed, match="forked"):
            child.setattr(os, "getpid", lambda: -1)
            await client.ask(1, "08:10", "rain")


@pytest.mark.parametrize("kmh", [0.04, 0.5, 1.45, 1.88, 9.96, 10.4, 36.2, 130])
def test_an_exported_speed_is_within_a_twentieth(kmh):
    speed = Speed([1, 2], kmh, False)
    assert float(export.osrm_rows(speed).split(",")[2]) == pytest.approx(kmh, rel=0.05)
    assert int(export.osrm_rows(speed, whole_kmh=True).split(",")[2]) >= 1


def test_an_export_leaves_osrm_its_weights_unless_told_otherwise():
    speed = Speed([1, 2], 36.0, False)
    assert export.osrm_rows(speed) == "1,2,36,\n"
    assert export.osrm_rows(speed, reweigh=True) == "1,2,36\n"


def test_exports_that_overlap_each_leave_a_whole_file_with_its_mode_and_links(tmp_path):
    (real := tmp_path / "real.csv").touch(0o640)
    (out := tmp_path / "speeds.csv").symlink_to(real)
    first, second = export._written_whole(out), export._written_whole(out)
    first.__enter__().write(b"first")
    with second as file:
        first.__exit__(None, None, None)
        assert real.read_text() == "first"
        file.write(b"second")
    assert real.read_text() == "second" and real.stat().st_mode & 0o777 == 0o640


def test_a_box_counts_the_live_answers_that_it_repeats():
    story = simulated_town(fog=1, phones=2, deposit_s=0)
    asked = story.load(["p0"], [road("p1")], 10, 2)
    counted = sum(story.status(box).counters["repeated"] for box in named(story, "f"))
    assert counted == sum(one.outcome.age_ms > 0 for one in asked) > 5
