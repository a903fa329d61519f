"""Three newer riders get a surer sleeper's old time labelled, however many share that time."""

from datetime import date

import pytest

from hivewise.model.estimate import Turn
from hivewise.model.news import judge
from hivewise.model.publishing import Model
from hivewise.routing import saved
from hivewise.routing.hub.storage.packing import items_in
from tests.deposits.crowds import ROAD, crowd, figures
from tests.sim.town import both_ways

TODAY = date(2027, 1, 14)
DAY = TODAY.toordinal()
VETERAN = {"day": DAY - DAY % 14}


def newcomer(seconds, days_ago=0, **more):
    return {"seconds": seconds, "confidence": 0.3, "count": 3, "day": DAY - days_ago, **more}


def verdict(riders, exit=None):
    riders = [dict(rider) for rider in riders]
    days = [rider.pop("day") for rider in riders]
    found = judge([figures(**rider) for rider in riders], days, exit, None)
    return found.disputed, round(found.consensus.seconds, -1)


@both_ways
@pytest.mark.parametrize("veterans", [5, 40, pytest.param(200, marks=pytest.mark.long)])
def test_a_changed_road_is_disputed_and_its_consensus_is_the_new_time(veterans, deposit_s):
    story = crowd([VETERAN] * veterans + [newcomer(120)] * 3, deposit_s=deposit_s)
    outcome = story.ask("asker", ROAD).outcome
    assert (outcome.reason, outcome.consensus.seconds) == ("disputed", 120)
    assert outcome.answer.estimate.confidence == 0.8


def test_neither_renewals_nor_a_keepers_restart_make_the_old_time_newer():
    story = crowd([VETERAN] * 20 + [newcomer(120)] * 3, deposit_s=300)
    story.pause("p20", "p21", "p22")
    story.run(130)
    story.start("f0")
    story.run(20)
    assert story.ask("f0", ROAD).outcome.reason == "disputed"


@pytest.mark.parametrize(
    ("others", "expected"),
    [
        ([newcomer(30)] * 3, (True, 30)),
        ([newcomer(120)] * 3 + [newcomer(60, 1)] * 30, (True, 120)),
        ([newcomer(120, 1)] * 3 + [newcomer(60)] * 3, (False, 60)),
        ([newcomer(120)] * 2, (False, 60)),
        ([newcomer(120, 20)] * 3, (False, 60)),
        ([newcomer(120), newcomer(120), newcomer(30)], (False, 60)),
        ([newcomer(75)] * 3, (False, 60)),
    ],
    ids=["quicker", "among newcomers", "over", "two", "older", "at odds", "near"],
)
def test_what_counts_as_news(others, expected):
    assert verdict([VETERAN] * 40 + others) == expected


def test_news_of_one_turn_is_none_of_another():
    both = VETERAN | {"turns": (Turn(8), Turn(23))}
    riders = [both] * 40 + [newcomer(120, turns=(Turn(23),))] * 3
    assert [verdict(riders, exit) for exit in (8, 23)] == [(False, 60), (True, 120)]


@pytest.mark.parametrize(
    ("times", "day"),
    [([60] * 3, DAY), ([60] * 30, DAY - DAY % 14), ([120] * 6 + [60] * 30, DAY)],
    ids=["a newcomer", "a commuter", "a commuter who has seen it change"],
)
def test_a_model_gives_an_exact_day_only_for_knowledge_that_is_new(times, day):
    trips = [(ROAD, DAY - ago, seconds + ago % 3) for ago, seconds in enumerate(times)]
    assert Model.from_history(trips, TODAY).snapshot().day_of(ROAD) == day


@pytest.mark.parametrize(("last_s", "dated"), [(70, []), (120, [62, 120])])
def test_a_keepers_disk_has_exact_days_only_in_a_row_that_may_hold_news(last_s, dated):
    story = crowd([VETERAN, newcomer(62), newcomer(last_s)])
    rows = [row for key, row in story.devices["f0"].shelf.items() if key[:1] == saved.RECORD]
    items = [item for row in rows for item in items_in(saved.read(row, saved.Filed).items)]
    assert sorted(item.estimate.seconds for item in items if item.day == DAY) == dated


def test_a_newer_day_is_sent_though_the_figures_stand():
    story = crowd([VETERAN] * 5 + [newcomer(120, 20)] * 3)
    assert story.ask("asker", ROAD).vouched
    for name in "p5", "p6", "p7":
        story.models[name].day = DAY
        story.network.call(story.devices[name], lambda router: router.published([ROAD]))
    story.run(5)
    assert story.ask("asker", ROAD).outcome.reason == "disputed"
