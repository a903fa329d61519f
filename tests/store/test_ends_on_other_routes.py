"""A trip that ends on another of the rider's routes leaves no mark on it."""

from datetime import UTC, timedelta
from random import Random

import pytest

from bench.privacy import marks
from hivewise.model.context import split
from hivewise.model.ends import Ends, driven
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive, roads_of
from tests.store.test_trip_ends import COMMUTES, MORNING
from tests.store.trips import erase, shown


def errands(hour, roads=range(10, 26)):
    """They are slow, so that an answer would show any that counted."""
    days = (MORNING.replace(hour=hour) - timedelta(7 * week + 1) for week in range(4))
    return [leg for day in days for leg in drive(roads, day, 70)]


def on(road, store):
    return {context: said for context, said in shown(store).items() if split(context)[0] == road}


@pytest.fixture
def phone(start):
    def phone(*folder, hide_ends=True):
        return start(*folder, city=STREET, freshness=Freshness(UTC, hide_ends=hide_ends))

    return phone


def test_nothing_is_withdrawn_for_a_first_stop_on_a_daily_route(phone):
    (store := phone()).add([COMMUTES])
    before, published = shown(store), []
    store.publish_to(published.append)
    store.add([drive(range(10, 26), MORNING - timedelta(1))])
    assert 25 in roads_of(store) and shown(store) == before and not published


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("hour", [8, 14])
@pytest.mark.parametrize("order", ["route first", "errands first", "together", "leg by leg"])
def test_the_road_of_an_end_answers_only_by_the_trips_that_passed(phone, tmp_path, hour, order):
    (plain := phone(tmp_path / "no errands")).add([COMMUTES])
    expected, store = on(25, plain), phone()
    for call in {
        "route first": [COMMUTES, errands(hour)],
        "errands first": [errands(hour), COMMUTES],
        "together": [COMMUTES + errands(hour)],
        "leg by leg": [COMMUTES, *([leg] for leg in errands(hour))],
    }[order]:
        store.add([call])
    assert expected and on(25, store) == expected == on(25, phone())


def test_the_road_is_withheld_again_once_the_passing_trips_are_erased(phone):
    (store := phone()).add([errands(14), COMMUTES])
    for day in {leg.time.replace(minute=0, second=0) for leg in COMMUTES}:
        erase(store, since=day, until=day + timedelta(hours=1))
        assert all(said.seconds < 40 for said in on(25, store).values())
    assert 25 in {road.segment for road in store.withheld()} - roads_of(store)


def test_the_legs_count_only_while_the_rider_hides_no_ends(phone):
    phone(hide_ends=False).add([COMMUTES, errands(14)])
    assert [len(on(25, phone(hide_ends=hides))) for hides in (False, True, False)] == [2, 1, 2]


def test_the_way_out_does_not_pass_the_end_of_the_way_home(phone):
    (store := phone()).add([COMMUTES, errands(17, range(39, 9, -1))])
    assert roads_of(store) and not {10, 39} & roads_of(store)


@pytest.mark.parametrize(
    "roads",
    [[*range(40, 10, -1), 10, 10, *range(11, 40)], [*range(30, 9, -1), *range(7, 0, -1)]],
    ids=["turns back", "goes on after a gap"],
)
def test_a_short_call_at_home_does_not_pass_along_its_roads(phone, roads):
    (store := phone()).add([COMMUTES])
    before = roads_of(store) & set(range(10, 20))
    store.add([errands(14, roads)])
    assert roads_of(store) & set(range(10, 20)) == before < set(range(10, 20))


@pytest.mark.parametrize("seed", range(5))
def test_the_same_legs_are_left_out_in_any_order(seed):
    daily = marks.route((0, 0), 0, 80)
    ways = [daily, daily, daily, daily[:41], daily[30:]]
    legs = [driven(o) for day in zip(ways, marks.MORNINGS, strict=False) for o in marks.drive(*day)]
    ends = Ends(Random(seed).randbytes(32), marks.city())
    at_once = ends.plus(legs)
    Random(seed).shuffle(legs)
    for part in range(3):
        ends = ends.plus(legs[part::3])
    assert (ends.hidden, ends.digest) == (at_once.hidden, at_once.digest)
    assert {daily[30], daily[40]} <= {leg[1] for leg in legs if ends.leaves_out(*leg[:2])}
    assert ends.hidden.isdisjoint(daily[12:68])
