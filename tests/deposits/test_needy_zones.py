"""A hub asks phones to deposit again where that is needed, and no more."""

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.messages import View
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.rpc.pressure import STRAINED
from tests.deposits.town import ROAD, Town
from tests.sim.town import listen


def test_a_strained_hub_names_only_zones_with_no_keeper_and_to_few_phones_at_a_time():
    town = Town(8)
    zone, others = town.network.city.zone_of[ROAD >> SLOT_BITS], town.others()
    town.kill(*town.keepers())
    town.run(GRACE_S / 2)
    hub = town.devices[others[0]].router.role
    hub.mesh.load = STRAINED
    assert hub._riders.needy([zone], []) == [zone]
    assert len(hub._riders.needy(town.network.city.zones, [])) < len(town.network.city.zones) / 2
    link, told = next(iter(hub._parts.links.all.values())), []
    for _ in range(30):
        hub._riders.parted(link)
        told += hub._riders._needy_for(link, [zone])
    assert 0 < len(told) < 15


def test_no_zone_is_needy_for_trouble_from_before_init():
    story = Story(Peer)
    story.boxes(f"f{n}" for n in range(4))
    story.run(2 * GRACE_S)
    said = listen(story)
    story.phone("ann", {ROAD: 0.8})
    story.run(2)
    story.init()
    story.run(1.5)
    story.phone("bob", {ROAD: 0.8})
    story.run(GRACE_S)
    views = [one for _, _, one in said if isinstance(one, View)]
    assert views and not any(view.needy for view in views)
