"""A seeded life of an authority, its service and a box, and what must hold after each step.

The `ca` commands and the service are the real ones. Of the box there are its revocations and seals.
"""

import os
import random
import shutil
import time
from contextlib import AsyncExitStack
from dataclasses import dataclass
from itertools import count

import msgspec
from aiohttp.test_utils import TestClient, TestServer
from typer.testing import CliRunner

from hivewise.api.enrolment import PROOF, Application, News, Visit
from hivewise.cli.ca import app
from hivewise.enrolment import server
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.tokens import make_token
from hivewise.links.authority import Authority
from hivewise.node.keys import key_id
from hivewise.node.runtime.kept import KeptFile
from hivewise.pki.certs import Credentials
from hivewise.pki.identity import DAY_S, load_key, public_bytes, read_identities
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.revocations import KnownRevocations
from hivewise.pki.statements import sign
from tests.enrolment.keeper import Keeper

WRONG_BY_S = (0, 0, -7200, 7200, -400 * DAY_S, 2 * DAY_S)


@dataclass
class Install:
    name: str
    key: bytes
    certificate: bytes = b""
    state: str = "rightful"

    @property
    def identity(self):
        return read_identities(self.certificate)[0]


class Office:
    """What an operator, the phones and the box can do."""

    def __init__(self, root, monkeypatch):
        self.root, self._numbers, self._serving = root, count(), AsyncExitStack()
        self.ca, self.heir, self.service = root / "ca", None, None
        self.ahead_s, self.now = {Authority: 0, Issuer: 0}, time.time()
        monkeypatch.setattr(time, "time", lambda: self.now)
        for kind in self.ahead_s:
            _, *rest = kind.__init__.__defaults__
            clock = lambda kind=kind: time.time() + self.ahead_s[kind]  # noqa: E731
            monkeypatch.setattr(kind.__init__, "__defaults__", (clock, *rest))
        monkeypatch.setattr(server, "_LOOK_S", 0.005)
        self.box, self.read_to = Install("box", new_key()), {}

    async def __aenter__(self):
        self.run("create", self.ca)
        self.sign(self.box, self.ca, "--role", "fog")
        self.trusted = (self.ca / "authority.pem").read_bytes()
        self.revoked = (self.ca / "revoked.pem").read_bytes()
        self.known = KnownRevocations(self.credentials(), time.time)
        self.keeper = Keeper(self.known)
        self.run("delegate", self.ca, folder := self.new_folder())
        await self.serve(folder)
        return self

    async def __aexit__(self, *_):
        await self._serving.aclose()

    def new_folder(self):
        return self.root / f"folder-{next(self._numbers)}"

    def run(self, *words, ahead_s=0, done_if=None):
        self.ahead_s[Authority] = ahead_s
        result = CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)
        self.ahead_s[Authority] = 0
        assert not result.exit_code or (done_if and done_if in result.output), result.output
        return result.output

    def kill(self, at, *words, ahead_s=0):
        """Runs the command in a process that dies just before that one of its syncs."""
        if child := os.fork():
            return os.waitpid(child, 0)
        try:
            syncs = count()
            os.fsync = lambda _: os._exit(0) if next(syncs) == at else None
            self.run(*words, ahead_s=ahead_s)
        finally:
            os._exit(0)

    def sign(self, install, ca, *options):
        (request := self.root / "request").write_bytes(make_request(install.key, install.name))
        self.run("enrol", ca, request, out := self.new_folder(), *options)
        install.certificate = (out / "device.pem").read_bytes()

    async def serve(self, folder, meanwhile=lambda: None):
        await self._serving.aclose()
        meanwhile()
        self.service, service = folder, server.Service(folder, ("a:1",), 90 * DAY_S)
        self._serving.callback(service._register.close)
        client = TestClient(TestServer(service.app()))
        self._client, self.register = (
            await self._serving.enter_async_context(client),
            service._register,
        )

    async def tell_service(self):
        given = ((self.heir or self.ca) / "delegation").read_bytes()
        (self.service / "delegation").write_bytes(given)
        number, give_up_at = msgspec.msgpack.decode(given)["number"], time.monotonic() + 30
        while (await self.health())["delegation"] != number:
            assert time.monotonic() < give_up_at, "the service does not take the delegation"

    async def order(self, command, *words, ahead_s=0):
        said = self.run(command, self.ca, *words, ahead_s=ahead_s)
        await self.tell_service()
        await self.box_visits()
        return said

    def box_files(self):
        (folder := self.new_folder()).mkdir()
        KeptFile(folder / "hubs").write(self.credentials().hubs.signed)
        KeptFile(folder / "revocations").write(self.known.save())
        return folder

    async def health(self):
        return await (await self._client.get("/healthz")).json()

    async def _call(self, install, path, body):
        reply = await self._client.post(f"/v1/{path}", data=msgspec.json.encode(body))
        assert reply.status in (200, 403), await reply.text()
        if reply.status == 403:
            return None
        news = msgspec.json.decode(await reply.read(), type=News)
        before = install.certificate and install.identity
        install.certificate = news.certificate or install.certificate
        if before and before.service and before.signer != install.identity.signer:
            assert install.identity.generation > before.generation, "it would not deposit again"
        return news

    async def enrol(self, install, first=False):
        its_id = key_id(public_bytes(load_key(install.key).public_key()))
        token = make_token(
            (self.service / "token.secret").read_bytes(), install.name, its_id, first=first
        )
        return await self._call(
            install,
            "enrol",
            Application(token, make_request(install.key, "n"), install.certificate),
        )

    async def renew(self, install, *more):
        proof = sign(load_key(install.key), PROOF, None)
        return await self._call(install, "renew", Visit(install.certificate, proof, 0, *more))

    def credentials(self):
        return Credentials.from_pem(self.box.key, self.box.certificate, self.trusted, self.revoked)

    async def box_visits(self):
        for_good = None
        for _ in range(3):  # the first may show it that the service lacks some of its lists
            news = await self.renew(self.box, self.read_to, self.known.orphans(99, for_good))
            for_good = news.for_good
            self.revoked, self.read_to = news.revoked, self.read_to | news.read_to
            self.known.reload(self.credentials())
            for signed in news.retired:
                self.known.accept(signed)
        self.keeper.catch_up()

    def trust(self, *folders):
        self.trusted, self.revoked = (
            b"".join((folder / file).read_bytes() for folder in folders)
            for file in ("authority.pem", "revoked.pem")
        )
        self.known.reload(self.credentials())

    def admits(self, install):
        return self.known.fault(install.identity) is None

    async def begin_new_authority(self):
        self.run("create", heir := self.new_folder(), "--replaces", self.ca)
        self.trust(self.ca, heir)
        self.sign(self.box, heir, "--role", "fog")
        self.run("delegate", heir, folder := self.new_folder())
        self.heir = heir
        await self.serve(folder)

    def end_old_authority(self):
        self.ca, self.heir = self.heir, None
        self.trust(self.ca)


class Life:
    def __init__(self, office, seed):
        self.office, self.random, self.installs = office, random.Random(seed), []
        self.names, self.banned, self.backup = ["p0", "p1", "p2"], set(), None

    async def live(self, steps):
        office, actions = self.office, [self.install] * 3 + [self.revoke] * 2
        actions += [self.enrol_by_hand, self.replace_service, self.replace_authority, self.restore]
        actions += [self.lose_register, self.restart_box, self.renew_by_a_wrong_clock]
        for step in range(steps):
            action = self.random.choice(actions)
            office.now += self.random.choice((0.3, 100, 5000)) if action == self.install else 100
            print(step, action.__name__, await action() or "")
            await office.box_visits()
            self.check_who_is_out()
            for install in self.installs:
                if step == steps - 1 or self.random.random() < 0.25:
                    await self.wake(install)
            self.check_who_is_out()

    def check_who_is_out(self):
        office = self.office
        assert office.admits(office.box)
        for each in self.installs:
            is_served = office.keeper.serves(each.identity)
            assert office.admits(each) or not is_served, f"{each.name} is refused, but served"
            assert each.state == "rightful" or not office.admits(each), f"{each.state} {each.name}"

    async def wake(self, install):
        """The backend gives a token to any key but one that the rider has replaced."""
        office = self.office
        if not await office.renew(install) and install.state != "replaced":
            await office.enrol(install)
        if install.state == "rightful":
            assert office.admits(install), f"{install.name} is locked out"
            assert office.keeper.deposit(install.identity), f"{install.name} cannot deposit"

    def _end(self, name, state):
        for each in self.installs:
            if each.name == name and each.state == "rightful":
                each.state = state

    async def _keep(self, install):
        self._end(install.name, "replaced")
        self.installs.append(install)
        assert self.office.keeper.deposit(install.identity)

    def _order(self, *words, ahead_s=0, done_if=None):
        if is_killed := self.random.random() < 0.3:
            self.office.kill(self.random.randrange(22), *words, ahead_s=ahead_s)
        self.office.run(*words, ahead_s=ahead_s, done_if=is_killed and done_if)

    async def install(self):
        new = Install(self.random.choice(self.names), new_key())
        assert bool(await self.office.enrol(new)) == (new.name not in self.banned), new.name
        if new.certificate:
            await self._keep(new)
        return new.name

    async def enrol_by_hand(self):
        self.names.append(name := f"p{len(self.names)}")
        self.office.sign(new := Install(name, new_key()), self.office.heir or self.office.ca)
        await self.office.tell_service()
        await self._keep(new)
        return name

    async def revoke(self):
        name, ban = self.random.choice(self.names), self.random.random() < 0.2
        ahead_s = self.random.choice(WRONG_BY_S)
        self._order("revoke", self.office.ca, name, *["--ban"] * ban, ahead_s=ahead_s)
        if self.office.heir and self.random.random() < 0.5:
            self.office.run("publish", self.office.heir)
        await self.office.tell_service()
        self._end(name, "revoked")
        self.banned.update([name] * ban)
        return name, ban, ahead_s

    async def replace_service(self):
        office, old, folder = self.office, self.office.service, self.office.new_folder()
        self._order("delegate", office.heir or office.ca, folder, "--replace", done_if="exists")
        # A thief's machine is given up. The old authority's phones are known only there, though.
        is_lost = self.random.random() < 0.5 and not office.heir
        await office.serve(folder, lambda: is_lost and shutil.rmtree(old))
        self.backup = None  # the guide asks for a new one
        return is_lost

    async def replace_authority(self):
        self.backup = None
        if self.office.heir:
            return self.office.end_old_authority()
        return await self.office.begin_new_authority()

    async def restore(self):
        office = self.office
        if office.heir:
            return "not now"
        if self.backup is None:
            self.backup = shutil.copytree(office.ca, office.new_folder())
            return "backed up"
        shutil.rmtree(office.ca)
        shutil.copytree(self.backup, office.ca)
        for install in self.installs:  # or nobody would know the keys that the backup lacks
            if not install.identity.service:
                await self.wake(install)
        return self._order("recover", office.ca, office.box_files())

    async def lose_register(self):
        """The phones can still renew, but no reinstall is taken until the service is replaced."""
        office = self.office
        had_phones = office.register.latest()
        await office.serve(office.service, (office.service / "enrolled.db").unlink)
        if self.random.random() < 0.5:
            print("revoke", await self.revoke())
        await office.box_visits()
        self.check_who_is_out()
        assert not (had_phones and await office.enrol(Install(self.names[0], new_key())))
        for install in self.random.sample(self.installs, len(self.installs)):
            if office.admits(install):
                await self.wake(install)
        await self.replace_service()

    async def restart_box(self):
        office, is_wiped = self.office, self.random.random() < 0.5
        if office.heir:
            office.trust(office.ca, office.heir)
        saved, office.read_to = (b"", {}) if is_wiped else (office.known.save(), office.read_to)
        office.known = KnownRevocations(office.credentials(), time.time, saved)
        office.keeper = office.keeper.refilled(office.known)
        return is_wiped

    async def renew_by_a_wrong_clock(self):
        self.office.ahead_s[Issuer] = ahead_s = self.random.choice((*WRONG_BY_S, 40 * DAY_S))
        for install in self.installs:
            await self.office.renew(install)
        self.office.ahead_s[Issuer] = 0
        return ahead_s
