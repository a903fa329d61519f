"""The commands and the examples, as a user runs them."""

import asyncio
import gzip
import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import get_args

import pytest
from typer.testing import CliRunner

import hivewise
from hivewise.api.meanings import REASONS
from hivewise.api.replies import Reason
from hivewise.cli.app import app
from hivewise.cli.local import announce
from hivewise.cli.show import describe_reply
from tests.client.town import answered, trips

EXAMPLES = Path(__file__).parents[2] / "examples"


def hivewise_command(line):
    return asyncio.to_thread(CliRunner().invoke, app, line, catch_exceptions=False)


async def output_of(*command):
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture
def local(town, box):
    with announce(town.folder / "box/node.toml"):
        yield


async def test_a_bare_ask_finds_the_one_running_node_and_never_guesses_among_two(town, box):
    with announce(town.folder / "box/node.toml"):
        result = await hivewise_command("ask 1 08:10 Rain --json --deadline-ms 5000")
        assert json.loads(result.stdout)["node"] == "box"
        with announce(town.configure("other")):
            result = await hivewise_command("erase --everything")
        assert result.exit_code == 2
        assert "other/node.toml" in result.stderr
    result = await hivewise_command("ask 1 08:10 rain --config other/node.toml")
    assert (result.exit_code, "start the node" in result.stderr) == (1, True)


async def test_explain_shows_each_nodes_choice(town, box):
    _, phone = await town.start("ann", seeds=(box[0].peer,))
    await answered(phone)
    line = "ask 1 08:10 rain --explain --deadline-ms 5000 --config ann/node.toml"
    result = await hivewise_command(line)
    assert "path: ann -> box" in result.stdout
    assert "ann chose box, expecting" in result.stdout
    result = await hivewise_command(line.replace("ask 1", "trip 1,2"))
    assert result.stdout.count("ann chose box, expecting") == 2 and " ms)" in result.stdout


async def test_observe_names_bad_rows_stores_the_rest_and_counts_nothing_twice(town, box, local):
    rows = [f"{60 + n};RAIN;2027-01-04T07:1{n}:00Z;7\n" for n in range(4)]
    text = "Seconds;Weather;Time;Segment\n" + "".join(rows) + "5;rain;2027-01-04T07:00;9x9\n"
    (town.folder / "trips.csv.gz").write_bytes(gzip.compress(text.encode()))
    first = await hivewise_command("observe trips.csv.gz missing.csv")
    assert first.exit_code == 1
    assert "line 6: segment '9x9'" in first.stderr
    assert "missing.csv: No such file" in first.stderr
    assert "4 stored, 0 already there, 1 bad" in first.stdout
    assert "0 stored, 4 already there" in (await hivewise_command("observe trips.csv.gz")).stdout
    await answered(box[1], 7)  # 07:10 UTC is 08:10 in the city


async def test_a_trip_counts_once_however_it_is_sent_and_an_id_names_one_trip(town, box, local):
    header, row = "segment;time;weather;seconds;id\n", "7;2027-01-04 08:10;rain;61,500;"
    for name, rows in {
        "bare": [row],
        "named": [f"{row}t1", "7;2027-01-04 08:10;rain;16;t1"],
    }.items():
        (town.folder / f"{name}.csv").write_text(header + "\n".join([*rows, ""]))

    async def observe(arguments, expected, stored):
        assert expected in (await hivewise_command(f"observe {arguments}")).output
        assert (await box[1].status()).observations == 6 + stored

    await observe("bare.csv", "'61,500' is ambiguous", 0)
    await observe("bare.csv --decimal comma", "1 stored", 1)
    await observe("named.csv --decimal comma", "line 3: id 't1' already names a different", 1)
    sent = {"segment": 7, "time": "2027-01-04T07:10:00Z", "weather": "rain", "seconds": 61.5}
    assert (await box[1].observe([sent | {"Id": "t1"}])).duplicates == 1
    await observe("bare.csv --decimal comma", "--source", 1)
    await observe("bare.csv --decimal comma --source north", "1 stored", 2)
    assert await box[1].erase(ids=["t1"]) == 1


async def test_status_trip_and_the_riders_commands(local):
    for line, expected in [
        ("status", "box (fog"),
        ("status --json", '"observations": 6'),
        ("trip 1,2 08:10 rain --deadline-ms 5000", "1 of 2 legs filled from the map's time for"),
        ("shared", "weekday 08:00 rain"),
        ("private --add 100 0 20", "within 20.0 m"),
        ("shared", "0 contexts"),
        ("private --remove 100 0 20", "No area"),
        ("control --no-share", "not sharing"),
        ("control --no-relay", "error: a fog box always relays"),
        ("erase", "error: give either filters"),
        ("erase --segment 1", "Erased 6"),
        ("reload", "Reloaded"),
        ("init", "box now knows that its network is new"),
        ("ask 1 8h10 rain", "error: time must be HH:MM"),
    ]:
        result = await hivewise_command(line)
        assert expected in result.output, line
        assert result.exit_code == (2 if expected.startswith("error") else 0)


async def test_a_negative_segment_id_is_not_taken_for_an_option(town):
    with (town.folder / "segments.csv").open("a") as map:
        map.write("-5,101,1,0,0,100,30\n")
    _, client = await town.start("box")
    await client.observe(trips(-5))
    options = "08:10 rain --deadline-ms 5000 --config box/node.toml"
    assert "box" in (await hivewise_command(f"ask -5 {options}")).stdout
    assert "1 of 2 legs filled" in (await hivewise_command(f"trip -5,1 {options}")).stdout
    mistyped = await hivewise_command(f"ask -5 {options} --jsno")
    assert (mistyped.exit_code, "--jsno" in mistyped.stderr) == (2, True)


async def test_the_python_examples_run(town, box, witness):
    def said_by(example, *arguments):
        command = [sys.executable, EXAMPLES / example, *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def ask():
        asked = said_by("ask.py", "box/node.toml", "1", "2")
        assert "says box" in asked and "1 of its 2 legs" in asked

    def embed():
        embedded = said_by("embed.py", config, "5")
        assert "answer from ann" in embedded
        assert embedded.endswith("erased: 3\ncontexts shared: 0\n")

    config = town.configure("ann", seeds=(box[0].peer,))
    for example in ask, embed:
        await asyncio.to_thread(witness.once_more_if_stalled, example)


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
async def test_the_curl_example_runs(box):
    lines = (await output_of("sh", EXAMPLES / "curl.sh", "box/data", "1")).splitlines()
    reply, trip, stored, erased, status = map(json.loads, lines)
    assert reply["node"] == trip["legs"][0]["reply"]["node"] == status["node"] == "box"
    assert stored["stored"] == erased["erased"] == 1


@pytest.mark.real_clock
def test_a_blocking_app_can_embed_a_node(town):
    with hivewise.BlockingClient(hivewise.embed(town.configure("box"))) as node:
        assert node.wait_until_ready().node == "box"
    with pytest.raises(hivewise.Unavailable, match="closed"):
        node.status()


def test_both_clients_have_the_same_calls_and_every_public_name_exists():
    def calls(kind):
        return {name for name in dir(kind) if not name.startswith("_")}

    assert calls(hivewise.Client) ^ calls(hivewise.BlockingClient) == {"submit", "connect"}
    assert all(getattr(hivewise, name) for name in hivewise.__all__)


async def test_a_node_process_loads_no_heavy_library():
    script = "import sys, hivewise.cli.node; print(*sys.modules)"
    loaded = set((await output_of(sys.executable, "-c", script)).split())
    assert not loaded & {"numpy", "scipy", "polars", "typer", "rich"}


async def test_the_client_needs_no_module_that_only_unix_has():
    script = "import sys; sys.modules.update(fcntl=None, resource=None, uvloop=None); "
    assert (
        await output_of(sys.executable, "-c", f"{script}from hivewise import BlockingClient") == ""
    )


def test_a_reply_is_put_in_plain_words():
    times = {"seconds": 61.0, "low_s": 50.0, "high_s": 70.0, "confidence": 0.7, "count": 8}
    reply = hivewise.Reply(1, "answer", [], node="~ab", vouched_by="fog-1", **times)
    reply.consensus = hivewise.Consensus(59.0, 51.0, 68.0, 3)
    assert "from a rider's phone (alias ~ab)" in (said := describe_reply(reply))
    assert "fog-1 vouches" in said and "3 devices together say 59 s" in said
    reply.degraded, reply.reason, reply.best_confidence = True, "disputed", 0.82
    assert "contradict the answer" in (said := describe_reply(reply))
    assert "is 0.82" in said and "vouches" not in said and "retry" not in said
    assert set(REASONS) == set(get_args(Reason))
