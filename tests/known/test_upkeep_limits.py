"""Work that grows with what is waiting, or that one device's trouble puts on others."""

import pytest

from hivewise.links.agenda import Agenda
from hivewise.routing.greetings import Revoked
from hivewise.routing.hub.entry import errands
from hivewise.routing.hub.entry.giving import Giving
from hivewise.routing.hub.messages import Give
from hivewise.routing.params import GRACE_S
from hivewise.routing.rpc.pressure import Load
from tests.deposits.town import Town
from tests.known.issues import should, unless_spared
from tests.sim.town import listen


@pytest.mark.long
@pytest.mark.source
@unless_spared("902: an entry asks each giver that has no time again every 0.6 s")
def test_an_entrys_letters_do_not_grow_with_what_is_waiting(struck, monkeypatch):
    monkeypatch.setattr(errands, "OWN_GIVER_UP_TO", 0)
    town = Town(12)
    monkeypatch.setattr(Giving, "_has_time", lambda _: not struck)
    said, roads = listen(town), [town.context(road) for road in range(0, 256, 2)]
    town.publish("cat", dict.fromkeys(roads, 0.5))
    town.run(5)
    givers = [to for _, to, one in said if isinstance(getattr(one, "body", None), Give)]
    should(0 < len(givers) <= 4 * len(set(givers)), f"it wrote {len(givers)} letters in 5 s")


@unless_spared("3203: a hub greets each linked phone about a revoked box, asleep or not")
def test_a_revocation_costs_no_packets_to_a_frozen_phone(struck):
    town, sent = Town(5), []
    town.said_for(3, "ann")
    town.pause("ann")
    town.run(1)
    town.network.on_send = lambda sender, to, size: sent.append(to.name)
    for box in town.all_boxes[:4] if struck else ():
        town.network.call(
            town.devices[box], lambda own: own.parts.host.wire.revocations.revoke("gone", True)
        )
    town.run(5)
    should(sent.count("ann") <= 1, f"it was sent {sent.count('ann')} packets")


@pytest.mark.long
@unless_spared("3204: a box fetches no ticket until a question needs the link")
def test_a_box_that_has_been_idle_can_resume_with_any_other(struck):
    town = Town(48 if struck else 12)
    town.run(30)
    box = town.devices["f9"]
    lacking = [
        name
        for name in town.all_boxes
        if name not in box.router.parts.links.all and name != "f9"
        if not box.wire.has_ticket(town.devices[name].address)
    ]
    should(not lacking, f"{len(lacking)} would need a full handshake")


@unless_spared("3197: a link between boxes carries three chunks at a time, even of revocations")
def test_a_box_can_pass_on_a_large_file_of_revocations_within_the_grace(struck):
    """The lists of 120,000 names take about 6 MB, and the last may be the one that matters."""
    town, lists = Town(2), [bytes(1000)] * (6000 if struck else 60)
    link = town.devices["f0"].router.parts.links.all["f1"]
    town.network.call(town.devices["f0"], lambda _: [link.send(Revoked([one])) for one in lists])
    town.run(GRACE_S)
    should(link.delivered, f"{link.backlog_bytes} bytes are still waiting")


@unless_spared("3207: each wait for a shared core is taken for a stall, and so is excused")
def test_a_box_that_keeps_waiting_for_its_core_serves_no_question_that_is_past_its_deadline(struck):
    agenda = Agenda(0.0)
    load, late = Load(agenda, 0), 0
    for turn in range(1, 20):
        agenda.now, agenda.waited_s = 0.6 * turn, 0.5 if struck else 0.001
        late += load.admit(0.0) and agenda.waited_s > 0.4
    should(late <= 1, f"it served {late} that could not return in time")
