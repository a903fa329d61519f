"""What an app on a rider's phone is told, and can tell its node."""

import time
from typing import get_args

import pytest

from hivewise import BadRequest, NotAllowed
from hivewise.api.questions import Question
from hivewise.node.folder import Folder
from hivewise.routing.interface import Event
from hivewise.routing.peer import Peer
from tests.client.town import ASK, answered, eventually, http


async def test_a_revoked_phone_is_not_told_to_retry(town, box):
    node, owner = box
    phone_node, phone = await town.start("phone", seeds=(node.peer,))
    await answered(phone)
    (town.folder / "box/credentials/revoked.pem").write_bytes(town.authority.revoke("phone"))
    await owner.reload()

    async def knows():
        return not phone_node.device.peering.admitted

    await eventually(knows)
    reply = (await http(phone_node.api + ASK, token=phone_node.token))[1]
    assert (reply["outcome"], reply["reason"]) == ("refusal", "not_admitted")
    (leg,) = (await phone.trip([1], "08:10", "rain", deadline_ms=1000)).legs
    assert (leg.reply.reason, leg.reply.worth_a_retry) == ("not_admitted", False)
    assert phone_node.device.desk.replies[False, "not_admitted"] >= 2


async def test_a_phone_that_is_only_cut_off_is_told_to_retry(town, box):
    node, _ = box
    await node.device.stop()
    phone_node, _ = await town.start("phone", seeds=(node.peer,))
    reply = await phone_node.device.desk.answer(Question(1, "08:10", "rain"), time.monotonic())
    assert (reply.outcome, reply.worth_a_retry) == ("refusal", True)


async def test_the_owner_alone_can_tell_routing_what_the_phone_does(town, box, monkeypatch):
    node, client = box
    told = []
    monkeypatch.setattr(Peer, "notify", lambda _, event: told.append(event))
    for event in get_args(Event):
        await client.notify(event)
    with pytest.raises(BadRequest, match="dozed"):
        await client.notify("dozed")
    guest = await town.client(node.api, Folder(node.device.config.data).token("ask-token"))
    with pytest.raises(NotAllowed):
        await guest.notify("woke")
    await client.control(suspended=True)
    await client.notify("woke")
    assert told == list(get_args(Event))
