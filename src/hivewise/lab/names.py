"""Turns the aliases in replies back into devices' names, as the operator can."""

from collections.abc import Iterable

from hivewise.model.aliases import ALIAS_MARK, alias


class Names:
    """The alias keys of a world's devices. A device has a new one after each wipe."""

    def __init__(self, keys: dict[str, list[bytes]] | None = None) -> None:
        self.keys = keys or {}
        self._known: dict[str, str] = {}

    def add(self, name: str, key: bytes) -> None:
        self.keys.setdefault(name, []).append(key)

    def expect(self, name: str, zone: int) -> None:
        """Work out a device's aliases in a zone, which saves `resolve` a search."""
        for key in self.keys.get(name, ()):
            self._known[alias(key, zone)] = name

    def resolve(self, shown: str, zone: int, among: Iterable[str] | None = None) -> str:
        """The name behind one in a reply about the zone. What is no known alias is left alone.

        Devices are tried in turn, and no more are taken from `among` than it needs.
        """
        if shown.startswith(ALIAS_MARK) and shown not in self._known:
            for name in self.keys if among is None else among:
                self.expect(name, zone)
                if shown in self._known:
                    break
        return self._known.get(shown, shown)
