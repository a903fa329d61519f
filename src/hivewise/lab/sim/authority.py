"""The simulator's authority. It issues lists of hubs, and skips the signatures."""

from collections.abc import Iterable
from typing import Final

from msgspec import msgpack

from hivewise.pki.hublist import NO_HUBS, Contents, HubList, KnownList

_SIGNATURE: Final = bytes(64)
"""So that a list takes as many packets as a real one."""


class Authority:
    """Nodes share its `HubList` objects, or thousands of boxes would each hold a copy."""

    def __init__(self) -> None:
        self.current = NO_HUBS
        self.sectors: dict[str, str] = {}
        """For the boxes that have one, from the next list on."""
        self._issued: dict[bytes, HubList] = {}

    def verify(self, signed: bytes) -> HubList | None:
        return self._issued.get(bytes(signed))

    def credentials(self, name: str) -> KnownList:
        """What a device that is enrolled now is given. Only a hub goes by the list."""
        held = self.current if name in self.current.seat_of else NO_HUBS
        return KnownList(held, self.verify, self.current)

    def found(self, names: Iterable[str]) -> None:
        """Issue a list that has no past."""
        number = self.current.number + 1
        self._issue(Contents(oldest=number).adding(names, number))

    def add(self, name: str) -> None:
        self._issue(self.current.contents.adding([name], self.current.number + 1))

    def retire(self, name: str, switched_off: bool = False) -> None:
        self._issue(self.current.contents.retiring(name, self.current.number + 1, switched_off))

    def declare_lost(self, zones: Iterable[int], epochs: Iterable[int]) -> None:
        self._issue(self.current.contents.losing(zones, self.current.number + 1, epochs))

    @property
    def issued(self) -> list[HubList]:
        return list(self._issued.values())

    def _issue(self, contents: Contents) -> None:
        contents = contents.placing(self.sectors, contents.number)
        signed = msgpack.encode(contents) + _SIGNATURE
        self.current = self._issued[signed] = HubList(contents, signed)
