"""Reads a request's body in pieces, so that none can fill the memory or hold up a question."""

import asyncio
import codecs
import json
import re
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from typing import Any, Final

from hivewise.api.errors import BadRequest, TooLarge

PIECE_BYTES: Final = 32 << 10
"""About a millisecond's work."""
MAX_OBJECT_CHARS: Final = 64 << 10

_SPACE: Final = re.compile(r"[ \t\r\n]*")


def without_repeats(pairs: list[tuple[str, object]]) -> dict[str, object]:
    """A decoder keeps the last of two, so half of a filter or a control would be dropped."""
    fields = {}
    for key, value in pairs:
        if key in fields:
            raise BadRequest(f"{key[:40]!r} is given twice")
        fields[key] = value
    return fields


_DECODE: Final = json.JSONDecoder(object_pairs_hook=without_repeats).raw_decode


async def pieces_of(body: bytes, limit: int) -> AsyncIterator[bytes]:
    """Everything else on the loop runs between two pieces."""
    check_size(len(body), limit)
    for start in range(0, len(body), PIECE_BYTES):
        if start:
            await asyncio.sleep(0)
        yield body[start : start + PIECE_BYTES]


def check_size(size: int, limit: int) -> None:
    if size > limit:
        raise TooLarge(f"the body of this call may have at most {limit:,} bytes")


async def objects(
    body: AsyncIterator[bytes], usual: Callable[[str], list[Any]], name: str = "the body"
) -> AsyncIterator[list[Any]]:
    """The objects of a JSON array, as they arrive. Raises ValueError at the first fault.

    `usual` decodes many at once, as an array. Where it raises ValueError they come one by one.
    """
    array, text = _Array(usual, name), codecs.getincrementaldecoder("utf-8-sig")()
    async for piece in body:
        yield list(array.feed(text.decode(piece)))
    array.close(text.decode(b"", final=True))


class _Array:
    """Decoding a whole array at once takes up to 30 times its size, and cannot be interrupted."""

    def __init__(self, usual: Callable[[str], list[Any]], name: str) -> None:
        self._usual, self._name = usual, name
        self._rest = ""
        self._expected = "["
        """The characters that may come next."""
        self._count = 0
        self._fault = "the body ends before its array does"

    def feed(self, more: str) -> Iterator[Any]:
        text, at, tried_usual = self._rest + more, 0, False
        while at < len(text):
            mark = text[at]
            if mark not in self._expected:
                if (space := _SPACE.match(text, at)) is None or space.end() == at:
                    raise ValueError(
                        f"{self._name} must be a JSON array of objects, but has {mark!r}"
                        f" after {self._count} of them"
                    )
                at = space.end()
            elif mark == "{" and not tried_usual:
                tried_usual, end = True, text.rfind("}") + 1
                with suppress(ValueError, RecursionError):  # also if that brace ends no object
                    items = self._usual(f"[{text[at:end]}]")
                    # A comma to spare may be that of a repeated key, which `usual` would drop.
                    if text.count(",", at, end) < sum(map(len, items)):
                        at, self._count, self._expected = end, self._count + len(items), ",]"
                        yield from items
            elif mark == "{":
                try:
                    fields, at = _DECODE(text, at)
                except BadRequest as error:
                    raise ValueError(f"object {self._count}: {error}") from None
                except (ValueError, RecursionError) as error:  # or the next piece completes it
                    cause = getattr(error, "msg", error)
                    self._fault = f"object {self._count} is not valid JSON ({cause})"
                    break
                self._count, self._expected = self._count + 1, ",]"
                yield fields
            else:
                self._expected = {"[": "{]", ",": "{", "]": ""}[mark]
                at += 1
        self._rest = text[at:]
        if len(self._rest) > MAX_OBJECT_CHARS:
            raise ValueError(f"{self._fault}, or is over {MAX_OBJECT_CHARS:,} characters long")

    def close(self, more: str) -> None:
        if self._rest or more:
            raise ValueError(self._fault)
        if self._expected:
            raise ValueError("the body must be a whole JSON array of objects, but ends early")
