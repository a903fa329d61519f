"""The ablations reach into the routing's insides, so a change there must show up here."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.ablations import STUDIES
from bench.ablations_variants import VARIANTS
from bench.failures import GATES
from hivewise.lab.sim.story import Story
from hivewise.routing.messages import LEVEL, Ask, Question, Reply
from hivewise.routing.peer import Peer

ROAD = Story.context(7)


@pytest.mark.parametrize("name", VARIANTS)
@pytest.mark.sweep(quick_every=5)
def test_every_variant_still_fits_the_routing_and_finds_an_expert(name, monkeypatch):
    for patch in VARIANTS[name]:
        monkeypatch.setattr(*patch)
    story = Story(Peer, seed=1, links="city")
    for n in range(6):
        story.fog(f"f{n}")
    story.phone("ann", {story.context(7): 0.8}, relay=False)
    story.phone("bob", relay=False)
    story.settle()
    assert [story.ask("bob", story.context(7)).node for _ in range(3)] == ["ann"] * 3


def test_every_study_names_known_variants():
    runs = [run for runs in STUDIES.values() for run in runs]
    runs += [gate.run for gates in GATES.values() for gate in gates]
    names = {name for run in runs for name in run.variant.split("+")}
    assert names - {"live", "lease-0", "sick-hubs"} == VARIANTS.keys()


def ablated(monkeypatch, name, **options):
    for patch in VARIANTS[name]:
        monkeypatch.setattr(*patch)
    story = Story(Peer, seed=1, links="none", **options)
    story.fog("keeper")
    story.fog("fellow")
    story.phone("ann", {ROAD: 0.8}, relay=False)
    story.phone("bob", {ROAD: 0.4}, relay=False)
    story.settle()
    return story


@pytest.mark.parametrize(("name", "expert"), [("shipped", "bob"), ("stale-summaries", "ann")])
def test_only_a_fresh_summary_finds_a_new_expert(name, expert, monkeypatch):
    story = ablated(monkeypatch, name)
    story.publish("bob", {ROAD: 0.99})
    story.run(2)
    assert story.ask("keeper", ROAD).node == expert


def test_a_live_expert_s_answer_shows_that_its_offer_is_too_high(monkeypatch):
    story = ablated(monkeypatch, "shipped", deposit_s=0)
    story.models["ann"].publish({ROAD: 0.2})  # its router does not hear
    assert story.ask("keeper", ROAD).node == "bob"


def lose_a_call(story, link):
    calls = story.devices["keeper"].router.parts.calls
    calls.make(link, Ask(1, 0, 7, 0), calls.agenda.now + 1, lambda reply: None)
    calls.agenda.now += 0.3
    calls.end_all()


LESSONS = {
    "silence": lambda story, link: link.doubt(),
    "loss": lose_a_call,
    "delay": lambda story, link: [link.measured(1.0) for _ in range(20)],
    "confidence": lambda story, link: story.devices["keeper"].router.role._ways.learn(
        link, link.seat, 0, Question(1, 0, LEVEL, 0, 7, 0, 8, 0), Reply(1, keeper="f", best=900)
    ),
    "load": lambda story, link: link.told_load(200),
}


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("lesson", LESSONS)
@pytest.mark.parametrize("out", [*LESSONS, "feedback"])
def test_each_kind_of_feedback_is_taken_out_by_its_own_variant_alone(out, lesson, monkeypatch):
    story = ablated(monkeypatch, f"no-{out}")
    router = story.devices["keeper"].router
    link, ways = router.parts.links.all["fellow"], router.role._ways
    before = ways._value(link.seat, 0, 1.0)
    LESSONS[lesson](story, link)
    is_unmoved = ways._value(link.seat, 0, 1.0) == pytest.approx(before)
    assert is_unmoved == (out in (lesson, "feedback"))


@pytest.mark.real_clock
@pytest.mark.long
def test_deposits_need_fewer_asks_than_leases_and_those_fewer_than_none():
    runs = "[Run('rush-hour', 400, 4, v, 12) for v in ('shipped', 'live', 'live+lease-0')]"
    script = f"from bench.ablations import Run, measure_all; measure_all({runs}, 1, 1)"
    root = Path(__file__).parents[2]
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=root, text=True)
    deposited, leased, unleased = (json.loads(line)["asks"] for line in printed.splitlines())
    assert deposited < 0.9 * leased and leased < 0.9 * unleased
