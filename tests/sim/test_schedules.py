"""Every promise holds under random faults. `bench.schedules` plays thousands more."""

import pytest
from hivewise.routing.peer import Peer

from hivewise.lab.sim.schedules import Schedule, judge

FOUND_A_BUG = {}


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_under_a_random_schedule(seed, tmp_path):
    assert judge(Schedule.draw(seed).play(tmp_path)) == []


@pytest.mark.parametrize("seed", FOUND_A_BUG, ids=FOUND_A_BUG.get)
def test_promises_hold_under_a_schedule_that_once_broke_one(seed, tmp_path):
    assert judge(Schedule.draw(seed).play(tmp_path)) == []


def test_the_schedules_catch_a_router_that_drops_its_labels(tmp_path):
    class Unlabelled(Peer):
        def ask(self, query_id, context, deadline_s, hop_limit, done, explain=False):
            def strip(outcome):
                if outcome.answer is not None:
                    outcome.reason = None
                done(outcome)

            super().ask(query_id, context, deadline_s, hop_limit, strip, explain)

    runs = (Schedule.draw(seed).play(tmp_path / str(seed), Unlabelled) for seed in range(10))
    assert any(line.startswith("missing_label") for run in runs for line in judge(run))
