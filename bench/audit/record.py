"""All that the audit's clients sent and got back. Times are readings of `time.monotonic()`."""

from collections import Counter, defaultdict
from math import inf
from typing import NamedTuple

import msgspec

from hivewise import Reply

WINDOW_S = 0.4
HOP_LIMIT = 8
NEWS_S = 10.0
"""An offer calls for a label once it has stood this long, at some time in `MEMORY_S`."""
MEMORY_S = 120.0
IDLE_S = 30.0
STABLE_AFTER_S = 15.0
LEASE_MS = 1000
STALE_MS = 180_000
DEPOSIT_MS = 259_200_000


class Context(NamedTuple):
    segment: int
    hour: int
    weather: str


class Question(msgspec.Struct, array_like=True, gc=False):
    due_s: float
    device: str
    context: Context
    deadline_ms: int = 400
    hop_limit: int = HOP_LIMIT
    http: bool = False
    replies: list[tuple[float, Reply]] = []
    starved_s: float = 0.0
    """How long our own loop stalled while the reply was owed, plus over HTTP the node's wait."""
    leg: bool = False
    """Legs that one device asks about at one time go in one request, as a route."""


class Survey(msgspec.Struct):
    """What a device offers, as it told us under `hop_limit=0`.

    The change that led to it came no sooner than `from_s`, and no later than `sure_s`.
    """

    from_s: float
    sure_s: float
    offers: dict[Context, Reply]
    receipt_s: float = inf
    """When its status first showed that the keepers have all of this safe."""


class Spell(msgspec.Struct):
    """A time for which a device was certainly running."""

    from_s: float
    to_s: float = inf


class Cut(msgspec.Struct):
    """These devices were cut off from the rest."""

    names: set[str]
    from_s: float
    to_s: float = inf


class Ban(msgspec.Struct):
    """From then on nobody may hear the device on this road. With no road, it is revoked."""

    device: str
    segment: int | None
    from_s: float


class Trial(msgspec.Struct):
    """One expectation that was tried on the spot."""

    check: str
    held: bool
    detail: str


class Record(msgspec.Struct):
    questions: list[Question] = []
    surveys: dict[str, list[Survey]] = {}
    spells: dict[str, list[Spell]] = {}
    events_s: list[float] = []
    trials: list[Trial] = []
    worst_lag_s: float = 0.0
    phones: set[str] = set()
    aliases: dict[str, str] = {}
    """The device that lists each one in `/v1/shared`."""
    cuts: list[Cut] = []
    bans: list[Ban] = []
    tally: dict[str, int] = {}
    sleepers: set[str] = set()
    """Their offers count toward the fleet share while they are frozen or killed too."""
    losses_s: list[float] = []
    """When the operator gave deposits up, by declaring disks lost or by turning deposits off."""
    live_from_s: float = inf
    """When every box had turned deposits off."""
    starts_s: dict[str, list[float]] = {}
    phases: list[tuple[float, str]] = []
    """When each ordeal, or calm, began."""

    def count(self, what: str, more: int = 1) -> None:
        self.tally[what] = self.tally.get(what, 0) + more

    def expect(self, check: str, held: bool, detail: object) -> None:
        self.trials.append(Trial(check, held, str(detail)))


class Verdicts:
    """How often each check was made, and how it failed."""

    def __init__(self) -> None:
        self.made: Counter[str] = Counter()
        self.failures: defaultdict[str, list[object]] = defaultdict(list)

    def expect(self, check: str, held: bool, detail: object) -> None:
        self.made[check] += 1
        if not held:
            self.failures[check].append(detail)

    def __str__(self) -> str:
        lines = []
        for check, made in sorted(self.made.items()):
            failures = self.failures.get(check, [])
            verdict = "BROKEN" if failures else "kept"
            lines.append(f"{verdict:7}{check:64}{len(failures):>7,} of {made:,}")
            lines += [f"         {detail}" for detail in failures[:2]]
        return "\n".join(lines)
