"""Whether the register may have lost a phone.

A reinstall must shut out the name's old key, and only the register knows that. So one with a gap
enrols only names that are new. No clock has a say in this.

Each run of each copy counts the keys that it enrols. A *mark* names a run and such a count, and so
one enrolment with those before it. A register has the marks of its own runs, and those of any copy
that it has read to the end. Hubs save the latest marks, and repeat them at each visit. A register
has a gap while it lacks a mark that it has heard of, or if a file beside it says that it has been
emptied.
"""

from typing import Final

from hivewise.api.enrolment import MARK
from hivewise.api.errors import NotAllowed
from hivewise.enrolment.register import MISSING, Marks, Register, beyond

REFUSAL: Final = (
    "this service's register has lost phones, so a new key could not shut out its name's old one;"
    " let it refill from another copy, or replace the service with `hivewise ca delegate --replace`"
)
_MARKS_FOR_HUBS: Final = 12
"""A hub has room for 32 entries, which its places in the lists of retired keys share."""


class HasGap(NotAllowed):
    """The refusal, which the next reading of another copy may end."""


class Gaps:
    """The caller must commit the register."""

    def __init__(self, register: Register, service_mark: int) -> None:
        self._register = register
        self._prefixes = f"{MARK}{service_mark:x} in ", f"phones of {service_mark:x} in "
        """Hubs also remember earlier services, whose phones are void. The second is 0.9.0's."""

    def __bool__(self) -> bool:
        return self._register.was_emptied or bool(self.missing())

    def missing(self) -> Marks:
        return self.lacking(self._register.numbers(MISSING))

    def lacking(self, marks: Marks) -> Marks:
        return beyond(marks, self._register.marks()) if marks else {}

    def hear(self, repeated: dict[str, int]) -> dict[str, int]:
        """Takes what a hub repeats, and returns what it should add to that."""
        for prefix in self._prefixes:
            own = (key for key in repeated if key.startswith(prefix))
            self.expect({key.removeprefix(prefix): repeated[key] for key in own})
        latest = list(self._register.marks().items())[-_MARKS_FOR_HUBS:]
        return beyond({self._prefixes[0] + run: count for run, count in latest}, repeated)

    def expect(self, marks: Marks) -> None:
        if self.is_news(marks):
            self._register.begin()
            missing = self.missing()
            self._register.note_numbers(MISSING, missing | beyond(self.lacking(marks), missing))

    def is_news(self, marks: Marks) -> bool:
        return bool(marks and beyond(self.lacking(marks), self.missing()))

    def wanted(self) -> dict[str, int]:
        """What it lacks, as a copy of 0.9.0 reads it. That one says if it lacks any of them too."""
        return {self._prefixes[1] + run: count for run, count in self.missing().items()}

    def without_own(self, repeated: dict[str, int]) -> dict[str, int]:
        """What `hear` would write nothing for."""
        return {key: n for key, n in repeated.items() if not key.startswith(self._prefixes)}
