"""Deposits on real nodes, sockets and disks: each way of taking one back."""

import datetime as dt
import os
import shutil
from contextlib import asynccontextmanager

import pytest

from hivewise import Area, BadRequest, HivewiseError, embed
from hivewise.node.runtime import peering, rowfile
from tests.client.conftest import town  # noqa: F401
from tests.client.town import OWN_HOST, answered, confirmed, eventually, trips
from tests.deposits.test_shelf import no_room
from tests.deposits.town import LEASE_S
from tests.editions.publishing import ask, hivewise

pytestmark = pytest.mark.long


class Street:
    """One box, and Ann's phone, which knows road 1. Each runs while its block lasts."""

    def __init__(self, town):  # noqa: F811
        self.town, self.address = town, f"{OWN_HOST}:0"

    @asynccontextmanager
    async def box(self, **settings):
        is_new = self.address.endswith(":0")
        async with embed(self.town.configure("box", bind=self.address, **settings)) as box:
            self.address = (await box.wait_until_ready()).advertised
            if is_new:
                await box.init()
            yield box

    def ann(self, **settings):
        return embed(self.town.configure("ann", seeds=(self.address,), **settings))

    async def deposit(self, box):
        async with self.ann() as ann:
            await ann.observe(trips(1))
            reply = await answered(box)
            await confirmed(ann)
        return reply

    async def command(self, name, words):
        return await hivewise(*words.split(), "--config", self.town.folder / name / "node.toml")


@pytest.fixture
def street(town):  # noqa: F811
    return Street(town)


async def gone(box):
    async def check():
        reply = await ask(box, 1)
        return reply.outcome == "refusal" and reply.reason not in ("timeout", "busy")

    await eventually(check)


async def test_a_rider_is_answered_from_a_phone_that_has_been_switched_off(street):
    async with street.box() as box:
        before = await street.deposit(box)
        _, cat = await street.town.start("cat", seeds=[street.address])
        reply = await ask(cat, 1)
        said = await street.command("cat", "ask 1 08:10 rain --deadline-ms 5000")
    assert (reply.node, reply.seconds, reply.deposited) == (before.node, before.seconds, True)
    assert (reply.vouched_by, reply.path, reply.age_ms) == ("box", ["cat", "box"], LEASE_S * 1000)
    assert "a keeper answered for that phone" in said


@pytest.mark.parametrize(
    "words",
    [
        "erase --everything",
        "private --add 100 0 10",
        "control --no-share",
        "control --suspend",
        "control --live",
    ],
)
async def test_a_control_given_offline_says_how_long_it_may_take_and_is_sent_later(street, words):
    async with street.box() as box:
        await street.deposit(box)
    async with street.ann():
        assert "may be served until" in await street.command("ann", words)
    async with street.ann() as ann:
        left = (await ann.status()).shared_until - dt.datetime.now(dt.UTC)
        assert LEASE_S / 2 < left.total_seconds() <= LEASE_S + 1
        async with street.box() as box:
            await confirmed(ann)
            assert not (await ask(box, 1)).deposited


async def test_a_suspended_phone_leaves_once_it_has_withdrawn_and_deposits_on_its_return(street):
    async def has_left():
        return not (await box.status()).neighbours

    async with street.box() as box:
        await street.deposit(box)
        async with street.ann() as ann:
            await ann.control(suspended=True)
            await confirmed(ann)
            assert (await ask(box, 1)).reason == "unknown"
            await eventually(has_left)
        async with street.ann() as ann:
            assert (await ann.status()).shared_until is None
            await ann.control(suspended=False)
            assert (await answered(box)).deposited


async def test_a_rider_who_turns_deposits_off_is_asked_live_until_they_are_on_again(street):
    async def is_deposited():
        return (await answered(box)).deposited

    async with street.box() as box:
        await street.deposit(box)
        async with street.ann() as ann:
            assert (await ann.control(live=True)).live
            await confirmed(ann)
            assert not await is_deposited()
        await gone(box)
        async with street.ann() as ann:
            assert not await is_deposited()
            await ann.control(live=False)
            await eventually(is_deposited)


@pytest.mark.parametrize("setting", [{"deposit_s": 0}, {"live": True}], ids=str)
async def test_a_phone_s_config_turns_deposits_off(street, setting):
    async with street.box() as box:
        await street.deposit(box)
        async with street.ann(**setting) as ann:
            await confirmed(ann)
            assert not (await answered(box)).deposited
            if "deposit_s" in setting:
                with pytest.raises(BadRequest, match="deposit_s"):
                    await ann.control(live=False)


async def test_an_operator_turns_deposits_off_for_sleepers_too(street):
    async with street.box() as box:
        await street.deposit(box)
    async with street.box(deposit_s=0) as box:
        _, bob = await street.town.start("bob", seeds=[street.address])
        await bob.observe(trips(2))
        assert not (await answered(box, 2)).deposited
        await confirmed(bob)  # so the box has read its disk
        assert (await ask(box, 1)).outcome == "refusal"


@pytest.mark.parametrize("how", ["revoked", "wiped"])
async def test_a_phone_that_cannot_remember_its_deposits_loses_them_all_the_same(street, how):
    async with street.box() as box:
        await street.deposit(box)
        if how == "revoked":
            listed = street.town.folder / "box/credentials/revoked.pem"
            listed.write_bytes(street.town.authority.revoke("ann"))
            await box.reload()
            await gone(box)
        else:
            shutil.rmtree(street.town.folder / "ann/data")
            async with street.ann():
                await gone(box)


async def test_a_phone_s_full_disk_does_not_hold_a_withdrawal_back(street, monkeypatch):
    async with street.box() as box:
        await street.deposit(box)
        append = rowfile._append

        def full_for_ann(file, label, entries, values):
            is_hers = all(key.startswith(b"o") for key, _, _ in entries)
            return (no_room if is_hers else append)(file, label, entries, values)

        monkeypatch.setattr(rowfile, "_append", full_for_ann)
        async with street.ann() as ann:
            await ann.set_private_areas([Area(100, 0, 10)])
            await gone(box)
            assert any("No space" in warning for warning in (await ann.status()).warnings)


async def test_a_crash_between_a_keeper_s_memory_and_its_note_costs_no_deposit(street):
    async with street.box() as box:
        await street.deposit(box)
    (note,) = (street.town.folder / "box/data").glob("router-memory.original.*")
    note.rename(note.with_suffix(".of-the-write-before"))
    async with street.box() as box:
        assert (await answered(box)).deposited


async def test_one_of_two_boxes_answers_as_soon_as_it_is_ready_again(street, monkeypatch):
    monkeypatch.setattr(peering, "_FIND_FELLOW_S", 3600.0)  # however slow the machine is
    street.town.authority.list_hubs(["box", "other"])
    other, _ = await street.town.start("other")
    async with street.box(kind="fog", seeds=(other.peer,)) as box:
        await street.deposit(box)
    async with street.box(kind="fog", seeds=(other.peer,)) as box:
        assert (await ask(box, 1)).deposited


async def test_a_disk_that_takes_nothing_at_all_does_not_hold_a_withdrawal_back(
    street, monkeypatch
):
    async with street.box() as box:
        await street.deposit(box)
        fsync = os.fsync

        def fails_for_ann(file):
            is_hers = "/ann/data" in os.path.realpath(f"/dev/fd/{file}")
            return (no_room if is_hers else fsync)(file)

        async with street.ann() as ann:
            await confirmed(ann)
            with monkeypatch.context() as failing:
                failing.setattr(os, "fsync", fails_for_ann)
                with pytest.raises(HivewiseError, match="in force"):
                    await ann.control(share=False)
                await gone(box)


async def test_a_box_that_has_run_on_another_folder_does_not_trust_its_own(street):
    data = street.town.folder / "box/data"
    async with street.box() as box:
        await street.deposit(box)
    aside = data.rename(data.with_name("aside"))
    async with street.box():
        pass
    shutil.rmtree(data)
    aside.rename(data)
    async with street.box() as box:
        await box.observe(trips(2))
        await confirmed(box)  # so it has read its disk
        assert (await box.status()).gauges["contexts_kept"] == 1


async def test_a_suspended_box_goes_on_withdrawing_until_its_fellow_has_heard(street):
    street.town.authority.list_hubs(["box", "other"])
    async with street.box() as box:
        _, other = await street.town.start("other", kind="fog", seeds=(street.address,))
        await other.observe(trips(1))
        await answered(box)
        await confirmed(other)
    await other.control(suspended=True)
    assert (await other.status()).shared_until

    async def has_heard():
        gauges = (await box.status()).gauges
        return gauges["records_kept"] and not gauges["contexts_kept"]

    async with street.box() as box:
        await eventually(has_heard)


async def test_a_suspended_box_deletes_riders_figures_when_they_lapse(street):
    async def is_deleted():
        return reply.model_version.to_bytes(8, "little")[:6] not in file.read_bytes()  # as packed

    file = street.town.folder / "box/data/deposits"
    async with street.box(deposit_s=600) as box:
        reply = await street.deposit(box)
        await box.control(suspended=True)
    assert not await is_deleted()
    os.utime(file, (0, 0))
    async with embed(street.town.folder / "box/node.toml"):
        await eventually(is_deleted)


async def test_a_phone_that_is_reinstalled_with_a_new_key_sweeps_no_zones(street):
    home = street.town.folder / "ann"
    async with street.box() as box:
        await street.deposit(box)
        shutil.rmtree(home / "data")
        street.town.authority.revoke("ann")
        street.town.authority.provision("ann", home / "new", role="phone")
        shutil.copytree(home / "new", home / "credentials", dirs_exist_ok=True)
        ann, _ = await street.town.start("ann", seeds=(street.address,))
        assert ann.device.desk.router.parts.depositing.zones_version <= 2  # its probe came and went
