"""Gives a feed's observations to a box, so that none is lost or doubled if either stops.

What it has yet to send is on the disk before it is sent, with each vehicle's last fix.
"""

import fcntl
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec

from hivewise.api.device import Itemized
from hivewise.api.errors import Conflict, Unavailable
from hivewise.blocking import BlockingClient
from hivewise.model.context import Weather
from hivewise.model.observation import Observation
from hivewise.pki.disk import replacing
from hivewise.transit.courses import Courses
from hivewise.transit.hops import id_of
from hivewise.transit.positions import Snapshot
from hivewise.transit.timing import Seen, Timing

BATCH: Final = 2000
_TAKEN: Final = "it has them already, with another weather or by another timetable"


class Progress(msgspec.Struct):
    seen: dict[str, Seen] = {}
    unsent: list[Observation] = []


class Feeding:
    def __init__(self, path: Path, courses: Courses, weather: Weather) -> None:
        try:
            saved = path.read_bytes() if path.exists() else b"{}"
            self.progress = msgspec.json.decode(saved, type=Progress)
        except msgspec.DecodeError as error:
            raise ValueError(f"{path} is damaged ({error}); delete it to go on") from None
        self._path, self.timing = path, Timing(courses, self.progress.seen, weather)
        self.rows, self.refusal = Counter[str](), ""
        """How many were `stored`, `duplicates` or `refused`, and why the last was refused."""

    def take(self, snapshot: Snapshot) -> None:
        self.progress.unsent += self.timing.take(snapshot)

    def save(self) -> None:
        with replacing(self._path) as file:
            file.write(msgspec.json.encode(self.progress))

    def send(self, client: BlockingClient) -> None:
        """If the node is down it raises `Unavailable`, and keeps the rest for the next call."""
        self.save()
        while batch := self.progress.unsent[:BATCH]:
            try:
                done = client._observe_itemized(batch)
            except Conflict as error:  # or they would stay unsent, and hold up all the rest
                done = Itemized(
                    0, 0, bad=dict.fromkeys(error.positions or range(len(batch)), _TAKEN)
                )
            self.rows.update(stored=done.stored, duplicates=done.duplicates, refused=len(done.bad))
            self.refusal = next(iter(done.bad.values()), self.refusal)
            rest = [row for place, row in enumerate(batch) if done.bad and place not in done.bad]
            self.progress.unsent[:BATCH] = rest
        self.save()


@contextmanager
def feeding(folder: Path, name: str, courses: Courses, weather: Weather) -> Iterator[Feeding]:
    """Each feed has its own file in the node's folder."""
    path = folder / f"feed-{id_of(name):x}.json"
    with path.with_suffix(".lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Unavailable("another `hivewise feed` is giving this box that feed") from None
        yield Feeding(path, courses, weather)
