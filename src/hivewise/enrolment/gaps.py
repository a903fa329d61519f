"""Whether the register may have lost a phone.

A reinstall must shut out the name's old key, and only the register knows that. So one with a gap
enrols only names that are new. Two things show a gap. A file beside the register says that it has
had phones. And each hub is told how far the register has got, and repeats that at its next visit,
which also shows a restored backup or a new folder. A copy can fill a gap if it has none of its own,
and has the rows that are missing. It may have been restored too, and not yet have heard of that.
"""

from typing import Final

import msgspec

from hivewise.enrolment.register import Register

REFUSAL: Final = (
    "this service's register has lost phones, so a new key could not shut out its name's old one;"
    " let it refill from another copy, or replace the service with `hivewise ca delegate --replace`"
)
_MISSING: Final = "missing"


class Gaps:
    """The caller must commit the register."""

    def __init__(self, register: Register, service_mark: int) -> None:
        self._register = register
        self._prefix = f"phones of {service_mark:x} in "
        """Hubs also remember earlier services, whose phones are void."""

    def __bool__(self) -> bool:
        return self._register.was_emptied or bool(self._missing())

    def _missing(self) -> dict[str, int]:
        """By register, the last row that it is known to have had, and that this one lacks."""
        noted = self._register.noted(_MISSING)
        rows = msgspec.json.decode(noted, type=dict[str, int]) if noted else {}
        read_to = self._register.read_to() if rows else {}
        return {id: row for id, row in rows.items() if row > read_to.get(id, 0)}

    def hear(self, read_to: dict[str, int]) -> dict[str, int]:
        """Takes what a hub repeats, and returns what it should repeat next time."""
        register, missing = self._register, self._missing()
        for key, row in read_to.items():
            id = key.removeprefix(self._prefix)
            # Rows from after this copy's start are its own, or are on their way from another.
            if id != key and max(register.had_of(id), missing.get(id, 0)) < row < register.opened:
                missing[id] = row
                register.note(_MISSING, msgspec.json.encode(missing))
        own, latest = self._prefix + register.id, register.latest()
        return {own: latest} if latest > read_to.get(own, 0) else {}

    def without_own(self, read_to: dict[str, int]) -> dict[str, int]:
        """What `hear` would write nothing for."""
        return {key: row for key, row in read_to.items() if not key.startswith(self._prefix)}

    def wanted(self) -> dict[str, int]:
        """What a copy must have to fill this one, in the form in which hubs repeat it."""
        return {self._prefix + id: row for id, row in self._missing().items()}

    def can_fill(self, wanted: dict[str, int]) -> bool:
        """Whether this copy can fill one that wants those rows."""
        register = self._register
        for key, row in wanted.items():
            id = key.removeprefix(self._prefix)
            if id != key and id != register.id and register.had_of(id) < row:
                return False
        return not self and wanted.get(self._prefix + register.id, 0) <= register.latest()

    def fill(self, wanted: dict[str, int]) -> None:
        """It has read all of a copy that can fill those."""
        self._register.refilled()
        for id, row in self._missing().items():
            if row <= wanted.get(self._prefix + id, 0):
                self._register.note_read(id, row)
