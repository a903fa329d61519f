"""Hivewise with one part taken out or changed, each as a few patches to the shipped routing.

A patch holds for its whole process, so every run needs a fresh one. Real nodes import this module.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from typing import Final, NamedTuple

from hivewise.model import citymap
from hivewise.routing import choice, gossip, joining, line, near, neighbour
from hivewise.routing.call import Call, spare_ms
from hivewise.routing.far import FarTable
from hivewise.routing.hub import Hub
from hivewise.routing.interface import Host
from hivewise.routing.keeper import Keeper
from hivewise.routing.messages import Card, Reply
from hivewise.routing.near import NearTable
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.peer import Peer
from hivewise.routing.queries import Queries
from hivewise.routing.search import Search
from hivewise.routing.tending import Tending

Patch = tuple[object, str, object]

_keeper, _relay, _guess, _begin = FarTable.keeper, FarTable.relay, FarTable.guess, Hub.begin
_on_timer, _heard_hub, _feedback = Queries._on_timer, Queries._heard_hub, Neighbour.feedback
_take = Keeper._take


class Variant(NamedTuple):
    patches: tuple[Patch, ...] = ()
    later: tuple[Patch, ...] = ()
    """Applied once the network has settled. This and the next two need the simulator."""
    spoil: Callable[[Peer], None] | None = None
    """Done to every node once the network has settled."""
    sick: bool = False
    """Whether a fifth of the fog boxes turn slow and lossy for the middle third of the run."""


def _nothing(*_: object) -> None:
    """Stands in for a method that is taken out."""


def _barred(far: FarTable, visited: Container[str]) -> Container[str]:
    """A phone must stay linked to its own zones' keepers, but it routes by three hubs only."""
    overlay = far._overlay
    if overlay.card is not None:
        return visited
    own = sum(overlay.settings.name.encode())
    hubs = sorted(overlay.present_hubs(), key=lambda hub: hash((own, hub.salt)))
    return {hub.name for rank, hub in enumerate(hubs) if rank >= 3 or hub.name in visited}


def _mislead(peer: Peer) -> None:
    """For every zone, trust the hubs that lie far from it and write off those that lie near."""
    far = peer.far
    hubs: list[Card] = peer.overlay.present_cards()
    for zone in far._city.zones:
        ranked = sorted(hubs, key=lambda card: _guess(far, card, zone))
        far._learnt[zone] = {
            card.name: (1.0 if rank < len(ranked) / 4 else 0.3, far._agenda.now)
            for rank, card in enumerate(ranked)
        }


def _second_copy(at_try: int) -> Variant:
    """The asker also sends the query to another keeper when the first stays silent."""

    def on_timer(self: Queries, search: Search) -> None:
        _on_timer(self, search)
        if not (callable(search.origin) and search.ways == 1 and search.calls and search.hops_left):
            return
        call = search.calls[0]
        if call.tries == at_try and call.to.heard_at <= call.sent_at and not call.promised:
            hub = self._far.keeper(search.context, search.zone, search.visited)
            if hub is not None and spare_ms(hub, search.deadline - self._agenda.now) >= 0:
                self._forward(search, hub, 1.0, "is a second copy")

    def heard_hub(self: Queries, search: Search, call: Call, reply: Reply) -> None:
        if reply.answer is not None or not search.calls:  # else the other copy may do better
            _heard_hub(self, search, call, reply)

    return Variant(((Queries, "_on_timer", on_timer), (Queries, "_heard_hub", heard_hub)))


def _begin_at_home(hub: Hub, place: int, width: int = 0) -> None:
    zones = Counter(hub._city.zone_of[context >> 8] for context in hub._keeper._model.estimates)
    if hub._settings.kind == "fog" and zones:
        place = hub._jitter(hub._city.place_of[zones.most_common(1)[0][0]])
    _begin(hub, place, width)


def _take_own(keeper: Keeper, name: str, offers: Iterable[tuple[int, int]]) -> None:
    if name == keeper._name:
        _take(keeper, name, offers)


def _set(*patches: Patch) -> Variant:
    return Variant(patches)


_NO_FEEDBACK: Final = (
    (Neighbour, "feedback", lambda self, now, fault: _feedback(self, now, 0.0)),
    (FarTable, "feedback", _nothing),
    (NearTable, "lower", _nothing),
)

VARIANTS: Final[dict[str, Variant]] = {
    "shipped": Variant(),
    "no-guess": _set(
        (FarTable, "guess", lambda *_: 0.5),
        (FarTable, "candidates", lambda far, *_: far._overlay.hubs.values()),
    ),
    "wrong-tables": Variant(spoil=_mislead),
    "three-links": _set(
        (joining, "FEW_HUBS", 0),
        (Tending, "note_asking", _nothing),
        (FarTable, "keeper", lambda far, c, zone, seen: _keeper(far, c, zone, _barred(far, seen))),
        (FarTable, "relay", lambda far, zone, seen: _relay(far, zone, _barred(far, seen))),
    ),
    "thin-hubs": _set((gossip, "FAR_PER_OCTAVE", 1)),
    "no-feedback": Variant(_NO_FEEDBACK),
    "sick-hubs": Variant(sick=True),
    "no-summaries": Variant(later=((Keeper, "_take", _take_own),)),
    "frozen": Variant(
        later=(*_NO_FEEDBACK, (NearTable, "offer", _nothing), (NearTable, "part", _nothing))
    ),
    "no-helpers": _set((Hub, "_recruit_helper", _nothing)),
    "no-spill": _set((neighbour, "_SPILL_FROM", 1000), (neighbour, "_SPILL_ALL", 1001)),
    "no-spread": _set((choice, "SPREAD", 1.0), (choice, "_SPREAD_UNDER_LOAD", 1.0)),
    "no-merging": _set((Queries, "_follow", _nothing), (Queries, "_gather", _nothing)),
    "no-gathering": _set((Queries, "_gather", _nothing)),
    "second-copy": _second_copy(at_try=2),
    "late-second-copy": _second_copy(at_try=3),
    "home-places": _set((Hub, "begin", _begin_at_home)),
    "zones-250": _set((citymap, "ZONE_M", 250)),
    **{f"keepers-{n}": _set((line, "KEEPERS", n)) for n in (2, 4)},
    **{f"experts-{n}": _set((near, "EXPERTS", n)) for n in (1, 2, 8)},
}


def apply(patches: tuple[Patch, ...]) -> None:
    for owner, name, value in patches:
        getattr(owner, name)  # a part that has been renamed must fail here, not run unpatched
        setattr(owner, name, value)


@dataclass(frozen=True)
class Ablated:
    """A router that can be sent to a real node: `Ablated(("no-guess", "three-links"))`."""

    names: tuple[str, ...]

    def patch(self) -> None:
        for name in self.names:
            apply(VARIANTS[name].patches)

    def __call__(self, host: Host) -> Peer:
        self.patch()
        return Peer(host)
