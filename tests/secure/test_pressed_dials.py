"""A dial that is pressed crosses a path that loses most packets, on either wire."""

from itertools import count

import pytest

from tests.secure.rigs import ONE_WAY_S


@pytest.mark.parametrize("pressed", [True, False])
def test_a_first_handshake_through_a_path_that_loses_most_packets(rig, pressed):
    rig.restart("phone", wiped=True)
    turns, hub = {"phone": count(1), "hub": count(1)}, rig.addresses["hub"]
    rig.delays = lambda sent: (
        [] if next(turns[sent.sender]) % (3 + (sent.to == hub)) else [ONE_WAY_S]
    )
    rig.phone.endpoint.dial(hub, brief=True)
    for _ in range(58):
        rig.run(0.05)
        if pressed:
            rig.phone.endpoint._wire.press(hub)
    assert bool(rig.phone.endpoint.links) == pressed
