"""Runs that `lab check` passes, though a node did not do what the manual says."""

from hivewise.lab.check import broken
from tests.check.runs import Script
from tests.known.issues import known_issue, should


@known_issue("a late offer is only a warning (992)")
def test_a_run_fails_if_acknowledged_observations_are_never_offered(tmp_path):
    run = Script(tmp_path)
    run.observe("b", 3, at_s=5)
    report = run.check()
    assert report["warnings"]["late_offer"]["count"]
    should(broken(report), "it passes")
