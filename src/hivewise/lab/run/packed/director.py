"""Keeps the processes of all machines in step until the world's time 0, and shows how they fare.

Each process reports a few times a second over UDP, and is answered with the standing order, so a
lost packet costs nothing. After time 0 no process needs the director. It never paces the starts:
all hubs start at once, and then all phones. The hubs form while the phones are being prepared.
"""

import select
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from enum import IntEnum
from math import inf
from typing import Final

import msgspec

from hivewise.lab.cluster.options import ClusterError
from hivewise.lab.run.packed.switch import TO_THE_PROCESS
from hivewise.lab.run.plan import Plan
from hivewise.routing.params import GRACE_S, TRUST_S

REPORT_S: Final = 0.25
SILENT_S: Final = 60.0
"""Before time 0, either side gives the run up if it hears nothing of the other for this long."""
LEAD_S: Final = 3.0
"""For every process to hear when play begins."""
_UNSETTLED_SHARE: Final = 0.001
"""Of the phones. A large city always has a few that are mending a link."""
_STUCK_SHARE: Final = 0.02
_STUCK_S: Final = 20.0
"""So few are not waited for once none has settled for this long. The run counts them."""
_IDLE_S_A_HUB: Final = 0.05
_IDLE_S: Final = 0.2, 15.0
"""The least and most time for which idle hubs are measured. They get as long before it, to finish
the work of forming."""
_SHOW_S: Final = 5.0


class Stage(IntEnum):
    PREPARING = 0
    STARTING_HUBS = 1
    QUIETING = 2
    IDLING = 3
    STARTING_PHONES = 4
    SETTLING = 5
    COUNTING_LINKS = 6
    PLAYING = 7

    @property
    def text(self) -> str:
        return self.name.lower().replace("_", " ")


class Order(msgspec.Struct, array_like=True):
    stage: Stage = Stage.PREPARING
    given_unix_s: float = 0.0

    @property
    def zero_unix_s(self) -> float:
        """Of the order to play."""
        return self.given_unix_s + LEAD_S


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
    hubs: int
    hubs_lack: dict[str, int]
    """How many of them were last seen to lack each thing."""
    packets: int
    """Received so far."""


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
        self._shown_at = self._begun_at = time.monotonic()
        self._least = inf, 0.0
        """The fewest devices that this stage has had left, and since when."""
        self._shown_replies: Counter[str] = Counter()
        self._shown_packets = 0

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
        if self._order.stage < Stage.PLAYING and self._stage_is_over(now):
            self._show(now)
            self._order = Order(Stage(self._order.stage + 1), time.time())
        if now > self._shown_at + _SHOW_S:
            self._show(now)

    def _stage_is_over(self, now: float) -> bool:
        stage = self._order.stage
        if silent := [process for process, at in self._heard_at.items() if now - at > SILENT_S]:
            raise ClusterError(f"the process at {self._plan.sockets[silent[0]]} has gone silent")
        everyone = self._reports.values()
        reports = [r for r in everyone if r.hubs or stage >= Stage.STARTING_PHONES]
        unheard = len(everyone) < len(self._plan.sockets)
        if unheard or any(r.stage != stage or r.to_begin for r in reports):
            self._begun_at, self._least = now, (inf, now)
            return False
        waited_s = now - self._begun_at
        if stage in (Stage.QUIETING, Stage.IDLING):
            least_s, most_s = _IDLE_S
            hubs = sum(report.hubs for report in reports)
            prepared = stage == Stage.QUIETING or all(r.stage == stage for r in everyone)
            return prepared and waited_s > min(least_s + _IDLE_S_A_HUB * hubs, most_s)
        labelling = stage == Stage.SETTLING and any("label" in r.hubs_lack for r in reports)
        if labelling and waited_s < TRUST_S + 2 * GRACE_S:
            return False  # or a stall while phones joined would count against the world
        left = sum(report.to_finish for report in reports)
        if not left or waited_s > self._settle_s:
            return True
        if left < self._least[0]:
            self._least = left, now
        share = left / sum(report.devices for report in reports)
        stuck = share <= _STUCK_SHARE and now > self._least[1] + _STUCK_S
        return stage != Stage.STARTING_HUBS and (share <= _UNSETTLED_SHARE or stuck)

    def _show(self, now: float) -> None:
        order, everyone = self._order, self._reports.values()
        reports = [r for process, r in self._reports.items() if now - self._heard_at[process] < 2]
        if order.stage == Stage.PLAYING:
            total = _summed(report.replies for report in everyone)
            new, self._shown_replies = total - self._shown_replies, total
            doing = f"played {time.time() - order.zero_unix_s:.0f} s: {_told(new) or 'no replies'}"
        else:
            to_begin = sum(report.to_begin for report in everyone)
            to_finish = sum(report.to_finish for report in everyone)
            doing = f"{order.stage.text}: {to_begin:,} devices to go, {to_finish:,} unsettled"
        packets = sum(report.packets for report in everyone)
        packets_per_s = (packets - self._shown_packets) / max(now - self._shown_at, REPORT_S)
        self._shown_at, self._shown_packets = now, packets
        lack = _told(_summed(report.hubs_lack for report in reports))
        errors = sum(report.errors for report in reports)
        parts = [
            doing,
            lack and f"of the hubs {lack}",
            _costs("hub", [report for report in reports if report.hubs]),
            _costs("phone", [report for report in reports if not report.hubs]),
            f"{packets_per_s:,.0f} packets/s",
            f"{errors:,} errors" if errors else "",
        ]
        self._progress("; ".join(filter(None, parts)))


def _summed(counts: Iterable[Mapping[str, int]]) -> Counter[str]:
    return sum(map(Counter, counts), Counter[str]())


def _told(counts: Counter[str]) -> str:
    return ", ".join(f"{count:,} {what}" for what, count in counts.most_common())


def _costs(kind: str, reports: Sequence[Report]) -> str:
    if not reports:
        return ""
    return (
        f"{len(reports)} {kind} processes use {sum(r.cpu_cores for r in reports):.1f} cores and"
        f" {sum(r.memory_bytes for r in reports) / 2**30:.1f} GiB, up to"
        f" {max(r.lag_s for r in reports) * 1000:.0f} ms behind"
    )
