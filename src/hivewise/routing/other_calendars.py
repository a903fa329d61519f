"""A slot means one hour and kind of day only among nodes that date trips alike.

The city's way of dating them is the one that most boxes have, and hubs tell it to their phones. A
node that differs dates its questions that way, and offers no answer which it would change. Where
boxes are evenly split, each of their ways counts, and a date on which they differ is refused.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from typing import Final

from hivewise.model.calendar import Dating
from hivewise.model.context import Context
from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_LEADING, Hello
from hivewise.routing.neighbour import Neighbour

_A_TURN: Final = 100
_PAUSE_S: Final = 0.005
"""So many contexts are gone over at once, with this long between for questions."""


class OtherCalendars:
    def __init__(self, host: Host) -> None:
        self._agenda, self._model, self._dates = host.agenda, host.model, host.dates
        self._is_box = host.settings.kind == "fog"
        self._hubs: dict[Neighbour, Hello] = {}
        self._boxes = {} if host.dates is None else host.dates.boxes
        """As each was last heard. Those that are away only break a tie."""
        self._list = host.hubs
        self.own = None if host.dates is None else host.dates.own
        self.leading: tuple[Dating, ...] = ()
        """Empty if this node's own leads alone."""
        self.withheld: set[Context] = set()
        self.on_change: Callable[[list[Context]], None] = lambda contexts: None
        self._unreviewed: list[Context] = []
        if host.dates is not None:
            host.dates.follow(())

    def heard(self, link: Neighbour, is_hub: bool) -> bool:
        """After a link's greeting or its end. Returns whether `leading` has changed."""
        if self._dates is None or (link.member is None and link not in self._hubs):
            return False
        self._hubs.pop(link, None)
        if link.open and link.member is not None and link.hello and link.hello.dating:
            self._hubs[link] = link.hello
            if link.session.role == "fog":
                self._boxes[link.name] = link.hello.dating
        leading = self._leading(self._dates.own, is_hub)
        if leading == self.leading:
            return False
        self.leading = leading
        self._dates.follow(leading)
        if not self._unreviewed:
            self._agenda.at(self._agenda.now, self._go_over)
        self._unreviewed = list(self._model.estimates)
        return True

    def _leading(self, own: Dating, is_hub: bool) -> tuple[Dating, ...]:
        """Riders' phones have a say only where there is no box."""
        boxes = [hello for link, hello in self._hubs.items() if link.session.role == "fog"]
        votes = is_hub and (self._is_box or not boxes)
        hellos = boxes if boxes or (votes and self._is_box) else list(self._hubs.values())
        if votes:
            counts = Counter([own, *[hello.dating or own for hello in hellos]])
            absent = self._list.current.seat_of.keys() - {link.name for link in self._hubs}
            away = Counter([one for name, one in self._boxes.items() if name in absent])
            scores = {dating: (count, away[dating]) for dating, count in counts.items()}
            found = {dating for dating, score in scores.items() if score == max(scores.values())}
        elif hellos:
            found = {one for hello in hellos for one in hello.leading or [hello.dating or own]}
        else:
            return self.leading
        return () if found == {own} else tuple(sorted(found)[:MAX_LEADING])

    def withholds(self, context: Context) -> bool:
        """A large model takes seconds to go over, and no answer may wait for that."""
        if self._unreviewed and self._dates is not None:
            return self._dates.misleads(context)
        return context in self.withheld

    def review(self, contexts: Iterable[Context]) -> list[Context]:
        """Returns those that are now withheld and were not, or the other way round."""
        dates, withheld = self._dates, self.withheld
        if dates is None or not (self.leading or withheld):
            return []
        changed = [c for c in contexts if dates.misleads(c) != (c in withheld)]
        withheld.symmetric_difference_update(changed)
        return changed

    def _go_over(self) -> None:
        some, self._unreviewed = self._unreviewed[:_A_TURN], self._unreviewed[_A_TURN:]
        if self._unreviewed:
            self._agenda.at(self._agenda.now + _PAUSE_S, self._go_over)
        if changed := self.review(some):
            self.on_change(changed)
