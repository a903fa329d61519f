"""All that one process records, in one file. It is flushed before any packet is sent."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from struct import Struct
from typing import ClassVar, Final, TypeAlias

import msgspec

from hivewise.lab.recorder import Recorder
from hivewise.lab.records import Tapes
from hivewise.lab.world.parts import BOX_PREFIX
from hivewise.routing.interface import Observer

JOURNAL_SUFFIX: Final = ".journal"
PULSE_S: Final = 0.1

_FRAME: Final = Struct("<IBI")
"""A device's place in `Opening.names`, which of its tapes this is for, and the length."""
_ENTRY: Final = len(Tapes._fields)


class Opening(msgspec.Struct, tag=True):
    process: int
    pid: int
    names: list[str]


class Enrolled(msgspec.Struct, tag=True):
    name: str
    alias_key: bytes


class Happened(msgspec.Struct, tag=True):
    at_s: float
    """On the world's clock."""
    action: str
    names: tuple[str, ...]


class Pulse(msgspec.Struct, tag=True):
    zero_unix_s: float
    alive_s: float
    """On the world's clock. The journal and the replies are whole up to here."""
    cpu_s: float
    """The processor time that the process has used so far."""


class Formed(msgspec.Struct, tag=True):
    """How the process's hubs fared before any phone started."""

    formed_s: float | None
    """From the order to start until the last had seen the whole network. None if one never did."""
    unformed: int
    """How many lacked something at the end of the idle time."""
    idle_packets_per_s: list[float]
    """What each hub sent."""
    idle_cores: float


class Closing(msgspec.Struct, tag=True):
    """What the process cost. Figures a second are over the play."""

    unsettled: int
    errors: int
    dropped: int
    """Packets that could not be sent, or waited too long."""
    joining_s: float
    """From the hubs' start to the world's time 0."""
    cpu_cores: float
    packets_per_s: float
    worst_lag_ms: float
    """How late a rider's question or last timer was seen to."""
    memory_bytes: dict[str, int]
    """The process's own, at the end of each stage."""
    fog_cores: dict[str, float]
    """The time that each fog box spent on its packets and timers."""
    messages: dict[str, dict[str, int]]
    """How many of each type were sent in each stage. Only a world in parts counts them."""
    longest_stall_ms: int = 0
    """Since the phones had all started, to within a quarter of a second."""


Entry: TypeAlias = Opening | Enrolled | Happened | Pulse | Formed | Closing
_DECODER: Final[msgspec.msgpack.Decoder[Entry]] = msgspec.msgpack.Decoder(Entry)


class Counting(Observer):
    """Keeps no record of what messages disclose, which would be most of a large run's records."""

    by_type: ClassVar[Counter[type]] = Counter()
    """What all the devices of this process have sent. A wrapper counts as its `body`."""

    def __init__(self, recorder: Recorder, is_fog: bool) -> None:
        self._recorder, self._is_fog = recorder, is_fog

    def linked(self, peer: str, is_open: bool) -> None:
        """One end's record is enough, so a box leaves its thousands of phones to them."""
        if not self._is_fog or peer.startswith(BOX_PREFIX):
            self._recorder.linked(peer, is_open)

    def visited(self, query_id: int, served: bool | None) -> None:
        self._recorder.visited(query_id, served)

    def deposited(self, zone: int, number: int) -> None:
        self._recorder.deposited(zone, number)

    def receipted(self, zone: int, number: int, lasts_s: float) -> None:
        self._recorder.receipted(zone, number, lasts_s)

    def keeps(self, zone: int | None, keepers: list[str]) -> None:
        self._recorder.keeps(zone, keepers)

    def sent(self, to: str, message: msgspec.Struct) -> None:
        self.by_type[type(getattr(message, "body", message))] += 1

    @classmethod
    def take_counts(cls) -> dict[str, int]:
        counts = {kind.__name__: count for kind, count in cls.by_type.items()}
        cls.by_type.clear()
        return counts


class Journal:
    def __init__(self, path: Path, opening: Opening) -> None:
        self._file = path.open("wb")
        self.flush, self.close = self._file.flush, self._file.close
        self.add(opening)

    def add(self, entry: Entry) -> None:
        self._write(0, _ENTRY, msgspec.msgpack.encode(entry))

    def tapes(self, place: int) -> Iterator["partial[None]"]:
        """What writes to each of a device's tapes."""
        return (partial(self._write, place, tape) for tape in range(_ENTRY))

    def _write(self, place: int, tape: int, data: bytes) -> None:
        self._file.write(_FRAME.pack(place, tape, len(data)) + data)


def read_journal(path: Path) -> tuple[list[Entry], dict[str, Tapes]]:
    """The entries, and each device's tapes. A frame that a crash cut short is left out."""
    data, at = memoryview(path.read_bytes()), 0
    entries: list[Entry] = []
    tapes: list[Tapes] = []
    names: list[str] = []
    while at + _FRAME.size <= len(data):
        place, tape, length = _FRAME.unpack_from(data, at)
        at += _FRAME.size + length
        if at > len(data):
            break
        if tape != _ENTRY:
            tapes[place][tape].extend(data[at - length : at])
            continue
        entries.append(entry := _DECODER.decode(data[at - length : at]))
        if isinstance(entry, Opening):
            names, tapes = entry.names, [Tapes.blank() for _ in entry.names]
    return entries, dict(zip(names, tapes, strict=True))
