"""The enrolment service on HTTP. It follows its own files, and its other copies."""

import asyncio
import hmac
import logging
import sqlite3
import ssl
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Final, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from hivewise.api.enrolment import Application, Failure, Visit
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.register import PAGE, Phone, Register
from hivewise.pki.delegation import DELEGATION_FILE, SERVICE_KEY_FILE, TOKEN_SECRET_FILE
from hivewise.pki.edition import EDITION_FILE
from hivewise.pki.identity import CertificateError
from hivewise.pki.stamps import stamp_of

MAX_REQUEST_BYTES: Final = 16_384
_LOOK_S: Final = 0.5
"""How often it looks at its files, and asks each other copy for news."""

_Result = TypeVar("_Result")
_log = logging.getLogger(__name__)


class Service:
    def __init__(self, folder: Path, seeds: tuple[str, ...], life_s: int) -> None:
        if not (folder / SERVICE_KEY_FILE).exists():
            raise CertificateError(f"{folder} has no {SERVICE_KEY_FILE}; see `ca delegate`")
        self._folder, self._register = folder, Register(folder)
        self._read_files = partial(Issuer, folder, self._register, seeds, life_s)
        self._stamps, self._issuer = self._stamp_files(), self._read_files()
        self._issuer.retire_the_revoked()
        self._register.commit()
        self._waiting: list[tuple[Callable[[], Any], asyncio.Future[Any]]] = []

    def app(
        self, copies: Sequence[str] = (), trust: ssl.SSLContext | bool = True
    ) -> web.Application:
        async def background(_: web.Application) -> AsyncIterator[None]:
            connector = aiohttp.TCPConnector(ssl=trust)
            timeout = aiohttp.ClientTimeout(10)
            async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
                jobs: dict[str, Callable[[], Any]] = {
                    f"follow {url}": partial(self._follow, session, url) for url in copies
                }
                jobs["take the new files"] = self._take_files
                tasks = [asyncio.create_task(_repeat(*each)) for each in jobs.items()]
                yield
                for task in tasks:
                    task.cancel()

        app = web.Application(client_max_size=MAX_REQUEST_BYTES)
        app.router.add_post("/v1/enrol", partial(self._call, Application, Issuer.enrol))
        app.router.add_post("/v1/renew", partial(self._call, Visit, Issuer.renew))
        app.router.add_post("/v1/signed", self._signed)
        app.router.add_get("/v1/edition", self._edition)
        app.router.add_get("/healthz", self._health)
        app.cleanup_ctx.append(background)
        return app

    async def _call(
        self, form: Any, decide: Callable[[Issuer, Any], object], request: web.Request
    ) -> web.Response:
        try:
            asked = msgspec.json.decode(await request.read(), type=form)
            return _reply(await self._durably(lambda: decide(self._issuer, asked)))
        except (msgspec.DecodeError, UnicodeDecodeError, OverflowError) as error:
            return _reply(Failure(f"malformed request: {error}"), 400)
        except (NotAllowed, CertificateError) as error:
            return _reply(Failure(str(error)), 403)
        except sqlite3.Error as error:
            _log.error("cannot write the register: %s", error)
            return _reply(Failure(f"the service cannot write its register: {error}"), 503)

    def _durably(self, work: Callable[[], _Result]) -> asyncio.Future[_Result]:
        """Its result comes once its changes are on the disk. All that wait share one commit."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self._work)
        self._waiting.append((work, done := loop.create_future()))
        return done

    def _work(self) -> None:
        batch, self._waiting = [each for each in self._waiting if not each[1].done()], []
        results = []
        try:
            for work, done in batch:
                try:
                    results.append((done, work()))
                except sqlite3.Error:
                    raise
                except Exception as error:
                    done.set_exception(error)
            self._register.commit()
        except sqlite3.Error as error:
            for _, done in batch:
                if not done.done():
                    done.set_exception(error)
            self._register.roll_back()
        else:
            for done, result in results:
                done.set_result(result)

    async def _edition(self, _: web.Request) -> web.StreamResponse:
        return web.FileResponse(self._folder / EDITION_FILE)

    async def _health(self, _: web.Request) -> web.Response:
        return _reply({"delegation": self._issuer.given.number})

    # Its files

    def _stamp_files(self) -> list[str]:
        files = DELEGATION_FILE, EDITION_FILE, TOKEN_SECRET_FILE
        return [stamp_of(self._folder / file) for file in files]

    async def _take_files(self) -> None:
        if (stamps := self._stamp_files()) != self._stamps:
            issuer = await asyncio.to_thread(self._read_files)
            if issuer.given.number < self._issuer.given.number:
                raise CertificateError(f"this {DELEGATION_FILE} is older than the one in force")
            self._issuer = issuer
            await self._durably(issuer.retire_the_revoked)
            self._stamps = stamps
            _log.info("took %s %d", DELEGATION_FILE, issuer.given.number)

    # Its copies

    async def _signed(self, request: web.Request) -> web.Response:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(given, f"Bearer {self._issuer.password}".encode()):
            return _reply(Failure("only a copy of this service may read that"), 403)
        own, after = self._register.id, self._register.after
        return await self._call(
            dict[str, int], lambda _, read_to: (own, after(read_to.get(own, 0))), request
        )

    async def _follow(self, session: aiohttp.ClientSession, url: str) -> None:
        headers = {"Authorization": f"Bearer {self._issuer.password}"}
        while True:
            read_to = self._register.read_to()
            async with session.post(f"{url}/v1/signed", json=read_to, headers=headers) as reply:
                reply.raise_for_status()
                copy, phones = msgspec.json.decode(await reply.read(), type=tuple[str, list[Phone]])
            if phones:
                await self._durably(partial(self._hear, copy, phones))
            if len(phones) < PAGE:
                return

    def _hear(self, copy: str, phones: list[Phone]) -> None:
        for phone in phones:
            self._issuer.hear(phone)
        self._register.note_read(copy, phones[-1].id)


async def _repeat(what: str, job: Callable[[], Any]) -> None:
    """A failure that lasts is logged once."""
    failure = ""
    while True:
        try:
            await job()
            failure = ""
        except (OSError, ValueError, aiohttp.ClientError, sqlite3.Error) as error:
            if failure != (failure := str(error) or "no reply"):
                _log.warning("cannot %s: %s", what, failure)
        await asyncio.sleep(_LOOK_S)


def _reply(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")
