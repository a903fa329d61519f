"""Where the lab attaches to a node. A deployed node uses these defaults, which do nothing."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from typing import TypeAlias

from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.model.estimate import Published
from hivewise.model.observation import Observation
from hivewise.routing.interface import Observer, Router

Carry: TypeAlias = Callable[[bytes, Address], None]
Arrive: TypeAlias = Callable[[bytes, Address, float], None]
"""The last argument is when the packet reached this machine, as `time.time()` tells it."""


class Hooks:
    """Every method is called on the node's event loop."""

    observer: Observer | None = None
    time_lapse: bool = False
    """Whether a trip of the config's `today` has just ended when it arrives, whatever its time.
    Only a lab world needs it, as its times are not the wall clock's."""

    def wrap(
        self, send: Carry, receive: Arrive, turn: AbstractContextManager[object]
    ) -> tuple[Carry, Arrive]:
        """Stand between the socket and the wire. Either may be called at once, later or never.

        Packets that are received inside `with turn:` are handled as one batch.
        """
        return send, receive

    def started(self, router: Router) -> None:
        """Routing has begun, or begun again after a suspension."""

    def published(self, model: Published, contexts: Iterable[Context]) -> None:
        """The model was loaded, or these contexts changed. Called before routing is told."""

    def acknowledged(self, observations: Sequence[Observation]) -> None:
        """These are durable, and the app is about to be told so."""

    def erased(self, ids: Sequence[str | None]) -> None:
        """These observations have left the disk, as the app asked."""
