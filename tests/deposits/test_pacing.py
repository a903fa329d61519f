"""Repeats back off, queues are bounded, withdrawals go first, and no turn grows with a backlog."""

from collections import Counter

import pytest

from hivewise.lab.sim.story import Asked, Story, grid_city
from hivewise.model.context import context_of
from hivewise.routing.greetings import encode
from hivewise.routing.hub.entry import receipts as intake
from hivewise.routing.hub.messages import Store
from hivewise.routing.messages import CheckIn, Deposit
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.phone.questions import Questions
from hivewise.routing.records import MOST_HOMES
from hivewise.routing.rpc import admission as visits
from tests.deposits.test_ledger import receipts, records
from tests.deposits.town import ROAD, Town
from tests.sim.town import listen


def city(side=16, boxes=2):
    story = Story(Peer, city=grid_city(side))
    story.boxes(f"f{n}" for n in range(boxes))
    story.phone("van", {ROAD: 0.8}, dialable=False)
    story.settle()
    return story


def sends(said):
    batches = [(by, one) for by, _, one in said if isinstance(one, Deposit)]
    return Counter((by, record.zone) for by, one in batches for record, _ in one.records)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("confidence", [0, 0.4], ids=["all trips", "some trips"])
def test_an_erase_overtakes_a_long_import_which_is_sent_once(confidence):
    story = city(60)
    story.impair("van", delay_s=0.25)
    said = listen(story)
    story.publish(
        "van", {story.context(n, hour): 0.5 for n in range(200, 3600) for hour in range(4)}
    )
    story.run(12)
    assert story.status("van").gauges["zones_without_receipt"] > 300
    story.publish("van", {ROAD: confidence})
    story.run(6)
    answer = story.ask("f0", ROAD).outcome.answer
    assert (answer.estimate.confidence if answer else 0) == confidence
    receipts(story, "van", 60)
    assert sends(said).total() < 1.1 * len(sends(said))  # it may have moved to another entry


@pytest.mark.source
@pytest.mark.long
def test_a_box_with_many_zones_looks_at_few_in_a_turn_though_none_gets_a_receipt(monkeypatch):
    story, looks, receipt = city(140, boxes=3), Counter(), intake.Intake._receipt
    monkeypatch.setattr(
        intake.Intake, "_receipt", lambda *given: looks.update([story.now]) or receipt(*given)
    )
    story.kill("f1", "f2")
    story.run(5)
    story.publish("f0", {story.context(road): 0.5 for road in range(0, 140 * 140, 2)})
    story.run(5)
    assert story.status("f0").gauges["zones_without_receipt"] == 4900 <= len(records(story, "f0"))
    assert max(looks.values()) < 2000


@pytest.mark.long
def test_a_crowd_of_new_phones_does_not_livelock_slow_boxes():
    story = Story(Peer)
    story.boxes(boxes := [f"f{n}" for n in range(6)])
    story.settle()
    crowd = [story.phone(f"p{n}", dialable=False).name for n in range(50)]
    story.settle()
    story.set_speed(*boxes, speed=0.02)
    said = listen(story)
    for name in crowd:
        roads = story.random.choices(range(256), k=200)
        story.publish(name, {story.context(road, n % 24): 0.8 for n, road in enumerate(roads)})
    story.run_until(lambda: all(story.status(name).shared_s is None for name in crowd), 120, 2)
    assert sends(said).total() < 3 * len(sends(said))


def test_many_repeats_that_draw_no_word_come_ever_more_seldom():
    story = city(boxes=1)
    handlers = story.devices["f0"].router.parts.links.endpoint.handlers
    handlers[Deposit], said = lambda link, deposit: None, listen(story)
    story.publish("van", {context_of(road, slot): 0.5 for road in range(256) for slot in range(8)})
    story.run(180)
    assert 4 * 64 <= sends(said).total() <= 12 * 64  # once in 9 s would be 20 for each zone


def test_a_batch_for_a_keeper_is_bounded_in_bytes():
    """What changes at midnight may be nearly all of a record."""
    story = city()
    model = story.models["van"]
    model.coming = [(story.devices["van"].router.parts.host.wall() + 3600, model)] * 40
    said = listen(story)
    story.publish("van", {story.context(road): 0.5 for road in range(256)})
    receipts(story, "van", 30)
    letters = [getattr(one, "body", None) for _, _, one in said]
    assert 10_000 < max(len(encode(one)) for one in letters if isinstance(one, Store)) < 30_000


@pytest.mark.source
@pytest.mark.parametrize("roads", [128, 224])
def test_a_full_entry_takes_only_news_and_has_the_keepers_label(monkeypatch, roads):
    monkeypatch.setattr(intake, "MOST_BYTES", 20_000)
    story = city()
    story.phone("bob", {(last := context_of(255, 0)): 0.3}, dialable=False)
    story.settle()
    story.run(GRACE_S)
    knows = {context_of(road, slot): 0.9 for road in range(256 - roads, 256) for slot in range(96)}
    story.publish("van", knows)
    entries = [story.devices[box].router.role._intake for box in ("f0", "f1")]
    for _ in range(100):
        story.run(GRACE_S / 100)
        assert sum(one.size for entry in entries for one in entry.pending.values()) < 50_000
    story.publish("van", {ROAD: 0})
    story.run(2)
    assert story.ask("f0", ROAD).node is None
    is_waiting, asked = story.status("van").shared_s, story.ask("f0", last)
    has_come = roads == 128 and asked.node == "van"  # this backlog may have got so far by now
    assert has_come or (is_waiting and not asked.vouched)
    receipts(story, "van", 400)


@pytest.mark.long
def test_phones_check_in_about_once_with_each_home_when_their_hubs_turn_steady():
    story = Story(Peer)
    for n in range(30):
        story.phone(f"p{n}", {story.context(8 * n): 0.5})
    story.run(20)
    said = listen(story)
    story.init()
    story.run(4)
    most = Counter(by for by, _, one in said if isinstance(one, CheckIn)).most_common(1)[0][1]
    assert MOST_HOMES // 2 < most < 2 * MOST_HOMES


@pytest.mark.source
def test_many_questions_that_find_no_link_are_not_all_tried_again_for_each(monkeypatch):
    town, tries, send = Town(1), [], Questions._send
    monkeypatch.setattr(Questions, "_send", lambda *given: tries.append(1) or send(*given))
    town.run(50)
    replies = []

    def ask_all(router):
        for n in range(200):
            town.asked[n] = Asked(town.now, 8)
            router.ask(n, ROAD, 0.4, 8, replies.append)

    town.network.call(town.devices["cat"], ask_all)
    town.run(1)
    assert sum(one.answer is not None for one in replies) == 200 and len(tries) < 10 * 200


@pytest.mark.source
def test_a_hub_remembers_only_so_many_visits(monkeypatch):
    monkeypatch.setattr(visits, "MOST_REMEMBERED", 50, raising=False)
    town = Town(1)
    assert all(one.node for one in town.load(["cat"], [ROAD], 100, 3))
    assert len(town.devices["f0"].router.parts.visits._recent) <= 100


def test_nothing_is_vouched_for_past_offers_that_wait_in_a_box_s_own_queue():
    story = Story(Peer, links="none")
    story.boxes(["f0", "f1"])
    story.publish("f1", {(last := context_of(255, 0)): 0.3})
    story.settle()
    story.impair("f0", delay_s=0.1)
    story.run(GRACE_S)
    story.publish("f0", {context_of(road, slot): 0.9 for road in range(256) for slot in range(600)})
    story.run(GRACE_S)
    poor = [one for one in story.load(["f1"], [last], 2, 2) if one.node == "f1"]
    assert poor and all(one.degraded for one in poor)
