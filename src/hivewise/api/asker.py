"""The client's end of the stream. It owns the last timer, so each question ends exactly once."""

import asyncio
import datetime as dt
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from random import Random
from typing import Any, Final
from urllib.parse import SplitResult, quote, urlsplit

import msgspec

from hivewise.api import endings, stream
from hivewise.api.encoding import Failure
from hivewise.api.errors import HivewiseError, NotAllowed, Unavailable
from hivewise.api.frames import Frames
from hivewise.api.lag import BEHIND_S, Lag
from hivewise.api.questions import inside
from hivewise.api.replies import Reason, Reply
from hivewise.api.target import NEAR_S, Target
from hivewise.api.throttle import SLOW_S, Throttle
from hivewise.model.context import Mode, Weather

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
        self.is_near = False
        """On this machine: once a round trip has been short, longer ones are lag."""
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

    async def upgrade(self, url: SplitResult, headers: dict[str, str]) -> float | None:
        """Returns the round trip, unless this process was held up meanwhile."""
        host, path = url.netloc, quote(url.path, safe="/%:@!$&'()*+,;=") + stream.PATH
        headers = headers | {"Host": host, "Connection": "Upgrade", "Upgrade": stream.UPGRADE}
        lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        asked = time.monotonic()
        self.transport.write(f"GET {path} HTTP/1.1\r\n{lines}\r\n".encode())
        now, stalled = asked, False
        while not self.head.done():
            await asyncio.wait([self.head], timeout=NEAR_S)
            before, now = now, time.monotonic()
            stalled = stalled or now - before > 3 * NEAR_S
        status, _, rest = self.head.result().partition(b"\r\n")
        if b" 401 " in status:
            raise NotAllowed(f"the node at {host} does not accept this token")
        if b" 403 " in status:
            raise NotAllowed(_refusal(rest) or f"the node at {host} allows this token no stream")
        if b" 101 " not in status or self.transport.is_closing():
            raise Unavailable(_refusal(rest) or f"no Hivewise node replied at {host}")
        fields = [line.partition(":") for line in rest.decode("latin-1").split("\r\n")]
        said = {name.title(): value for name, _, value in fields}
        self.shares_clock = asked <= float(said.get(stream.CLOCK_HEADER, inf)) <= now
        return None if stalled else now - asked - float(said.get(stream.HELD_HEADER, 0.0))


def _hand_across(
    loop: asyncio.AbstractEventLoop, take: Callable[[list[Any]], None], items: list[Any]
) -> None:
    with suppress(RuntimeError):  # that loop has ended
        loop.call_soon_threadsafe(take, items)


def _refusal(response: bytes) -> str:
    try:
        return msgspec.json.decode(response.partition(b"\r\n\r\n")[2], type=Failure).error
    except msgspec.DecodeError:
        return ""


class _Gathering:
    """Puts the replies to many questions in the order in which they were asked."""

    def __init__(self, count: int) -> None:
        self.whole: asyncio.Future[list[Reply]] = asyncio.get_running_loop().create_future()
        self._replies: list[Any] = [None] * count
        self._missing = count

    def place(self, index: int) -> Callable[[Reply], None]:
        def take(reply: Reply) -> None:
            self._replies[index] = reply
            self._missing -= 1
            if not self._missing and not self.whole.done():
                self.whole.set_result(self._replies)

        return take


class Asker:
    """For the loop on which it is made."""

    def __init__(self, target: Target, margin_s: float, owner: Callable[[], object]) -> None:
        """`owner` is a weak reference to what closes this once it is garbage."""
        self.failure: HivewiseError | None = None
        """Why the latest attempt to connect failed."""
        self._owner = owner
        self._kept: object = None
        """The owner, while a question is pending."""
        self._target = target
        self._margin_s = margin_s
        self._random = Random()
        self._connection: _Connection | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._reconnect_at = 0.0
        self._unsent: list[stream.Ask] = []
        self._pending: dict[int, endings.Ending] = {}
        self._throttle = Throttle()
        self._nodes_lag = Lag(lone_s=inf)  # the node has left its freezes out already
        self._loop: Any = asyncio.get_running_loop()
        self._endings = endings.of_this_loop()
        self._in_callback = False
        self._heard_at = -inf
        self._waited_from = inf
        """When the node was first called on, since it last spoke."""
        self._silent_at = inf
        """When it first let a deadline pass, since then."""
        self._unheard = 0
        """Questions asked after that."""

    def submit(
        self,
        segment: int,
        hour: int,
        weather: Weather,
        mode: Mode,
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
        if now > self._silent_at + CONNECT_S and (transport := self._transport()) is not None:
            transport.abort()  # the far machine may be gone for good
            self._give_up()
        ends = self._endings.when(now, due, deadline_ms, self._margin_s)
        reason = self._reason_to_refuse(now, ends)
        if reason is not None:
            refusal = Reply(query_id, "refusal", [], reason)
            if self._in_callback:  # one that asks again at each reply would never return
                self._loop.call_soon(self._call_back, done, refusal)
            else:
                self._call_back(done, refusal)
            return
        if not self._unsent:
            self._loop.call_soon(self._flush)
        left_s = inside((ends - now) * 1000, RETURN_S)
        self._unsent.append(
            stream.Ask(
                query_id, segment, hour, weather, date, left_s, hop_limit, explain, now, mode
            )
        )
        ending = endings.Ending(query_id, now, due, deadline_ms, done, self._expire)
        if not self._pending:
            self._kept = self._owner()
        self._pending[query_id] = ending
        self._endings.add(ends, ending)

    async def submit_many(
        self,
        questions: list[tuple[int, int, Weather]],
        mode: Mode,
        date: dt.date | None,
        deadline_ms: float,
        hop_limit: int,
        due: float,
    ) -> list[Reply]:
        """Each question is a segment, an hour and a weather. Equal ones share a reply."""
        if not questions:
            return []
        distinct: dict[tuple[int, int, Weather], int] = {}
        places = [distinct.setdefault(question, len(distinct)) for question in questions]
        gathering = _Gathering(len(distinct))
        for (segment, hour, weather), index in distinct.items():
            done = gathering.place(index)
            self.submit(
                segment, hour, weather, mode, date, deadline_ms, hop_limit, False, due, done
            )
        if gathering.whole.done():  # an app that asks in a loop must still let others run
            await asyncio.sleep(0)
        replies = await gathering.whole
        return [replies[place] for place in places]

    def join(self, node: Frames, loop: asyncio.AbstractEventLoop) -> None:
        """Uses a node in this process. `node` is its end of the stream, and runs on `loop`."""
        connection = self._connection = _Connection(self._replied, self._give_up)
        connection.shares_clock = connection.is_near = True
        connection.hand_over, node.hand_over = node.received, self._replied_here
        if loop is not self._loop:
            connection.hand_over = partial(_hand_across, loop, node.received)
            node.hand_over = partial(_hand_across, self._loop, self._replied_here)

    def _replied_here(self, items: list[Any]) -> None:
        """The app's callbacks must not run inside the node's turn, nor get the node's own lists."""
        for item in items:
            if isinstance(item, Reply):
                item.path = list(item.path)
        self._loop.call_soon(self._replied, items)

    async def connect(self) -> None:
        if self._connection is None:
            await asyncio.wait([self._start_connecting()])
        if self._connection is None:
            raise self.failure or Unavailable("the node closed the connection")

    def measure(self) -> None:
        """Opens the stream if there is none, which shows how long a round trip takes."""
        if self._connection is None:
            self._start_connecting()

    def close(self) -> None:
        if self._connecting is not None:
            self._connecting.cancel()
            self._connecting = None
        if (transport := self._transport()) is not None:
            transport.close()
        self._give_up()

    def _transport(self) -> asyncio.Transport | None:
        connection = self._connection
        return None if connection is None or connection.hand_over else connection.transport

    def _reason_to_refuse(self, now: float, ends: float) -> Reason | None:
        if ends <= now:
            return "timeout"
        if now < self._reconnect_at:
            return "unavailable"
        if now >= self._silent_at:
            self._unheard += 1
            if self._unheard > MAX_UNHEARD:
                return "unavailable"
        return None if len(self._pending) < MAX_PENDING and self._throttle.admits(now) else "busy"

    def _flush(self) -> None:
        if not self._unsent:
            return
        now = time.monotonic()
        self._waited_from = min(self._waited_from, now)
        if self._connection is None:
            self._start_connecting()
            return
        asks, self._unsent = self._unsent, []
        sent = now if self._connection.shares_clock else None
        is_near = self._connection.is_near
        away_s = 0.0 if is_near else self._target.round_trip_s()
        for ask in asks:  # time spent here shortens the deadline, but is no lag of the node's
            ask.left_s -= now - (ask.sent or now)
            if not is_near and (ending := self._pending.get(ask.id)) is not None:
                ask.left_s, ending.sent = inside(ask.left_s * 1000, away_s), now
            ask.sent = sent
        self._connection.send(asks)
        self._endings.catch_up(now)

    def _start_connecting(self) -> asyncio.Task[None]:
        if self._connecting is None or self._connecting.done():
            self._connecting = asyncio.create_task(self._connect())
        return self._connecting

    async def _connect(self) -> None:
        target = self._target
        connection = _Connection(self._replied, lambda: self._lost(connection))
        try:
            address, headers = target.locate()
            url = urlsplit(address)
            async with asyncio.timeout(CONNECT_S):
                port = url.port or (443 if target.tls else 80)
                await asyncio.get_running_loop().create_connection(
                    lambda: connection, url.hostname or "", port, ssl=target.tls
                )
                try:
                    round_trip_s = await connection.upgrade(url, headers)
                except BaseException:
                    connection.transport.abort()
                    raise
        except HivewiseError as error:
            self.failure = error
        except (OSError, ValueError, RuntimeError) as error:
            cause = str(error) or "it is silent"
            self.failure = Unavailable(f"cannot reach a node at {target.url}: {cause}")
        else:
            self.failure, self._connection = None, connection
            self._forget_silence()
            if round_trip_s is not None:
                self._saw_round_trip(connection, round_trip_s)
        if self._connection is None:
            self._reconnect_at = time.monotonic() + RECONNECT_S
            self._give_up()
        self._flush()

    def _saw_round_trip(self, connection: _Connection, seconds: float) -> None:
        self._target.saw_round_trip(seconds)
        connection.is_near = seconds < NEAR_S and self._target.seems_local

    def _lost(self, connection: _Connection) -> None:
        if connection is self._connection:
            self._give_up()

    def _give_up(self) -> None:
        """A question is never sent twice: the node may have passed the first copy on."""
        self._connection = None
        self._forget_silence()
        self._unsent = []
        for query_id in list(self._pending):
            self._end(Reply(query_id, "refusal", [], "unavailable"), time.monotonic())

    def _forget_silence(self) -> None:
        self._waited_from, self._silent_at, self._unheard = inf, inf, 0

    def _replied(self, items: list[Reply | float]) -> None:
        self._forget_silence()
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
        if not self._pending:
            self._kept = None
        self._throttle.replied(now, now - pending.asked > SLOW_S or reply.reason == "timeout")
        if (routed := reply.routed) is not None:
            reply.id, reply.routed = routed[0], None
            if (connection := self._connection) is not None and not connection.is_near:
                self._saw_round_trip(connection, now - pending.sent - routed[1])
        self._call_back(pending.done, reply)

    def _call_back(self, done: Callable[[Reply], None], reply: Reply) -> None:
        """One app callback must not cost the others their replies, whatever it raises."""
        was_in, self._in_callback = self._in_callback, True
        try:
            done(reply)
        except (KeyboardInterrupt, SystemExit):
            raise
        except BaseException as error:
            about = {"message": "a reply callback failed", "exception": error}
            self._loop.call_exception_handler(about)
        finally:
            self._in_callback = was_in

    def _expire(self, query_id: int) -> None:
        """A node that has spoken since it was asked is up, and only lost the race with us.

        Nor is it silent on a question that spent most of its time unsent.
        """
        now, asked = time.monotonic(), self._pending[query_id].asked
        if self._heard_at <= asked and self._waited_from < (asked + now) / 2:
            self._silent_at = min(self._silent_at, now)
        reason: Reason = "timeout" if self._heard_at > asked else "unavailable"
        self._end(Reply(query_id, "refusal", [], reason), now)
