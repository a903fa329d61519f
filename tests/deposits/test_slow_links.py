"""Many replies take a while to cross a slow link. They are not lost, so nothing is asked again."""

from collections import Counter

import pytest

from hivewise.routing import messages as m
from tests.deposits.test_routes import ROUTE, ask, said, town_with_route
from tests.deposits.town import ROAD


def slow_town(kbit_s):
    town, sent = town_with_route(links="none"), Counter()
    town.impair("cat", delay_s=0.025)
    town.said_for(15)
    town.narrow("cat", kbit_s)
    town.on_sent = lambda by, to, one: by == "cat" and sent.update([type(one)])
    return town, sent


def test_a_route_is_sent_once_and_costs_no_later_question():
    town, sent = slow_town(256)
    legs = ask(town)
    assert said(legs) == {("ann", None): len(ROUTE)} and max(leg.wait_s for leg in legs) > 0.15
    assert sent[m.Route] == 2 and not sent[m.Ping]
    assert town.ask("cat", ROAD).wait_s < 0.07


def test_many_questions_at_once_are_sent_once_and_cost_no_later_question():
    town, sent = slow_town(512)
    town.network.call(town.devices["cat"], lambda router: router.cork())
    asked = [town.send("cat", road) for road in ROUTE[:80]]
    town.network.call(town.devices["cat"], lambda router: router.uncork())
    town.run(0.4)
    assert said(asked) == {("ann", None): 80} and max(one.wait_s for one in asked) > 0.2
    assert sent[m.Question] == 80 and not sent[m.Ping]
    assert town.ask("cat", ROAD).wait_s < 0.07


def test_a_long_routes_replies_are_packed_into_under_half_of_the_bytes():
    town, sizes = town_with_route(links="none"), []
    town.network.on_send = lambda by, to, size: to.name == "cat" and sizes.append(size)
    for start in range(0, len(ROUTE), 20):
        ask(town, route=ROUTE[start : start + 20])
    plain, sizes[:] = sum(sizes), []
    assert said(ask(town)) == {("ann", None): len(ROUTE)} and sum(sizes) < plain / 2


@pytest.mark.parametrize("packed", [b"", b"\xff" * 20, m.pack([bytes(m.MOST_UNPACKED)])])
def test_packed_replies_that_are_damaged_or_too_long_count_as_lost(packed):
    assert m.unpack(packed) == []
