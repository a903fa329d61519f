"""Logs that a person can read, and that no peer or client can make grow without bound."""

import logging
import os
import threading
from collections import deque
from contextlib import suppress
from typing import Final

BURST: Final = 5
PERIOD_S: Final = 60.0
WAITING_LINES: Final = 1000
_LAST_WAIT_S: Final = 1.0


class Bounded(logging.Filter):
    """Each place in the code may write `BURST` lines a period. The rest are counted."""

    def __init__(self) -> None:
        super().__init__()
        self._places: dict[tuple[str, int], tuple[float, int]] = {}

    def filter(self, record: logging.LogRecord) -> bool:
        place = record.pathname, record.lineno
        since, count = self._places.get(place, (record.created, 0))
        if abs(record.created - since) >= PERIOD_S:
            if count > BURST:
                record.msg = f"{record.msg} ({count - BURST} more like it were left out)"
            since, count = record.created, 0
        self._places[place] = since, count + 1
        return count < BURST


class Unblocking(logging.Handler):
    """Writes from a thread of its own, so that a reader who stalls cannot stop the node.

    Lines that find no room meanwhile are counted.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: deque[str] = deque()
        """Each stays until it has been written."""
        self._dropped = 0
        self._changed = threading.Condition()
        threading.Thread(target=self._write_for_ever, name="hivewise-log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = self.format(record)
        except Exception:
            line = f"cannot format a line from {record.pathname}:{record.lineno}"
        with self._changed:
            if len(self._lines) >= WAITING_LINES:
                self._dropped += 1
                return
            if self._dropped:
                line += f" ({self._dropped} lines before it were left out, since nobody read them)"
            self._dropped = 0
            self._lines.append(line)
            self._changed.notify_all()

    def flush(self) -> None:
        """`logging` calls it as the process ends."""
        with self._changed:
            self._changed.wait_for(lambda: not self._lines, _LAST_WAIT_S)

    def _write_for_ever(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
            # Not through sys.stderr, whose lock would keep the process from ending.
            data = f"{self._lines[0]}\n".encode(errors="backslashreplace")
            with suppress(OSError):
                while data:
                    data = data[os.write(self._descriptor, data) :]
            with self._changed:
                self._lines.popleft()
                self._changed.notify_all()


def log_to_stderr() -> None:
    """Leaves alone a program that has set up logging itself."""
    if logging.root.handlers:
        return
    logging.captureWarnings(True)
    handler = Unblocking(2)
    handler.addFilter(Bounded())
    logging.basicConfig(
        level=logging.INFO,
        format="%(asctime)s %(levelname)s %(message)s",
        datefmt="%Y-%m-%dT%H:%M:%S%z",
        handlers=[handler],
    )
