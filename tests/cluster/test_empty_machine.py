"""A machine that comes back with empty disks."""

import time

import pytest

from hivewise.lab.cluster.options import Options
from hivewise.lab.run.plan import write_plan
from hivewise.lab.run.ports import reserve_ports
from hivewise.lab.run.runner import play_part
from tests.cluster.launch import rows, small_world


@pytest.mark.real_clock
@pytest.mark.long
def test_a_device_that_is_down_loses_its_disk_with_the_others(tmp_path):
    world, plan, out = tmp_path / "world", tmp_path / "plan", tmp_path / "records"
    small_world(world, seconds=6, events=[(0, "absent", "phone-3")])
    with reserve_ports(12) as ports:
        planned = write_plan(world, plan, ["127.0.0.1"], ports, Options())
        disks, late = tmp_path / "disks", Options(settle_s=5)
        play_part(world, plan, 0, out, late, start_unix_s=time.time() - 2.5, disks=disks)
    events = rows(out / "life-0/events.csv")
    for name in planned.machine_of:
        its = [event["action"] for event in events if name in event["devices"].split()]
        assert its[0] == "wipe"
        assert (its[1:] == ["kill"]) == (name == "phone-3")
    assert not list((tmp_path / "disks").glob("*-phone-3/data/observations.db"))
