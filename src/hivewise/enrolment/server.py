"""The enrolment service on HTTP. It follows its own files, its other copies, and the register of
any earlier service whose folder lies beside its own."""

import asyncio
import hmac
import logging
import os
import sqlite3
import ssl
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Final, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hivewise.api.enrolment import Application, Failure, Visit
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.gaps import REFUSAL, HasGap
from hivewise.enrolment.issuer import Issuer
from hivewise.enrolment.orders import Orders
from hivewise.enrolment.register import (
    PAGE,
    REGISTER_FILE,
    Marks,
    Phone,
    Register,
    beyond,
    phones_after,
)
from hivewise.links.authority import service_key_in
from hivewise.node.http.connections import connection_of
from hivewise.pki.delegation import DELEGATION_FILE, SERVICE_KEY_FILE, TOKEN_SECRET_FILE
from hivewise.pki.edition import EDITION_FILE
from hivewise.pki.identity import CertificateError
from hivewise.pki.stamps import birth_of, stamp_of

MAX_REQUEST_BYTES: Final = 16_384
_CHUNK_BYTES: Final = 65_536
_HAS_GAPS: Final = "Hivewise-Has-Gaps"
"""A header, which is all that a copy of 0.9.0 goes by."""
_WANTS_MARKS: Final = "marks"
_RUN_OF: Final = "run of "
"""Keys in a copy's request, beside how far it has read. A copy of 0.9.0 passes over them."""
_LAG_S: Final = 2.0
"""A hub may bring word of an enrolment at another copy so much sooner than that copy does."""
_MARKS_FOR_OLD_COPIES: Final = 32
"""As many as a hub can repeat."""
_HEAD_START_S: Final = 3.0
_LOOK_S: Final = 0.5
"""How often it looks at its files, and asks each other copy for news."""

_Result = TypeVar("_Result")
_log = logging.getLogger(__name__)


class _Page(msgspec.Struct, array_like=True):
    """What one copy reads from another. One of 0.9.0 gives and takes only the first two."""

    copy: str
    phones: list[Phone]
    run: int = 0
    marks: Marks = {}
    missing: Marks = {}
    was_emptied: bool | None = None


class Service:
    def __init__(self, folder: Path, seeds: tuple[str, ...], life_s: int) -> None:
        if not (folder / SERVICE_KEY_FILE).exists():
            raise CertificateError(f"{folder} has no {SERVICE_KEY_FILE}; see `ca delegate`")
        self._folder, self._register = folder, Register(folder)
        self._make_issuer = partial(Issuer, folder, self._register, seeds, life_s)
        self._stamps, self._issuer = self._stamp_files(), self._make_issuer()
        self._followed: Orders | None = None
        """The last orders whose retirements are on the disk."""
        self._tried, self._taking = self._stamps, asyncio.Lock()
        self._failures: dict[str, str] = {}
        self._lag_s, self._only_lags = 0.0, False
        self._waiting: list[tuple[Callable[[], Any], asyncio.Future[Any]]] = []

    def app(
        self, copies: Sequence[str] = (), trust: Callable[[], ssl.SSLContext | bool] = lambda: True,
        more_jobs: dict[str, Callable[[], Any]] | None = None,
    ) -> web.Application:  # fmt: skip
        async def background(_: web.Application) -> AsyncIterator[None]:
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(10)) as session:
                jobs = self._local_jobs()
                with suppress(TimeoutError):  # ahead of the callers, who may be revoked
                    async with asyncio.timeout(_HEAD_START_S):
                        for what, job in jobs.items():
                            await self._try(what, job)
                for url in copies:
                    jobs[f"follow {url}"] = partial(self._follow, session, url, trust)
                    jobs["catch up"] = self._watch_lag
                jobs |= more_jobs or {}
                tasks = [asyncio.create_task(self._repeat(*each)) for each in jobs.items()]
                yield
                for task in tasks:
                    task.cancel()

        self._lag_s = _LAG_S * bool(copies)
        app = web.Application(client_max_size=MAX_REQUEST_BYTES, middlewares=[_whole])
        app.router.add_post("/v1/enrol", partial(self._call, Application, Issuer.enrol))
        app.router.add_post("/v1/renew", partial(self._call, Visit, Issuer.renew))
        app.router.add_post("/v1/signed", self._signed)
        app.router.add_get("/v1/edition", self._edition)
        app.router.add_get("/healthz", self._health)
        app.cleanup_ctx.append(background)
        return app

    def _local_jobs(self) -> dict[str, Callable[[], Any]]:
        jobs: dict[str, Callable[[], Any]] = {
            "take the new files": self._take_files,
            "save the revoked phones' keys": self._follow_orders,
        }
        earlier = self._issuer.given.earlier
        for register in (
            self._folder.absolute().parent.glob(f"*/{REGISTER_FILE}") if earlier else ()
        ):
            if service_key_in(folder := register.parent) in earlier:
                jobs[f"learn the phones in {register}"] = partial(self._take_over, folder)
        if earlier and len(jobs) == 2 and not self._register.after(0):
            _log.warning(
                "no earlier service's folder lies beside %s. Until a phone enrols here, revoking "
                "it leaves its deposits to lapse",
                self._folder,
            )
        return jobs

    async def _repeat(self, what: str, job: Callable[[], Any]) -> None:
        while True:
            await self._try(what, job)
            await asyncio.sleep(_LOOK_S)

    async def _try(self, what: str, job: Callable[[], Any]) -> None:
        """A failure that lasts is logged once."""
        try:
            await job()
            self._failures.pop(what, None)
        except (OSError, ValueError, aiohttp.ClientError, sqlite3.Error) as error:
            if self._failures.get(what) != (why := f"cannot {what}: {str(error) or 'no reply'}"):
                _log.warning("%s", why)
            self._failures[what] = why

    async def _call(
        self, form: Any, decide: Callable[[Issuer, Any], object], request: web.Request
    ) -> web.Response:
        try:
            asked = msgspec.json.decode(await request.read(), type=form)
            if form is Application and (
                self._taking.locked() or self._stamp_files() != self._tried
            ):
                # A key that came just after a revocation must not count as one from before it.
                await self._try("take the new files", self._take_files)
            if form is Visit and (asked.orphans or asked.read_to):
                with suppress(sqlite3.Error):
                    return _reply(await self._durably(lambda: decide(self._issuer, asked)))
                # A full disk must not keep the news from a box.
                asked.orphans, asked.read_to = [], self._issuer.gaps.without_own(asked.read_to)
            try:
                return _reply(await self._durably(lambda: decide(self._issuer, asked)))
            except HasGap:
                if not await self._catches_up():
                    raise
            enrol = partial(self._issuer.enrol, asked, has_caught_up=True)
            return _reply(await self._durably(enrol))
        except (msgspec.DecodeError, UnicodeDecodeError, OverflowError) as error:
            return _reply(Failure(f"malformed request: {error}"), 400)
        except (NotAllowed, CertificateError) as error:
            return _reply(Failure(str(error)), 403)
        except sqlite3.Error as error:
            _log.error("cannot write the register: %s", error)
            return _reply(Failure(f"the service cannot write its register: {error}"), 503)

    async def _catches_up(self) -> bool:
        """With what it has heard of by now. While the other copies are busy, there is ever more."""
        gaps = self._issuer.gaps
        wanted = gaps.missing()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._lag_s):
                while self._register.was_emptied or gaps.lacking(wanted):
                    await asyncio.sleep(_LOOK_S / 10)
                return True
        return False

    async def _watch_lag(self) -> None:
        """For `/healthz`, which must answer at once."""
        self._only_lags = await self._catches_up()

    def _durably(self, work: Callable[[], _Result]) -> asyncio.Future[_Result]:
        """Its result comes once its changes are on the disk. All that wait share one commit."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_soon(self._work)
        self._waiting.append((work, done := loop.create_future()))
        return done

    def _work(self) -> None:
        batch, self._waiting = [each for each in self._waiting if not each[1].done()], []
        self._commit_together(batch)

    def _commit_together(self, batch: list[tuple[Callable[[], Any], asyncio.Future[Any]]]) -> None:
        results = []
        try:
            for work, done in batch:
                try:
                    results.append((done, work()))
                    if not self._register.has_begun:  # such as a hub's visit, which only reads
                        done.set_result(results.pop()[1])
                except sqlite3.Error:
                    raise
                except Exception as error:
                    done.set_exception(error)
            self._register.commit()
        except sqlite3.Error as error:
            self._register.roll_back()
            for work, done in [each for each in batch if not each[1].done()]:
                if len(batch) == 1:
                    done.set_exception(error)
                else:  # phones that cannot be written must not keep the news from a box
                    self._commit_together([(work, done)])
        else:
            for done, result in results:
                done.set_result(result)

    async def _edition(self, request: web.Request) -> web.StreamResponse:
        """A caller that stops reading comes to look idle, and is closed."""
        response = web.StreamResponse()
        try:
            file = (self._folder / EDITION_FILE).open("rb")
        except FileNotFoundError:
            return _reply(Failure("no edition has been published"), 404)
        with file, suppress(ConnectionError):
            left = response.content_length = os.fstat(file.fileno()).st_size
            if request.transport is not None:
                request.transport.set_write_buffer_limits(_CHUNK_BYTES)
            await response.prepare(request)
            while request.method == "GET" and (chunk := file.read(min(left, _CHUNK_BYTES))):
                left -= len(chunk)
                await response.write(chunk)
                _note_progress(request)
                await asyncio.sleep(0)
        return response

    async def _health(self, _: web.Request) -> web.Response:
        has_gap = bool(self._issuer.gaps) and not self._only_lags
        warnings = [*self._failures.values(), *[REFUSAL] * has_gap]
        return _reply({"delegation": self._issuer.given.number, "warnings": warnings})

    # Its files

    def _stamp_files(self) -> list[str]:
        files = DELEGATION_FILE, EDITION_FILE, TOKEN_SECRET_FILE
        return [stamp_of(self._folder / file) for file in files]

    async def _take_files(self) -> None:
        async with self._taking:
            self._tried = self._stamp_files()
            if self._tried != self._stamps:
                orders = await asyncio.to_thread(Orders, self._folder)
                if orders.is_behind(self._issuer.orders):
                    raise CertificateError(f"this {DELEGATION_FILE} is older than the one in force")
                self._issuer, self._stamps = self._make_issuer(orders=orders), self._tried
                _log.info("took %s %d", DELEGATION_FILE, orders.given.number)
                await self._try("save the revoked phones' keys", self._follow_orders)

    async def _follow_orders(self) -> None:
        if (issuer := self._issuer).orders is not self._followed:
            await self._durably(issuer.retiring.follow_orders)
            issuer.retiring.saved()
            self._followed = issuer.orders
            for warning in issuer.retiring.warnings():
                _log.warning("%s", warning)

    async def _take_over(self, folder: Path) -> None:
        source = birth_of(folder / REGISTER_FILE)  # empty once the operator has removed it
        while source and (phones := phones_after(folder, self._register.read_to().get(source, 0))):
            await self._durably(partial(self._hear, source, phones))

    # Its copies

    async def _signed(self, request: web.Request) -> web.Response:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(given, f"Bearer {self._issuer.password}".encode()):
            return _reply(Failure("only a copy of this service may read that"), 403)
        response = await self._call(dict[str, int], self._page, request)
        if self._issuer.gaps:
            response.headers[_HAS_GAPS] = "yes"
        return response

    def _page(self, issuer: Issuer, read_to: dict[str, int]) -> _Page | tuple[str, list[Phone]]:
        register = self._register
        row = read_to.get(register.id, 0)
        marks = register.marks()  # before the phones, since another process may add to both
        if _WANTS_MARKS not in read_to:
            issuer.gaps.hear(read_to)
            # A copy of 0.9.0 keeps only the last row of each page, under the page's name. So once
            # it has every phone, it is given the last again with each mark in the place of those.
            untold = beyond(dict(list(marks.items())[-_MARKS_FOR_OLD_COPIES:]), read_to)
            if untold and row and row == register.latest():
                name, count = untold.popitem()
                return name, [register.after(row - 1)[0]._replace(id=count)]
            return register.id, register.after(row)
        run, missing = register.last_run, issuer.gaps.missing()
        phones = register.after(register.kept_of(row, read_to.get(_RUN_OF + register.id, 0)))
        return _Page(register.id, phones, run, marks, missing, register.was_emptied)

    async def _follow(
        self, session: aiohttp.ClientSession, url: str, trust: Callable[[], ssl.SSLContext | bool]
    ) -> None:
        headers = {"Authorization": f"Bearer {self._issuer.password}"}
        register, gaps = self._register, self._issuer.gaps
        while True:
            read_to = register.read_to() | register.numbers(_RUN_OF) | {_WANTS_MARKS: 1}
            wanted, read_to = gaps.missing(), read_to | gaps.wanted()
            async with session.post(
                f"{url}/v1/signed", json=read_to, headers=headers, ssl=trust()
            ) as reply:
                reply.raise_for_status()
                page = msgspec.json.decode(await reply.read(), type=_Page)
            if page.was_emptied is None:  # it is of 0.9.0, whose marks name its rows
                page.was_emptied = _HAS_GAPS in reply.headers
                row = page.phones[-1].id if page.phones else read_to.get(page.copy, 0)
                page.marks = ({} if page.was_emptied else wanted) | {page.copy: row}
            is_news = beyond(page.marks, register.marks()) or gaps.is_news(page.missing)
            if page.phones or is_news or register.was_emptied:
                await self._durably(partial(self._take_page, page))
            if len(page.phones) < PAGE:
                return

    def _take_page(self, page: _Page) -> None:
        register = self._register
        if page.phones:
            self._hear(page.copy, page.phones)
            runs = register.numbers(_RUN_OF) | {_RUN_OF + page.copy: page.run}
            register.note_numbers(_RUN_OF, runs)
        if len(page.phones) < PAGE:
            register.add_marks(page.marks)
            self._issuer.gaps.expect(page.missing)
            # A copy that is empty may have lost its whole folder, and not know yet.
            if page.copy in register.read_to() and not page.was_emptied:
                register.refilled()

    def _hear(self, copy: str, phones: list[Phone]) -> None:
        for phone in phones:
            self._issuer.hear(phone)
        self._register.note_read(copy, phones[-1].id)


@web.middleware
async def _whole(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Until its whole request has come, a caller is a stranger, whom the listener soon closes."""
    if (connection := connection_of(request)) is not None:
        connection.serve(request)
    try:
        if request.transport is None:  # aiohttp would take a read for a bug, and log it
            raise ConnectionResetError
        await request.read()
    except (ConnectionError, web.RequestPayloadError):
        request.protocol.force_close()  # or aiohttp would read on, and log the same error
        return _reply(Failure("the request ends early"), 400)
    _note_progress(request)
    return await handler(request)


def _note_progress(request: web.Request) -> None:
    if (connection := connection_of(request)) is not None:
        connection.begin_call()
        connection.end_call()


def _reply(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")
