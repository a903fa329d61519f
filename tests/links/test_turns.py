"""A hub that is far behind spends little on callers who have already had its answer."""

from types import SimpleNamespace

from hivewise.links.agenda import Agenda
from hivewise.links.turns import Turns


def test_knocks_that_were_queued_before_the_answer_get_no_other():
    agenda, caller = Agenda(10.0), ("10.0.0.1", 7400)
    turns = Turns(SimpleNamespace(agenda=agenda))
    agenda.waited_s = 0.5
    assert not turns.was_told(caller)
    turns.wait_s(caller)
    agenda.now = 10.4
    assert turns.was_told(caller)
    agenda.now = 10.6
    assert not turns.was_told(caller)
