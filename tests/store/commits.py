"""What is on the disk in the middle of a commit."""

from pathlib import Path
from unittest.mock import patch

from hivewise.node.store.sqlite.database import FILE_NAME, PAGE_BYTES
from tests.store.trips import add

JOURNAL = f"{FILE_NAME}-journal"
SPARE = f"{FILE_NAME}.undo"
PAGE = PAGE_BYTES


def commit(store, data: Path, *seconds):
    """Stores a batch. Returns the file before, the journal as it was synced, and the file after."""
    before, beside, after = killed_in(lambda: add(store, *seconds), store, data)
    return before, beside[JOURNAL], after


def killed_in(work, store, data: Path):
    """The file before the work's first commit, those beside it during that, and the file after."""
    before, connection = (data / FILE_NAME).read_bytes(), store._database.connection
    seen, ended, end = [], [], store._database._spare.end

    def look(statement):
        if statement == "COMMIT":
            seen.append({path.name: path.read_bytes() for path in data.glob(f"{FILE_NAME}?*")})

    def look_again():
        ended.append((data / FILE_NAME).read_bytes())
        end()

    connection.set_trace_callback(look)
    with patch.object(store._database._spare, "end", look_again):
        work()
    store._database.connection.set_trace_callback(None)
    # The commit itself adds the first page, if that is not there yet, and then counts the pages.
    journal = bytearray(seen[0][JOURNAL])
    starts = range(int.from_bytes(journal[20:24]), len(journal), PAGE + 8)
    if all(int.from_bytes(journal[at : at + 4]) != 1 for at in starts):
        checksum = int.from_bytes(journal[12:16]) + sum(before[PAGE - 200 : 0 : -200])
        journal += (1).to_bytes(4) + before[:PAGE] + (checksum % 2**32).to_bytes(4)
    pages = (len(journal) - int.from_bytes(journal[20:24])) // (PAGE + 8)
    journal[:12] = bytes.fromhex("d9d505f920a163d7") + pages.to_bytes(4)
    return before, seen[0] | {JOURNAL: bytes(journal)}, ended[0]


def torn(before, after, random):
    """Each page is the old or the new."""
    files = before.ljust(len(after), b"\0"), after
    return b"".join(random.choice(files)[at : at + PAGE] for at in range(0, len(after), PAGE))
