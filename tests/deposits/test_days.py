"""A sleeper's deposit follows midnight, and is labelled once its calendar is outdated."""

from datetime import date, timedelta
from operator import methodcaller

import pytest

from hivewise.lab.sim.story import Asked
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.publishing import Model, Snapshot
from tests.deposits.crowds import figures
from tests.deposits.town import ROAD, SPARE, Town

TODAY = date(2027, 1, 15)  # two days before a period begins


def host_of(town, name):
    return town.devices[name].router.parts.host


def test_a_model_knows_what_it_will_say_on_each_of_the_next_days():
    model = Model(TODAY, secret=b"s")
    days = {ROAD: TODAY.toordinal(), SPARE: TODAY.toordinal() - 15}
    model.apply(model.learn([(c, day - n, 60 + n) for c, day in days.items() for n in range(9)], 1))
    ahead, said = dict(model.at_midnights(3)), {c: model.version_of(c) for c in days}
    assert [set(one.estimates) for one in ahead.values()] == [{ROAD, SPARE}, {SPARE}]
    for day in [TODAY + timedelta(n) for n in (1, 2, 3)]:
        model.apply(model.review(day, model.version + 1))
        later = ahead.get(day, Snapshot(0, {}))
        said |= {context: later.version_of(context) for context in later.estimates}
        assert said == {context: model.version_of(context) for context in days}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sleepers_answer_changes_at_each_midnight_that_it_set(restarts):
    town = Town(2)
    now = host_of(town, "ann").wall()
    nights = [Snapshot(0, {ROAD: figures(confidence=sure)}) for sure in (0.7, 0.3)]
    town.models["ann"].coming = list(zip([now + 40, now + 80], nights, strict=True))
    town.publish("ann", {ROAD: 0.8})
    town.run(5)
    town.pause("ann")
    for box in town.all_boxes * restarts:
        town.start(box)
    answers = []
    for wait_s in 32, 6, 40:
        town.run(wait_s)
        answers.append(town.ask("f0", ROAD).outcome.answer)
    assert [one.estimate.confidence for one in answers] == [0.8, 0.7, 0.5]
    assert answers[1].version == nights[0].version_of(ROAD)


@pytest.mark.parametrize(
    ("calendar", "reason"),
    [
        (Calendar.of(holidays=[TODAY + timedelta(3)]), None),
        (Calendar.of(holidays=[TODAY - timedelta(1)]), "catching_up"),
        (Calendar.of(weekend=["fri", "sat"]), "catching_up"),
        (Calendar.of(zone="Europe/Berlin"), "catching_up"),
    ],
    ids=["a holiday to come", "a past holiday", "another weekend", "another clock"],
)
def test_a_deposit_is_labelled_while_a_new_calendar_would_sort_its_trips_otherwise(
    calendar, reason
):
    town = Town(2)
    host_of(town, "ann").today = TODAY.toordinal
    town.publish("ann", {ROAD: 0.8})
    town.until_receipt("ann")
    for box in town.all_boxes:
        host_of(town, box).calendar = lambda: calendar
    assert town.says() == ("ann", reason)
    host_of(town, "ann").calendar = lambda: calendar
    town.network.call(town.devices["ann"], lambda router: router.published(()))
    assert (town.status("ann").shared_s is None) == (reason is None)
    town.until_receipt("ann")
    assert town.says() == ("ann", None)


def test_a_question_about_a_date_that_the_keeper_knows_to_be_a_holiday_is_labelled():
    town, outcomes = Town(1), []
    for n, calendar in enumerate([USUAL, Calendar.of(holidays=[TODAY])]):
        host_of(town, "f0").calendar = lambda calendar=calendar: calendar
        town.asked[n] = Asked(town.now, 8)
        question = n, ROAD, 0.4, 8, outcomes.append
        town.network.call(
            town.devices["cat"], methodcaller("ask", *question, day=TODAY.toordinal())
        )
        town.run(1)
    assert [one.reason for one in outcomes] == [None, "catching_up"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_phone_whose_clock_is_put_right_takes_back_its_false_midnight(restarts):
    town = Town(2)
    town.devices["ann"].wall_ahead_s = 5 * 3600
    night = Snapshot(0, {ROAD: figures(confidence=0.7)})
    town.models["ann"].coming = [(host_of(town, "ann").wall() + 100, night)]
    town.publish("ann", {ROAD: 0.8})
    town.run(5)
    town.devices["ann"].wall_ahead_s = 0
    if restarts:
        town.start("ann")
    town.run(120)
    assert town.ask("f0", ROAD).outcome.answer.estimate.confidence == 0.8
