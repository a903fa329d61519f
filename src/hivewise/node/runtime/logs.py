"""Logs that a person can read, and that no peer or client can make grow without bound."""

import logging
import sys
from typing import Final

BURST: Final = 5
PERIOD_S: Final = 60.0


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


def log_to_stderr() -> None:
    """Leaves alone a program that has set up logging itself."""
    handler = logging.StreamHandler(sys.stderr)
    handler.addFilter(Bounded())
    logging.basicConfig(
        level=logging.INFO,
        format="%(asctime)s %(levelname)s %(message)s",
        datefmt="%Y-%m-%dT%H:%M:%S%z",
        handlers=[handler],
    )
