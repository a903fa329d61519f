"""The phone's messages are frozen. `wire.json` has each release's bytes, and is only added to."""

import json
from functools import partial
from pathlib import Path

import pytest
from msgspec import msgpack

from hivewise.model.estimate import Consensus, Estimate, Figures, Stops, Turn
from hivewise.routing import messages as m
from hivewise.routing.interface import Answer, Step
from hivewise.routing.peer import Peer
from tests.deposits.town import ROAD, Town

RELEASES = json.loads(Path(__file__).with_name("wire.json").read_text())

STOPS = Stops(0.25, 30.0, 10.0, 50.0, 0.125)
TURN = Turn(8, Figures(70.0, 50.0, 90.0, 0.25, 3, 0.5, -0.5, STOPS))
ESTIMATE = Estimate(60.0, 45.0, 80.0, 0.75, 12, 0.0625, -1.0, STOPS, (TURN,), True)
ANSWER, ITEM = Answer("~a1", 77, ESTIMATE), m.Item(7, 288, 77, ESTIMATE)
RECORD = m.Record(5, "~a1", b"sealseal", 9, [ITEM], [(7, 33, 500)], [32], 4, [(6, [ITEM])], 2, 3)
ATTEMPT = m.Attempt(4, 1, 36)
QUESTION = m.Question(
    1, 300, 1, 99, 7, 288, 8, 3, 2, 739990, 9, [(34, 6, 5)], ANSWER, True, ATTEMPT
)
POOL = Consensus(61.0, 44.0, 82.0, 3, STOPS, True, 30, True, True)
REPLY = m.Reply(
    *(1, 20, 3, ANSWER, "disputed", "f1", ["f2"], 4, True, POOL, 800, 2),
    *((33, ANSWER, True), [Step("f1", "f2", 0.5, "keeps the zone")], 6),
)
HOME = "10.0.0.1", 7400
SAMPLES = [
    m.CheckIn(1, 2, [5], True, True, 3, [32]),
    m.View(1, 2, 32, 3, 4, 9, (5, 8), 5, True, 6, [33], [7], [(34, HOME)], b"roster"),
    m.Deposit(1, [(RECORD, 1000)]),
    m.Receipts([m.Receipt(5, 9, True, True, "outbid", 10)]),
    QUESTION,
    REPLY,
    m.Ask(1, 300, 7, 288, 2),
    m.Ping(1),
    m.Pong(1, 20, 3),
    m.KeeperSilent(1),
    m.Route(1, 300, 1, 99, [(7, 288, 9)], 8, 3, 2, 739990, [(34, 6, 5)], [(0, ANSWER)], ATTEMPT),
    m.Replies([REPLY]),
    m.Copy(1, 5, 2, 3, [(RECORD, 1000)], 4, True),
    m.WantCopy(1, [(5, 2)]),
    m.Appoint([5]),
    m.Refer([5], HOME, 1000),
]
every_sample = pytest.mark.parametrize("sample", SAMPLES, ids=lambda one: type(one).__name__)


def begins_with(new, old):
    if isinstance(old, list):
        return len(new) >= len(old) and all(map(begins_with, new, old))
    return new == old


def grown(value):
    """As a later release would send it: every message and part has one more field."""
    if fields := getattr(value, "__struct_fields__", None):
        tag = [] if (tag := value.__struct_config__.tag) is None else [tag]
        return [*tag, *[grown(getattr(value, name)) for name in fields], {"new": [1]}]
    return [grown(one) for one in value] if isinstance(value, list | tuple) else value


def test_every_message_has_sample_bytes():
    assert [type(sample) for sample in SAMPLES] == list(m.FROZEN)
    assert {kind.__name__ for kind in m.FROZEN} == {
        name for one in RELEASES.values() for name in one
    }


@every_sample
def test_each_releases_bytes_mean_what_they_did_and_are_still_what_is_sent(sample):
    for release in RELEASES.values():
        data = bytes.fromhex(release[type(sample).__name__])
        assert msgpack.decode(data, type=type(sample)) == sample
        assert begins_with(msgpack.decode(msgpack.encode(sample)), msgpack.decode(data))


@every_sample
def test_fields_that_a_later_release_adds_are_skipped(sample):
    assert msgpack.decode(msgpack.encode(grown(sample)), type=type(sample)) == sample


@pytest.mark.parametrize(("answer", "shown"), [(ANSWER, "catching_up"), (None, "no_route")])
def test_a_phone_reads_a_later_hubs_reply_past_a_new_tag_field_and_reason(answer, shown):
    town = Town(1, links="none")
    box = town.devices["f0"]

    def as_a_later_hub(link, question):
        link.recast(msgpack.encode([200, "a new message"]))
        reply = m.Reply(question.id, answer=answer, reason="road_works")
        link.recast(msgpack.encode(grown(reply)))

    box.router.parts.links.endpoint.handlers[m.Question] = as_a_later_hub
    outcome = town.ask("cat", ROAD).outcome
    assert (outcome.answer, outcome.reason) == (answer, shown)


def test_a_phone_that_is_too_old_is_told_to_upgrade():
    town, sent = Town(1), []

    def as_an_older_phone(by, to, message):
        if by != "ann" and isinstance(message, m.Question | m.Deposit):
            message.level = 0
            sent.append(type(message))

    town.on_sent = as_an_older_phone
    assert town.says() == (None, "upgrade_required")
    town.publish("bob", {ROAD: 0.95})
    town.run(30)
    assert "upgrade_required" in town.status("bob").warnings[0]
    assert sent.count(m.Deposit) == 1


def test_a_phone_that_is_too_old_can_still_withdraw():
    town = Town(1)
    town.on_sent = lambda by, to, one: isinstance(one, m.Deposit) and setattr(one, "level", 0)
    town.publish("ann", {ROAD: 0})
    town.until_receipt("ann")
    assert town.says() == ("bob", None)


def test_both_halves_label_while_listed_hubs_speak_another_protocol():
    town = Town(6)
    town.run(10)
    for name in town.all_boxes[:3]:
        town.network.start(town.devices[name], partial(Peer, protocol=2))
    town.run(8)
    assert town.says("f5")[1] == "catching_up"
    town.run(140)
    assert town.says("f0")[1] == town.says("f5")[1] == "catching_up"
    assert town.status("f5").gauges["other_protocols"] == 3
