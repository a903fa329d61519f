"""A hub labels when it keeps dropping packets unread, and not because its machine has stalled."""

from types import SimpleNamespace

import pytest

from hivewise.links.agenda import Agenda
from hivewise.routing.rpc.pressure import Door

TWO_STALLS = [(1.5, 1.5), (1.5, 1.2), (2.0, 0.0), (4.5, 1.5), (4.5, 1.2), (5.0, 0.0)]
A_STANDING_QUEUE = [(1.5 + n / 2, 1.2) for n in range(9)]


@pytest.mark.source
@pytest.mark.parametrize(("packets", "shuts"), [(TWO_STALLS, False), (A_STANDING_QUEUE, True)])
def test_only_a_standing_queue_shuts_the_door(packets, shuts):
    agenda, verdicts = Agenda(0.0), []
    door = Door(agenda, SimpleNamespace(turned_away=0))
    for agenda.now, agenda.waited_s in packets:
        agenda.is_stale()
        verdicts.append(door.is_shut())
    assert any(verdicts) == shuts
