"""The way from a keeper to an expert: its own link, or by one of the expert's homes."""

from functools import partial
from math import inf
from typing import Final

from hivewise.links.link import DEAD_S, PAGING_S
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call
from hivewise.routing.hub.keeper.offers import Expert
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.messages import Ask, AskReply, Routed
from hivewise.routing.neighbour import Neighbour, public_name
from hivewise.routing.next_hop import HOP
from hivewise.routing.params import KEEP_ALIVE_S, PROBE_S
from hivewise.routing.ring import FIRST_LISTED

_BEYOND_RTT_S: Final = 0.06
"""What the expert's own link is taken to add, where a home stands between."""
_SLOW_S: Final = 0.3
"""A quiet link that first answers after this long was paged. Resends mend a loss sooner."""
_SEEN_S: Final = 3600.0
"""How long a hub goes on expecting idle radios after it last met one."""


class Route:
    __slots__ = ("for_home", "home", "link")

    def __init__(self, link: Neighbour | None, home: int, is_expert: bool = False) -> None:
        self.link = link
        """To the expert, its home, or a hub that has a link to that. None is by any way."""
        self.home = home
        """-1 if there is none between."""
        self.for_home = is_expert and home < FIRST_LISTED
        """As in `Ask`. It was so when the hops were counted, whoever has that seat by now."""


class Radios:
    """Whether a quiet phone is idle. Where no radio sleeps, a silent one is more likely dead."""

    def __init__(self, host: Host) -> None:
        self._agenda = host.agenda
        self._sleep_until = -inf

    def is_idle(self, link: Neighbour, ask: Ask) -> bool:
        """Call once the ask has been sent."""
        if not link.paging:
            return False
        now = self._agenda.now
        if now > self._sleep_until - _SEEN_S / 2:
            self._agenda.at(now + _SLOW_S, partial(self._look, link))
        return ask.patient or now < self._sleep_until

    def _look(self, link: Neighbour) -> None:
        if link.paging and not self._agenda.behind:
            self._agenda.at(self._agenda.now + PAGING_S - _SLOW_S, partial(self._judge, link))

    def _judge(self, link: Neighbour) -> None:
        if not link.dozing:
            self._sleep_until = self._agenda.now + _SEEN_S


class Reaching:
    def __init__(
        self, host: Host, mesh: Mesh, paths: Paths, links: dict[str, Neighbour],
        answering: Answering,
    ) -> None:  # fmt: skip
        self._agenda, self._name = host.agenda, host.settings.name
        self._mesh, self._paths, self._links, self._answering = mesh, paths, links, answering
        self.own_seat, self.radios = mesh.seat, Radios(host)

    def link_to(self, expert: Expert) -> Neighbour | None:
        link = self._links.get(expert.name)
        if link is None or link.alias_key != expert.alias_key:
            return None
        # A phone that left while this hub was paused or cut off could not say so.
        left = self._name not in expert.homes and self._agenda.now > link.heard_at + PROBE_S
        return link if (link.usable and not left) or not self.homes(expert) else None

    def has_heard(self, expert: Expert) -> bool:
        """Within the silence that an agent allows, counting the time that this hub was paused."""
        link = self._links.get(expert.name)
        if link is None or link.alias_key != expert.alias_key:
            return False
        return self._agenda.now < link.heard_at + KEEP_ALIVE_S + DEAD_S

    def homes(self, expert: Expert, tried: int = 0) -> list[int]:
        """Neighbours first, the best of them first."""
        mesh, costs = self._mesh, []
        for name in expert.homes if expert.present else ():
            seat = mesh.seat_of(name)
            hub = mesh.directory.members.get(seat)
            if hub is None or (name == expert.name and hub.alias_key != expert.alias_key):
                continue  # a device that was enrolled again keeps its name, but is another
            if seat != mesh.seat and not tried >> seat & 1:
                link = mesh.linking.by_seat.get(seat)
                unsure = not mesh.has_unbroken_contact(seat)
                far = 0.1 + unsure / 3 + mesh.is_late(seat)
                cost = far if link is None else link.cost()
                costs.append((cost + HOP * (seat == expert.late_by), seat))
        return [seat for _, seat in sorted(costs)]

    def route(self, expert: Expert, tried: int) -> Route | None:
        """For an ask that is part of no query."""
        link = self.link_to(expert)
        if link is not None and not tried >> self.own_seat & 1:
            return Route(link, -1)
        if not (homes := self.homes(expert, tried)):
            return None
        home = homes[0]
        return Route(self._mesh.link_to(home), home, self._mesh.seat_of(expert.name) == home)

    def take_along(self, expert: Expert, call: Call, tried: int, first: bool) -> Route | None:
        """A way that the query may go, which is then counted among its hops."""
        mesh, name = self._mesh, public_name(expert.name, expert.alias_key, call.zone)
        own = mesh.seat_of(expert.name) if call.avoid else -1
        if first and (name in call.visited or (own >= 0 and call.avoid >> own & 1)):
            return None
        link = self.link_to(expert) if first else None
        route, between = (Route(link, -1), []) if link is not None else (None, list[int]())
        for home in self.homes(expert, tried) if route is None else ():
            for link in self._paths.first_steps(home) if route is None else ():
                if not (self._paths.leads_to(link, home) or mesh.is_late(home)):
                    mesh.linking.want_shortcut(home)
                # After a cut, two volunteers may claim one seat, and the hub between would choose.
                unsure = home < FIRST_LISTED and not mesh.has_unbroken_contact(home)
                is_expert = mesh.seat_of(expert.name) == home  # then that hub checks the name
                contested = link.seat != home and unsure and not is_expert
                if contested or link.public(call.zone) in call.visited:
                    continue
                between = [*dict.fromkeys([link.seat, home])][: -1 if is_expert else None]
                if len(between) + first <= call.hops_left and self._unvisited(between, call):
                    route = Route(link, home, is_expert)
                    break
        if route is None and first:
            self._want_another_way(expert, call)
        if route is None or len(between) + first > call.hops_left:
            return None
        for seat in between:
            call.avoid |= 1 << seat
            call.unbroken &= mesh.has_unbroken_contact(seat)
            if seat >= FIRST_LISTED:
                call.visited.append("")
            else:  # a volunteer may be known elsewhere as a phone
                hub = mesh.directory.members[seat]
                call.visited.append(public_name(hub.name, hub.alias_key, call.zone))
                call.silent = [*(call.silent or ()), call.visited[-1]]
        if first:
            call.visited.append(name)
            call.silent = [*(call.silent or ()), name]
            if (seat := mesh.seat_of(expert.name)) >= 0 and not mesh.has_unbroken_contact(seat):
                call.strangers += (name,)
        call.hops_left -= len(between) + first
        return route

    def _want_another_way(self, expert: Expert, call: Call) -> None:
        """With one corner dead, queries that come by the other can never reach that home."""
        for home in self.homes(expert)[:1]:
            steps = self._paths.first_steps(home)
            if steps and all(link.public(call.zone) in call.visited for link in steps):
                self._mesh.linking.want_shortcut(home)

    def _unvisited(self, seats: list[int], call: Call) -> bool:
        for seat in seats:
            hub = self._mesh.directory.members.get(seat)
            if hub is None or call.avoid >> seat & 1:
                return False
            if public_name(hub.name, hub.alias_key, call.zone) in call.visited:
                return False
        return True

    def is_behind(self, expert: Expert, call: Call) -> bool:
        """Whether the query came through one of its homes, or the way to it if it is a hub."""
        hubs = [self._mesh.directory.members.get(seat) for seat in self.homes(expert)]
        if (seat := self._mesh.seat_of(expert.name)) >= 0:
            hubs += [link.member for link in self._paths.first_steps(seat)]
        came = call.visited[: call.handed]
        return any(hub and public_name(hub.name, hub.alias_key, call.zone) in came for hub in hubs)

    def fellow_is_nearer(self, expert: Expert, zone: int) -> bool:
        """Whether another keeper has the link to it that this one lacks, and could take over."""
        if self.link_to(expert) is not None:
            return False
        links = [self._mesh.link_to(seat) for seat in self._mesh.ring.keepers(zone)]
        return any(link and link.trusted and link.name in expert.homes for link in links)

    def send(self, ask: Ask, expert: Expert, route: Route) -> float:
        """Returns the round trip to expect."""
        link = route.link
        if route.home >= 0:
            ask.keeper, ask.expert, ask.alias_key = self.own_seat, expert.name, expert.alias_key
            ask.for_home = route.for_home
        if link is None:
            self._paths.send(route.home, ask)
            return 1.5 * _BEYOND_RTT_S
        link.cast(ask if route.home < 0 else Routed(route.home, self.own_seat, 1, ask))
        return link.rtt_s + (route.home >= 0) * _BEYOND_RTT_S

    # As a hub on another keeper's way

    def pass_on(self, routed: Routed, ask: Ask) -> None:
        """As the hub before a home. Any further hub would be a hop that nobody has counted."""
        onward = self._mesh.link_to(routed.to)
        rival = onward is not None and ask.for_home and onward.name != ask.expert
        if self._answering.admit_ask(ask) and onward is not None and not rival:
            onward.cast(routed)
        else:
            self._paths.send(routed.origin, AskReply(ask.nonce, 0, None, refusal="absent"))

    def as_home(self, keeper: int, ask: Ask) -> None:
        answering = self._answering
        if (ask.expert, ask.alias_key) == (self._name, answering.alias_key):
            self._paths.send(keeper, answering.answer(ask, None))
            return
        link, admitted = self._links.get(ask.expert), answering.admit_ask(ask)
        if link is None or not link.usable or link.alias_key != ask.alias_key:
            self._paths.send(keeper, AskReply(ask.nonce, 0, None, refusal="absent"))
        elif not admitted:
            self._paths.send(keeper, AskReply(ask.nonce, 0, None, refusal="busy"))
        else:
            ask.keeper, ask.expert, ask.alias_key = keeper, "", b""
            link.cast(ask, twice=ask.query is not None)  # a resend from afar would come late
            if self.radios.is_idle(link, ask):
                self._paths.send(keeper, AskReply(ask.nonce, 0, None, refusal="idle"))
            if not ask.first and self._agenda.now > link.heard_at + PROBE_S:
                link.probe()
