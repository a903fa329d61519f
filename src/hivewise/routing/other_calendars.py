"""A slot means one hour and kind of day only among nodes that date trips alike.

The city dates each moment as most boxes do, and hubs tell that to their phones. A node that differs
dates its questions that way, and offers no answer which it would change. A date on which boxes are
evenly split is refused. A volunteer that loses the boxes goes by their last word, or by a
later one that another remembers.
"""

from collections.abc import Callable, Iterable
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import Dating
from hivewise.model.context import Context
from hivewise.routing.interface import Dates, Host
from hivewise.routing.messages import MAX_LEADING, Hello, in_ms
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import FULL_MESH, GRACE_S

_A_TURN: Final = 100
_PAUSE_S: Final = 0.005
"""So many contexts are gone over at once, with this long between for questions."""

# How a node came by the boxes' result
_UNHEARD: Final = 0
_REMEMBERED: Final = 1
_LINKED: Final = 2

_LATER_S: Final = GRACE_S
"""One word must be this much later to replace another, as a greeting may be so long on its way."""


class OtherCalendars:
    def __init__(self, host: Host) -> None:
        self._agenda, self._model, self._dates = host.agenda, host.model, host.dates
        self._is_box = host.settings.kind == "fog"
        self._hubs: dict[Neighbour, Hello] = {}
        self._list = host.hubs
        self._met: set[str] = set()
        """The boxes that have greeted this router. Any other's vote may be out of date."""
        self.leading: tuple[Dating, ...] = ()
        """Empty if this node's own leads alone."""
        self._from_boxes = _UNHEARD
        self._last_word: set[Dating] = set()
        self._last_word_list = 0
        """The boxes' latest result, and the list then. A later list may have retired them."""
        self._sources: list[Neighbour] = []
        self._earlier_source_at = -inf
        """The boxes that it has that word from, and when any other source last vouched for it."""
        self._word_at_of: dict[Neighbour, float] = {}
        self.withheld: set[Context] = set()
        self.on_change: Callable[[list[Context]], None] = lambda contexts: None
        self._unreviewed: dict[Context, None] = {}
        if host.dates is not None:
            host.dates.follow(())
        self.recount(self._is_box)

    def tell(self, hello: Hello) -> None:
        """For a hub's greeting."""
        if (dates := self._dates) is not None:
            hello.dating, hello.leading, hello.clock = dates.own, self.leading, dates.clock()
            if self._from_boxes != _UNHEARD:  # after a pause, its links to boxes only seem open
                age_s = self._agenda.now - self._word_at()
                hello.from_boxes = self._from_boxes if age_s < _LATER_S else _REMEMBERED
                hello.word_ms = in_ms(age_s)

    def heard(self, link: Neighbour, is_hub: bool) -> bool:
        """After a link's greeting or its end. Returns whether this node's greeting has changed."""
        if self._dates is None:
            return False
        if self._has_stopped_relaying(link, self._dates):
            self._dates.forget(link.name)
        elif link.member is None and link not in self._hubs:
            return False
        self._hubs.pop(link, None)
        self._word_at_of.pop(link, None)
        if link.open and link.member is not None and link.hello and link.hello.dating:
            hello = self._hubs[link] = _in_known_names(link.hello, self._dates)
            self._word_at_of[link] = self._agenda.now - self._agenda.waited_s - hello.word_ms / 1000
            if hello.dating and self._is_box and link.session.role == "fog":
                self._dates.note(link.name, hello.dating)
                self._met.add(link.name)
        return self.recount(is_hub)

    def _has_stopped_relaying(self, link: Neighbour, dates: Dates) -> bool:
        """Such a relay is not away, and a leaf's greeting cannot renew its vote."""
        is_leaf = link.open and link.hello is not None and link.member is None
        return is_leaf and link.session.role != "fog" and link.name in dates.boxes

    def recount(self, is_hub: bool) -> bool:
        """Returns whether this node's greeting has changed."""
        dates, from_boxes = self._dates, self._from_boxes
        if dates is None or (leading := self._leading(dates, is_hub)) == self.leading:
            return self._from_boxes != from_boxes
        self.leading = leading
        dates.follow(leading)
        self._put_off(self._model.estimates)
        return True

    def _leading(self, dates: Dates, is_hub: bool) -> tuple[Dating, ...]:
        """Riders' phones have a say only where there is no box."""
        found = set[Dating]() if is_hub and self._is_box else self._by_boxes(is_hub)
        if not found:
            found = self._vote(dates) if is_hub else _results(self._hubs.values())
        if not found:
            return self.leading
        return () if found == {dates.own} else tuple(sorted(found)[:MAX_LEADING])

    def _by_boxes(self, is_hub: bool) -> set[Dating]:
        """Their result, from the nearest source. It is empty if nobody in reach knows it.

        What another hub only remembers is handed on only in place of an older word, or it would
        outlast every restart.
        """
        boxes = [link for link in self._hubs if link.session.role == "fog"]
        self._earlier_source_at, self._sources = self._word_at(), boxes
        between = [] if boxes else self._saying(_LINKED)
        for link in between:  # its heartbeats do not show that it still hears a box
            self._earlier_source_at = max(self._earlier_source_at, self._word_at_of[link])
        if fresh := [self._hubs[link] for link in boxes or between]:
            self._last_word = _results(fresh)
            self._last_word_list = max([hello.list_number for hello in fresh])
        elif self._list.current.number > self._last_word_list:
            self._last_word = set()
        self._from_boxes = _LINKED if boxes else _REMEMBERED if self._last_word else _UNHEARD
        if fresh:
            return self._last_word
        remembered, at = self._latest_remembered()
        if not (is_hub and self._last_word):
            return remembered
        if at > self._word_at() + _LATER_S:
            self._last_word, self._earlier_source_at = remembered, at
        return self._last_word

    def _word_at(self) -> float:
        return max([self._earlier_source_at, *[link.heard_at for link in self._sources]])

    def _latest_remembered(self) -> tuple[set[Dating], float]:
        words = [(self._word_at_of[link], self._hubs[link]) for link in self._saying(_REMEMBERED)]
        latest = max([at for at, _ in words], default=-inf)
        return _results([hello for at, hello in words if at >= latest - _LATER_S]), latest

    def _saying(self, from_boxes: int) -> list[Neighbour]:
        return [link for link, hello in self._hubs.items() if hello.from_boxes == from_boxes]

    def _boxes(self) -> list[Hello]:
        return [hello for link, hello in self._hubs.items() if link.session.role == "fog"]

    def _vote(self, dates: Dates) -> set[Dating]:
        if not self._is_box:
            self._note_listed_relays(dates)
        own, away = dates.own, self._away(dates)
        hellos = self._boxes() if self._is_box else list(self._hubs.values())
        present = [own, *[hello.dating or own for hello in hellos]]
        found = dates.elect(present, list(away.values()))
        if not self._met.issuperset(away):  # old votes settle a tie, but overrule nobody
            lately = dates.elect(present, [away[name] for name in away if name in self._met])
            found = found if found <= lately else found | lately
        return found

    def _note_listed_relays(self, dates: Dates) -> None:
        """In a network with no box they stand in for boxes, so their votes are kept too."""
        for link, hello in self._hubs.items():
            if hello.dating and link.name in self._list.current.seat_of:
                dates.note(link.name, hello.dating)
                self._met.add(link.name)

    def _away(self, dates: Dates) -> dict[str, Dating]:
        """Listed boxes with no link, as each was last heard. Where not all hubs link to each other,
        such a box may well be running, with other settings by now."""
        listed = self._list.current.seat_of.keys()
        if len(listed) > FULL_MESH:
            return {}
        absent = listed - {link.name for link in self._hubs}
        return {name: one for name, one in dates.boxes.items() if name in absent}

    def withholds(self, context: Context) -> bool:
        """A large model takes seconds to go over, and no answer may wait for that."""
        if context in self._unreviewed and self._dates is not None:
            return self._dates.misleads(context)
        return context in self.withheld

    def published(self, contexts: list[Context]) -> None:
        """These have changed. Any beyond one turn's worth may be on offer until their turn."""
        self._review(contexts[:_A_TURN])
        if self.leading or self.withheld:
            self._put_off(contexts[_A_TURN:])

    def _put_off(self, contexts: Iterable[Context]) -> None:
        was_idle = not self._unreviewed
        self._unreviewed.update(dict.fromkeys(contexts))
        if was_idle and self._unreviewed:
            self._agenda.at(self._agenda.now, self._go_over)

    def _review(self, contexts: Iterable[Context]) -> list[Context]:
        """Returns those that are now withheld and were not, or the other way round."""
        dates, withheld = self._dates, self.withheld
        if dates is None or not (self.leading or withheld):
            return []
        changed = [c for c in contexts if dates.misleads(c) != (c in withheld)]
        withheld.symmetric_difference_update(changed)
        return changed

    def _go_over(self) -> None:
        some = [self._unreviewed.popitem()[0] for _ in range(min(_A_TURN, len(self._unreviewed)))]
        if self._unreviewed:
            self._agenda.at(self._agenda.now + _PAUSE_S, self._go_over)
        if changed := self._review(some):
            self.on_change(changed)


def _results(hellos: Iterable[Hello]) -> set[Dating]:
    return {one for hello in hellos for one in hello.leading or [hello.dating] if one is not None}


def _in_known_names(hello: Hello, dates: Dates) -> Hello:
    """Zones are renamed now and then, and a phone's list of them may be older than its hub's."""
    theirs = hello.dating
    if theirs is None or hello.clock is None or not dates.is_alias(theirs.zone, hello.clock):
        return hello
    dating, *leading = [
        replace(one, zone=dates.own.zone) if one.zone == theirs.zone else one
        for one in (theirs, *hello.leading)
    ]
    return replace(hello, dating=dating, leading=tuple(leading))
