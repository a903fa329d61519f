"""Takes a request's body off its connection."""

import asyncio
import zlib
from collections.abc import AsyncIterator
from typing import Final

from aiohttp import web
from aiohttp.http import HttpProcessingError

from hivewise.api.errors import BadRequest
from hivewise.node.http.bodies import PIECE_BYTES, check_size

SILENCE_S: Final = 10.0


async def pieces(request: web.Request, limit: int) -> AsyncIterator[bytes]:
    """The body, decompressed. Everything else on the loop runs between two pieces."""
    size = 0
    async for piece in _decompressed(request, limit):
        if size:
            await asyncio.sleep(0)
        size += len(piece)
        check_size(size, limit)
        yield piece


async def _decompressed(request: web.Request, limit: int) -> AsyncIterator[bytes]:
    encoding = request.headers.get("Content-Encoding", "identity").lower()
    if encoding not in ("identity", "gzip", "deflate"):
        raise BadRequest(f"Content-Encoding must be gzip or deflate, not {encoding[:40]!r}")
    inflater = None if encoding == "identity" else zlib.decompressobj(wbits=32 + zlib.MAX_WBITS)
    check_size(request.content_length or 0, limit)
    received = 0
    try:
        while data := await _receive(request):
            received += len(data)
            check_size(received, limit)
            if inflater is None:
                yield data
                continue
            while piece := inflater.decompress(data, PIECE_BYTES):
                yield piece
                data = inflater.unconsumed_tail
            if inflater.unused_data:
                raise zlib.error("more follows its end")
        if inflater is not None and not inflater.eof:
            raise zlib.error("it ends early")
    except zlib.error as error:
        raise BadRequest(f"the body is not valid {encoding}: {error}") from None


async def _receive(request: web.Request) -> bytes:
    try:
        async with asyncio.timeout(SILENCE_S):
            return await request.content.read(PIECE_BYTES)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text="the rest of the body did not come") from None
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as error:
        raise BadRequest(f"the body is broken: {error}") from None
