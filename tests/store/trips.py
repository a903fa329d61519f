import resource
from contextlib import contextmanager, suppress
from datetime import datetime
from unittest.mock import patch

from msgspec.structs import replace

from hivewise.api.device import Erasure, Switches
from hivewise.model.calendar import USUAL
from hivewise.model.context import BY_CLASS, is_coarse, split
from hivewise.model.observation import Observation
from hivewise.node.store.sqlite.database import Database, StoreUnwritable

MORNING = datetime(2027, 1, 4, 8, 10)
TODAY = MORNING.date()


def trip(seconds, segment=1, time=MORNING, id=None):
    id = id or f"trip-{segment}-{seconds}"
    return Observation(segment, time, "rain", seconds, id, ongoing=False)


def add(store, *seconds, **where):
    """Stores one batch, and returns the estimates that it changed."""
    return store.add([[trip(s, **where) for s in seconds]])[1].estimates


def anew(observations):
    """As an app sends what it wants stored, though it was erased."""
    return [replace(one, if_erased="store") for one in observations]


def add_anew(store, *seconds, **where):
    return store.add([anew(trip(s, **where) for s in seconds)])[1].estimates


def erase(store, **filters):
    return store.erase(Erasure(**filters or {"everything": True}))


def sharing(store):
    """A copy of a folder shares nothing until its rider says so."""
    store.switch(Switches(share=True))
    return store


def settled(store):
    while store.is_busy:
        store.work()
    return store


def shown(store):
    """Coarse answers are left out only beside others, so that an empty result means none at all."""
    return by_hour(estimates := store.snapshot().estimates) or estimates


def by_hour(estimates):
    """Without the coarse answers, which test_coarse.py is about."""
    return {context: one for context, one in estimates.items() if not is_coarse(context)}


def roads_in(estimates):
    """Those that an answer names, by the hour or at any hour."""
    return {segment for segment, slot in map(split, estimates) if slot < BY_CLASS}


def files_of(folder):
    while True:
        with suppress(FileNotFoundError):  # a running node renames its notes
            return b"".join(path.read_bytes() for path in sorted(folder.iterdir()))
        assert folder.exists()


def replace_store(folder, content=None):
    """Removes the store as the error for a damaged one advises, and may put a copy in its place."""
    for path in folder.glob("observations.db*"):
        path.unlink()
    if content is not None:
        (folder / "observations.db").write_bytes(content)


@contextmanager
def files_limited_to(size):
    """The kernel refuses to write past this offset, part of the way through a write if need be."""
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


@contextmanager
def full_disk(controls_bytes=32_768):
    """The controls can be overwritten in place, but no journal can grow."""

    @contextmanager
    def transaction(*args, transaction=Database.transaction, **named):
        with files_limited_to(0), transaction(*args, **named):
            yield

    with files_limited_to(controls_bytes), patch.object(Database, "transaction", transaction):
        yield


@contextmanager
def refusing_commits(monkeypatch):
    def refuse(*_, **__):
        raise StoreUnwritable("the disk is full")

    with monkeypatch.context() as full:
        full.setattr(Database, "transaction", refuse)
        yield


ROAD, OTHER_ROAD = (trip(60, segment).context_in(USUAL) for segment in (1, 2))


def add_again(store, *seconds, **where):
    """Stores them even if they were erased."""
    store.add([[replace(trip(s, **where), if_erased="store", map_told=True) for s in seconds]])
