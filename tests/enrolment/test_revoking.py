"""Stories of revocation that the state machine does not tell, or tells only now and then."""

import asyncio
import shutil
import sqlite3
import tarfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest
from aiohttp.test_utils import TestClient, TestServer

from hivewise.enrolment.orders import Orders
from hivewise.enrolment.register import Register
from hivewise.enrolment.server import Service
from hivewise.links.authority import HANDED_OVER, Authority
from hivewise.pki.identity import DAY_S, dated_mark
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.revocations import KnownRevocations
from tests.enrolment.keeper import Keeper
from tests.enrolment.machine import WRONG_BY_S, Install
from tests.known.issues import known_issue, should
from tests.secure.harness import Device

pytestmark = pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
REGISTER_FILES = ["enrolled.db", "enrolled.db-wal", "enrolled.db-shm"]


async def depositor(city, name="van"):
    van = Install(name, new_key())
    assert await city.enrol(van)
    await city.box_visits()
    assert city.admits(van) and city.keeper.deposit(van.identity)
    return van


def is_out(city, van):
    return not (city.admits(van) or city.keeper.serves(van.identity))


async def lose_register(city):
    await city.serve(city.service, (city.service / "enrolled.db").unlink)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("ahead_s", sorted(set(WRONG_BY_S)))
async def test_a_name_is_revoked_by_any_clock_and_with_no_register(city, ahead_s):
    van = await depositor(city)
    await lose_register(city)
    await city.order("revoke", "van", ahead_s=ahead_s)
    assert is_out(city, van)
    city.run("delegate", city.ca, new := city.new_folder(), "--replace")
    await city.serve(new)
    await depositor(city)


@pytest.mark.parametrize("loss", ["file", "folder", "backup"])
async def test_no_reinstall_leaves_a_key_in_that_the_register_has_lost(city, loss):
    first = shutil.copytree(city.service, city.new_folder(), ignore=lambda *_: REGISTER_FILES)
    await depositor(city, "other")
    backup = city.new_folder()
    await city.serve(city.service, lambda: shutil.copytree(city.service, backup))
    old = await depositor(city)
    if loss == "file":
        await lose_register(city)
    else:
        await city.serve(first if loss == "folder" else backup)
        await city.box_visits()
    assert await city.enrol(Install("newcomer", new_key()), first=True)
    await city.serve(city.service)
    assert not await city.enrol(Install("van", new_key()))
    assert "--replace" in str((await city.health())["warnings"])
    city.run("delegate", city.ca, new := city.new_folder(), "--replace")
    await city.serve(new)
    await city.box_visits()
    await depositor(city)
    assert is_out(city, old)


async def test_a_register_that_was_only_moved_goes_on(city):
    old, moved = await depositor(city), city.new_folder()
    await city.serve(moved, lambda: shutil.copytree(city.service, moved))
    await city.box_visits()
    await depositor(city)
    assert is_out(city, old)


@pytest.mark.parametrize("is_whole", [True, False])
async def test_only_a_whole_copy_refills_a_lost_register(city, is_whole):
    old, copy = await depositor(city), city.new_folder()
    await city.serve(city.service, lambda: shutil.copytree(city.service, copy))
    await lose_register(city)
    await city.box_visits()
    if not is_whole:
        (copy / "enrolled.db").unlink()
    await follow(city.service, copy)
    await city.box_visits()
    assert bool(await city.enrol(Install("van", new_key()))) == is_whole
    await city.box_visits()
    assert is_out(city, old) == is_whole


async def follow(folder, copy):
    other, own = Service(copy, ("a:1",), DAY_S), Service(folder, ("a:1",), DAY_S)
    with closing(other._register), closing(own._register):
        async with TestClient(TestServer(other.app())) as client:
            await own._follow(client.session, str(client.make_url("")), lambda: True)


async def test_two_copies_that_were_both_restored_do_not_vouch_for_each_other(city):
    backups = city.new_folder(), city.new_folder()
    for number, backup in enumerate(backups):
        await depositor(city, f"other{number}")
        await city.serve(city.service, partial(shutil.copytree, city.service, backup))
    await depositor(city)
    for own, other in backups, backups[::-1]:  # a box reaches one of them before the other
        await city.serve(own)
        await city.box_visits()
        await follow(own, other)
        assert not await city.enrol(Install("van", new_key()))


async def test_a_replaced_services_phones_go_and_a_revoked_key_stays_out(city):
    revoked, other = await depositor(city), await depositor(city, "other")
    await city.order("revoke", "van")
    city.run("delegate", city.ca, new := city.new_folder(), "--replace")
    await city.serve(new, lambda: shutil.rmtree(city.service))
    await city.box_visits()
    assert is_out(city, other) and city.keeper.holds(other.identity)  # as a withdrawal
    assert not await city.enrol(Install("van", revoked.key))
    before = other.identity.generation
    assert await city.enrol(other) and city.admits(other) and other.identity.generation > before


async def test_a_ban_outlasts_the_authority(city):
    await city.order("revoke", "van", "--ban")
    await city.begin_new_authority()
    city.end_old_authority()
    assert not await city.enrol(Install("van", new_key()))
    assert await city.enrol(Install("other", new_key()))


async def test_a_reinstall_replaces_a_key_that_never_called_the_service(city):
    city.sign(old := Install("van", new_key()), city.ca)
    await city.tell_service()
    assert city.keeper.deposit(old.identity)
    await depositor(city)
    assert is_out(city, old)


async def test_a_mistyped_name_is_shown_by_the_service(city):
    await depositor(city)
    assert "if the service has such a phone" in await city.order("revoke", "vam", "van")
    assert "no phone here has them: vam\n" in city.run("show", city.service)


async def test_a_phone_that_slept_past_the_authoritys_certificate_is_renewed(city):
    van, revoked = Install("van", new_key()), Install("gone", new_key())
    for each in (van, revoked):
        city.sign(each, city.ca, "--days", "1")
    await city.order("revoke", "gone")
    city.now += 30 * DAY_S
    await city.order("publish")
    assert await city.renew(van) and city.admits(van)
    assert not await city.renew(revoked)


async def from_0_7_0(city):
    """Its `van` and `other` each had a token, and `van` had replaced `old` by a reinstall."""
    with tarfile.open(Path(__file__).parent / "made_by_0_7_0.tar.gz") as archive:
        archive.extractall(root := city.new_folder(), filter="data")
    found = {
        name: Install(name, *((root / name / f"device.{x}").read_bytes() for x in ("key", "pem")))
        for name in ("box", "old", "van", "other")
    }
    city.ca, city.box, city.read_to = root / "ca", found["box"], {}
    city.now = found["other"].identity.valid_from + DAY_S + 60
    city.run("recover", city.ca, "--nothing-lost")
    city.trust(city.ca)
    city.known = KnownRevocations(city.credentials(), time.time)
    city.keeper = Keeper(city.known)
    assert all(city.keeper.deposit(each.identity, as_in_0_7_0=True) for each in found.values())
    await city.serve(root / "service")
    await city.box_visits()
    return found


async def test_the_folders_of_0_7_0_go_on_and_its_phones_are_revoked_by_any_clock(city):
    phones = await from_0_7_0(city)
    assert [name for name in phones if is_out(city, phones[name])] == ["old"]
    await city.order("revoke", "van", ahead_s=-7200)
    assert [name for name in phones if is_out(city, phones[name])] == ["old", "van"]
    city.now += 40 * DAY_S
    assert [name for name in phones if await city.renew(phones[name])] == ["box", "other"]
    assert city.admits(phones["other"]) and phones["other"].identity.pseudonym


async def test_a_service_with_a_full_disk_still_tells_hubs_which_keys_are_revoked(
    city, monkeypatch
):
    van = (await from_0_7_0(city))["van"]

    def refuse(*_):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(Register, "_write", refuse)
    await city.order("revoke", "van")
    assert is_out(city, van)
    assert "disk is full" in (await city.health())["warnings"][0]


@pytest.mark.parametrize("fault", ["restored", "just expired"])
def test_with_no_service_a_revoked_phones_deposits_go(tmp_path, fault):
    authority = Authority.create(tmp_path / "ca")
    box, now = Device(authority, "box", role="fog"), time.time()
    Device(authority, "van", role="phone")
    shutil.copytree(authority.folder, tmp_path / "backup")
    authority.revoke("van")
    van = Device(authority, "van", role="phone", days=1).credentials().identity
    known = KnownRevocations(box.credentials(), lambda: now)
    keeper = Keeper(known)
    assert keeper.deposit(van)
    if fault == "restored":
        authority = Authority(tmp_path / "backup")
    else:
        authority, now = Authority(authority.folder, lambda: now), now + 3.9 * DAY_S
    known.reload(box.credentials(revoked=authority.revoke("van")))
    keeper.catch_up()
    assert not keeper.serves(van)


@pytest.mark.long
@pytest.mark.parametrize("command", ["create", "delegate", "retire", "retire --switched-off"])
async def test_a_killed_command_can_be_run_again(city, command):
    command, *options = command.split()
    for at in range(24):
        folder = city.new_folder()
        if command == "retire":
            city.sign(Install(f"b{at}", new_key()), city.ca, "--role", "fog")
        words = {
            "create": [folder], "delegate": [city.ca, folder, "--replace"],
            "retire": [city.ca, f"b{at}", *options],
        }[command]  # fmt: skip
        city.kill(at, command, *words)
        city.run(command, *words, done_if="exists")
        if command == "create":
            city.sign(Install("van", new_key()), folder)
        await (city.serve(folder) if command == "delegate" else city.tell_service())
        await city.box_visits()
        assert list(city.credentials().hubs.seat_of) == ["box"]


@pytest.mark.long
async def test_a_killed_enrolment_can_be_run_again(city):
    for at in range(24):
        (request := city.root / "request").write_bytes(make_request(new_key(), f"p{at}"))
        words = "enrol", city.ca, request, (out := city.new_folder())
        city.kill(at, *words)
        city.run(*words, done_if="device.pem exists")
        assert all((out / name).stat().st_size for name in HANDED_OVER)
    assert "exists" in city.run("enrol", city.ca, request, city.ca, done_if="exists")


async def test_a_phone_of_0_7_0s_service_is_renewed_at_once_and_then_needs_no_register(city):
    van = (await from_0_7_0(city))["van"]
    await city.order("publish")
    assert await city.renew(van) and city.keeper.deposit(van.identity)
    await lose_register(city)
    await city.order("revoke", "van")
    assert is_out(city, van)


async def test_a_write_that_fails_takes_no_reader_of_its_batch_with_it(city):
    service = Service(city.service, ("a:1",), DAY_S)

    def write():
        raise sqlite3.OperationalError("database or disk is full")

    with closing(service._register):
        jobs = service._register.begin, lambda: "before", write, lambda: "after"
        done = await asyncio.gather(*map(service._durably, jobs), return_exceptions=True)
    assert done[1::2] == ["before", "after"] and isinstance(done[2], sqlite3.Error)


async def test_publishing_names_the_edition_that_each_authoritys_service_needs(city):
    await city.begin_new_authority()
    (calendar := city.root / "calendar.toml").write_text('time_zone = "UTC"')
    said = city.run("publish", city.ca, "--calendar", calendar)
    assert f"{city.heir / 'edition'} to each copy of the new authority's service" in said


async def test_the_generation_rises_even_if_the_old_authoritys_service_was_replaced_last(city):
    city.run("create", heir := city.new_folder(), "--replaces", city.ca)
    van, generations = Install("van", new_key()), []
    for authority, *more in [(city.ca, "--replace"), (heir,)]:
        city.run("delegate", authority, folder := city.new_folder(), *more)
        await city.serve(folder)
        assert await city.enrol(van)
        generations.append(van.identity.generation)
    assert generations[0] < generations[1]


@known_issue("an offline authority cannot check a name of the service's (bug 963)")
async def test_a_mistyped_name_is_refused(city):
    await depositor(city)
    should("Revoked" not in city.run("revoke", city.ca, "vam", done_if="vam"), "it succeeds")


async def test_the_service_takes_a_recovered_authoritys_file_but_no_older_one(city):
    van, older = await depositor(city), Orders(city.service)
    backup = shutil.copytree(city.ca, city.new_folder())
    city.now += 60
    await city.order("publish")
    city.ca = backup
    city.run("recover", backup, city.box_files(), ahead_s=-600)
    await city.order("revoke", "van", ahead_s=-600)
    assert is_out(city, van) and older.is_behind(Orders(city.service))


async def test_an_old_revocation_that_the_service_hears_of_late_spares_a_key_of_0_7_0s(city):
    van = (await from_0_7_0(city))["van"]
    with Authority(city.ca)._open() as ledger:
        ledger.bar([dated_mark("van", van.identity.valid_from - 1000)])
    await city.order("publish")
    assert city.admits(van) and city.keeper.serves(van.identity) and await city.renew(van)
