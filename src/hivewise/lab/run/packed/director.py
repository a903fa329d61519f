"""Keeps the processes of all machines in step until the world's time 0, and shows how they fare.

Each process reports a few times a second over UDP, and is answered with the standing order, so a
lost packet costs nothing. After time 0 no process needs the director.
"""

import select
import socket
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from typing import Final

import msgspec

from hivewise.lab.run.options import ClusterError
from hivewise.lab.run.packed.plan import Plan
from hivewise.lab.run.packed.switch import TO_THE_PROCESS

REPORT_S: Final = 0.25
SILENT_S: Final = 60.0
"""Before time 0, either side gives the run up if it hears nothing of the other for this long."""
UNSETTLED_SHARE: Final = 0.001
"""A large city always has a few devices that are mending a link."""
_LEAD_S: Final = 3.0
"""For every hub to hear that the network is new, and every process when play begins."""
_FOG_RATES: Final = 30.0, 60.0
"""The least and most starts a second, in all. The first seed gives each box its seat."""
_PHONES_A_FOG_BOX: Final = 0.7
"""Starts a second, to begin with. The first phones cost most, as all of them are experts."""
_MOST_PHONES: Final = 40.0
"""Starts a second in each process. A start costs some 60 ms, spread over the next few seconds."""
_EASY_LAG_S: Final = 0.15
_QUICKEN: Final = 1.025
_SLOW: Final = 0.95
_SHOW_S: Final = 5.0


class Stage(IntEnum):
    PREPARING = 0
    FOUNDING = 1
    STARTING_SEEDS = 2
    STARTING_FOG_BOXES = 3
    STARTING_PHONES = 4
    SETTLING = 5
    COUNTING_LINKS = 6
    PLAYING = 7

    @property
    def text(self) -> str:
        return self.name.lower().replace("_", " ")


class Order(msgspec.Struct, array_like=True):
    stage: Stage = Stage.PREPARING
    starts_per_s: float = 0.0
    """For each process."""
    zero_unix_s: float = 0.0


class Report(msgspec.Struct, array_like=True):
    process: int
    stage: Stage
    devices: int
    """That this stage concerns."""
    to_begin: int
    to_finish: int
    """Begun, but not yet settled."""
    lag_s: float
    cpu_cores: float
    memory_bytes: int
    errors: int
    replies: dict[str, int]


class Director:
    """`settle_s` is the longest wait, in each stage, for the devices that it has started."""

    def __init__(self, plan: Plan, settle_s: float, progress: Callable[[str], None]) -> None:
        self._plan, self._settle_s, self._progress = plan, settle_s, progress
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind(plan.director)
        self.close = self._socket.close
        self._order = Order()
        self._reports: dict[int, Report] = {}
        self._heard_at: dict[int, float] = {}
        self._paced_at = self._shown_at = self._beginning_at = time.monotonic()
        self._shown: Counter[str] = Counter()

    def serve(self, for_s: float) -> None:
        end = time.monotonic() + for_s
        while select.select([self._socket], [], [], max(0, end - time.monotonic()))[0]:
            with suppress(OSError, msgspec.DecodeError, IndexError):
                report = msgspec.msgpack.decode(self._socket.recv(2048), type=Report)
                address = self._plan.sockets[report.process]
                self._reports[report.process] = report
                self._heard_at[report.process] = time.monotonic()
                self._socket.sendto(TO_THE_PROCESS + msgspec.msgpack.encode(self._order), address)
            if time.monotonic() > end:
                break
        now = time.monotonic()
        if self._order.stage < Stage.PLAYING:
            self._advance(now)
        if now > self._shown_at + _SHOW_S:
            self._show(now)

    def _advance(self, now: float) -> None:
        stage = self._order.stage
        if silent := [process for process, at in self._heard_at.items() if now - at > SILENT_S]:
            raise ClusterError(f"the process at {self._plan.sockets[silent[0]]} has gone silent")
        reports = [report for report in self._reports.values() if report.stage == stage]
        if len(reports) < len(self._plan.sockets) or any(r.to_begin for r in reports):
            self._beginning_at = now
            return self._pace(now)
        left = sum(report.to_finish for report in reports)
        settled = left <= UNSETTLED_SHARE * sum(report.devices for report in reports)
        if settled or now > self._beginning_at + self._settle_s:
            self._show(now)
            self._order = Order(Stage(stage + 1), 0.0, time.time() + _LEAD_S)
            if stage == Stage.STARTING_FOG_BOXES:
                boxes = sum(report.devices for report in reports)
                self._order.starts_per_s = _PHONES_A_FOG_BOX * boxes / len(reports)
            self._order.starts_per_s = max(self._order.starts_per_s, self._limits()[0])

    def _pace(self, now: float) -> None:
        """Devices start as fast as the slowest process can take them in."""
        if now < self._paced_at + 2 * REPORT_S or not self._reports:
            return
        self._paced_at = now
        lags_s = sorted(
            max(report.lag_s, now - self._heard_at[process] - 4 * REPORT_S)
            for process, report in self._reports.items()
        )
        lag_s = lags_s[-1 - len(lags_s) // 200]  # among very many, one is always held up
        least, most = self._limits()
        rate = self._order.starts_per_s * (_QUICKEN if lag_s < _EASY_LAG_S else _SLOW)
        self._order.starts_per_s = max(min(rate, most), least)

    def _limits(self) -> tuple[float, float]:
        least, most = (rate / len(self._plan.sockets) for rate in _FOG_RATES)
        return (most, _MOST_PHONES) if self._order.stage == Stage.STARTING_PHONES else (least, most)

    def _show(self, now: float) -> None:
        self._shown_at, stage = now, self._order.stage
        reports = [r for process, r in self._reports.items() if now - self._heard_at[process] < 2]
        if stage == Stage.PLAYING:
            total = sum(
                (Counter(report.replies) for report in self._reports.values()), Counter[str]()
            )
            new, self._shown = total - self._shown, total
            reasons = ", ".join(f"{count:,} {reason}" for reason, count in new.most_common())
            doing = (
                f"played {time.time() - self._order.zero_unix_s:.0f} s: {reasons or 'no replies'}"
            )
        else:
            to_begin, to_finish = (
                sum(report.to_begin for report in reports),
                sum(report.to_finish for report in reports),
            )
            doing = f"{stage.text}: {to_begin:,} devices to go, {to_finish:,} unsettled"
        errors = sum(report.errors for report in reports)
        self._progress(
            f"{doing}; {len(reports)} of {len(self._plan.sockets)} processes use"
            f" {sum(report.cpu_cores for report in reports):.1f} cores and"
            f" {sum(report.memory_bytes for report in reports) / 2**30:.1f} GiB, up to"
            f" {max((report.lag_s for report in reports), default=0) * 1000:.0f} ms behind"
            + (f"; {errors:,} errors" if errors else "")
        )
