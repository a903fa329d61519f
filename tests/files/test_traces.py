"""A trace gives the same fixes however it was saved."""

import gzip
from datetime import UTC, datetime, timedelta
from random import Random

import pytest

from hivewise.files.traces import read_fixes

START = datetime(2027, 1, 4, 8, tzinfo=UTC)
FIXES = [
    (START + timedelta(seconds=n), round(51 + Random(n).random(), n % 8), round(12.4216789, n % 7))
    for n in range(20)
]


@pytest.mark.parametrize(("delimiter", "mark"), [",.", ";.", ";,", "\t.", "\t,", "|."])
def test_a_table_is_read_with_any_number_of_decimals(tmp_path, delimiter, mark):
    rows = [("time", "lat", "lon"), *FIXES]
    lines = [delimiter.join(str(cell).replace(".", mark) for cell in row) for row in rows]
    (path := tmp_path / "ride.csv").write_text("\n".join(lines))
    assert read_fixes(path) == FIXES


@pytest.mark.parametrize("saved", ["utf-8", "utf-8-sig", "latin-1", "utf-16", "shift_jis"])
@pytest.mark.parametrize("declared", ["", "utf-8", "utf-16"])
@pytest.mark.parametrize("name", ["ride.gpx", "ride.gpx.gz"])
def test_gpx_is_read_in_any_encoding(tmp_path, saved, declared, name):
    points = "".join(
        f'<trkpt lat="{lat}" lon="{lon}"><time>{time.isoformat()}</time></trkpt>'
        for time, lat, lon in FIXES
    )
    track = f"<trk><name>Münzgasse 東京</name><trkseg>{points}</trkseg></trk>"
    xml = f'<?xml version="1.0" encoding="{declared or saved}"?><gpx>{track}</gpx>'
    content = xml.encode(saved, "replace")
    (path := tmp_path / name).write_bytes(gzip.compress(content) if "gz" in name else content)
    assert read_fixes(path) == FIXES


def test_the_first_of_a_points_two_times_counts(tmp_path):
    times = "<time>2027-01-04T08:10:0{}Z</time><time>2027-01-04T09:00:00Z</time>"
    points = "".join(f'<trkpt lat="51" lon="12">{times.format(n)}</trkpt>' for n in (1, 2))
    (path := tmp_path / "a.gpx").write_text(f"<gpx><trk><trkseg>{points}</trkseg></trk></gpx>")
    assert [time.second for time, _, _ in read_fixes(path)] == [1, 2]
