"""A `Town` that is run through `hivewise ca serve`, with every part in a process of its own."""

import shutil
import socket
import subprocess
import sys
import time

import msgspec

from hivewise.api.enrolment import Application
from hivewise.enrolment.tokens import make_token
from hivewise.links.authority import Authority
from hivewise.node.keys import device_key_id, key_id
from hivewise.pki.identity import DAY_S, load_key, public_bytes
from hivewise.pki.keys import make_request, new_key
from tests.client.town import MONDAY, OWN_HOST, Town, eventually
from tests.editions.publishing import hivewise


class ServedTown(Town):
    def __init__(self, folder, life_s=3600, copies=1):
        super().__init__(folder)
        self.life_s, self.boxes, self._taken = life_s, {}, set()
        self.urls = [f"http://{self._address(socket.SOCK_STREAM)}" for _ in range(copies)]
        self.services = [folder / f"service-{n}" for n in range(copies)]

    def _address(self, kind):
        with socket.socket(type=kind) as probe:
            probe.bind((OWN_HOST, 0))
            port = probe.getsockname()[1]
        if port in self._taken:
            return self._address(kind)
        self._taken.add(port)
        return f"{OWN_HOST}:{port}"

    async def set_up(self, *boxes):
        """Even a box's first certificate, which the authority signs, has only `life_s` to run."""
        ca, calendar = self.authority.folder, self.folder / "calendar.toml"
        calendar.write_text('time_zone = "Europe/Copenhagen"')
        await hivewise(
            "ca", "publish", ca, "--map", self.folder / "segments.csv", "--calendar", calendar
        )
        self.authority.list_hubs(boxes)
        self.is_new = True
        yesterdays = Authority(ca, lambda: time.time() - DAY_S + min(self.life_s, DAY_S))
        for name in boxes:
            key, folder = new_key(), self.folder / name / "credentials"
            certificate = yesterdays.enrol(make_request(key, name), role="fog", days=1)
            self.authority.hand_over(certificate, folder)
            (folder / "device.key").write_bytes(key)
            self.boxes[name] = self._address(socket.SOCK_DGRAM)
        await self.delegate()

    async def delegate(self, *options):
        await hivewise("ca", "delegate", self.authority.folder, self.services[0], *options)
        for folder in self.services[1:]:
            shutil.copytree(self.services[0], folder)

    async def order(self, command, *words):
        """What an operator does: one command, and then a copy of its files to the service."""
        await hivewise("ca", command, self.authority.folder, *words)
        for folder in self.services:
            for file in ("delegation", "edition"):
                shutil.copy(self.authority.folder / file, folder)

    async def serve(self, copy=0, *options, limit=None):
        command = [sys.executable, "-m", "hivewise", "ca", "serve", self.services[copy], *options]
        command += ["--bind", self.urls[copy].split("//")[1], "--life-s", str(self.life_s)]
        command += [f"--seed={address}" for address in list(self.boxes.values())[:2]]
        command += [f"--copy={url}" for url in self.urls if url != self.urls[copy]]
        with (path := self.folder / f"service-{copy}.log").open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=limit)
        self.closing.callback(process.wait)
        self.closing.callback(process.kill)

        async def up():
            assert process.poll() is None, path.read_text()
            return " is up" in path.read_text()

        await eventually(up, 60)
        return process

    @property
    def secret(self):
        return (self.services[0] / "token.secret").read_bytes()

    def application(self, name):
        """What a new phone would post."""
        key = new_key()
        token = make_token(self.secret, name, key_id(public_bytes(load_key(key).public_key())))
        return msgspec.json.encode(Application(token, make_request(key, "new")))

    def give_token(self, home, name, first=False):
        folder = self.folder / home / "credentials"
        token = make_token(self.secret, name, device_key_id(folder), first=first)
        (folder / "draft").write_text(token)
        (folder / "draft").rename(folder / "token")

    def settings(self, home, urls=None):
        """No map, time zone or seed."""
        text = f'credentials = "credentials"\ndata = "data"\nenrolment = {urls or self.urls}\n'
        text += f"today = {MONDAY}\nmade_up_trips = true\nlease_ms = 0\n"
        text += f'bind = "{self.boxes.get(home, f"{OWN_HOST}:0")}"\n'
        text += 'kind = "fog"\n' * (home in self.boxes)
        (path := self.folder / home / "node.toml").write_text(text)
        return path

    async def run(self, home, urls=None):
        process, client = await self.spawn(self.settings(home, urls))
        await client.wait_until_ready(60)
        if self.is_new and home in self.boxes:
            self.is_new = False
            await client.init()
        return process, client

    async def install(self, name):
        self.give_token(name, name, first=True)
        return await self.run(name)
