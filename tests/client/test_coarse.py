"""Coarse answers, from one rider's trips to another's reply, on real nodes."""

import pytest

from tests.client.town import FREE_FLOW_S, confirmed, eventually, trips

SLOW_S = 2 * 1.2 * FREE_FLOW_S


def scattered(segment):
    """One trip in each of three ordinary hours, at twice the time that the map suggests."""
    return [trips(segment, SLOW_S, hour, "clear", 2)[1] for hour in (10, 12, 14)]


async def nearby(client, segment):
    reply = await client.ask(segment, "11:30", "clear", deadline_ms=2000)
    assert reply.outcome == "refusal"
    return reply.nearby


@pytest.mark.long
@pytest.mark.parametrize("kind", ["deposits", "live", "box"])
async def test_they_fill_a_trip_and_go_with_an_erase(town, kind):
    node, box = await town.start("box")
    await box.init()
    how = {"seeds": (node.peer,), "made_up_trips": True, "live": kind == "live"}
    rider = box if kind == "box" else (await town.start("rider", **how))[1]
    await rider.observe([one for segment in (5, 6, 7) for one in scattered(segment)])
    near = await eventually(lambda: nearby(box, 8))
    assert (near.rests_on, near.hour, near.node, near.model_version) == ("class", 11, "box", 0)
    assert not await rider.shared() and (await rider.status()).contexts == 0
    assert [one.segment for one in await rider.shared_coarse()] == [5, 6, 7, None]

    trip = await box.trip([6, 7, 8, 9, 10, 11], "11:30", "clear", deadline_ms=2000)
    assert [leg.rests_on for leg in trip.legs] == ["road"] * 2 + ["class"] * 2 + ["map"] * 2
    seconds = [leg.seconds for leg in trip.legs]
    assert SLOW_S > seconds[0] > seconds[2] > seconds[4] > 1.05 * SLOW_S / 2

    await rider.erase(segments=[6])
    await confirmed(rider)

    async def are_gone():
        """A live phone that is late gives no pace at all, which must not pass for an erase."""
        return await nearby(box, 5) if not (await nearby(box, 6) or await nearby(box, 8)) else None

    assert (await eventually(are_gone, 10)).rests_on == "road"
