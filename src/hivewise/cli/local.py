"""How a command finds this machine's node when it is not told which."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Final
from uuid import uuid4

from hivewise.api.errors import BadRequest, Unavailable

HERE: Final = Path("hivewise.toml")
SYSTEM: Final = Path("/etc/hivewise/hivewise.toml")


def _notices() -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state, "hivewise", "running")


@contextmanager
def announce(config: Path) -> Iterator[None]:
    """Lets this user's commands find a node. The notice counts only while its lock is held."""
    notice = _notices() / uuid4().hex
    with ExitStack() as closing:
        with suppress(OSError):  # a service may have no home; `--config` still finds it
            notice.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            _running()  # clears away those of nodes that were killed
            file = closing.enter_context(notice.open("wb", buffering=0))
            closing.callback(notice.unlink, missing_ok=True)
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(os.fsencode(config.absolute()))
        yield


def find_config() -> Path:
    """It will not choose among several nodes, since a command may store or erase."""
    if os.path.exists(HERE):  # unlike Path.exists, false in a folder that this user may not read
        return HERE
    running = _running()
    if len(running) > 1:
        choices = "".join(f"\n  --config {path}" for path in running)
        raise BadRequest(f"several nodes are running here; choose one:{choices}")
    if running:
        return running[0]
    if os.path.exists(SYSTEM):
        return SYSTEM
    raise Unavailable(
        "found no node. Start one with `hivewise demo` or `hivewise node --config FILE`, "
        "or name one with --config FILE or with --api URL --token TOKEN"
    )


def _running() -> list[Path]:
    configs = set()
    for notice in _notices().glob("*") if os.path.isdir(_notices()) else ():
        with suppress(OSError), notice.open("rb") as file:
            if not (config := file.read()):
                continue  # still being written
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                configs.add(Path(os.fsdecode(config)))
            else:
                notice.unlink()
    return sorted(configs)
