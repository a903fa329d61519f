"""The partitions and blocks that stand, however the devices are run."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from hivewise.lab.world import BLOCKS, Action
from hivewise.lab.world.blocks import Block, blocks_after


class Cuts:
    """Devices are named in events, and numbered in the results."""

    def __init__(self, index_of: Mapping[str, int]) -> None:
        self.side: dict[int, int] = {}
        """A side is the devices that lie in just the same partitions. Those in none are on 0."""
        self.blocks: list[tuple[frozenset[int], frozenset[int]]] = []
        """Senders, and the receivers that their packets do not reach."""
        self._index_of = index_of
        self._partitions: Counter[frozenset[int]] = Counter()
        self._sides: dict[frozenset[frozenset[int]], int] = {}
        self._blocks: list[Block] = []

    def apply(self, action: Action, names: Sequence[str]) -> None:
        """A `heal` undoes one partition of just these devices, if there is one."""
        if action in BLOCKS:
            self._blocks = blocks_after(self._blocks, action, names)
            self.blocks = [(self._rows(senders), self._rows(to)) for senders, to in self._blocks]
            return
        devices = self._rows(names)
        self._partitions += Counter({devices: 1 if action == "partition" else -1})
        for device in devices:
            if inside := frozenset(cut for cut in self._partitions if device in cut):
                self.side[device] = self._sides.setdefault(inside, len(self._sides) + 1)
            else:
                self.side.pop(device, None)

    def loses(self, sender: int, receiver: int) -> bool:
        return self.side.get(sender) != self.side.get(receiver) or any(
            sender in senders and receiver in receivers for senders, receivers in self.blocks
        )

    def _rows(self, names: Iterable[str]) -> frozenset[int]:
        return frozenset(self._index_of[name] for name in names)
