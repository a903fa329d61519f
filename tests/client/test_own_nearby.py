"""A device's published knowledge stands in for other hours and weather, for its own rider too."""

from tests.client.town import answered, eventually, trips
from tests.known.issues import known_issue, should


async def rider_who_knows_clear_weather(town):
    node, box = await town.start("box")
    await box.init()
    await box.observe(trips(2))
    phone, rider = await town.start("rider", seeds=(node.peer,), made_up_trips=True)
    await rider.observe(trips(1, 60, weather="clear"))
    await answered(rider, 2)
    return phone, rider


async def unknown(client):
    async def check():
        reply = await client.ask(1, "08:10", "rain", deadline_ms=2000)
        return reply.reason == "unknown" and reply

    return await eventually(check)


async def test_the_only_expert_gets_its_own_stand_in(town):
    _, rider = await rider_who_knows_clear_weather(town)
    (shared,) = await rider.shared()
    assert (await unknown(rider)).nearby.seconds == shared.seconds


@known_issue("only the owner's token gets the device's own stand-in")
async def test_another_app_on_that_device_gets_it_too(town):
    node, _ = await rider_who_knows_clear_weather(town)
    app = await town.client(node.api, (town.folder / "rider/data/ask-token").read_text().strip())
    should((await unknown(app)).nearby, "it got no stand-in")
