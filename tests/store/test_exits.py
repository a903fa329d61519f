"""A leg gets its exit from the next one, however a phone's app cuts the journey into calls."""

from datetime import UTC, timedelta

import pytest
from msgspec.structs import replace

from hivewise.node.store.freshness import Freshness
from tests.store.commutes import STREET, drive
from tests.store.test_held_trips import set_clock as set_clock
from tests.store.trips import MORNING, shown


@pytest.mark.parametrize("journey", [None, "to work"])
@pytest.mark.parametrize("legs_a_call", [1, 3, 4])
def test_a_live_journey_has_its_exits_though_the_app_restarts(
    start, set_clock, journey, legs_a_call
):
    def phone(now):
        set_clock(now.replace(tzinfo=UTC).timestamp())
        return start(city=STREET, today=now.date(), freshness=Freshness(UTC, hide_ends=False))

    for day in range(3):
        leaves = MORNING + timedelta(day, minutes=20)
        legs = [replace(leg, journey=journey) for leg in drive(range(4), leaves)]
        for first in range(0, 4, legs_a_call):
            call = legs[first : first + legs_a_call]
            phone(call[-1].time + timedelta(seconds=30)).add([call])
    estimates = shown(phone(leaves + timedelta(hours=1)))
    exits = [[turn.exit for turn in estimates[leg.context].turns] for leg in legs]
    assert exits == [[1], [2], [3], []]
