"""What is on the disk in the middle of a commit."""

from pathlib import Path

from hivewise.node.store.database import FILE_NAME
from tests.store.trips import add

JOURNAL = f"{FILE_NAME}-journal"
PAGE = 4096


def commit(store, data: Path, *seconds):
    """Stores a batch. Returns the file before, the journal as it was synced, and the file after."""
    before, connection = (data / FILE_NAME).read_bytes(), store._database.connection
    seen = []

    def look(statement):
        if statement == "COMMIT":
            seen.append(bytearray((data / JOURNAL).read_bytes()))

    connection.set_trace_callback(look)
    add(store, *seconds)
    connection.set_trace_callback(None)
    # The commit itself adds the first page, if that is not there yet, and then counts the pages.
    (journal,) = seen
    starts = range(int.from_bytes(journal[20:24]), len(journal), PAGE + 8)
    if all(int.from_bytes(journal[at : at + 4]) != 1 for at in starts):
        checksum = int.from_bytes(journal[12:16]) + sum(before[PAGE - 200 : 0 : -200])
        journal += (1).to_bytes(4) + before[:PAGE] + (checksum % 2**32).to_bytes(4)
    pages = (len(journal) - int.from_bytes(journal[20:24])) // (PAGE + 8)
    journal[:12] = bytes.fromhex("d9d505f920a163d7") + pages.to_bytes(4)
    return before, bytes(journal), (data / FILE_NAME).read_bytes()


def torn(before, after, random):
    """Each page is the old or the new."""
    files = before.ljust(len(after), b"\0"), after
    return b"".join(random.choice(files)[at : at + PAGE] for at in range(0, len(after), PAGE))
