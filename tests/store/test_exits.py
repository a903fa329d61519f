"""A leg gets its exit from the next one, however a phone's app cuts the journey into calls."""

from datetime import UTC, timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import Segment, Successor
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.model.revising import revise
from hivewise.node.store.learn import stored_model
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.rows import table as trip_table
from hivewise.node.store.upgrade import conversion
from tests.store.commutes import STREET, drive
from tests.store.test_held_trips import set_clock as set_clock
from tests.store.trips import MORNING, shown


@pytest.mark.parametrize("journey", [None, "to work"])
@pytest.mark.parametrize("legs_a_call", [1, 3, 4])
def test_a_live_journey_has_its_exits_though_the_app_restarts(
    start, set_clock, journey, legs_a_call
):
    def phone(now):
        set_clock(now.replace(tzinfo=UTC).timestamp())
        return start(city=STREET, today=now.date(), freshness=Freshness(UTC, hide_ends=False))

    for day in range(3):
        leaves = MORNING + timedelta(day, minutes=20)
        legs = [replace(leg, journey=journey) for leg in drive(range(4), leaves)]
        for first in range(0, 4, legs_a_call):
            call = legs[first : first + legs_a_call]
            phone(call[-1].time + timedelta(seconds=30)).add([call])
    estimates = shown(phone(leaves + timedelta(hours=1)))
    exits = [[turn.exit for turn in estimates[leg.context].turns] for leg in legs]
    assert exits == [[1], [2], [3], []]


def commutes(*legs):
    rows = []
    for week in range(12):
        time = MORNING - timedelta(weeks=week)
        for segment, seconds in legs:
            rows.append(Observation(segment, time, "clear", seconds + week / 10, mode="car"))
            time += timedelta(seconds=seconds)
    return rows


def exits_of(store):
    return {split(c)[0]: [turn.exit for turn in e.turns] for c, e in shown(store).items()}


CALLS = {
    "by leg": lambda rows: [[row] for row in rows],
    "backwards": lambda rows: [[row] for row in reversed(rows)],
    "by road": lambda rows: [rows[n::3] for n in range(3)],
}


@pytest.mark.parametrize("calls", CALLS)
def test_past_journeys_have_their_exits_in_whatever_pieces_they_come(start, calls):
    store = start()
    for call in CALLS[calls](commutes((1, 40), (2, 40), (3, 40))):
        store.add([call])
    assert exits_of(store) == exits_of(start()) == {1: [2], 2: [3], 3: []}


def test_a_busy_road_is_not_learned_again_for_each_late_exit(start, reads, monkeypatch):
    monkeypatch.setattr(trip_table, "_RELEARNED_AN_EXIT", 2)
    store = start()
    for row in commutes((1, 40), (2, 40)):
        store.add([[row]])
    assert 0 < len(reads) <= 4 and exits_of(store)[1] == [2]


def test_a_conversion_finds_the_exits_of_stored_journeys(start, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(stored_model, "with_exits", lambda batch, _: batch)
        (store := start()).add([commutes((1, 40), (2, 40))])
    assert exits_of(store) == {1: [], 2: []}
    with store._database.transaction():
        conversion._find_exits(store._database)
        replace(store._stored.state, revision=0).save(store._database)
    assert exits_of(start()) == {1: [2], 2: []}


@pytest.mark.parametrize("times_s", [(20, 130), (40, 40, 40, 40), (20, 20, 20, 20, 90)], ids=str)
def test_legs_over_roads_that_were_joined_are_added_up(start, city, times_s):
    count = len(times_s)
    (store := start()).add([commutes(*enumerate([*times_s, 30], 1))])
    joined = Segment(100, 1, count + 1, 500.0 * (count + 1), 0.0, 200.0 * count, 20.0 * count)
    heirs = {id: [Successor(100, 1.0, 1 / count)] for id in range(1, count + 1)}
    store.set_map(revise(city, [joined, *list(city.segments.values())[count:]], heirs))
    [whole] = [e for context, e in shown(store).items() if split(context)[0] == 100]
    assert whole.seconds == pytest.approx(sum(times_s), rel=0.05)
    assert exits_of(store)[100] == [count + 1] and not store.warnings


@pytest.mark.parametrize("size", [1, 5])
def test_a_named_journey_gets_its_exits_whatever_rows_come_between(start, monkeypatch, size):
    monkeypatch.setattr(stored_model, "_MOST_JOINED", 4)
    legs = [
        replace(leg, journey=f"car {n}", seconds=leg.seconds + n / 100, id=None)
        for n in range(30)
        for leg in drive(range(3), MORNING + timedelta(seconds=n / 10))
    ]
    legs.sort(key=lambda leg: leg.time)
    store = start(city=STREET)
    for first in range(0, len(legs), size):
        store.add([legs[first : first + size]])
    assert exits_of(store) == {0: [1], 1: [2], 2: []}
