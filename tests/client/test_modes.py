"""Cars, buses, cyclists and walkers share a road, and each is told its own time."""

import json
from random import Random

import pytest

from hivewise import BadRequest
from tests.client.test_commands import hivewise_command
from tests.client.test_processes import founded, lay_a_street, mornings
from tests.client.town import ASK, eventually, http

TRUE_S = {"car": 45, "bus": 70, "bike": 110, "walk": 370}
ROUTE = [11, 12, 13]


def rows_of(mode):
    random = Random(mode)
    return [
        {
            "segment": segment,
            "time": time.replace(minute=20 * leg).isoformat(),
            "weather": "rain",
            "seconds": round(TRUE_S[mode] * random.lognormvariate(0, 0.08), 1),
            "mode": mode,
        }
        for time in mornings(21)[:-1]
        for leg, segment in enumerate(ROUTE)
    ]


@pytest.mark.long
async def test_each_mode_gets_its_own_time_through_every_interface(town):
    lay_a_street(town, 500, 36)
    _, box, seeds = await founded(town)
    _, rider = await town.spawn(town.configure("rider", seeds=seeds, hide_ends=False))
    _, asker = await town.spawn(town.configure("asker", seeds=seeds))
    token = {n: (town.folder / n / "data/token").read_text().strip() for n in ("rider", "asker")}

    # Each device has two modes, and each mode comes in by another way.
    await box.observe(rows_of("car"))
    upload = f"{rider.url}/v1/observations"
    assert (await http(upload, "POST", token["rider"], json=rows_of("bike")))[0] == 200
    for name, mode, columns, option in [("rider", "bus", 5, ""), ("box", "walk", 4, "--mode walk")]:
        lines = [[*rows_of(mode)[0]], *([*row.values()] for row in rows_of(mode))]
        text = "".join(",".join(map(str, line[:columns])) + "\n" for line in lines)
        (town.folder / "log.csv").write_text(text)
        imported = await hivewise_command(f"observe log.csv {option} --config {name}/node.toml")
        assert "60 stored" in imported.stdout

    async def all_are_known():
        asked = [await asker.ask(s, "08:20", "rain", mode=m) for s in ROUTE for m in TRUE_S]
        return all(reply.outcome == "answer" for reply in asked)

    await eventually(all_are_known)
    for mode, true_s in TRUE_S.items():
        about = {"time": "08:20", "weather": "rain", "mode": mode, "deadline_ms": 3000}
        words = f"08:20 rain --mode {mode} --deadline-ms 3000 --json --config asker/node.toml"
        url, key = f"{asker.url}/v1", token["asker"]
        legs_s = [
            (await asker.ask(12, **about)).seconds,
            (await http(f"{url}/ask", "GET", key, params=about | {"segment": 12}))[1]["seconds"],
            json.loads((await hivewise_command(f"ask 12 {words}")).stdout)["seconds"],
        ]
        routes_s = [
            (await asker.trip(ROUTE, **about)).seconds,
            (await http(f"{url}/trip", "POST", key, json=about | {"segments": ROUTE}))[1][
                "seconds"
            ],
            json.loads((await hivewise_command(f"trip 11,12,13 {words}")).stdout)["seconds"],
        ]
        assert legs_s == pytest.approx([true_s] * 3, rel=0.1), mode
        assert routes_s == pytest.approx([3 * true_s] * 3, rel=0.1), mode


async def test_a_cyclist_is_never_given_a_cars_time(box):
    node, client = box
    assert (await client.ask(1, "08:10", "rain", deadline_ms=5000)).outcome == "answer"
    reply = await client.ask(1, "08:10", "rain", mode="bike", deadline_ms=5000)
    assert (reply.outcome, reply.nearby) == ("refusal", None)
    _, said = await http(f"{node.api}{ASK}&mode=Bike&deadline_ms=5000", token=node.token)
    assert (said["outcome"], said.get("nearby")) == ("refusal", None)


async def test_an_unknown_mode_is_refused_with_the_known_ones(box):
    node, client = box
    known = "car, bus, bike, walk"
    for call in (
        client.ask(1, "08:10", "rain", mode="boat"),
        client.trip([1], "08:10", "rain", mode="boat"),
        client.observe([rows_of("car")[0] | {"mode": "boat"}]),
    ):
        with pytest.raises(BadRequest, match=known):
            await call
    status, said = await http(f"{node.api}{ASK}&mode=boat", token=node.token)
    assert status == 400 and known in said["error"]
    result = await hivewise_command("ask 1 08:10 rain --mode boat --config box/node.toml")
    assert result.exit_code == 2 and known in result.stderr
