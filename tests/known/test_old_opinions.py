"""An opinion that outlives its offer, and one that the checker only takes for such."""

from hivewise.lab.sim.story import Story
from tests.check.runs import Script, faults
from tests.check.test_news import change, pooled
from tests.known.issues import should, unless_spared
from tests.sim.town import agent_of, named, town

ROAD = Story.context(7)


@unless_spared("an agent that is back from a pause pools a phone that was wiped meanwhile (590)")
def test_an_agent_that_was_paused_pools_no_opinion_of_a_wiped_phone(struck):
    story = town(3, phones=0, seed=1)
    for name, confidence in ("ann", 0.9), ("bob", 0.6):
        story.phone(name, {ROAD: confidence}, relay=False, dialable=False)
    story.settle()
    agent = agent_of(story, "bob")
    assert story.load([agent], [ROAD], 2, 2)[-1].outcome.consensus.experts == 2
    story.pause(agent)
    heal = story.partition(agent)
    story.load(["bob"], [Story.context(8)], 1, 20)
    others = {box: story.devices[box].router.hub for box in named(story, "f") if box != agent}
    next_agent = next(box for box, hub in others.items() if "bob" in hub.agent.registrations)
    story.wipe("bob")
    if struck:
        story.start(next_agent)  # so it never reports the loss
    story.run(50)
    heal()
    story.resume(agent)
    story.run(26)
    experts = {one.outcome.consensus.experts for one in story.load([agent], [ROAD], 2, 20)}
    should(experts == {1}, "the wiped phone's opinion is pooled")


@unless_spared("the checker takes a phone with no hub in reach to have told one (591)")
def test_a_change_that_no_hub_can_have_heard_of_is_not_overdue(tmp_path, struck):
    run = Script(tmp_path)
    best, old = run.offer("b", 0.8), run.offer("c", 0.7, seconds=64)
    cut_off = "a c" if struck else "c"  # "a" asks
    run.event(1, "partition", cut_off)
    change(run, "c")
    run.event(40, "heal", cut_off)
    run.ask(40.3, best, consensus=pooled(best, old))
    found = faults(run.check())
    assert found.keys() <= {"outdated_consensus"}
    should(not found, "it counts 10 s from a time at which no hub was in reach")
