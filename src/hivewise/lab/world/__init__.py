"""A world: a map, its devices, and all that they observe, ask and suffer. Five CSV files on disk.

Observations and questions run to tens of millions of rows, so they are held as numpy columns.
"""

import csv
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, fields
from datetime import date
from functools import cached_property
from itertools import chain, repeat
from operator import attrgetter
from pathlib import Path
from typing import Any, Final, Literal, NamedTuple, Self, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from hivewise.files.maps import read_map
from hivewise.files.numbers import integer
from hivewise.files.table import FileError
from hivewise.lab.world.blocks import ARROW, Block
from hivewise.lab.world.columns import CHUNK_ROWS, Column, Table, choice, read_columns
from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import DAYS, WEATHERS, Days, context_of, slot_of
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation, Sample
from hivewise.pki.certs import MAX_NAME_BYTES
from hivewise.pki.roles import Role, sector_name
from hivewise.routing.interface import DEFAULT_CAPACITY, Kind

Action: TypeAlias = Literal[
    "leave", "kill", "start", "wipe", "pause", "resume", "absent",
    "partition", "heal", "block", "unblock",
    "erase", "revoke", "save", "restore", "set_clock",
]  # fmt: skip
STARTS: Final = ("start", "wipe", "restore")
BLOCKS: Final = ("block", "unblock")
CUTS: Final = ("partition", "heal", *BLOCKS)
"""The actions that happen to the network between the devices."""
Floats: TypeAlias = NDArray[np.float64]
Ints: TypeAlias = NDArray[np.int64]

_CLOCK: Final = [f"{minute // 60:02}:{minute % 60:02}" for minute in range(24 * 60)]
_SLOTS: Final = np.array(
    [[[slot_of(days, hour, sky) for sky in WEATHERS] for hour in range(24)] for days in DAYS],
    np.uint8,
)
_DAY_WITHOUT_OBSERVATIONS: Final = date(2027, 1, 4)
_RESERVED: Final = "=", "+", "-", "@", ARROW, ALIAS_MARK
"""No name starts with one. A spreadsheet would run a name with any of the first four."""


WorldError: TypeAlias = FileError


class Device(NamedTuple):
    name: str
    kind: Kind
    capacity: int
    """0 for a box that has none."""
    dialable: bool = True
    live: bool = False
    """Whether a phone chooses to be asked live."""
    clock_s: float = 0.0
    """How far its wall clock is ahead."""
    sector: str = ""
    """What a box is enrolled with."""

    @property
    def role(self) -> Role:
        """What the lab puts in its certificate."""
        return "fog" if self.kind == "fog" else "relay" if self.dialable else "phone"


def leases_s(devices: Sequence[Device], deposit_s: float) -> list[float]:
    """How long each device's deposits last: 0 for one that is asked live."""
    has_fog = any(device.kind == "fog" for device in devices)
    return [deposit_s if has_fog and d.kind == "phone" and not d.live else 0 for d in devices]


class Event(NamedTuple):
    at_s: float
    action: Action
    devices: tuple[str, ...]
    """For `block` and `unblock`: the senders, ">" and the receivers."""


@dataclass(frozen=True)
class _Columns:
    at_s: Floats
    device: NDArray[np.int32]
    """An index into `World.devices`."""
    segment: Ints
    """The segment's id."""
    weather: NDArray[np.uint8]
    """An index into `WEATHERS`."""

    def __len__(self) -> int:
        return len(self.at_s)

    def __getitem__(self, rows: NDArray[Any] | slice) -> Self:
        return type(self)(*(getattr(self, column.name)[rows] for column in fields(self)))

    @classmethod
    def join(cls, parts: Sequence[Self]) -> Self:
        return cls(*(np.concatenate([getattr(p, c.name) for p in parts]) for c in fields(cls)))

    def by_device(self, devices: int) -> list[Ints]:
        """Each device's row numbers, in order of `at_s`, with history first."""
        rows = np.lexsort((np.nan_to_num(self.at_s, nan=-np.inf), self.device))
        return np.split(rows, np.searchsorted(self.device[rows], np.arange(1, devices)))


@dataclass(frozen=True)
class Observations(_Columns):
    time: NDArray[np.datetime64]
    """The city's local time, in whole seconds."""
    seconds: Floats

    @property
    def is_history(self) -> NDArray[np.bool_]:
        """Which rows are on their device's disk before the start. Their `at_s` is NaN."""
        return np.isnan(self.at_s)

    def slots(self) -> NDArray[np.uint8]:
        day = self.time.astype("datetime64[D]")
        hour = (self.time - day).astype(np.int64) // 3600
        return np.asarray(_SLOTS[(~np.is_busday(day)).astype(np.uint8), hour, self.weather])

    def samples(self) -> list[Sample]:
        """The rows as a model learns them."""
        contexts = map(context_of, self.segment.tolist(), self.slots().tolist())
        days = self.time.astype("datetime64[D]").astype(np.int64) + date(1970, 1, 1).toordinal()
        return list(zip(contexts, days.tolist(), self.seconds.tolist(), strict=True))

    def records(self, ids: Iterable[str] | None = None) -> list[Observation]:
        """The rows as a device stores them."""
        weathers = (WEATHERS[weather] for weather in self.weather.tolist())
        columns = self.segment.tolist(), self.time.tolist(), weathers, self.seconds.tolist()
        return list(map(Observation, *columns, repeat(None) if ids is None else ids))


@dataclass(frozen=True)
class Questions(_Columns):
    minute: NDArray[np.int16]
    """Minutes after midnight."""
    actual_s: Floats


@dataclass(frozen=True)
class World:
    segments: list[Segment]
    devices: list[Device]
    observations: Observations
    questions: Questions
    """In the file's order, since a question is known by its row."""
    events: list[Event] = field(default_factory=list)
    """In order of time."""

    @cached_property
    def city(self) -> CityMap:
        return CityMap(self.segments)

    @cached_property
    def index_of(self) -> dict[str, int]:
        return {device.name: index for index, device in enumerate(self.devices)}

    @cached_property
    def today(self) -> date:
        """The latest date of any observation. All questions are about it."""
        if not len(self.observations):
            return _DAY_WITHOUT_OBSERVATIONS
        return date.fromisoformat(str(self.observations.time.max().astype("datetime64[D]")))

    @property
    def days(self) -> Days:
        return "weekend" if self.today.weekday() >= 5 else "weekday"

    @cached_property
    def duration_s(self) -> float:
        """When the last question, observation or event is due."""
        due = (self.questions.at_s, self.observations.at_s, [event.at_s for event in self.events])
        return float(max(np.fmax.reduce(times, initial=0.0) for times in due))

    @cached_property
    def is_fog(self) -> NDArray[np.bool_]:
        return np.array([device.kind == "fog" for device in self.devices])

    def is_fresh(self, live: Observations) -> NDArray[np.bool_]:
        """Which are a phone's and dated today. Such a trip has just ended when it is reported."""
        return np.asarray((live.time >= np.datetime64(self.today)) & ~self.is_fog[live.device])

    def question_slots(self) -> NDArray[np.uint8]:
        hour = self.questions.minute // 60
        return np.asarray(_SLOTS[DAYS.index(self.days), hour, self.questions.weather])


# Reading


def _finite(text: str) -> float:
    if not math.isfinite(number := float(text)):
        raise ValueError(text)
    return number


def _seconds(text: str) -> float:
    if not MIN_SECONDS <= (number := float(text)) <= MAX_SECONDS:
        raise ValueError(text)
    return number


def _finite_or_empty(text: str) -> float:
    return _finite(text) if text else math.nan


def _name(text: str) -> str:
    if text.split() != [text] or len(text.encode()) > MAX_NAME_BYTES or text[0] in _RESERVED:
        raise ValueError(text)
    return text


def _capacity(text: str) -> int:
    if (capacity := integer(text or "0", "capacity")) < 1 and text:
        raise ValueError(text)
    return capacity


def _local_time(text: str) -> str:
    if len(text) < 16 or not {"+", "-", "Z"}.isdisjoint(text[10:]):
        raise ValueError(text)
    return text


_NUMBER: Final = Column(_finite, np.float64, "a number")
_WEATHER: Final = choice({name: index for index, name in enumerate(WEATHERS)}, np.uint8)
_MINUTE_OF: Final = {
    text: minute for minute, clock in enumerate(_CLOCK) for text in (clock, clock.removeprefix("0"))
}


def read_roll(folder: Path) -> tuple[list[Device], list[Event]]:
    """A world's devices and events, which are quick to read however large it is."""
    for required in ("segments.csv", "devices.csv"):
        if not (folder / required).is_file():
            raise WorldError(folder, None, f"not a world: it has no {required}")
    devices = _read_devices(folder / "devices.csv")
    return devices, _read_events(folder / "events.csv", devices)


def read_world(folder: Path) -> World:
    """Only the map and the devices are required. A missing file of the other three is empty."""
    devices, events = read_roll(folder)
    segments = list(read_map(folder / "segments.csv").segments.values())
    index_of = {device.name: index for index, device in enumerate(devices)}
    ids = {segment.segment: segment.segment for segment in segments}
    common = {
        "device": Column(index_of.__getitem__, np.int32, "a device in devices.csv"),
        "segment": Column(
            lambda text: ids[integer(text, "segment")], np.int64, "a segment in segments.csv"
        ),
        "weather": _WEATHER,
    }
    at_s_or_empty = Column(_finite_or_empty, np.float64, "a number, or empty")
    observations = read_columns(
        folder / "observations.csv",
        at_s=at_s_or_empty,
        time=Column(_local_time, "datetime64[s]", "a local time like 2027-01-04T08:10:00"),
        seconds=Column(_seconds, np.float64, f"from {MIN_SECONDS} to {MAX_SECONDS}"),
        **common,
    )
    questions = read_columns(
        folder / "questions.csv",
        at_s=_NUMBER,
        time=choice(_MINUTE_OF, np.int16, "a time like 08:10"),
        **common,
        actual_s=at_s_or_empty._replace(optional=True),
    )
    questions["minute"] = questions.pop("time")
    return World(segments, devices, Observations(**observations), Questions(**questions), events)


def _read_devices(path: Path) -> list[Device]:
    a_name = f"a name of at most {MAX_NAME_BYTES} bytes with no spaces"
    truth = {"": 1, "0": 0, "1": 1, "0.0": 0, "1.0": 1, "false": 0, "true": 1}
    table = read_columns(
        path,
        device=Column(_name, object, f"{a_name}, starting with none of {' '.join(_RESERVED)}"),
        kind=choice({kind: kind for kind in get_args(Kind)}, object),
        capacity=Column(_capacity, np.int64, "a whole number above 0", optional=True),
        dialable=choice(truth, bool, "0 or 1")._replace(optional=True),
        live=choice(truth | {"": 0}, bool, "0 or 1")._replace(optional=True),
        clock_s=Column(lambda text: _finite(text or "0"), np.float64, "a number", optional=True),
        sector=Column(sector_name, object, "a short name", optional=True),
    )
    if not len(table["device"]):
        raise WorldError(path, None, "there are no devices")
    [(name, times)] = Counter(table["device"].tolist()).most_common(1)
    if times > 1:
        raise WorldError(path, None, f"it lists {name} more than once")
    return [
        Device(name, kind, capacity or DEFAULT_CAPACITY[kind], *more)
        for name, kind, capacity, *more in _rows(table)
    ]


def _read_events(path: Path, devices: Sequence[Device]) -> list[Event]:
    words = {ARROW, *(device.name for device in devices)}

    def known(text: str) -> str:
        if not words.issuperset(text.split()):
            raise ValueError(text)
        return text

    csv.field_size_limit(1 << 30)  # one event may name every device
    table = read_columns(
        path,
        at_s=_NUMBER,
        action=choice({action: action for action in get_args(Action)}, object),
        devices=Column(known, object, "names from devices.csv"),
    )
    events = [Event(at_s, action, tuple(names.split())) for at_s, action, names in _rows(table)]
    has_fog = any(device.kind == "fog" for device in devices)
    for at_s, action, names in events:
        try:
            if action in BLOCKS:
                Block.of(names)
                if not has_fog:
                    raise ValueError("a world with no fog box may not use block")
            elif ARROW in names:
                raise ValueError(f"only block and unblock take {ARROW}")
        except ValueError as error:
            raise WorldError(path, None, f"the {action} at {at_s:g} s: {error}") from None
    return sorted(events, key=lambda event: event.at_s)


def _rows(table: Table) -> Iterator[tuple[Any, ...]]:
    return zip(*(values.tolist() for values in table.values()), strict=True)


# Writing


def write_map(segments: Iterable[Segment], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    columns = "segment", "from_node", "to_node", "x", "y", "length_m", "free_flow_s"
    _write_csv(folder / "segments.csv", columns, map(attrgetter(*columns), segments))


def _write_csv(path: Path, header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(chain([header], rows))


def write_world(world: World, folder: Path) -> None:
    write_map(world.segments, folder)
    names = np.array([device.name for device in world.devices], object)
    weathers, clock = np.array(WEATHERS, object), np.array(_CLOCK, object)

    def observed(rows: Observations) -> Iterable[NDArray[Any]]:
        time = np.datetime_as_string(rows.time)
        at_s = _nan_as_empty(rows.at_s)
        return at_s, names[rows.device], rows.segment, time, weathers[rows.weather], rows.seconds

    def asked(rows: Questions) -> Iterable[NDArray[Any]]:
        time, weather = clock[rows.minute], weathers[rows.weather]
        actual_s = _nan_as_empty(rows.actual_s)
        return rows.at_s, names[rows.device], rows.segment, time, weather, actual_s

    tables: dict[str, tuple[str, Iterable[Iterable[object]]]] = {
        "devices": (
            "device,kind,capacity,dialable,live,clock_s,sector",
            (
                (
                    d.name,
                    d.kind,
                    d.capacity or "",
                    int(d.dialable),
                    int(d.live),
                    d.clock_s,
                    d.sector,
                )
                for d in world.devices
            ),
        ),
        "observations": (
            "at_s,device,segment,time,weather,seconds",
            _in_chunks(world.observations, observed),
        ),
        "questions": (
            "at_s,device,segment,time,weather,actual_s",
            _in_chunks(world.questions, asked),
        ),
        "events": (
            "at_s,action,devices",
            ((e.at_s, e.action, " ".join(e.devices)) for e in world.events),
        ),
    }
    for name, (header, rows) in tables.items():
        _write_csv(folder / f"{name}.csv", header.split(","), rows)


def _in_chunks(
    table: _Columns, cells: Callable[[Any], Iterable[NDArray[Any]]]
) -> Iterator[tuple[object, ...]]:
    for start in range(0, len(table), CHUNK_ROWS):
        columns = cells(table[start : start + CHUNK_ROWS])
        yield from zip(*(column.tolist() for column in columns), strict=True)


def _nan_as_empty(numbers: Floats) -> NDArray[Any]:
    return np.where(np.isnan(numbers), np.array("", object), numbers)
