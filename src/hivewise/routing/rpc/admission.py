"""The requests that a node takes from others, or refuses for want of capacity."""

from collections.abc import Callable
from typing import Final

from hivewise.links.frames import FRAME_BYTES
from hivewise.routing.greetings import encode, in_ms
from hivewise.routing.interface import MAX_DEADLINE_S, Host
from hivewise.routing.messages import Ping, Replies, Reply, Request, View, read
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.expiring_cache import Recent
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import NEW, STRAINED, Load, Spacing

_REMEMBERED_S: Final = 3 * MAX_DEADLINE_S
MOST_REMEMBERED = 120_000
"""In that time. A hub that serves flat out needs longer than any deadline to take so many."""
_LEG_COST: Final = 1 / 8
"""Most of a question's cost is its packet. A further query in it costs a box this much."""
_PINGS: Final = 0.01
_PING_BURST_S: Final = 6.0
"""Sessions for pings may be this share of a hub's capacity, which is about 3% of its processor,
and so many seconds' worth may come at once."""
_LONG: Final = 0xDC
"""MessagePack's mark for an array of over 15 fields, whose length then takes two more bytes."""


class Visit:
    """A request that this node has taken."""

    def __init__(self, visits: "Visits", link: Neighbour, request: Request) -> None:
        agenda = visits.agenda
        self._visits, self._id, self._began_at, self.link = visits, request.id, agenda.now, link
        self.deadline = agenda.now - agenda.waited_s + min(request.left_ms / 1000, MAX_DEADLINE_S)
        self.sent, self._came_twice = b"", link.came_twice

    def is_given_up(self) -> bool:
        """By its sender."""
        return self._visits.agenda.now >= self.deadline + self.link.rtt_s

    def _stamp(self) -> tuple[int, int, int]:
        """The load, the time held and the gap."""
        visits, is_phone = self._visits, self.link.member is None
        held_ms = max(int((visits.agenda.now - self._began_at) * 1000), 0)
        return visits.load.percent, held_ms, visits.spacing.gap_ms if is_phone else 0

    def reply(self, reply: Reply | Replies) -> None:
        reply.id, (reply.load, reply.held_ms, reply.gap_ms) = self._id, self._stamp()
        if self.link.open:
            twice = self._came_twice and isinstance(reply, Reply) and reply.load < STRAINED
            self.sent = self.link.cast(reply, twice)

    def repeat(self, body: bytes) -> None:
        """As `reply`, from one that is encoded with no id, load or time held. Those come first."""
        visits, (load, held_ms, gap_ms) = self._visits, self._stamp()
        if gap_ms or not self.link.open or (self._came_twice and load < STRAINED):
            return self.reply(read(body))
        id_at, stamp = 4 if body[0] == _LONG else 2, encode((self._id, load, held_ms))[1:]
        self.sent = body[:id_at] + stamp + body[id_at + 3 :]
        if visits.observer is not None:
            visits.observer.sent(self.link.name, read(self.sent))
        self.link.recast(self.sent)


class Visits:
    """The requests that others have sent. A resend draws the same reply, and is no second visit."""

    def __init__(self, host: Host) -> None:
        self.agenda, self.observer = host.agenda, host.observer
        self.load = Load(host.agenda, host.settings.capacity)
        self.spacing = Spacing(host.agenda)
        self.on_request: Callable[[Neighbour, Request], None] | None = None
        self.served = self.busy = 0
        self._recent: Recent[Visit] = Recent()
        self._is_box = host.settings.kind == "fog"
        self._last_link: Neighbour | None = None
        self._last_at, self._last_cost = host.agenda.now, 1.0
        self._turn_at = self._pinged_until = host.agenda.now
        self._pings_a_second = max(_PINGS * host.settings.rating, 1.0)

    def add_load(self, view: View) -> None:
        view.load, view.wait_ms = self.load.percent, in_ms(self.load.wait_s)
        view.gap_ms = self.spacing.gap_ms

    def takes_call_for(self, request: object) -> bool:
        """Whether to open a session for the request in a first packet. That costs as much as ten
        questions, and slow hubs draw pings for second tries, which would make them slower still.
        """
        if not isinstance(request, Ping):
            return True
        now = self.agenda.now
        strained = self.agenda.behind or self.load.percent >= STRAINED
        until = max(self._pinged_until, now) + 1 / self._pings_a_second
        if strained or until > now + _PING_BURST_S:
            return False
        self._pinged_until = until
        return True

    def admit(self, link: Neighbour, request: Request, query: int, reserve: float) -> Visit | None:
        """None if it has been dealt with. `query` is the id that the lab knows it by."""
        visit = self.begin(link, request)
        if visit is None:
            return None
        served = self.count(visit, query, reserve)
        self.note(visit, request, reserve, served)
        if not (served or visit.is_given_up()):
            visit.reply(refusal("busy"))
        return visit if served else None

    def begin(self, link: Neighbour, request: Request) -> Visit | None:
        """None for a resend."""
        earlier = self._recent.get(request.id)
        if earlier is not None and earlier.link is link:
            if 0 < len(earlier.sent) <= FRAME_BYTES:  # the stream resends a larger one itself
                link.recast(earlier.sent)
            else:
                link.keep_alive()
            return None
        if self.agenda.now >= self._turn_at or len(self._recent.new) >= MOST_REMEMBERED:
            self._turn_at = self.agenda.now + _REMEMBERED_S
            self._recent.turn()
        visit = self._recent.new[request.id] = Visit(self, link, request)
        return visit

    def count(self, visit: Visit, query: int, reserve: float) -> bool:
        """Once for each query in a request. Returns whether to serve it."""
        shares_a_packet = visit.link is self._last_link and self.agenda.now == self._last_at
        self._last_link, self._last_at = visit.link, self.agenda.now
        self._last_cost = _LEG_COST if shares_a_packet and self._is_box else 1.0
        served = not visit.is_given_up() and self.load.admit(reserve, self._last_cost)
        self.served += served
        self.busy += not served
        if self.observer is not None:
            self.observer.visited(query, served)
        return served

    def charge_in_full(self) -> None:
        """For a query of the present packet that has no ready reply, and is served by itself."""
        if self.agenda.now == self._last_at:
            self.load.charge(1 - self._last_cost)

    def note(self, visit: Visit, request: Request, reserve: float, served: bool) -> None:
        """Once for each request, since phones are paced by those."""
        if reserve == NEW:
            self.spacing.note(visit.link.name, served or visit.is_given_up())
        if (on_request := self.on_request) is not None:
            on_request(visit.link, request)
