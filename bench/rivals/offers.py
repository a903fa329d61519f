"""Who claims what confidence, indexed by context."""

from collections.abc import Iterable

from hivewise.model.context import Context
from hivewise.model.estimate import Published


def own_confidences(model: Published, contexts: Iterable[Context]) -> list[tuple[Context, int]]:
    """In thousandths, with zero for a context that the model does not have."""
    get = model.estimates.get
    return [(c, round(e.confidence * 1000) if (e := get(c)) else 0) for c in contexts]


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
