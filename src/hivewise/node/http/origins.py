"""Which web pages may call (CORS)."""

import re
from collections.abc import Collection, Iterable
from typing import Final

from aiohttp import web

from hivewise.api.errors import NotAllowed
from hivewise.node.config import ConfigError

_ORIGIN: Final = re.compile(r"\*|[a-z][a-z0-9+.-]*://([a-z0-9._-]+|\[[0-9a-f:]+\])(:[0-9]+)?")
_PREFLIGHT: Final = {
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Allow-Headers": "Authorization, Content-Type",
    "Access-Control-Max-Age": "7200",
}


def checked_origins(origins: Iterable[str]) -> set[str]:
    """As browsers write them: in lower case, with no last slash and no default port."""
    found = set()
    for given in origins:
        if not _ORIGIN.fullmatch(origin := given.lower().removesuffix("/")):
            raise ConfigError(f'public_api.origins: {given!r} is not SCHEME://HOST[:PORT] or "*"')
        found.add(origin.removesuffix(":443" if origin.startswith("https:") else ":80"))
    return found


def allow_origins(app: web.Application, origins: Collection[str], paths: Iterable[str]) -> None:
    """Pages from these origins may call these paths, and may read the errors too."""

    def is_listed(request: web.Request) -> bool:
        origin = request.headers.get("Origin")
        return origin is not None and (origin in origins or "*" in origins)

    async def preflight(request: web.Request) -> web.Response:
        if not is_listed(request):
            raise NotAllowed("this page's origin is not among public_api.origins")
        return web.Response(status=204, headers=_PREFLIGHT)

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        response.headers["Vary"] = "Origin"
        if is_listed(request):
            response.headers["Access-Control-Allow-Origin"] = request.headers["Origin"]
            response.headers["Access-Control-Expose-Headers"] = "Retry-After"

    for path in paths:
        app.router.add_route("OPTIONS", path, preflight)
    app.on_response_prepare.append(add_headers)
