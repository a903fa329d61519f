"""What `hivewise ask` prints."""

import json
from inspect import signature

import pytest
from typer.testing import CliRunner

from hivewise.api.replies import Reply, Step
from hivewise.asking import AskingClient
from hivewise.cli import plain
from hivewise.cli.app import app
from hivewise.cli.show import describe_reply


def test_a_count_is_a_floor_and_vouching_is_of_confidence():
    told = {"confidence": 0.4, "count": 6, "node": "van", "vouched_by": "fog"}
    said = describe_reply(Reply(1, "answer", [], None, 60, 50, 70, **told))
    assert "at least 6 observations" in said and "fog vouches that no device is much surer" in said


def test_long_successors_are_strings_as_over_http_and_the_id_a_number(monkeypatch):
    async def ask(*_, **__):
        return Reply(2**60, "refusal", [], "retired", successors=[7, 2**60 + 1])

    monkeypatch.setattr(AskingClient, "ask", ask)
    words = "ask 1 08:10 rain --json --api http://node.invalid --token t"
    printed = json.loads(CliRunner().invoke(app, words.split()).stdout)
    assert (printed["id"], printed["successors"]) == (2**60, [7, str(2**60 + 1)])


@pytest.mark.parametrize("variables", [{}, {"HIVEWISE_CONFIG": "a.toml", "HIVEWISE_TOKEN": ""}])
@pytest.mark.parametrize(
    "words",
    [
        "1 08:10 rain",
        "--json 1 --explain 08:10 --mode bus rain --mode bike --config b.toml",
        "1 8:10 fog --date 2027-1-4 --deadline-ms 900 --hop-limit 0 --api u --token --json",
    ],
)
def test_a_plain_question_is_read_as_typer_reads_it(words, variables, monkeypatch):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    bind, read = signature(plain.ask).bind, []
    monkeypatch.setattr(plain, "ask", lambda *args: read.append(bind(*args)))
    CliRunner().invoke(app, ["ask", *words.split()])
    (mine := bind(**plain.plain_question(words.split()))).apply_defaults()
    assert read == [mine]


@pytest.mark.parametrize(
    "more", ["-h", "4th", "--mode", "--hop-limit x", "--date 4.1.", "--trust a", "--mode=bus"]
)
def test_any_other_is_left_to_typer(more):
    assert plain.plain_question(f"1 08:10 rain {more}".split()) is None


def test_a_refusals_path_does_not_say_that_it_is_degraded():
    steps = [Step("box", "", 0.0, "replies: unknown")]
    told = describe_reply(Reply(1, "refusal", ["box"], "unknown", steps=steps))
    assert told.endswith("box replies with no answer")
