"""A rider may choose to stop for longer than any traffic could hold it up."""

from tests.editions.publishing import hivewise


async def test_a_long_pause_is_stored_from_a_call_and_from_a_file(town, box):
    lunch = {"segment": 2, "time": "2027-01-04T12:00:00", "weather": "rain", "seconds": 9000}
    assert (await box[1].observe([lunch | {"paused": True}])).stored == 1
    log = town.folder / "log.csv"
    log.write_text("segment,time,weather,seconds,paused\n3,2027-01-04T12:00:00,rain,9000,true\n")
    assert "1 stored" in await hivewise("observe", log, "--config", town.folder / "box/node.toml")
