"""A cache that forgets by generations: no timer for each item, and no search for old ones."""

from typing import Generic, TypeVar

V = TypeVar("V")


class Recent(Generic[V]):
    """An item survives one `turn` and is gone after the second."""

    __slots__ = ("new", "old")

    def __init__(self) -> None:
        self.new: dict[int, V] = {}
        self.old: dict[int, V] = {}

    def get(self, key: int) -> V | None:
        return self.new.get(key) or self.old.get(key)

    def discard(self, key: int) -> None:
        self.new.pop(key, None)
        self.old.pop(key, None)

    def turn(self) -> None:
        self.old, self.new = self.new, {}

    def __len__(self) -> int:
        return len(self.new) + len(self.old)
