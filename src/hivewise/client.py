"""The client that asyncio apps use. `hivewise.blocking` wraps it for the others."""

import asyncio
import datetime as dt
import math
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from time import monotonic
from typing import Any, TypeVar, cast

import msgspec

from hivewise.api.call_line import CallLine, Request
from hivewise.api.device import (
    AreaChanges,
    Controls,
    Erased,
    Erasure,
    Itemized,
    Period,
    Shared,
    SharedCoarse,
    Status,
    Stored,
    Switches,
    Withheld,
)
from hivewise.api.encoding import (
    ITEMIZE_HEADER,
    Failure,
    encode_request,
    encode_rows,
)
from hivewise.api.errors import BadRequest, Conflict, HivewiseError, NotAllowed, Unavailable
from hivewise.api.notices import Budget, NoticeGiven, Notices, NoticeWanted, Notification, Synced
from hivewise.api.questions import (
    HOP_LIMIT,
    Route,
    check_question,
    inside,
    mode_named,
    segment_id,
)
from hivewise.api.replies import Trip
from hivewise.api.rides import Fix, Ride
from hivewise.api.speeds import Speeds, SpeedsWanted
from hivewise.api.stream import HELD_HEADER
from hivewise.api.target import Target
from hivewise.api.turns import queued_at
from hivewise.asking import AskingClient
from hivewise.files.times import period_edge
from hivewise.files.traces import MAX_FIXES, TOO_MANY
from hivewise.model.areas import Area
from hivewise.model.context import Mode, Weather
from hivewise.model.observation import Observation
from hivewise.node.extras import extra
from hivewise.routing.interface import Event

Result = TypeVar("Result")
_CALL_S = 120
_WHOLE_STORE_S = 1800
"""The wait for a call that may go through millions of observations."""
_ERRORS: dict[int, type[HivewiseError]] = {
    400: BadRequest,
    408: BadRequest,
    401: NotAllowed,
    403: NotAllowed,
    413: BadRequest,
}


class Client(AskingClient[CallLine]):
    """Talks to one node. It connects on first use, and again whenever the node has been away.

    Each event loop that uses it, in any thread or forked process, gets connections of its own.
    """

    def _kind_of_line(self) -> Callable[[Target, float], CallLine]:
        with extra("http", "a client of another process's node"):
            from hivewise.api.line import Line
        return Line

    async def trip(
        self,
        segments: Sequence[int] | None = None,
        time: str | dt.datetime | None = None,
        weather: Weather = "clear",
        *,
        line: str | Mapping[str, Any] | Sequence[Sequence[float]] | None = None,
        arrive_by: str | dt.datetime | None = None,
        mode: Mode = "car",
        date: dt.date | None = None,
        deadline_ms: int | None = None,
        hop_limit: int = HOP_LIMIT,
        also_at: Sequence[str | dt.datetime] = (),
        totals_only: bool = False,
        explain: bool = False,
    ) -> Trip:
        """A route that departs at `time`, and in its `also` at each of `also_at`.

        In place of `segments`, give a routing engine's `line`: an encoded polyline, or GeoJSON.
        In place of `time`, give `arrive_by`, and the result's `leave_at` is on time 9 days in 10.
        With `totals_only` it lists no legs. If the node is silent, raises `Unavailable` in time.
        """
        if isinstance(also_at, str):
            raise BadRequest(f"also_at must be a list of times, such as [{also_at!r}]")
        if isinstance(segments, str | Mapping):
            raise BadRequest("segments must be a list of ids; give a polyline or GeoJSON as line=")
        route = Route(
            segments=[] if segments is None else list(map(segment_id, segments)),
            line=cast(Any, line),
            time=None if time is None else str(time),
            arrive_by=None if arrive_by is None else str(arrive_by),
            weather=weather,
            date=date,
            deadline_ms=deadline_ms,
            hop_limit=hop_limit,
            also_at=list(map(str, also_at)),
            totals_only=totals_only,
            explain=bool(explain),
            mode=mode_named(mode),
        )
        check_question(weather, route.allowed_ms, hop_limit)
        wait_s = inside(route.allowed_ms, self._margin_s)
        if (queued := queued_at.get()) is not None:
            wait_s = max(queued + wait_s - monotonic(), 0.001)
        route = msgspec.structs.replace(route, deadline_ms=math.ceil(wait_s * 1000))
        data, target = encode_request(route), self._target
        began = sent = monotonic()

        async def from_afar() -> AsyncIterator[bytes]:
            """Written once there is a connection, when it is known how much time is left."""
            nonlocal sent
            sent = monotonic()
            away_s = sent - began if target.may_be_far else target.round_trip_s()
            left_s = inside((began + wait_s - sent) * 1000, away_s)
            left_ms = max(math.ceil(left_s * 1000), 1)
            yield encode_request(msgspec.structs.replace(route, deadline_ms=left_ms))

        def timed(headers: Mapping[str, str]) -> None:
            with suppress(KeyError, ValueError):
                held_s = float(headers[HELD_HEADER])
                if (now := monotonic()) <= began + wait_s:  # a later reply may show only a stall
                    target.saw_round_trip(now - sent - held_s)

        is_far = target.may_be_far or target.round_trip_s() > 0
        body = from_afar() if is_far else data
        try:
            return await self._send("POST", "trip", Trip, body, wait_s, timed, see_through=is_far)
        except Unavailable:
            # It may be farther away than was thought, which a reply that is missed cannot show.
            if target.look_up is None:
                target.seems_local = False
                self._line().asker.measure()
            raise

    async def observe(self, observations: Iterable[Observation | Mapping[str, Any]]) -> Stored:
        """Returns once all are on the disk. Give each an `id`, and a retry is harmless."""
        rows = list(observations) if isinstance(observations, Collection) else observations
        return await self._send("POST", "observations", Stored, await encode_rows(rows), _CALL_S)

    async def ride(
        self,
        fixes: Iterable[Fix | Mapping[str, Any] | tuple[dt.datetime | str, float, float]],
        mode: Mode | None = None,
        weather: Weather = "clear",
        *,
        id: str | None = None,
        with_erased: bool = False,
    ) -> Ride:
        """Matches one journey's fixes (time, lat, lon) on this device, and stores its legs.

        Returns once they are on the disk. No fix is kept, and a retry is harmless.
        Legs that the rider has erased are left out, unless `with_erased`.
        """
        if isinstance(fixes, str | Path):
            raise BadRequest(
                "fixes must be a list; hivewise.read_trace(path) reads one from a file"
            )
        if len(rows := list(islice(fixes, MAX_FIXES + 1))) > MAX_FIXES:
            raise BadRequest(TOO_MANY)
        data = await _ride_body(rows, mode, weather, id, with_erased)
        return await self._send("POST", "rides", Ride, data, _WHOLE_STORE_S)

    async def _observe_itemized(self, rows: list[Observation]) -> Itemized:
        data, asks = await encode_rows(rows), {ITEMIZE_HEADER: "1"}
        return await self._send("POST", "observations", Itemized, data, _CALL_S, more_headers=asks)

    async def _unnamed_rows(self, period: Period) -> int:
        return await self._call("POST", "unnamed-rows", int, period, timeout_s=_WHOLE_STORE_S)

    async def _fed_ids(self, stems: list[str]) -> list[str]:
        return await self._call("POST", "fed-ids", list[str], stems, timeout_s=_WHOLE_STORE_S)

    async def status(self) -> Status:
        return await self._call("GET", "status", Status, timeout_s=5)

    async def wait_until_ready(self, timeout_s: float = 30) -> Status:
        """Waits for the node to join its network. Raises `Unavailable` if it does not."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while True:
                    with suppress(Unavailable):
                        if (status := await self.status()).ready:
                            return status
                    await asyncio.sleep(0.1)
        raise Unavailable(f"the node at {self.url} was not ready within {timeout_s:g} s")

    async def shared(self) -> list[Shared]:
        """Everything that other devices can learn from this one."""
        return await self._call("GET", "shared", list[Shared], timeout_s=_WHOLE_STORE_S)

    async def shared_coarse(self) -> list[SharedCoarse]:
        """Its answers for roads at any hour, and for classes of road."""
        how = list[SharedCoarse]
        return await self._call("GET", "shared/coarse", how, timeout_s=_WHOLE_STORE_S)

    async def speeds(
        self,
        time: str,
        weather: Weather,
        *,
        mode: Mode = "car",
        date: dt.date | None = None,
        page: int = 0,
    ) -> Speeds:
        """One page of the whole network's mean speeds. It needs the owner's token."""
        return await self._call(
            "POST", "speeds", Speeds, SpeedsWanted(time, weather, mode, date, page)
        )

    async def notice(
        self,
        segments: Iterable[int],
        until: str | dt.datetime | None = None,
        *,
        closed: bool = False,
        factor: float | None = None,
        clear: bool = False,
        modes: Sequence[Mode] = (),
    ) -> NoticeGiven:
        """At a fog box: closes or slows roads until then, or clears that. Ends with the receipt."""
        if isinstance(segments, str | int) or isinstance(modes, str):
            raise BadRequest("segments and modes must be lists")
        ids, ends = list(map(segment_id, segments)), None if until is None else str(until)
        wanted = NoticeWanted(ids, ends, closed, factor, clear, list(map(mode_named, modes)))
        return await self._call("POST", "notices", NoticeGiven, wanted)

    async def notices(self) -> Notices:
        """Those in force in the whole network. Ask a fog box."""
        return await self._call("GET", "notices", Notices)

    async def withheld(self) -> list[Withheld]:
        """The roads on which this device has trips, and which it keeps to itself."""
        return await self._call("GET", "withheld", list[Withheld], timeout_s=_WHOLE_STORE_S)

    async def private_areas(self) -> list[Area]:
        return await self._call("GET", "private-areas", list[Area])

    async def set_private_areas(self, areas: Iterable[Area]) -> list[Area]:
        """Replaces the list, and withdraws whatever was published inside the new areas."""
        return await self._call("PUT", "private-areas", list[Area], list(areas))

    async def change_private_areas(
        self, *, add: Iterable[Area] = (), remove: Iterable[Area] = ()
    ) -> list[Area]:
        """Keeps the others, even one that another caller adds meanwhile. Returns them all."""
        changes = AreaChanges(list(add), list(remove))
        return await self._call("PATCH", "private-areas", list[Area], changes)

    async def erase(
        self,
        *,
        ids: Iterable[str] | None = None,
        segments: Iterable[int] | None = None,
        sources: Iterable[str] | None = None,
        journeys: Iterable[str] | None = None,
        area: Area | None = None,
        since: dt.date | None = None,
        until: dt.date | None = None,
        everything: bool = False,
    ) -> int:
        """Removes those that match every filter from the disk and the network. Says how many.

        A `datetime` as `until` ends the period just before it. A `date` is included whole.
        """
        told = _names(sources, "sources"), _names(journeys, "journeys")
        segments = None if segments is None else list(map(segment_id, segments))
        try:
            start, end = period_edge(since, ends=False), period_edge(until, ends=True)
        except ValueError as error:
            raise BadRequest(str(error)) from None
        erasure = Erasure(_names(ids, "ids"), segments, area, start, end, everything, *told)
        result = await self.erase_fully(erasure)
        if result.unplaced:
            raise HivewiseError(f"Withdrew {result.erased:,} observations. {result.about_unplaced}")
        if result.pending:
            raise Unavailable(
                f"{result.erased:,} observations are withdrawn but still on the disk:"
                f" {result.pending}; the node finishes by itself"
            )
        return result.erased

    async def erase_fully(self, erasure: Erasure) -> Erased:
        """`erase`, with the node's whole report in place of a count."""
        return await self._call("POST", "erase", Erased, erasure, _WHOLE_STORE_S)

    async def control(
        self,
        *,
        share: bool | None = None,
        relay: bool | None = None,
        suspended: bool | None = None,
        live: bool | None = None,
    ) -> Controls:
        """Changes the switches that are given, and returns all of them. `live` ends deposits."""
        switches = Switches(share, relay, suspended, live)
        return await self._call("PATCH", "controls", Controls, switches)

    async def notify(self, event: Event) -> Status:
        """Says that the phone `woke`, `will_sleep` or that its `network_changed`.

        Optional. The node then mends its links at once, and not only when it has missed a reply.
        """
        return await self._call("POST", "notify", Status, Notification(event), timeout_s=5)

    async def sync(self, budget_s: float) -> Synced:
        """Deposits what is due, and returns at the receipt or when the budget ends.

        It does for `woke` and `will_sleep` too. Call it again at the result's `next_run_at`.
        """
        return await self._call("POST", "sync", Synced, Budget(budget_s), max(budget_s, 0) + 5)

    async def reload(self) -> Status:
        """Has the node read its map, certificates and revocations again, as SIGHUP does."""
        return await self._call("POST", "reload", Status)

    async def init(self) -> Status:
        """Tells a hub that its network is new, so that its first answers need no label.

        Call it once, on the first hub. In a network that has run before, it hides poor answers.
        """
        return await self._call("POST", "init", Status)

    async def _exchange(self, request: Request) -> tuple[int, bytes]:
        return await self._line().exchange(request)

    async def _call(
        self,
        method: str,
        path: str,
        returns: type[Result],
        body: Any = None,
        timeout_s: float = _CALL_S,
    ) -> Result:
        data = None if body is None else encode_request(body)
        return await self._send(method, path, returns, data, timeout_s)

    async def _send(
        self,
        method: str,
        path: str,
        returns: type[Result],
        data: bytes | AsyncIterator[bytes] | None,
        timeout_s: float,
        on_head: Callable[[Mapping[str, str]], None] | None = None,
        more_headers: dict[str, str] | None = None,
        see_through: bool = False,
    ) -> Result:
        request = Request(method, f"/v1/{path}", data, more_headers, on_head, see_through)
        try:
            async with asyncio.timeout(timeout_s):
                status, content = await self._exchange(request)
            if status == 200:  # not strict, since a long id comes as a string
                return msgspec.json.decode(content, type=returns, strict=False)
            failure = msgspec.json.decode(content, type=Failure)
        except TimeoutError:
            raise Unavailable(f"the node at {self.url} did not reply in time") from None
        except (OSError, msgspec.DecodeError) as error:
            await asyncio.sleep(0)  # it may have failed at once, and the app may retry in a loop
            raise Unavailable(f"cannot reach a node at {self.url}: {error}") from None
        if status == 409:
            raise Conflict(failure.error, failure.conflicts)
        raise _ERRORS.get(status, Unavailable)(failure.error)


async def _ride_body(
    fixes: Iterable[Any], mode: Mode | None, weather: Weather, id: str | None, with_erased: bool
) -> bytes:
    more = {"with_erased": True} if with_erased else {}  # a node of 0.8.0 refuses that field
    rest = encode_request({"mode": mode, "weather": weather, "id": id, **more})
    return b'{"fixes":%b,%b' % (await encode_rows(map(_named_fix, fixes)), rest[1:])


def _named_fix(fix: Any) -> object:
    if not isinstance(fix, tuple | list):
        return fix
    return dict(zip(getattr(fix, "_fields", Fix.__struct_fields__), fix, strict=False))


def _names(names: Iterable[str] | None, kind: str) -> list[str] | None:
    if isinstance(names, str):
        raise BadRequest(f"{kind} must be a list of {kind}, not one string")
    return None if names is None else list(names)
