"""Carries the reports of a home's experts to every keeper of their zones, until each has them."""

from math import inf
from typing import Final

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.labels import given_up
from hivewise.routing.messages import Deliver, Delivered, Offers, Report
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import (
    LOST_MEMORY_S,
    OFFER_MEMORY_S,
    REFRESH_S,
    RETRY_S,
    SEARCH_S,
)

_BATCH_BYTES: Final = 8000


class Registration:
    """A summary, as the home that is its agent holds it."""

    __slots__ = (
        "alias_key", "bars", "check_at", "checked_at", "homes", "life", "link", "lost_at", "name",
        "offers", "round_at", "shown", "unchecked", "version", "waiting",
    )  # fmt: skip

    def __init__(self, name: str, alias_key: bytes, life: int, link: Neighbour | None) -> None:
        self.name, self.alias_key, self.life, self.link = name, alias_key, life, link
        self.version = 0
        self.homes: list[str] = []
        self.lost_at = inf
        self.offers: dict[int, Offers] = {}
        self.bars: dict[int, Offers] = {}
        self.shown: dict[int, Offers] = {}
        """What keepers are told: the offers above their bars, in each zone that ever had any."""
        self.waiting: set[str] = set()
        """The keepers that have yet to acknowledge a change."""
        self.unchecked: set[int] = set()
        self.checked_at = self.round_at = -inf
        """When the latest round of checks to have ended began, and when the latest began."""
        self.check_at = inf


class _Outbox:
    __slots__ = ("due", "flight", "number", "retry_at", "silent_since", "tries")

    def __init__(self) -> None:
        self.due: dict[Registration, set[int]] = {}
        """With the zones to report. With none, it is only the expert's homes or its loss."""
        self.flight: dict[Registration, set[int]] = {}
        self.number = self.tries = 0
        self.retry_at = -inf
        self.silent_since = inf


class Courier:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._mesh = host.agenda, mesh
        self._outboxes: dict[str, _Outbox] = {}
        self._number = host.random.getrandbits(40)

    def post(
        self, registration: Registration, keeper: str, zone: int | None, changed: bool
    ) -> None:
        outbox = self._outboxes.get(keeper)
        if outbox is None:
            outbox = self._outboxes[keeper] = _Outbox()
        zones = outbox.due.setdefault(registration, set())
        if zone is not None:
            zones.add(zone)
        if changed:
            registration.waiting.add(keeper)

    def post_zone(self, registration: Registration, zone: int, changed: bool = True) -> None:
        for keeper in self._mesh.directory.keepers(zone):
            self.post(registration, keeper, zone, changed)

    def post_whereabouts(self, registration: Registration) -> None:
        keepers = self._mesh.directory.keepers
        for keeper in dict.fromkeys([name for z in registration.shown for name in keepers(z)]):
            self.post(registration, keeper, None, True)

    def hurry(self, keeper: str) -> None:
        if (outbox := self._outboxes.get(keeper)) is not None:
            outbox.retry_at, outbox.silent_since = -inf, inf

    def given_up(self, keeper: str) -> bool:
        """If this hub was calm meanwhile, the keeper will not vouch without catching up."""
        outbox = self._outboxes.get(keeper)
        if outbox is None:
            return True
        return given_up(max(self._agenda.now - outbox.silent_since, self._mesh.absent_s(keeper)))

    def flush(self) -> None:
        now = self._agenda.now
        for keeper, outbox in list(self._outboxes.items()):
            if now >= outbox.retry_at:
                self._send(keeper, outbox)

    def on_delivered(self, keeper: str, delivered: Delivered) -> None:
        outbox = self._outboxes.get(keeper)
        if outbox is None or delivered.number not in (0, outbox.number):
            return
        if delivered.number:
            for registration in outbox.flight:
                if registration not in outbox.due:
                    registration.waiting.discard(keeper)
            outbox.flight = {}
        elif outbox.tries < 2:
            return  # a late answer to an earlier probe
        outbox.tries, outbox.silent_since = 0, inf
        self._send(keeper, outbox)

    def _pause_s(self, keeper: str) -> float:
        """Long only if the keeper's return would be noticed. It may never have had a break."""
        mesh = self._mesh
        if not self.given_up(keeper):
            return RETRY_S
        if mesh.calm.holds and keeper not in mesh.fellows:
            return SEARCH_S
        return REFRESH_S if mesh.calm.holds and mesh.absent_s(keeper) else 2 * RETRY_S

    def _send(self, keeper: str, outbox: _Outbox) -> None:
        now, card = self._agenda.now, self._mesh.directory.cards.get(keeper)
        if outbox.tries:
            for held in (outbox.due, outbox.flight):
                for forgotten in [r for r in held if now >= r.lost_at + LOST_MEMORY_S]:
                    del held[forgotten]
        if card is None or card.gone or not (outbox.due or outbox.flight):
            del self._outboxes[keeper]
            return
        outbox.tries += 1
        outbox.silent_since = min(outbox.silent_since, now)
        outbox.retry_at = now + self._pause_s(keeper)
        if outbox.tries > 1:  # only a probe, until it answers
            self._mesh.send(keeper, Deliver(0, []), stray=outbox.tries > 2)
            return
        for registration, unsent in outbox.flight.items():
            outbox.due.setdefault(registration, set()).update(unsent)
        outbox.flight, reports, size = {}, [], 0
        while outbox.due and size < _BATCH_BYTES:
            registration = next(iter(outbox.due))
            due = outbox.flight[registration] = outbox.due.pop(registration)
            zones = [(zone, registration.shown[zone]) for zone in sorted(due)]
            reports.append(_report(registration, zones, now))
            size += 50 + sum([len(offers) for _, offers in zones])
        self._number = outbox.number = self._number + 1
        self._mesh.send(keeper, Deliver(outbox.number, reports))


def _report(r: Registration, zones: list[tuple[int, Offers]], now: float) -> Report:
    memory_s = max(min(OFFER_MEMORY_S, r.lost_at + LOST_MEMORY_S - now), 0.0)
    present = r.lost_at == inf
    return Report(
        r.name, r.life, r.alias_key, r.version, r.homes, present, int(memory_s * 1000), zones
    )
