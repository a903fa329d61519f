"""A node's side of the enrolment service: it enrols from a token, and then keeps itself up to date.

All that it is told goes into its credentials' folder, as if an operator had copied it there.

It calls when the service has told it to, but by half-way to its certificate's end at the latest. It
also calls, ever less often, for as long as it is lapsed or refused, or reaches no hub.
"""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import Final

import msgspec

from hivewise.api.enrolment import MARK, PROOF, Application, News, Visit, checksum
from hivewise.api.errors import HivewiseError, NotAllowed, Unavailable
from hivewise.files.table import FileError
from hivewise.maps.body import install
from hivewise.node.config import FIRST_EDITION_FILE, SEEDS_FILE, Config, ConfigError, given_seeds
from hivewise.node.device import Device
from hivewise.node.fetching import Copies
from hivewise.node.runtime.kept import KeptFile
from hivewise.node.threads import in_thread
from hivewise.pki.certs import Credentials
from hivewise.pki.disk import sync_folder, write_over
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
_LOST_S: Final = 10.0
"""A phone that has reached no hub for so long asks the service where they are."""
_MOST_REGISTERS: Final = 32
_MOST_ORPHANS: Final = 7
"""These two keep a visit within the size that the service takes."""
_HUNG_S: Final = 3.0
"""A running node waits so long for its disk to take the news."""
_FAILURES: Final = (HivewiseError, CertificateError, FileError, OSError)

_log = logging.getLogger(__name__)


class _Notes(msgspec.Struct):
    """Losing them costs a longer reply at the next visit, and a witness to the service's marks."""

    visited_at: float = 0.0
    due_at: float = 0.0
    life_s: int = 0
    revoked: int = 0
    read_to: dict[str, int] = {}
    retired: list[bytes] = []
    """The lists that the node has yet to take."""
    taken: int | None = None
    """How many retired keys the node knew of once it had taken the rest."""

    def add_retired(self, news: News) -> None:
        self.retired = list(dict.fromkeys(self.retired + news.retired))
        others = [each for each in self.read_to.items() if each[0] not in news.read_to]
        self.read_to = dict([*others, *news.read_to.items()][-_MOST_REGISTERS:])


def _marks_in(read_to: dict[str, int]) -> dict[str, int]:
    return {key: count for key, count in read_to.items() if key.startswith(MARK)}


class Enrolling:
    def __init__(self, config: Config) -> None:
        self._config, self._folder = config, config.credentials
        self._copies = Copies(config.enrolment_urls, config.enrolment_trust)
        self._file = KeptFile(config.data / "enrolment", stale_is_useful=True)
        saved = self._file.load()
        self._notes = msgspec.msgpack.decode(saved, type=_Notes) if saved else _Notes()
        self._orphans: list[bytes] = []
        self._for_good: int | None = None
        self._writing: asyncio.Future[None] | None = None
        self._has_checked_lists = False
        self._replies, self._is_unanswered, self._lost_since = (0, 0), False, inf
        self._woken, self._is_visiting = asyncio.Event(), False

    async def prepare(self) -> None:
        """Fetches what the node cannot start without. If it has all that, it calls nobody."""
        config, folder = self._config, self._folder
        if not (folder / CERTIFICATE_FILE).exists():
            if not (self._token() and (folder / KEY_FILE).exists()):
                raise ConfigError(
                    f"this device is not enrolled: run `hivewise ca key {folder}`, and put a token"
                    f" for that key in {folder / TOKEN_FILE}"
                )
            await self._visit(self._token())
        elif not (config.seeds or given_seeds(config)):
            await self._visit(self._token())
        if config.map == folder / FIRST_EDITION_FILE and not config.map.exists():
            await self._fetch_edition(config.map)

    @asynccontextmanager
    async def keeping(self, device: Device) -> AsyncIterator[None]:
        # A box has marks to show, in case the service has been restored meanwhile.
        if self._config.kind == "fog" or device.peering.credentials.identity.lacks_pseudonym:
            self._notes.due_at = 0.0
        device.enrolment_due_in_s = lambda: (
            0.0 if self._is_visiting else self._due_in_s(device.peering.credentials)
        )
        device.try_enrolment_now = self._woken.set
        task = asyncio.create_task(self._keep(device))
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _keep(self, device: Device) -> None:
        retry_s, retry_at, tried, peering = 0.0, -inf, "", device.peering
        while True:
            token = self._token()
            is_out = not peering.admitted or self._is_lost(device)
            if self._woken.is_set() or (token and token != tried):
                retry_s, retry_at, tried = 0.0, -inf, token
                self._woken.clear()
            await self._take_retired(device)
            wait_s = retry_at - time.monotonic()
            if not (token or is_out or peering.service_failure):
                retry_s, wait_s = 0.0, self._due_in_s(peering.credentials)
            if wait_s > 0:
                with suppress(TimeoutError):
                    async with asyncio.timeout(min(wait_s, _CLOCK_CHECK_S)):
                        await self._woken.wait()
                continue
            await self._try_to_visit(device)
            is_urgent = self._config.kind == "fog" or peering.credentials.expires_at < time.time()
            longest_s = _URGENT_RETRY_S if is_urgent else _RETRY_S
            # Often enough that the end of an outage is noticed within the certificate's life.
            retry_s = min(2 * retry_s or 0.5, (self._notes.life_s or inf) / 30, longest_s)
            retry_at = time.monotonic() + retry_s * random.uniform(0.5, 1)

    def _due_in_s(self, own: Credentials) -> float:
        notes, now = self._notes, time.time()
        half_way = notes.visited_at + max((own.expires_at - notes.visited_at) / 2, 0.5)
        return min(notes.due_at, half_way) - now if notes.visited_at <= now else 0.0

    def _is_lost(self, device: Device) -> bool:
        """A box is never taken to be, since it calls often anyway."""
        if self._config.kind == "fog" or (router := device.desk.router) is None:
            self._lost_since = inf
            return False
        replies, before = device.desk.replies, self._replies
        failed = sum(n for (_, why), n in replies.items() if why in ("no_route", "timeout"))
        self._replies = failed, replies.total() - failed
        if self._replies != before:
            self._is_unanswered = self._replies[1] == before[1]
        with device.driver:
            routed = router.status()
        seeks_a_hub = not (routed.settled or routed.neighbours)
        if routed.ready and not (seeks_a_hub or routed.shared_s or self._is_unanswered):
            self._lost_since = inf
        elif self._lost_since == inf:  # at random, since a whole city may lose its hubs at once
            self._lost_since = time.monotonic() + random.uniform(0, _LOST_S)
        return time.monotonic() > self._lost_since + _LOST_S

    async def _try_to_visit(self, device: Device) -> None:
        peering, failure, self._is_visiting = device.peering, "", True
        try:
            await self._bring_up_to_date(device)
        except _FAILURES as error:
            if (failure := f"the enrolment service: {error}") != peering.service_failure:
                _log.warning("%s", failure)
        else:
            left_s = peering.credentials.expires_at - time.time()
            if not peering.admitted or left_s < self._notes.life_s / 2 or self._lost_since < inf:
                self._copies.pass_over()  # this one may have a wrong clock, or old files
            self._is_unanswered = False
        peering.service_failure, self._is_visiting = failure, False

    async def _bring_up_to_date(self, device: Device) -> None:
        try:
            await self._apply(await self._visit(token := self._token(), device), device)
        except (NotAllowed, Unavailable):
            if token:  # it must not stand in the way of a renewal
                with suppress(NotAllowed, Unavailable):
                    await self._apply(await self._visit("", device), device)
            raise

    async def _apply(self, news: News, device: Device) -> None:
        if news.certificate or news.revoked:
            await device.peering.reload_credentials()
        # A phone gets its editions from the hubs, which send only what has changed.
        if device.peering.may_relay and news.edition > device.editions.held.number:
            await self._fetch_edition(self._folder / EDITION_FILE)
            await device.editions.take_given()

    async def _take_retired(self, device: Device) -> None:
        if (wire := device.peering.wire) is None:
            return
        notes, known = self._notes, wire.revocations
        if not self._has_checked_lists:
            # The node saves its lists a little later than these notes, or may have lost them.
            if notes.taken is None or known.retired_count < notes.taken:
                notes.due_at = 0.0 if notes.read_to or notes.taken else notes.due_at
                notes.read_to = _marks_in(notes.read_to)
            self._has_checked_lists, notes.taken = True, known.retired_count
        if notes.retired:
            for signed in notes.retired:
                with device.driver:
                    known.accept(signed)
                await asyncio.sleep(0)
            notes.retired, notes.taken = [], known.retired_count
            with suppress(TimeoutError):
                await self._on_disk(self._save, _HUNG_S)
        self._orphans = known.orphans(_MOST_ORPHANS * (self._config.kind == "fog"), self._for_good)

    async def _visit(self, token: str, device: Device | None = None) -> News:
        """A running device goes by the news even if its disk will not take them."""
        key = (self._folder / KEY_FILE).read_bytes()
        certificate, notes = self._folder / CERTIFICATE_FILE, self._notes
        if token:
            held = certificate.read_bytes() if certificate.exists() else b""
            application = Application(token, make_request(key, "new"), held)
            try:
                reply = await in_thread(self._copies.call, "enrol", application)
            except NotAllowed:
                if certificate.exists():
                    self._use_up(token)
                raise
        else:
            proof = sign(load_key(key), PROOF, None)
            visit = Visit(
                certificate.read_bytes(), proof, notes.revoked, notes.read_to, self._orphans
            )
            reply = await in_thread(self._copies.call, "renew", visit)
        try:
            news = msgspec.json.decode(reply, type=News)
        except msgspec.DecodeError:
            raise Unavailable(f"{self._copies.urls[0]} is not an enrolment service") from None
        files, checked = await in_thread(self._files_in, key, news)
        notes.add_retired(news)
        if device:
            await device.peering.take_seeds(tuple(news.seeds))
        try:
            await self._on_disk(partial(self._write, files, news), _HUNG_S if device else None)
        except OSError:
            if device and checked:
                device.peering.take_credentials(checked)
            raise
        self._use_up(token)
        return news

    async def _on_disk(self, write: Callable[[], None], within_s: float | None) -> None:
        """One at a time. Raises `TimeoutError` while the disk hangs."""
        if self._writing is None or self._writing.done():
            self._writing = in_thread(write)
            self._writing.add_done_callback(asyncio.Future.exception)  # it may fail too late
            await asyncio.wait([self._writing], timeout=within_s)
        if not self._writing.done():
            raise TimeoutError(f"a write to {self._folder} does not end")
        self._writing.result()

    def _token(self) -> str:
        with suppress(OSError):
            return (self._folder / TOKEN_FILE).read_text("utf-8-sig", "replace").strip()
        return ""

    def _use_up(self, token: str) -> None:
        """The app may have written another meanwhile."""
        if token and token == self._token():
            (self._folder / TOKEN_FILE).unlink()

    def _files_in(self, key: bytes, news: News) -> tuple[dict[str, bytes], Credentials | None]:
        """They are checked, since a node must not be left with files that it cannot start from."""
        folder = self._folder
        files = {
            CERTIFICATE_FILE: news.certificate,
            AUTHORITY_FILE: b"" if (folder / CERTIFICATE_FILE).exists() else news.authority,
            REVOKED_FILE: news.revoked,
        }
        contents = (content or (folder / name).read_bytes() for name, content in files.items())
        return files, Credentials.from_pem(key, *contents) if any(files.values()) else None

    def _write(self, files: dict[str, bytes], news: News) -> None:
        """The certificate goes last, since a node that has one counts as enrolled."""
        folder, notes = self._folder, self._notes
        seeds = files[SEEDS_FILE] = "\n".join(news.seeds).encode()
        with suppress(FileNotFoundError):
            files[SEEDS_FILE] *= seeds != (folder / SEEDS_FILE).read_bytes()
        for name, content in reversed(files.items()):
            if content:
                write_over(folder / name, content)
        self._for_good = news.for_good
        notes.visited_at, notes.life_s = time.time(), news.life_s
        notes.due_at = notes.visited_at + news.again_s * random.uniform(1, 1.1)
        notes.revoked = checksum(news.revoked) if news.revoked else notes.revoked
        # A box calls every few seconds, so it saves only what it cannot be told again.
        if any(files.values()) or _marks_in(news.read_to) or self._config.kind == "phone":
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
            sync_folder(path.parent)
        finally:
            draft.unlink(missing_ok=True)
            unpacked.unlink(missing_ok=True)
