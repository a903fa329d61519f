"""When a file was made. No copy has the same time, and no change to the file alters it."""

import ctypes
import os
import struct
from pathlib import Path
from typing import Final

_STATX: Final = getattr(ctypes.CDLL(None), "statx", None)
"""Python's `stat` has no birth time on Linux and Android."""
_AT_FDCWD: Final = -100
_STATX_BTIME: Final = 0x800
_STATX_RESULT: Final = struct.Struct("=I76xqI164x")
"""Which fields are known, and the birth time's seconds and nanoseconds."""


def born_ns(path: Path) -> int:
    """0 if the file system does not record it."""
    if _STATX is None:
        return int(getattr(path.stat(), "st_birthtime", 0) * 1e9)
    result = ctypes.create_string_buffer(_STATX_RESULT.size)
    _STATX(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, result)
    known, seconds, nanoseconds = _STATX_RESULT.unpack(result.raw)
    return int(seconds * 10**9 + nanoseconds) if known & _STATX_BTIME else 0
