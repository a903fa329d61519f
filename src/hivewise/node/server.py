"""The HTTP API: who may call, how a request is decoded, and what each error becomes."""

import asyncio
import hmac
import logging
import ssl
import time
from contextlib import AsyncExitStack
from functools import partial
from typing import Final

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hivewise.api import stream
from hivewise.api.device import Failure
from hivewise.api.errors import BadRequest, NotAllowed, Unavailable
from hivewise.files.observations import parse_weather
from hivewise.links.certs import CertificateError
from hivewise.node import metrics, openapi
from hivewise.node.calls import CALLS, Call, Conflict
from hivewise.node.config import ConfigError, PublicApi, join_address, split_address
from hivewise.node.database import StoreError, StoreUnwritable
from hivewise.node.deadline import arrival
from hivewise.node.desk import AskStream
from hivewise.node.device import Device
from hivewise.node.pacer import CALLER_S

KEPT_ALIVE_S: Final = 60.0
MAX_BODY_BYTES: Final = 32 << 20
MAX_PUBLIC_BODY_BYTES: Final = 64 << 10

_log = logging.getLogger(__name__)


class _BadToken(NotAllowed):
    pass


_STATUSES: Final[dict[type[Exception], int]] = {
    Conflict: 409,
    BadRequest: 400,
    CertificateError: 400,
    ConfigError: 400,
    _BadToken: 401,
    NotAllowed: 403,
    Unavailable: 503,
    StoreUnwritable: 507,
    StoreError: 500,
}


class Server:
    """One listener. Without the owner's token it is public, and serves questions alone."""

    def __init__(self, device: Device, ask_token: str, token: str | None = None) -> None:
        self._device = device
        self._ask_token = ask_token
        self._token = token
        self._streams: set[AskStream] = set()

    async def listen(
        self, bind: str, closing: AsyncExitStack, tls: ssl.SSLContext | None = None
    ) -> str:
        """Returns its URL."""
        limit = MAX_BODY_BYTES if self._token else MAX_PUBLIC_BODY_BYTES
        app = web.Application(middlewares=[_errors_as_json], client_max_size=limit)
        for call in CALLS:
            app.router.add_route(call.method, call.path, self._handler(call))
        app.router.add_get(stream.PATH, self._stream)
        app.router.add_get("/healthz", self._health)
        app.router.add_get("/readyz", self._readiness)
        app.router.add_get("/metrics", self._metrics)
        app.router.add_get("/openapi.json", self._openapi)
        app.on_shutdown.append(self._close_streams)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0)
        await runner.setup()
        closing.push_async_callback(runner.cleanup)
        listener = await asyncio.get_running_loop().create_server(
            partial(self._connected, runner), *split_address(bind), ssl=tls, backlog=1024
        )
        closing.callback(listener.close)
        self._device.driver.listeners += [sock.fileno() for sock in listener.sockets]
        address = join_address(*listener.sockets[0].getsockname()[:2])
        return f"{'https' if tls else 'http'}://{address}"

    def _connected(self, runner: web.AppRunner) -> asyncio.Protocol:
        self._device.driver.be_prompt(CALLER_S)
        assert runner.server is not None
        return runner.server()

    def _admit(self, request: web.Request, *, public: bool) -> None:
        # A proxy on this machine would make any caller look local.
        proxied = "Forwarded" in request.headers or "X-Forwarded-For" in request.headers
        if not public and (self._token is None or proxied):
            raise NotAllowed("this call is refused from any other machine")
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        matches = partial(hmac.compare_digest, token.strip())
        if scheme.lower() == "bearer" and token.isascii():
            if self._token is not None and matches(self._token):
                return
            if matches(self._ask_token):
                if public:
                    return
                raise NotAllowed("the ask-only token allows only questions")
        raise _BadToken(
            "send 'Authorization: Bearer TOKEN', with a token from the node's data folder"
        )

    def _handler(self, call: Call) -> Handler:
        async def handle(request: web.Request) -> web.Response:
            self._admit(request, public=call.public)
            if call.public and request.keep_alive:  # the next question would not end a nap
                self._device.driver.be_prompt(KEPT_ALIVE_S)
            when = [arrival(request.transport)] if call.public else []
            return _json(await call.handle(self._device, await _argument(call, request), *when))

        return handle

    async def _stream(self, request: web.Request) -> web.StreamResponse:
        self._admit(request, public=True)
        transport = request.transport
        if transport is None or request.headers.get("Upgrade") != stream.UPGRADE:
            raise BadRequest(f"this node's stream needs 'Upgrade: {stream.UPGRADE}'")
        asks = AskStream(self._device.desk)
        transport.set_protocol(asks)
        asks.connection_made(transport)
        transport.write(
            f"HTTP/1.1 101 Switching Protocols\r\n"
            f"Connection: Upgrade\r\nUpgrade: {stream.UPGRADE}\r\n"
            f"{stream.CLOCK_HEADER}: {time.monotonic()}\r\n\r\n".encode()
        )
        self._streams.add(asks)
        try:
            await asks.closed.wait()
        finally:
            self._streams.discard(asks)
            request.protocol.connection_lost(None)  # aiohttp lost sight of the transport above
        return web.Response()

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
        if self._token is None:
            self._admit(request, public=True)
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=metrics.render(self._device), headers=headers)

    async def _openapi(self, _: web.Request) -> web.Response:
        return _json(openapi.document())


def tls_context(public: PublicApi) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    load_certificate(context, public)
    return context


def load_certificate(context: ssl.SSLContext, public: PublicApi) -> None:
    try:
        context.load_cert_chain(public.certificate, public.key, password="")
    except OSError as error:
        raise ConfigError(
            f"public_api: cannot use {public.certificate} with {public.key}: {error}"
        ) from None


async def _argument(call: Call, request: web.Request) -> object:
    if call.takes is None:
        return None
    try:
        if call.method != "GET":
            return msgspec.json.decode(await request.read(), type=call.takes)
        query = dict(request.query)
        if len(query) < len(request.query):
            raise ValueError("a parameter is given twice")
        if "weather" in query:
            query["weather"] = parse_weather(query["weather"])
        return msgspec.convert(query, call.takes, strict=False)
    except (ValueError, RecursionError) as error:
        raise BadRequest(str(error)) from None


@web.middleware
async def _errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPClientError as error:
        return _json(Failure(error.text or error.reason), error.status)
    except tuple(_STATUSES) as error:
        status = next(_STATUSES[kind] for kind in type(error).__mro__ if kind in _STATUSES)
        if status >= 500:
            _log.warning("%s %s: %s", request.method, request.path, error)
        response = _json(Failure(str(error)), status)
        if status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response


def _json(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value) + b"\n"
    return web.Response(body=body, status=status, content_type="application/json")
