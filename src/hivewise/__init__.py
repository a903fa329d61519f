"""Hivewise: questions routed to the device that can answer them most confidently."""

from importlib import import_module
from typing import TYPE_CHECKING

from hivewise import _build as _build  # first, so that compiled modules are found

if TYPE_CHECKING:
    from hivewise.api.device import (
        Controls,
        Erased,
        Erasure,
        Shared,
        SharedCoarse,
        Status,
        Stored,
        Withheld,
    )
    from hivewise.api.errors import BadRequest, Conflict, HivewiseError, NotAllowed, Unavailable
    from hivewise.api.replies import (
        Coarse,
        Consensus,
        Leg,
        Nearby,
        Notice,
        Now,
        Reply,
        Step,
        Stops,
        Trip,
    )
    from hivewise.api.rides import Fix, Ride, RideLeg, read_trace
    from hivewise.blocking import BlockingClient
    from hivewise.client import Client
    from hivewise.embedded import embed
    from hivewise.model.areas import Area
    from hivewise.model.observation import Observation

__version__ = "0.10.0"
__all__ = [
    "Area",
    "BadRequest",
    "BlockingClient",
    "Client",
    "Coarse",
    "Conflict",
    "Consensus",
    "Controls",
    "Erased",
    "Erasure",
    "Fix",
    "HivewiseError",
    "Leg",
    "Nearby",
    "NotAllowed",
    "Notice",
    "Now",
    "Observation",
    "Reply",
    "Ride",
    "RideLeg",
    "Shared",
    "SharedCoarse",
    "Status",
    "Step",
    "Stops",
    "Stored",
    "Trip",
    "Unavailable",
    "Withheld",
    "embed",
    "read_trace",
]

# Lightest first, and loaded on use: importing the model or routing must not load a web server.
_HOMES = (
    "api.errors",
    "model.areas",
    "model.observation",
    "api.device",
    "api.replies",
    "api.rides",
    "blocking",
    "embedded",
)

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        for home in _HOMES if name in __all__ else ():
            if hasattr(module := import_module(f"hivewise.{home}"), name):
                return getattr(module, name)
        raise AttributeError(f"module 'hivewise' has no attribute {name!r}")
