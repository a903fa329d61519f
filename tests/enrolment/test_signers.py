"""What keepers and phones do when a signer falls, in the simulator."""

import pytest

from hivewise.lab.sim.sessions import SimSession
from hivewise.model.context import SLOT_BITS
from tests.deposits.operator import declare_lost
from tests.deposits.town import ROAD, SPARE, Town

pytestmark = pytest.mark.source


def disown(town, boxes):
    for device in [town.devices[box] for box in boxes]:
        revoke = device.wire.revocations.revoke
        town.network.call(device, lambda _, revoke=revoke: revoke(SimSession.signer.decode(), True))


@pytest.mark.parametrize("later", [{}, {ROAD: 0.1}])
def test_a_record_that_was_replaced_under_a_fallen_signer_does_not_return(monkeypatch, later):
    town = Town(3)
    town.kill("f2")
    monkeypatch.setattr(SimSession, "signer", b"the next")
    town.run(20)
    town.publish("ann", {ROAD: 0} | later)
    town.until_receipt("ann", 30)
    town.kill("ann")
    disown(town, ["f0", "f1"])
    town.run(5)
    town.start("f2")
    assert "ann" not in {node for node, _ in town.said_for(20)}


def test_a_phone_that_has_left_a_lost_zone_deposits_again_under_its_next_signer(monkeypatch):
    town = Town(2)
    town.publish("ann", {ROAD: 0.8, SPARE: 0.8})
    town.run(5)
    declare_lost(town, "f0", town.network.city.zone_of[SPARE >> SLOT_BITS])
    town.said_for(70, "ann")
    town.publish("ann", {ROAD: 0.8, SPARE: 0})
    town.said_for(70, "ann")
    disown(town, town.all_boxes)
    town.run(5)
    assert town.says()[0] is None
    monkeypatch.setattr(SimSession, "signer", b"the next")
    monkeypatch.setattr(SimSession, "generation", 1)
    town.said_for(70, "ann")
    assert town.says()[0] == "ann"
