"""Reads the body of `POST /v1/rides`, a little at a time."""

import asyncio
import codecs
import datetime as dt
from collections.abc import AsyncIterator
from typing import Any, Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.files.observations import parse_mode, parse_weather
from hivewise.files.times import written_time
from hivewise.files.traces import MAX_FIXES, TOO_MANY, check_fix, too_few
from hivewise.matching.rides import Timed
from hivewise.model.observation import MAX_ID_BYTES
from hivewise.node.http import bodies
from hivewise.node.rides import Recording


class _Sent(msgspec.Struct, forbid_unknown_fields=True):
    fixes: msgspec.Raw
    mode: str | None = None
    weather: str | None = None
    id: str | int | None = None


class _SentFix(msgspec.Struct, gc=False):
    """A receiver's other fields, such as its speed, are ignored."""

    time: str | float
    """A number is refused like any other text that is no time, with an example."""
    lat: float
    lon: float


_DECODE_ROWS: Final = msgspec.json.Decoder(list[dict[str, Any]]).decode


async def read_recording(body: AsyncIterator[bytes], zone: dt.tzinfo) -> Recording:
    data = bytearray()
    async for piece in body:
        data += piece if data else piece.removeprefix(codecs.BOM_UTF8)
    try:
        sent = msgspec.json.decode(data, type=_Sent)
        mode = parse_mode(sent.mode) if sent.mode else None
        weather = parse_weather(sent.weather or "clear")
        if len((id := "" if sent.id is None else str(sent.id).strip()).encode()) > MAX_ID_BYTES:
            raise ValueError(f"id may be at most {MAX_ID_BYTES} bytes long")
        return Recording(*await _fixes(memoryview(sent.fixes), zone), mode, weather, id or None)
    except (ValueError, RecursionError) as error:
        raise BadRequest(f"{error}; nothing was stored") from None


async def _fixes(array: memoryview, zone: dt.tzinfo) -> tuple[list[Timed], bool]:
    fixes: list[Timed] = []
    has_zone, sent = False, 0
    async for items in bodies.objects(_in_pieces(array), _DECODE_ROWS, "fixes"):
        if (sent := sent + len(items)) > MAX_FIXES:
            raise ValueError(TOO_MANY)
        for number, item in enumerate(items, sent - len(items)):
            if (item.get("lat", 0), item.get("lon", 0)) == (None, None):  # as in a tunnel
                continue
            try:
                fix = msgspec.convert(item, _SentFix, strict=False)
                check_fix(time := written_time(str(fix.time).strip()), fix.lat, fix.lon)
            except ValueError as error:
                raise ValueError(f"fix {number}: {error}") from None
            has_zone |= time.tzinfo is not None
            unix_s = (time if time.tzinfo else time.replace(tzinfo=zone)).timestamp()
            fixes.append((unix_s, fix.lat, fix.lon))
    if all(one[0] == fixes[0][0] for one in fixes):
        raise ValueError(too_few(len(fixes)))
    return fixes, has_zone


async def _in_pieces(data: memoryview) -> AsyncIterator[bytes]:
    for start in range(0, len(data), bodies.PIECE_BYTES):
        yield bytes(data[start : start + bodies.PIECE_BYTES])
        await asyncio.sleep(0)
