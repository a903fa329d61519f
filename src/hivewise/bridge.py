"""One function, with text in and text out, by which Kotlin and Swift use an embedded node."""

import threading
from typing import Annotated, Final, TypeVar

import msgspec

from hivewise.api.call_line import Request
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.blocking import BlockingClient
from hivewise.embedded import embed
from hivewise.node.config import local_path
from hivewise.node.http.calls import CALLS
from hivewise.node.http.dispatch import STATUSES, failure_of
from hivewise.node.keys import device_key_id

_CALLS: Final = {call.handle.__name__: call for call in CALLS}


class _Start(msgspec.Struct, forbid_unknown_fields=True):
    config: str
    http: bool = False


class _Key(msgspec.Struct, forbid_unknown_fields=True):
    credentials: Annotated[str, msgspec.Meta(min_length=1)]


Argument = TypeVar("Argument")
_starting_or_stopping: Final = threading.Lock()
_client: BlockingClient | None = None


def call(name: str, json: str = "") -> str:
    """`name` is `key_id`, `start`, `stop`, or an operation of `/openapi.json`, such as `ask`.

    `key_id` takes `{"credentials": FOLDER}`, and returns the `key_id` for an enrolment token.
    `start` takes `embed`'s arguments, as in `{"config": PATH}`, but `http` is off unless given.
    An operation takes and returns the JSON that it does over HTTP. A failure is returned as
    `{"error": ..., "status": ...}`, with HTTP's status.
    It blocks, and may be called from many threads at once.
    """
    try:
        status, body = _run(name, json)
    except Exception as error:
        known = isinstance(error, tuple(STATUSES))
        status = failure_of(error, "call", name)[0] if known else 500
        body = msgspec.json.encode({"error": str(error)})
    if status != 200:
        body = msgspec.json.encode(msgspec.json.decode(body) | {"status": status})
    return body.decode()


def _run(name: str, json: str) -> tuple[int, bytes]:
    if name == "key_id":
        with _starting_or_stopping:  # or two threads might each make a key
            found_id = device_key_id(local_path(_read(json, _Key).credentials))
        return 200, msgspec.json.encode({"key_id": found_id})
    if name in ("start", "stop"):
        with _starting_or_stopping:
            if name == "stop":
                _stop()
                return 200, b"{}"
            _start(json)
        name = "status"
    if (found := _CALLS.get(name)) is None:
        raise BadRequest(
            f"the calls are key_id, start, stop, {', '.join(_CALLS)}; not {name!r:.40}"
        )
    if (client := _client) is None:
        raise Unavailable('no node is running; call "start" first')
    return client._exchange(Request(found.method, found.path, json.encode()))


def _start(json: str) -> None:
    global _client
    if _client is not None:
        raise BadRequest('a node is running already; call "stop" first')
    start = _read(json, _Start)
    try:
        _client = BlockingClient(embed(local_path(start.config), http=start.http))
    except ValueError as error:
        raise BadRequest(str(error)) from None


def _read(json: str, kind: type[Argument]) -> Argument:
    try:
        return msgspec.json.decode(json, type=kind)
    except ValueError as error:
        raise BadRequest(str(error)) from None


def _stop() -> None:
    global _client
    client, _client = _client, None
    if client is not None:
        client.close()
