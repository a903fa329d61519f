"""The few faults that mattered in schedules that once failed, whatever the traffic and delays."""

import pytest

from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.world import Device
from tests.sim.town import any_seed

PLOTS = {
    "both boxes are restored while only phones join them": [
        Fault("save", 5, 0, ("f0", "f1")),
        Fault("partial", 20, 27, ("f1",), ("f0", "p1", "p3")),
        Fault("old_disk", 20.4, 1.4, ("f1",)),
        Fault("old_disk", 20.4, 5, ("f0",)),
    ],
    "the last box is restored after the other has retired": [
        Fault("retire", 10, 15, ("f1",), ("f0",)),
        Fault("save", 40, 0, ("f0",)),
        Fault("old_disk", 50, 3, ("f0",)),
    ],
    "a box is handed a list while it is being restored": [
        Fault("save", 5, 0, ("f0",)),
        Fault("switch_off", 20, 15, ("f1",), ("f0",)),
        Fault("add", 22, 0, ("f2",)),
        Fault("old_disk", 34, 4.5, ("f0",)),
    ],
}


@any_seed
@pytest.mark.long
@pytest.mark.parametrize("plot", PLOTS)
def test_receipts_come_in_time(seed, plot, tmp_path):
    boxes = sorted({name for fault in PLOTS[plot] for name in fault.names})
    devices = [Device(name, "fog", 5000, clock_s=3000 * n) for n, name in enumerate(boxes)]
    devices += [Device(f"p{n}", "phone", 200, False) for n in range(8)]
    schedule = Schedule(seed, devices, PLOTS[plot])
    assert schedule.judge(schedule.play(tmp_path)) == []
