"""Shows that long work goes on."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import Event, Thread


@contextmanager
def progress_shown(step: str, every_s: float = 2) -> Iterator[Callable[[str], None]]:
    """Prints the latest step that it was told of every so often, so quick work prints nothing."""
    done, start = Event(), time.monotonic()

    def tell(latest: str) -> None:
        nonlocal step
        step = latest

    def show() -> None:
        while not done.wait(every_s):
            print(f"{time.monotonic() - start:.0f} s: {step}", file=sys.stderr)

    thread = Thread(target=show, daemon=True)
    thread.start()
    try:
        yield tell
    finally:
        done.set()
        thread.join()
