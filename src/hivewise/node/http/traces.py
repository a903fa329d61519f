"""Reads the body of `POST /v1/rides`, a little at a time."""

import asyncio
import codecs
import datetime as dt
from collections.abc import AsyncIterator
from itertools import pairwise
from math import inf
from typing import Any, Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.files.times import written_time
from hivewise.files.traces import MAX_FIXES, TOO_MANY, check_fix, too_few
from hivewise.files.words import parse_mode, parse_weather
from hivewise.matching.rides import Timed
from hivewise.model.observation import MAX_ID_BYTES
from hivewise.node.http import bodies
from hivewise.node.rides import Recording


class _Sent(msgspec.Struct, forbid_unknown_fields=True):
    fixes: msgspec.Raw
    mode: str | None = None
    weather: str | None = None
    id: str | int | None = None
    with_erased: bool = False


class _SentFix(msgspec.Struct, gc=False):
    """A receiver's other fields, such as its speed, are ignored."""

    time: str | float
    """A number is refused like any other text that is no time, with an example."""
    lat: float
    lon: float


_DISORDER_S: Final = 300.0
"""A fix may come so long after a later one without the clocks having gone back."""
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
        fixes = await _fixes(memoryview(sent.fixes), zone)
        return Recording(*fixes, mode, weather, id or None, sent.with_erased)
    except (ValueError, RecursionError) as error:
        raise BadRequest(f"{error}; nothing was stored") from None


async def _fixes(array: memoryview, zone: dt.tzinfo) -> tuple[list[Timed], bool]:
    fixes: list[Timed] = []
    has_zone, sent, repeated = False, 0, dict[int, float]()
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
            if (
                not time.tzinfo
                and (again_s := time.replace(tzinfo=zone, fold=1).timestamp()) > unix_s
            ):
                repeated[len(fixes)] = again_s
            fixes.append((unix_s, fix.lat, fix.lon))
    for number in _after_the_change([fix[0] for fix in fixes], repeated) if repeated else ():
        fixes[number] = (repeated[number], *fixes[number][1:])
    if all(one[0] == fixes[0][0] for one in fixes):
        raise ValueError(too_few(len(fixes)))
    return fixes, has_zone


def _after_the_change(times: list[float], repeated: dict[int, float]) -> list[int]:
    """Which fixes of the hour that autumn repeats are from its second round. Their order tells.

    `repeated` has the second readings of that hour's fixes, by number, and `times` the first.
    """
    numbers = list(repeated)
    back_s = repeated[numbers[0]] - times[numbers[0]]
    if 2 * sum(later < one for one, later in pairwise(times)) > len(times):  # the last comes first
        numbers.reverse()
    own = [times[number] for number in numbers]
    first_s, last_s = min(own), max(own)
    steps_back = [n for n in range(1, len(own)) if own[n - 1] - own[n] > _DISORDER_S]
    if len(steps_back) == 1:
        return numbers[steps_back[0] :]
    if steps_back and last_s - first_s > back_s / 2:
        raise ValueError(
            "the clocks went back during this ride, and its fixes are not in order; give each time"
            " its offset from UTC"
        )
    # All are of one round: the one that is nearer to the rest of the ride.
    since_s = first_s - max((at for at in times if at < first_s), default=-inf)
    until_s = min((at for at in times if at > last_s), default=inf) - last_s - back_s
    return numbers if until_s < since_s else []


async def _in_pieces(data: memoryview) -> AsyncIterator[bytes]:
    for start in range(0, len(data), bodies.PIECE_BYTES):
        yield bytes(data[start : start + bodies.PIECE_BYTES])
        await asyncio.sleep(0)
