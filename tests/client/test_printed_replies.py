"""What `hivewise ask` prints."""

import json

from typer.testing import CliRunner

from hivewise.api.replies import Reply, Step
from hivewise.asking import AskingClient
from hivewise.cli.ask import alone
from hivewise.cli.show import describe_reply


def test_long_successors_are_strings_as_over_http_and_the_id_a_number(monkeypatch):
    async def ask(*_, **__):
        return Reply(2**60, "refusal", [], "retired", successors=[7, 2**60 + 1])

    monkeypatch.setattr(AskingClient, "ask", ask)
    words = "1 08:10 rain --json --api http://node.invalid --token t"
    printed = json.loads(CliRunner().invoke(alone(), words.split()).stdout)
    assert (printed["id"], printed["successors"]) == (2**60, [7, str(2**60 + 1)])


def test_a_refusals_path_does_not_say_that_it_is_degraded():
    steps = [Step("box", "", 0.0, "replies: unknown")]
    told = describe_reply(Reply(1, "refusal", ["box"], "unknown", steps=steps))
    assert told.endswith("box replies with no answer")
