"""A change gets through heavy loss within the grace, and costs little where nothing can."""

import pytest

from hivewise.links.link import Link
from hivewise.links.stream import Stream
from hivewise.routing.params import GRACE_S
from hivewise.routing.phone.urgent_change import Pressing
from hivewise.routing.rpc.neighbours import Links
from tests.deposits.test_delivery import HEAVY_LOSS
from tests.deposits.town import ROAD, SPARE, Town
from tests.sim.town import any_seed, both_ways

pytestmark = any_seed


def packets_of(town, name):
    sizes = []
    town.devices[name].on_packet = sizes.append
    return sizes


@pytest.mark.long
@both_ways
@pytest.mark.parametrize("chunk", range(2))
def test_a_phone_comes_back_from_a_cut_and_loses_most_packets(seed, deposit_s, chunk):
    for draw in range(15):
        town = Town(5, deposit_s, 30 * seed + 15 * chunk + draw)
        town.run(10 + 2 * draw)
        heal = town.partition("bob")
        town.publish("bob", {ROAD: 0.95})
        town.run(15)
        heal()
        town.impair("bob", **HEAVY_LOSS)
        town.until_receipt("bob")


def test_a_phone_does_not_press_boxes_that_it_cannot_hear(seed):
    town = Town(5, seed=seed)
    town.said_for(10, "bob")
    town.partition("bob")
    sent = packets_of(town, "bob")
    town.publish("bob", {ROAD: 0.95})
    town.run(GRACE_S)
    assert 0 < len(sent) < 20 * GRACE_S


@pytest.mark.source
def test_a_phone_that_can_get_no_receipt_through_its_loss_soon_stops_pressing(seed, monkeypatch):
    presses, press = [], Pressing._press
    monkeypatch.setattr(Pressing, "_press", lambda *given: note(press(*given)))

    def note(has_sent):
        presses.append(has_sent)
        return has_sent

    town = Town(3, seed=seed)
    town.run(10)
    town.kill("f1", "f2")
    town.impair("bob", **HEAVY_LOSS)
    town.publish("bob", {ROAD: 0.95})
    town.run(300)
    assert 600 < sum(presses) <= 600 + 300 + 1


@pytest.mark.source
@pytest.mark.parametrize("loss", [0.0, 0.6])
def test_a_link_that_seems_slow_is_pressed_only_if_it_loses_packets(seed, monkeypatch, loss):
    presses = []
    monkeypatch.setattr(Link, "press", lambda link: presses.append(link.resend_s))
    for draw in range(5):
        town = Town(1, seed=5 * seed + draw, links="none")
        town.impair("bob", delay_s=0.4)
        town.said_for(10, "bob")
        town.impair("bob", delay_s=0.4, loss=loss)
        town.said_for(5, "bob")
        town.publish("bob", {ROAD: 0.95})
        town.said_for(GRACE_S, "bob")
    assert any(resend_s > 0.5 for resend_s in presses) == bool(loss)


@pytest.mark.source
@pytest.mark.parametrize("lost_s", [4, 5, 6])
def test_a_box_repeats_its_lost_greeting_with_each_heartbeat(seed, monkeypatch, lost_s):
    """The other box says nothing until it has that, so it seems dead, and resends back off."""

    def lose_from_f1(link, *chunk):
        if link.name != "f1" or town.now > until_s:
            on_data(link, *chunk)

    town, on_data = Town(2, seed=seed, links="none"), Stream._on_data
    town.leave("f1")
    town.run(1)
    monkeypatch.setattr(Stream, "_on_data", lose_from_f1)
    monkeypatch.setattr(Links, "ping", lambda *_: None)  # an answer would bring a new link
    first, until_s = town.devices["f0"].router.role, town.now + lost_s
    town.start("f1")
    town.run(lost_s)
    assert not first.mesh.peers
    town.run_until(lambda: first.mesh.peers, 0.8)


@pytest.mark.long
@pytest.mark.parametrize(("boxes", "share", "draws"), [(5, 1.0, 12), (21, 0.9, 4), (48, 0.4, 2)])
def test_receipts_are_in_time_however_many_boxes_lose_most_packets(seed, boxes, share, draws):
    for draw in range(draws * seed, draws * (seed + 1)):
        town = Town(boxes, seed=draw)
        town.run(town.random.uniform(8, 13))
        lossy = town.random.sample(town.all_boxes, round(share * boxes))
        town.impair(*lossy, **HEAVY_LOSS)
        town.run(town.random.choice([0, 0, 1, 4]))
        town.publish("ann", {ROAD: 0.95})
        town.publish(lossy[0], {SPARE: 0.95})
        town.run(GRACE_S)
        assert [town.status(name).shared_s for name in ("ann", lossy[0])] == [None, None], draw
