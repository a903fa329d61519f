"""An entry's repeats keep the promises that a keeper's replies keep."""

import pytest

from hivewise.routing.messages import Deposit, Question
from hivewise.routing.params import GRACE_S, PRESENT_S
from tests.deposits.test_repeats import town_with_entry
from tests.deposits.town import REPEAT_S, ROAD, Town


@pytest.mark.long
@pytest.mark.parametrize("town_seed", range(1, 7))
def test_no_repeat_outlasts_the_grace(town_seed):
    town = Town(8, seed=town_seed)
    keepers, (slow, *entries) = town.keepers(), town.others()
    town.run(GRACE_S)
    town.sever(["bob"], [*keepers, *entries])
    town.impair(slow, delay_s=1.5)
    town.kill(slow)
    town.start(slow)
    town.publish("bob", {ROAD: 0.99})
    due_at = town.now + GRACE_S
    town.run(6)
    asked = town.load(keepers + entries, [ROAD], 60, 6)
    assert max(one.asked_s for one in asked if one.vouched and one.node == "ann") < due_at


@pytest.mark.parametrize("is_earlier", [False, True])
def test_a_phone_labels_an_answer_that_is_worse_than_another_keepers(is_earlier):
    town, entry, road = town_with_entry()
    keeper = town.ask(entry, road).visits[-1]
    town.run(PRESENT_S + 0.1)

    def as_080(by, _, message):
        if is_earlier and by == "cat" and isinstance(message, Question):
            message.level = 1

    town.on_sent = as_080

    def ask_after_the_entry():
        town.ask(entry, road)
        asked = town.ask("cat", road)
        assert (asked.visits == ["cat", entry]) != is_earlier
        return asked

    town.models[keeper].publish({road: 0.99})  # it dies before its fellows hear of that
    assert ask_after_the_entry().node == keeper
    town.kill(keeper)
    town.run(REPEAT_S + 0.1)
    worse = ask_after_the_entry()
    assert worse.node == "ann" and not worse.vouched


def test_no_repeat_outlasts_a_short_lease():
    town, sent = Town(8, lease_s=10, links="none"), []
    town.run(10)
    entry = town.others()[0]

    def note_deposit(by, _, message):
        if by == "ann" and isinstance(message, Deposit):
            sent.append(town.now)

    town.on_sent = note_deposit
    town.run_until(lambda: sent, 10)
    town.pause("ann")
    town.run(sent[-1] + 8.4 - town.now)
    assert town.says(entry)[0] == "ann"
    town.partition(entry)
    town.run(sent[-1] + 10.2 - town.now)
    assert town.says(entry)[0] != "ann"
