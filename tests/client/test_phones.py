"""What an app on a rider's phone is told, and can tell its node."""

import asyncio
import socket
import time
from typing import get_args

import pytest
from msgspec import msgpack

from hivewise import BadRequest, NotAllowed
from hivewise.api.questions import Question
from hivewise.node.folder import Folder
from hivewise.node.runtime import kept
from hivewise.routing.interface import Event
from hivewise.routing.peer import Peer
from hivewise.routing.phone import role
from hivewise.routing.saved import Memory
from tests.client.town import ASK, answered, eventually, http, trips


@pytest.mark.long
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
    (leg,) = (await phone.trip([1], "08:10", "rain", deadline_ms=5000)).legs
    assert (leg.reply.reason, leg.reply.worth_a_retry) == ("not_admitted", False)
    assert phone_node.device.desk.replies[False, "not_admitted"] >= 2


async def test_a_phone_that_is_only_cut_off_is_told_to_retry(town, box):
    node, _ = box
    await node.device.stop()
    phone_node, _ = await town.start("phone", seeds=(node.peer,))
    reply = await phone_node.device.desk.answer(Question(1, "08:10", "rain"), time.monotonic())
    assert (reply.outcome, reply.worth_a_retry) == ("refusal", True)


@pytest.mark.long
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


class Carrier:
    """Stands before a fog box, and gives the phone an outside port that `move` takes away."""

    def __init__(self, closing):
        self._closing, self._loop = closing, asyncio.get_running_loop()
        self._front, self._phone, self._back = self._open(self._outward), None, None
        self.address = "{}:{}".format(*self._front.getsockname())
        self.box = None
        self.move()

    def move(self):
        self._back = self._open(self._inward)

    def _open(self, read):
        sock = self._closing.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        sock.bind(("127.0.0.1", 0))
        self._loop.add_reader(sock, read, sock)
        self._closing.callback(self._loop.remove_reader, sock)
        return sock

    def _outward(self, sock):
        data, self._phone = sock.recvfrom(2000)
        self._back.sendto(data, self.box)

    def _inward(self, sock):
        data = sock.recv(2000)
        if sock is self._back:
            self._front.sendto(data, self._phone)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("event", ["network_changed", "woke"])
async def test_a_notice_alone_makes_an_expert_reachable_at_its_new_address(
    town, event, monkeypatch
):
    for period in ("_LIVE_TOUCH_S", "_CHECK_IN_S", "QUIET_S"):
        monkeypatch.setattr(role, period, 3600.0)  # so that nothing else can
    carrier = Carrier(town.closing)
    node, box = await town.start("box", advertise=carrier.address)
    carrier.box = node.device.driver._socket.getsockname()
    _, phone = await town.start("phone", seeds=(carrier.address,), live=True)
    await phone.observe(trips(1))
    await answered(box)

    async def settled():
        return (await phone.status()).settled

    await eventually(settled)
    carrier.move()
    assert (await box.ask(1, "08:10", "rain")).reason is not None
    await phone.notify(event)
    await answered(box)


@pytest.mark.long
async def test_a_phone_that_will_sleep_has_saved_what_a_restart_needs(town, box, monkeypatch):
    monkeypatch.setattr(kept, "WRITE_EVERY_S", 1.0)
    node, phone = await town.start("phone", seeds=(box[0].peer,))
    await answered(phone)
    await phone.notify("will_sleep")
    saved = kept.KeptFile(node.device.config.data / "router-memory").load()
    homes = msgpack.decode(saved, type=Memory).homes
    assert ["{}:{}".format(*address) for _, address in homes] == [box[0].peer]
    assert kept.KeptFile(node.device.config.data / "tickets").load()
