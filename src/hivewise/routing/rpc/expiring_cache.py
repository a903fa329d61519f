"""A cache that forgets in two steps, with no timer or list for each entry."""

from typing import Generic, TypeVar

T = TypeVar("T")


class Recent(Generic[T]):
    """An entry lasts from one `turn` after it was put to the next."""

    __slots__ = ("new", "old")

    def __init__(self) -> None:
        self.new: dict[int, T] = {}
        self.old: dict[int, T] = {}

    def __len__(self) -> int:
        return len(self.new) + len(self.old)

    def get(self, key: int) -> T | None:
        found = self.new.get(key)
        return self.old.get(key) if found is None else found

    def turn(self) -> None:
        self.old, self.new = self.new, {}
