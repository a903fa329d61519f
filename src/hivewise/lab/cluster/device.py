"""What runs in a node's process: the shipped node, with a shim and a recorder attached."""

import asyncio
import os
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Final
from zlib import crc32

from hivewise.lab.citylinks import Links
from hivewise.lab.cluster.board import Board
from hivewise.lab.cluster.processes import schedule_apart
from hivewise.lab.cluster.samples import write_sample
from hivewise.lab.cluster.shim import Shim, Station
from hivewise.lab.recorder import Recorder
from hivewise.lab.rehearsal import rehearse
from hivewise.links.wire import Address
from hivewise.maps.mapfile import MapFile
from hivewise.model.calendar import USUAL
from hivewise.model.context import Context
from hivewise.model.estimate import Published
from hivewise.model.observation import Observation
from hivewise.node.config import load_config
from hivewise.node.hooks import Arrive, Carry, Hooks
from hivewise.node.http import openapi
from hivewise.node.runtime import assembly as runtime
from hivewise.node.store.rows.observation import name_of
from hivewise.routing.interface import Router, RouterFactory

SNAPSHOT: Final = signal.SIGUSR1
PROBE: Final = signal.SIGUSR2

CROWD: Final = 200
PHONE_NICENESS: Final = 15
"""A real fog box has a processor to itself. A fair scheduler would give it the same share as each
of a crowd of phones, and so starve the hubs first. Small clusters keep their priority, since they
compete with other programs more than among themselves."""
CPUS_A_SESSION: Final = 8


@dataclass(frozen=True)
class Stage:
    """What all the nodes of a machine have in common."""

    run: Path
    map: Path
    stations: dict[Address, Station]
    board: Board
    links: Links
    router: RouterFactory | None
    probe: Callable[[Router], object] | None


_stage: Stage
"""Set in the fork server, so that a thousand nodes share one copy."""


def sessions(devices: int, cpus: int) -> int:
    """How many fork servers, each a session, to spread the phones over.

    Linux may give a whole session the share of one process. In a single one, a thousand phones
    would all but stop whenever other programs, such as starting nodes, filled the processors.
    In many, they would starve the hubs and the apps.
    """
    return max(1, min(devices // CROWD, cpus // CPUS_A_SESSION))


def preload(stage: Stage) -> None:
    global _stage
    _stage = stage
    # Done once here, these are not repeated in each forked node's own memory.
    openapi.document()
    "host".encode("idna")
    rehearse(MapFile(stage.map))
    for signum in (SNAPSHOT, PROBE):
        signal.signal(signum, signal.SIG_IGN)


def run_device(name: str, address: Address, config: Path, log: Path) -> None:
    with log.open("ab") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
    station = _stage.stations[address]
    if station.kind == "fog":
        schedule_apart()
    elif len(_stage.stations) > CROWD:
        os.nice(PHONE_NICENESS)
    hooks = _LabHooks(name, station, _stage)
    runtime.run(load_config(config), router=_stage.router, hooks=hooks)


class _LabHooks(Hooks):
    def __init__(self, name: str, station: Station, stage: Stage) -> None:
        self._name, self._station, self._stage = name, station, stage
        self.time_lapse = True
        self.observer = self._recorder = Recorder.on_disk(stage.run, name, time.time)
        self._recorder.has_aliases = station.kind != "fog"

    def wrap(
        self, send: Carry, receive: Arrive, turn: AbstractContextManager[object]
    ) -> tuple[Carry, Arrive]:
        stage, self._turn = self._stage, turn
        setting = self._station, stage.stations, stage.board, stage.links
        shim = Shim(*setting, send, receive, turn, self._recorder.packet)
        return shim.send, shim.receive

    def started(self, router: Router) -> None:
        if hasattr(router, "turn"):  # one with sockets of its own handles their input in turns
            router.turn = self._turn
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(SNAPSHOT, self._snapshot, router)
        loop.add_signal_handler(PROBE, self._probe, router)

    def published(self, model: Published, contexts: Iterable[Context]) -> None:
        self._recorder.published(model, contexts)

    def acknowledged(self, observations: Sequence[Observation]) -> None:
        self._recorder.acknowledged(
            ((o.id and name_of(o.source, o.id), o.context_in(USUAL)) for o in observations),
            (crc32(f"{o.wall_time} {float(o.seconds)}".encode()) for o in observations),
        )

    def erased(self, ids: Sequence[str | None]) -> None:
        self._recorder.erased(filter(None, ids))

    def _snapshot(self, router: Router) -> None:
        self._recorder.snapshot(router.status(), len(router.entries()))

    def _probe(self, router: Router) -> None:
        stage = self._stage
        if stage.probe is not None:
            write_sample(stage.run, time.time() - stage.board.zero, self._name, stage.probe(router))
