"""The stream of questions and replies between a client and its node.

`GET /v1/stream` upgrades an API connection. From then on each side sends frames: four bytes of
length, then a MessagePack array of `Ask` one way and of `Reply` the other. A node that is behind
puts a number among its replies: its lag, in seconds.

An `Ask`'s id means something on its own stream alone, and comes back as the reply's `id`. The node
draws another for the network, so no choice of ids can mix up two apps' questions. A reply's
`routed` has that id, and the seconds for which the node held the question.
"""

import datetime as dt
from typing import Final

import msgspec

from hivewise.model.context import Mode, Weather

PATH: Final = "/v1/stream"
UPGRADE: Final = "hivewise/1"
CLOCK_HEADER: Final = "Hivewise-Clock"
HELD_HEADER: Final = "Hivewise-Held"
"""On an upgrade or a trip: the seconds since the request came. The rest is the round trip."""
MAX_FRAME_BYTES: Final = 1 << 22
ITEMS_PER_FRAME: Final = 256


class Ask(msgspec.Struct, array_like=True, gc=False):
    id: int
    segment: int
    hour: int
    weather: Weather
    date: dt.date | None
    left_s: float
    hop_limit: int
    explain: bool
    sent: float | None
    """On the monotonic clock, if both ends share one. `left_s` counts from then."""
    mode: Mode = "car"
