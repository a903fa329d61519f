"""One-way cuts: what a `block` or `unblock` event means, for the players and the checker alike."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple, Self

ARROW: Final = ">"
"""Among a `block` event's names, it parts the senders from the receivers."""


class Block(NamedTuple):
    """Packets from any of the senders to any of the receivers are lost."""

    senders: frozenset[str]
    receivers: frozenset[str]

    @classmethod
    def of(cls, names: Sequence[str]) -> Self:
        if names.count(ARROW) != 1 or ARROW in (names[0], names[-1]):
            raise ValueError(f"a block is written like 'a b > c d', not {' '.join(names)[:200]!r}")
        arrow = names.index(ARROW)
        return cls(frozenset(names[:arrow]), frozenset(names[arrow + 1 :]))

    def without(self, other: "Block") -> Iterator["Block"]:
        senders = self.senders & other.senders
        if not senders or self.receivers.isdisjoint(other.receivers):
            yield self
            return
        rest = Block(self.senders - senders, self.receivers)
        yield from filter(all, (rest, Block(senders, self.receivers - other.receivers)))


def blocks_after(standing: Sequence[Block], action: str, names: Sequence[str]) -> list[Block]:
    """Blocks may overlap. An `unblock` lifts one block from each pair that it names."""
    named, after = Block.of(names), list(standing)
    if action == "block":
        return [*after, named]
    if named in after:
        after.remove(named)
        return after
    to_lift, after = [named], []
    for block in standing:
        parts = [block]
        for lifted in to_lift:
            parts = [rest for part in parts for rest in part.without(lifted)]
        to_lift = [rest for lifted in to_lift for rest in lifted.without(block)]
        after += parts
    return after
