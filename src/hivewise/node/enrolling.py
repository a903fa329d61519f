"""A node's side of the enrolment service: it enrols from a token, and then keeps itself up to date.

All that it is told goes into its credentials' folder, as if an operator had copied it there.
"""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from math import inf
from pathlib import Path
from typing import Final

import msgspec

from hivewise.api.enrolment import PROOF, Application, News, Visit, checksum
from hivewise.api.errors import HivewiseError, NotAllowed, Unavailable
from hivewise.files.table import FileError
from hivewise.maps.body import install
from hivewise.node.config import FIRST_EDITION_FILE, SEEDS_FILE, Config, ConfigError, with_seeds
from hivewise.node.device import Device
from hivewise.node.fetching import Copies
from hivewise.node.runtime.kept import KeptFile
from hivewise.node.threads import in_thread
from hivewise.pki.certs import Credentials
from hivewise.pki.disk import write_over
from hivewise.pki.edition import EDITION_FILE, signed_in, verify_edition
from hivewise.pki.identity import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    KEY_FILE,
    REVOKED_FILE,
    CertificateError,
    load_key,
)
from hivewise.pki.keys import make_request
from hivewise.pki.statements import sign

TOKEN_FILE: Final = "token"
_CLOCK_CHECK_S: Final = 5.0
"""A timer does not notice that the device slept, so a long wait goes by the wall clock."""
_RETRY_S: Final = 600.0
_URGENT_RETRY_S: Final = 30.0
"""The longest waits after a failure. The second is for a box, or a certificate that has lapsed."""
_FAILURES: Final = (HivewiseError, CertificateError, FileError, OSError)

_log = logging.getLogger(__name__)


class _Notes(msgspec.Struct):
    """Losing them costs only a longer reply at the next visit."""

    visited_at: float = 0.0
    due_at: float = 0.0
    life_s: int = 0
    revoked: int = 0
    read_to: dict[str, int] = {}
    retired: list[bytes] = []
    """The lists that the node has yet to take."""


class Enrolling:
    def __init__(self, config: Config) -> None:
        self._config, self._folder = config, config.credentials
        self._copies = Copies(config.enrolment_urls, config.enrolment_trust)
        self._file = KeptFile(config.data / "enrolment", stale_is_useful=True)
        saved = self._file.load()
        self._notes = msgspec.msgpack.decode(saved, type=_Notes) if saved else _Notes()

    async def prepare(self) -> Config:
        """Fetches what the node cannot start without. If it has all that, it calls nobody."""
        config, folder = self._config, self._folder
        if not (folder / CERTIFICATE_FILE).exists():
            if not (self._token() and (folder / KEY_FILE).exists()):
                raise ConfigError(
                    f"this device is not enrolled: run `hivewise ca key {folder}`, and put a token"
                    f" for that key in {folder / TOKEN_FILE}"
                )
            await self._visit()
        elif not with_seeds(config).seeds:
            await self._visit()
        if config.map == folder / FIRST_EDITION_FILE and not config.map.exists():
            await self._fetch_edition(config.map)
        return with_seeds(config)

    @asynccontextmanager
    async def keeping(self, device: Device) -> AsyncIterator[None]:
        task = asyncio.create_task(self._keep(device))
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _keep(self, device: Device) -> None:
        retry_s, peering = 0.0, device.peering
        while True:
            notes, now = self._notes, time.time()
            try:
                await self._take_retired(device)
                is_early = notes.visited_at <= now < notes.due_at
                if is_early and not retry_s and not self._token():
                    await asyncio.sleep(min(notes.due_at - now, _CLOCK_CHECK_S))
                    continue
                await self._bring_up_to_date(device)
                retry_s, peering.service_failure = 0.0, ""
            except _FAILURES as error:
                if peering.service_failure != (failure := f"the enrolment service: {error}"):
                    _log.warning("%s", failure)
                peering.service_failure = failure
                is_urgent = self._config.kind == "fog" or peering.credentials.expires_at < now
                longest_s = _URGENT_RETRY_S if is_urgent else _RETRY_S
                # Often enough that the end of an outage is noticed within the certificate's life.
                retry_s = min(2 * retry_s or 0.5, (notes.life_s or inf) / 30, longest_s)
                await asyncio.sleep(retry_s * random.uniform(0.5, 1))

    async def _bring_up_to_date(self, device: Device) -> None:
        news = await self._visit()
        if news.certificate or news.revoked:
            await device.peering.reload_credentials()
        if with_seeds(device.config).seeds != device.config.seeds:
            await device.reload()
        # A phone gets its editions from the hubs, which send only what has changed.
        if device.peering.may_relay and news.edition > device.editions.held.number:
            await self._fetch_edition(self._folder / EDITION_FILE)
            await device.editions.take_given()

    async def _take_retired(self, device: Device) -> None:
        if self._notes.retired and (wire := device.peering.wire) is not None:
            for signed in self._notes.retired:
                with device.driver:
                    wire.revocations.accept(signed)
                await asyncio.sleep(0)
            self._notes.retired = []
            await in_thread(self._save)

    async def _visit(self) -> News:
        key, token = (self._folder / KEY_FILE).read_bytes(), self._token()
        certificate, notes = self._folder / CERTIFICATE_FILE, self._notes
        if token:
            try:
                reply = await in_thread(
                    self._copies.call, "enrol", Application(token, make_request(key, "new"))
                )
            except NotAllowed:
                if certificate.exists():  # or a bad token would stand in the way of each renewal
                    self._use_up(token)
                raise
        else:
            proof = sign(load_key(key), PROOF, None)
            visit = Visit(certificate.read_bytes(), proof, notes.revoked, notes.read_to)
            reply = await in_thread(self._copies.call, "renew", visit)
        try:
            news = msgspec.json.decode(reply, type=News)
        except msgspec.DecodeError:
            raise Unavailable(f"{self._copies.urls[0]} is not an enrolment service") from None
        await in_thread(self._write, key, news)
        self._use_up(token)
        return news

    def _token(self) -> str:
        with suppress(FileNotFoundError):
            return (self._folder / TOKEN_FILE).read_text("utf-8-sig", "replace").strip()
        return ""

    def _use_up(self, token: str) -> None:
        """The app may have written another meanwhile."""
        if token and token == self._token():
            (self._folder / TOKEN_FILE).unlink()

    def _write(self, key: bytes, news: News) -> None:
        """The certificate goes last, since a node that has one counts as enrolled."""
        folder, notes = self._folder, self._notes
        files = {
            CERTIFICATE_FILE: news.certificate,
            AUTHORITY_FILE: b"" if (folder / CERTIFICATE_FILE).exists() else news.authority,
            REVOKED_FILE: news.revoked,
        }
        if any(files.values()):  # a node must not be left with files that it cannot start from
            Credentials.from_pem(key, *(v or (folder / k).read_bytes() for k, v in files.items()))
        seeds = files[SEEDS_FILE] = "\n".join(news.seeds).encode()
        with suppress(FileNotFoundError):
            files[SEEDS_FILE] *= seeds != (folder / SEEDS_FILE).read_bytes()
        for name, content in reversed(files.items()):
            if content:
                write_over(folder / name, content)
        notes.visited_at, notes.life_s = time.time(), news.life_s
        notes.due_at = notes.visited_at + news.again_s * random.uniform(1, 1.1)
        notes.revoked = checksum(news.revoked) if news.revoked else notes.revoked
        notes.retired += news.retired
        notes.read_to |= news.read_to
        if any(files.values()) or self._config.kind == "phone":  # a box calls every few seconds
            self._save()

    def _save(self) -> None:
        self._file.write(msgspec.msgpack.encode(self._notes))

    async def _fetch_edition(self, path: Path) -> None:
        await in_thread(self._keep_edition, await in_thread(self._copies.call, "edition"), path)

    def _keep_edition(self, content: bytes, path: Path) -> None:
        """It is checked whole, since the service's own file may have been half written."""
        draft, unpacked = path.with_suffix(".fetched"), path.with_suffix(".map")
        try:
            write_over(draft, content)
            roots = Credentials.load(self._folder).authorities
            if (edition := verify_edition(roots, signed_in(draft) or b"")) is None:
                raise Unavailable("the service's edition is not signed by a trusted authority")
            if path == self._config.map and not (edition.map and edition.calendar):
                raise Unavailable("the service's edition must have both a map and a calendar")
            if edition.map:
                install(draft, edition.map, unpacked)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)
            unpacked.unlink(missing_ok=True)
