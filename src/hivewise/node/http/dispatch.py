"""How a call's argument is read and what each error becomes, with a socket or without one."""

import asyncio
import codecs
import json
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial
from typing import Annotated, Any, Final, TypeAlias

import msgspec

from hivewise.api.encoding import Failure, check_not_rounded, encode, sent_segment
from hivewise.api.errors import BadRequest, Conflict, NotAllowed, TooLarge, Unavailable
from hivewise.files.words import parse_mode, parse_weather
from hivewise.model.citymap import CityMap
from hivewise.node.config import ConfigError
from hivewise.node.device import Device
from hivewise.node.http import bodies
from hivewise.node.http.access import BadToken, TooOften
from hivewise.node.http.calls import Call, Upload, read_upload
from hivewise.node.http.traces import read_recording
from hivewise.node.rides import Recording
from hivewise.node.store.sqlite.database import StoreError, StoreUnwritable
from hivewise.pki.certs import CertificateError

_READ_AT_ONCE: Final = 4096
"""A question's body of more bytes waits for a turn, since anyone may send many."""

Outcome: TypeAlias = Awaitable[tuple[int, bytes]]
Work: TypeAlias = Callable[[], Outcome]

_log = logging.getLogger(__name__)


class _WithSegments(msgspec.Struct):
    segments: Annotated[list[int | float | str], msgspec.Meta(max_length=100_000)] | None = None


STATUSES: Final[dict[type[Exception], int]] = {
    Conflict: 409,
    TooLarge: 413,
    BadRequest: 400,
    CertificateError: 400,
    ConfigError: 400,
    BadToken: 401,
    TooOften: 429,
    NotAllowed: 403,
    Unavailable: 503,
    StoreUnwritable: 507,
    StoreError: 500,
}


def failure_of(error: Exception, method: str, path: str) -> tuple[int, Failure]:
    """For an error of a kind in `STATUSES`."""
    status = next(STATUSES[kind] for kind in type(error).__mro__ if kind in STATUSES)
    if status >= 500:
        _log.warning("%s %s: %s", method, path, error)
    return status, Failure(str(error), error.positions if isinstance(error, Conflict) else [])


def written(result: object) -> bytes:
    return bytes(result) if isinstance(result, msgspec.Raw) else encode(result)


async def call_directly(
    device: Device, call: Call, body: bytes, finish: Callable[[Work], Outcome], itemize: bool
) -> tuple[int, bytes]:
    """The status and JSON that HTTP would give the owner. A GET's query is the body's object.

    `finish` runs the call once its argument has been read.
    """
    arrived = time.monotonic()

    def failed(error: Exception) -> tuple[int, bytes]:
        if not isinstance(error, tuple(STATUSES)):
            _log.error("%s %s failed", call.method, call.path, exc_info=error)
            return 500, encode(Failure(f"the node failed: {error!r}"))
        status, failure = failure_of(error, call.method, call.path)
        return status, encode(failure)

    async def handle(argument: object) -> tuple[int, bytes]:
        try:
            more = (arrived, True) if call.public else ()
            return 200, written(await call.handle(device, argument, *more))
        except Exception as error:
            return failed(error)

    await asyncio.sleep(0)  # an app that calls in a loop must still let the node run
    try:
        pieces = bodies.pieces_of(body, call.max_body_bytes)
        argument = await from_body(call, pieces, device, itemize=itemize)
    except Exception as error:
        return failed(error)
    return await finish(partial(handle, argument))


def from_query(call: Call, pairs: Collection[tuple[str, Any]]) -> object:
    if call.takes is None:
        for name, _ in pairs:
            raise BadRequest(f"{call.path} takes no parameters, but got {name[:40]!r}")
        return None
    if len(query := dict(pairs)) < len(pairs):
        raise BadRequest("a parameter is given twice")
    try:
        for name, parse in (("weather", parse_weather), ("mode", parse_mode)):
            if name in query:
                query[name] = parse(str(query[name]))
        if "segment" in query:
            query["segment"] = sent_segment(query["segment"])
        return msgspec.convert(query, call.takes, strict=False)
    except ValueError as error:
        raise BadRequest(str(error)) from None


async def from_body(
    call: Call, pieces: AsyncIterator[bytes], device: Device, *, itemize: bool
) -> object:
    if call.takes is None:
        return None
    if call.takes is Upload:
        return await read_upload(pieces, device, itemize=itemize)
    if call.takes is Recording:
        return await read_recording(pieces, device.zone)
    try:
        body = b"".join([piece async for piece in pieces]).removeprefix(codecs.BOM_UTF8)
        if call.method == "GET":
            fields = msgspec.json.decode(body, type=dict[str, Any])
            if type(segment := fields.get("segment")) is int:
                check_not_rounded([segment], device.ids.map)
            return from_query(call, fields.items())
        if not call.public:
            json.loads(body, object_pairs_hook=bodies.without_repeats)
        elif len(body) > _READ_AT_ONCE:
            await device.desk.workload.turn()
        if "segments" in getattr(call.takes, "__struct_fields__", ()):
            body = _with_numbered_segments(body, device.ids.map)
        return msgspec.json.decode(body, type=call.takes)
    except BadRequest:
        raise
    except (ValueError, RecursionError) as error:
        raise BadRequest(str(error)) from None


def _with_numbered_segments(body: bytes, city: CityMap) -> bytes:
    if (sent := msgspec.json.decode(body, type=_WithSegments).segments) is None:
        return body
    fields: dict[str, Any] = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    check_not_rounded([value for value in sent if type(value) is int], city)
    return msgspec.json.encode(fields | {"segments": list(map(sent_segment, sent))})
