"""Work that grows with a keeper's tables. It is done a slice at a time, between questions."""

from collections import deque
from collections.abc import Iterator
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.params import SOONEST_S

SLICE: Final = 1000
"""In answers filed, sent or saved. A record is never split, so a slice may have one record more."""


class Slices:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._room = agenda, SLICE
        self._jobs: deque[Iterator[int]] = deque()
        self._is_busy = False

    @property
    def is_busy(self) -> bool:
        return self._is_busy

    def start(self, job: Iterator[int]) -> None:
        """It yields the work of each step. A small one is mostly done before this returns."""
        self._jobs.append(job)
        if not self._is_busy:
            self._work()

    def stop(self) -> None:
        self._jobs.clear()

    def _work(self) -> None:
        """Jobs take turns, so that none waits for a long one to end."""
        self._is_busy = True
        try:
            while self._jobs and self._room > 0:
                job = self._jobs.popleft()
                if (work := next(job, None)) is not None:
                    self._room -= work
                    self._jobs.append(job)
        finally:
            self._is_busy = bool(self._jobs)
            if self._is_busy:
                self._agenda.at(self._agenda.now + SOONEST_S, self._go_on)

    def _go_on(self) -> None:
        self._room = SLICE
        self._work()
