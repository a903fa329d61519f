"""The client's end of the stream. It owns the last timer, so each question ends exactly once."""

import asyncio
import datetime as dt
import time
from collections.abc import Callable
from email.parser import BytesHeaderParser
from math import inf
from random import Random
from ssl import SSLContext
from typing import Any, Final
from urllib.parse import urlsplit

import msgspec

from hivewise.api import endings, stream
from hivewise.api.errors import HivewiseError, NotAllowed, Unavailable
from hivewise.api.frames import Frames
from hivewise.api.lag import BEHIND_S, Lag
from hivewise.api.outcomes import last_quarter, unless_early
from hivewise.api.questions import inside
from hivewise.api.replies import Reason, Reply
from hivewise.api.throttle import SLOW_S, Throttle
from hivewise.model.context import Weather

RETURN_S: Final = 0.008
"""The node gives up this long before the client does, so that its best answer so far counts."""
MAX_UNHEARD: Final = 256
"""Questions for a node that has let a deadline pass in silence, until it speaks. It may have just
woken, so some must go. More would be a backlog for it to wake to."""
CONNECT_S: Final = 5.0
RECONNECT_S: Final = 0.05
MAX_PENDING: Final = 50_000

_ID_BITS: Final = 62  # compiled code keeps this many in a machine word
_DECODER: Final = msgspec.msgpack.Decoder(list[Reply | float])


class _Connection(Frames):
    def __init__(
        self, on_replies: Callable[[list[Reply | float]], None], on_lost: Callable[[], None]
    ):
        super().__init__(_DECODER.decode)
        self.head: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self.shares_clock = False
        self._on_replies = on_replies
        self._on_lost = on_lost
        self._head_so_far = b""

    def received(self, items: list[Any]) -> None:
        self._on_replies(items)

    def data_received(self, data: bytes) -> None:
        if self.head.done():
            super().data_received(data)
            return
        self._head_so_far += data
        if b"\r\n\r\n" in self._head_so_far:
            self.head.set_result(self._head_so_far)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.head.done():
            self.head.set_result(b"")
        self._on_lost()

    async def upgrade(self, host: str, token: str) -> None:
        asked = time.monotonic()
        self.transport.write(
            f"GET {stream.PATH} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n"
            f"Connection: Upgrade\r\nUpgrade: {stream.UPGRADE}\r\n\r\n".encode()
        )
        status, _, headers = (await self.head).partition(b"\r\n")
        if b" 401 " in status:
            raise NotAllowed(f"the node at {host} does not accept this token")
        if b" 101 " not in status or self.transport.is_closing():
            raise Unavailable(f"no Hivewise node replied at {host}")
        clock = float(BytesHeaderParser().parsebytes(headers).get(stream.CLOCK_HEADER, inf))
        self.shares_clock = asked <= clock <= time.monotonic()


class Asker:
    def __init__(self, url: str, token: str, tls: SSLContext | None, margin_s: float) -> None:
        self.failure: HivewiseError | None = None
        """Why the latest attempt to connect failed."""
        self._url = urlsplit(url)
        self._token = token
        self._tls = tls
        self._margin_s = margin_s
        self._random = Random()
        self._connection: _Connection | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._reconnect_at = 0.0
        self._unsent: list[stream.Ask] = []
        self._pending: dict[int, endings.Ending] = {}
        self._throttle = Throttle()
        self._nodes_lag = Lag(lone_s=inf)  # the node has left its freezes out already
        self._loop: Any = None
        self._endings = endings.Endings()
        """That of the loop on which it was last asked."""
        self._heard_at = -inf
        self._owed_at = inf
        """When the node must next have spoken, given what was asked since it last did."""
        self._unheard = 0
        """Questions asked since that time passed."""

    def submit(
        self,
        segment: int,
        hour: int,
        weather: Weather,
        date: dt.date | None,
        deadline_ms: float,
        hop_limit: int,
        explain: bool,
        due: float | None,
        done: Callable[[Reply], None],
    ) -> None:
        now = time.monotonic()
        query_id = self._random.getrandbits(_ID_BITS)
        due = now if due is None else due
        if self._connection is not None and now > self._owed_at + CONNECT_S:
            self._connection.transport.abort()  # the far machine may be gone for good
            self._give_up()
        if self._connection is None:
            self._loop, self._endings = asyncio.get_running_loop(), endings.of_this_loop()
        ends = self._endings.when(now, due, deadline_ms, self._margin_s)
        reason = self._reason_to_refuse(now, ends)
        if reason is not None:
            done(Reply(query_id, "refusal", [], reason))
            return
        if not self._unsent:
            self._loop.call_soon(self._flush)
        left_s = inside((ends - now) * 1000, RETURN_S)
        self._unsent.append(
            stream.Ask(query_id, segment, hour, weather, date, left_s, hop_limit, explain, now)
        )
        ending = endings.Ending(query_id, now, due, deadline_ms, done, self._expire)
        self._pending[query_id] = ending
        self._endings.add(ends, ending)
        if ends < self._owed_at:
            self._owed_at = ends

    async def connect(self) -> None:
        if self._connection is None:
            await asyncio.wait([self._start_connecting()])
        if self._connection is None:
            raise self.failure or Unavailable("the node closed the connection")

    def close(self) -> None:
        if self._connecting is not None:
            self._connecting.cancel()
            self._connecting = None
        if self._connection is not None:
            self._connection.transport.close()
        self._give_up()

    def _reason_to_refuse(self, now: float, ends: float) -> Reason | None:
        if ends <= now:
            return "timeout"
        if now < self._reconnect_at:
            return "unavailable"
        if now > self._owed_at:
            self._unheard += 1
            if self._unheard > MAX_UNHEARD:
                return "busy"
        return None if len(self._pending) < MAX_PENDING and self._throttle.admits(now) else "busy"

    def _flush(self) -> None:
        if not self._unsent:
            return
        if self._connection is None:
            self._start_connecting()
            return
        asks, self._unsent = self._unsent, []
        now = time.monotonic()
        sent = now if self._connection.shares_clock else None
        for ask in asks:  # time spent here shortens the deadline, but is no lag of the node's
            ask.left_s -= now - (ask.sent or now)
            ask.sent = sent
        self._connection.send(asks)
        self._endings.catch_up(now)

    def _start_connecting(self) -> asyncio.Task[None]:
        if self._connecting is None or self._connecting.done():
            self._connecting = asyncio.create_task(self._connect())
        return self._connecting

    async def _connect(self) -> None:
        url = self._url
        connection = _Connection(self._replied, lambda: self._lost(connection))
        try:
            async with asyncio.timeout(CONNECT_S):
                port = url.port or (443 if self._tls else 80)
                await asyncio.get_running_loop().create_connection(
                    lambda: connection, url.hostname or "", port, ssl=self._tls
                )
                try:
                    await connection.upgrade(url.netloc, self._token)
                except BaseException:
                    connection.transport.abort()
                    raise
        except (OSError, ValueError) as error:
            cause = str(error) or "it is silent"
            self.failure = Unavailable(f"cannot reach a node at {url.geturl()}: {cause}")
        except HivewiseError as error:
            self.failure = error
        else:
            self.failure, self._connection = None, connection
            self._loop, self._endings = asyncio.get_running_loop(), endings.of_this_loop()
        if self._connection is None:
            self._reconnect_at = time.monotonic() + RECONNECT_S
            self._give_up()
        self._flush()

    def _lost(self, connection: _Connection) -> None:
        if connection is self._connection:
            self._give_up()

    def _give_up(self) -> None:
        """A question is never sent twice: the node may have passed the first copy on."""
        self._connection = None
        self._owed_at, self._unheard = inf, 0
        self._unsent = []
        for query_id in list(self._pending):
            self._end(Reply(query_id, "refusal", [], "unavailable"), time.monotonic())

    def _replied(self, items: list[Reply | float]) -> None:
        self._owed_at, self._unheard = inf, 0
        now = self._heard_at = time.monotonic()
        lag_s = 0.0
        for item in items:
            if isinstance(item, Reply):
                self._end(item, now)
            elif item > 0:
                lag_s = item
        if lag_s:
            self._throttle.node_is_behind(now, lag_s)
        self._nodes_lag.saw(now, lag_s)
        if self._nodes_lag.mean_s > BEHIND_S:
            self._endings.beware(now, self._nodes_lag.mean_s)
        self._endings.catch_up(now)

    def _end(self, reply: Reply, now: float) -> None:
        if (pending := self._pending.pop(reply.id, None)) is None:
            return
        pending.pending = False
        self._throttle.replied(now, now - pending.asked > SLOW_S or reply.reason == "timeout")
        done = pending.done
        try:
            done(unless_early(reply, now, last_quarter(pending.due, pending.deadline_ms)))
        except Exception as error:  # one app callback must not cost the others their replies
            asyncio.get_running_loop().call_exception_handler(
                {"message": "a reply callback failed", "exception": error}
            )

    def _expire(self, query_id: int) -> None:
        """A node that has spoken since it was asked is up, and only lost the race with us."""
        asked = self._pending[query_id].asked
        reason: Reason = "timeout" if self._heard_at > asked else "unavailable"
        self._end(Reply(query_id, "refusal", [], reason), time.monotonic())
