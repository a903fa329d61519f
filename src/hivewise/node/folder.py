"""A node's data folder: its lock, and the small files that lie beside the store."""

import errno
import os
import re
import secrets
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Final

from hivewise.api.errors import Unavailable
from hivewise.api.forks import keep_from_children
from hivewise.pki.disk import sync_file, sync_folder

_URL: Final = re.compile(rb"https?://[!-~]+:\d+")


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.api_url = path / "api-url"
        """Written at each start, since the config may leave the port to the system."""
        self.lock_file = path / "lock"
        """Made before the store, and never written."""

    @contextmanager
    def lock(self) -> Iterator[Callable[[], None]]:
        """Keeps other nodes out until the block is left, or the process ends in any way.

        iOS kills an app that sleeps with a file lock. So the function that this yields swaps the
        lock for the reading end of a named pipe, which another node can detect just as well.
        """
        import fcntl  # here, since a client uses this module on systems that have none

        def swap() -> None:
            if file.closed:  # the block has been left, so nothing would ever close the pipe
                return
            with suppress(OSError):  # it has swapped already, or the disk refuses: the lock stays
                os.mkfifo(pipe, 0o600)
                end = os.fdopen(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb")
                keep_from_children(held.enter_context(end))
                held.callback(pipe.unlink, missing_ok=True)  # before its end is closed
                fcntl.flock(file, fcntl.LOCK_UN)

        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        pipe, in_use = self.path / "in-use", f"another node is using the data folder {self.path}"
        with self.lock_file.open("ab") as file, ExitStack() as held:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise Unavailable(in_use) from None
            keep_from_children(file)
            held.callback(fcntl.flock, file, fcntl.LOCK_UN)  # a new child may not yet have let go
            if _has_reader(pipe):
                raise Unavailable(in_use)
            if pipe.exists():  # its node was killed
                pipe.unlink(missing_ok=True)
            yield swap

    def identity(self) -> str:
        """Tells this folder from a copy of it, which has the same token and URL."""
        stat = self.path.stat()
        return f"{stat.st_dev:x}-{stat.st_ino:x}"

    def url(self) -> str:
        """Where the node last listened. Raises OSError if it has never run."""
        url = self.api_url.read_bytes().strip()
        if not _URL.fullmatch(url):
            raise Unavailable(f"{self.api_url} is damaged; restart the node, which writes it anew")
        return url.decode()

    def read_token(self, name: str = "token") -> str | None:
        """A damaged one is not replaced unasked, since apps elsewhere may hold a copy of it."""
        path = self.path / name
        try:
            token = path.read_bytes().strip().decode("latin-1")
        except FileNotFoundError:
            return None
        if not (token.isascii() and token.isprintable()):
            raise Unavailable(
                f"{path} is damaged: a token is one line of ASCII. Restore it, or remove it"
                " and start the node to get a new one"
            )
        return token or None

    def token(self, name: str = "token") -> str:
        """Made at a node's start. `token` allows everything; `ask-token` allows only questions."""
        if token := self.read_token(name):
            return token
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        token = secrets.token_hex(24)
        replace(self.path / name, f"{token}\n")
        return token


def _has_reader(pipe: Path) -> bool:
    try:
        os.close(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENXIO):
            raise
        return False
    return pipe.is_fifo()  # a backup may have made a plain file of it


def replace(path: Path, text: str) -> None:
    """A reader finds the old text or the new, and only this user may read either."""
    if path.exists() and path.read_bytes() == text.encode():
        return
    draft = path.with_name(f"{path.name}.{os.getpid()}")
    try:
        _write(draft, text, os.O_CREAT)
    except OSError:
        draft.unlink(missing_ok=True)
        if not path.exists():
            raise
        _write(path, text, 0)  # in place, which needs no room
    else:
        draft.replace(path)
        sync_folder(path.parent)


def _write(path: Path, text: str, flags: int) -> None:
    with open(os.open(path, os.O_WRONLY | flags, 0o600), "w") as file:
        file.write(text)
        file.truncate()
        sync_file(file)
