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
SLOW_S: Final = 0.13
"""A link that takes longer than this for a call or a probe starts to lose traffic."""
_HOPELESS_S: Final = 0.24
FADE_S: Final = 8.0
_FOG_FADE_S: Final = 20.0
"""A fog box rarely fails by chance, and a phone may use it only every few seconds."""
_SPILL_FROM: Final = 70
_SPILL_ALL: Final = 105
_LEAST_APPEAL: Final = 0.02
"""Even a full neighbour gets a little traffic, since only a reply tells its load."""
_BLAMED: Final = 0.1
_RETEST_S: Final = 0.5


def lateness(took_s: float) -> float:
    """The fault in a round trip, from 0 to 1."""
    return min((took_s - SLOW_S) / (_HOPELESS_S - SLOW_S), 1.0) if took_s > SLOW_S else 0.0


class Neighbour(Link):
    __slots__ = (
        "_blamed_at",
        "address",
        "capacity",
        "card",
        "fault",
        "greeted",
        "left",
        "load",
        "offered",
        "owned",
        "released",
        "replied_at",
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
        self.greeted = self.willing = self.released = self.left = False
        self.capacity = self.load = 0
        self.address: Address | None = None
        self.card: Card | None = None
        self.offered: tuple[int, ...] = ()
        """The zones for which it has this node's offers."""
        self.watching: tuple[int, ...] = ()
        self.fault = self._blamed_at = self.replied_at = 0.0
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
        return self.fault * exp((self._blamed_at - now) / fade_s) if self.fault > 0.01 else 0.0

    def feedback(self, now: float, fault: float) -> None:
        """Blame comes faster than it goes, since another neighbour usually costs nothing."""
        if self.fault or fault:
            blame = self.blame(now)
            rise = 0.6 if fault == 1 and self.is_fog() else 0.35
            self.fault = blame + (fault - blame) * (rise if fault > blame else 0.08)
            self._blamed_at = now

    def retest(self, now: float) -> None:
        """A hub that is passed over for its blame gets a probe in place of the question."""
        agenda = self._endpoint.agenda
        pause_s = 4 * _RETEST_S if self.swamped else _RETEST_S
        if now - self._blamed_at > pause_s and self.blame(now) > _BLAMED and not agenda.starved:
            self.probe()

    def probed(self, took_s: float, lost: bool) -> None:
        """A hub's probes count like its calls. One already blamed may not lose a packet either."""
        agenda = self._endpoint.agenda
        if self.card is not None and took_s < ABSENT_S and not agenda.starved:
            relapsed = lost and self.blame(agenda.now) > _BLAMED
            self.feedback(agenda.now, 1.0 if relapsed else lateness(took_s))

    def succeed(self, old: Link) -> None:
        """A slow hub takes its neighbours for silent and dials again. That earns it no pardon."""
        if isinstance(old, Neighbour) and not old.absent(self.opened_at):
            self.fault, self._blamed_at = old.fault, old._blamed_at

    def is_fog(self) -> bool:
        return self.card is not None and self.card.role == "fog"

    def appeal(self, now: float) -> float:
        """The share that it should get of the traffic for which it is the first choice."""
        if self.load <= _SPILL_FROM and self.fault <= _BLAMED:
            return 1.0
        load = self.load * min(1.0, 2.0 / (now - self.replied_at + 1e-9))
        room = min(1.0, (_SPILL_ALL - load) / (_SPILL_ALL - _SPILL_FROM))
        blame = self.blame(now)
        # The floor falls too, so that among blamed neighbours the least bad is chosen.
        health = min(1.0, max(1.35 - 3 * blame, _LEAST_APPEAL * (1.01 - blame)))
        return max(room, _LEAST_APPEAL) * health
