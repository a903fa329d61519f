"""A link, with what this node has heard from and learnt about the peer at its other end."""

from math import exp, inf
from typing import Any, Final
from zlib import crc32

from hivewise.links.endpoint import Endpoint
from hivewise.links.link import Link
from hivewise.links.wire import Address, Session
from hivewise.routing.line import holds
from hivewise.routing.messages import Card

ABSENT_S: Final = 1.5
"""A neighbour silent for this long is planned around, though its link is kept for a while."""
FADE_S: Final = 8.0
_FOG_FADE_S: Final = 20.0
"""A fog box rarely fails by chance, and a phone may use it only every few seconds."""
_SPILL_FROM: Final = 70
_SPILL_ALL: Final = 105
_LEAST_APPEAL: Final = 0.02
"""Even the worst neighbour gets a little traffic, which is how its recovery is noticed."""


class Neighbour(Link):
    __slots__ = (
        "address",
        "capacity",
        "card",
        "fault",
        "greeted",
        "judged_at",
        "load",
        "offered",
        "owned",
        "released",
        "salt",
        "wary_until",
        "watching",
        "willing",
    )

    def __init__(self, endpoint: Endpoint[Any], session: Session) -> None:
        super().__init__(endpoint, session)
        self.salt = crc32(self.name.encode())
        self.owned = session.dialled
        """Whether it falls to this end to decide when the link is no longer needed."""
        self.greeted = self.willing = self.released = False
        self.capacity = self.load = 0
        self.address: Address | None = None
        self.card: Card | None = None
        self.offered: tuple[int, ...] = ()
        """The zones for which it has this node's offers."""
        self.watching: tuple[int, ...] = ()
        self.fault = self.judged_at = 0.0
        self.wary_until = -inf
        """After a partition, each side holds offers that the other has yet to hear of. Until then,
        nothing counts as vouched for across this link."""

    def absent(self, now: float) -> bool:
        return self.suspect_since is not None and now - self.suspect_since > ABSENT_S

    def keeps(self, zone: int) -> bool:
        return self.card is not None and holds(self.card.span, zone)

    def blame(self, now: float) -> float:
        """From 0 for a neighbour that delivers promptly to 1 for one that never does."""
        fade_s = _FOG_FADE_S if self.is_fog() else FADE_S
        return self.fault * exp((self.judged_at - now) / fade_s) if self.fault > 0.01 else 0.0

    def feedback(self, now: float, fault: float) -> None:
        """Blame comes faster than it goes, since another neighbour usually costs nothing."""
        if self.fault or fault:
            blame = self.blame(now)
            rise = 0.6 if fault == 1 and self.is_fog() else 0.35
            self.fault = blame + (fault - blame) * (rise if fault > blame else 0.08)
        self.judged_at = now

    def is_fog(self) -> bool:
        return self.card is not None and self.card.role == "fog"

    def appeal(self, now: float) -> float:
        """The share that it should get of the traffic for which it is the first choice."""
        if self.load <= _SPILL_FROM and self.fault <= 0.1:
            return 1.0
        load = self.load * min(1.0, 2.0 / (now - self.judged_at + 1e-9))
        room = min(1.0, (_SPILL_ALL - load) / (_SPILL_ALL - _SPILL_FROM))
        health = min(1.0, 1.35 - 3 * self.blame(now))
        return max(room, _LEAST_APPEAL) * max(health, _LEAST_APPEAL)
