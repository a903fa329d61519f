"""The phone's messages are frozen. `wire.json` has each release's bytes, and is only added to."""

import json
from functools import partial

import pytest
from msgspec import inspect, msgpack

from hivewise.model.estimate import Estimate
from hivewise.routing import messages as m
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import PROTOCOL
from hivewise.routing.interface import Answer
from hivewise.routing.params import TRUST_S
from hivewise.routing.peer import Peer
from tests.deposits.samples import BYTES, KINDS, sample
from tests.deposits.town import ROAD, SPARE, Town
from tests.links.pair import Note, Pair
from tests.routing.garble import fields_within

RELEASES = json.loads(BYTES.read_text())
ANSWER = Answer("~a1", 77, Estimate(60.0, 45.0, 80.0, 0.75, 12, 0.0625, -1.0))
every_kind = pytest.mark.parametrize("kind", KINDS, ids=lambda kind: kind.__name__)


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


def test_every_message_that_a_phone_sends_or_takes_is_frozen():
    town, sent = Town(2, live=True), set()
    town.on_sent = lambda by, to, one: "ann" in (by, to) and sent.add(type(one))
    town.start("ann")
    town.said_for(3, "ann"), town.said_for(3)
    assert sent | town.devices["ann"].router.role.handlers().keys() <= set(KINDS)
    assert {kind.__name__ for kind in KINDS} == {name for one in RELEASES.values() for name in one}


@every_kind
def test_each_releases_bytes_are_still_read_and_still_begin_what_is_sent(kind):
    for release in [one for one in RELEASES.values() if kind.__name__ in one]:
        data = bytes.fromhex(release[kind.__name__])
        for message in sample(kind), msgpack.decode(data, type=kind):
            assert begins_with(msgpack.decode(encode(message)), msgpack.decode(data))


@every_kind
def test_fields_that_a_later_release_adds_are_skipped(kind):
    assert msgpack.decode(encode(grown(sample(kind))), type=kind) == sample(kind)


def test_a_later_release_may_send_longer_lists():
    """A calendar's disputes span about a year, whatever the release."""
    fields = [field for _, field in fields_within(*KINDS)]
    lists = [field for field in fields if isinstance(field.type, inspect.CollectionType)]
    assert {field.name for field in lists if field.type.max_length} == {"disputed"}


FRAMES = {
    "cast": "00 0006 91930107c400",
    "copy": "03 000a 00000001 91930107c400",
    "data": "01 000f 00000000 1234 00000005930107c400",
    "probe": "04 0006 00000000 1234",
}
ACK = "02 0009 00000001 0000 1234 00"


@pytest.mark.parametrize("frame", FRAMES)
def test_these_are_the_bytes_of_each_frame(frame):
    pair, sent = Pair(linked=False, links="none"), {"ann": [], "bob": []}
    pair.dial("ann", "bob")
    pair.run(1)
    ann, bob = pair.link("ann"), pair.link("bob")
    for name, payloads in sent.items():
        pair.link(name)._send = lambda payload, *_, to=payloads: to.append(payload)
    pair.ann.endpoint.agenda.now = (0x10001234 + 0.5) / 1000
    {
        "cast": partial(ann.cast, Note(7)),
        "copy": partial(ann.cast, Note(7), True),
        "data": partial(ann.send, Note(7)),
        "probe": ann.probe,
    }[frame]()
    ann.flush()
    assert set(sent["ann"]) == {bytes.fromhex(FRAMES[frame])}
    bob.receive(bytes.fromhex(FRAMES[frame]))
    bob.flush()
    assert pair.bob.heard == [Note(7)] * (frame != "probe")
    assert sent["bob"] == [bytes.fromhex(ACK)] * (frame in ("data", "probe"))


@pytest.mark.source
@pytest.mark.parametrize("live", [False, True])
def test_a_network_works_when_every_message_and_part_has_a_further_field(live, monkeypatch):
    for module in "casts", "stream":
        monkeypatch.setattr(f"hivewise.links.{module}._encode", lambda one: encode(grown(one)))
    town = Town(live=live)
    assert (town.says(), town.says(context=SPARE)) == (("ann", None), (None, "unknown"))
    assert not any(town.status(name).counters["malformed"] for name in town.devices)


@pytest.mark.parametrize("answer", [ANSWER, None])
def test_a_phone_reads_a_later_hubs_reply_past_a_new_tag_field_and_reason(answer):
    town = Town(1, links="none")
    box = town.devices["f0"]

    def as_a_later_hub(link, question):
        link.recast(msgpack.encode([200, "a new message"]))
        reply = m.Reply(question.id, answer=answer, reason="road_works")
        link.recast(msgpack.encode(grown(reply)))

    box.router.parts.links.endpoint.handlers[m.Question] = as_a_later_hub
    outcome = town.ask("cat", ROAD).outcome
    assert (outcome.answer, outcome.reason) == (answer, "road_works")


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
        town.network.start(town.devices[name], partial(Peer, protocol=PROTOCOL + 1))
    town.run(8)
    assert town.says("f5")[1] == "catching_up"
    town.run(140)
    assert town.says("f0")[1] == town.says("f5")[1] == "catching_up"
    assert town.status("f5").gauges["other_protocols"] == 3
    assert town.devices["f5"].router.role.mesh.of_other_protocol.bit_count() == 3, "for `fleet`"
    boards = [town.devices[name].router.role.board for name in town.all_boxes]
    assert not any(board.notices.is_sure() for board in boards), "the other half may have some"


def test_boxes_label_until_the_last_box_with_another_wire_version_is_switched_off():
    """It only answers pings, in its own version, and so gives no account."""
    town = Town(6)
    old = town.devices[town.all_boxes[-1]]
    town.kill(old.name)

    def answer_in_its_version(by, to, _):
        if to is old:
            by.wire.other_versions[old.address] = by.agenda.now

    town.network.on_send = answer_in_its_version
    town.run(TRUST_S + 20)
    assert town.says() == ("ann", "catching_up")
    assert town.status("f0").gauges["other_protocols"] == 1
    town.network.on_send = None
    town.run(TRUST_S + 30)
    assert town.says() == ("ann", None)
