"""When boxes die, what one question learns of a silent link serves the next, at little cost."""

import pytest

from hivewise.routing.hub.messages import Passed
from tests.deposits.town import ROAD, Town
from tests.sim.test_second_tries import asking_town
from tests.sim.town import any_seed, entry_of, listen

pytestmark = any_seed


def test_a_question_does_not_wait_again_for_an_entry_that_owes_a_reply(seed):
    town, entry, _ = asking_town(seed)
    town.kill(entry)
    first = town.send("cat", town.road)
    town.run(0.08)
    later = town.send("cat", town.road)
    town.run(0.4)
    assert first.vouched and later.vouched and later.wait_s < first.wait_s - 0.07


def test_a_phone_that_asks_often_tries_few_questions_twice(seed):
    """Each question leaves while others await their replies. That is no silence."""
    town = Town(12, seed=seed)
    town.run(10)
    for _ in range(600):
        town.send("cat", ROAD)
        town.run(town.random.expovariate(20))
    assert town.status("cat").counters["second_tries"] <= 10


def test_a_phone_that_is_behind_calls_no_spare(seed):
    town, entry, _ = asking_town(seed)
    town.devices["cat"].agenda.lag_s = 0.1
    town.kill(entry)
    town.ask("cat", town.road)
    assert not town.status("cat").counters["pings"]


def test_an_entry_turns_from_a_keeper_that_owes_a_reply_before_it_is_suspect(seed):
    town, _, keeper = asking_town(seed)
    town.kill(keeper)
    town.send("cat", town.road)
    town.run(0.07)
    said = listen(town)
    asked = town.ask("cat", town.road)
    assert asked.vouched and asked.wait_s < 0.02
    assert not [to for _, to, one in said if to == keeper and isinstance(one, Passed)]


@pytest.mark.long
def test_a_phone_whose_first_spares_are_dead_calls_only_two_more(seed):
    town = Town(20, seed=seed, links="none")
    town.run(10)
    town.ask("cat", ROAD)
    cat, entry = town.devices["cat"], town.devices[entry_of(town, "cat")]
    names = {town.devices[box].address: box for box in town.all_boxes}
    spares = [names[to] for to in cat.router.role._spares.besides(entry.address)]
    road = next(
        c for c in map(town.context, range(256)) if len({*spares[2:4]} & {*town.keepers(c)}) > 0
    )
    town.publish("ann", {road: 0.8})
    town.run(2)
    town.kill(entry.name, *spares[:2])
    asked = town.ask("cat", road)
    assert asked.node == "ann" and asked.wait_s < 0.2
    assert len({*spares} & {*cat.router.parts.links.all}) == 2
