"""An expert's offers reach its keepers within the 10 s after which they call for labels."""

import pytest

from hivewise.routing.messages import Confidences, Find, Goodbye
from tests.sim.town import SPARE, named, town


@pytest.mark.parametrize("seed", range(4))
def test_an_old_link_to_a_wiped_phone_does_not_hide_that_it_is_now_a_keeper(seed):
    story = town(fog=1, phones=0, seed=seed)
    story.phone("bob", {SPARE: 0.5}, relay=False)
    story.phone("ann", {SPARE: 0.9}, relay=False, dialable=False, seeds=["f0"])
    story.settle()
    links = story.devices["ann"].router.overlay.neighbours
    story.run_until(lambda: "bob" in links, 60)
    story.run(20)
    story.run_until(lambda: story.devices["ann"].agenda.now - links["bob"].heard_at < 0.2, 30)
    story.wipe("bob")
    story.run(1)
    bob = story.devices["bob"].router
    story.network.call(story.devices["bob"], lambda _: bob.allow_relay(True))
    story.network.call(story.devices["bob"], lambda _: bob.hub.begin(0))
    story.run(8)
    assert bob.entries() == {SPARE: "ann"}


@pytest.mark.parametrize("seed", range(4))
def test_a_relay_notices_that_its_searches_go_to_a_hub_out_of_reach(seed):
    story = town(fog=12, phones=1, seed=seed)
    story.run(60)
    relay = story.devices["f0"].router
    far = (h for h in relay.overlay.hubs.values() if h.card.serves[0] not in relay.keeper.zones)
    quiet = min(far, key=lambda hub: hub.heard_at)
    story.cut(["f0"], [quiet.name])
    story.cut([quiet.name], ["f0"])
    zone, caller = quiet.card.serves[0], relay.overlay.neighbours["p0"]
    number = next(n for n in range(999) if relay.far.keeper(n, zone, ()) is quiet)
    find = Find(number, zone, 7, Confidences.of([]))
    story.network.call(story.devices["f0"], lambda _: relay.finder.on_find(caller, find))
    story.run(1.5)
    assert quiet.suspect_since is not None


def test_a_phone_keeps_a_spare_link_that_has_just_taken_its_first_offer_in_a_zone():
    story = town(fog=12, phones=0)
    story.phone("ann", relay=False)
    story.settle()
    story.run(20)
    ann, left = story.devices["ann"].router, []
    zone = story.network.city.zone_of[SPARE >> 8]
    keepers = [name for name in named(story, "f") if ann.overlay.hubs[name].keeps(zone)]
    ann.joining.home_hubs = lambda *_: [name for name in ann.overlay.hubs if name not in keepers]
    story.on_sent = lambda by, to, message: isinstance(message, Goodbye) and left.append(to)
    story.publish("ann", {SPARE: 0.9})
    story.run(2)
    assert keepers
    assert not left


def test_an_expert_that_has_had_no_answer_keeps_searching_though_a_keeper_is_linked():
    story = town(fog=1, phones=0)
    keeper = story.devices["f0"].router
    handlers = keeper.overlay.endpoint.handlers
    handlers[Find] = lambda *_: None
    story.phone("ann", {SPARE: 0.9}, relay=False)
    story.run(35)
    assert keeper.entries() == {}
    handlers[Find] = keeper.finder.on_find
    story.run(6)
    assert keeper.entries() == {SPARE: "ann"}
