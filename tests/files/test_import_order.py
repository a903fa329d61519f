"""A phone is given a file's trips whole, or it would publish a home road until the next came."""

from contextlib import nullcontext
from types import SimpleNamespace

from hivewise.api.device import Stored
from hivewise.cli import observe as command


def test_a_phone_gets_a_file_that_is_grouped_by_road_in_time_order(tmp_path, monkeypatch):
    (city := tmp_path / "map.csv").write_text(
        "segment,from_node,to_node,x,y,length_m,free_flow_s\n"
        + "".join(f"{n},{n},{n + 1},{500 * n},0,500,36\n" for n in range(3))
    )
    (log := tmp_path / "log.csv").write_text(
        "segment,time,weather,seconds\n"
        + "".join(f"{n},2027-01-0{day}T08:1{n},rain,60\n" for n in range(3) for day in range(1, 8))
    )
    sent = []
    status = SimpleNamespace(kind="phone", map=str(city), map_decimal=None, time_zone="UTC")
    node = SimpleNamespace(
        status=lambda: status, observe=lambda some: sent.extend(some) or Stored(len(some), 0)
    )
    monkeypatch.setattr(command, "connect", lambda *_: nullcontext(node))
    command.observe([log])
    assert [o.segment for o in sent] == [0, 1, 2] * 7
