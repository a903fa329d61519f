"""An `init` that comes while weak boxes are still keeping phones out waives no label."""

import pytest

from hivewise.lab.check import check_run
from hivewise.lab.sim import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate


@pytest.mark.long
def test_weak_boxes_label_for_the_phones_that_had_yet_to_join_at_init(monkeypatch, tmp_path):
    write_world(generate("weak-hubs", 60, rate=200, seconds=6), tmp_path / "world")
    monkeypatch.setattr(simulate, "SETTLE_LIMIT_S", 2)
    simulate.simulate(tmp_path / "world", tmp_path / "run", speed=0.04, waits=False)
    report = check_run(tmp_path / "run")
    assert report["run"]["extra"]["unsettled"] > 30 and 0.1 < report["good_share"] < 0.9
    assert report["promises"]["quality"]["missing_label"]["count"] == 0
