"""Gives a feed's observations to a box, so that none is lost or doubled if either stops.

What it has yet to send is on the disk before it is sent, with each vehicle's last fix.
"""

import fcntl
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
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
from hivewise.transit.timing import GAP_S, Seen, Timing

BATCH: Final = 2000
_TAKEN: Final = (
    "it has them already, with another weather or timetable, or from an earlier round or release"
)


class Progress(msgspec.Struct):
    seen: dict[str, Seen] = {}
    unsent: list[Observation] = []
    old_ids_s: float | None = None
    """Until when 0.9.0 fed this box. A file that it wrote has none."""


def _load(path: Path) -> Progress:
    try:
        progress = msgspec.json.decode(path.read_bytes(), type=Progress)
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is damaged ({error}); delete it to go on") from None
    if progress.old_ids_s is None:
        progress.old_ids_s = path.stat().st_mtime
    return progress


def _old_ids_s(folder: Path) -> float:
    """Of any feed, since what came from a URL may be given again as files."""
    found = [0.0]
    for path in folder.glob("feed-*.json"):
        with suppress(OSError, ValueError):  # that is for its own feed to report
            found.append(_load(path).old_ids_s or 0.0)
    return max(found)


class Feeding:
    def __init__(self, path: Path, courses: Courses, weather: Weather) -> None:
        self._path, self.progress = path, _load(path) if path.exists() else Progress()
        self.progress.old_ids_s = _old_ids_s(path.parent)
        self.timing = Timing(courses, self.progress.seen, weather, self.progress.old_ids_s)
        self.rows, self.refusal = Counter[str](), ""
        """How many were `stored`, `duplicates` or `refused`, and why the last was refused."""

    def take(self, snapshot: Snapshot) -> None:
        self.progress.unsent += self.timing.take(snapshot)

    def save(self) -> None:
        try:
            with replacing(self._path) as file:
                file.write(msgspec.json.encode(self.progress))
        except OSError as error:
            raise Unavailable(f"cannot write {self._path}: {error.strerror}") from None

    def send(self, client: BlockingClient) -> None:
        """Raises `Unavailable` if the node is down or the disk full. The rest is then kept."""
        self.save()
        while batch := self.progress.unsent[:BATCH]:
            if len(new := self._not_fed_before(client, batch)) < len(batch):
                self.rows.update(duplicates=len(batch) - len(new))
                self.progress.unsent[:BATCH] = new
                continue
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

    def _not_fed_before(self, client: BlockingClient, rows: list[Observation]) -> list[Observation]:
        """0.9.0's ids end with the second that it reckoned, which may differ from today's."""
        old = [row for row in rows if row.time.timestamp() < (self.progress.old_ids_s or 0)]
        stems, stored = {row.id: str(row.id).rpartition("-")[0] for row in old}, defaultdict(list)
        for id in client._fed_ids(sorted(set(stems.values()))) if old else ():
            stem, _, second = id.rpartition("-")
            stored[stem].append(int(second, 16))

        def is_fed(row: Observation) -> bool:
            """With the very same id, the node tells a duplicate from another weather."""
            times_s = stored[stems[row.id]] if row.id in stems else ()
            return (
                0 < min([abs(at_s - row.time.timestamp()) for at_s in times_s], default=0) <= GAP_S
            )

        return [row for row in rows if not is_fed(row)]


@contextmanager
def _locked(path: Path) -> Iterator[None]:
    with path.with_suffix(".lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Unavailable("another `hivewise feed` is giving this box that feed") from None
        yield


@contextmanager
def feeding(folder: Path, url: str, courses: Courses, weather: Weather) -> Iterator[Feeding]:
    """Each URL has its own file in the node's folder, and so have files, which have none.

    A query may name the agency, or hold a key that has since changed. So a new URL takes over
    the file of one that differs only in that, and is no longer followed.
    """
    address, _, query = url.partition("?")
    stem = f"feed-{id_of(address):x}"
    path = folder / (f"{stem}-{id_of(query):x}.json" if query else f"{stem}.json")
    with _locked(path):
        for earlier in sorted(folder.glob(f"{stem}*.json")):
            if not path.exists():
                with suppress(Unavailable, FileNotFoundError), _locked(earlier):
                    earlier.rename(path)
        yield Feeding(path, courses, weather)
