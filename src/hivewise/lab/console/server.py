"""The console's HTTP server. It listens on loopback and obeys only its own page."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hivewise.api.errors import HivewiseError
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.console.layout import Layout
from hivewise.lab.console.show import Button, Seen, Show
from hivewise.lab.console.survey import Survey
from hivewise.lab.run.ports import LOOPBACK
from hivewise.model.context import Weather

_STATIC: Final = Path(__file__).with_name("static")
_HEADERS: Final = {
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class _View(msgspec.Struct):
    time: str
    weather: Weather


class _Question(_View):
    segment: str
    """As it was typed."""


class _Press(msgspec.Struct):
    button: Button
    seen: Seen


@asynccontextmanager
async def serve(cluster: Cluster, port: int = 0) -> AsyncIterator[str]:
    """Yields the page's URL. The nodes are left alone until a browser opens it."""
    layout, survey = Layout(cluster.world), Survey(cluster)
    show = Show(cluster, layout, survey)
    drawing = msgspec.Raw(msgspec.json.encode(layout.drawing() | {"run": show.run_id}))
    pages: set[web.WebSocketResponse] = set()
    runner = web.AppRunner(_application(drawing, show, pages), access_log=None, shutdown_timeout=1)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(survey.close)
        stack.push_async_callback(_end, asyncio.create_task(show.run()))
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        stack.push_async_exit(partial(_say_it_ended, pages))
        await web.TCPSite(runner, LOOPBACK, port).start()
        yield f"http://{LOOPBACK}:{runner.addresses[0][1]}"


async def _say_it_ended(
    pages: set[web.WebSocketResponse], _: object, error: BaseException | None, __: object
) -> None:
    """A page cannot tell a clean stop from a crash. Ctrl-C raises no `Exception`, so is clean."""
    if not isinstance(error, Exception):
        await asyncio.gather(*(page.close(message=b"ended") for page in pages))


async def _end(task: asyncio.Task[None]) -> None:
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task


def _application(
    drawing: msgspec.Raw, show: Show, pages: set[web.WebSocketResponse]
) -> web.Application:
    async def page(_: web.Request) -> web.FileResponse:
        return web.FileResponse(_STATIC / "index.html")

    async def city(_: web.Request) -> web.Response:
        return _json(drawing)

    async def state(request: web.Request) -> web.Response:
        view = msgspec.json.decode(await request.read(), type=_View)
        return _json(show.state(view.time, view.weather))

    async def ask(request: web.Request) -> web.Response:
        question = msgspec.json.decode(await request.read(), type=_Question)
        return _json(await show.ask(question.segment, question.time, question.weather))

    async def route(request: web.Request) -> web.Response:
        question = msgspec.json.decode(await request.read(), type=_Question)
        return _json(await show.route(question.segment, question.time, question.weather))

    async def ending(request: web.Request) -> web.WebSocketResponse:
        await (socket := web.WebSocketResponse(timeout=1)).prepare(request)
        pages.add(socket)
        try:
            await socket.receive()
        finally:
            pages.discard(socket)
        return socket

    async def press(request: web.Request) -> web.Response:
        pressed = msgspec.json.decode(await request.read(), type=_Press)
        await show.press(pressed.button, pressed.seen)
        return _json({})

    application = web.Application(middlewares=[_guard], client_max_size=4096)
    application.add_routes(
        [
            web.get("/", page),
            web.get("/api/ending", ending),
            web.static("/static", _STATIC),
            *(web.post(f"/api/{call.__name__}", call) for call in (city, state, ask, route, press)),
        ]
    )
    return application


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Another site can neither borrow a loopback address by name nor post JSON unasked."""
    own = f"http://{request.host}"
    if request.host.partition(":")[0] not in (LOOPBACK, "localhost"):
        return _json({"error": f"open the console as {LOOPBACK} or localhost"}, 403)
    is_json = request.method != "POST" or request.content_type == "application/json"
    if request.headers.get("Origin", own) != own or not is_json:
        return _json({"error": "the console takes only JSON, and only from its own page"}, 403)
    try:
        response = await handler(request)
    except (msgspec.DecodeError, HivewiseError) as error:
        response = _json({"error": str(error)}, 400)
    except web.HTTPRequestEntityTooLarge:
        response = _json({"error": "what was typed is too long"}, 413)
    response.headers.update(_HEADERS)
    return response


def _json(body: object, status: int = 200) -> web.Response:
    encoded = msgspec.json.encode(body)
    return web.Response(body=encoded, status=status, content_type="application/json")
