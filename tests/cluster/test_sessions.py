"""A crowd of phones is not left with the processor share of a single process."""

import os

import pytest

from hivewise.lab.cluster import cluster, device
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from tests.cluster.launch import small_world


@pytest.mark.real_clock
@pytest.mark.long
def test_phones_are_spread_over_more_sessions_on_more_processors(tmp_path, monkeypatch):
    monkeypatch.setattr(device, "CROWD", 2)
    monkeypatch.setattr(cluster, "processors", lambda: 2 * device.CPUS_A_SESSION)
    small_world(tmp_path / "world", devices=5, fog=1, seconds=1)
    sessions = set()

    async def look(running):
        children = running.fleet.children
        sessions.update(os.getsid(c.pid) for name, c in children.items() if "phone" in name)

    replay(tmp_path / "world", tmp_path / "run", Options(), look)
    assert len(sessions) == 2
