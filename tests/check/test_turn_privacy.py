"""The check of privacy sees an answer's turns and its jam, as any reader does."""

import pytest
from msgspec.structs import replace

from hivewise.model.dates import on_day
from hivewise.model.estimate import Figures, Lull, Stops, Turn, Weekdays
from hivewise.routing.messages import Reply
from tests.check.runs import faults

OWN = Figures(90.0, 80.0, 100.0, 0.3, 3, 0.1, 0.1)
STOPS = Stops(0.3, 200.0, 5.0, 58.0, 0.1)
any_detail = pytest.mark.parametrize(
    "detail",
    [
        {"turns": (Turn(8),)},
        {"jam": True},
        {"guessed": True},
        {"unsettled": 4},
        {"weekdays": (Weekdays(32),)},
        {"lull": Lull(1.5, True)},
    ],
)


@pytest.mark.parametrize(
    ("turns", "trips"), [([Turn(8)], 3), ([Turn(8), Turn(9)], 6), ([Turn(8, OWN)], 6)]
)
def test_each_turn_needs_three_trips_and_its_own_figures_three_more(run, turns, trips):
    for name, held in ("b", trips), ("c", max(trips - 1, 3)):
        run.observe(name, held)
        run.publish(name, 0.5, turns=tuple(turns))
    assert faults(run.check()) == ({"lone_turn": 1} if trips > 3 else {})


@pytest.mark.sweep(quick_every=5)
@any_detail
def test_one_trip_may_not_change_a_turn_or_a_jam(run, detail):
    run.offer("b", 0.5, stops=STOPS)
    run.observe("b", 1, at_s=5)
    run.publish("b", 0.5, at_s=5, stops=STOPS, **detail)
    assert faults(run.check()) == {"small_step": 1}


@any_detail
def test_a_message_may_name_no_turn_or_jam_that_was_not_published(run, detail):
    answer = run.offer("b", 0.5, stops=STOPS)
    for said in answer, replace(answer, estimate=replace(answer.estimate, **detail)):
        run.node("b", 5).sent("fog", Reply(1, answer=said))
    assert faults(run.check()) == {"unpublished_answer": 1}


def test_a_days_own_figures_need_three_trips_and_the_usual_days_three_more(run):
    for name, held in ("b", 6), ("c", 5):
        run.observe(name, held)
        run.publish(name, 0.5, weekdays=(Weekdays(4, OWN),))
    assert faults(run.check()) == {"lone_weekday": 1}


@pytest.mark.parametrize(("high_s", "expected"), [(100.0, {}), (101.0, {"false_tags": 1})])
def test_a_reply_may_have_the_figures_that_its_node_published_for_a_day(run, high_s, expected):
    run.observe("b", 6)
    answer = run.publish("b", 0.5, weekdays=(Weekdays(4, OWN),))
    run.ask(1, replace(answer, estimate=replace(on_day(4, answer.estimate), high_s=high_s)))
    assert faults(run.check()) == expected


@pytest.mark.parametrize("forged", [None, "figures", "day"])
def test_and_so_may_a_keepers_message(run, forged):
    run.observe("fog", 6)
    answer = run.publish("fog", 0.5, weekdays=(Weekdays(4, OWN),))
    days = (Weekdays(4, replace(OWN, high_s=101.0) if forged == "day" else OWN),)
    said = on_day(4, replace(answer.estimate, weekdays=days))
    said = replace(said, high_s=101.0) if forged == "figures" else said
    run.node("fog", 5).sent("a", Reply(1, answer=replace(answer, estimate=said)))
    assert faults(run.check()) == ({"unpublished_answer": 1} if forged else {})
