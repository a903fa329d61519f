"""Keeps a node's lock, and its and its clients' sockets, from the children that its app forks.

A worker that shared them would hold the data folder and the ports after the node had stopped. It
would also keep open a connection that a client has closed to call off its request.
"""

import os
from contextlib import suppress
from typing import Final, Protocol
from weakref import WeakSet


class _File(Protocol):
    def fileno(self) -> int: ...


_kept: Final[WeakSet[_File]] = WeakSet()


def keep_from_children(file: _File) -> None:
    _kept.add(file)


def _let_go() -> None:
    """Each number stays taken, since the object that owns it will close it."""
    for file in list(_kept):
        with suppress(ValueError, OSError), open(os.devnull, "rb") as nothing:  # or it is closed
            os.dup2(nothing.fileno(), file.fileno(), inheritable=False)
    _kept.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_let_go)
