"""What `hivewise observe` sends to a node, and in what order."""

from contextlib import nullcontext
from types import SimpleNamespace

from hivewise.api.device import Itemized
from hivewise.cli import observe as command
from hivewise.files.maps import read_map


def imported(tmp_path, monkeypatch, *files, is_loaded=True):
    """What a phone is sent. The map on its disk has roads 0 to 2."""
    (city := tmp_path / "map.csv").write_text(
        "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        + "".join(f"{n},{n},{n + 1},{500 * n},0,500,36\n" for n in range(3))
    )
    logs = [tmp_path / f"{n}.csv" for n in range(len(files))]
    for log, rows in zip(logs, files, strict=True):
        log.write_text("segment,time,weather,seconds\n" + "".join(rows))
    sent = []
    status = SimpleNamespace(
        kind="phone",
        map=str(city),
        map_decimal=None,
        map_ragged=False,
        time_zone="Europe/Copenhagen",
    )
    status.map_digest = read_map(city).digest if is_loaded else "an earlier map's"
    status.network_map = status.map_digest
    node = SimpleNamespace(
        status=lambda: status,
        _unnamed_rows=lambda _: 0,
        _observe_itemized=lambda some: sent.extend(some) or Itemized(len(some), 0),
    )
    monkeypatch.setattr("hivewise.cli.connect.connect", lambda *_: nullcontext(node))
    command.observe(files=logs)
    return [o.segment for o in sent]


def test_a_phone_gets_a_file_that_is_grouped_by_road_in_time_order(tmp_path, monkeypatch):
    """Or it would publish a home road until the rest came. One trip is in the repeated hour."""
    times = ["2026-10-25T00:1{}Z", *(f"2027-01-0{day}T08:1{{}}" for day in range(1, 7))]
    rows = [f"{n},{time.format(n)},rain,60\n" for n in range(3) for time in times]
    assert imported(tmp_path, monkeypatch, rows) == [0, 1, 2] * 7


def test_rows_are_not_judged_by_a_map_that_the_node_has_yet_to_load(tmp_path, monkeypatch):
    rows = ["11,2027-01-04T08:10,rain,60\n", "1,2027-01-04T08:20,rain,2\n"]
    assert imported(tmp_path, monkeypatch, rows, is_loaded=False) == [11, 1]


def test_a_phone_gets_trips_whole_from_a_file_for_each_road(tmp_path, monkeypatch):
    files = [[f"{n},2027-01-0{day}T08:1{n},rain,60\n" for day in range(1, 8)] for n in range(3)]
    assert imported(tmp_path, monkeypatch, *files) == [0, 1, 2] * 7
