"""A phone holds a journey back though its app does not mark it, or has a clock that is behind."""

import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from hivewise.files.observations import parse_observation, with_ends_marked
from hivewise.files.table import FileError
from hivewise.node.store.learn.freshness import Freshness
from tests.store.commutes import STREET, drive
from tests.store.test_held_trips import set_clock, under_way, unmarked, wait
from tests.store.trips import MORNING, erase

__all__ = ["set_clock"]

LEGS = [replace(leg, id=str(leg.segment)) for leg in drive(range(10, 25), MORNING)]
ENDED = MORNING.replace(tzinfo=UTC).timestamp() + 450


@pytest.fixture
def phone(start, set_clock):
    set_clock(ENDED)
    return lambda: start(city=STREET, freshness=Freshness(UTC))


def held_after(phone, set_clock, *waits_s):
    """With a restart before each."""
    found = []
    for wait_s in waits_s:
        wait(store := phone(), set_clock, wait_s)
        found.append(store.held_back)
    return found


def test_an_unmarked_journey_is_on_offer_within_2_hours(phone, set_clock):
    phone().add([unmarked(LEGS)])
    assert held_after(phone, set_clock, 6299, 901) == [15, 0]


@pytest.mark.parametrize(
    "legs",
    [unmarked(LEGS[:-1]) + LEGS[-1:], under_way(LEGS[:-2]) + unmarked(LEGS[-2:])],
    ids=["marked as over", "no longer marked as ongoing"],
)
def test_one_that_its_app_has_ended_waits_20_minutes_at_most(phone, set_clock, legs):
    phone().add([legs])
    assert held_after(phone, set_clock, 299, 901) == [15, 0]


@pytest.mark.parametrize(("again", "left"), [(LEGS[-1:], 0), (unmarked(LEGS), 15)])
def test_its_last_leg_ends_it_later_but_a_retry_does_not(phone, set_clock, again, left):
    phone().add([unmarked(LEGS)])
    wait(store := phone(), set_clock, 600)
    store.add([again])
    assert held_after(phone, set_clock, 299, 901) == [15, left]


def test_the_end_of_another_app_s_journey_does_not_end_it(phone, set_clock):
    stroll = drive(range(50, 53), MORNING + timedelta(seconds=440), 3)
    stroll = [replace(leg, source="watch") for leg in stroll]
    for call in unmarked(LEGS), unmarked(stroll[:2]), stroll[2:]:
        phone().add([call])
    assert held_after(phone, set_clock, 3000)[0] >= 15


@pytest.mark.parametrize("how", ["with its last leg", "afterwards"])
@pytest.mark.parametrize(("ended", "left"), [(["app"], 15), (["app", "watch"], 0)])
def test_journeys_whose_legs_came_by_turns_each_end_whole(phone, set_clock, ended, left, how):
    watched = [replace(leg, source="watch") for leg in drive(range(40, 55), MORNING)]
    journeys, store = (
        {"app": LEGS, "watch": [replace(o, id=str(o.segment)) for o in watched]},
        phone(),
    )
    for number in range(15):
        for name, legs in journeys.items():
            is_end = number == 14 and name in ended and how == "with its last leg"
            store.add([(list if is_end else unmarked)([legs[number]])])
    for name in ended:
        store.add([journeys[name][-1:]])
    assert held_after(phone, set_clock, 299, 901) == [30, left]


def test_unmarked_legs_that_each_have_their_own_name_wait_from_the_last(phone, set_clock):
    legs = drive(range(10, 25), MORNING, 240)
    for number, leg in enumerate(unmarked(legs), 1):
        set_clock(ENDED + 240 * number)
        phone().add([[replace(leg, journey=str(number))]])
    assert held_after(phone, set_clock, 5800, 1400) == [15, 0]


def test_later_trips_do_not_prolong_its_wait(phone, set_clock):
    for hour in range(3):
        set_clock(ENDED + 3600 * hour)
        (store := phone()).add([unmarked(drive(range(10, 25), MORNING + timedelta(hours=hour)))])
    assert store.held_back == 30


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("behind_s", [600, 3600, 7200, 43_200, 10**7, 1.79e9])
@pytest.mark.parametrize("sent", [unmarked, under_way, list])
def test_legs_that_come_at_their_own_pace_wait_though_the_apps_clock_is_behind(
    phone, set_clock, behind_s, sent
):
    legs, store = drive(range(10, 25), MORNING - timedelta(seconds=behind_s - 420)), phone()
    for leg in sent(legs[:-1]) + legs[-1:]:
        store.add([[leg]])
        wait(store, set_clock, 30)
    # The first call has nothing to be compared with, so beyond these it is taken for an old trip.
    is_first_held = behind_s <= {list: 600, unmarked: 3600, under_way: 43_200}[sent]
    assert held_after(phone, set_clock, 269, 901) == [14 + is_first_held, 0]


def arrives(store, set_clock, day, behind_s):
    """Sends a whole trip that has just ended. Returns whether it is held back."""
    set_clock(ENDED + 86_400 * day + 1000 * day**2)
    store.tend(store.today)
    leaves = datetime.fromtimestamp(time.time() - 450 - behind_s, UTC).replace(tzinfo=None)
    store.add([drive(range(10, 25), leaves)])
    wait(store, set_clock, 2)
    return store.held_back > 0


@pytest.mark.parametrize("behind_s", [3600, 36_000, 10**8])
def test_whole_trips_from_a_slow_clock_wait_from_the_second_on(phone, set_clock, behind_s):
    late_s = [0, 20, 5, 100, 0]
    held = [arrives(phone(), set_clock, day, behind_s + s) for day, s in enumerate(late_s)]
    assert held == [False, True, True, True, True]
    erase(phone(), segments=[10])
    assert arrives(phone(), set_clock, 5, behind_s)


def test_old_trips_of_any_other_age_do_not_wait(phone, set_clock):
    ages_s = [36_000, 36_200, 50_000, 50_010, 40_000, 45_000]
    held = [arrives(phone(), set_clock, day, age_s) for day, age_s in enumerate(ages_s)]
    assert held == [False, False, False, True, False, False]


def test_one_app_s_slow_clock_holds_up_no_other_s_old_trips(phone, set_clock):
    assert [arrives(phone(), set_clock, day, 10**6) for day in range(2)] == [False, True]
    (store := phone()).add([[replace(leg, source="log") for leg in LEGS]])
    assert store.held_back == 15


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_log_ends_all_its_trips_but_one_that_may_still_grow(is_closed):
    later = drive(range(3), MORNING + timedelta(hours=1))
    rows = enumerate(unmarked(LEGS + later[:1]) + under_way(later[1:2]) + unmarked(later[2:]))
    last = False if is_closed else None
    marks = [o.ongoing for _, o in with_ends_marked(rows, is_closed=is_closed)]
    assert marks == [False] * 15 + [last, True, last]


def test_a_log_that_is_cut_short_keeps_its_last_trip_open():
    def rows():
        yield from enumerate(unmarked(LEGS))
        raise FileError(Path("log.csv"), 16, "cut short")

    taken = []
    with pytest.raises(FileError):
        taken.extend(o.ongoing for _, o in with_ends_marked(rows(), is_closed=True))
    assert taken == [None] * 15


@pytest.mark.parametrize("weather", ["rain", "Rain"])
@pytest.mark.parametrize("mark", [{}, {"ongoing": None}, {"ongoing": False}, {"ongoing": True}])
def test_an_app_s_mark_is_read_as_it_is_given(weather, mark):
    fields = {"segment": 1, "time": "2027-01-04T08:10:00", "weather": weather, "seconds": 9}
    assert parse_observation(fields | mark, UTC).ongoing is mark.get("ongoing")
