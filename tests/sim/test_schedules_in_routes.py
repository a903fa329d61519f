"""Each leg of a route keeps every promise under random faults."""

from dataclasses import replace

import pytest

from hivewise.lab.sim.schedules import Schedule
from hivewise.routing.messages import Route


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.long
def test_promises_hold_where_riders_ask_in_routes(seed, tmp_path):
    schedule, sent = replace(Schedule.draw(seed), routes=True), set()

    def watch(city):
        city.on_sent = lambda by, to, message: sent.add(type(message))

    assert schedule.judge(schedule.play(tmp_path, watch=watch)) == []
    assert Route in sent
