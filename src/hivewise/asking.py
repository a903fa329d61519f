"""The half of the client that asks questions. It loads no HTTP library, so it starts quickly."""

import asyncio
import datetime as dt
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import islice
from pathlib import Path
from typing import Any, Generic, Self, TypeVar, cast

from hivewise.api.encoding import FOLDER_HEADER
from hivewise.api.errors import BadRequest, NotAllowed, Unavailable
from hivewise.api.many import MAX_QUESTIONS, check_many
from hivewise.api.questions import (
    DEADLINE_MS,
    HOP_LIMIT,
    MARGIN_S,
    check_question,
    mode_named,
    segment_id,
    time_of_day,
)
from hivewise.api.replies import Reply
from hivewise.api.stream_line import StreamLine
from hivewise.api.target import Target
from hivewise.api.turns import called_at, queued_at
from hivewise.model.context import WEATHERS, Mode, Weather
from hivewise.node.config import load_config
from hivewise.node.folder import Folder

AnyLine = TypeVar("AnyLine", bound=StreamLine)


class AskingClient(Generic[AnyLine]):
    def __init__(
        self, url: str, token: str, *, trust: str | Path | None = None, margin_s: float = MARGIN_S
    ) -> None:
        """`trust` is a PEM file to check an https node against, in place of the system's roots.

        The client gives up `margin_s` before each deadline. Raise it if your event loop lags.
        """
        self._target = Target(url, token, trust)
        self._margin_s = float(margin_s)
        self._new_line = self._kind_of_line()
        self._lines: dict[tuple[int, asyncio.AbstractEventLoop], AnyLine] = {}
        """By process and loop. A child keeps its parent's untouched: they share their sockets."""

    @classmethod
    def from_config(cls, path: str | Path) -> Self:
        """For the node that runs from this config file, wherever it listens after a restart."""
        folder = Folder(load_config(path).data)
        try:
            url, token = folder.url(), folder.read_token()
            headers = {FOLDER_HEADER: folder.identity()}
        except FileNotFoundError:
            token = None
        except OSError as error:
            raise NotAllowed(f"cannot read the node's token in {folder.path}: {error}") from None
        if token is None:
            raise Unavailable(f"start the node first: hivewise node --config {path}")
        client = cls(url, token)
        client._target.look_up = partial(_follow, client._target, folder, headers)
        return client

    @property
    def url(self) -> str:
        return self._target.url

    def _line(self) -> AnyLine:
        key = os.getpid(), asyncio.get_running_loop()
        if (line := self._lines.get(key)) is None:
            for pid, loop in list(self._lines):
                if pid == key[0] and loop.is_closed():
                    self._lines.pop((pid, loop), None)
            line = self._lines[key] = self._new_line(self._target, self._margin_s)
        return line

    def _kind_of_line(self) -> Callable[[Target, float], AnyLine]:
        """Called at once, so that no question waits for an import."""
        return cast(type[AnyLine], StreamLine)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def connect(self) -> None:
        """Optional. It spares the first question the wait, and raises if there is no node."""
        await self._line().asker.connect()

    async def close(self) -> None:
        """Questions that are still pending are refused."""
        for (pid, loop), line in list(self._lines.items()):
            if pid == os.getpid() and loop is asyncio.get_running_loop():
                await line.close()
            elif pid == os.getpid() and loop.is_running():
                asyncio.run_coroutine_threadsafe(line.close(), loop)

    async def ask(
        self,
        segment: int,
        time: str,
        weather: Weather,
        *,
        mode: Mode = "car",
        date: dt.date | None = None,
        deadline_ms: int = DEADLINE_MS,
        hop_limit: int = HOP_LIMIT,
        explain: bool = False,
    ) -> Reply:
        """How long the segment typically takes by `mode` at `time`, which is HH:MM in the city.

        Returns an answer or a refusal inside the deadline, even if the node is dead or paused.
        It raises only for the app's own mistakes: `BadRequest` and `NotAllowed`.
        """
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self.submit(
            segment,
            time,
            weather,
            lambda reply: None if future.done() else future.set_result(reply),
            mode=mode,
            date=date,
            deadline_ms=deadline_ms,
            hop_limit=hop_limit,
            explain=explain,
            due=queued_at.get(),
        )
        if future.done():  # refused at once: an app that asks in a loop must still let others run
            await asyncio.sleep(0)
        reply = await future
        if reply.reason == "invalid":
            raise BadRequest(reply.detail)
        if reply.reason == "unavailable":
            self._say_why(reply)
        return reply

    async def ask_many(
        self,
        questions: Iterable[tuple[int, str, Weather]],
        *,
        mode: Mode = "car",
        date: dt.date | None = None,
        deadline_ms: int = DEADLINE_MS,
        hop_limit: int = HOP_LIMIT,
    ) -> list[Reply]:
        """A reply for each (segment, time, weather), in their order and inside one deadline.

        If one is malformed it raises, and asks none. A segment that the map lacks costs only its
        own answer: its reply is the refusal `invalid`. Questions about one context share a reply.
        A large call that others keep waiting for half of its time is refused unread, as `busy`.
        """
        due = called_at()
        asked = list(map(_copied, islice(questions, MAX_QUESTIONS + 1)))
        check_many(len(asked), deadline_ms, hop_limit)
        _check_date(date)
        terms = mode_named(mode), date, int(deadline_ms), int(hop_limit), due
        line = self._line()

        async def ask() -> list[Reply]:
            return await line.asker.submit_many(list(map(_parts, asked)), *terms)

        replies = await line.turns.take(len(asked), due + deadline_ms / 2000, ask)
        for reply in replies:
            if reply.reason == "unavailable":
                self._say_why(reply)
        return replies

    def _say_why(self, unavailable: Reply) -> None:
        if isinstance(failure := self._line().asker.failure, NotAllowed):
            raise NotAllowed(*failure.args)
        if failure is not None:
            unavailable.detail = str(failure)

    def submit(
        self,
        segment: int,
        time: str,
        weather: Weather,
        done: Callable[[Reply], None],
        *,
        mode: Mode = "car",
        date: dt.date | None = None,
        deadline_ms: int = DEADLINE_MS,
        hop_limit: int = HOP_LIMIT,
        explain: bool = False,
        due: float | None = None,
    ) -> None:
        """`ask` without a task. Calls `done` exactly once, perhaps before it returns.

        The deadline counts from `due`, a reading of `time.monotonic()`, or else from now.
        """
        check_question(weather, deadline_ms, hop_limit)
        if type(segment) is not int or not -(1 << 63) <= segment < 1 << 63:
            segment = segment_id(segment)
        if type(weather) is not str or type(deadline_ms) is not int:  # as from numpy
            weather, deadline_ms = WEATHERS[WEATHERS.index(weather)], int(deadline_ms)
        if date is not None:
            _check_date(date)
        hour, mode = time_of_day(time).hour, mode_named(mode)
        self._line().asker.submit(
            segment,
            hour,
            weather,
            mode,
            date,
            deadline_ms,
            int(hop_limit),
            bool(explain),
            None if due is None else float(due),
            done,
        )


def _copied(question: Any) -> Any:
    """A generator may give the same list again, with other contents."""
    return question[:] if type(question) is list else question


def _parts(question: Any) -> tuple[int, int, Weather]:
    """The segment, hour and weather, as plain values even if they came from numpy."""
    try:
        segment, time, weather = question
    except (TypeError, ValueError):
        time = None
    if not isinstance(time, str) or isinstance(question, dict):
        raise BadRequest(f'a question is like (8812, "08:10", "rain"), not {question!r:.60}')
    if type(segment) is not int or not -(1 << 63) <= segment < 1 << 63:
        segment = segment_id(segment)
    if weather not in WEATHERS:
        check_question(weather, DEADLINE_MS, HOP_LIMIT)
    return segment, _hour(time), WEATHERS[WEATHERS.index(weather)]


@lru_cache(maxsize=24 * 60)
def _hour(time: str) -> int:
    return time_of_day(time).hour


def _check_date(date: object) -> None:
    if date is not None and type(date) is not dt.date:
        raise BadRequest(f"date must be a datetime.date, not {date!r}")


def _follow(target: Target, folder: Folder, headers: dict[str, str]) -> dict[str, str]:
    """A file that cannot be read just now leaves what was last read."""
    with suppress(OSError, Unavailable):
        headers[FOLDER_HEADER] = folder.identity()
        target.url = folder.url()
        target.token = folder.read_token() or target.token
    return headers
