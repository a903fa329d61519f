"""Finding a zone's keepers and bars with no link to them, and without saying who asks."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Final

from hivewise.model.context import Context
from hivewise.routing.far import FarTable
from hivewise.routing.interface import Host
from hivewise.routing.keeper import Keeper
from hivewise.routing.line import holds
from hivewise.routing.messages import MAX_FOUND, Confidences, Find, Found
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import Overlay
from hivewise.routing.recent import Recent

_HOPS: Final = 8
_MAX_WAITING: Final = 50_000
_QUIET_S: Final = 1.0
_ANSWER_S: Final = 0.3


class Finder:
    def __init__(self, host: Host, overlay: Overlay, far: FarTable, keeper: Keeper) -> None:
        self._city, self._random = host.city, host.random
        self._overlay, self._far, self._keeper = overlay, far, keeper
        self.waiting: Recent[Callable[[Found], object]] = Recent()

    def find(self, zone: int, contexts: Iterable[Context], done: Callable[[Found], None]) -> None:
        """The keepers' cards are heard, then `done` is called. Either message may be lost."""
        wanted = Confidences.of((context, 0) for context in contexts)
        self._pass_on(Find(self._random.getrandbits(48), zone, _HOPS, wanted), done, ())

    def on_find(self, neighbour: Neighbour, find: Find) -> None:
        if self._overlay.card is not None and find.zone in self._city.place_of:
            self._pass_on(find, partial(self._pass_back, neighbour), (neighbour.name,))

    def on_found(self, neighbour: Neighbour, found: Found) -> None:
        done = self.waiting.get(found.id)
        if done is not None:
            self.waiting.discard(found.id)
            found.wary_ms = self._overlay.reunions.across(neighbour, found.wary_ms)
            self._overlay.hear(found.keepers, neighbour, found.wary_ms)
            done(found)

    def _pass_back(self, neighbour: Neighbour, found: Found) -> None:
        found.wary_ms = self._overlay.reunions.across(neighbour, found.wary_ms)
        neighbour.cast(found)

    def _pass_on(self, find: Find, done: Callable[[Found], object], came: tuple[str, ...]) -> None:
        own, near = self._overlay.card, self._keeper.near
        if own is not None and find.zone in self._keeper.zones:
            keepers = [own, *(hub for hub in self._overlay.fellows() if holds(hub.span, find.zone))]
            bars = ((context, near.bar(context)) for context, _ in find.contexts.pairs())
            raised = Confidences.of(bar for bar in bars if bar[1])
            done(Found(find.id, keepers[:MAX_FOUND], raised, self._overlay.wary_ms(keepers)))
            return
        if not find.hops_left or self.waiting.get(find.id) or len(self.waiting) > _MAX_WAITING:
            return
        hub = self._far.keeper(find.id, find.zone, came)
        if hub is None and (way := self._far.relay(find.zone, came)) is not None:
            hub = way[0]
        if hub is not None:
            self.waiting.new[find.id] = done
            hub.cast(Find(find.id, find.zone, find.hops_left - 1, find.contexts))
            self._watch(hub, relayed=bool(came))

    def _watch(self, hub: Neighbour, relayed: bool) -> None:
        """A dead hop must be noticed, not tried for ever. A relay first waits for the answer."""
        agenda = self._overlay.agenda
        if hub.heard_at < agenda.now - _QUIET_S:
            if relayed:
                agenda.at(agenda.now + _ANSWER_S, partial(self._watch, hub, relayed=False))
            else:
                hub.probe()
