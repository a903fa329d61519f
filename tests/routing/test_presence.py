"""Epochs tell each hub exactly whom it can reach, on any graph of links, with any clocks."""

from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from hivewise.links import casts
from hivewise.routing import greetings as m
from hivewise.routing.hub.membership.presence import Presence
from hivewise.routing.params import EPOCH_S, PRESENT_S
from hivewise.routing.ring import seats_in
from tests.sim.town import any_seed

pytestmark = pytest.mark.source  # compiled code refuses stand-ins for its classes

STEP_S = 0.125
any_length = pytest.mark.parametrize("seats", [300, m.SEATS])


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
            epoch.troubled = (seat in self.troubled) << seat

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
                told = self.presence[sender].message(self.time(sender))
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


@pytest.mark.sweep(quick_every=5)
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
                assert epoch.troubled == (epoch.hubs >> troubled & 1) << troubled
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


MARKS = "owed", "passed_over", "troubled", "forgetful", "behind", "given_up"


def told_of(sets, late_s=0.0):
    """Seat 0 after one heartbeat from seat 1, whose four epochs have these sets, and its size."""

    def enter(epoch):
        for name, seats in sets.items():
            setattr(epoch, name, seats)

    sender, receiver = Presence(1, enter), Presence(0, lambda epoch: None)
    for second in range(m.MAX_EPOCHS):
        sender.advance(second)
        receiver.advance(second)
    now = m.MAX_EPOCHS - 1 + late_s
    body = m.encode(m.Heartbeat(9999, 255, True, 1 << 31, sender.message(now), 1 << 39))
    told = msgspec.msgpack.decode(body, type=m.Heartbeat).epochs
    receiver.merge(SimpleNamespace(), told, now, 0.0, now)
    return receiver, len(body)


@pytest.mark.parametrize("count", [1, 25, 400, 3000])
@any_seed
def test_marks_name_exactly_their_hubs(seed, count):
    random = Random(seed)
    sets = {name: sum(1 << s for s in random.sample(range(4000), count)) for name in MARKS}
    for epoch in told_of(sets)[0].epochs:
        assert {name: getattr(epoch, name) for name in MARKS} == sets


@any_seed
@pytest.mark.parametrize("share", [0.001, 0.02, 0.2, 0.5, 0.9])
def test_a_heartbeat_among_ten_thousand_takes_six_packets_whatever_is_overdue(seed, share):
    """Each epoch has other marks, and the newest has been heard from half of the hubs."""
    random, sent = Random(seed), []

    def some(share, among=10_000):
        return sum(1 << n for n in random.sample(range(among), round(share * among)))

    def enter(epoch):
        epoch.hubs = some([1, 1, 0.99, 0.5][len(sent)]) | 0b10
        epoch.owed, epoch.behind, epoch.started = some(share), some(share), some(share / 4)
        epoch.zones, epoch.given_up = some(share, 1 << 14), some(share / 4, 1 << 14)
        sent.insert(0, epoch)

    sender, receiver = Presence(1, enter), Presence(0, lambda epoch: None)
    for second in range(m.MAX_EPOCHS):
        sender.advance(second)
        receiver.advance(second)
    body = m.encode(m.Heartbeat(9999, 255, True, 1 << 31, sender.message(3), 1 << 39))
    assert len(body) <= 6 * casts._CAST_BYTES
    receiver.merge(
        SimpleNamespace(), msgspec.msgpack.decode(body, type=m.Heartbeat).epochs, 3, 0, 3
    )
    for told, heard in zip(sent, receiver.epochs, strict=True):
        assert not any(one & ~other for one, other in zip(told.sets(), heard.sets(), strict=True))
        assert told.sets() == heard.sets() or share > 0.001


def test_epochs_that_are_alike_and_a_few_marks_add_little_to_a_heartbeat():
    assert told_of({"hubs": (1 << 7500) - 1, "owed": 1 << 7499})[1] <= casts._CAST_BYTES
    assert told_of({"hubs": (1 << 544) - 1})[1] < 150


def test_word_that_comes_too_late_for_presence_is_kept_for_receipts():
    receiver, _ = told_of({"passed_over": 0b1}, late_s=0.1)
    assert (receiver.late_hubs, receiver.late_passed_over) == (0b10, 0b1)
