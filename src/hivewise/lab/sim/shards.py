"""Runs one simulation on several processors, with the same result as on one.

Each shard is a process that runs some of the devices. No packet arrives sooner than the links'
least delay, so the shards can run that far ahead on their own, and then swap what they sent.
"""

import marshal
import mmap
import multiprocessing
import os
import traceback
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection, wait
from typing import Any, Final, TypeVar

from hivewise.lab.sim.medium import Packet
from hivewise.lab.sim.network import Network

_MAILBOX_BYTES: Final = 64 << 20  # address space: only the pages that are written take memory
_FORK: Final = multiprocessing.get_context("fork")
_T = TypeVar("_T")


class _Mail:
    """Mailboxes in shared memory. Rounds take turns with two sets, as a shard may be one ahead."""

    def __init__(self, count: int) -> None:
        self.count = count
        self.launcher = os.getpid()
        self.bells = [[_FORK.Semaphore(0) for _ in range(count)] for _ in range(2)]
        self.boxes = [
            [[mmap.mmap(-1, _MAILBOX_BYTES) for _ in range(count)] for _ in range(count)]
            for _ in range(2)
        ]


class Shard:
    """Every shard must make the same calls in the same order. On its own, it runs everything."""

    def __init__(self, index: int = 0, mail: _Mail | None = None) -> None:
        self.index = index
        self.count = mail.count if mail else 1
        self.outboxes: list[list[Packet]] = [[] for _ in range(self.count)]
        self._mail = mail
        self._turn = 0

    def run_until(self, network: Network, end: float) -> None:
        while self._mail is not None and network.now < end:
            network.run_until(min(end, network.now + network.least_delay_s))
            for packets in self._swap(self._mail, self.outboxes):
                network.inject(packets)
            for outbox in self.outboxes:
                outbox.clear()
        network.run_until(end)

    def total(self, number: int) -> int:
        """The sum of every shard's number."""
        return sum(self._swap(self._mail, [number] * self.count)) if self._mail else number

    def _swap(self, mail: _Mail, parcels: Sequence[Any]) -> list[Any]:
        self._turn ^= 1
        boxes, bells = mail.boxes[self._turn], mail.bells[self._turn]
        for receiver, parcel in enumerate(parcels):
            data = marshal.dumps(parcel, 2)  # the last version that does not look for repeats
            boxes[receiver][self.index][: len(data)] = data
            bells[receiver].release()
        for _ in range(self.count):
            while not bells[self.index].acquire(timeout=1.0):
                _exit_if_orphaned(mail)
        _exit_if_orphaned(mail)
        return [marshal.loads(box) for box in boxes[self.index]]


def _exit_if_orphaned(mail: _Mail) -> None:
    if os.getppid() != mail.launcher:
        os._exit(1)


def in_shards(count: int, work: Callable[[Shard], _T]) -> list[_T]:
    """Each shard's result. If one fails, all are stopped."""
    if count == 1:
        return [work(Shard())]
    mail = _Mail(count)
    results: dict[Any, _T] = {}
    children = {}
    try:
        for index in range(count):
            reader, writer = _FORK.Pipe(duplex=False)
            child = _FORK.Process(target=_serve, args=(work, Shard(index, mail), reader, writer))
            child.start()
            writer.close()
            children[reader] = child
        while waiting := [reader for reader in children if reader not in results]:
            for ready in wait(waiting):
                results[ready] = _receive(ready)
        return [results[reader] for reader in children]
    finally:
        for reader, child in children.items():
            child.kill()
            child.join()
            reader.close()


def _serve(
    work: Callable[[Shard], object], shard: Shard, reader: Connection, writer: Connection
) -> None:
    reader.close()
    try:
        writer.send((work(shard), None))
    except Exception:
        writer.send((None, traceback.format_exc()))


def _receive(reader: Any) -> Any:
    try:
        result, failure = reader.recv()
    except EOFError:
        failure = "its process was killed, perhaps for lack of memory"
    if failure is not None:
        raise RuntimeError(f"a shard of the simulation failed: {failure}")
    return result
