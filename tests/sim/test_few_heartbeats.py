"""On a list too long for all hubs to be neighbours, few heartbeats still carry word in time."""

from random import Random
from types import SimpleNamespace

import pytest

from bench.network.word import FAULTS, formed, mesh_of, watch
from hivewise.links.agenda import Agenda
from hivewise.routing.hub.membership.pace import TICK_S
from hivewise.routing.hub.membership.pinging import PINGS_A_SECOND, Pinging
from hivewise.routing.params import EPOCH_S, PRESENT_S, SWEEP_S, SWEPT_SEATS
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rule import AWAITED_S, Hearing
from tests.sim.town import any_seed

BOXES = 100
IN_TIME_S = PRESENT_S - EPOCH_S
"""With later word, a hub would seem absent between one epoch and the next."""


def played(fault, seed, seconds, boxes=BOXES):
    story = formed(boxes, seed, calm_s=8)
    names = story.random.sample(list(story.devices), boxes)
    return watch(story, FAULTS[fault](story, names), seconds)


@pytest.mark.long
def test_an_idle_box_moves_little():
    seen = played("calm", 1, 8)
    assert seen.gigabytes < 0.6 and seen.packets < 22 and seen.worst_s < IN_TIME_S


@pytest.mark.long
@any_seed
def test_those_that_are_left_still_vouch_after_60_percent_die_at_once(seed):
    seen = played("kill60", seed, 6)
    assert seen.steady >= 0.95 and seen.worst_s < IN_TIME_S


@pytest.mark.long
@any_seed
def test_one_open_pair_joins_two_groups_for_good(seed):
    """The blocked links stay open for some seconds, and must not seem to spare the bridge."""
    story = formed(60, seed, calm_s=8)
    names = list(story.devices)
    one, other = names[::2], names[1::2]
    far = next(name for name in other if not is_near(story, one[0], name))
    story.sever(one[1:], other)
    story.sever(one[:1], [name for name in other if name != far])
    story.run(7)
    assert not any(mesh_of(story, name).linking.spares_bridges for name in (one[0], far))
    seen = watch(story, [names], 12)
    assert seen.worst_s < IN_TIME_S and seen.late < 0.01


def is_near(story, name, other):
    return mesh_of(story, name).is_neighbour(mesh_of(story, other).seat)


@pytest.mark.source
def test_a_hub_that_misses_10_000_pings_all_of_its_own_512_and_few_others():
    seats, own, pinged = range(FIRST_LISTED, FIRST_LISTED + 10_000), FIRST_LISTED + 600, []
    members = {seat: SimpleNamespace(seat=seat, address=("10.0.0.1", seat)) for seat in seats}
    listed = sum(1 << seat for seat in seats)
    directory = SimpleNamespace(
        members=members, own=members[own], known=listed, seats_at=lambda seeds: {},
        seating=SimpleNamespace(listed=listed),
    )  # fmt: skip
    agenda = Agenda(0.0)
    host = SimpleNamespace(agenda=agenda, random=Random(1), settings=SimpleNamespace(seeds=[]))
    pinging = Pinging(host, SimpleNamespace(ping=lambda to: pinged.append(to[1])), directory, [])
    for tick in range(round(2 * SWEEP_S / TICK_S) + 9):
        agenda.now = tick * TICK_S
        pinging.tick(1 << own, False, 0, {})
        if agenda.now <= SWEEP_S + 1:
            pinged.clear()
    part = set(seats[SWEPT_SEATS : 2 * SWEPT_SEATS]) - {own}
    others = [seat for seat in pinged if seat not in part]
    assert part <= set(pinged) and len(pinged) < 1.2 * SWEPT_SEATS + SWEEP_S * PINGS_A_SECOND
    assert len(others) > SWEEP_S * PINGS_A_SECOND / 2


def test_a_keeper_of_which_word_comes_too_late_for_presence_is_still_awaited():
    hearing = Hearing(0.0)
    hearing.see(20.0, 0b01, 20.0, 20.0, False)
    assert not hearing.awaits(1, 20.0)
    hearing.heard_late(0b10, 20.0)
    assert hearing.awaits(1, 20.5 + AWAITED_S) and not hearing.awaits(1, 21.5 + AWAITED_S)


@pytest.mark.long
def test_lists_that_follow_each_other_hold_up_receipts_only_while_they_spread():
    story = formed(60, 1, calm_s=8)
    mesh, clock_s = mesh_of(story, "f1"), story.devices["f1"].clock_s
    story.run(mesh.presence.epochs[0].began_at + 1.2 * EPOCH_S - story.now - clock_s)
    for name in "f7", "f8", "f9":
        story.retire(name, via="f1")
        story.run(EPOCH_S)
    story.run_until(lambda: mesh.hearing.has_most(story.now + clock_s), 4)
    assert mesh.hearing.has_listened(story.now + clock_s)
