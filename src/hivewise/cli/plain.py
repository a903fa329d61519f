"""A question from the command line, and what other commands share with it.

Nothing here loads typer, which would take as long as all the rest of `hivewise ask`.
"""

import asyncio
import datetime as dt
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest, HivewiseError
from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT
from hivewise.api.replies import Reply
from hivewise.api.stream_line import StreamLine
from hivewise.asking import AskingClient
from hivewise.cli.local import find_config
from hivewise.cli.show import describe_reply
from hivewise.files.numbers import integer
from hivewise.files.words import parse_mode, parse_weather

AnyClient = TypeVar("AnyClient", bound=AskingClient[Any])
_FLAGS: Final = {"--json": "as_json", "--explain": "explain"}
_OPTIONS: Final[dict[str, Callable[[str], object]]] = {
    "--mode": str, "--date": lambda text: dt.datetime.strptime(text, "%Y-%m-%d"),
    "--deadline-ms": int, "--hop-limit": int, "--config": Path, "--api": str, "--token": str,
}  # fmt: skip


def plain_question(words: list[str]) -> dict[str, Any] | None:
    """The arguments of `ask`. None for help, mistakes and all else that is left to typer."""
    given = {f"--{n}": os.environ.get(f"HIVEWISE_{n.upper()}") for n in ("config", "api", "token")}
    given, named, rest = {k: v for k, v in given.items() if v}, dict[str, Any](), []
    for word in (left := iter(words)):
        if word in _OPTIONS:
            given[word] = next(left, None)
        elif word in _FLAGS:
            named[_FLAGS[word]] = True
        else:
            rest.append(word)
    if any(word.startswith("-") for word in rest) or os.environ.get("HIVEWISE_TRUST"):
        return None
    try:
        named |= {k[2:].replace("-", "_"): _OPTIONS[k](v) for k, v in given.items() if v}
        named |= zip(("segment", "time", "weather"), rest, strict=True)
    except ValueError:
        return None
    return named if all(given.values()) else None


def ask(
    segment: str, time: str, weather: str, mode: str = "car", date: dt.datetime | None = None,
    deadline_ms: int = DEADLINE_MS, hop_limit: int = HOP_LIMIT, explain: bool = False,
    as_json: bool = False, config: Path | None = None, api: str | None = None,
    token: str | None = None, trust: Path | None = None,
) -> None:  # fmt: skip
    async def question() -> Reply:
        client: AskingClient[StreamLine] = client_for(AskingClient, config, api, token, trust)
        async with client:
            return await client.ask(
                integer(segment, "segment"),
                time,
                parse_weather(weather),
                mode=parse_mode(mode),
                date=date.date() if date else None,
                deadline_ms=deadline_ms,
                hop_limit=hop_limit,
                explain=explain,
            )

    with errors_reported():
        reply = asyncio.run(question())
    if as_json:
        # Its id stays a number, though it is a long one.
        print_json(msgspec.json.decode(encode(reply)) | {"id": reply.id}, msgspec.json.encode)
    else:
        print(describe_reply(reply))
    if reply.reason == "unavailable":
        print(f"error: {reply.detail or 'the node is not taking questions'}", file=sys.stderr)
        raise SystemExit(1)


@contextmanager
def errors_reported() -> Iterator[None]:
    """Exits with 2 if the request is wrong, and with 1 if the node cannot serve it."""
    try:
        yield
    except (HivewiseError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        raise SystemExit(2 if isinstance(error, ValueError) else 1) from None


def client_for(
    kind: type[AnyClient],
    config: Path | None,
    api: str | None,
    token: str | None,
    trust: Path | None,
) -> AnyClient:
    if config is not None and api is not None:
        raise BadRequest("give --config or --api, not both (look for HIVEWISE_ variables too)")
    if api is None:
        return kind.from_config(config or find_config())
    if token is None:
        raise BadRequest("--api needs --token, or HIVEWISE_TOKEN")
    return kind(api, token.strip(), trust=trust)


def print_json(value: object, encode: Callable[[object], bytes] = encode) -> None:
    print(msgspec.json.format(encode(value)).decode())
