"""The calls under /v1/, in the one table from which both the server and its OpenAPI are made."""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Annotated, Any, Final, NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from hivewise.api.device import (
    MAX_AREAS,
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
from hivewise.api.encoding import check_not_rounded
from hivewise.api.errors import BadObservations, BadRequest, Conflict
from hivewise.api.fleet import Fleet
from hivewise.api.many import Questions
from hivewise.api.notices import Budget, NoticeGiven, Notices, NoticeWanted, Notification, Synced
from hivewise.api.questions import Question, Route
from hivewise.api.replies import Reply, Trip
from hivewise.api.rides import Ride, Trace
from hivewise.api.speeds import Speeds, SpeedsWanted
from hivewise.files.numbers import MAX_EXACT
from hivewise.files.observations import not_on_map, parse_observation
from hivewise.files.times import period_edge
from hivewise.model.areas import Area
from hivewise.model.observation import Observation
from hivewise.model.plausibility import check_possible
from hivewise.node import notices, syncing
from hivewise.node.device import Device
from hivewise.node.fleet.survey import fleet
from hivewise.node.http import bodies
from hivewise.node.ids import AppIds
from hivewise.node.rides import Recording, store_ride
from hivewise.node.runtime.exporting import speeds_of
from hivewise.node.runtime.many import answer_all
from hivewise.node.runtime.planning import plan

MAX_OBSERVATIONS: Final = 100_000
SHORT_BODY_BYTES: Final = 64 << 10


class Upload(NamedTuple):
    observations: list[Observation]
    unknown: list[int]
    """Their segments that are not on the map."""
    ids: AppIds
    """The ids by which they were read."""
    itemize: bool
    bad: dict[int, str]
    """As in `Itemized`. Any other upload ends at its first bad row."""


class WrittenErasure(Erasure, frozen=True, forbid_unknown_fields=True):
    """Observations that match every filter given. With no filter, `everything` must be true.

    `since` and `until` are ISO 8601. A date alone is included; the period ends just before a time.
    """

    since: str | None = None  # type: ignore[assignment]
    until: str | None = None  # type: ignore[assignment]


_DECODE_ROWS: Final = msgspec.json.Decoder(list[dict[str, Any]]).decode


class Call(NamedTuple):
    method: str
    path: str
    handle: Callable[..., Awaitable[object]]
    """Takes the device, the argument and, if public, its arrival and whether the owner made it.

    Its docstring is the summary.
    """
    takes: Any
    """The query's type for a GET, and otherwise the body's."""
    returns: Any
    public: bool = False
    """Whether the ask-only token allows it, and so another machine may make it."""
    documented_as: Any = None
    max_body_bytes: int = SHORT_BODY_BYTES


async def ask(device: Device, question: Question, arrived: float, by_rider: bool = False) -> Reply:
    """Ask about one segment. A refusal is a reply too, with status 200."""
    return await device.desk.answer(question, arrived, by_rider)


async def ask_many(
    device: Device, questions: Questions, arrived: float, by_rider: bool = False
) -> list[Reply]:
    """Ask about many segments within one deadline. The replies are in the questions' order."""
    return await answer_all(device.desk, questions, arrived, by_rider)


async def trip(device: Device, route: Route, arrived: float, by_rider: bool = False) -> msgspec.Raw:
    """Ask about a whole route, within one deadline."""
    return await plan(device.desk, route, arrived, by_rider)


async def observe(device: Device, upload: Upload) -> Stored | Itemized:
    """Store observations: all of them, durably, or none."""
    if upload.bad:
        return Itemized(0, 0, bad=upload.bad)
    try:
        receipt = await device.observe(upload.observations, upload.ids)
    except BadObservations as error:
        if not upload.itemize:
            raise
        return Itemized(0, 0, bad=dict.fromkeys(error.positions, str(error)))
    if receipt.conflict is not None:
        cause = f"id {receipt.conflict!r} names a different observation; nothing was stored"
        raise Conflict(cause, receipt.conflicts)
    counts = receipt.stored, receipt.duplicates, upload.unknown
    if upload.itemize:
        return Itemized(*counts, receipt.known, erased=receipt.erased)
    return Stored(*counts, len(receipt.erased))


async def unnamed_rows(device: Device, period: Period) -> int:
    """Count the imported rows that have no source or id. By this `observe` tells logs apart."""
    count = partial(device.archive.store.count_unnamed, period.since, period.until)
    return await device.archive.call(count)


async def fed_ids(device: Device, stems: list[str]) -> list[str]:
    """List the ids of these vehicles' legs. By this `feed` knows what release 0.9.0 has stored."""
    return await device.archive.call(partial(device.archive.store.fed_ids, stems))


async def ride(device: Device, recording: Recording) -> Ride:
    """Match one journey's GPS fixes on this device, and store its legs. No fix is kept."""
    return await store_ride(device, recording)


async def read_upload(body: AsyncIterator[bytes], device: Device, *, itemize: bool) -> Upload:
    """As the body comes."""
    try:
        return await _read_observations(body, device, itemize)
    except ValueError as error:
        kind = type(error) if isinstance(error, BadRequest) else BadRequest
        raise kind(f"{error}; nothing was stored") from None


async def _read_observations(body: AsyncIterator[bytes], device: Device, itemize: bool) -> Upload:
    ids, zone, usual_mode = device.ids, device.zone, device.config.mode
    observations: list[Observation] = []
    unknown, sent_as_numbers = set(), set()
    bad: dict[int, str] = {}

    def refuse(place: int, cause: str) -> None:
        if not itemize:
            raise ValueError(f"observation {place}: {cause}") from None
        bad[place] = cause

    async for items in bodies.objects(body, _DECODE_ROWS):
        if len(observations) + len(bad) + len(items) > MAX_OBSERVATIONS:
            raise ValueError(f"send at most {MAX_OBSERVATIONS:,} observations in one call")
        for item in items:
            try:
                o = parse_observation(item, zone)
                if (road := ids.road(o.segment)) is None:
                    unknown.add(o.segment)
                elif not o.paused:
                    check_possible(road, o.seconds, o.mode or usual_mode)
            except ValueError as error:
                refuse(len(observations) + len(bad), str(error))
                continue
            observations.append(replace(o, if_erased=o.if_erased or "skip") if itemize else o)
            for id in (o.segment, o.next_segment or 0):
                if abs(id) > MAX_EXACT and id in item.values():
                    sent_as_numbers.add(id)
    check_not_rounded(list(sent_as_numbers), ids.map)
    # A new road comes among old ones. If none is known, the ids or the map are simply wrong.
    if not bad and all(o.segment in unknown for o in observations):
        for place, o in enumerate(observations):
            refuse(place, not_on_map(o.segment, ids.map))
    return Upload(observations, sorted(unknown), ids, itemize, bad)


async def init(device: Device, _: None) -> Status:
    """Tell a hub that its network is new. Only once, and never in a network that has run."""
    device.init()
    return device.status()


async def status(device: Device, _: None) -> Status:
    """The node's name, readiness, model and neighbours."""
    return device.status()


async def shared(device: Device, _: None) -> msgspec.Raw:
    """Every context that this device offers to others."""
    return await device.shared_json()


async def shared_coarse(device: Device, _: None) -> list[SharedCoarse]:
    """The coarse answers that this device offers beside those."""
    return await device.shared_coarse()


async def speeds(device: Device, wanted: SpeedsWanted) -> Speeds:
    """Ask the network for the mean speeds of a page of the map's roads."""
    return await speeds_of(device.desk, wanted)


async def withheld(device: Device, _: None) -> list[Withheld]:
    """Every road on which this device has trips and offers nothing, with the reason."""
    return await device.withheld()


async def private_areas(device: Device, _: None) -> list[Area]:
    """The areas about which nothing is published."""
    return list(device.private_areas)


async def set_private_areas(device: Device, areas: list[Area]) -> list[Area]:
    """Replace the private areas, and withdraw what was published inside them."""
    await device.set_private_areas(areas)
    return areas


async def change_private_areas(device: Device, changes: AreaChanges) -> list[Area]:
    """Add and remove private areas, keep the others, and return them all."""
    return await device.change_private_areas(changes)


async def erase(device: Device, erasure: WrittenErasure) -> Erased:
    """Erase observations from the disk, and withdraw their contexts from the network."""
    try:
        since, until = period_edge(erasure.since, ends=False), period_edge(erasure.until, ends=True)
    except ValueError as error:
        raise BadRequest(str(error)) from None
    fields: dict[str, Any] = asdict(erasure) | {"since": since, "until": until}
    for key in ("ids", "sources", "journeys"):
        if fields[key] is not None:
            fields[key] = [name.strip() for name in fields[key]]  # as they were when stored
    return await device.erase_trips(Erasure(**fields))


async def control(device: Device, changes: Switches) -> Controls:
    """Change whether the device shares, relays or is suspended."""
    return await device.control(changes)


async def notify(device: Device, told: Notification) -> Status:
    """Say that the phone has woken, will sleep or has changed network."""
    await device.notify(told.event)
    return device.status()


async def sync(device: Device, budget: Budget) -> Synced:
    """Deposit what is due, within a budget, and say when the node next needs to run."""
    return await syncing.sync(device, budget.budget_s)


async def reload(device: Device, _: None) -> Status:
    """Read the config, the map, any edition and the credentials again."""
    await device.reload()
    return device.status()


_Stems = Annotated[list[str], msgspec.Meta(max_length=2000)]
_Areas = Annotated[list[Area], msgspec.Meta(max_length=MAX_AREAS)]
CALLS: Final = (
    Call("GET", "/v1/ask", ask, Question, Reply, public=True),
    Call(
        "POST",
        "/v1/ask-many",
        ask_many,
        Questions,
        list[Reply],
        public=True,
        max_body_bytes=256 << 10,
    ),
    Call("POST", "/v1/trip", trip, Route, Trip, public=True, max_body_bytes=128 << 10),
    Call(
        "POST",
        "/v1/observations",
        observe,
        Upload,
        Stored,
        documented_as=list[Observation],
        max_body_bytes=32 << 20,
    ),
    Call("POST", "/v1/rides", ride, Recording, Ride, documented_as=Trace, max_body_bytes=16 << 20),
    Call("POST", "/v1/unnamed-rows", unnamed_rows, Period, int),
    Call("POST", "/v1/fed-ids", fed_ids, _Stems, list[str], max_body_bytes=128 << 10),
    Call("GET", "/v1/status", status, None, Status),
    Call("GET", "/v1/fleet", fleet, None, Fleet),
    Call("POST", "/v1/notices", notices.give_notice, NoticeWanted, NoticeGiven),
    Call("GET", "/v1/notices", notices.list_notices, None, Notices),
    Call("GET", "/v1/shared", shared, None, list[Shared]),
    Call("GET", "/v1/shared/coarse", shared_coarse, None, list[SharedCoarse]),
    Call("POST", "/v1/speeds", speeds, SpeedsWanted, Speeds),
    Call("GET", "/v1/withheld", withheld, None, list[Withheld]),
    Call("GET", "/v1/private-areas", private_areas, None, list[Area]),
    Call("PUT", "/v1/private-areas", set_private_areas, _Areas, list[Area]),
    Call("PATCH", "/v1/private-areas", change_private_areas, AreaChanges, list[Area]),
    Call("POST", "/v1/erase", erase, WrittenErasure, Erased, max_body_bytes=1 << 20),
    Call("PATCH", "/v1/controls", control, Switches, Controls),
    Call("POST", "/v1/notify", notify, Notification, Status),
    Call("POST", "/v1/sync", sync, Budget, Synced),
    Call("POST", "/v1/reload", reload, None, Status),
    Call("POST", "/v1/init", init, None, Status),
)
