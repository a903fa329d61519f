"""An opinion that the checker wrongly takes to have outlived its offer."""

from tests.check.runs import Script, faults
from tests.check.test_news import change, pooled
from tests.known.issues import should, unless_spared


@unless_spared("the checker takes a phone with no hub in reach to have told one (591)")
def test_a_change_that_no_hub_can_have_heard_of_is_not_overdue(tmp_path, struck):
    run = Script(tmp_path)
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    cut_off = "a c" if struck else "c"  # "a" asks
    run.event(1, "partition", cut_off)
    change(run, "c")
    run.event(40, "heal", cut_off)
    run.ask(40.3, best, consensus=pooled(best, old))
    found = faults(run.check())
    assert found.keys() <= {"outdated_consensus"}
    should(not found, "it counts 10 s from a time at which no hub was in reach")
