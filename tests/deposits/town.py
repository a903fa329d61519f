"""The stage for the stories of deposits: a few boxes, two riders who know a road, and an asker."""

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.hub.storage.packing import unpack
from hivewise.routing.peer import Peer
from hivewise.routing.saved import RECORD, packed_in

LEASE_S = 3 * 86_400.0
REPEAT_S = 1.0
"""For so long an entry may go on vouching for a reply that its keeper no longer gives."""
ROAD, SPARE = Story.context(7), Story.context(100)


class Town(Story):
    def __init__(self, boxes=6, lease_s=LEASE_S, seed=1, links="city", live=False):
        super().__init__(Peer, seed=seed, links=links)
        self.lease_s, self.all_boxes = lease_s, [f"f{n}" for n in range(boxes)]
        self.boxes(self.all_boxes)
        for n in range(0 if boxes else 5):
            self.phone(f"relay{n}")
        self.run(2)
        self.rider("ann", {ROAD: 0.8}, live=live)
        self.rider("bob", {ROAD: 0.5})
        self.rider("cat")
        self.settle()

    def add(self, *arguments, **more):
        return super().add(*arguments, **{"deposit_s": self.lease_s, **more})

    def rider(self, name, knows=None, **more):
        return self.phone(name, knows, dialable=False, **more)

    def keepers(self, context=ROAD):
        zone = self.network.city.zone_of[context >> SLOT_BITS]
        running = [name for name in self.all_boxes if self.devices[name].state == "running"]
        return [name for name in running if self.devices[name].router.role.tables.kept(zone)]

    def others(self, context=ROAD):
        return [name for name in self.all_boxes if name not in self.keepers(context)]

    def says(self, asker="cat", context=ROAD):
        """Who answers, and the reason if there is one."""
        asked = self.ask(asker, context)
        return asked.node, asked.outcome.reason

    def said_for(self, seconds, asker="cat", context=ROAD):
        """The same, of a question each second. A few that meet a dead hub are left out."""
        said = {(a.node, a.outcome.reason) for a in self.load([asker], [context], 1, seconds)}
        return said - {(None, "timeout"), (None, "no_route")}

    def until_receipt(self, name, within_s=10):
        return self.run_until(lambda: self.status(name).shared_s is None, within_s)

    def disks(self, *boxes):
        """All their bytes, and each record again with its figures unpacked, to search in."""
        rows = [row for name in boxes or self.all_boxes for row in self.devices[name].shelf.items()]
        filed = [(read_row(value)[0], key) for key, value in rows if key[:1] == RECORD]
        records = [encode(unpack(packed_in(one, key))) for one, key in filed if one is not None]
        return b"".join([*[key + value for key, value in rows], *records])
