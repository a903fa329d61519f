"""A phone's summary, as the home that is its agent holds it."""

from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.messages import Offers, Report
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.packing import Ranks, above, unpack_slots
from hivewise.routing.params import LOST_MEMORY_S, OFFER_MEMORY_S

UNKNOWN: Final = b"\0"
"""Stands for what another agent has shown, until this one has checked the zone."""


class ZoneCutOffs:
    """As one keeper gave them. They may hold offers back until `REST_S` after `as_of`."""

    __slots__ = ("as_of", "has_let_in", "keeper", "ranks", "version")

    def __init__(self) -> None:
        self.version = 0
        self.ranks: dict[int, dict[int, int]] = {}
        """By segment and slot."""
        self.keeper, self.as_of = -1, -inf
        self.has_let_in = False
        """Whether a phone has since become an expert here, which will have raised some."""

    def amended(self, base: int, version: int, changes: Ranks) -> "ZoneCutOffs":
        """A copy, since phones' offers have yet to be held to it."""
        new = ZoneCutOffs()
        new.version, new.ranks = version, self.ranks.copy() if base == self.version else {}
        for segment, packed in changes:
            had, slots = new.ranks.get(segment), unpack_slots(packed)
            new.ranks[segment] = slots if had is None else had | slots
        return new


class Registration:
    __slots__ = (
        "acked", "address", "alias_key", "changed_at", "check_at", "cut_offs", "homes",
        "incarnation", "link", "lost_at", "name", "nudge", "offers", "recalled", "refreshed",
        "rests_until", "shown", "stamps", "unchecked", "version", "waiting",
    )  # fmt: skip

    def __init__(self, name: str, alias_key: bytes, incarnation: int) -> None:
        self.name, self.alias_key, self.incarnation = name, alias_key, incarnation
        self.link: Neighbour | None = None
        """None for the hub's own summary."""
        self.version = 0
        self.homes: list[str] = []
        self.lost_at = inf
        self.offers: dict[int, Offers] = {}
        self.stamps: dict[int, int] = {}
        self.cut_offs: dict[int, ZoneCutOffs] = {}
        """Those that its offers were last held to."""
        self.shown: dict[int, Offers] = {}
        """What keepers are told: the offers above their cut-offs, in each zone that had any."""
        self.changed_at = -inf
        """When it last published in a zone where it is an expert."""
        self.refreshed: dict[int, int] = {}
        """The version at each zone's last refresh."""
        self.waiting: set[int] = set()
        """The keepers that have yet to acknowledge a change."""
        self.unchecked: set[int] = set()
        self.check_at = inf
        """When it is next to be given a rest, if it is no expert and has kept its link."""
        self.acked: list[int] = []
        """Where it was last told that it is an expert, unless it has sent more since."""
        self.rests_until = -inf
        self.address: Address | None = None
        """From which it last called or nudged, if it was given a rest."""
        self.nudge = 0
        """The number of its latest nudge. No earlier one counts."""
        self.recalled = False
        """Whether it has been nudged in that rest."""

    def above_cut_offs(self, zone: int) -> Offers:
        offers, cut_offs = self.offers[zone], self.cut_offs.get(zone)
        return offers if cut_offs is None else above(offers, self.incarnation, cut_offs.ranks)

    def report(self, zones: list[int], now: float) -> Report:
        memory_s = max(min(OFFER_MEMORY_S, self.lost_at + LOST_MEMORY_S - now), 0.0)
        offers = [(zone, self.stamps.get(zone, 0), self.shown[zone]) for zone in zones]
        return Report(
            self.name, self.incarnation, self.alias_key, self.version, self.homes,
            self.lost_at == inf, int(memory_s * 1000), offers,
        )  # fmt: skip
