"""The memory and processor time of a process, where the system has a /proc to tell them."""

import os
import re
from pathlib import Path


def pss_bytes(pid: int) -> int | None:
    """Its own memory, plus its share of what it has in common with others."""
    found = re.search(r"^Pss:\s+(\d+) kB", _read(pid, "smaps_rollup"), re.MULTILINE)
    return int(found[1]) * 1024 if found else None


def cpu_s(pid: int) -> float | None:
    """User and system time, over all its threads."""
    fields = _read(pid, "stat").rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK") if fields else None


def _read(pid: int, name: str) -> str:
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except OSError:
        return ""
