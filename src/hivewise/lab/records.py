"""The formats and writers of a run's files, shared by the cluster and the simulator.

Each node has a `Recorder`, each client a `ReplyLog`, and whoever directs the run one `RunLog`.
`merge.merge` then joins the parts. Node processes import this module, so it stays light.
"""

import csv
from collections.abc import Callable, Iterable, Sequence
from hashlib import file_digest, sha256
from pathlib import Path
from struct import Struct
from typing import Any, Final, NamedTuple, TypeAlias

import msgspec

from hivewise.api.outcomes import reply_to
from hivewise.api.replies import Reply
from hivewise.model.estimate import Stops
from hivewise.routing.interface import Outcome, Status

FORMAT: Final = 1
PARTS: Final = "parts"
"""The folder, inside a run, of the records that are not yet merged."""
KEY_SUFFIX: Final = ".key"
"""Beside a node's records, an empty file is named after each alias key that it has had."""

VISIT: Final = Struct("<qdB")
"""Query id, time, and one of the three marks below. The unwritten end of a tape has mark 0."""
OWN, SERVED, BUSY = 1, 2, 3

STATEMENT: Final = Struct("<dqqH6dIB")
"""Time, version, segment, slot, confidence, seconds, low_s, high_s, variance, entropy, count,
and a mark below."""
PUBLISHED, ANSWER, OFFER, HEARSAY, STOPS, TURN, WEEKDAYS = 1, 2, 3, 4, 5, 6, 7
STOP_COLUMNS: Final = (*(f"stops_{name}" for name in Stops.__struct_fields__), "jam", "details")
"""A statement of `STOPS` follows a published one that has stops or turns, with these as its
figures, and then one of `TURN` for each turn, with the exit in place of the version. One of
`WEEKDAYS` follows for each group of days with figures of its own, with its mask there. `details` is
a checksum of all those. An `ANSWER` has that in place of its segment."""

STALL_S: Final = 0.01
"""Shorter stalls are not recorded. A client ends a question 25 ms before its deadline."""

Write: TypeAlias = Callable[[bytes], object]


class Outage(msgspec.Struct, frozen=True):
    """A machine was lost with its apps and its records, so nobody was there to ask or listen."""

    devices: list[str]
    from_s: float
    to_s: float
    is_freeze: bool = False
    """It was only paused, so it kept its records."""


class RunInfo(msgspec.Struct, frozen=True, kw_only=True):
    """The content of run.json."""

    format: int = FORMAT
    world: str
    world_digest: str = ""
    """So that a run is not judged against a world that was since generated again."""
    links: str = "city"
    lease_ms: int = 1000
    hold_back: bool = False
    start_s: float = 0.0
    """When the first node was started, on the world's clock."""
    end_s: float | None = None
    """When the run was stopped. Questions due later were never asked."""
    outages: list[Outage] = []
    extra: dict[str, Any] = {}
    """Anything else worth keeping, such as the seed. It is copied into the report."""


def world_digest(folder: Path) -> str:
    digest = sha256()
    for name in ("segments", "devices", "observations", "questions", "events"):
        if (path := folder / f"{name}.csv").exists():
            with path.open("rb") as file:
                digest.update(name.encode() + file_digest(file, "sha256").digest())
    return digest.hexdigest()[:16]


class Acknowledged(msgspec.Struct, tag=True):
    at_s: float
    observations: list[tuple[str | None, int, int]]
    """Id if the app gave one, segment and slot."""
    trips: list[int] = []
    """A digest of each one's time and duration, where a store can give it a longer id."""


class Erased(msgspec.Struct, tag=True):
    at_s: float
    ids: list[str]


class Snapshot(msgspec.Struct, tag=True):
    at_s: float
    status: Status
    entries: int
    messages: int
    packets: int
    sent_bytes: int
    """Like the two before it, counted since the node last started."""


class Opaque(msgspec.Struct, tag=True):
    """A message was sent of a type that does not say what it discloses."""

    at_s: float
    message: str


class Linked(msgspec.Struct, tag=True):
    at_s: float
    peer: str
    open: bool


class Hub(msgspec.Struct, tag=True):
    """A phone became a hub, or ceased to be one."""

    at_s: float
    hub: bool


class Receipt(msgspec.Struct, tag=True):
    at_s: float
    zone: int
    sent_ago_s: float = 0.0
    lasts_s: float | None = None
    """None for a deposit that has only been sent."""


class Pooled(msgspec.Struct, tag=True):
    at_s: float
    id: int
    zone: int
    answers: list[tuple[str, int]]
    """Each one's node, or its alias, and its model's version."""
    are_coarse: bool = False


class Repeat(msgspec.Struct, tag=True):
    """An entry gave again the reply that a keeper had made for an `earlier` query."""

    at_s: float
    id: int
    zone: int
    earlier: int
    keeper: str


class Renewal(msgspec.Struct, tag=True):
    """A keeper asked a live expert, unprompted by any query."""

    at_s: float
    zone: int


class Held(msgspec.Struct, tag=True):
    at_s: float
    zone: int
    contexts: int


class Keepers(msgspec.Struct, tag=True):
    at_s: float
    zone: int | None
    devices: list[str]


Note: TypeAlias = (
    Acknowledged | Erased | Snapshot | Opaque | Linked | Hub | Receipt | Pooled | Held | Keepers
    | Renewal | Repeat
)  # fmt: skip


class Tapes(NamedTuple):
    """All that one device recorded, over all its restarts."""

    visits: bytearray
    statements: bytearray
    notes: bytearray

    @classmethod
    def blank(cls) -> "Tapes":
        return cls(bytearray(), bytearray(), bytearray())


def node_folder(run: Path, device: str) -> Path:
    return run / PARTS / "nodes" / device.encode().hex()  # a name need not be a safe file name


def record_alias_key(run: Path, device: str, key: bytes) -> None:
    folder = node_folder(run, device)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / (key.hex() + KEY_SUFFIX)).touch()


class _Table:
    def __init__(self, path: Path, columns: Sequence[str], *, live: bool = True) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.file = path.open("w", newline="", encoding="utf-8", buffering=1 if live else -1)
        self.add = csv.writer(self.file, lineterminator="\n").writerow
        self.add(columns)


class ReplyRow(msgspec.Struct, omit_defaults=True, gc=False):
    """A row of replies.csv. Clients write it as JSON, which takes a third of the time."""

    question: int
    replied_s: float
    id: int
    outcome: str
    path: str
    seconds: float | None = None
    low_s: float | None = None
    high_s: float | None = None
    node: str | None = None
    model_version: int | None = None
    confidence: float | None = None
    degraded: bool | None = None
    age_ms: int | None = None
    reason: str | None = None
    vouched_by: str | None = None
    best_confidence: float | None = None
    count: int | None = None
    variance: float | None = None
    entropy: float | None = None
    deposited: bool | None = None
    consensus_seconds: float | None = None
    consensus_low_s: float | None = None
    consensus_high_s: float | None = None
    consensus_experts: int | None = None
    nearby_node: str | None = None
    """This and those below go to nearby.csv instead."""
    nearby_model_version: int | None = None
    nearby_days: str | None = None
    nearby_hour: int | None = None
    nearby_weather: str | None = None
    nearby_confidence: float | None = None
    nearby_seconds: float | None = None
    nearby_low_s: float | None = None
    nearby_high_s: float | None = None
    nearby_disputed: bool | None = None


_NEARBY: Final = [name for name in ReplyRow.__struct_fields__ if name.startswith("nearby_")]


def replies_part(run: Path, part: str | int) -> Path:
    return run / PARTS / f"replies-{part}.jsonl"


class ReplyLog:
    """The replies that one client got. `part` tells apart the clients of a run."""

    def __init__(self, run: Path, part: str | int = 0) -> None:
        (run / PARTS).mkdir(parents=True, exist_ok=True)
        file = replies_part(run, part).open("wb", buffering=1 << 16)
        self._write, self.flush, self.close = file.write, file.flush, file.close
        self._encode = msgspec.json.Encoder().encode

    def reply(self, question: int, replied_s: float, r: Reply) -> None:
        row = ReplyRow(
            question, replied_s, r.id, r.outcome, " ".join(r.path), r.seconds, r.low_s, r.high_s,
            r.node, r.model_version, r.confidence, r.degraded, r.age_ms, r.reason, r.vouched_by,
            r.best_confidence, r.count, r.variance, r.entropy, r.deposited,
        )  # fmt: skip
        if (pooled := r.consensus) is not None:
            row.consensus_seconds, row.consensus_experts = pooled.seconds, pooled.experts
            row.consensus_low_s, row.consensus_high_s = pooled.low_s, pooled.high_s
        elif r.nearby is not None and r.nearby.rests_on == "other_hour":
            for name in _NEARBY:
                setattr(row, name, getattr(r.nearby, name.removeprefix("nearby_")))
        self._write(self._encode(row) + b"\n")

    def outcome(self, question: int, replied_s: float, query_id: int, outcome: Outcome) -> None:
        """The same, straight from a router."""
        self.reply(question, replied_s, reply_to(query_id, outcome))


def stalls_part(run: Path, part: str | int) -> Path:
    return run / PARTS / f"stalls-{part}.txt"


class StallLog:
    """When a process that hosts apps did not run. No client's timer can make up for that.

    Its file names the devices on the first line, and has a stall on each of the others.
    """

    def __init__(self, run: Path, part: str | int, devices: Iterable[str]) -> None:
        (run / PARTS).mkdir(parents=True, exist_ok=True)
        self._file = stalls_part(run, part).open("w", encoding="utf-8", buffering=1)
        self._file.write(" ".join(devices) + "\n")
        self.close = self._file.close
        self.worst_s = 0.0

    def woke(self, due_s: float, now_s: float) -> None:
        """The process meant to run at `due_s`. Both are on the world's clock."""
        self.worst_s = max(self.worst_s, now_s - due_s)
        if now_s - due_s >= STALL_S:
            self._file.write(f"{due_s:.6f} {now_s:.6f}\n")


class NodeRow(NamedTuple):
    device: str
    kind: str
    pid: int | None = None
    peer: str = ""
    api: str = ""
    token: str = ""
    config: str = ""
    deposit_s: float = 0


class RunLog:
    """What the director of a run records. Times are on the world's clock."""

    def __init__(self, run: Path) -> None:
        self._run = run
        self._events = _Table(run / "events.csv", ("at_s", "action", "devices"))
        self._memory = _Table(run / "memory.csv", ("at_s", "device", "pss_bytes"))

    def info(self, info: RunInfo) -> None:
        (self._run / "run.json").write_bytes(msgspec.json.format(msgspec.json.encode(info)))

    def nodes(self, rows: Iterable[NodeRow]) -> None:
        """Replaces nodes.csv in one step, since other programs read it while the run goes on."""
        draft = self._run / "nodes.csv.new"
        draft.touch(mode=0o600)  # it holds the API tokens
        _write_table(draft, NodeRow._fields, rows)
        draft.replace(self._run / "nodes.csv")

    def event(self, at_s: float, action: str, devices: Iterable[str]) -> None:
        self._events.add((f"{at_s:.6f}", action, " ".join(devices)))

    def memory(self, at_s: float, device: str, pss_bytes: int) -> None:
        self._memory.add((f"{at_s:.3f}", device, pss_bytes))

    def disks(self, held: Iterable[tuple[str, str]]) -> None:
        """(device, observation id) for what each disk holds at the end. History may be left out."""
        _write_table(self._run / "disks.csv", ("device", "id"), held)

    def cores(self, used: Iterable[tuple[str, float]]) -> None:
        """(device, the processor time that it took a second), for those that were measured."""
        _write_table(self._run / "cores.csv", ("device", "cores"), used)

    def radios(self, used: Iterable[tuple[str, float, int]]) -> None:
        """(device, how long its radio was on from time 0, how often it woke)."""
        _write_table(self._run / "radio.csv", ("device", "on_s", "wakings"), used)

    def close(self) -> None:
        self._events.file.close()
        self._memory.file.close()


def _write_table(path: Path, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = _Table(path, columns, live=False)
    with table.file:
        for row in rows:
            table.add(row)
