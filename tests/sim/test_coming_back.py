"""After trouble, phones go back to where they were, and repair leaves room for questions."""

from collections import Counter

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Advice, Advise, Deliver, Summary, encode
from hivewise.routing.params import GRACE_S, REFRESH_S, TRUST_S
from hivewise.routing.peer import Peer
from tests.sim.town import agent_of, any_seed, listen, named, road, town

pytestmark = any_seed


def asking_town(seed, **settings):
    story = town(fog=16, phones=12, seed=seed, **settings)
    ask(story, 5)
    return story


def ask(story, seconds):
    phones = named(story, "p")
    return story.load(phones, [road(phone) for phone in phones], 2 * len(phones), seconds)


def places(story, phones):
    return {p: (agent_of(story, p), story.status(p).neighbours) for p in phones}


def zones_sent_to_boxes(said, phones):
    summaries = [one for by, to, one in said if by in phones and to[0] == "f"]
    return sum(len(one.zones) for one in summaries if isinstance(one, Summary))


def test_after_an_outage_each_phone_calls_only_its_own_homes_and_sends_no_offer(seed):
    story = asking_town(seed, relay=False)
    phones = named(story, "p")
    before, heal = places(story, phones), story.partition(*phones)
    ask(story, 15)
    said = listen(story)
    heal()
    ask(story, 2 * GRACE_S)
    assert places(story, phones) == before and not zones_sent_to_boxes(said, phones)
    assert all(to in before[by][1] for by, to, _ in said if by in phones)


def test_an_agent_that_is_the_last_to_be_back_keeps_its_place(seed):
    story = asking_town(seed, relay=False)
    agent, heal = agent_of(story, "p0"), story.partition("p0")
    ask(story, 15)
    mend = story.sever(["p0"], [agent])
    heal()
    story.run_until(lambda: story.status("p0").neighbours, within_s=5)
    ask(story, 3)
    mend()
    ask(story, GRACE_S)
    assert agent_of(story, "p0") == agent


def test_a_phone_that_was_served_by_volunteers_meanwhile_goes_back_to_its_agent(seed):
    story = asking_town(seed)
    phones = [name for name in named(story, "p") if story.devices[name].nat is not None]
    before, heal = places(story, phones), story.partition(*named(story, "p"))
    ask(story, 20)
    assert all(agent_of(story, phone)[0] == "p" for phone in phones)
    heal()
    ask(story, 2 * GRACE_S)
    assert sum(agent_of(story, phone) != before[phone][0] for phone in phones) <= len(phones) / 4


def test_after_trouble_a_hub_advises_new_homes_at_a_pace(seed):
    story = town(fog=4, phones=2, seed=seed, relay=False, capacity=100)
    adviser = story.devices["f1"].router.hub.adviser

    def given_more_homes():
        chosen = [adviser.choose({}, Advise([], ["f1"], [], 0), 3, f"q{n}") for n in range(10)]
        return sum(len(homes) > 1 for homes, _ in chosen)

    assert given_more_homes() == 10
    story.devices["f0"].agenda.waited_s = 0.2
    story.phone("late", seeds=["f0"], relay=False)
    story.run(GRACE_S)
    story.devices["f0"].agenda.waited_s = 0
    story.run(3 * GRACE_S)
    assert given_more_homes() == 1
    story.run(TRUST_S)
    assert given_more_homes() == 10


def test_a_zone_that_many_know_is_refreshed_a_packet_or_two_at_a_time(seed):
    story = Story(Peer, seed=seed)
    story.boxes(["f0"])
    for n in range(20):
        knows = {story.context(0, hour, "clear"): 0.8 for hour in range(24)}
        story.phone(f"p{n}", knows, relay=False)
    story.settle()
    keeper, sizes = story.devices["f0"].router.hub.keeper, Counter()
    keeper.on_reports = lambda reports: sizes.update({story.now: len(encode(Deliver(0, reports)))})
    story.run(REFRESH_S)
    assert sum(sizes.values()) > 6000 and max(sizes.values()) < 2400


def test_a_box_keeps_few_chunks_in_flight_to_another(seed):
    story = town(fog=2, phones=1, seed=seed, relay=False)
    heal, sizes = story.partition("f1"), []
    story.network.on_send = lambda by, to, size: to.name == "f1" and sizes.append(size)
    story.network.call(
        story.devices["f0"], lambda router: router.links.all["f1"].send(Advice([], bytes(20_000)))
    )
    story.run(0.01)
    heal()
    assert 1 < sum(size > 1000 for size in sizes) <= 3


def test_a_phone_waits_for_no_agent_that_was_retired_during_a_cut(seed):
    story = Story(Peer, seed=seed)
    story.boxes(f"f{n}" for n in range(8))
    context = Story.context(7)
    story.phone("ann", {context: 0.3}, dialable=False)
    story.settle()
    agent = agent_of(story, "ann")
    others = [name for name in named(story, "f") if name != agent]
    heal = story.partition(agent, "ann")
    story.retire(agent, via=others[0])
    story.run(GRACE_S)
    story.publish("ann", {context: 0.9, Story.context(9): 0.9})
    story.run(2)
    story.kill(agent)
    story.run(5)
    heal()
    story.run_until(lambda: story.ask(others[0], Story.context(9)).node == "ann", within_s=7)


def test_no_question_is_refused_as_busy_once_the_boxes_have_room_again(seed):
    story, askers = Story(Peer, seed=seed), [f"p{n}" for n in range(4)]
    context = Story.context(7)
    story.boxes(["f0", "f1"], capacity=100)
    story.phone("ann", {context: 0.8}, dialable=False)
    for name in askers:
        story.phone(name, dialable=False)
    story.settle()
    story.load(askers, [context], 2000, 4)
    story.load(askers, [context], 20, 2)  # a hub's capacity is reckoned over one second
    assert not [one for one in story.load(askers, [context], 20, 3) if one.outcome.reason == "busy"]
