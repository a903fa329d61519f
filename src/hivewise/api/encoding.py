"""JSON that every language reads exactly, from the values that Python apps really have."""

import asyncio
import datetime as dt
import re
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from functools import lru_cache
from itertools import islice
from typing import Any, Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.api.questions import segment_id
from hivewise.files.numbers import MAX_EXACT, integer
from hivewise.model.citymap import CityMap

FOLDER_HEADER: Final = "Hivewise-Data"
"""The data folder that the caller means, since a copy of one has the same URL and token."""
ITEMIZE_HEADER: Final = "Hivewise-Itemize"
"""Asks for an `Itemized` receipt."""

_ROWS_A_TURN: Final = 1000
_REST_S: Final = 0.001
"""A loop that never sleeps takes Python's lock back before other threads have woken to it."""
_COLONS: Final = bytes.maketrans(b",[-", b":::")  # a search is far quicker from one known byte
_MAY_BE_LONG: Final = re.compile(rb":(?:\d{17}|9\d{15})")
_UP_TO_LONG: Final = re.compile(
    rb'((?:[^"\d-]++|"(?:[^"\\]++|\\.)*+"|(?!-?(?:\d{17}|9\d{15})\d*+(?![.eE]))[-+.\deE]++)*+)'
    rb"(-?\d*+)"
)
"""Everything before the next long integer, and that. So Python is called once for each."""


class Failure(msgspec.Struct, frozen=True, omit_defaults=True):
    """With status 409, `conflicts` has the position, from 0, of each observation at fault."""

    error: str
    conflicts: list[int] = []


def plain(value: Any) -> object:
    """The built-in form of a value from numpy or pandas, neither of which a node imports."""
    if isinstance(value, dt.datetime):
        return value.isoformat()
    if isinstance(value, Mapping) or hasattr(value, "keys"):
        return dict(value)
    match getattr(getattr(value, "dtype", None), "kind", None), getattr(value, "ndim", 0):
        case "M", 0:
            return str(value)  # as an item, a time in nanoseconds would be a bare number
        case "f", 0:
            return float(str(value))  # as an item, a float32 of 61.1 would be 61.099998
        case str(), _:
            return value.tolist()
    raise TypeError(f"cannot send a {type(value).__name__}")


_ENCODER: Final = msgspec.json.Encoder(enc_hook=plain)


def encode(value: object) -> bytes:
    """An integer that JavaScript would round is written as a string."""
    text = _ENCODER.encode(value)
    return _UP_TO_LONG.sub(_quoted, text) if _MAY_BE_LONG.search(text.translate(_COLONS)) else text


async def encode_rows(rows: Iterable[object]) -> bytes:
    """An array of any length. Everything else on the loop runs between two pieces of it."""
    pieces: list[bytes] = []
    rest = iter(rows)
    while some := list(islice(rest, _ROWS_A_TURN)):
        pieces.append(encode_request(some)[1:-1])
        if len(some) == _ROWS_A_TURN:
            await asyncio.sleep(_REST_S)
    return b"[%b]" % b",".join(pieces)


def encode_request(value: object) -> bytes:
    try:
        return encode(value)
    except (TypeError, ValueError) as error:
        raise BadRequest(str(error)) from None


def _quoted(match: re.Match[bytes]) -> bytes:
    before, digits = match.groups()
    return b'%b"%b"' % (before, digits) if digits and abs(int(digits)) > MAX_EXACT else match[0]


def sent_segment(sent: float | str) -> int:
    """An id may come as a string, which is the only exact form that JavaScript has."""
    return segment_id(integer(sent, "segment") if isinstance(sent, str) else sent)


def check_not_rounded(segments: Sequence[int], city: CityMap) -> None:
    """Of the ids that one call sent as JSON numbers: raises ValueError if one may mean another.

    A single long id that no float could have held shows that the sender is exact.
    """
    long = [segment for segment in segments if MAX_EXACT < abs(segment) <= 2**63]
    if not all(n in (int(float(n)), int(Decimal(repr(float(n))))) for n in long):
        return
    for segment in long:
        if others := [n for n in _long_ids(city).get(float(segment), ()) if n != segment]:
            raise ValueError(
                f"segment {segment} may be {others[0]}, rounded as JavaScript rounds it;"
                " send ids beyond 2^53 as strings"
            )


@lru_cache(maxsize=1)
def _long_ids(city: CityMap) -> dict[float, list[int]]:
    rounded: dict[float, list[int]] = {}
    for segment in city.segments:
        if abs(segment) > MAX_EXACT:
            rounded.setdefault(float(segment), []).append(segment)
    return rounded
