from datetime import datetime

from hivewise.model.observation import Observation

MORNING = datetime(2027, 1, 4, 8, 10)


def trip(seconds, segment=1, time=MORNING, id=None):
    return Observation(segment, time, "rain", seconds, id or f"trip-{segment}-{seconds}")


def add(store, *seconds, **where):
    """Stores one batch, and returns the estimates that it changed."""
    return store.add([[trip(s, **where) for s in seconds]])[1].estimates


def files_of(folder):
    return b"".join(path.read_bytes() for path in sorted(folder.iterdir()))


ROAD = trip(60).context
