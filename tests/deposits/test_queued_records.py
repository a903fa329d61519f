"""A keeper and the records that are on their way to it."""

from hivewise.model.context import context_of
from hivewise.routing.hub.messages import Fetch, Fetched
from hivewise.routing.params import GRACE_S
from tests.deposits.town import Town
from tests.sim.town import listen


def test_a_keeper_does_not_fetch_what_is_queued_for_it():
    town = Town(2, links="none")
    town.impair("f0", delay_s=0.1)
    said = listen(town)
    town.publish("f0", {context_of(road, slot): 0.9 for road in range(256) for slot in range(300)})
    town.run(GRACE_S)
    kinds = {type(getattr(one, "body", None)) for _, _, one in said}
    assert town.status("f0").shared_s is not None and Fetch in kinds and Fetched not in kinds
