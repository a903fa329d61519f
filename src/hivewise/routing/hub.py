"""This node as a hub: taking a place, sizing its stretch, recruiting help and stepping down.

A stretch grows at once but is advertised as served only once experts have had time to send their
offers. It shrinks late, so that whoever takes over has someone to catch up from. A newcomer
displaces nobody until it serves, so its experts can link to it at their leisure.
"""

from collections.abc import Iterable
from heapq import nlargest
from itertools import islice
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.citymap import LINE
from hivewise.routing import line
from hivewise.routing.interface import Host
from hivewise.routing.keeper import Keeper
from hivewise.routing.line import NOTHING, NOWHERE, Reach
from hivewise.routing.load import Load
from hivewise.routing.messages import Apply, Card, Recruit, Role
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import Overlay

SETTLE_S: Final = 1.5
LINGER_S: Final = 5.0
_GATHER_S: Final = 6.0
"""The longest that a newcomer waits for the experts that its fellows have named."""
_STRAGGLERS: Final = 0.02
_LOOK_AROUND_S: Final = 0.7
_OVERLOADED: Final = 0.95
"""Well above where senders start to spill: every phone must then link to the helper."""
_UNDERUSED: Final = 0.15
_STEP_DOWN_S: Final = 20.0
_HOPE_S: Final = 40.0
_MAX_KEEPERS: Final = 12
_CROWD: Final = 40
"""A hub that shares zones with more than this stops lingering, or every newcomer would dial it."""
_WHOLE_VIEW: Final = 64
"""With more hubs than this in view, there are probably others out of it."""


class Hub:
    def __init__(self, host: Host, overlay: Overlay, keeper: Keeper, load: Load) -> None:
        self._agenda, self._city, self._settings = host.agenda, host.city, host.settings
        self._random = host.random
        self._overlay, self._keeper, self._load = overlay, keeper, load
        self._life = host.random.getrandbits(32)
        self._target = self._served = NOWHERE
        """What it should serve, and what it says that it does."""
        self._claimed = NOWHERE
        """What it says that it holds offers for."""
        self._slice: Reach | None = None
        self._since = self._changed_at = self._calm_at = self._needed_at = self._recruit_at = -inf
        self._widened_at = self._uncrowded_at = -inf
        self._met_fog = False
        self._view: tuple[int, int] | None = None
        self._given: list[tuple[int, float]] = []

    @property
    def _wanted(self) -> Reach:
        """What it should hold offers for."""
        return line.with_spare(self._target) if self._settings.kind == "fog" else self._target

    @property
    def steady(self) -> bool:
        return self.serving and self._claimed == self._wanted

    @property
    def serving(self) -> bool:
        return self._view is not None and self._served == self._target

    def begin(self, place: int, width: int = 0) -> None:
        overlay, settings = self._overlay, self._settings
        if overlay.card is not None or not overlay.willing or settings.address is None:
            return
        role: Role = "fog" if settings.kind == "fog" else "helper" if width else "volunteer"
        self._slice = Reach(width // 2, width // 2) if role == "helper" else None
        self._since = self._calm_at = self._needed_at = self._agenda.now
        self._view = None
        self._met_fog = any(hub.role == "fog" for hub in overlay.present_cards())
        if overlay.born_at is None:
            overlay.network, overlay.born_at = self._life, self._agenda.now
        identity = settings.name, self._life, settings.address, settings.capacity
        overlay.card = Card(*identity, role, place % LINE, NOTHING, NOTHING)
        overlay.announce()

    def step_down(self) -> None:
        """Leave the line at once, and the zones once the neighbours have taken them over."""
        card = self._overlay.card
        if card is not None and card.role != "fog" and self._slice != NOWHERE:
            self._slice = NOWHERE
            self._overlay.card = replace(card, role="helper", retiring=True)
            self._overlay.announce()

    def tick(self, busy_zone: int | None) -> None:
        overlay, now = self._overlay, self._agenda.now
        card = overlay.card
        if card is None or self._looking_around():
            return
        absent = sum(hub.absent(now) for hub in overlay.suspects.values() if hub.card)
        if self._view != (overlay.changes, absent):
            self._view = overlay.changes, absent
            if card.role != "fog" and self._relieved(card):
                self.step_down()
                card = overlay.card or card
            self._aim(self._slice or self._reach(card))
        if now - self._changed_at > SETTLE_S and not self._gathering():
            self._served = self._target
        if self._claimed == self._wanted or len(overlay.fellows()) <= _CROWD:
            self._uncrowded_at = now
        if now - self._changed_at > LINGER_S or now - self._uncrowded_at > SETTLE_S:
            self._claimed = self._wanted
        self._declare(card)
        if overlay.card is not None and now >= self._recruit_at:
            self._recruit_at = now + 0.5
            self._review(overlay.card, busy_zone)

    def on_apply(self, applicant: Neighbour, _: Apply) -> None:
        card, now = self._overlay.card, self._agenda.now
        if card is None:
            return
        self._given = [given for given in self._given[-_WHOLE_VIEW:] if now - given[1] < 5.0]
        hubs = islice(self._overlay.hubs.values(), 4 * _WHOLE_VIEW)
        cards = [card, *(hub.card for hub in hubs if hub.card and not hub.absent(now))]
        places = {hub.place for hub in cards if hub.role == "fog"}
        places.update(place for place, _ in self._given)
        if 0 < len(places) < _WHOLE_VIEW:
            place = self._jitter(line.emptiest_place(list(places)))
        else:
            place = self._random.randrange(LINE)
        self._given.append((place, now))
        applicant.send(Recruit(place, 0))

    def on_recruit(self, hub: Neighbour, recruit: Recruit) -> None:
        if hub.card is not None:
            self.begin(recruit.place, recruit.width)

    def _jitter(self, place: int) -> int:
        """Two hubs must not share a place, even when both were sent to the same gap."""
        return (place + self._random.randrange(1 << 20)) % LINE

    def _looking_around(self) -> bool:
        """A newcomer that has met few hubs would claim far too much."""
        age_s = self._agenda.now - self._since
        if self._view is not None or self._slice is not None:
            return False
        return age_s < _LOOK_AROUND_S or (age_s < 2.0 and bool(self._overlay.endpoint.dialling))

    def _reach(self, card: Card) -> Reach:
        hubs = self._overlay.present_cards()
        reach = line.fair_reach(card, hubs)
        serving = [hub for hub in hubs if hub.serves != NOTHING]
        if len(serving) == len(hubs) or len(self._overlay.fellows()) > _CROWD:
            return reach
        return reach.union(self._served.within(line.fair_reach(card, serving)))

    def _gathering(self) -> bool:
        new = self._served == NOWHERE and self._agenda.now - self._since < _GATHER_S
        return new and self._keeper.near.unmatched_share() > _STRAGGLERS

    def _aim(self, target: Reach) -> None:
        if target != self._target:
            if self._served != NOWHERE and target.width > self._target.width:
                self._widened_at = self._agenda.now
            self._target, self._changed_at = target, self._agenda.now
            self._claimed = self._claimed.union(self._wanted)
            self._served = self._served.within(target)

    def _declare(self, card: Card) -> None:
        span = self._claimed.span(card.place, self._city)
        serves = self._served.span(card.place, self._city)
        retired = self._slice == self._claimed == NOWHERE
        if retired or (span, serves) != (card.span, card.serves):
            self._keeper.keep(span, serves)
            self._overlay.card = None if retired else replace(card, span=span, serves=serves)
            self._overlay.announce()

    def _review(self, card: Card, busy_zone: int | None) -> None:
        now = self._agenda.now
        usage = self._load.demand(now) / card.capacity
        if usage < _OVERLOADED or self._congested():
            self._calm_at = now
        if usage > _UNDERUSED:
            self._needed_at = now
        wide = card.role != "helper" and self._target.width > line.WIDEST // line.KEEPERS
        if now - self._calm_at > 0.9:
            self._recruit_helper(card, usage, busy_zone)
        elif wide and now - self._changed_at > 0.3 and not self._hopeful(card):
            members = [hub for hub in self._overlay.present_cards() if hub.role != "helper"]
            place = line.place_to_fill(card.place, [hub.place for hub in members])
            if place is not None and (phone := self._pick_phone()) is not None:
                phone.send(Recruit(self._jitter(place), 0))
                self._recruit_at = now + 1.0
        if card.role != "fog" and now - self._needed_at > _STEP_DOWN_S and self._surplus(card):
            self.step_down()

    def _congested(self) -> bool:
        """Demand then comes in bursts, and a helper would cost every phone one more handshake."""
        overlay = self._overlay
        return overlay.calls.held_back or any(hub.swamped for hub in overlay.hubs.values())

    def _hopeful(self, card: Card) -> bool:
        """A fog box can carry a lost neighbour's zones for a while, and it may well come back.

        Any hub that has been turned away may have more neighbours than it can see.
        """
        if self._overlay.calls.held_back:
            return True
        return card.role == "fog" and self._agenda.now - self._widened_at < _HOPE_S

    def _relieved(self, card: Card) -> bool:
        """Whether fog boxes have turned up to do what this phone volunteered for."""
        boxes = [hub for hub in self._overlay.present_cards() if hub.role == "fog"]
        if card.role == "helper":
            return bool(boxes) and not self._met_fog
        return _covered(card, boxes)

    def _recruit_helper(self, card: Card, usage: float, zone: int | None) -> None:
        """A helper joins the keepers of a slice that it can carry, and displaces nobody."""
        if zone is None or zone not in self._keeper.zones:
            return
        keepers = 1 + sum(line.holds(hub.serves, zone) for hub in self._overlay.present_cards())
        if keepers < _MAX_KEEPERS and (phone := self._pick_phone()) is not None:
            share = min(1.0, 1.5 * phone.capacity / (usage * card.capacity))
            width = max(int(min(self._target.width, line.WIDEST) * share), 2)
            phone.send(Recruit(self._city.place_of[zone], width))
            self._recruit_at = self._agenda.now + SETTLE_S + 1.0

    def _pick_phone(self) -> Neighbour | None:
        """One of the strongest and longest-lived: not always the first, as others recruit too."""
        able = (
            n
            for n in self._overlay.neighbours.values()
            if n.willing and n.card is None and n.suspect_since is None
        )
        strongest = nlargest(3, able, key=lambda n: (n.capacity, -n.opened_at))
        return self._random.choice(strongest) if strongest else None

    def _surplus(self, card: Card) -> bool:
        """Only stronger hubs are counted on, so that neighbours never step down for each other."""
        if card.role == "helper":
            return not self._overlay.stranded()
        stronger = (
            hub
            for hub in self._overlay.present_cards()
            if hub.role == "fog"
            or (hub.role == "volunteer" and (hub.capacity, hub.name) > (card.capacity, card.name))
        )
        return _covered(card, stronger)


def _covered(card: Card, others: Iterable[Card]) -> bool:
    """Whether these hubs could keep this one's place with no stretch too wide."""
    return line.widest_around(card.place, [hub.place for hub in others]) < line.WIDEST
