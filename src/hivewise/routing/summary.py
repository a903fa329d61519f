"""This node's own offers, zone by zone, and how far its agents have got with them."""

from collections.abc import Iterable, Iterator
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

CONTEXTS_A_TURN: Final = 4000
_MESSAGE_BYTES: Final = 1 << 16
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
        "_host",
        "_off_map",
        "detours",
        "expert_in",
        "homes",
        "incarnation",
        "moved_at",
        "offers",
        "rest_until",
        "stamp",
        "stamps",
        "unoffered", "version",
    )  # fmt: skip

    def __init__(self, host: Host) -> None:
        self._host = host
        self._off_map: set[Context] = set()
        """Published for roads that this router's map lacks. A later map may have them."""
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
        self.unoffered: Iterator[list[Context]] | None = None
        """A large model's contexts, in parts that are to be published a turn apart."""
        if len(host.model.estimates) > CONTEXTS_A_TURN:
            self.unoffered = self._by_zone(list(host.model.estimates))
        else:
            self.published(host.model.estimates)

    def _by_zone(self, contexts: list[Context]) -> Iterator[list[Context]]:
        """Each publication packs its zones whole. Sorting takes turns too, with empty parts."""
        zones: dict[int, list[Context]] = {}
        for start in range(0, len(contexts), CONTEXTS_A_TURN):
            for context in contexts[start : start + CONTEXTS_A_TURN]:
                zone = self._host.city.zone_of.get(context >> SLOT_BITS) or 0
                zones.setdefault(zone, []).append(context)
            yield []
        part: list[Context] = []
        for some in zones.values():
            part += some
            if len(part) >= CONTEXTS_A_TURN:
                yield part
                part = []
        yield part

    def published(self, contexts: Iterable[Context]) -> list[int]:
        """Returns the zones that changed."""
        changed: dict[int, dict[Context, int]] = {}
        estimates, city = self._host.model.estimates, self._host.city
        for context in contexts:
            segment, estimate = context >> SLOT_BITS, estimates.get(context)
            if (zone := city.zone_of.get(segment)) is None:
                if estimate is not None:
                    self._off_map.add(context)
                if segment not in city.retired:
                    continue
                zone, estimate = city.retired[segment].zone, None
            if zone not in changed:
                changed[zone] = unpack(self.offers.get(zone, b""))
            changed[zone][context] = round(estimate.confidence * 1000) if estimate else 0
        self.stamp += bool(changed)
        for zone, offers in changed.items():
            self.offers[zone] = pack([offer for offer in offers.items() if offer[1]])
            self.stamps[zone] = self.stamp
        if changed:
            self.rest_until = -inf
        return list(changed)

    def follow_map(self, retired_in: set[int]) -> list[int]:
        """Given the zones in which roads have been retired. Returns the zones that changed."""
        zone_of, waiting, self._off_map = self._host.city.zone_of, self._off_map, set()
        offered = [c for zone in retired_in for c in unpack(self.offers.get(zone, b""))]
        retired = [context for context in offered if context >> SLOT_BITS not in zone_of]
        return self.published(sorted([*waiting, *retired]))

    def parts(self, zones: Iterable[int]) -> list[list[ZoneOffers]]:
        parts: list[list[ZoneOffers]] = [[]]
        size = 0
        for zone in zones:
            if size > _MESSAGE_BYTES:
                parts.append([])
                size = 0
            parts[-1].append((zone, self.stamps[zone], self.offers[zone]))
            size += len(self.offers[zone])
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
        offered = {z: sum(unpack(self.offers[z]).values()) for z in zones}
        weights = [(offered[z] + _DETOUR_WEIGHT * self.detours.get(z, 0), z) for z in zones]
        return [(z, weight) for weight, z in sorted(weights, reverse=True)[:MAX_ADVISED_ZONES]]
