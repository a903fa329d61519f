"""What a ping's answer does to the turn that a busy hub gave a call."""

import pytest

from hivewise.links.agenda import Agenda
from hivewise.links.calls import Calls

HUB = "10.0.0.1", 7400


@pytest.mark.parametrize(
    ("phone", "busy", "wait_s"), [(True, False, 0), (True, True, 4), (False, False, 4)]
)
def test_only_a_phone_comes_before_its_turn_and_only_to_a_free_hub(phone, busy, wait_s):
    calls = Calls(Agenda(0.0), eager=phone)
    calls.put_off(HUB, 4.0)
    calls.pinged(HUB, busy)
    assert calls.wait_s(HUB) == wait_s
