"""The HTTP API: who may call, how a request is decoded, and what each error becomes."""

import asyncio
import hmac
import logging
import ssl
import time
from collections.abc import Collection, Iterator
from contextlib import AsyncExitStack, contextmanager, nullcontext, suppress
from functools import partial
from importlib import import_module
from math import ceil
from pathlib import Path
from typing import TYPE_CHECKING, Final

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from hivewise.api import stream
from hivewise.api.encoding import FOLDER_HEADER, ITEMIZE_HEADER, Failure
from hivewise.api.errors import BadRequest, NotAllowed, Unavailable
from hivewise.node.config import ConfigError, PublicApi, join_address, split_address
from hivewise.node.device import Device
from hivewise.node.extras import extra
from hivewise.node.folder import Folder
from hivewise.node.http import bodies, openapi, receiving
from hivewise.node.http.access import BadToken, TooOften
from hivewise.node.http.calls import CALLS, SHORT_BODY_BYTES, Call
from hivewise.node.http.connections import Connection, Listener, connection_of
from hivewise.node.http.deadline import arrival
from hivewise.node.http.dispatch import STATUSES, failure_of, from_body, from_query, written
from hivewise.node.http.origins import allow_origins, checked_origins
from hivewise.node.http.proxies import is_proxied
from hivewise.node.runtime.ask_stream import AskStream
from hivewise.node.threads import in_thread

if TYPE_CHECKING:
    from hivewise.node.http.ask_tokens import AskTokens

MAX_UPLOADS: Final = 4
"""Long bodies that are read and held at once. Others wait their turn, unread."""
_WRITE_BYTES: Final = 256 << 10


def _is_well_formed(record: logging.LogRecord) -> bool:
    """The error for a malformed request quotes it, and so a question, a token or a ride."""
    error = record.exc_info[1] if record.exc_info else None
    return not isinstance(error, (HttpProcessingError, web.RequestPayloadError))


_log = logging.getLogger(__name__)
_log.addFilter(_is_well_formed)


class Server:
    """One listener. Without the owner's token it is public, and serves questions alone."""

    def __init__(self, device: Device, ask_token: str, token: str | None = None) -> None:
        self._device = device
        self._ask_token = ask_token
        self._token = token
        self._streams: set[AskStream] = set()
        self._uploads = asyncio.Semaphore(MAX_UPLOADS)
        self._folder = Folder(device.config.data).identity()
        self._listener: Listener | None = None
        self._origins: Collection[str] = ()
        self._signed: AskTokens | None = None
        self._metrics_token = None if token else Folder(device.config.data).token("metrics-token")

    def admit_riders(self, origins: Collection[str], token_keys: Path | None) -> None:
        """Before `listen`: the web pages that may call, and the keys that sign ask tokens."""
        self._origins = checked_origins(origins)
        if token_keys is not None:
            with extra("tokens", "public_api.token_keys"):
                from hivewise.node.http.ask_tokens import AskTokens
            self._signed = AskTokens(token_keys)

    async def listen(
        self, bind: str, closing: AsyncExitStack, tls: ssl.SSLContext | None = None
    ) -> str:
        """Returns its URL."""
        app = web.Application(middlewares=[_known_to_its_connection, _errors_as_json])
        if self._origins:
            allow_origins(app, self._origins, {call.path for call in CALLS if call.public})
        for call in CALLS:
            app.router.add_route(call.method, call.path, self._handler(call))
        app.router.add_get(stream.PATH, self._stream)
        app.router.add_get("/healthz", self._health)
        app.router.add_get("/readyz", self._readiness)
        app.router.add_get("/metrics", self._metrics)
        app.router.add_get("/openapi.json", self._openapi)
        app.on_shutdown.append(self._close_streams)
        runner = web.AppRunner(
            app, access_log=None, logger=_log, shutdown_timeout=1.0, auto_decompress=False
        )
        await runner.setup()
        closing.push_async_callback(runner.cleanup)
        assert runner.server is not None
        listener = Listener(split_address(bind), runner.server, tls)
        closing.callback(listener.close)
        self._listener = listener
        self._device.peering.reopen_listeners.append(listener.reopen)
        return f"{'https' if tls else 'http'}://{join_address(*listener.socket.getsockname()[:2])}"

    def reload_certificate(self, public: PublicApi) -> None:
        """Into a new context, since loading a bad pair into the one in use would break it."""
        assert self._listener is not None
        try:
            self._listener.tls = tls_context(public)
        except ConfigError as error:
            raise ConfigError(f"{error}; the listener keeps its old certificate") from None
        finally:  # a bad certificate must not keep a leaked key in force
            if self._signed is not None:
                self._signed.reload()

    @contextmanager
    def _admitted(self, request: web.Request, *, public: bool) -> Iterator[Connection]:
        self._check_token(request, public=public, charge=True)
        if request.headers.get(FOLDER_HEADER, self._folder) != self._folder:
            raise Unavailable(
                f"the node at {request.host} runs from another data folder, of which this config's"
                " may be a copy; this config's node is not running"
            )
        if (connection := connection_of(request)) is None:
            raise Unavailable("the caller has gone")
        connection.begin_call()
        try:
            yield connection
        finally:
            connection.end_call()

    def _check_token(self, request: web.Request, *, public: bool, charge: bool = False) -> bool:
        """Returns whether the caller is the device's owner, on this machine."""
        proxied = self._token is None or is_proxied(request)
        if proxied and not public:
            raise NotAllowed("this call is refused from any other machine, and through a proxy")
        if token := _bearer(request):
            matches = partial(hmac.compare_digest, token)
            if self._token is not None and matches(self._token):
                return not proxied
            if matches(self._ask_token):
                if public:
                    return False
                raise NotAllowed("the ask-only token allows only questions")
            if self._signed is not None and public and "." in token:
                claims = self._signed.check(token)
                if request.path == stream.PATH:  # it would outlast the token, and escape its limit
                    raise NotAllowed("a signed token allows no stream; use /v1/ask or /v1/trip")
                if charge:
                    self._signed.charge(claims, time.monotonic())
                return False
        raise BadToken(
            "send 'Authorization: Bearer TOKEN', with a token from the node's data folder"
        )

    def _handler(self, call: Call) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            device = self._device
            with self._admitted(request, public=call.public) as connection:
                if call.public:
                    return await self._answer(call, request)
                async with self._uploads if _is_upload(call, request) else nullcontext():
                    argument = await _argument(call, request, device)
                    # Its app may since have made a later call, which this one would undo.
                    # Nothing waits between this look and the device's queue.
                    if await connection.has_hung_up(request):
                        raise Unavailable("the caller has gone")
                    result = await call.handle(device, argument)
            if isinstance(result, msgspec.Raw):
                return await _send_in_pieces(request, memoryview(result))
            return _json(result)

        return handle

    async def _answer(self, call: Call, request: web.Request) -> web.StreamResponse:
        arrived, by_rider = arrival(request.transport), self._check_token(request, public=True)
        argument = await _argument(call, request, self._device)
        response = _json(await call.handle(self._device, argument, arrived, by_rider))
        response.headers[stream.HELD_HEADER] = _held(arrived)
        return response

    async def _stream(self, request: web.Request) -> web.StreamResponse:
        with self._admitted(request, public=True) as connection:
            await self._serve_stream(request, connection)
        return web.Response()

    async def _serve_stream(self, request: web.Request, connection: Connection) -> None:
        transport = request.transport
        if transport is None or request.headers.get("Upgrade") != stream.UPGRADE:
            raise BadRequest(f"this node's stream needs 'Upgrade: {stream.UPGRADE}'")
        if connection.input_has_ended:
            raise BadRequest("a stream needs a connection that is open both ways")
        asks = AskStream(self._device.desk, self._check_token(request, public=True))
        asks.on_use = connection.begin_call
        transport.set_protocol(asks)
        asks.connection_made(transport)
        transport.write(
            f"HTTP/1.1 101 Switching Protocols\r\n"
            f"Connection: Upgrade\r\nUpgrade: {stream.UPGRADE}\r\n"
            f"{stream.HELD_HEADER}: {_held(arrival(transport))}\r\n"
            f"{stream.CLOCK_HEADER}: {time.monotonic()}\r\n\r\n".encode()
        )
        self._streams.add(asks)
        try:
            await asks.closed.wait()
        finally:
            self._streams.discard(asks)
            connection.connection_lost(None)  # the transport now reports only to `asks`

    async def _close_streams(self, _: web.Application) -> None:
        for asks in self._streams:
            asks.transport.close()

    async def _health(self, _: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _readiness(self, _: web.Request) -> web.Response:
        ready = self._device.status().ready
        return (
            web.Response(text="ready\n") if ready else web.Response(text="not ready\n", status=503)
        )

    async def _metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        for_owner = False
        if self._metrics_token is None:
            with suppress(NotAllowed):
                for_owner = self._check_token(request, public=True)
        elif not hmac.compare_digest(_bearer(request), self._metrics_token):
            raise BadToken("/metrics needs the metrics-token from the node's data folder")
        elif (connection := connection_of(request)) is not None:
            connection.begin_call()  # it is no stranger, so it may stay open between scrapes
            connection.end_call()
        with extra("metrics", "/metrics"):  # at the first scrape, since most nodes never have one
            metrics = await in_thread(import_module, "hivewise.node.http.metrics")
        return web.Response(body=metrics.render(self._device, for_owner), headers=headers)

    async def _openapi(self, _: web.Request) -> web.Response:
        return web.Response(body=openapi.document(), content_type="application/json")


def tls_context(public: PublicApi) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(public.certificate, public.key, password="")
    except OSError as error:
        raise ConfigError(
            f"public_api: cannot use {public.certificate} with {public.key}: {error}"
        ) from None
    return context


def _bearer(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" and token.isascii() else ""


def _is_upload(call: Call, request: web.Request) -> bool:
    if call.max_body_bytes <= SHORT_BODY_BYTES or not request.body_exists:
        return False
    size = None if "Content-Encoding" in request.headers else request.content_length
    return size is None or size > bodies.PIECE_BYTES


def _held(arrived: float) -> str:
    return f"{time.monotonic() - arrived:.4f}"


async def _argument(call: Call, request: web.Request, device: Device) -> object:
    if call.method != "GET" and request.query_string:
        raise BadRequest(
            f"{call.method} {call.path} takes nothing in the query string, but got"
            f" {request.query_string[:60]!r}; put it in the JSON body"
        )
    if call.method == "GET":
        return from_query(call, request.query.items())
    pieces = receiving.pieces(request, call.max_body_bytes)
    return await from_body(call, pieces, device, itemize=ITEMIZE_HEADER in request.headers)


async def _send_in_pieces(request: web.Request, body: memoryview) -> web.StreamResponse:
    response = web.StreamResponse()
    response.content_type, response.content_length = "application/json", len(body)
    with suppress(ConnectionError):
        await response.prepare(request)
        for start in range(0, len(body), _WRITE_BYTES):
            await response.write(body[start : start + _WRITE_BYTES])
            await asyncio.sleep(0)
    return response


@web.middleware
async def _known_to_its_connection(request: web.Request, handler: Handler) -> web.StreamResponse:
    if (connection := connection_of(request)) is not None:
        connection.serve(request)
    return await handler(request)


@web.middleware
async def _errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPClientError as error:
        return _json(Failure(error.text or error.reason), error.status)
    except tuple(STATUSES) as error:
        status, failure = failure_of(error, request.method, request.path)
        response = _json(failure, status)
        if status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        elif isinstance(error, TooOften):
            response.headers["Retry-After"] = str(ceil(error.wait_s))
        return response


def _json(value: object, status: int = 200) -> web.Response:
    return web.Response(body=written(value) + b"\n", status=status, content_type="application/json")
