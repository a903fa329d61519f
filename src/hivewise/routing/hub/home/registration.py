"""A phone's summary, as the home that is its agent holds it."""

from math import inf

from hivewise.model.citymap import CityMap
from hivewise.routing.messages import Offers, Report, ZoneOffers, pack, unpack
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import LOST_MEMORY_S, OFFER_MEMORY_S


class Registration:
    __slots__ = (
        "alias_key", "as_sent", "check_at", "checked_at", "cut_offs", "homes", "incarnation",
        "link", "lost_at", "name", "offers", "round_at", "shown", "stamps", "unchecked", "version",
        "waiting",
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
        self.as_sent: dict[int, Offers] | None = None
        """By the phone's own zones, if it has another map."""
        self.cut_offs: dict[int, Offers] = {}
        self.shown: dict[int, Offers] = {}
        """What keepers are told: the offers above their cut-offs, in each zone that had any."""
        self.waiting: set[int] = set()
        """The keepers that have yet to acknowledge a change."""
        self.unchecked: set[int] = set()
        self.checked_at = self.round_at = -inf
        """When the latest round of checks to have ended began, and when the latest began."""
        self.check_at = inf

    def place(self, zones: list[ZoneOffers], city: CityMap) -> list[ZoneOffers]:
        """Sorts the changes of a phone with another map into the hubs' zones."""
        as_sent = self.as_sent = self.as_sent or {}
        stamp, touched = 0, dict[int, list[tuple[int, int]]]()
        for theirs, their_stamp, offers in zones:
            for context in unpack(as_sent.get(theirs, b"") + offers):
                if (zone := city.zone_of.get(context >> 8)) is not None:
                    touched[zone] = []
            as_sent[theirs], stamp = offers, max(stamp, their_stamp)
        for offer in unpack(b"".join(as_sent.values())).items() if touched else ():
            if (found := touched.get(city.zone_of.get(offer[0] >> 8, -1))) is not None:
                found.append(offer)
        return [(zone, stamp, pack(offers)) for zone, offers in touched.items()]

    def report(self, zones: list[int], now: float) -> Report:
        memory_s = max(min(OFFER_MEMORY_S, self.lost_at + LOST_MEMORY_S - now), 0.0)
        offers = [(zone, self.stamps.get(zone, 0), self.shown[zone]) for zone in zones]
        return Report(
            self.name, self.incarnation, self.alias_key, self.version, self.homes,
            self.lost_at == inf, int(memory_s * 1000), offers,
        )  # fmt: skip
