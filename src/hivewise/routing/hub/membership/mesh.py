"""A hub among hubs: its heartbeats, who is present, and so who keeps each zone."""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.link import DEAD_S
from hivewise.links.wire import Address
from hivewise.routing import greetings as m
from hivewise.routing.hub.membership.age import NetworkAge
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.membership.linking import Linking
from hivewise.routing.hub.membership.presence import EVERY_MARK, Epoch, Presence, marks_of
from hivewise.routing.interface import Host
from hivewise.routing.labels import HubTrust, is_quorum, is_supermajority, is_troubled
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import (
    BREAK_S,
    EPOCH_S,
    FULL_MESH,
    GRACE_S,
    HEARTBEAT_S,
    HEARTBEATS_A_SECOND,
    OVERDUE_S,
    PRESENT_S,
    REFRESH_S,
    SPREAD_S,
    UNAIDED_S,
)
from hivewise.routing.revisions import NewRoads, revision_of
from hivewise.routing.ring import FIRST_LISTED, IN_CHARGE, VOLUNTEERS, Ring, seats_in

TICK_S: Final = HEARTBEAT_S / 4
_LATELY_S: Final = 1.75 * EPOCH_S
_REPORTED_S: Final = REFRESH_S + SPREAD_S
"""An agent that still has an expert has reported it again by then."""


class Mesh:
    def __init__(
        self, host: Host, links: Links, directory: Directory, strangers: list[Address],
        initialised: bool,
    ) -> None:  # fmt: skip
        self._agenda, self._links, self._host = host.agenda, links, host
        now = self._judged_at = self._beat_at = self._retest_at = host.agenda.now
        self._behind_at = self._recount_at = -inf
        self._listed_at = inf
        """Since when it has known that there is a newer list."""
        self.directory, self.seat = directory, directory.own.seat
        self.linking = Linking(host, links, directory, strangers)
        self.trust = HubTrust(now)
        self.age = NetworkAge(host.agenda, self.trust, initialised)
        self.present = self._lately = 1 << self.seat
        self._marks = marks_of(self.present)
        # Unless it has already looked for them in vain, listed hubs are given time to be heard.
        presumed = 0 if strangers else directory.seating.listed
        self.ring = Ring(host.city, directory.seating, self.present | presumed)
        self._placed_at = now + (0.0 if strangers else PRESENT_S)
        self.peers: deque[Neighbour] = deque()
        """The links to hubs, in the order of their next heartbeats."""
        self.agreed_list = 0
        """Every hub in contact has this list or a later one."""
        self.new_roads = NewRoads()
        self.common_revision = self.oldest_revision = revision_of(host.city)
        """The oldest map that a hub in contact has, and the oldest that one has lately had."""
        self.other_maps = self.in_charge = False
        self.outdated = False
        """Whether this volunteer has found the listed hubs again, and lacks their map."""
        self.prompt = True
        """Whether news of offers is reaching this hub in good time."""
        self.load = self.phones = self.owed = 0
        self.troubled = False
        """These four are this hub's own, for its heartbeats."""
        self.restarted_at: dict[int, float] = {}
        """When each hub last said that it had restarted, and so forgotten its phones."""
        self.changes = 0
        """Rises whenever the ways toward some zone may have changed."""
        self.on_keepers: Callable[[list[tuple[int, int]]], None] = lambda gained: None
        self.on_return: Callable[[int], None] = lambda hubs: None
        """Is given hubs that may have missed something, or restarted."""
        self._unbroken, self._credit = 0, 0.0
        self._linked, self._linked_as_of, self._spares = b"", -1, False
        self._count_neighbours()
        self.presence = Presence(self.seat, self._enter)
        self.presence.list_number = directory.seating.number
        self.presence.advance(now)
        directory.on_change = self._member_changed

    # What the rest of the hub asks

    def link_to(self, seat: int) -> Neighbour | None:
        link = self.linking.by_seat.get(seat)
        return link if link is not None and link.usable else None

    def is_present(self, seat: int) -> bool:
        return seat >= 0 and bool(self.present >> seat & 1)

    def is_neighbour(self, seat: int) -> bool:
        return seat in self.linking.wanted_seats

    def is_far(self, seat: int) -> bool:
        """Whether the list puts another hub between the two. Only a long one does."""
        return seat >= FIRST_LISTED and seat != self.seat and not self.is_neighbour(seat)

    def is_late(self, seat: int) -> bool:
        """A hub that has missed one whole epoch is steered around, well before anything moves."""
        return not self._lately >> seat & 1

    def is_doubted(self, seat: int) -> bool:
        link = self.linking.by_seat.get(seat)
        return self.is_late(seat) if link is None else not link.usable or link.late

    def seat_of(self, name: str) -> int:
        """-1 if no hub of that name is present."""
        directory = self.directory
        seat = directory.seating.seat_of.get(name, -1)
        for volunteer in seats_in(self.present & directory.known & VOLUNTEERS) if seat < 0 else ():
            if directory.members[volunteer].name == name:
                return volunteer
        return seat if self.is_present(seat) or seat in self.linking.by_seat else -1

    def is_new(self, segment: int) -> bool:
        """Whether some hub has lately lacked this road, and so may have dropped offers for it."""
        return segment in self.new_roads.after(self.oldest_revision, self._host.city)

    @property
    def missing(self) -> int:
        return self.directory.seating.listed & ~self.present

    def catch_up_with_clock(self) -> None:
        """After a pause, queries may be read before the tick is run."""
        if self._agenda.now > self._judged_at + HEARTBEAT_S:
            self._judge()

    # What happens to it

    def adopt_list(self) -> None:
        self.directory.adopt_list()
        self.presence.list_number = self.directory.seating.number
        for link in self.peers:
            self.directory.learn([] if link.member is None else [link.member])
        self.linking.reseat()
        self._count_neighbours()
        self._unbroken = -1
        self._place(self.ring.present)
        self._links.greet_all()

    def greeted(self, link: Neighbour) -> None:
        member, hello = link.member, link.hello
        if member is not None:
            self.directory.learn([member])
        self.linking.greeted(link)
        if member is None or hello is None:
            self.parted(link)
            return
        self.changes += 1
        self.presence.epochs[0].other_maps |= link.foreign
        self.directory.compare(link, self.directory.digest, hello.list_number)
        held = self.directory.members.get(member.seat)
        if held is not None and held != member:  # from before it restarted, or a rival's
            link.send(m.Members([held]))
        if link in self.peers:
            return
        if link.foreign and self._is_among_volunteers():
            self.outdated = True  # if it joined them, they would label for minutes
            return
        self.peers.append(link)
        self._beat(link)
        self.on_return(1 << member.seat)

    def _is_among_volunteers(self) -> bool:
        """Whether it hears no listed hub, and has not just been recruited by one."""
        if self.present >> FIRST_LISTED:
            return False
        alike = [link.member for link in self._links.all.values() if not link.foreign]
        return all(member is None or member.seat < FIRST_LISTED for member in alike)

    def parted(self, link: Neighbour) -> None:
        self.linking.parted(link)
        if link.beat_at > -inf and link in self.peers:
            self.peers.remove(link)
            self.changes += 1

    def _member_changed(self, old: m.Member | None, member: m.Member) -> None:
        if old is not None and old.name != member.name:
            self.trust.contacts.replaced(1 << member.seat, self._agenda.now)
        if member.seat < FIRST_LISTED and (old is None or old.name != member.name):
            self.linking.reseat()
            self.changes += 1
            self.on_return(1 << member.seat)

    def on_heartbeat(self, link: Neighbour, beat: m.Heartbeat) -> None:
        if link.member is None or link.hello is None or (self.outdated and link not in self.peers):
            return
        now, heard_s = self._agenda.now, beat.heard_ms / 1000
        sent_at = now - self._agenda.waited_s
        link.told_load(beat.load)
        link.late, link.linked, link.spares = False, beat.linked, beat.spares_bridges
        link.phones, link.steady = beat.phones, beat.steady
        self.age.hear(beat, sent_at)
        overdue_s = self._overdue_s
        if sent_at > link.answered_at + overdue_s:
            link.answers_since = sent_at
        if heard_s <= overdue_s:
            link.answered_at = sent_at
            self.presence.merge(link, beat.epochs, sent_at, link.answers_since, sent_at - heard_s)
            self.presence.epochs[0].other_maps |= link.foreign
        elif heard_s > overdue_s + EPOCH_S and not self._agenda.behind:
            link.probe()  # it is heard, but may not hear
        self._trust(link)
        self.directory.compare(link, beat.digest, link.hello.list_number)
        if not self._is_due(link) and now >= link.beat_at + 0.8 * EPOCH_S:
            self._beat(link)

    # The tick

    def tick(self) -> None:
        self._judge()
        self._send_heartbeats()
        self.linking.tick(self.present, self.trust.has_supermajority)

    def _enter(self, epoch: Epoch) -> None:
        if self.in_charge:
            epoch.hubs |= 1 << self.seat + IN_CHARGE
        # A hub that is far behind, or has an old list, cannot tell which keepers it is failing.
        lost = max(self._agenda.chores_late_s, self._agenda.now - self._listed_at) > OVERDUE_S
        epoch.owed = EVERY_MARK if lost else marks_of(self.owed)
        # A hub that puts a move off may be leaving a stand-in without its offers.
        if self.troubled or self._agenda.now > self._placed_at + OVERDUE_S:
            epoch.troubled = 1 << self.seat % 64
        epoch.oldest_revision = revision_of(self._host.city)
        epoch.other_maps = any(link.foreign for link in self.peers)

    def _judge(self) -> None:
        now, presence, trust = self._agenda.now, self.presence, self.trust
        seating, was_steady = self.directory.seating, trust.steady
        last_at, self._judged_at = self._judged_at, now
        presence.advance(now)
        present = presence.heard_since(now - PRESENT_S)
        troubled = newest = 0
        is_owed, self.common_revision = False, revision_of(self._host.city)
        self.agreed_list, self.other_maps = seating.number, False
        for epoch in presence.since(now - 2 * EPOCH_S):
            is_owed |= epoch.owed & self._marks == self._marks
            troubled |= epoch.troubled
            newest = max(newest, epoch.newest_list)
            self.agreed_list = min(self.agreed_list, epoch.oldest_list)
            self.other_maps |= epoch.other_maps
            self.common_revision = min(self.common_revision, epoch.oldest_revision)
        self.new_roads.note(self.common_revision, now + UNAIDED_S)
        self.oldest_revision = self.new_roads.oldest(now)
        old_list = newest > seating.number
        trouble = is_troubled(
            is_owed, troubled.bit_count(), seating.count, old_list, self.other_maps
        )
        self.prompt = not trouble
        self._listed_at = min(self._listed_at, now) if old_list else inf
        quorum_at = presence.heard_at(lambda hubs: is_quorum(hubs, seating.lists))
        majority_at = presence.heard_at(lambda hubs: is_supermajority(hubs, seating.lists))
        trust.judge(now, present, quorum_at, majority_at, trouble, seating.count)
        back, changed, self.present = present & ~self.present, present != self.present, present
        lately = presence.heard_since(now - _LATELY_S)
        if changed or lately != self._lately:
            self.changes, self._lately = self.changes + 1, lately
            self._count_neighbours()
            for seat, link in self.linking.by_seat.items():
                link.late = not lately >> seat & 1 and link.heard_at < now - _LATELY_S / 2
        self._place(self._presumed(present))
        if back:
            self.on_return(back)
        # A city has hundreds of returns as it forms, so the older ones are gone over less often.
        if self._unbroken < 0 or now >= self._recount_at:
            self._recount_at = now + HEARTBEAT_S * (seating.count > FULL_MESH)
            unbroken = trust.contacts.unbroken(now, trust.born_at)
        else:
            unbroken = self._unbroken & trust.contacts.unbroken(now, trust.born_at, last_at)
        if unbroken != self._unbroken or trust.steady != was_steady:
            self._unbroken = unbroken
            for link in self.peers:
                self._trust(link)
        if self.seat < FIRST_LISTED and not self.in_charge:
            # Until it can vouch it must not relieve a hub that can.
            self.in_charge = trust.steady or not any(link.steady for link in self.peers)
            self.in_charge &= bool(self.peers) or not seating.count or trust.steady

    def _presumed(self, present: int) -> int:
        """The hubs whose zones stay where they are. Where hubs are behind, word of them is slow,
        and a move would make it slower.
        """
        now, agenda = self._agenda.now, self._agenda
        if agenda.behind:
            self._behind_at = now
        if now < self._placed_at or agenda.listened_s(-inf) < PRESENT_S / 2:
            presumed = self.ring.present | present
        elif now < self._behind_at + EPOCH_S:
            presumed = self.ring.present & self.presence.heard_since(now - BREAK_S) | present
        else:
            presumed = present
        if presumed == present:
            self._placed_at = max(self._placed_at, now)
        return presumed

    def _trust(self, link: Neighbour) -> None:
        link.trusted = link.steady and self.has_unbroken_contact(link.seat)

    def would_tell(self, agent: int, told_at: float, asked_at: float) -> bool:
        """Whether an agent would have told of any change since that report and that ask."""
        lately = self._agenda.now < told_at + _REPORTED_S
        same_run = told_at > self.restarted_at.get(agent, -inf)
        if agent == self.seat and self._agenda.now < self.trust.lost_track_at + GRACE_S:
            return False  # it was away, and has yet to find out which of its phones have gone
        if agent < 0 or not (self.prompt and lately and same_run):
            return False
        return self.has_unbroken_contact(agent) or bool(
            self._back_before(told_at, asked_at) >> agent & 1
        )

    def telling(self) -> int:
        """The agents of which that holds for every recent report."""
        since = self._agenda.now - _REPORTED_S
        new = sum([1 << seat for seat, at in self.restarted_at.items() if at > since])
        in_touch = max(self._unbroken, 0) | self._back_before(since, -inf)
        return in_touch & ~new if self.prompt else 0

    def _back_before(self, told_at: float, asked_at: float) -> int:
        """The agents whose latest absence can hide no change since such a report and ask.

        An ask shows what changed in a cut, if the phones have had a grace to find their homes. An
        earlier one will do once the agent has had the time to report or give up every expert.
        """
        now = self._agenda.now
        since = min(told_at, max(asked_at, now - _REPORTED_S) - GRACE_S)
        return self.trust.contacts.unbroken(now, self.trust.born_at, since)

    def has_unbroken_contact(self, seat: int) -> bool:
        return seat >= 0 and self._unbroken > 0 and bool(self._unbroken >> seat & 1)

    def _place(self, present: int) -> None:
        ring, seating = self.ring, self.directory.seating
        if present != ring.present or seating is not ring.seating:
            self.changes += 1
            self.on_keepers(ring.update(seating, present))

    def _count_neighbours(self) -> None:
        self._neighbours = (self.linking.wanted & (self.present | ~VOLUNTEERS)).bit_count()
        self._overdue_s = 1.5 * max(self._neighbours / HEARTBEATS_A_SECOND, EPOCH_S) + TICK_S
        """How long a neighbour that is well may go unheard."""

    def _is_due(self, link: Neighbour) -> bool:
        """The other end of a bridge only answers, so a seed's budget goes to its neighbours."""
        return link.session.dialled or self.is_neighbour(link.seat)

    def _send_heartbeats(self) -> None:
        """The budget is the same however few neighbours are left, so that long chains keep up."""
        now, peers, overdue_s = self._agenda.now, self.peers, self._overdue_s
        rate = min(max(self._neighbours, 1) / HEARTBEAT_S, HEARTBEATS_A_SECOND)
        self._credit = min(self._credit + (now - self._beat_at) * rate, rate * 2 * TICK_S + 1)
        self._beat_at, self._spares, epochs = now, self.linking.spares_bridges, None
        if self._linked_as_of != self.changes and self.directory.seating.count <= 2 * FULL_MESH:
            links = self.linking.by_seat.items()
            self._linked = m.pack_seats(sum([1 << seat for seat, link in links if link.usable]))
            self._linked_as_of = self.changes
        for _ in range(len(peers)):
            if self._credit < 1 or not peers:
                break
            link = peers[0]
            peers.rotate(-1)
            if self._agenda.listened_s(link.heard_at) > overdue_s:
                link.doubt()
            gap_s = 1.5 * TICK_S if self.is_neighbour(link.seat) else 0.9 * EPOCH_S
            if link.silent_s > DEAD_S:
                self._links.endpoint.drop(link)
            elif self._is_due(link) and now >= link.beat_at + gap_s:
                self._credit -= 1
                epochs = epochs or self.presence.message(now)
                self._beat(link, epochs)
                if now >= self._retest_at and not self._agenda.behind and link.retest():
                    self._retest_at = now + 2 * TICK_S

    def _beat(self, link: Neighbour, epochs: list[m.Epoch] | None = None) -> None:
        now = link.beat_at = self._agenda.now
        link.cast(
            m.Heartbeat(
                int((now - link.heard_at) * 1000), self.load, self.phones, self.trust.steady,
                self.directory.digest, epochs or self.presence.message(now), *self.age.told(),
                self._linked, self._spares,
            )
        )  # fmt: skip
