"""Memory shared by a launcher and its children, so that a change reaches all of them at once."""

import json
import mmap
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Final

_COLUMNS: Final = 7


class Board:
    """Columns with a cell for each device. Pickling one gives another view of the same cells."""

    def __init__(self, path: Path, devices: int) -> None:
        self._path, self._devices = path, devices
        self._blocks = path.with_name(f"{path.name}.blocks")
        with path.open("a+b") as file:
            file.truncate(8 * (_COLUMNS * devices + 2))
            self._cells = cells = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")
        columns = (cells[n * devices : (n + 1) * devices] for n in range(_COLUMNS))
        self.changes = cells[-2:-1]
        """One cell, which counts the changes to the next four columns and to the blocks."""
        self.side = next(columns)
        """Two devices can reach each other if they are on the same side."""
        self.unshimmed = next(columns)
        """The lab's process has ended. One started by hand in its place holds no packets."""
        self.extra_delay_s = next(columns)
        self.extra_loss = next(columns)
        self.app_ready = next(columns)
        """The device's load generator is waiting for play to start."""
        self.app_lag_s = next(columns)
        """The longest that the device's load generator has slept past a question."""
        self.app_whole = next(columns)
        """The wall clock up to which its replies are written out, or 0 if it has none."""

    def __reduce__(self) -> tuple[type, tuple[Path, int]]:
        return Board, (self._path, self._devices)

    def set_unshimmed(self, device: int, unshimmed: bool) -> None:
        self.unshimmed[device] = unshimmed
        self.changes[0] += 1

    def impair(self, device: int, delay_s: float, loss: float) -> None:
        self.extra_delay_s[device], self.extra_loss[device] = delay_s, loss
        self.changes[0] += 1

    def set_sides(self, side: Mapping[int, int]) -> None:
        for device in range(self._devices):
            self.side[device] = side.get(device, 0)
        self.changes[0] += 1

    def set_blocks(self, blocks: Sequence[tuple[Collection[int], Collection[int]]]) -> None:
        """Replaces the one-way blocks. Each loses the packets from its senders to its receivers."""
        draft = self._blocks.with_suffix(".draft")
        draft.write_text(json.dumps([[list(map(int, ends)) for ends in pair] for pair in blocks]))
        draft.replace(self._blocks)
        self.changes[0] += 1

    def blocked(self, device: int) -> tuple[set[int], set[int]]:
        """Those that the device's packets do not reach, and those whose packets do not reach it."""
        try:
            blocks = json.loads(self._blocks.read_text())
        except FileNotFoundError:
            blocks = []
        return (
            {to for senders, receivers in blocks if device in senders for to in receivers},
            {source for senders, receivers in blocks if device in receivers for source in senders},
        )

    @property
    def zero(self) -> float:
        """The wall clock at the world's time 0. It reads 0 until play is about to start."""
        return self._cells[-1]

    @zero.setter
    def zero(self, unix_s: float) -> None:
        self._cells[-1] = unix_s
