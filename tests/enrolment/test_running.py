"""`hivewise ca serve`, with boxes and phones that look after themselves."""

import asyncio
import errno
import resource
import shutil
import socket
import threading
from contextlib import closing
from functools import partial

import aiohttp
import msgspec
import pytest

from hivewise import NotAllowed, Unavailable, embed
from hivewise.api.enrolment import Application, News
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.register import Register
from hivewise.links.authority import HANDED_OVER
from hivewise.node import enrolling
from hivewise.node.config import ConfigError
from hivewise.node.runtime.kept import GrowingFile
from hivewise.pki import identity
from hivewise.pki.certs import Credentials
from hivewise.pki.keys import make_request
from tests.client.town import answered, confirmed, eventually, http, trips
from tests.editions.publishing import ask, hivewise
from tests.enrolment.served import ServedTown

pytestmark = pytest.mark.long


@pytest.fixture
async def town(tmp_path, request):
    town = ServedTown(tmp_path, **getattr(request, "param", {}))
    async with town.closing:
        await town.set_up("box")
        yield town
    assert not [log for log in tmp_path.rglob("*log") if b"Traceback" in log.read_bytes()]


def kill(process):
    process.kill()
    process.wait()


async def warns(client, text):
    async def check():
        return any(text in warning for warning in (await client.status()).warnings)

    await eventually(check, 90)


async def leave_a_deposit(town, box):
    process, van = await town.install("van")
    await van.observe(trips(1))
    await answered(box)
    await confirmed(van)
    kill(process)
    assert (await answered(box)).deposited


async def is_shut_out(van):
    return (await ask(van, 1)).reason == "not_admitted"


async def withdrawn(box, within_s=30):
    async def check():
        return (await ask(box, 1)).outcome == "refusal"

    await eventually(check, within_s)


async def test_a_node_that_cannot_enrol_says_why(town):
    town.give_token("van", "van")
    token = town.folder / "van/credentials/token"

    async def fails(kind, why):
        with pytest.raises(kind, match=why):
            await town.closing.enter_async_context(embed(town.settings("van")))

    await fails(Unavailable, f"cannot use {town.urls[0]}")
    await town.serve()
    token.write_text("junk")
    await fails(NotAllowed, "the token is not valid")
    token.unlink()
    await fails(ConfigError, "not enrolled")


async def test_bad_requests_get_errors(town):
    await town.serve()
    for path, body, status in [
        ("enrol", b"", 400),
        ("enrol", b'{"token": "\xff", "request": ""}', 400),
        ("enrol", b'{"token": "a.b.c", "request": ""}', 403),
        ("enrol", bytes(20_000), 413),
        ("renew", b'{"certificate": "", "proof": ""}', 403),
        ("signed", b"{}", 403),
    ]:
        assert (await http(f"{town.urls[0]}/v1/{path}", "POST", data=body))[0] == status


async def test_killing_the_service_among_requests_loses_no_certificate_that_it_gave(town):
    applications = {f"p{n}": town.application(f"p{n}") for n in range(1500)}
    given, cut_short = {}, set()

    async def enrol(session, name):
        async with session.post(f"{town.urls[0]}/v1/enrol", data=applications[name]) as reply:
            return msgspec.json.decode(await reply.read(), type=News).certificate

    async def apply(session, names, service, kill_at):
        for name in names:
            try:
                given[name] = await enrol(session, name)
            except aiohttp.ClientError:
                return cut_short.add(name)
            if len(given) == kill_at:
                service.kill()

    for more in (1, 40, 77, 130, 200):
        service, kill_at = await town.serve(), len(given) + more
        names = iter(sorted(applications.keys() - given))
        async with aiohttp.ClientSession() as session:
            await asyncio.gather(*(apply(session, names, service, kill_at) for _ in range(32)))
        service.wait()
        with closing(Register(town.services[0])) as register:
            kept = {phone.name: phone.certificate for phone in register}
        assert given.items() <= kept.items()
    assert cut_short

    await town.serve()
    async with aiohttp.ClientSession() as session:
        again = {name: await enrol(session, name) for name in kept.keys() | cut_short}
    assert kept.items() <= again.items()
    assert (await hivewise("ca", "show", town.services[0])).count(" valid ") == len(again)


@pytest.mark.parametrize("town", [{"copies": 2}], indirect=True)
async def test_a_reinstall_at_another_copy_replaces_the_key_and_withdraws_its_deposits(town):
    await town.serve(0)
    _, box = await town.run("box")
    await leave_a_deposit(town, box)
    await town.serve(1)
    town.give_token("again", "van")
    _, again = await town.run("again", town.urls[1:])
    await withdrawn(box)

    _, old = await town.spawn(town.settings("van"))
    await warns(old, "the certificate of van is revoked")
    await again.observe(trips(50))
    await answered(box, 50)
    assert (await ask(box, 1)).outcome == "refusal"
    assert await is_shut_out(old)


async def test_a_revoked_phones_deposits_go_while_it_is_off(town):
    await town.serve()
    _, box = await town.run("box")
    await leave_a_deposit(town, box)
    await town.order("revoke", "van")
    await withdrawn(box)
    assert " revoked " in await hivewise("ca", "show", town.services[0])


@pytest.mark.parametrize("fault", ["full", "hung"])
async def test_a_box_whose_disk_takes_nothing_obeys_revocations(town, monkeypatch, fault):
    def write_over(*_):
        if fault == "hung":
            mended.wait()
        raise OSError(errno.ENOSPC, "No space left on device")

    await town.serve()
    box = await town.closing.enter_async_context(embed(town.settings("box")))
    await box.wait_until_ready()
    await box.init()
    await leave_a_deposit(town, box)
    _, bus = await town.install("bus")
    town.closing.callback((mended := threading.Event()).set)
    monkeypatch.setattr(enrolling, "write_over", write_over)
    await town.order("revoke", "bus")
    await eventually(partial(is_shut_out, bus), 90)
    await warns(box, "the enrolment service")
    await town.order("revoke", "van")
    await withdrawn(box, 90)


async def test_a_sync_is_done_only_with_the_visit_that_is_due_and_does_not_wait_to_try(
    town, monkeypatch
):
    def call(*request):
        if is_down:
            raise Unavailable("it is down")
        return real_call(*request)

    is_down, real_call = False, enrolling.Copies.call
    monkeypatch.setattr(enrolling.Copies, "call", call)
    monkeypatch.setattr(enrolling.random, "uniform", lambda least, most: 1000)  # each wait is long
    await town.serve()
    await town.run("box")
    town.give_token("van", "van", first=True)
    async with embed(town.settings("van"), http=False) as van:
        assert (await van.sync(60)).done
    (notes := town.folder / "van" / "data" / "enrolment").unlink()  # so a visit is due
    is_down = True
    async with embed(town.settings("van"), http=False) as van:
        assert not (await van.sync(3)).done
        is_down = False
        assert (await van.sync(60)).done and notes.exists()


async def test_nodes_restart_and_answer_with_no_service(town):
    service = await town.serve()
    process, box = await town.run("box")
    await leave_a_deposit(town, box)
    kill(service)
    kill(process)
    _, box = await town.run("box")
    await town.run("van")
    await answered(box)
    await warns(box, "the enrolment service: cannot use")


@pytest.mark.parametrize("town", [{"life_s": 20}], indirect=True)
async def test_nodes_whose_certificates_lapsed_in_an_outage_come_back_by_themselves(town):
    service = await town.serve()
    _, box = await town.run("box")
    _, van = await town.install("van")
    kill(service)
    for client in (box, van):
        await warns(client, " expired 2")
    await town.serve()
    await van.observe(trips(1))
    await answered(box)


async def test_after_a_leak_a_box_renews_itself_and_a_phone_needs_a_new_token(town):
    service = await town.serve()
    _, box = await town.run("box")
    _, van = await town.install("van")
    kill(service)
    shutil.rmtree(town.services[0])
    await town.delegate("--replace")
    await town.serve()
    await eventually(lambda: is_shut_out(van), 90)
    town.give_token("van", "van")
    await van.observe(trips(1))
    await answered(box)


async def test_callers_that_go_silent_do_not_stop_the_service(town):
    await town.serve(0, limit=partial(resource.setrlimit, resource.RLIMIT_NOFILE, (128, 128)))
    host, port = town.urls[0].removeprefix("http://").split(":")
    for _ in range(200):
        caller = town.closing.enter_context(socket.create_connection((host, int(port)), 30))
        caller.sendall(b"POST /v1/renew HTTP/1.1\r\nHost: enrol\r\nContent-Length: 900\r\n\r\n")
    async with asyncio.timeout(30):
        status, _ = await http(f"{town.urls[0]}/v1/enrol", "POST", data=town.application("van"))
        caller.close()  # which must log no error
        assert (await http(f"{town.urls[0]}/v1/enrol", "POST", data=town.application("v")))[
            0
        ] == 200
    assert status == 200


async def test_a_box_that_lost_the_lists_which_it_had_read_reads_them_again(town):
    await town.serve()
    process, box = await town.run("box")
    await leave_a_deposit(town, box)
    kill(process)
    before = GrowingFile(lists := town.folder / "box/data/revocations").load()
    await http(f"{town.urls[0]}/v1/enrol", "POST", data=town.application("van"))

    async def has_more():
        return len(GrowingFile(lists).load()) > len(before) + 100

    for _ in range(2):
        GrowingFile(lists).write(before)
        lists.with_name("revocations-added").unlink(missing_ok=True)
        process, _ = await town.run("box")
        await eventually(has_more)
        process.terminate()
        process.wait()


async def test_a_phones_deposits_go_with_its_service_and_return_with_its_new_token(town):
    service = await town.serve()
    _, box = await town.run("box")
    await leave_a_deposit(town, box)
    kill(service)
    shutil.rmtree(town.services[0])
    await town.delegate("--replace")
    await town.serve()
    await withdrawn(box)
    town.give_token("van", "van")
    await town.run("van")
    await answered(box)


async def test_a_phone_whose_certificate_has_no_pseudonym_renews_it_and_deposits_again(
    town, monkeypatch
):
    """The first service stands for that of 0.7.0."""
    service = await town.serve()
    _, box = await town.run("box")
    town.give_token("van", "van")
    with monkeypatch.context() as patch, closing(Register(town.services[0])) as register:
        patch.setattr(identity, "pseudonym_of", lambda *_: b"")
        issuer = Issuer(town.services[0], register, tuple(town.boxes.values()), town.life_s)
        folder = town.folder / "van/credentials"
        request = make_request((folder / "device.key").read_bytes(), "van")
        news = issuer.enrol(Application((folder / "token").read_text(), request))
        register.commit()
    (folder / "token").unlink()
    files = news.certificate, news.authority, news.revoked
    for name, content in zip(HANDED_OVER, files, strict=True):
        (folder / name).write_bytes(content)
    shutil.copy(town.services[0] / "edition", folder / "first-edition")
    (folder / "seeds").write_text(town.boxes["box"])
    kill(service)
    process, van = await town.run("van")
    await van.observe(trips(1))
    await answered(box)
    await confirmed(van)
    assert (folder / "device.pem").read_bytes() == news.certificate

    service = await town.serve()

    async def has_renewed():
        return (
            not (await van.status()).warnings
            and not Credentials.load(folder).identity.lacks_pseudonym
        )

    await eventually(has_renewed, 120)
    await confirmed(van)
    kill(process)
    kill(service)
    for file in town.services[0].glob("enrolled.db*"):
        file.unlink()
    await town.serve()
    assert (await answered(box)).deposited
    await town.order("revoke", "van")
    await withdrawn(box, 90)


async def test_new_seeds_are_taken_without_a_reload_of_the_config(town):
    service = await town.serve()
    _, box = await town.run("box")
    with (town.folder / "box/node.toml").open("a") as config:
        config.write("half an edit")
    kill(service)
    await town.serve(0, "--seed=[::1]:9")
    await warns(box, "cannot use [::1]:9 over IPv4")
    assert "node.toml" not in " ".join((await box.status()).warnings)


async def test_a_node_starts_though_it_was_once_given_a_seed_that_is_no_address(town):
    service = await town.serve()
    process, _ = await town.run("box")
    kill(service)
    kill(process)
    (town.folder / "box/credentials/seeds").write_text(f"192.0.2.1 :7400\n{town.boxes['box']}")
    _, box = await town.run("box")
    await warns(box, "'192.0.2.1 :7400' is not HOST:PORT")


async def test_a_box_that_has_restarted_still_shows_that_the_service_was_restored(town):
    backup = shutil.copytree(town.services[0], town.folder / "backup")
    service = await town.serve()
    box, _ = await town.run("box")
    await town.install("van")

    async def has_saved_its_mark():
        return b"enrolled by " in (town.folder / "box/data/enrolment").read_bytes()

    await eventually(has_saved_its_mark)
    kill(service)
    kill(box)
    town.services[0] = backup
    await town.serve()
    await town.run("box")

    async def has_noticed():
        async with (
            aiohttp.ClientSession() as session,
            session.get(f"{town.urls[0]}/healthz") as got,
        ):
            return "lost phones" in await got.text()

    await eventually(has_noticed)
