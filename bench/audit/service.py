"""A drill's network with the enrolment service, where the operator logs in to no node."""

import asyncio
import shutil
import subprocess
from contextlib import suppress

from bench.audit import enrolment
from bench.audit.city import HIVEWISE, Device
from bench.audit.network import Network
from bench.audit.switch import HOST
from hivewise.enrolment.tokens import make_token
from hivewise.node.keys import device_key_id

LIFE_S = 240
"""Running nodes renew several times in a drill, and many a sleeper's certificate lapses."""


class Served(Network):
    replaces_keys = True
    _process: subprocess.Popen | None = None

    async def enrol_first(self, first: list[str]) -> None:
        boxes = [name for name in first if enrolment.role_of(name) == "fog"]
        service, calendar = self.folder / "service", self.folder / "calendar.toml"
        calendar.write_text('time_zone = "UTC"\n')
        await self.ca("create")
        await asyncio.to_thread(enrolment.enrol, self.folder, boxes)
        await self.ca("publish", "--map", self.folder / "segments.csv", "--calendar", calendar)
        await self.ca("delegate", service)
        options = [f"--bind={HOST}:{self.port - 1}", f"--life-s={LIFE_S}"]
        options += [f"--seed={seed}" for seed in self.seeds]
        with (service / "restarts.log").open("a") as log:
            command = [*HIVEWISE, "ca", "serve", service, *options]
            self._process = subprocess.Popen(command, stdout=log, stderr=log)
        for name in first:
            if name not in boxes:
                self._give_token(name, first=True)
        await self._wait_for_service()

    def city_settings(self) -> dict[str, object]:
        return {"enrolment": f"http://{HOST}:{self.port - 1}"}

    async def enrol(self, name: str) -> None:
        if enrolment.role_of(name) == "fog":
            await super().enrol(name)
            self._hand_over("delegation")
        else:
            shutil.rmtree(self.folder / name / "credentials")
            self._give_token(name, first=False)

    async def publish(self, box: Device, file: str = "revoked.pem") -> None:
        def held() -> list[bytes]:
            names = ["edition-held"] if file == "edition" else ["revocations", "hubs"]
            return [path.read_bytes() for name in names for path in box.data.glob(name)]

        before = held()
        self._hand_over(file if file == "edition" else "delegation")
        async with asyncio.timeout(60):
            while held() == before:
                await asyncio.sleep(0.1)

    async def close(self) -> None:
        await super().close()
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def _hand_over(self, file: str) -> None:
        shutil.copy(self.authority / file, self.folder / "service")

    def _give_token(self, name: str, first: bool) -> None:
        home = self.folder / name / "credentials"
        secret = (self.folder / "service/token.secret").read_bytes()
        token = make_token(secret, name, device_key_id(home), first=first)
        (home / "token").write_text(token)

    async def _wait_for_service(self) -> None:
        async with asyncio.timeout(60):
            while True:
                with suppress(ConnectionError):
                    _, writer = await asyncio.open_connection(HOST, self.port - 1)
                    return writer.close()
                await asyncio.sleep(0.1)
