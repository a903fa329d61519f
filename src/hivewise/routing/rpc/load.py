"""How full a neighbour is, by its own latest word. Phones and hubs choose next hops by it."""

from typing import Final

from hivewise.routing.rpc.neighbour import Neighbour

ROOMY: Final = 34
"""Below this load a box has time for what is not pressing, such as a handshake."""
FILLING: Final = 78
"""From this load a neighbour is passed over now and then, and from `FULL` always."""
FULL: Final = 102
_LOAD_KNOWN_S: Final = 2.0


def load_of(link: Neighbour, now: float) -> int:
    return link.load if now < link.load_at + _LOAD_KNOWN_S else 0
