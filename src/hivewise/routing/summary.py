"""This node's own offers, zone by zone, and how far its agents have got with them."""

from collections.abc import Iterable
from hashlib import blake2b
from math import inf
from typing import Final

from hivewise.model.context import SLOT_BITS, Context
from hivewise.routing.interface import Host
from hivewise.routing.messages import (
    MAX_ADVISED_ZONES,
    Offers,
    Summary,
    SummaryAck,
    ZoneOffers,
    pack,
    unpack,
)
from hivewise.routing.packing import CONFIDENCE, confidences, mark_of, marked

_MESSAGE_BYTES: Final = 1 << 16
_MESSAGE_ROADS: Final = 128
"""A hub with another map looks for each road of a message before it replies to anyone."""
_DETOUR_WEIGHT: Final = 5000
"""An ask that came by way of a home weighs as much as a few contexts do."""
_NUDGES: Final = 10
"""So many of the shortest keep-alive periods fill a rest."""


def rest_tokens(incarnation: int, ack: SummaryAck) -> list[int]:
    """One for each nudge of a rest. They name the phone to its agent alone, and none is 0."""
    words = [b"%d %d %d %d" % (incarnation, ack.version, ack.rest_ms, n) for n in range(_NUDGES)]
    return [int.from_bytes(blake2b(word, digest_size=8).digest()) | 1 for word in words]


class OwnSummary:
    __slots__ = (
        "_city",
        "_model",
        "_withheld",
        "detours",
        "expert_in",
        "homes",
        "incarnation",
        "moved_at",
        "offers",
        "rest_until",
        "stamp",
        "stamps",
        "version",
    )  # fmt: skip

    def __init__(self, host: Host, withheld: set[Context]) -> None:
        self._city, self._model = host.city, host.model
        self._withheld = withheld
        """Published, but not offered, since the city would date their trips otherwise."""
        self.incarnation = self.stamp = host.random.getrandbits(47)
        self.stamps: dict[int, int] = {}
        """`stamp` as of each zone's latest publication. A change ends the leases on the zone."""
        self.version = 0
        self.homes: list[str] = []
        self.moved_at = -inf
        """When its agents were last told of other homes. Each time, they tell every keeper."""
        self.offers: dict[int, Offers] = {}
        """A zone stays, empty, after its last offer is withdrawn."""
        self.expert_in: list[int] | None = None
        """Where its offers are among the best, once an agent has said."""
        self.rest_until = inf
        """Until when it needs no agent."""
        self.detours: dict[int, int] = {}
        """For each zone, how many asks have lately come by way of a home."""
        self.published(host.model.estimates)

    def published(self, contexts: Iterable[Context]) -> list[int]:
        """Returns the zones that changed."""
        changed: dict[int, dict[Context, int]] = {}
        estimates, zone_of = self._model.estimates, self._city.zone_of
        for context in contexts:
            if (zone := zone_of.get(context >> SLOT_BITS)) is not None:
                if zone not in changed:
                    changed[zone] = unpack(self.offers.get(zone, b""))
                estimate = None if context in self._withheld else estimates.get(context)
                confidence = round(estimate.confidence * 1000) if estimate else 0
                mark = mark_of(self._city.segments[context >> SLOT_BITS].length_m)
                changed[zone][context] = marked(confidence, mark)
        self.stamp += bool(changed)
        for zone, offers in changed.items():
            self.offers[zone] = pack([offer for offer in offers.items() if offer[1] & CONFIDENCE])
            self.stamps[zone] = self.stamp
        if changed:
            self.rest_until = -inf
        return list(changed)

    def parts(self, zones: Iterable[int], other_map: bool = False) -> list[list[ZoneOffers]]:
        parts: list[list[ZoneOffers]] = [[]]
        size = roads = 0
        for zone in zones:
            if size > _MESSAGE_BYTES or roads > _MESSAGE_ROADS:
                parts.append([])
                size = roads = 0
            parts[-1].append((zone, self.stamps[zone], self.offers[zone]))
            size += len(self.offers[zone])
            if other_map:
                roads += len({context >> SLOT_BITS for context in unpack(self.offers[zone])})
        return parts

    def message(self, part: list[ZoneOffers], base: int, first: bool) -> Summary:
        """The next version. `first` is for an agent that has just been appointed."""
        self.version += 1
        shown = (self.expert_in or []) if first else []
        return Summary(self.incarnation, self.version, self.homes, part, base, shown)

    def stands(self, ack: SummaryAck, now: float) -> None:
        self.expert_in = ack.zones
        self.rest_until = now + ack.rest_ms / 1000 if ack.rest_ms else -inf

    def weights(self) -> list[tuple[int, int]]:
        """How much it matters to have a home that keeps each zone."""
        zones = self.offers.keys() & (self.expert_in or self.offers)
        offered = {z: sum(confidences(self.offers[z]).values()) for z in zones}
        weights = [(offered[z] + _DETOUR_WEIGHT * self.detours.get(z, 0), z) for z in zones]
        return [(z, weight) for weight, z in sorted(weights, reverse=True)[:MAX_ADVISED_ZONES]]
