"""What an asker itself adds to the promises: its tries' hops, and labels that only it can give."""

from math import nan

from msgspec.structs import replace

from hivewise.links.agenda import Agenda
from hivewise.model.estimate import Estimate
from hivewise.routing.asker.questions import Asking
from hivewise.routing.interface import Answer
from hivewise.routing.messages import LEVEL, Question, Reply
from hivewise.routing.params import TRUST_S
from hivewise.routing.rpc.tries import Budget, Tries
from tests.deposits.town import ROAD, Town


def reply(confidence, keeper="f0"):
    estimate = Estimate(60.0, 50.0, 70.0, confidence, 12, 0.05, -1.0)
    return Reply(0, answer=Answer("ann", 1, estimate), keeper=keeper)


def begin(budget=None):
    replies, question = [], Question(1, 0, LEVEL, 0, 7, 0, 8, 0)
    return Tries(budget or Budget(Agenda(0.0)), question, 0.4, replies.append), replies


def asking_in(town):
    parts = town.devices["cat"].router.parts
    return Asking(parts.host, parts.expert, parts.calls.pace)


def test_two_tries_share_the_hop_limit():
    tries, _ = begin(budget := Budget(Agenda(0.0)))
    assert budget.plan(tries.question, 0.4, 1)
    assert tries.question.hops_left + tries.add(1, "f0").hops_left == 8


def test_tries_on_several_sides_share_it_too_and_the_best_reply_wins():
    tries, replies = begin()
    tries.plan_sides(3)
    assert sum(one.hops_left for one in (tries.question, tries.add(1, ""), tries.add(2, ""))) == 8
    for confidence in 0.5, 0.9, 0.7:
        tries.ended(reply(confidence))
    assert replies == [reply(0.9)]


def test_no_keeper_vouches_for_tries_that_went_to_different_sides():
    tries, replies = begin()
    tries.is_doubtful = lambda: True
    tries.ended(reply(0.5))
    assert [one.reason for one in replies] == ["catching_up"]


def test_no_second_try_is_planned_just_after_a_hub_was_busy():
    budget = Budget(Agenda(0.0))
    begin(budget)[0].ended(Reply(0, reason="busy"))
    tries, _ = begin(budget)
    budget.plan(tries.question, 0.4, 1)
    assert tries.question.attempt is None


def test_an_answer_that_is_worse_than_another_keeper_just_gave_is_labelled():
    town = Town(1)
    asking = asking_in(town)
    assert asking.outcome(ROAD, 0, reply(0.9), town.now).reason is None
    assert asking.outcome(ROAD, 0, reply(0.5, "f1"), town.now).reason == "expert_lost"
    town.run(TRUST_S + 1)
    town.status("cat")  # which brings its clock up to date
    assert asking.outcome(ROAD, 0, reply(0.5, "f1"), town.now).reason is None


def test_a_repeat_says_that_an_answer_has_fallen_only_if_it_is_surely_the_later_word():
    town = Town(1)
    town.status("cat")
    asking, began, given = asking_in(town), town.now, reply(0.9)
    clock = town.devices["cat"].agenda
    assert asking.outcome(ROAD, 0, given, clock.now).reason is None

    def repeated(keeper, after_s):
        town.run(began + after_s - town.now)
        town.status("cat")
        repeat = replace(reply(0.5, "entry"), repeated_from=keeper)
        return asking.outcome(ROAD, 0, repeat, clock.now).reason

    assert repeated(given.keeper, 0.5) == repeated("another", 1.1) == "expert_lost"
    assert repeated(given.keeper, 1.2) is None


def test_figures_that_are_no_numbers_never_reach_the_app():
    asking, broken = asking_in(Town(1)), reply(0.9)
    broken.answer = replace(broken.answer, estimate=replace(broken.answer.estimate, seconds=nan))
    assert asking.outcome(ROAD, 0, broken, 0.0).answer is None
