"""What a benchmark's probe saw inside the nodes."""

import os
import pickle
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any


def write_sample(run: Path, at_s: float, device: str, value: object) -> None:
    (run / "samples").mkdir(exist_ok=True)
    with (run / "samples" / f"{os.getpid()}.pickle").open("ab") as file:
        file.write(pickle.dumps((at_s, device, value)))


def read_samples(run: Path) -> Iterator[tuple[float, str, Any]]:
    """(at_s, device, value), a process at a time. These are pickles: read only your own runs."""
    for path in sorted(run.glob("samples/*.pickle")):
        # A kill may have cut the last sample short.
        with path.open("rb") as file, suppress(EOFError, pickle.UnpicklingError):
            while True:
                yield pickle.load(file)
