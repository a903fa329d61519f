"""Who claims what confidence, indexed by context."""

from collections.abc import Iterable, Iterator
from itertools import filterfalse
from typing import Final, Self

import msgspec

from hivewise.model.context import Context, context_of, is_coarse, split
from hivewise.model.estimate import Published

PAIRS_PER_MESSAGE: Final = 2000


class Confidences(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Pairs of a context and thousandths, in columns: a context is too wide for MessagePack."""

    segments: list[int]
    slots: bytes
    values: list[int]

    @classmethod
    def of(cls, pairs: list[tuple[Context, int]]) -> Self:
        rows = [(*split(context), value) for context, value in pairs]
        return cls([row[0] for row in rows], bytes(row[1] for row in rows), [r[2] for r in rows])

    def pairs(self) -> Iterator[tuple[Context, int]]:
        return zip(map(context_of, self.segments, self.slots), self.values, strict=True)


def in_messages(
    pairs: list[tuple[Context, int]], size: int = PAIRS_PER_MESSAGE
) -> list[Confidences]:
    return [Confidences.of(pairs[start : start + size]) for start in range(0, len(pairs), size)]


def own_confidences(model: Published, contexts: Iterable[Context]) -> list[tuple[Context, int]]:
    """In thousandths, with zero for a context that the model does not have."""
    get, asked = model.estimates.get, filterfalse(is_coarse, contexts)
    return [(c, round(e.confidence * 1000) if (e := get(c)) else 0) for c in asked]


class OfferTable:
    def __init__(self) -> None:
        self.by_context: dict[Context, dict[str, int]] = {}

    def update(self, name: str, pairs: Iterable[tuple[Context, int]]) -> None:
        """Zero withdraws an offer."""
        table = self.by_context
        for context, value in pairs:
            offers = table.get(context)
            if offers is None:
                if value:
                    table[context] = {name: value}
            elif value:
                offers[name] = value
            elif offers.pop(name, 0) and not offers:
                del table[context]

    def forget(self, name: str) -> list[Context]:
        """Returns the contexts that this changed."""
        contexts = [context for context, offers in self.by_context.items() if name in offers]
        self.update(name, ((context, 0) for context in contexts))
        return contexts

    def best(self, context: Context) -> int:
        offers = self.by_context.get(context)
        return max(offers.values()) if offers else 0

    def ranked(self, context: Context) -> list[tuple[int, str]]:
        offers = self.by_context.get(context)
        return sorted(zip(offers.values(), offers, strict=True), reverse=True) if offers else []
