"""What a rider withholds or erases leaves the network."""

import pytest

from hivewise import Area, BadRequest, Client, Controls, embed
from tests.client.town import answered, eventually, http, trips


async def gone(client, segment):
    async def check():
        reply = await client.ask(segment, "08:10", "rain", deadline_ms=2000)
        return reply.outcome == "refusal" and reply.reason != "timeout"

    await eventually(check)


@pytest.fixture
async def rider(town, box):
    """A phone that only dials out, and is the one expert on segments 10 and 50."""
    _, client = await town.start("ann", seeds=(box[0].peer,))
    await client.observe(trips(10) + trips(50, seconds=77.7))
    for segment in (10, 50):
        assert (await answered(box[1], segment)).node == "ann"
    return client


async def test_a_private_area_is_withdrawn_and_the_rest_stays(box, rider):
    _, asker = box
    home = Area(x=1000, y=0, radius_m=150)
    await rider.set_private_areas([home])
    assert await rider.private_areas() == [home]
    assert [shared.segment for shared in await rider.shared()] == [50]
    await gone(asker, 10)
    await answered(asker, 50)


async def test_erased_observations_leave_the_disk_and_the_network(town, box, rider):
    def on_disk():
        return b"".join(path.read_bytes() for path in (town.folder / "ann/data").iterdir())

    assert b"50-8-rain" in on_disk()
    with pytest.raises(BadRequest, match="filters"):
        await rider.erase()
    assert await rider.erase(segments=[]) == 0
    assert await rider.erase(area=Area(5000, 0, 10)) == 6
    assert b"50-8-rain" not in on_disk()
    await gone(box[1], 50)
    await answered(box[1], 10)


async def test_sharing_and_suspending_take_effect_at_run_time(box, rider):
    _, asker = box
    await rider.control(share=False)
    assert await rider.shared() == []
    await gone(asker, 10)
    await answered(rider, 1)

    await rider.control(share=True, suspended=True)
    assert (await rider.ask(1, "08:10", "rain", deadline_ms=5000)).reason == "unavailable"
    assert (await http(f"{rider.url}/readyz"))[0] == 503
    assert (await rider.observe(trips(20))).stored == 6

    await rider.control(suspended=False)
    assert (await answered(asker, 20)).node == "ann"


async def test_a_phone_relays_only_if_allowed_and_switches_outlast_a_restart(town, box):
    config = town.configure("bob", seeds=(box[0].peer,), advertise="127.0.0.1:0")
    async with embed(config) as bob:
        assert (await bob.status()).controls == Controls(share=True, relay=False, suspended=False)
        await bob.control(relay=True, share=False)
        await bob.control(suspended=True)
    async with embed(config), Client.from_config(config) as bob:
        status = await bob.status()
    assert status.controls == Controls(share=False, relay=True, suspended=True)
    assert status.neighbours == []


async def test_a_revoked_device_is_dropped_on_reload_and_a_bad_list_changes_nothing(
    town, box, rider
):
    _, client = box
    listed = town.folder / "box/credentials/revoked.pem"
    listed.write_bytes(b"half a file")
    with pytest.raises(BadRequest, match="revocation list"):
        await client.reload()
    await answered(client, 10)
    listed.write_bytes(town.authority.revoke("ann"))
    assert "ann" not in (await client.reload()).neighbours
    await gone(client, 10)
