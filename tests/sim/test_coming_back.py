"""After trouble, phones go back to where they were, and repair leaves room for questions."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Carry, CheckIn, Deposit
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, both_ways, entry_of, listen, named, road, town

pytestmark = any_seed


def asking_town(seed, **settings):
    story = town(fog=16, phones=12, seed=seed, **settings)
    story.run(60)  # what was deposited before `init` is sent once more
    ask(story, 5)
    return story


def ask(story, seconds):
    phones = named(story, "p")
    return story.load(phones, [road(phone) for phone in phones], 2 * len(phones), seconds)


def places(story, phones):
    return {phone: entry_of(story, phone) for phone in phones}


@pytest.mark.long
def test_after_an_outage_each_phone_is_back_at_its_own_entry_and_sends_no_deposit(seed):
    story = asking_town(seed, relay=False)
    phones = named(story, "p")
    before, heal = places(story, phones), story.partition(*phones)
    ask(story, 15)
    said = listen(story)
    heal()
    ask(story, 2 * GRACE_S)
    assert places(story, phones) == before
    assert not any(isinstance(one, Deposit) for _, _, one in said)


@both_ways
@pytest.mark.long
def test_an_entry_that_is_the_last_to_be_back_keeps_its_place(seed, deposit_s):
    story = asking_town(seed, relay=False, deposit_s=deposit_s)
    entry, heal = entry_of(story, "p0"), story.partition("p0")
    ask(story, 15)
    mend = story.sever(["p0"], [entry])
    heal()
    story.run_until(lambda: story.status("p0").neighbours, within_s=5)
    ask(story, 3)
    mend()
    ask(story, GRACE_S)
    assert entry in story.status("p0").neighbours
    assert entry_of(story, "p0") == entry or not deposit_s  # a live phone's homes are equals


@both_ways
@pytest.mark.long
def test_a_phone_that_was_served_by_volunteers_meanwhile_goes_back_to_its_entry(seed, deposit_s):
    story = asking_town(seed, deposit_s=deposit_s)
    phones = [name for name in named(story, "p") if story.devices[name].nat is not None]
    before, heal = places(story, phones), story.partition(*named(story, "p"))
    ask(story, 20)
    assert all(entry_of(story, phone)[0] == "p" for phone in phones)
    heal()
    ask(story, 2 * GRACE_S)
    assert sum(entry_of(story, phone) != before[phone] for phone in phones) <= len(phones) / 4


def test_while_every_hub_is_young_a_phone_asks_for_advice_less_and_less(seed):
    story = town(fog=4, phones=2, seed=seed, relay=False)
    story.run(GRACE_S)
    for box in named(story, "f"):
        story.start(box)
    said = listen(story)
    ask(story, 120)
    checks = [one for by, _, one in said if by == "p0" and isinstance(one, CheckIn)]
    assert 0 < sum(one.advise for one in checks) <= 6


def test_a_box_keeps_few_chunks_in_flight_to_another(seed):
    story = town(fog=2, phones=1, seed=seed, relay=False)
    heal, sizes = story.partition("f1"), []
    story.network.on_send = lambda by, to, size: to.name == "f1" and sizes.append(size)
    story.network.call(
        story.devices["f0"], lambda router: router.parts.links.all["f1"].send(Carry(bytes(20_000)))
    )
    story.run(0.01)
    heal()
    assert 1 < sum(size > 1000 for size in sizes) <= 3


@both_ways
def test_a_phone_waits_for_no_entry_that_was_retired_during_a_cut(seed, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.boxes(f"f{n}" for n in range(8))
    context = Story.context(7)
    story.phone("ann", {context: 0.3}, dialable=False)
    story.settle()
    entry = entry_of(story, "ann")
    others = [name for name in named(story, "f") if name != entry]
    heal = story.partition(entry, "ann")
    story.retire(entry, via=others[0])
    story.run(GRACE_S)
    story.publish("ann", {context: 0.9, Story.context(9): 0.9})
    story.run(2)
    story.kill(entry)
    story.run(5)
    heal()
    story.run_until(lambda: story.ask(others[0], Story.context(9)).node == "ann", within_s=7)


@both_ways
def test_no_question_is_refused_as_busy_once_the_boxes_have_room_again(seed, deposit_s):
    story, askers = Story(Peer, seed=seed, deposit_s=deposit_s), [f"p{n}" for n in range(4)]
    context = Story.context(7)
    story.boxes(["f0", "f1"], capacity=100)
    story.phone("ann", {context: 0.8}, dialable=False)
    for name in askers:
        story.phone(name, dialable=False)
    story.settle()
    story.load(askers, [context], 2000, 4)
    story.load(askers, [context], 20, 2)  # a hub's capacity is reckoned over one second
    assert not [one for one in story.load(askers, [context], 20, 3) if one.outcome.reason == "busy"]
