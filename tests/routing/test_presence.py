"""Epochs tell each hub exactly whom it can reach, on any graph of links, with any clocks."""

from random import Random
from types import SimpleNamespace

import pytest

from hivewise.links import casts
from hivewise.routing import greetings as m
from hivewise.routing.hub.membership.presence import Presence, marks_of
from hivewise.routing.params import EPOCH_S, PRESENT_S
from hivewise.routing.ring import seats_in
from tests.sim.town import any_seed

pytestmark = pytest.mark.source  # compiled code refuses stand-ins for its classes

STEP_S = 0.125
any_length = pytest.mark.parametrize("seats", [300, m.SEATS])


def beats(presence, now, to):
    return presence.pieces(now, to) or [presence.message(now)]


class Hubs:
    """Each has a clock of its own, and sends on half of its links at each step."""

    def __init__(self, seed, count=24, seats=300):
        self.random, self.now, self.troubled = Random(seed), 0.0, set()
        self.seats = self.random.sample(range(seats), count)
        self.clocks = {seat: self.random.uniform(0, 1e6) for seat in self.seats}
        self.presence, self.links, self.heard = {}, {}, {}
        for seat in self.seats:
            self.start(seat)

    def start(self, seat):
        def enter(epoch):
            epoch.troubled = (seat in self.troubled) << seat % 64

        self.presence[seat] = Presence(seat, enter)
        self.presence[seat].advance(self.time(seat))

    def time(self, seat):
        return self.now + self.clocks[seat]

    def join(self, seats):
        """A star, so that these are connected, and some links across it."""
        pairs = [(seats[0], other) for other in seats[1:]]
        pairs += [self.random.sample(seats, 2) for _ in seats[2:]]
        for one, other in pairs:
            self.link(one, other)
            self.link(other, one)

    def link(self, sender, to):
        self.links.setdefault((sender, to), SimpleNamespace(usable=True, seat=sender, at=self.now))

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for seat in self.seats:
                self.presence[seat].advance(self.time(seat))
            for sender, to in self.random.sample(sorted(self.links), len(self.links) // 2):
                link, clock = self.links[sender, to], self.clocks[to]
                self.heard[sender, to] = self.now
                heard_at = self.heard.get((to, sender), -1e9)
                for told in beats(self.presence[sender], self.time(sender), to):
                    self.presence[to].merge(
                        link, told, self.now + clock, link.at + clock, heard_at + clock
                    )

    def present(self, seat):
        return set(seats_in(self.presence[seat].heard_since(self.time(seat) - PRESENT_S)))

    def split(self):
        """Into two sides, each of them connected."""
        cut = self.random.randrange(1, len(self.seats))
        sides, self.links = (self.seats[:cut], self.seats[cut:]), {}
        for side in sides:
            self.join(side)
        return sides


def formed(seed, seats=300):
    hubs = Hubs(seed, seats=seats)
    hubs.join(hubs.seats)
    hubs.run(2 * EPOCH_S)
    return hubs


@pytest.mark.parametrize("graph", range(4))
@any_seed
@any_length
def test_each_hub_sees_its_own_side_of_a_cut_and_then_all_again(seed, graph, seats):
    hubs = formed(10 * seed + graph, seats)
    for _ in range(3):
        for _ in range(16):
            hubs.run(STEP_S)
            assert all(hubs.present(seat) == set(hubs.seats) for seat in hubs.seats)
        sides = hubs.split()
        hubs.run(PRESENT_S + STEP_S)
        assert all(hubs.present(seat) == set(side) for side in sides for seat in side)
        hubs.run(hubs.random.uniform(0, 20))  # the sides' epochs drift apart
        hubs.join(hubs.seats)
        hubs.run(2 * EPOCH_S)


@any_seed
@any_length
def test_a_side_that_is_heard_but_does_not_hear_is_absent(seed, seats):
    hubs = formed(seed, seats)
    deaf, rest = hubs.split()
    for seat in rest:
        hubs.link(hubs.random.choice(deaf), seat)
    hubs.run(PRESENT_S + 3 * EPOCH_S)
    assert all(hubs.present(seat) == set(side) for side in (deaf, rest) for seat in side)


@any_seed
def test_a_hub_that_restarts_at_epoch_0_is_soon_present_and_hides_nobody(seed):
    hubs = formed(seed)
    hubs.run(30)
    hubs.start(restarted := hubs.seats[-1])
    for _ in range(round(2 * PRESENT_S / STEP_S)):
        hubs.run(STEP_S)
        assert all(hubs.present(seat) == set(hubs.seats) for seat in hubs.seats[:-1])
    assert hubs.present(restarted) == set(hubs.seats)


@any_seed
@any_length
def test_nobody_hears_of_a_hub_without_hearing_of_its_trouble(seed, seats):
    hubs = formed(seed, seats)
    hubs.troubled.add(troubled := hubs.seats[-1])
    first, seen = hubs.presence[troubled].epochs[0].number + 1, set()
    for _ in range(32):
        hubs.run(STEP_S)
        for seat, presence in hubs.presence.items():
            for epoch in [epoch for epoch in presence.epochs if epoch.number >= first]:
                assert epoch.troubled == (epoch.hubs >> troubled & 1) << troubled % 64
                seen |= {seat} if epoch.troubled else set()
    assert seen == set(hubs.seats)


@any_seed
@any_length
def test_sources_lead_to_a_hub_with_no_loop(seed, seats):
    hubs = formed(seed, seats)
    hubs.run(3)
    for goal in hubs.seats:
        for seat in hubs.seats:
            path = [seat]
            while (at := path[-1]) != goal:
                path.append(hubs.presence[at].source(goal, hubs.time(at) - PRESENT_S).seat)
                assert path[-1] not in path[:-1]


@pytest.mark.parametrize("seats", [1, 1000, 2000, 2700, 4032, 4128, 4160, 8256, m.SEATS])
def test_a_heartbeat_fits_a_packet_however_many_hubs_are_missing(seats):
    def enter(epoch):
        epoch.hubs, epoch.owed = 1 << seats - 1, (1 << 160) - 1
        epoch.passed_over, epoch.lacks_past, epoch.restless = epoch.owed, True, True
        epoch.troubled, epoch.oldest_map = (1 << 64) - 1, 9999
        epoch.behind, epoch.given_up, epoch.zones = epoch.owed, epoch.owed, (1 << 512) - 1
        epoch.forgetful = epoch.troubled

    presence = Presence(0, enter)
    presence.list_number = 1 << 40
    for second in range(1000):
        presence.advance(second * EPOCH_S)
    for told in beats(presence, 1000.0, 0):
        beat = m.Heartbeat(9999, 255, True, 1 << 31, told, 1 << 39, True)
        beat.founding, beat.phones = True, 1 << 20
        beat.list_number, beat.revocations = 1 << 40, 1 << 31
        assert beat.epochs and len(m.encode(beat)) <= casts._CAST_BYTES
    assert len(presence.epochs) <= 3 * m.MAX_EPOCHS


@any_seed
def test_a_few_keepers_that_are_owed_offers_bring_few_others_under_suspicion(seed):
    owed = set(Random(seed).sample(range(4000), 25))
    marks = marks_of(sum([1 << seat for seat in owed]))
    suspected = {seat for seat in range(4000) if not marks_of(1 << seat) & ~marks}
    assert owed <= suspected and len(suspected) < 0.08 * 4000
